#include "meta/ownership/announcer.h"

#include <utility>

namespace rangewell::meta {
namespace {

constexpr Duration kHangUpAfter = 1min;

}  // namespace

void Announcer::Tell(const std::string& address, uint32_t shard, const wire::View& view,
                     io::Callback adopted) {
  Peer& peer = peers_[address];
  if (!peer.caller) peer.caller = std::make_unique<wire::Caller>(loop_, credentials_, address);
  peer.last_told = loop_.Now();
  if (peer.waiting.size() == kMaxShards) return;
  wire::Announcement::Shard& news = *peer.call.mutable_announcement()->add_shards();
  news.set_index(shard);
  *news.mutable_view() = view;
  peer.waiting.push_back(std::move(adopted));
  if (!timer_->pending()) timer_->Set(loop_.Now(), [this] { Flush(); });
}

void Announcer::Flush() {
  std::erase_if(peers_, [&](const auto& peer) { return loop_.Now() > peer.second.last_told + kHangUpAfter; });
  for (auto& [address, peer] : peers_) {
    if (peer.waiting.empty()) continue;
    wire::Message call = std::exchange(peer.call, {});
    call.set_for_pool(membership_.map().pool_id());
    peer.caller->Call(call, kTimeout, [waiting = std::exchange(peer.waiting, {})](wire::Message* answer) {
      if (answer == nullptr || answer->response().answer() != wire::OK) return;
      for (const io::Callback& adopted : waiting) adopted();
    });
  }
}

}  // namespace rangewell::meta
