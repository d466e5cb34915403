#include "client/lookup/touch.h"

#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr Duration kTimeout = 2s;
constexpr size_t kMaxBytesUnderWay = 8 * kMiB;

// `charge` is kept until every owner has answered.
void SendToOwners(Router& router, std::vector<std::string> chain, const std::shared_ptr<void>& charge) {
  const auto send = [&](const std::string& owner, wire::Message& call) {
    router.Call(router.CallerFor(owner), call, kTimeout, [charge](wire::Message*) {});
  };
  std::map<std::string, wire::Message> calls;
  for (size_t i = 0; i < chain.size(); ++i) {
    const wire::Caller* owner = router.RouteFor(chain[i]).owner;
    if (owner == nullptr) continue;
    wire::Message& call = calls[owner->address()];
    if (call.touch().keys_size() == kMaxKeysPerLookup) {
      send(owner->address(), call);
      call.Clear();
    }
    wire::Touch::Key& key = *call.mutable_touch()->add_keys();
    key.set_key(std::move(chain[i]));
    key.set_followers(static_cast<uint32_t>(chain.size() - 1 - i));
  }
  for (auto& [owner, call] : calls) send(owner, call);
}

}  // namespace

void Touches::Send(io::Loop& loop, Router& router, std::vector<std::string> chain) {
  if (*bytes_under_way_ >= kMaxBytesUnderWay) return;
  size_t bytes = kKiB;  // For the messages.
  for (const std::string& key : chain) bytes += sizeof key + key.size();
  *bytes_under_way_ += bytes;
  std::shared_ptr<void> charge(nullptr, [total = bytes_under_way_, bytes](void*) { *total -= bytes; });
  loop.Post([&router, chain = std::move(chain), charge = std::move(charge)]() mutable {
    SendToOwners(router, std::move(chain), charge);
  });
}

}  // namespace rangewell::client
