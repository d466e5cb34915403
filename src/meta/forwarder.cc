#include "meta/forwarder.h"

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr Duration kTimeout = 2s;
// The other server gives no turns to a server's calls, so a tenant may have only about a hundred under way.
constexpr size_t kChargePerCall = 64 * kKiB;

void CopyVersion(const wire::VersionId& from, wire::VersionId* to) {
  wire::SetVersion(to, wire::VersionOf(from));
}

// Value by value, so that nothing which has not been checked travels under this server's name.
wire::Message CopyOf(const wire::Message& call) {
  wire::Message copy;
  copy.set_forwarded(true);
  copy.set_for_pool(call.for_pool());
  for (const wire::Lookup::Key& wanted : call.lookup().keys())
    copy.mutable_lookup()->add_keys()->set_key(wanted.key());
  for (const wire::Touch::Key& touched : call.touch().keys()) {
    wire::Touch::Key& key = *copy.mutable_touch()->add_keys();
    key.set_key(touched.key());
    key.set_followers(touched.followers());
  }
  if (call.has_place()) {
    wire::Place& place = *copy.mutable_place();
    place.set_key(call.place().key());
    place.set_size(call.place().size());
    place.set_replicas(call.place().replicas());
    place.set_wants_stamp(call.place().wants_stamp());
    *place.mutable_keep() = call.place().keep();
    *place.mutable_avoid() = call.place().avoid();
    if (call.place().has_in_doubt()) CopyVersion(call.place().in_doubt(), place.mutable_in_doubt());
  } else if (call.has_commit()) {
    wire::Commit& commit = *copy.mutable_commit();
    commit.set_key(call.commit().key());
    CopyVersion(call.commit().version(), commit.mutable_version());
    commit.set_manifest(call.commit().manifest());
    *commit.mutable_holders() = call.commit().holders();
    *commit.mutable_incarnations() = call.commit().incarnations();
    commit.set_exact_replicas(call.commit().exact_replicas());
    commit.set_completes(call.commit().completes());
    commit.set_ttl_ms(call.commit().ttl_ms());
    if (call.commit().has_as_of())
      wire::SetStamp(commit.mutable_as_of(), wire::StampOf(call.commit().as_of()));
  } else if (call.has_list()) {
    wire::List& list = *copy.mutable_list();
    list.set_shard(call.list().shard());
    list.set_prefix(call.list().prefix());
    list.mutable_from()->set_hash(call.list().from().hash());
    list.mutable_from()->set_key(call.list().from().key());
  } else if (call.has_clear_shard()) {
    wire::ClearShard& clear = *copy.mutable_clear_shard();
    clear.set_shard(call.clear_shard().shard());
    clear.set_prefix(call.clear_shard().prefix());
    clear.set_term(call.clear_shard().term());
    wire::SetStamp(clear.mutable_before(), wire::StampOf(call.clear_shard().before()));
  } else if (call.has_object_call()) {
    wire::ObjectCall& about = *copy.mutable_object_call();
    about.set_kind(call.object_call().kind());
    about.set_key(call.object_call().key());
    about.set_pin_ms(call.object_call().pin_ms());
    about.set_node(call.object_call().node());
  } else if (call.has_quota_call()) {
    wire::QuotaCall& quota = *copy.mutable_quota_call();
    quota.set_name_space(call.quota_call().name_space());
    quota.set_set(call.quota_call().set());
    quota.set_bytes(call.quota_call().bytes());
    quota.set_follows(call.quota_call().follows());
  } else if (call.has_remove()) {
    copy.mutable_remove()->set_key(call.remove().key());
    wire::SetStamp(copy.mutable_remove()->mutable_found_at(), wire::StampOf(call.remove().found_at()));
    if (call.remove().has_version())
      CopyVersion(call.remove().version(), copy.mutable_remove()->mutable_version());
  }
  return copy;
}

}  // namespace

void Forwarder::Forward(const wire::PoolMap& map, const wire::Message& call, uint64_t tenant,
                        const Respond& respond) {
  std::erase_if(callers_, [&](const auto& caller) { return wire::FindMember(map, caller.first) == nullptr; });
  const wire::Member* member = wire::FindMember(map, call.forward_to());
  wire::Message copy = CopyOf(call);
  const auto charge = std::make_shared<Budget::Reservation>(under_way_, tenant);
  if (member == nullptr || copy.body_case() == wire::Message::BODY_NOT_SET ||
      !charge->Grow(kChargePerCall + copy.ByteSizeLong()))
    return respond({});
  wire::Caller& caller =
      callers_.try_emplace(member->id(), loop_, credentials_, member->address()).first->second;
  caller.Call(copy, kTimeout, [charge, respond](wire::Message* answer) {
    respond(answer != nullptr ? std::move(*answer) : wire::Message());
  });
}

}  // namespace rangewell::meta
