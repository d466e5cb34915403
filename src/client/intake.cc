#include "client/intake.h"

#include <algorithm>
#include "base/knob.h"


namespace rangewell::client {
namespace {

constexpr Duration kShort = 2ms;
// Longer reads are held back by their senders (see SendWindow), and so take no more of the queue than this.
constexpr Duration kMostCost = Intake::kInFlight / 3;

// Each read needs a connection, whatever its size, so a line lets in at most this many.
constexpr Duration kLeastCost = Intake::kInFlight / 1024;

}  // namespace

Intake::Turn::Turn(Intake& intake, Duration link_time, io::Loop& loop, io::Callback on_come)
    : intake_(intake),
      line_(link_time < KMS("SHORT", 2) ? intake.short_reads_ : intake.long_reads_),
      cost_(std::clamp(link_time, kLeastCost, kMostCost)),
      loop_(loop),
      on_come_(std::move(on_come)) {
  std::lock_guard lock(intake_.mutex_);
  come_ = came_at_once_ = line_.waiting.empty() && (line_.in_flight == 0s || line_.in_flight + cost_ <= KMS("INTAKE", 30));
  if (come_) {
    Come();
  } else {
    place_ = line_.waiting.insert(line_.waiting.end(), this);
  }
}

void Intake::Turn::Come() {
  if (KNOB("FOLLOW", 1) && &line_ == &intake_.long_reads_ && line_.in_flight > KMS("AHEAD", 0) && cost_ < KMS("BIG", 100)) follows_ = std::make_shared<std::atomic<bool>>(true);
  line_.in_flight += cost_;
  place_ = line_.running.insert(line_.running.end(), this);
}

Intake::Turn::~Turn() {
  std::lock_guard lock(intake_.mutex_);
  if (come_) {
    line_.in_flight -= cost_;
    line_.running.erase(place_);
    Duration ahead{};
    for (Turn* turn : line_.running) {
      if (ahead > KMS("AHEAD", 0)) break;
      if (turn->follows_) *turn->follows_ = false;
      ahead += turn->cost_;
    }
  } else {
    line_.waiting.erase(place_);
  }
  for (; !line_.waiting.empty(); line_.waiting.pop_front()) {
    Turn& next = *line_.waiting.front();
    if (line_.in_flight > 0s && line_.in_flight + next.cost_ > KMS("INTAKE", 30)) break;
    next.Come();
    next.come_ = true;
    next.loop_.Post(std::move(next.on_come_));
  }
}

}  // namespace rangewell::client
