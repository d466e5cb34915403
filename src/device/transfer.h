// What streamed reads and streamed puts have in common: the things that they share, the wait for the
// application's stream, the deadline, and the rule that a transfer ends only when nothing of it is under way.
// Everything here runs on the pipeline's one loop.
#pragma once

#include <atomic>
#include <list>
#include <memory>

#include "base/limits.h"
#include "device/copy_queue.h"
#include "device/ring.h"
#include "io/loop.h"
#include "rangewell/client.h"

namespace rangewell::device {

class Transfer;

struct Sizes {
  size_t chunk_bytes = 8 * kMiB;
  size_t read_slots = 26;
  size_t put_slots = 100;          // Two of the largest objects that rangewell.kv makes.
  size_t window_bytes = SIZE_MAX;  // That one read has under way, in at most half of the slots.
  size_t small_chunk_bytes = 0;    // A smaller one is read into the heap: a slot or a view would cost more.
  // Of the node's memory. If the driver keeps 8 bytes on the GPU for each 4 KiB, this takes 192 MiB there.
  uint64_t registered_bytes = uint64_t{96} << 30;
  bool into_host = false;  // The processor fills the buffers itself, with no stream and no event to wait for.
};

// Totals of bytes that have been copied. Any thread may read them.
struct CopiedBytes {
  std::atomic<uint64_t> from_ring = 0;
  std::atomic<uint64_t> from_node = 0;
  std::atomic<uint64_t> to_host = 0;
};

// One direction of a pipeline. Reads and puts have one each, so that no read waits behind a put.
class Path {
 public:
  Path(io::Loop& loop, std::unique_ptr<Ring> ring, std::vector<std::unique_ptr<Stream>> streams)
      : loop_(loop), ring_(std::move(ring)), copies_(loop, std::move(streams)) {}

  io::Loop& loop() const { return loop_; }
  Ring& ring() { return *ring_; }
  CopyQueue& copies() { return copies_; }

  void Add(std::unique_ptr<Transfer> transfer);

  // Lets every transfer do what it can, the oldest first, and ends those that are finished. Call this after
  // anything has changed.
  void Advance();

 private:
  io::Loop& loop_;
  const std::unique_ptr<Ring> ring_;
  CopyQueue copies_;
  std::list<std::unique_ptr<Transfer>> transfers_;
};

class Transfer {
 public:
  struct Options {
    std::weak_ptr<Client> client;  // If it is closed, the transfer fails.
    std::shared_ptr<Event> after;  // The device's memory is not touched before this is done.
    Time deadline;
    Sizes sizes;
    CopiedBytes* copied;
  };

  Transfer(Path& path, Options transfer_options)
      : path_(path), transfer_options_(std::move(transfer_options)) {}
  virtual ~Transfer() = default;

  void Start();

  // Starts what it can. Returns false if it is waiting for slots, which younger transfers must then not take.
  virtual bool Advance(bool may_take_slots) = 0;

  // Starts nothing more. The first reason is the one that is reported.
  void Fail(Status why);

  // True when it has failed or done everything, and none of its requests or copies is under way.
  bool finished() const { return under_way_ == 0 && (!failure_.ok() || !has_work()); }

  // Gives back its slots and calls the caller's `done`.
  virtual void End() = 0;

 protected:
  virtual bool has_work() const = 0;

  Path& path() const { return path_; }
  const Options& transfer_options() const { return transfer_options_; }
  const Sizes& sizes() const { return transfer_options_.sizes; }
  const Status& failure() const { return failure_; }
  bool may_copy() const { return event_done_; }
  Duration time_left() const { return transfer_options_.deadline - path_.loop().Now(); }

  // Null if it has been closed, and then the transfer has failed.
  std::shared_ptr<Client> LockClient();

  // Wraps `then` as the callback of one call of the client, which may run on any thread.
  template <typename T>
  Client::Done<T> Expect(std::function<void(T)> then) {
    ++under_way_;
    return [this, then = std::move(then)](T value) {
      path_.loop().Post([this, then, boxed = std::make_shared<T>(std::move(value))] {
        --under_way_;
        then(std::move(*boxed));
        path_.Advance();
      });
    };
  }

  // `then` is told whether the copy succeeded. If not, the transfer has failed.
  void Copy(CopyQueue::Copy copy, std::function<void(bool copied)> then);

 private:
  void PollEvent();

  Path& path_;
  const Options transfer_options_;
  Status failure_;
  size_t under_way_ = 0;
  bool event_done_ = false;
  std::unique_ptr<io::Timer> deadline_timer_;
  std::unique_ptr<io::Timer> poll_timer_;
};

}  // namespace rangewell::device
