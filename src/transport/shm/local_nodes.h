// A client's dealings with the nodes on its own host: it connects to them so as to share their memory, and
// lets go of that memory when they do.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "access/credentials.h"
#include "transport/shm/mapped_slabs.h"

namespace rangewell::transport {

class MappingStream;

// Safe to use from any thread. It outlives its streams, and is destroyed while `loop` is not running.
class LocalNodes {
 public:
  LocalNodes(io::Loop& loop, access::CredentialsPtr credentials);
  ~LocalNodes();

  // On the caller's loop. Null if the node is not on this host, or memory cannot be shared.
  std::unique_ptr<MappingStream> Dial(io::Loop& loop, const std::string& node);

  // For when `loop` has stopped, and can no longer learn which memory to let go of.
  void RetireAll();

  // For streams. If the system refuses a mapping, new connections use TCP for a while.
  void MappingFailed();
  // Whether a connection was dialed during such a while, and that has ended.
  bool MayShareAgain(io::Loop& loop, Time dialed) const;
  std::atomic<uint64_t> bytes_received = 0;
  std::atomic<uint64_t> bytes_sent = 0;

 private:
  class Watch;

  std::shared_ptr<MappedSlabs> SlabsOf(const std::string& node);
  void StartWatch(const std::string& node);
  void Forget(const std::string& node);

  io::Loop& loop_;
  const access::CredentialsPtr credentials_;
  std::atomic<Time> failed_at_ = kLongAgo;

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<MappedSlabs>> slabs_;
  std::map<std::string, std::unique_ptr<Watch>> watches_;  // Used only on `loop_`.
};

}  // namespace rangewell::transport
