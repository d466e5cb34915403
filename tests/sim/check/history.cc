#include "check/history.h"

#include <cstring>

#include "base/digest.h"
#include "base/ids.h"
#include "base/manifest.h"
#include "wire/fields.h"

namespace rangewell::sim {
namespace {

std::string DigestOf(const Call& put) {
  const ConstBuffer data = std::as_bytes(std::span(put.data));
  return ManifestBuilder({&data, 1}, data.size(), put.attributes).Finish()->Digest();
}

Tenure* FindIn(auto& tenures, const Version& version) {
  const auto found = std::ranges::find(tenures, version, &Tenure::version);
  return found == tenures.end() ? nullptr : &*found;
}

}  // namespace

void History::Sealed(const std::string& key, const Version& version, const std::string& digest) {
  const auto found = puts_by_digest_.find(digest);
  if (found == puts_by_digest_.end() || found->second->key != key || Find(key, version)) return;
  const Call* put = found->second;
  keys_[key].uploads.push_back({.key = key,
                                .version = version,
                                .put = put,
                                .replicas = put->replicas ? put->replicas : pool_.shape().replicas,
                                .ready = pool_.now()});
}

Tenure* History::Committed(const std::string& key, const Version& version) {
  Key& versions = keys_[key];
  if (FindIn(versions.tenures, version)) return nullptr;
  const auto upload = std::ranges::find(versions.uploads, version, &Tenure::version);
  if (upload == versions.uploads.end()) {
    violations_.Add("a node committed a version of {} that nobody put", key);
    return nullptr;
  }
  Tenure tenure = std::move(*upload);
  versions.uploads.erase(upload);
  tenure.from = pool_.now();
  tenure.remove_asked = RemoveMayTouch(tenure);
  if (const std::optional<Duration> ttl = tenure.put->ttl) {
    // A node that hears no meta server counts on its own clock, which may be fast.
    tenure.may_expire = tenure.ready + *ttl - *ttl * pool_.shape().drift_ppm / 1'000'000;
    tenure.Excuse(tenure.may_expire);
    tenure.readable_until = tenure.from + *ttl + 2s;
  }
  pool_.Tell(fmt::format("{} is committed for {}", version.ToString(), tenure.put->ToString()));

  // A writer starts again only if its last attempt was never readable.
  if (Tenure* other = TenureOf(*tenure.put)) {
    Tenure& earlier = other->ready < tenure.ready ? *other : tenure;
    if (earlier.seen()) violations_.Add("took effect twice: {}", tenure.put->ToString());
    earlier.given_up = true;
    earlier.End(pool_.now());
  }
  return tenure.given_up ? &versions.tenures.emplace_front(std::move(tenure))
                         : &versions.tenures.emplace_back(std::move(tenure));
}

void History::Damaged(const Program& node, const Version& version) {
  for (auto& [name, key] : keys_) {
    if (Tenure* tenure = FindIn(key.tenures, version)) tenure->damaged_on.insert(node.first_process);
  }
}

void History::Logged(const wire::Tombstone& tombstone) {
  if (tombstone.of_put())
    put_tombstones_[tombstone.key_high()].try_emplace(wire::StampOf(tombstone.stamp()), pool_.now());
}

void History::Started(const Call& call) {
  if (call.kind == Call::Kind::kPut) puts_by_digest_[DigestOf(call)] = &call;
  const bool clear = call.kind == Call::Kind::kClear;
  if (!clear && call.kind != Call::Kind::kRemove) return;
  (clear ? clears_ : keys_[call.key].removes).push_back(&call);
  const auto doom = [&](Key& key) {
    for (Tenure& tenure : key.tenures) {
      if (tenure.until != kForever) continue;
      tenure.remove_asked = true;
      tenure.Excuse(call.start);
    }
  };
  if (!clear) return doom(keys_[call.key]);
  for (auto& [name, key] : keys_) {
    if (name.starts_with(call.prefix)) doom(key);
  }
}

void History::Cleared(const Call& clear) {
  for (auto& [name, key] : keys_) {
    for (Tenure& tenure : key.tenures) {
      if (tenure.from < clear.start && name.starts_with(clear.prefix)) tenure.End(clear.end);
    }
  }
}

// It exists, so all that were committed before it had ended by its own commit.
void History::Seen(Tenure& tenure, const Call& call) {
  if (tenure.given_up) violations_.Add("saw a version that its writer gave up: {}", call.ToString());
  if (tenure.intruder)
    violations_.Add("{} was replaced, though it was neither lost nor removed: {}", tenure.key,
                    call.ToString());
  tenure.last_seen = std::max(tenure.last_seen, call.start);
  for (Tenure& older : TenuresOf(tenure.key)) {
    if (older.from >= tenure.from) continue;
    older.End(tenure.from);
    if (older.last_seen > tenure.from) {
      violations_.Add("stale read of {} at {}, when {} had replaced it", older.version.ToString(),
                      ToString(older.last_seen), tenure.put->ToString());
    }
  }
}

void History::Removed(const Call& remove) {
  Key& key = keys_[remove.key];
  std::vector<Tenure*> findable;
  for (Tenure& tenure : key.tenures) {
    if (tenure.readable_until >= remove.start) findable.push_back(&tenure);
    if (tenure.from < remove.start) tenure.End(remove.end);
  }
  if (!remove.yes) return;
  if (findable.size() == 1 && key.uploads.empty()) findable[0]->End(remove.end);
  if (!findable.empty() || remove.start <= key.last_upload_removed) return;
  // An owner may have ordered a commit that no node lived to make. Each such version is removed only once.
  key.last_upload_removed = remove.end;
  const size_t in_doubt =
      std::ranges::count_if(key.uploads, [](const Tenure& upload) { return !upload.put->refused(); });
  if (++key.uploads_removed > in_doubt) violations_.Add("there was nothing to remove: {}", remove.ToString());
}

void History::PoolReplaced(uint32_t generation, Instant overlap_until) {
  earlier_pool_until_ = std::max(earlier_pool_until_, overlap_until);
  for (Tenure* tenure : Open()) {
    tenure->until = pool_.now();
    tenure->replaced_generation = generation;
    tenure->Excuse(pool_.now());
  }
}

Tenure* History::Find(const std::string& key, const Version& version) {
  Tenure* committed = FindIn(keys_[key].tenures, version);
  return committed ? committed : FindIn(keys_[key].uploads, version);
}

Tenure* History::TenureOf(const Call& put) {
  for (Tenure& tenure : TenuresOf(put.key)) {
    if (tenure.put == &put && !tenure.given_up) return &tenure;
  }
  return nullptr;
}

std::vector<Tenure*> History::Open() {
  std::vector<Tenure*> open;
  for (auto& [name, key] : keys_) {
    for (Tenure& tenure : key.tenures) {
      if (tenure.until == kForever) open.push_back(&tenure);
    }
  }
  return open;
}

const Tenure& History::Latest(const std::string& key) {
  const Key& versions = keys_[key];
  if (!versions.tenures.empty()) return versions.tenures.back();
  if (versions.uploads.empty()) throw std::logic_error("no node has had a version of " + key);
  return versions.uploads.back();
}

// A remove names the version that it found, so one that had ended cannot touch this one.
bool History::RemoveMayTouch(const Tenure& tenure) {
  const auto may_touch = [&](const Call* remove) {
    return remove->end >= tenure.ready && tenure.key.starts_with(remove->prefix);
  };
  return std::ranges::any_of(keys_[tenure.key].removes, may_touch) || std::ranges::any_of(clears_, may_touch);
}

bool History::HasPutInDoubt(const std::string& key) {
  return std::ranges::any_of(
      keys_[key].uploads, [](const Tenure& upload) { return !upload.put->ok() && !upload.put->refused(); });
}

bool History::MayBeReplaced(const Tenure& tenure) {
  const auto successor = [&](const Tenure& other) {
    const Instant latest = other.from != kForever ? other.from : other.put->end;
    return other.put != tenure.put && !other.put->refused() && latest > tenure.from;
  };
  uint64_t hash = 0;
  std::memcpy(&hash, rangewell::DigestOf(*QualifiedKey(kNamespace, tenure.key)).data(), sizeof hash);
  const auto logged_successor = [&](const Tenure& upload) {
    const auto later = [&](const auto& logged) {
      return logged.second >= std::max(upload.ready, tenure.ready);
    };
    return successor(upload) && std::ranges::any_of(put_tombstones_[hash], later);
  };
  const Key& key = keys_[tenure.key];
  return std::ranges::any_of(key.tenures, successor) || std::ranges::any_of(key.uploads, logged_successor);
}

}  // namespace rangewell::sim
