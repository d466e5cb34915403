#include "transport/shm/record_stream.h"

#include <algorithm>
#include <cstring>

namespace rangewell::transport {
namespace {

// A process may have thousands of connections, so buffers start small.
constexpr size_t kMinInputBytes = 1 * kKiB;
constexpr size_t kMaxInputBytes = 32 * kKiB;
constexpr size_t kMaxIdleOutputBytes = 8 * kKiB;
// Writes wait for the queue to empty, so only answers to a peer that never reads can fill it.
constexpr size_t kMaxOutputBytes = 256 * kKiB;

}  // namespace

RecordStream::RecordStream(io::Loop& loop, std::unique_ptr<io::Stream> inner)
    : OpeningStream(loop, std::move(inner)) {
  Open();
}

void RecordStream::FailOn(const char* what) {
  Fail({Code::kUnavailable, std::string("sharing memory with the peer failed: ") + what});
}

bool RecordStream::ReadMore() {
  const bool was_full = input_end_ == input_.size();
  std::memmove(input_.data(), input_.data() + input_begin_, input_end_ - input_begin_);
  input_end_ -= std::exchange(input_begin_, 0);
  if (was_full) input_.resize(std::clamp(2 * input_.size(), kMinInputBytes, kMaxInputBytes));
  iovec room{&input_[input_end_], input_.size() - input_end_};
  const io::Moved moved = inner().Read({&room, 1});
  if (moved.closed) Fail();
  input_end_ += moved.bytes;
  return moved.bytes > 0;
}

// Every kind of record either gives the user bytes or is allowed only so often, so no peer can keep this
// going.
bool RecordStream::Receive() {
  while (!failed() && !HasBytes()) {
    if (inline_left_ > 0 || input_end_ - input_begin_ < sizeof(StreamRecord)) {
      if (!ReadMore()) return false;
      continue;
    }
    StreamRecord record;
    std::memcpy(&record, &input_[input_begin_], sizeof record);
    input_begin_ += sizeof record;
    if (record.length == 0 &&
        (record.kind == StreamRecord::kInline || record.kind == StreamRecord::kReference)) {
      FailOn("it sent an empty record");
    } else if (record.kind == StreamRecord::kInline) {
      inline_left_ = record.length;
    } else {
      referenced_ = Handle(record);
    }
  }
  return !failed();
}

RecordStream::Taken RecordStream::Take(size_t most) {
  if (const size_t length = std::min({most, inline_left_, input_end_ - input_begin_}); length > 0) {
    const ConstBuffer taken = std::as_bytes(std::span(input_)).subspan(input_begin_, length);
    input_begin_ += length;
    inline_left_ -= length;
    return {taken};
  }
  const ConstBuffer taken = referenced_.first(std::min(most, referenced_.size()));
  referenced_ = referenced_.subspan(taken.size());
  return {taken, true};
}

void RecordStream::FailIfReferencesEnded() {
  if (ReferencesEnded()) FailOn("it hung up, and may have reused its memory");
}

io::Moved RecordStream::Read(std::span<const iovec> into) {
  size_t total = 0;
  bool by_reference = false;
  for (const iovec& buffer : into) {
    Buffer room(static_cast<std::byte*>(buffer.iov_base), buffer.iov_len);
    // With some bytes to give, it does not ask the socket for more: there seldom are any.
    while (!room.empty() && (total == 0 || HasInput()) && Receive()) {
      const auto [bytes, referenced] = Take(room.size());
      std::memcpy(room.data(), bytes.data(), bytes.size());
      if (referenced) Consumed(bytes.size());
      by_reference |= referenced;
      room = room.subspan(bytes.size());
      total += bytes.size();
    }
    if (!room.empty()) break;
  }
  return EndRead(total, by_reference);
}

io::Moved RecordStream::EndRead(size_t total, bool by_reference) {
  if (by_reference) FailIfReferencesEnded();
  if (by_reference && failed()) total = 0;
  Flush();
  Await();
  return {.bytes = total, .closed = total == 0 && failed()};
}

io::Moved RecordStream::ReadWith(size_t most, absl::FunctionRef<void(ConstBuffer)> take) {
  const auto [bytes, referenced] = Receive() ? Take(most) : Taken{};
  take(bytes);
  if (referenced) Consumed(bytes.size());
  return EndRead(bytes.size(), referenced);
}

bool RecordStream::MayWrite() { return !inner().opening() && Flush(); }

void RecordStream::Queue(const StreamRecord& record) {
  if (output_.size() > kMaxOutputBytes) return FailOn("it does not read what it is sent");
  output_.append(reinterpret_cast<const char*>(&record), sizeof record);
}

size_t RecordStream::QueueInline(std::span<const iovec> from, size_t most) {
  size_t total = 0;
  for (const iovec& buffer : from) total += buffer.iov_len;
  total = std::min(total, most);
  if (total == 0) return 0;
  Queue({.kind = StreamRecord::kInline, .length = static_cast<uint32_t>(total)});
  size_t left = total;
  for (const iovec& buffer : from) {
    const size_t length = std::min(left, buffer.iov_len);
    output_.append(static_cast<const char*>(buffer.iov_base), length);
    left -= length;
  }
  return total;
}

io::Moved RecordStream::Wrote(size_t bytes) {
  if (bytes > 0 || AwaitsRecord()) Flush();
  Await();
  return failed() ? io::Moved{.closed = true} : io::Moved{.bytes = bytes};
}

// True if nothing is left to send, and the stream has not failed.
bool RecordStream::Flush() {
  while (!failed() && output_sent_ < output_.size()) {
    iovec rest{&output_[output_sent_], output_.size() - output_sent_};
    const io::Moved moved = inner().Write({&rest, 1});
    if (moved.closed) Fail();
    if (moved.bytes == 0) return false;
    output_sent_ += moved.bytes;
  }
  output_sent_ = 0;
  output_.clear();
  if (output_.capacity() > kMaxIdleOutputBytes) output_.shrink_to_fit();
  return !failed();
}

void RecordStream::WhenReadable(io::Callback callback) {
  on_readable_ = std::move(callback);
  Await();
}

void RecordStream::WhenWritable(io::Callback callback) {
  on_writable_ = std::move(callback);
  Await();
}

// Sees to it that whatever the user or the queue is waiting for leads to InputCame or RoomCame.
void RecordStream::Await() {
  const bool wants_input = on_readable_ || (on_writable_ && AwaitsRecord() && !HasBytes());
  if (wants_input && (failed() || HasBytes() || input_end_ - input_begin_ >= sizeof(StreamRecord))) {
    loop().Post(alive_.Guard([this] { InputCame(); }));
  } else if (wants_input) {
    inner().WhenReadable([this] { InputCame(); });
  }
  if (failed()) {
    if (on_writable_) loop().Post(alive_.Guard([this] { RoomCame(); }));
  } else if (!output_.empty() || (on_writable_ && !AwaitsRecord())) {
    inner().WhenWritable([this] { RoomCame(); });
  }
}

void RecordStream::InputCame() {
  const bool readable = Receive() || failed();
  const io::Callback callback = readable ? std::exchange(on_readable_, nullptr) : nullptr;
  Await();
  if (callback) callback();
}

void RecordStream::RoomCame() {
  const bool writable = (Flush() && !AwaitsRecord()) || failed();
  const io::Callback callback = writable ? std::exchange(on_writable_, nullptr) : nullptr;
  Await();
  if (callback) callback();
}

}  // namespace rangewell::transport
