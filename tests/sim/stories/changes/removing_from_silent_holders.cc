// An object whose holders have been silent for a lease is a miss, but would return with them. So a remove or
// a clear that ends it has removed an object, and says so.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class SilentHolder : public Story {
 protected:
  // With odd seeds, the owner that is left knows of "k" only from its mirror.
  void PutAndSilence(std::optional<Duration> ttl = {}) {
    Begin({.shards = 1});
    Call& put = sim->Put(0, "k", kSize, 30s, /*replicas=*/1);
    put.ttl = ttl;
    sim->Await(put);
    holder_ = Holders("k").at(0);
    MakeAbsent(*holder_);
    if (GetParam() % 2 == 1) sim->Kill(Owner("k"));
    sim->RunFor(30s);
    EXPECT_CODE(Read("k"), kMiss);
  }

  void ExpectGoneForGood() {
    sim->Resume(*holder_);
    Until([&] { return Holders("k").empty(); });
    EXPECT_CODE(Read("k"), kMiss);
  }

 private:
  Program* holder_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(, SilentHolder, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(SilentHolder, OnlyTheFirstRemoveOfItsObjectSaysTrue) {
  PutAndSilence();
  EXPECT_TRUE(Remove("k").yes);
  const Call& second = Remove("k");
  EXPECT_TRUE(second.ok() && !second.yes) << second.ToString();
  ExpectGoneForGood();
}

TEST_P(SilentHolder, OnlyTheFirstClearCountsItsObject) {
  PutAndSilence();
  EXPECT_EQ(sim->Await(sim->Clear(0)).cleared, 1U);
  EXPECT_EQ(sim->Await(sim->Clear(0)).cleared, 0U);
  ExpectGoneForGood();
}

TEST_P(SilentHolder, ItsObjectIsNotThereToRemoveOnceItHasExpired) {
  PutAndSilence(/*ttl=*/30s);
  const Call& remove = Remove("k");
  EXPECT_TRUE(remove.ok() && !remove.yes) << remove.ToString();
  ExpectGoneForGood();
}

}  // namespace
}  // namespace rangewell::sim
