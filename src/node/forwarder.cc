#include "node/forwarder.h"

#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr Duration kAliveInterval = 50ms;

}  // namespace

Forwarder::Forwarder(Worker& worker, const wire::Write& write, Pin object, Time deadline)
    : loop_(worker.loop()), object_(std::move(object)), timer_(loop_.NewTimer()) {
  object_->ForEachBuffer(0, object_->size(), [&](Buffer page) { pages_.push_back(page); });
  upload_ = std::make_unique<transfer::Upload>(
      worker.connections(),
      transfer::UploadRequest{.node = write.onward(0),
                              .onward = {write.onward().begin() + 1, write.onward().end()},
                              .key = write.key(),
                              .version = wire::VersionOf(write.version()),
                              .data = pages_,
                              .size = write.size(),
                              .gauge = &worker.outflow().gauge(),
                              .deadline = deadline,
                              .patience = wire::FromMicros(write.patience_us())},
      [this](wire::Answer answer, const std::string& reason) { Ended(answer, reason); });
}

void Forwarder::Seal(Manifest::Ptr manifest, io::Callback alive, std::function<void(wire::Message)> done) {
  if (verdict_) return done(*verdict_);
  alive_ = std::move(alive);
  done_ = std::move(done);
  upload_->Supply(std::move(manifest));
  Pulse();
}

void Forwarder::Pulse() {
  alive_();
  timer_->Set(loop_.Now() + kAliveInterval, [this] { Pulse(); });
}

void Forwarder::Ended(wire::Answer answer, const std::string& reason) {
  timer_->Cancel();
  object_.reset();
  verdict_ = wire::VerdictMessage(wire::OK, reason);
  if (answer == wire::OK) {
    for (const std::string& node : upload_->holders()) verdict_->mutable_verdict()->add_nodes(node);
  }
  if (done_) std::exchange(done_, nullptr)(*verdict_);
}

}  // namespace rangewell::node
