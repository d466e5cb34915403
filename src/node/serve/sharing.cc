#include "node/serve/sharing.h"

#include "base/ids.h"
#include "storage/memory/allowance.h"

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
      viewed_by_tenants_(arena_->page_count() * 2 / 3),
      viewed_overhead_(storage::Allowance::BaseFor(arena_->page_count() * arena_->page_size()) * 2 / 3) {}

wire::Message Sharing::ListSlabs(const access::Grant& grant) const {
  wire::Message answer;
  wire::Slabs& slabs = *answer.mutable_slabs();
  for (const uint64_t serial : arena_->SlabsReadableWith(grant)) slabs.add_ids(IdOf(serial));
  return answer;
}

std::shared_ptr<void> Sharing::AdmitView(uint64_t tenant, uint64_t client, const StoredObject& object) {
  const Viewer viewer{tenant, client};
  std::lock_guard lock(mutex_);
  Charge& charge = objects_[{viewer, &object}];
  if (charge.users++ == 0) {
    charge.overhead = {viewed_overhead_, tenant};
    const bool paid = charge.overhead.Grow(object.Overhead() + object.manifest()->bytes().size()) &&
                      (arena_->keeps_namespaces_apart() ? PayForSlabs(viewer, object, charge)
                                                        : Pay(viewer, object.page_count(), charge));
    if (!paid) {
      EndView(viewer, &object);
      return nullptr;
    }
  }
  ++views;
  if (object.views++ == 0) viewed_pages_ += arena_->PagesFor(object.size());
  return {&charge, [this, viewer, &object](void*) {
            std::lock_guard lock(mutex_);
            --views;
            if (--object.views == 0) viewed_pages_ -= arena_->PagesFor(object.size());
            EndView(viewer, &object);
          }};
}

bool Sharing::ViewsLeaveRoomFor(uint64_t bytes) const {
  return viewed_pages_ + arena_->PagesFor(bytes) <= arena_->page_count();
}

bool Sharing::Pay(Viewer viewer, size_t pages, Charge& charge) const {
  charge.of_client = {viewed_by_clients_, Scramble(viewer.first) ^ viewer.second};
  charge.of_tenant = {viewed_by_tenants_, viewer.first};
  return charge.of_client.Grow(pages) && charge.of_tenant.Grow(pages);
}

bool Sharing::PayForSlabs(Viewer viewer, const StoredObject& object, Charge& charge) {
  std::vector<bool> seen(arena_->slab_limit());
  for (const PageRun& run : object.runs()) {
    const size_t slab = arena_->SlabOf(run.first);
    if (seen[slab]) continue;
    seen[slab] = true;
    charge.slabs.push_back(slab);
    Charge& for_slab = slabs_[{viewer, slab}];
    if (for_slab.users++ == 0 && !Pay(viewer, arena_->pages_blocked_by_one(), for_slab)) return false;
  }
  return true;
}

void Sharing::EndView(Viewer viewer, const StoredObject* object) {
  const auto entry = objects_.find({viewer, object});
  if (--entry->second.users > 0) return;
  for (const size_t slab : entry->second.slabs) {
    if (--slabs_[{viewer, slab}].users == 0) slabs_.erase({viewer, slab});
  }
  objects_.erase(entry);
}

}  // namespace rangewell::node
