// A recovery destroys nothing that its plan has not listed.
#include "meta/recovery/decision.h"

#include <gtest/gtest.h>

#include "meta/ownership/founding.h"

namespace rangewell::meta {
namespace {

wire::Generation GenerationOf(uint64_t id, uint32_t number, uint32_t first_kept) {
  wire::Generation generation;
  generation.set_id(id);
  generation.set_number(number);
  generation.set_first_kept(first_kept);
  return generation;
}

// The ledger is empty, and a server remembers the map. Two nodes have a drive each.
Survey SurveyOf(const wire::Generation& running, const wire::Generation& late) {
  Survey survey{.pool_id = 7};
  *survey.servers.emplace_back().mutable_map() = FirstMapOf(survey.pool_id, running, 4, {});
  for (const auto& [address, generation] : {std::pair("running:1", running), std::pair("late:1", late)}) {
    wire::Stock& drive = *survey.nodes.emplace_back(RolledNode{.address = address}).roll.add_drives();
    drive.set_name(generation.id());
    *drive.mutable_generation() = generation;
    drive.set_shard_count(4);
    drive.set_replicas(100);
  }
  return survey;
}

TEST(Decision, TheEmptyingOfAnEarlierPoolWithTheSameIdDoesNotEmptyThisOne) {
  const Result<Decision> decision = Decide(SurveyOf(GenerationOf(1, 0, 0), GenerationOf(2, 1, 1)), true, {});
  ASSERT_TRUE(decision.ok());
  EXPECT_EQ(decision->map.generation().first_kept(), 0U);
  EXPECT_EQ(decision->unproved.size(), 2U);
}

TEST(Decision, WhatTheMapsOwnEmptyingWillDestroyIsListed) {
  const Survey survey = SurveyOf(GenerationOf(2, 1, 1), GenerationOf(1, 0, 0));
  const Result<Decision> decision = Decide(survey, true, {});
  ASSERT_TRUE(decision.ok());
  EXPECT_NE(Explain(survey, *decision).find("will be destroyed:\n  late:1: 100 replicas"), std::string::npos);
}

}  // namespace
}  // namespace rangewell::meta
