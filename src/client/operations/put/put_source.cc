#include "client/operations/put/put_source.h"

#include <absl/container/inlined_vector.h>

#include "transport/caller_memory.h"

namespace rangewell::client {

bool PutSource::Prepare(io::Loop& loop) {
  if (!small_ || copy_) return true;
  auto copy = std::make_unique_for_overwrite<std::byte[]>(size_);
  const transport::CallerMemory memory(loop, access(), access_->deadline());
  absl::InlinedVector<iovec, 4> theirs;
  for (const ConstBuffer buffer : buffers_)
    theirs.push_back({const_cast<std::byte*>(buffer.data()), buffer.size()});
  if (!memory.Gather(memory.PrepareStep(), theirs, {copy.get(), size_})) return false;
  copy_ = std::move(copy);
  copied_ = {copy_.get(), size_};
  manifest_.AdvanceThrough(0, copied_);
  return true;
}

}  // namespace rangewell::client
