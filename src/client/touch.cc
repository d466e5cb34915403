#include "client/touch.h"

#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr Duration kTimeout = 2s;

}  // namespace

void SendTouches(Router& router, std::vector<std::string> chain) {
  const auto send = [&](const std::string& owner, wire::Message& call) {
    router.Call(router.CallerFor(owner), call, kTimeout, [](wire::Message*) {});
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

}  // namespace rangewell::client
