// Receives the bytes of one new replica into the arena, and checksums them as they come.
//
// Taking memory evicts other objects, so a write gets its pages step by step, and must fill each before the
// next.
#pragma once

#include "io/buffer_list.h"
#include "node/store.h"
#include "wire/framing.h"

namespace rangewell::node {

class IncomingWrite {
 public:
  // `object` is from Store::Begin. The write leaves the second half of its time to its bytes and its commit,
  // however slow the drives are.
  IncomingWrite(Store& store, const Version& version, ObjectRef object, Time now, Time deadline)
      : store_(store),
        version_(version),
        object_(std::move(object)),
        awaited_{.may_await_saves_until = now + (deadline - now) / 2} {}

  // Receives a turn's worth. kWait means: call again when the stream is readable.
  wire::Progress Receive(wire::FrameReader& reader, io::Stream& stream);
  // In place of Receive, for bytes that are all at hand. False for lack of memory.
  bool Fill(ConstBuffer whole);
  // Whether Receive failed for lack of memory. Otherwise the stream closed.
  bool out_of_room() const { return out_of_room_; }
  // Then, whether the room is only waiting for readers to go, keepers to answer or drives to save, and
  // Receive may soon be called again.
  bool AwaitsRoom() const {
    return awaited_.keepers || awaited_.saves || (!awaited_.objects.empty() && waits_ < kMaxWaits);
  }
  static constexpr Duration kWait = 1ms;

  uint64_t received() const { return received_; }
  bool complete() const { return received_ == object_->size(); }
  bool Matches(const Manifest& manifest) const;
  const StoredObject& object() const { return *object_; }

 private:
  static constexpr int kMaxWaits = 25;  // For each step. A refusal must be quick.

  wire::Progress Start(wire::FrameReader& reader, io::Stream& stream);
  bool TakePages();
  void Arrived(size_t bytes);

  Store& store_;
  const Version version_;
  ObjectRef object_;
  bool out_of_room_ = false;
  Store::Awaited awaited_;
  int waits_ = 0;
  int waits_for_keepers_ = 0;
  std::optional<std::byte> first_;  // Until there is a page for it.
  io::BufferList buffers_;
  uint64_t received_ = 0;
  std::vector<uint32_t> checksums_;
};

}  // namespace rangewell::node
