// What both ends of a connection that shares memory have in common.
//
// To its user it is a stream of bytes like any other. But the socket beneath it carries records, and for
// bulk bytes a record says only where they lie in shared memory. The receiver's Read copies them from there.
// Towards the client that memory is the node's arena. Towards the node it is a small ring, since no client
// may write the arena. node/serve/sharing_stream.h and transport/shm/mapping_stream.h are the two ends.
//
// It lies above TLS and the handshake, so records are authenticated, and bulk bytes are never encrypted.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "base/limits.h"
#include "io/opening_stream.h"

namespace rangewell::transport {

struct StreamRecord {
  enum Kind : uint32_t {
    kInline,     // `length` bytes follow the record.
    kReference,  // `length` bytes lie at `offset` in `slab`, or towards the node, in the ring.
    kSlab,       // From the node, with the descriptor of `slab`. It comes before any reference to that.
    kWantRing,   // From the client, once.
    kRing,       // The answer, with the ring's descriptor unless `length` is 0.
    kCredit,     // From the node: `length` more bytes of the ring have been read.
  };

  Kind kind = kInline;
  uint32_t length = 0;
  uint64_t slab = 0;
  uint64_t offset = 0;
};
static_assert(sizeof(StreamRecord) == 24);

class RecordStream : public io::OpeningStream {
 public:
  io::Moved Read(std::span<const iovec> into) final;
  // As Read, but `take` is given the bytes where they lie, and must copy them before it looks at them.
  io::Moved ReadWith(size_t most, absl::FunctionRef<void(ConstBuffer)> take);
  void WhenReadable(io::Callback callback) final;
  void WhenWritable(io::Callback callback) final;
  // Whether a Read might give bytes without asking the socket.
  bool HasInput() const { return HasBytes() || input_begin_ < input_end_; }
  // For after bytes in shared memory have been used.
  void FailIfReferencesEnded();
  using OpeningStream::failed;

 protected:
  static constexpr size_t kMaxInlinePerWrite = 64 * kKiB;

  RecordStream(io::Loop& loop, std::unique_ptr<io::Stream> inner);

  // For each record that is not inline, in its turn. A reference gives its bytes, which stay in place until
  // the next call. One that makes no sense fails the stream.
  virtual ConstBuffer Handle(const StreamRecord& record) = 0;
  // The user has taken so many more of the bytes that Handle gave.
  virtual void Consumed(size_t bytes) = 0;
  // Whether the bytes that have just been copied may have been overwritten first.
  virtual bool ReferencesEnded() { return false; }
  // Whether a Write can do nothing until some record arrives.
  virtual bool AwaitsRecord() const { return false; }

  // A Write begins with MayWrite, queues records if it may, and ends with Wrote.
  bool MayWrite();
  void Queue(const StreamRecord& record);
  size_t QueueInline(std::span<const iovec> from, size_t most);  // Says how many bytes it took.
  io::Moved Wrote(size_t bytes);

  // Handles the records that have arrived, as far as the first bytes for the user. True if there are some.
  bool Receive();
  // The next of those bytes, which count as read, and stay in place until the next call.
  struct Taken {
    ConstBuffer bytes;
    bool referenced =
        false;  // They lie in shared memory, and Consumed must be called when they have been used.
  };
  Taken Take(size_t most);
  void FailOn(const char* what);

 private:
  Need Shake() final { return Need::kNothing; }

  bool HasBytes() const { return !referenced_.empty() || (inline_left_ > 0 && input_begin_ < input_end_); }
  bool ReadMore();
  io::Moved EndRead(size_t total, bool by_reference);
  bool Flush();
  void Await();
  void InputCame();
  void RoomCame();

  std::string input_;
  size_t input_begin_ = 0;
  size_t input_end_ = 0;
  size_t inline_left_ = 0;  // What is left of the record that is being read,
  ConstBuffer referenced_;  // by its kind.

  std::string output_;  // Records that the socket has not taken yet.
  size_t output_sent_ = 0;

  io::Callback on_readable_;
  io::Callback on_writable_;
  Lifetime alive_;
};

}  // namespace rangewell::transport
