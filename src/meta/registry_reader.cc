#include "meta/registry_reader.h"

#include "base/limits.h"
#include "meta/cell_checksum.h"
#include "meta/ledger_keys.h"

namespace rangewell::meta {
namespace {

constexpr Duration kTimeout = 1s;
constexpr Duration kRetryAfter = 50ms;

}  // namespace

void RegistryReader::Read(Done done) {
  if (done) waiting_.push_back(std::move(done));
  // The shards of one takeover share a read.
  if (!timer_->pending()) timer_->Set(loop_.Now(), [this] { StartRead(); });
}

void RegistryReader::StartRead() {
  auto answered = [this, waiting = std::exchange(waiting_, {}),
                   least = membership_.revision()](std::optional<ledger::Page> page) {
    if (page && page->revision >= least) return TakePage(*page, waiting);
    waiting_.insert(waiting_.end(), waiting.begin(), waiting.end());
    timer_->Set(loop_.Now() + kRetryAfter, [this] { StartRead(); });
  };
  ledger_.Read(keys::Under(keys::kRegistries), kTimeout, lifetime_.Guard(std::move(answered)));
}

void RegistryReader::TakePage(const ledger::Page& page, const std::vector<Done>& waiting) {
  std::set<uint64_t> nodes;
  std::set<uint64_t> addresses;
  bool complete = !page.more;
  for (const ledger::Cell& cell : page.cells) {
    wire::Registry registry;
    complete &= ParseChecked(cell, registry);
    nodes.insert(registry.nodes().begin(), registry.nodes().end());
    addresses.insert(registry.addresses().begin(), registry.addresses().end());
    const uint64_t member = keys::MemberOfRegistry(cell.key);
    if (wire::FindMember(membership_.map(), member) != nullptr || deletions_.contains(member)) continue;
    deletions_[member] = loop_.NewTimer();
    DeleteIfAbandoned(member);
  }
  if (!complete) return;
  membership_.NoteRegistered(addresses);
  for (const Done& done : waiting) done(nodes);
}

// This server's map may be too old to show a member that has just joined, so the ledger is asked. A member's
// id is never used again, and no lease of its own or of its standbys lasts longer than kLease after it has
// gone.
void RegistryReader::DeleteIfAbandoned(uint64_t member) {
  auto answered = [this, member](std::optional<ledger::Page> page) {
    io::Timer& timer = *deletions_.at(member);
    if (!page) return timer.Set(loop_.Now() + kTimeout, [this, member] { DeleteIfAbandoned(member); });
    if (!page->cells.empty()) {
      deletions_.erase(member);
      // It may have left since, and then the read that its leaving set off has passed it over.
      return timer_->Set(loop_.Now() + kRetryAfter, [this] { StartRead(); });
    }
    timer.Set(loop_.Now() + kLeaseWait, [this, member] { DeleteOnceSuperseded(member); });
  };
  ledger_.Read(keys::Only(keys::Membership(member)), kTimeout, lifetime_.Guard(std::move(answered)));
}

// A new owner takes a holder that is in no registry for dead. So this server's own must first have had time
// to gain every node that is alive.
void RegistryReader::DeleteOnceSuperseded(uint64_t member) {
  const Time now = loop_.Now();
  if (const Time due = std::min(roster_.connected_since(), now) + Roster::kReconnectTime; now < due)
    return deletions_.at(member)->Set(due, [this, member] { DeleteOnceSuperseded(member); });
  records_.Set({keys::Registry(member)}, lifetime_.Guard([this, member] { deletions_.erase(member); }));
}

}  // namespace rangewell::meta
