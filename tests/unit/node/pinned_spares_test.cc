// A pin only hides a replica from eviction. And what a keeper answers about its spares.
#include "node/small_store.h"
#include "node/store/expirer.h"

namespace rangewell::node {
namespace {

class PinnedSpares : public SmallStore {
 protected:
  static constexpr uint64_t kSize = 256 * kKiB;

  void SetUp() override { Start(16 * kMiB); }

  void PutUntilSomethingGoes() {
    while (stats().sheds + stats().evictions == 0) Put(kSize);
  }

  bool WillKeep(const Version& version) {
    const std::optional<Holding> holding = store_->Find(version);
    return holding && store_->spares().WillKeep({version, holding->key_hash ^ StableHash(holding->digest)});
  }
};

TEST_F(PinnedSpares, OneWhosePinHasEndedGoesBeforeAnOlderLastCopy) {
  Put(kSize);
  const Version before = Put(kSize), during = Put(kSize);
  MakeSpare(before);
  Pin(before, 1s), Pin(during, 1s);
  MakeSpare(during);
  now_ += 2s;
  while (Has(before) || Has(during)) Put(kSize);
  EXPECT_EQ(stats().sheds, 2U);
  EXPECT_EQ(stats().evictions, 0U);
}

TEST_F(PinnedSpares, OneThatWasToldToKeepMeanwhileIsALastCopy) {
  const Version older = Put(kSize), kept = Put(kSize);
  MakeSpare(kept);
  Pin(kept, 1s);
  store_->spares().Keep(kept);
  now_ += 2s;
  PutUntilSomethingGoes();
  EXPECT_FALSE(Has(older));
  EXPECT_EQ(stats().sheds, 0U);
}

TEST_F(PinnedSpares, APinVoidsTheAnswerThatIsOnItsWay) {
  const Version spare = Put(kSize);
  MakeSpare(spare);
  while (store_->spares().TakeOffers(kKeeper).empty()) ASSERT_TRUE(Write("space", kSize));
  Pin(spare, 1h);
  store_->spares().Shed(kKeeper, {spare}, kNever);
  for (int i = 0; i < 100; ++i) Put(kSize);
  EXPECT_TRUE(Has(spare));
  store_->Drop(store_->KeyOf(spare).value_or(""), spare);
  EXPECT_EQ(stats().spare_bytes, 0U);
}

// Otherwise each of two could be shed on the other's word, once the pins had ended.
TEST_F(PinnedSpares, APinnedSpareVouchesForNoOther) {
  const Version version = Put(kSize);
  Pin(version, 1h);
  EXPECT_TRUE(WillKeep(version));
  MakeSpare(version);
  EXPECT_FALSE(WillKeep(version));
}

TEST_F(PinnedSpares, NorDoesAKeeperWhoseReplicaIsBeingRead) {
  const Version version = Put(kSize);
  for (int reads = 0; reads < 4; ++reads, now_ += 250ms) store_->Use(version);
  EXPECT_FALSE(WillKeep(version));
  now_ += 3s;
  EXPECT_TRUE(WillKeep(version));
}

TEST_F(PinnedSpares, PinsThatComeAndGoMakeNoYoungSpareOld) {
  const Version older = Put(kSize);
  while (arena_->free_pages() * arena_->page_size() >= 6 * kSize) Put(kSize);
  const Version young = Put(kSize), pinned = Put(kSize);
  MakeSpare(young);
  for (int i = 0; i < 20; ++i) Pin(pinned, 1h), Pin(pinned, 0s);
  PutUntilSomethingGoes();
  EXPECT_TRUE(Has(young));
  EXPECT_FALSE(Has(older));
}

TEST_F(PinnedSpares, TheSweepEndsAnyNumberOfPinsOnTime) {
  for (int i = 0; i < 3000; ++i) Pin(Put(100), 5s);
  ASSERT_TRUE(sweep_due_);
  const Time next = store_->expirer().SweepExpired(0);
  ASSERT_LE(next, now_ + 5s);
  ASSERT_GT(next, now_ + 4s);
  now_ += 5s;
  while (std::exchange(sweep_due_, false)) store_->expirer().SweepExpired(0);
  EXPECT_EQ(stats().pinned_bytes, 0U);
}

}  // namespace
}  // namespace rangewell::node
