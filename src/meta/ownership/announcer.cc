#include "meta/ownership/announcer.h"

#include <utility>

namespace rangewell::meta {
namespace {

constexpr Duration kHangUpAfter = 1min;

}  // namespace

void Announcer::TellOfQuotas(const std::string& address, uint64_t revision, io::Callback read) {
  Peer& peer = peers_[address];
  if (!peer.caller) peer.caller = std::make_unique<wire::Caller>(loop_, credentials_, address);
  peer.last_told = loop_.Now();
  if (peer.waiting.size() == kMaxShards) return;
  peer.waiting.push_back(std::move(read));
  if (!timer_->pending()) timer_->Set(loop_.Now(), [this] { Flush(); });
  peer.call.mutable_announcement()->set_quotas_revision(revision);
}

void Announcer::Flush() {
  std::erase_if(peers_, [&](const auto& peer) { return loop_.Now() > peer.second.last_told + kHangUpAfter; });
  for (auto& [address, peer] : peers_) {
    if (peer.waiting.empty()) continue;
    wire::Message call = std::exchange(peer.call, {});
    call.set_for_pool(membership_.map().pool_id());
    peer.caller->Call(call, kTimeout, [waiting = std::exchange(peer.waiting, {})](wire::Message* answer) {
      if (answer == nullptr || answer->response().answer() != wire::OK) return;
      for (const io::Callback& read : waiting) read();
    });
  }
}

}  // namespace rangewell::meta
