// An example of an eviction policy: spares go first, and otherwise replicas go in the order of their arrival.
#pragma once

#include <algorithm>
#include <list>

#include "storage/eviction/policy.h"

namespace rangewell::storage {

class FifoPolicy final : public EvictionPolicy {
 public:
  void Add(Replica& replica, Time) override {
    replica.MakePolicyState<State>() = {others_.insert(others_.end(), &replica), false};
  }
  void Remove(Replica& replica) override {
    SetSpare(replica, false);
    others_.erase(replica.policy_state<State>().place);
  }
  void Read(Replica&, Time) override {}
  void Touch(Replica&, Time) override {}
  void SetSpare(Replica& replica, bool spare) override {
    auto& state = replica.policy_state<State>();
    if (std::exchange(state.spare, spare) == spare) return;
    spare ? spares_.splice(spares_.end(), others_, state.place)
          : others_.splice(others_.begin(), spares_, state.place);
    spare_pages_ += spare ? replica.pages : -size_t{replica.pages};
  }

  Choice ChooseSpare(const Search& search) override { return FirstIn(spares_, search); }
  Choice ChooseVictim(const Search& search) override {
    const Choice spare = ChooseSpare(search);
    return spare.replica != nullptr ? spare : FirstIn(others_, search);
  }
  size_t PagesOfOldSpares() override { return spare_pages_; }
  uint64_t PagesAhead(const Replica& replica) const override {
    return !others_.empty() && others_.front() == &replica ? 0 : UINT32_MAX;
  }

 private:
  using Queue = std::list<Replica*>;
  struct State {
    Queue::iterator place;
    bool spare = false;
  };

  // A policy for large nodes would remember how far it had got, and say `unfinished` now and then.
  static Choice FirstIn(const Queue& queue, const Search& search) {
    const auto found = std::ranges::find_if(
        queue, [&](const Replica* replica) { return search.Wants(*replica) && !search.must_stay(*replica); });
    return {found != queue.end() ? *found : nullptr};
  }

  Queue spares_, others_;
  size_t spare_pages_ = 0;
};

}  // namespace rangewell::storage
