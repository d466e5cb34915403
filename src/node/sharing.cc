#include "node/sharing.h"

#include "base/ids.h"

namespace rangewell::node {
namespace {

// A connection that is refused a ring sends its puts through the socket.
constexpr uint64_t kMaxRings = 1024;

}  // namespace

// A Budget gives one holder at most half of its total.
Sharing::Sharing(std::shared_ptr<const Arena> arena, uint64_t run)
    : arena_(std::move(arena)),
      run_(run),
      rings_(kMaxRings),
      viewed_by_clients_(arena_->page_count() / 2),
      viewed_by_tenants_(arena_->page_count() * 2 / 3) {}

wire::Message Sharing::ListSlabs(const access::Grant& grant) const {
  wire::Message answer;
  wire::Slabs& slabs = *answer.mutable_slabs();
  for (const uint64_t serial : arena_->SlabsReadableWith(grant)) slabs.add_ids(IdOf(serial));
  return answer;
}

std::shared_ptr<void> Sharing::AdmitView(uint64_t tenant, uint64_t client, const StoredObject& object) {
  std::lock_guard lock(mutex_);
  const auto [entry, first] = viewed_.try_emplace({tenant, client, &object});
  Viewed& viewed = entry->second;
  if (first) {
    viewed.of_client = {viewed_by_clients_, Scramble(tenant) ^ client};
    viewed.of_tenant = {viewed_by_tenants_, tenant};
    if (!viewed.of_client.Grow(object.page_count()) || !viewed.of_tenant.Grow(object.page_count())) {
      viewed_.erase(entry);
      return nullptr;
    }
  }
  ++viewed.views;
  ++views;
  return {&viewed, [this, entry = entry](void*) {
            std::lock_guard lock(mutex_);
            --views;
            if (--entry->second.views == 0) viewed_.erase(entry);
          }};
}

}  // namespace rangewell::node
