#include "client/runtime/admission.h"

#include <algorithm>

#include "base/limits.h"

namespace rangewell::client {
namespace {

constexpr uint64_t kCostOfAsking = 32 * kKiB;  // A request takes about as long as this many bytes do.
// Waits scatter widely, so a read is refused if its expected wait is half its timeout.
constexpr double kTimeoutsPerWait = 2;
// The typical wait rises by at most this factor with each read, and falls by it.
constexpr double kStepOfTypicalWait = 1.5;
constexpr Duration kMinTypicalWait = 100us;
// When processors are short, every queue costs processor time and delays the timers that end calls at their
// deadlines. So the client then refuses sooner. While it goes on refusing it keeps a very short queue, and
// counts a smaller lag as a shortage, since its refusals are what keeps the lag down.
struct Caution {
  double timeouts_per_lag;
  double timeouts_per_wait;
};
constexpr Caution kOnShortage{.timeouts_per_lag = 160, .timeouts_per_wait = 5};
constexpr Caution kWhileRefusing{.timeouts_per_lag = 400, .timeouts_per_wait = 10};
// A lasting overload of any kind gets the short queue too, which serves as many reads, and each of them
// sooner. A burst on a link that is merely busy does not have this many refused.
constexpr double kShareRefusedInOverload = 0.25;
constexpr double kWeightOfOneCall = 1.0 / 64;
// No refusal makes a call faster than it is with no queue. A limit below that would go on refusing for ever,
// after the overload had ended. When threads lag badly, even a lone call is in a queue, for a processor.
constexpr double kRoomAboveUnqueued = 1.25;
// For this long after a read is refused for overload, a put's chance of admission is kShareOfPuts of a
// read's. So puts keep that share of the caller's mix, however much is offered.
constexpr Duration kOverloadLasts = 1s;
constexpr double kShareOfPuts = 0.6;
constexpr double kMaxTurnsOwed = 2;
constexpr double kMinPutsAdmitted = 1.0 / 16;  // Even beside a caller that retries its reads without a pause.

Duration StepTowards(Duration typical, Duration sample) {
  const double from = Seconds(std::max(typical, kMinTypicalWait));
  return std::clamp(sample, FromSeconds(from / kStepOfTypicalWait), FromSeconds(from * kStepOfTypicalWait));
}

}  // namespace

void Admission::Queue::Advance(Time now) {
  const Duration passed = std::max(now, advanced) - advanced;
  advanced += passed;
  if (calls > 0) recent_seconds += Seconds(passed);
}

Duration Admission::Queue::ExpectedWait(uint64_t cost) const {
  // A small read passes large ones, so it does not wait for all their bytes.
  const auto ahead = static_cast<double>(std::min(costs, calls * cost));
  return FromSeconds(std::min(ahead * recent_seconds / std::max(recent_costs, 1.0), Seconds(24h)));
}

std::optional<Admission::Ticket> Admission::Admit(uint64_t bytes, Duration timeout, Time now) {
  const std::lock_guard lock(mutex_);
  return Join(reads_, bytes, timeout, now);
}

std::optional<Admission::Ticket> Admission::AdmitPut(uint64_t bytes, Duration timeout, Time now) {
  const std::lock_guard lock(mutex_);
  return WithinShareOfPuts(now) ? Join(puts_, bytes, timeout, now) : std::nullopt;
}

bool Admission::AdmitBatch(Time now) {
  const std::lock_guard lock(mutex_);
  return WithinShareOfPuts(now);
}

// Puts are patient, so they could take all that the pool has before their own queue seemed too long.
bool Admission::WithinShareOfPuts(Time now) {
  if (now >= reads_.overloaded + kOverloadLasts) return true;
  put_turns_ += std::max(kShareOfPuts * (1 - reads_.share_refused), kMinPutsAdmitted);
  // With no read in flight the overload may be over. If it is not, later puts make up for this one.
  if (put_turns_ < 1 && reads_.calls > 0) return false;
  put_turns_ = std::max(put_turns_ - 1, -kMaxTurnsOwed);
  return true;
}

std::optional<Admission::Ticket> Admission::Join(Queue& queue, uint64_t bytes, Duration timeout, Time now) {
  const uint64_t cost = std::min(bytes, kMaxObjectBytes) + kCostOfAsking;
  const bool refusing = now < queue.refused + timeout && timeout <= 2 * queue.refused_timeout;
  const Caution& caution = refusing ? kWhileRefusing : kOnShortage;
  const bool shortage = caution.timeouts_per_lag * Seconds(typical_lag_) > Seconds(timeout);
  const bool cautious = shortage || (refusing && queue.share_refused > kShareRefusedInOverload);
  const double limit = Seconds(timeout) / (cautious ? caution.timeouts_per_wait : kTimeoutsPerWait);
  const bool starved = kOnShortage.timeouts_per_lag * Seconds(typical_lag_) > Seconds(timeout);
  const Duration longest_wait =
      FromSeconds(starved ? limit : std::max(limit, kRoomAboveUnqueued * Seconds(queue.unqueued_wait)));
  queue.share_refused *= 1 - kWeightOfOneCall;
  if (queue.calls == 0 && now >= queue.advanced + kOverloadLasts) queue.typical_wait = {};
  queue.Advance(now);
  // The prediction is believed only if the calls that have just finished bear it out.
  if (queue.calls >= kAlwaysAdmitted && queue.typical_wait > longest_wait / 2 &&
      queue.ExpectedWait(cost) > longest_wait) {
    queue.share_refused += kWeightOfOneCall;
    queue.refused = now;
    queue.refused_timeout = timeout;
    if (queue.share_refused > kShareRefusedInOverload) queue.overloaded = now;
    return std::nullopt;
  }
  ++queue.calls;
  queue.costs += cost;
  return Ticket{
      .issued = now, .cost = cost, .unqueued = queue.calls <= kAlwaysAdmitted, .put = &queue == &puts_};
}

void Admission::Started(const Ticket& ticket, Time now) {
  typical_lag_ = StepTowards(typical_lag_, now - ticket.issued);
}

void Admission::Finished(const Ticket& ticket, bool served, Time now) {
  const std::lock_guard lock(mutex_);
  Queue& queue = QueueOf(ticket);
  queue.Advance(now);
  // The rate is that of the last few times through the queue.
  const double kept = 1 - 1 / (4 * static_cast<double>(queue.calls + 1));
  queue.recent_seconds *= kept;
  queue.recent_costs = queue.recent_costs * kept + (served ? static_cast<double>(ticket.cost) : 0);
  queue.typical_wait = StepTowards(queue.typical_wait, now - ticket.issued);
  if (served && ticket.unqueued) queue.unqueued_wait = StepTowards(queue.unqueued_wait, now - ticket.issued);
  --queue.calls;
  queue.costs -= ticket.cost;
}

void Admission::Withdraw(const Ticket& ticket, Time now) {
  const std::lock_guard lock(mutex_);
  Queue& queue = QueueOf(ticket);
  queue.Advance(now);
  --queue.calls;
  queue.costs -= ticket.cost;
}

bool Admission::ShortOfProcessors(Time now) {
  const std::lock_guard lock(mutex_);
  return now < reads_.overloaded + kOverloadLasts &&
         kWhileRefusing.timeouts_per_lag * Seconds(typical_lag_) > Seconds(reads_.refused_timeout);
}

}  // namespace rangewell::client
