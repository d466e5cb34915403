// A read into a device's memory. It is cut into chunks. Each is an ordinary read into a slot of the ring,
// which verifies it, and only then is it copied to the device, while the next chunks arrive. So the device
// never holds an unverified byte, even after a failure.
//
// If this host's node has the object, a chunk is verified where it lies, as a view, and copied from there.
// If the object is coded, a chunk is a run of its slots, and is decoded where another would be copied.
#pragma once

#include <deque>
#include <set>

#include "device/bf16_code.h"
#include "device/cursors.h"
#include "device/node_memory.h"
#include "device/transfer.h"

namespace rangewell::device {

struct ReadOutcome {
  Status status;
  size_t complete_objects = 0;  // After a failure, so many objects from the first on have landed whole.
};

class StreamedRead final : public Transfer {
 public:
  // The buffers of `objects` are on the device. With `options.on_progress` the objects advance together, so
  // that the first layer of all of them lands first. Without it they go one after another, so that a timeout
  // leaves as many as possible complete.
  StreamedRead(Path& path, Options transfer_options, NodeMemory& node_memory, std::vector<ObjectRead> objects,
               const std::vector<Coding>& codings, ReadOptions options, Client::Done<ReadOutcome> done);

  bool Advance(bool may_take_slots) override;
  void End() override;

 private:
  // The version that a key's chunks ask for. A stat may have given one that has gone, so it can change until
  // the caller or a verified chunk has settled it.
  struct Choice {
    std::optional<Version> version;
    bool settled = false;
  };

  struct Object {
    std::string key;
    std::shared_ptr<Choice> choice;
    Coding coding;
    uint64_t size;  // As stored, here and below.
    uint64_t chunk_bytes;
    RangeCursor ranges;
    BufferCursor into;
    bool try_views = true;     // Until one has failed.
    size_t chunks_landed = 0;  // From the first on, with no gap.
    std::set<size_t> landed_early = {};
  };

  struct Chunk {
    size_t object;
    size_t number;  // Within the object.
    uint64_t size = 0;
    std::optional<Version> version = {};  // The one that it last asked for.
    std::vector<Range> ranges = {};
    std::vector<Buffer> into = {};
    std::byte* slot = nullptr;  // Taken even for a view, so that a chunk can always fall back on the ring.
    std::shared_ptr<std::byte[]> own_slot = {};  // If the ring had none for it.
    std::vector<ConstBuffer> source = {};        // The verified bytes: in the slot, or under `view`.
    std::shared_ptr<void> view = {};
    Status delivery = {};  // Into host memory.
  };

  bool has_work() const override { return next_ < chunks_.size() || in_window_ > 0; }
  bool wanted(const Chunk& chunk) const { return failure().ok() && chunk.object < first_failed_; }
  bool outdated(const Chunk& chunk) const { return chunk.version != objects_[chunk.object].choice->version; }
  bool IsSmall(const Chunk& chunk) const { return chunk.size < sizes().small_chunk_bytes; }
  static size_t ChunkCount(const Object& object);
  Status Add(ObjectRead read, Coding coding);

  void FindVersions();
  void Request(Chunk& chunk, bool in_ring);
  void OpenView(Client& client, Chunk& chunk);
  void ReadIntoSlot(Chunk& chunk);
  void Arrived(Chunk& chunk) const;
  void Verified(Chunk& chunk);
  void ChooseAgain(Chunk& chunk, Status why);
  void NotRead(Chunk& chunk, Status why);
  void CopyToDevice(Chunk& chunk);
  void Landed(const Chunk& chunk);
  void Retire(Chunk& chunk);
  void ObjectFailed(size_t object, Status why);

  NodeMemory& node_memory_;
  const ReadOptions options_;
  const Client::Done<ReadOutcome> done_;
  std::vector<Object> objects_;
  std::vector<Chunk> chunks_;  // In the order in which they are requested.

  enum class Versions { kUnknown, kAsked, kKnown } versions_ = Versions::kUnknown;
  size_t next_ = 0;
  size_t in_window_ = 0;         // Chunks that have been requested, and have not yet landed or been dropped.
  uint64_t window_bytes_ = 0;    // Theirs.
  std::deque<Chunk*> verified_;  // Those of them that wait for the application's event.

  // The objects before one that fails are still read, since a prefix of a prompt is worth having.
  size_t first_failed_ = SIZE_MAX;
  Status object_failure_;
};

}  // namespace rangewell::device
