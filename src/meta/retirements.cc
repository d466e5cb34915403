#include "meta/retirements.h"

#include "base/check.h"
#include "meta/record_sum.h"

namespace rangewell::meta {
namespace {

// Past this, a remove is not answered, and learns the outcome by asking again.
constexpr size_t kMaxWaiting = 1024;

}  // namespace

void Retirements::Retire(Entry& entry, io::Callback done) {
  Retirement& retirement = retirements_[entry.key];
  if (done && retirement.waiting.size() < kMaxWaiting) retirement.waiting.push_back(std::move(done));
  if (retirement.entry != nullptr) return;

  RW_CHECK(entry.phase == Entry::kLive);
  bool lost = catalog_.StandingOf(entry) == Catalog::Standing::kLost;
  entry.lost_since = lost ? catalog_.services().loop.Now() : kNever;
  catalog_.budget().Remove(entry);
  entry.phase = Entry::kRetiring;
  for (const Copy& copy : entry.copies) catalog_.Set(entry, copy.node, Copy::kGone);
  catalog_.services().standby.Forget(catalog_.shard(), entry.key);
  retirement.entry = &entry;
  retirement.timer = catalog_.services().loop.NewTimer();
  Advance(retirement);
}

Time Retirements::EndLeases(Entry& entry) {
  for (const Copy& copy : entry.copies) {
    if (copy.state == Copy::kRelay) catalog_.Set(entry, copy.node, Copy::kGone);
  }
  return SendDrops(entry);
}

void Retirements::AdvanceAll() {
  for (auto& [key, retirement] : retirements_) Advance(retirement);
}

void Retirements::Advance(Retirement& retirement) {
  if (retirement.deleting) return;
  Entry& entry = *retirement.entry;
  const Time safe_from = SendDrops(entry);
  Services& services = catalog_.services();
  if (services.loop.Now() < safe_from) {
    return retirement.timer->Set(safe_from, [this, &retirement] { Advance(retirement); });
  }
  retirement.deleting = true;
  auto deleted = lifetime_.Guard([this, key = entry.key] {
    catalog_.services().witnesses.WhenHeard(lifetime_.Guard([this, key] { Deleted(key); }));
  });
  const uint64_t term = TermOf(entry.key, entry.version);
  if (retirement.waiting.empty())
    return services.records.DeleteAtLeisure(catalog_.shard(), entry.key, term, deleted);
  services.records.Delete(catalog_.shard(), entry.key, term, deleted);
}

// Returns when no lease can reach a copy any more, unless more drops are confirmed before that.
Time Retirements::SendDrops(Entry& entry) {
  Time safe_from = catalog_.UnknownCopiesNamedUntil(entry);
  for (Copy& copy : entry.copies) {
    // Even to a node that reported an eviction: it may have been given the version again since.
    if (copy.state == Copy::kGone && !copy.drop_sent && catalog_.attached(copy.node)) SendDrop(entry, copy);
    safe_from = std::max(safe_from, copy.named_until);
  }
  return safe_from;
}

void Retirements::SendDrop(Entry& entry, Copy& copy) {
  copy.drop_sent = true;
  auto answered = [this, sent_to = copy](Entry* ending, wire::Verdict* verdict) {
    Copy* dropped = ending != nullptr ? ending->CopyOn(sent_to.node) : nullptr;
    // A lost version may have come back since, and the node been given it again.
    if (dropped == nullptr || dropped->state != Copy::kGone || dropped->named_until != sent_to.named_until)
      return;
    dropped->drop_sent = verdict != nullptr;
    if (!Confirms(verdict)) return;
    dropped->named_until = kLongAgo;
    if (ending->phase == Entry::kRetiring) Advance(retirements_.at(ending->key));
  };
  catalog_.Order(copy.node, wire::Order::DROP, entry, std::move(answered));
}

void Retirements::Deleted(const std::string& key) {
  auto retirement = retirements_.extract(key);
  catalog_.Erase(*retirement.mapped().entry);
  ++catalog_.services().stats.retirements;
  for (const io::Callback& done : retirement.mapped().waiting) done();
}

}  // namespace rangewell::meta
