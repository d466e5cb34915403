#include "node/control/trimmer.h"

#include "node/store/quota_account.h"
#include "wire/fields.h"
#include "wire/rest.h"

namespace rangewell::node {
namespace {

// Heartbeats and orders share the loop.
constexpr int kNamespacesPerTurn = 32;
constexpr Duration kBetweenTurns = 200us;
// One server may know of them, and the others not.
constexpr Duration kBelieveInDisksFor = 1min;

}  // namespace

void Trimmer::TakeHeartbeat(uint64_t server, const wire::MetaHeartbeat& heartbeat) {
  if (heartbeat.pool_has_disks()) heard_of_disks_ = loop_.Now();
  store_.quotas().NoteDisksInPool(loop_.Now() < heard_of_disks_ + kBelieveInDisksFor);
  store_.quotas().NoteQuotasRevision(heartbeat.quotas_revision());
  // They come in the order of their marks.
  std::erase_if(watches_, [&](const auto& watch) {
    const bool lifted =
        watch.second.server == server && !std::ranges::binary_search(heartbeat.quotas(), watch.first, {},
                                                                     &wire::MetaHeartbeat::QuotaWatch::mark);
    if (lifted) store_.quotas().ForgetQuota(watch.first);
    return lifted;
  });
  for (const wire::MetaHeartbeat::QuotaWatch& quota : heartbeat.quotas()) {
    Watch& watch = watches_[quota.mark()];
    watch.server = server;
    watch.step = quota.step();
    store_.quotas().NoteQuota(quota.mark(), quota.bytes(), quota.lowered());
    Report(quota.mark());
  }
}

void Trimmer::TakeOrder(uint64_t server, const wire::Trim& trim, uint64_t census) {
  if (census != 0) censuses_[server] = census;
  const auto watch = watches_.find(trim.mark());
  if (watch == watches_.end() || watch->second.server != server) return;
  if (census == 0) {
    watch->second.gone = trim.gone();
    watch->second.scope = {trim.only_yielding(), trim.for_puts()};
  }
  Report(trim.mark());
}

void Trimmer::Report(uint64_t mark) {
  const auto watch = watches_.find(mark);
  if (watch == watches_.end() || std::exchange(watch->second.due, true)) return;
  due_.push_back(mark);
  if (!timer_->pending()) timer_->Set(loop_.Now(), [this] { Run(); });
}

// Otherwise it may hold what an owner has removed, or has rebuilt elsewhere, so it says that it holds
// nothing. A lease would not show that, since it outlasts the wait for a repair. An owner does not wait to
// tell a draining node that it has been replaced.
bool Trimmer::CaughtUp() const {
  return oldest_sync_ > drain_ended_ && loop_.Now() < oldest_sync_ + sync_lasts_;
}

void Trimmer::NoteSync(Time oldest, bool rests) {
  sync_lasts_ = rests ? wire::kRestInterval + kHeartbeatInterval : kSilenceLimit;
  oldest_sync_ = oldest;
  if (const bool caught_up = CaughtUp(); std::exchange(caught_up_, caught_up) == caught_up) return;
  for (const auto& [mark, watch] : watches_) Report(mark);
}

void Trimmer::Run() {
  const bool caught_up = CaughtUp();
  std::map<uint64_t, wire::Message> reports;
  for (int left = kNamespacesPerTurn; left > 0 && !due_.empty(); --left) {
    const auto found = watches_.find(due_.front());
    due_.pop_front();
    if (found == watches_.end()) continue;
    auto& [mark, watch] = *found;
    std::optional<QuotaUse> held(std::in_place);
    if (caught_up) {
      held = store_.quotas().SaveWaived(mark)
                 ? store_.quotas().Trim(mark, watch.gone, watch.step, watch.scope)
                 : std::nullopt;
    }
    if (!held) {
      due_.push_back(mark);
      break;
    }
    watch = {.server = watch.server, .step = watch.step};
    wire::QuotaUses::Use& use = *reports[watch.server].mutable_quota_uses()->add_uses();
    use.set_mark(mark);
    use.set_bytes(held->bytes);
    use.set_gone(held->gone);
    use.set_growth(held->growth);
    use.set_yielding_bytes(held->yielding_bytes);
    use.set_waived_bytes(held->waived_bytes);
    if (!held->next) continue;
    use.set_has_victim(true);
    use.set_victim_yields(held->next->yields);
    use.set_victim_bytes(held->next->bytes);
    use.set_victim_unused_us(wire::ToMicros(held->next->unused_for));
  }
  for (auto& [server, report] : reports) {
    report.set_id(censuses_[server]);
    send_(server, report);
  }
  if (!due_.empty()) timer_->Set(loop_.Now() + kBetweenTurns, [this] { Run(); });
}

}  // namespace rangewell::node
