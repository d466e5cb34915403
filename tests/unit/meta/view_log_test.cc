#include "meta/views/view_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "meta/ownership/gossip.h"
#include "wire/pool_mark.h"

namespace rangewell::meta {
namespace {

using testing::UnorderedElementsAre;

wire::NodeName NameOf(uint64_t node) {
  wire::NodeName name;
  name.set_address("host" + std::to_string(node));
  name.set_incarnation(node);
  return name;
}
RunHash Hash(uint64_t node) { return HashOf(NameOf(node)); }

wire::Generation GenerationOf(uint32_t number, uint32_t first_kept = 0) {
  wire::Generation generation;
  generation.set_id(77);
  generation.set_number(number);
  generation.set_first_kept(first_kept);
  generation.set_waits(number > 0);
  return generation;
}

class ViewLogTest : public testing::Test {
 protected:
  void Propose(const std::vector<uint64_t>& nodes) {
    View view{.number = log.number() + 1};
    for (const uint64_t node : nodes) {
      view.voters.push_back(Hash(node));
      if (log.Find(Hash(node)) == nullptr) *delta.add_names() = NameOf(node);
    }
    std::ranges::sort(view.voters);
    view.members = view.voters;
    *delta.mutable_proposed() = Stored(view, log.latest().voters);
  }
  void RetireOldest() { delta.add_retired(log.views().front().number); }
  void Release(uint64_t node, wire::Farewell farewell) {
    delta.add_released()->set_run(Hash(node));
    delta.mutable_released()->rbegin()->set_farewell(farewell);
  }
  // Whether the entry fits. Each state must also come back whole from its snapshot.
  bool Write(uint64_t term = 1) {
    delta.mutable_position()->set_index(log.number() + 1);
    delta.mutable_position()->set_term(term);
    delta.set_follows(log.position().term());
    const std::optional<ViewLog> next = log.After(std::exchange(delta, {}));
    if (!next) return false;
    log = ViewLog::Of(next->generation(), next->Snapshot()).value_or(log);
    EXPECT_EQ(log.Snapshot().SerializeAsString(), next->Snapshot().SerializeAsString());
    EXPECT_EQ(log.MarkFor(0).SerializeAsString(), next->MarkFor(0).SerializeAsString());
    return true;
  }
  const ViewLog::Run& RunOf(uint64_t node) const { return log.roster().at(Hash(node)); }
  // Leaves node 1 a member, and node 2 absent since entry 4.
  void MakeAbsent() {
    Propose({1, 2}), Write();
    RetireOldest(), Propose({1}), Write();
    RetireOldest(), Write();
  }

  ViewLog log = ViewLog::FirstOf(GenerationOf(0));
  wire::ViewDelta delta;
};

TEST_F(ViewLogTest, AStayLastsUntilTheLastViewWithItsRunIsRetired) {
  Propose({1, 2}), Write();
  RetireOldest(), Propose({1}), Write();
  EXPECT_EQ(RunOf(2).stay, 2U);
  Propose({1, 2}), Write();
  RetireOldest(), Propose({1}), Write();
  EXPECT_EQ(RunOf(2).stay, 2U);
  EXPECT_EQ(log.MarkFor(Hash(2)).members_sum(), Hash(1) + Hash(2));
  delta.add_retired(4), Write();
  EXPECT_EQ(RunOf(2).absent_since, 6U);
  EXPECT_FALSE(log.MarkFor(Hash(2)).has_this_node());
  Propose({1, 2}), Write();
  EXPECT_EQ(RunOf(2).stay, 7U);
  EXPECT_EQ(RunOf(2).on_roster_since, 2U);
  EXPECT_EQ(RunOf(1).stay, 2U);
}

TEST_F(ViewLogTest, AReleasedRunStillCountsInTheQuorumsAndCannotReturnInTheSameEntry) {
  Propose({1, 2}), Write();
  Release(2, wire::RESTARTS), Propose({1, 2});
  EXPECT_FALSE(Write());
  Release(2, wire::RESTARTS), Write();
  EXPECT_THAT(log.latest().members, UnorderedElementsAre(Hash(1)));
  EXPECT_EQ(log.latest().VotesToPass(), 2U);
}

TEST_F(ViewLogTest, AForgottenRunLeavesTheRosterOnlyWhenTheFloorPassesIt) {
  MakeAbsent();
  delta.add_forgotten(Hash(2)), Write();
  EXPECT_TRUE(RunOf(2).forgotten);
  EXPECT_EQ(log.floor(), 0U);
  delta.set_raises_floor(true), Write();
  EXPECT_EQ(log.Find(Hash(2)), nullptr);
  EXPECT_EQ(log.floor(), 4U);
  Propose({1, 2}), Write();
  EXPECT_EQ(RunOf(2).on_roster_since, log.number());
}

TEST_F(ViewLogTest, OnlyARunThatNoOperatorHasGivenUpMayHaveLapsed) {
  Propose({1, 2, 3}), Write();
  RetireOldest(), Propose({1}), Write();
  RetireOldest(), Write();
  delta.add_forgotten(Hash(2)), delta.add_forgotten(Hash(3)), delta.add_given_up(Hash(3));
  delta.set_raises_floor(true), Write();
  Propose({1, 2, 3}), Write();
  EXPECT_TRUE(RunOf(2).may_have_lapsed);
  EXPECT_FALSE(RunOf(3).may_have_lapsed);
}

TEST_F(ViewLogTest, ARunThatHasEndedLeavesAtOnceAndRaisesNoFloor) {
  Propose({1, 2}), Write();
  Release(2, wire::GOODBYE), delta.add_forgotten(Hash(2)), Write();
  EXPECT_EQ(log.Find(Hash(2)), nullptr);
  EXPECT_EQ(log.floor(), 0U);
}

TEST_F(ViewLogTest, TheNamelessStayOnTheRosterOnlyIfTheirReplicasMayEnter) {
  for (const uint32_t first_kept : {0, 3}) {
    log = ViewLog::FirstOf(GenerationOf(3, first_kept));
    Propose({1}), Write();
    EXPECT_TRUE(RunOf(1).as_nameless);
    RetireOldest(), Write();
    Propose({1, 2}), Write();
    EXPECT_EQ(RunOf(2).as_nameless, first_kept == 0);
    EXPECT_GT(RunOf(2).stay, uint64_t{3} << 32);
  }
}

TEST_F(ViewLogTest, ItHasNoEntryOfAnotherHistory) {
  Propose({1}), Write(/*term=*/1);
  const ViewLog common = log;
  Propose({1, 2}), Write(/*term=*/1);
  const wire::Position lost = std::exchange(log, common).position();
  EXPECT_FALSE(log.Has(lost));
  for (uint64_t term = 2; term < 100; ++term) delta.set_raises_floor(true), Write(term);
  EXPECT_FALSE(log.Has(lost));
  EXPECT_TRUE(log.Has(common.position()));
  EXPECT_FALSE(wire::Remembers(log.MarkFor(0), lost));
}

TEST_F(ViewLogTest, AnEntryThatDoesNotFitIsRefused) {
  MakeAbsent();
  delta.add_retired(log.latest().number);
  EXPECT_FALSE(Write());
  delta.add_forgotten(Hash(9));
  EXPECT_FALSE(Write());
  Propose({1, 9}), delta.clear_names();
  EXPECT_FALSE(Write());
  delta.mutable_position()->set_index(log.number() + 1);
  delta.set_follows(log.position().term() + 1);
  EXPECT_FALSE(log.After(delta));
}

TEST_F(ViewLogTest, RenewalsThatGoByDifferentViewsAreComparedByWhomTheyHear) {
  Propose({1, 2, 3}), Write();
  wire::MemberRenewal behind;
  behind.set_view(log.latest().number);
  behind.add_silent(Hash(1));
  behind.add_heard(Hash(4));
  Propose({1, 2, 4}), Write();
  wire::MemberRenewal ahead;
  ahead.set_view(log.latest().number);
  EXPECT_THAT(Hearing(behind, &log).Beyond({ahead, &log}), UnorderedElementsAre(Hash(3)));
  EXPECT_THAT(Hearing(ahead, &log).Beyond({behind, &log}), UnorderedElementsAre(Hash(1)));
}

}  // namespace
}  // namespace rangewell::meta
