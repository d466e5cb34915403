// Rangewell as a system under test, used well and used badly.
#pragma once

#include <atomic>
#include <memory>

#include "closed/shared_memory.h"
#include "closed/systems/system.h"
#include "pool/pool.h"

namespace rangewell::bench {

// Reads the prefixes as ranges of one object. It has a client with default settings for each node, as if
// each were a serving host, and the readers are dealt out to them. A reader may have many reads at once.
class Rangewell : public System {
 public:
  Rangewell(const Deployment& deployment, uint64_t node_bytes);

  void Load(uint32_t object, ConstBuffer contents) override;
  void Read(int reader, uint32_t object, Buffer into, Done done) override;
  std::vector<pid_t> processes() const override;
  std::optional<Counters> counters() const override;

  uint64_t PeakNodeBytes() const;  // The most that any node has had resident.
  const Pool& pool() const { return pool_; }

  // From now on a read that is refused ends before Read returns. That suits only a caller that does not
  // answer it with another read.
  void RefuseAtOnce() { refuse_at_once_ = true; }

  // Enough to hold every replica without evicting.
  static uint64_t RoomyNodeBytes(const Deployment& deployment);

 protected:
  Client& client(size_t index) { return *clients_[index % clients_.size()]; }
  void Submit(int reader, std::vector<ObjectRead> objects, Done done);

  const Deployment deployment_;

 private:
  std::atomic<bool> refuse_at_once_ = false;
  Pool pool_;
  std::vector<std::unique_ptr<Client>> clients_;
};

// Stores and reads through the bf16 coder.
std::unique_ptr<System> StartCoded(const Deployment& deployment);

// Reads each object whole, as a store without ranges must.
std::unique_ptr<System> StartWholeObjects(const Deployment& deployment);

// Stores each layer's prefix as an object of its own, and reads them all in one call. The blocks that are
// never read are not even stored, which flatters it.
std::unique_ptr<System> StartObjectPerBlock(const Deployment& deployment);

// Reads through the Python package's blocking call.
std::unique_ptr<System> StartFromPython(const Deployment& deployment, const SharedMemory& memory);

}  // namespace rangewell::bench
