#include "device/streamed_put.h"

#include <algorithm>

namespace rangewell::device {
namespace {

// Enough to keep every stream busy. Copies cannot be called back, so more would only delay a failure.
constexpr size_t kMaxChunksQueued = 8;

}  // namespace

StreamedPut::StreamedPut(Path& path, Options transfer_options, std::string key, std::vector<Buffer> data,
                         PutOptions options, client::AsOf as_of, std::function<void()> on_copied,
                         Client::Done<Result<bool>> done)
    : Transfer(path, std::move(transfer_options)),
      key_(std::move(key)),
      size_(TotalSize(data)),
      chunk_count_((size_ + sizes().chunk_bytes - 1) / sizes().chunk_bytes),
      data_(std::move(data)),
      options_(std::move(options)),
      as_of_(as_of),
      on_copied_(std::move(on_copied)),
      done_(std::move(done)) {}

bool StreamedPut::Advance(bool may_take_slots) {
  if (!failure().ok() || !may_copy() || sending_) return true;
  if (chunks_.size() < chunk_count_ && !TakeMemory(may_take_slots)) return !failure().ok();
  CopyMore();
  if (chunks_copied_ == chunk_count_) Send();
  return true;
}

// All at once, since two puts that each held a part of the ring could wait for each other.
bool StreamedPut::TakeMemory(bool may_take_slots) {
  Ring& ring = path().ring();
  if (chunk_count_ > ring.slots()) {
    auto memory = HostMemory::Allocate(size_);
    if (!memory.ok()) {
      Fail(memory.status());
      return false;
    }
    overflow_ = std::move(*memory);
  } else if (!may_take_slots || ring.free_slots() < chunk_count_) {
    return false;
  }
  for (uint64_t at = 0; at < size_; at += sizes().chunk_bytes) {
    chunks_.emplace_back(overflow_ ? overflow_->bytes().data() + at : ring.Take(),
                         std::min<uint64_t>(sizes().chunk_bytes, size_ - at));
  }
  return true;
}

void StreamedPut::CopyMore() {
  while (chunks_started_ < chunk_count_ && chunks_started_ < chunks_copied_ + kMaxChunksQueued) {
    const ConstBuffer chunk = chunks_[chunks_started_++];
    auto copy = [pieces = Pair({&chunk, 1}, data_.Next(chunk.size()))](Stream& stream) {
      return stream.Copy(pieces);
    };
    Copy(std::move(copy), [this, chunk](bool copied) {
      if (!copied) return;
      ++chunks_copied_;
      transfer_options().copied->to_host += chunk.size();
    });
  }
}

void StreamedPut::Send() {
  sending_ = true;
  if (on_copied_) on_copied_();
  const std::shared_ptr<Client> client = LockClient();
  if (!client) return;
  options_.timeout = time_left();
  DatedPuts::PutAsync(*client, key_, chunks_, std::move(options_), as_of_,
                      Expect<Result<bool>>([this](Result<bool> outcome) { outcome_ = std::move(outcome); }));
}

void StreamedPut::End() {
  if (!overflow_) {
    for (const ConstBuffer chunk : chunks_) path().ring().GiveBack(const_cast<std::byte*>(chunk.data()));
  }
  done_(outcome_.value_or(failure()));
}

}  // namespace rangewell::device
