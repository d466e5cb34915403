#include "node/outflow.h"

#include <cmath>

namespace rangewell::node {
namespace {

constexpr double kKeptPerTransfer = 31.0 / 32;
constexpr double kLeastTransfersMeasured = 8;
// A transfer whose reader has stopped takes none of the link, and must not make the node look busy.
constexpr Duration kStalledAfter = 250ms;
constexpr Duration kOverloadedFor = 20ms;
constexpr Duration kHeatFadesOver = 1s;
constexpr double kHotShareOfLink = 0.06;
constexpr double kLeastHotReads = 5;  // One large read is not heat.
constexpr size_t kMaxVersionsTracked = 16384;
// A receipt wakes the node once more, which doubles its cost for a small read. Brief transfers that take no
// more than one part in kLinkPerSpared of the link make no queue worth knowing of.
constexpr int kLinkPerSpared = 5;

}  // namespace

void Outflow::Heat::FadeTo(Time now) {
  double kept = std::exp(-Seconds(now - std::exchange(as_of, now)) / Seconds(kHeatFadesOver));
  seconds *= kept;
  reads *= kept;
}

Time Outflow::Advance() {
  Time now = clock_.Now();
  if (!flows_.empty()) share_ += Seconds(now - advanced_) / static_cast<double>(flows_.size());
  return advanced_ = now;
}

Outflow::Outlook Outflow::Survey(const Version& version, double bytes, Time now) {
  double seconds_per_byte = recent_seconds_ / recent_bytes_;
  double delay = 0;
  double same = 0;
  for (const Flow& flow : flows_) {
    if (now - flow.last_sent.load(std::memory_order_relaxed) > kStalledAfter) continue;
    double left = std::max(0.0, flow.bytes * seconds_per_byte - (share_ - flow.share_at_start));
    delay += std::min(left, bytes * seconds_per_byte);
    same += flow.version == version ? left : 0;
  }
  Outlook outlook{.delay = FromSeconds(delay),
                  .measured = recent_bytes_ >= kLeastTransfersMeasured * bytes,
                  .overloaded = now - refused_.load(std::memory_order_relaxed) < kOverloadedFor,
                  .same_version = FromSeconds(same)};
  if (auto found = heat_.find(version); found != heat_.end()) {
    Heat& heat = found->second;
    heat.FadeTo(now);
    outlook.hot = heat.reads >= kLeastHotReads && heat.seconds >= kHotShareOfLink * Seconds(kHeatFadesOver);
  }
  return outlook;
}

void Outflow::Learn(const Flow& flow, Duration held, Time now) {
  // The reader's clock may have been set meanwhile, so it is believed only so far.
  const Duration whole = std::max<Duration>(now - flow.began, 1ns);
  const Duration on_link = std::max(whole - held, whole / 16);
  gauge_.SawRoundTrip(now - flow.began);  // So that the first window need not learn it behind a queue.
  gauge_.Saw(static_cast<uint64_t>(flow.bytes), on_link);
  recent_bytes_ = recent_bytes_ * kKeptPerTransfer + flow.bytes;
  recent_seconds_ =
      recent_seconds_ * kKeptPerTransfer + (share_ - flow.share_at_start) * Seconds(on_link) / Seconds(whole);
  spared_in_a_row_ = 0;
  Warm(flow, now);
}

void Outflow::Warm(const Flow& flow, Time now) {
  if (now - swept_ > 2 * kHeatFadesOver) {
    swept_ = now;
    std::erase_if(heat_, [&](const auto& entry) { return now - entry.second.as_of > 2 * kHeatFadesOver; });
  }
  if (heat_.size() >= kMaxVersionsTracked && !heat_.contains(flow.version)) return;
  Heat& heat = heat_.try_emplace(flow.version, Heat{.as_of = now}).first->second;
  heat.FadeTo(now);
  heat.seconds += flow.bytes * recent_seconds_ / recent_bytes_;
  heat.reads += 1;
}

Outflow::Transfer::Transfer(Outflow& outflow, const Version& version, uint64_t bytes) : outflow_(outflow) {
  std::lock_guard lock(outflow_.mutex_);
  outlook_ = outflow_.Survey(version, static_cast<double>(bytes), outflow_.Advance());
  flow_ = outflow_.flows_.emplace(outflow_.flows_.end());
  flow_->version = version;
  flow_->bytes = static_cast<double>(bytes);
  flow_->share_at_start = outflow_.share_;
  flow_->last_sent = flow_->began = outflow_.advanced_;
}

bool Outflow::Transfer::SpareReceipt() {
  std::lock_guard lock(outflow_.mutex_);
  Time now = outflow_.advanced_;
  Time until = std::max(now, outflow_.spared_until_) +
               kLinkPerSpared * outflow_.gauge_.TimeFor(static_cast<uint64_t>(flow_->bytes));
  bool brief = until - now <= kLinkPerSpared * transfer::LinkGauge::kBrief;
  if (!brief || outflow_.spared_in_a_row_ == kMostSparedInARow) return false;
  outflow_.spared_until_ = until;
  ++outflow_.spared_in_a_row_;
  outflow_.Warm(*flow_, now);
  return true;
}

Outflow::Transfer::~Transfer() {
  std::lock_guard lock(outflow_.mutex_);
  Time now = outflow_.Advance();
  if (held_) outflow_.Learn(*flow_, *held_, now);
  outflow_.flows_.erase(flow_);
}

}  // namespace rangewell::node
