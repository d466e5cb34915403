#include "node/repair/roll_call.h"

namespace rangewell::node {

RollCall::RollCall(transfer::ConnectionPool& connections, const Version& version, const std::string& digest,
                   const std::vector<std::string>& holders, std::function<void(bool)> done)
    : loop_(connections.loop()), began_(loop_.Now()), unanswered_(holders.size()), done_(std::move(done)) {
  for (const std::string& holder : holders) {
    questions_.push_back(std::make_unique<transfer::ManifestSearch>(
        connections, version, digest, std::vector{holder}, kTimeout,
        [this, index = questions_.size()](const Manifest::Ptr& manifest) {
          pinned_for_ = std::max(pinned_for_, questions_[index]->age().pinned_for);
          all_in_doubt_ &= questions_[index]->in_doubt();
          Answered(manifest != nullptr);
        }));
    questions_.back()->RequireLease();
  }
}

void RollCall::Answered(bool present) {
  if (present && --unanswered_ > 0) return;
  questions_.clear();
  std::exchange(done_, nullptr)(present && loop_.Now() < began_ + kAnswersGoodFor);
}

}  // namespace rangewell::node
