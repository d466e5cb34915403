// One copy of a large put's bytes, for all the sockets that send them.
//
// A socket's own copy costs more than its receiver's, since the kernel must find and zero pages for it. The
// caller's pages cannot be lent in its place: the kernel might read them after the call has returned. So the
// bytes pass through a ring, whose pages are lent. Whichever upload is ahead fills it, and a byte is
// overwritten only when every node that was lent it has acknowledged it. A ring holds one object and is then
// unmapped, so whatever a socket still refers to never changes. journal/put-paths.md has the figures.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>
#include <vector>

#include "base/limits.h"
#include "io/loop.h"
#include "io/memory/shared_memory.h"

namespace rangewell::transport {

// Any thread may use it, through a Reader of its own.
class SendRing {
 public:
  // For a smaller object, making the ring would cost much of what it saves.
  static constexpr uint64_t kPaysFrom = 16 * kMiB;

  // One upload's place in the ring. Until it leaves, the others cannot get more than the ring's length ahead.
  class Reader {
   public:
    // It has left already if the start of the object is no longer in the ring.
    explicit Reader(std::shared_ptr<SendRing> ring);
    Reader(const Reader&) = delete;
    ~Reader();

    struct Bytes {
      enum Obstacle {
        kNone,
        kOwnNode,      // The ring is full until this upload's node acknowledges more,
        kOtherUpload,  // or until another's does.
        kLeft,         // It gets no more from the ring.
      };
      ConstBuffer bytes = {};
      Obstacle obstacle = kNone;
    };
    // Some of the bytes that follow those lent so far. If nobody has copied them yet, `fill` is to, and says
    // how many it has copied. After kOtherUpload, `wake` is called once, on any thread and under a lock.
    Bytes Next(absl::FunctionRef<size_t(Buffer)> fill, const io::Callback& wake);
    // Both are offsets in the object.
    void Lent(uint64_t end);
    void Acknowledged(uint64_t end);
    void Leave();

    // Its node must acknowledge at least this often.
    size_t max_step() const { return ring_->length_ / 4; }

   private:
    friend class SendRing;

    const std::shared_ptr<SendRing> ring_;
    // The ring's `mutex_` guards these.
    uint64_t lent_ = 0;
    uint64_t acknowledged_ = 0;
    bool left_ = false;
    io::Callback wake_;
  };

  explicit SendRing(uint64_t object_size);

 private:
  Reader::Bytes Find(Reader& reader, const io::Callback& wake);
  size_t Room() const;
  void WakeReaders();

  const size_t length_;
  const size_t block_;                     // The most that is filled at a time.
  std::mutex filling_;                     // Comes before `mutex_`, and is held during a copy.
  std::optional<io::MappedRange> memory_;  // Made under `filling_`, before any byte is in it.
  std::mutex mutex_;
  std::vector<Reader*> readers_;  // Guarded by `mutex_`, as are the next two.
  uint64_t filled_ = 0;
  bool closed_ = false;  // No more is put in it.
};

}  // namespace rangewell::transport
