#include "client/intake.h"

#include <algorithm>

namespace rangewell::client {
namespace {

constexpr Duration kShort = 2ms;
// Longer reads are held back by their senders (see SendWindow), and so take no more of the queue than this.
constexpr Duration kMostCost = Intake::kInFlight / 2;

// Each read needs a connection, whatever its size, so a line lets in at most this many.
constexpr Duration kLeastCost = Intake::kInFlight / 1024;

}  // namespace

Intake::Turn::Turn(Intake& intake, Duration link_time, io::Loop& loop, io::Callback on_come)
    : intake_(intake),
      line_(link_time < kShort ? intake.short_reads_ : intake.long_reads_),
      cost_(std::clamp(link_time, kLeastCost, kMostCost)),
      loop_(loop),
      on_come_(std::move(on_come)) {
  std::lock_guard lock(intake_.mutex_);
  come_ = came_at_once_ = line_.waiting.empty() && line_.in_flight + cost_ <= kInFlight;
  if (come_) {
    line_.in_flight += cost_;
  } else {
    place_ = line_.waiting.insert(line_.waiting.end(), this);
  }
}

Intake::Turn::~Turn() {
  std::lock_guard lock(intake_.mutex_);
  if (come_) {
    line_.in_flight -= cost_;
  } else {
    line_.waiting.erase(place_);
  }
  for (; !line_.waiting.empty(); line_.waiting.pop_front()) {
    Turn& next = *line_.waiting.front();
    if (line_.in_flight + next.cost_ > kInFlight) break;
    line_.in_flight += next.cost_;
    next.come_ = true;
    next.loop_.Post(std::move(next.on_come_));
  }
}

}  // namespace rangewell::client
