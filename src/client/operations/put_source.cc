#include "client/operations/put_source.h"

#include "transfer/jobs/step.h"

namespace rangewell::client {

bool PutSource::Prepare(io::Loop& loop) {
  if (!small_ || copy_) return true;
  auto copy = std::make_unique_for_overwrite<std::byte[]>(size_);
  if (io::KernelCopier* copier = transfer::PrepareStep(loop, access(), access_->deadline())) {
    std::vector<iovec> theirs;
    for (const ConstBuffer buffer : buffers_)
      theirs.push_back({const_cast<std::byte*>(buffer.data()), buffer.size()});
    if (!copier->Gather(theirs, {copy.get(), size_}, *access_)) return false;
  } else {
    const Revocable::Use use(access());
    if (!use) return false;
    std::byte* next = copy.get();
    for (const ConstBuffer buffer : buffers_) next = std::ranges::copy(buffer, next).out;
  }
  copy_ = std::move(copy);
  copied_ = {copy_.get(), size_};
  manifest_.AdvanceThrough(0, copied_);
  return true;
}

}  // namespace rangewell::client
