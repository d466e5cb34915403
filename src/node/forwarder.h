// Passes a write on to the next node of its chain, as the bytes arrive.
#pragma once

#include "node/worker.h"
#include "transfer/upload.h"

namespace rangewell::node {

// The next node keeps its replica only while this one's connection is open, so destroying a Forwarder
// withdraws the rest of the chain.
class Forwarder {
 public:
  Forwarder(Worker& worker, const wire::Write& write, Pin object, Time deadline);

  void Arrived(uint64_t bytes) { upload_->Supply(bytes); }

  // `done` gets the verdict for the writer, which lists the further nodes that have the replica. Until then
  // `alive` is called often, or the writer would blame this node for the silence of the next.
  void Seal(Manifest::Ptr manifest, io::Callback alive, std::function<void(wire::Message)> done);
  bool sealing() const { return done_ != nullptr; }

  // The writer has moved on, and left its replicas to be published.
  void Release() { upload_->Release(); }

 private:
  void Ended(wire::Answer answer, const std::string& reason);
  void Pulse();

  io::Loop& loop_;
  Pin object_;
  std::vector<ConstBuffer> pages_;
  std::unique_ptr<transfer::Upload> upload_;
  std::unique_ptr<io::Timer> timer_;
  std::optional<wire::Message> verdict_;
  io::Callback alive_;
  std::function<void(wire::Message)> done_;
};

}  // namespace rangewell::node
