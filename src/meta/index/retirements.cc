#include "meta/index/retirements.h"

#include <utility>

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// Past this, a remove learns the outcome by asking again.
constexpr size_t kMaxWaiting = 1024;
// Those that wait must keep asking for the floor.
constexpr Duration kLookAgainAfter = 500ms;

// The caller asks again with these two.
wire::Message Found(const Version& version, Stamp found_at) {
  wire::Message found = wire::ResponseMessage(wire::EXISTS);
  wire::SetVersion(found.mutable_response()->mutable_version(), version);
  wire::SetStamp(found.mutable_response()->mutable_found_at(), found_at);
  return found;
}

// A version that was found by its receipt may have come back since.
bool IsMeant(const Entry& entry, const Version& found) {
  return found == entry.version || found == Receipts::StandIn(entry.key, entry.version, entry.digest.view());
}

}  // namespace

void Retirements::Remove(const wire::Remove& remove, const Respond& respond) {
  Entry* entry = catalog_.Find(remove.key());
  if (entry != nullptr && entry->phase < Entry::kLive)
    return respond(wire::ResponseMessage(wire::RETRY, "the key is being written"));
  Catalog::Unheard unheard = catalog_.UnheardForChange(entry);
  unheard.passed_by = true;
  if (auto refusal = catalog_.Refusal(unheard)) return respond(std::move(*refusal));
  const auto wait = [&] {
    respond(wire::ResponseMessage(wire::RETRY, "a node that may hold the key has not been heard from"));
  };

  if (const auto busy = retirements_.find(remove.key());
      busy != retirements_.end() && busy->second.waiting.size() == kMaxWaiting)
    return wait();

  Stamp before = catalog_.tenure().NextStamp();
  if (remove.has_version()) {
    before = std::min(before, wire::StampOf(remove.found_at()));
  } else if (entry == nullptr) {
    if (unheard.awaited) return wait();
  } else if (entry->phase == Entry::kLive) {
    // A holder that may be passed by need not be silent, as long as no node may have another version.
    const bool is_certain = entry->described && catalog_.IsThereToRemove(*entry) && !unheard.leased &&
                            !catalog_.UnheardOf(nullptr).awaited;
    if (!is_certain && catalog_.StandingOf(*entry) == Catalog::Standing::kUnknown) return wait();
    if (catalog_.IsThereToRemove(*entry)) return respond(Found(entry->version, before));
  }
  if (!remove.has_version() && (entry == nullptr || entry->phase == Entry::kLive)) {
    if (const std::optional<Version> away = absent_holders_.VersionAway(remove.key()))
      return respond(Found(*away, before));
  }

  // A version that is not there for this caller to remove may be on a disk or an unknown node, and must not
  // come back either.
  io::Callback done = [this, respond, answer = remove.has_version() ? wire::OK : wire::MISS] {
    // The standby hears first, or else after a takeover another remove could find the version too.
    services_.feed.WhenMirrored(catalog_.shard(),
                                [respond, answer] { respond(wire::ResponseMessage(answer)); });
  };
  if (entry != nullptr && (!remove.has_version() || IsMeant(*entry, wire::VersionOf(remove.version()))))
    return Retire(*entry, entry->key, catalog_.tenure().NextStamp(), std::move(done));
  if (unheard.leased) return wait();
  catalog_.tenure().tombstones().Add(remove.key(), before, /*of_put=*/false, std::move(done));
}

void Retirements::Retire(Entry& entry, std::string key, Stamp before, io::Callback done) {
  Retirement& retirement = retirements_[entry.key];
  retirement.waiting.push_back(std::move(done));
  // A remove that joins a clear needs its own tombstone, since the clear may never get to its last.
  if (retirement.key != entry.key) {
    retirement.key = std::move(key);
    retirement.before = before;
  }
  if (std::exchange(retirement.entry, &entry) != nullptr) return;

  entry.was_lost = catalog_.StandingOf(entry) == Catalog::Standing::kLost;
  entry.phase = Entry::kRetiring;
  services_.reuse.NoteRemove(entry.key);
  for (const Copy& copy : entry.copies) {
    if (copy.state == Copy::kHeld) catalog_.Set(entry, copy.node, Copy::kOrdered);
  }
  services_.feed.Changed(catalog_.shard(), entry.key, /*urgent=*/true);
  Advance(retirement);
}

void Retirements::AdvanceAllIn(Duration delay) {
  const Time when = services_.loop.Now() + delay;
  if (retirements_.empty() || when >= advance_at_) return;
  advance_at_ = when;
  timer_->Set(when, [this] { advance_at_ = kNever, AdvanceAll(); });
}

void Retirements::AdvanceAll() {
  for (auto next = retirements_.begin(); next != retirements_.end();) Advance(next++->second);
}

void Retirements::Advance(Retirement& retirement) {
  if (retirement.decided) return;
  Entry& entry = *retirement.entry;
  catalog_.DropUnlisted(entry);
  SendDrops(entry);
  const bool dropping = std::ranges::any_of(
      entry.copies, [&](const Copy& copy) { return copy.state != Copy::kGone && catalog_.Reaches(copy); });
  const Catalog::Unheard unheard = catalog_.UnheardForChange(&entry);
  if (dropping || unheard.leased || !services_.membership.confirmed()) return AdvanceAllIn(kLookAgainAfter);

  retirement.decided = true;
  auto finish = lifetime_.Guard([this, key = entry.key] { Finish(key); });
  const bool of_clear = retirement.key != entry.key;  // Which has one tombstone at its end.
  if (of_clear && !unheard.passed_by) return finish();
  // They keep the tombstone, which tells a holder that has lapsed that its replica is dead and not unproved.
  for (const Copy& copy : entry.copies) catalog_.IssueReceipt(entry, copy);
  catalog_.tenure().tombstones().Add(retirement.key, retirement.before, /*of_put=*/false, std::move(finish));
}

void Retirements::SendDrops(Entry& entry) {
  for (Copy& copy : entry.copies) {
    if (copy.state == Copy::kGone || !catalog_.Reaches(copy) || std::exchange(copy.drop_sent, true)) continue;
    // Without a response, the node's next inventory settles it.
    catalog_.Order(copy.node, wire::Order::DROP, entry,
                   [this, node = copy.node](Entry* ending, wire::Response* response) {
                     if (ending == nullptr || !Confirms(response)) return;
                     // The copy may have been struck off meanwhile, and have been the last.
                     const Copy* dropped = ending->CopyOn(node);
                     if (dropped != nullptr && dropped->drop_sent) catalog_.Set(*ending, node, Copy::kGone);
                     if (ending->phase == Entry::kRetiring) Advance(retirements_.at(ending->key));
                   });
  }
}

void Retirements::Finish(const std::string& key) {
  const auto retirement = retirements_.extract(key);
  catalog_.Erase(*retirement.mapped().entry);
  for (const io::Callback& done : retirement.mapped().waiting) done();
}

}  // namespace rangewell::meta
