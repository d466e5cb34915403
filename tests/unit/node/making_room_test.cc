// Whoever makes room goes on until the allocation succeeds, whichever slabs the free pages lie in. If it
// cannot succeed, nothing is given up.
#include "node/small_store.h"
#include "node/store/disk.h"
#include "node/store/room_maker.h"

namespace rangewell::node {
namespace {

class MakingRoom : public SmallStore {
 protected:
  static constexpr uint64_t kSlab = 2 * kMiB;
  static constexpr uint64_t kSize = 256 * kKiB;

  // Eight tenants fill a node of 128 MiB, but for 768 KiB in one slab of each. Gives the oldest first.
  std::vector<Version> FillWithEightTenants() {
    StartWithSecret(128 * kMiB);
    std::vector<Version> all;
    for (int i = 0; i < 8 * 61; ++i) all.push_back(Put(kSize, fmt::format("tenant{}", i % 8)));
    return all;
  }

  // Without a secret, slabs that a socket has seen take no other namespace's bytes.
  Version PutAndLendToKernel(uint64_t size) {
    const Version version = Put(size, "first");
    EXPECT_TRUE(store_->Peek(version)->BeginLoanToKernel());
    return version;
  }

  void View(const Version& version) { ++views_.emplace_back(store_->Peek(version))->views; }

  // As a client asks, while the drive keeps up between its questions.
  Keeping::Outcome Prefetch(const Version& version) {
    for (int questions = 0; questions < 100; ++questions, LetOthersAct()) {
      if (const auto outcome = store_->Prefetch(version).outcome; outcome != Keeping::kOnItsWay)
        return outcome;
    }
    return Keeping::kOnItsWay;
  }

  std::vector<ObjectRef> views_;
};

TEST_F(MakingRoom, ACopyShedsUntilItsNamespaceCanReachTheRoom) {
  const std::vector<Version> all = FillWithEightTenants();
  for (size_t i = 0; i < all.size() / 2; ++i) MakeSpare(all[i]);
  ASSERT_GE(store_->room_maker().room().free, kSlab);
  EXPECT_TRUE(Write("tenant0", kSlab, Arrival::kRepair));
  EXPECT_EQ(stats().evictions, 0U);
  EXPECT_LE(stats().sheds * kSize, 8 * kSlab);
}

TEST_F(MakingRoom, SoItDoesBesideSlabsThatSocketsHaveSeen) {
  Start(32 * kMiB);
  std::vector<Version> all;
  for (int i = 0; i < 123; ++i) all.push_back(PutAndLendToKernel(kSize));
  for (size_t i = 0; i < all.size(); i += 2) MakeSpare(all[i]);
  EXPECT_TRUE(Write("second", kSize, Arrival::kRepair));
  EXPECT_EQ(stats().evictions, 0U);
}

TEST_F(MakingRoom, ACopyThatCannotReachEnoughShedsNothingAndThatRoomIsNotReported) {
  const std::vector<Version> all = FillWithEightTenants();
  for (size_t i = 0; i < 16; ++i) MakeSpare(all[i]);  // Two of each tenant's.
  ASSERT_GE(store_->room_maker().room().with_spares, 2 * kSlab);
  EXPECT_FALSE(Write("tenant0", 2 * kSlab, Arrival::kRepair));
  LetOthersAct();
  EXPECT_EQ(stats().sheds, 0U);
  EXPECT_LT(store_->room_maker().room().with_spares, 2 * kSlab);
  EXPECT_TRUE(Write("tenant0", 4 * kSize, Arrival::kRepair));
}

TEST_F(MakingRoom, ACopyHasReplicasSavedUntilItCanReachTheRoom) {
  StartWithSecret(128 * kMiB);
  AddDrive(128 * kMiB);
  for (int i = 0; i < 600; ++i) Put(kSize, fmt::format("tenant{}", i % 8));
  for (int i = 0; i < 8; ++i)
    EXPECT_TRUE(Write(fmt::format("tenant{}", i), 2 * kSlab, Arrival::kRepair)) << i;
  EXPECT_EQ(stats().evictions, 0U);
}

TEST_F(MakingRoom, APutThatCannotFitBesidePinsAndViewsEvictsNothing) {
  Start(32 * kMiB);
  Pin(Put(12 * kMiB), 1h);
  View(Put(10 * kMiB));
  for (int i = 0; i < 32; ++i) Put(kSize);
  EXPECT_FALSE(Write("space", 12 * kMiB));
  EXPECT_EQ(stats().evictions + stats().broken_pins, 0U);
  EXPECT_TRUE(Write("space", 10 * kMiB));
}

TEST_F(MakingRoom, NorDoesOneThatViewsKeepFromTooManySlabs) {
  StartWithSecret(32 * kMiB);
  for (int i = 0; i < 120; ++i) {
    const Version version = Put(kSize, "first");
    if (i % 16 == 0) View(version);
  }
  EXPECT_FALSE(Write("second", 18 * kMiB));
  EXPECT_EQ(stats().evictions, 0U);
  EXPECT_TRUE(Write("second", 16 * kMiB));
}

TEST_F(MakingRoom, APinEndsOnlyForAPutThatCannotFitBesideIt) {
  StartWithSecret(32 * kMiB);
  for (int i = 0; i < 64; ++i) Pin(Put(kSize, "first"), 1h);
  ASSERT_TRUE(Write("second", 16 * kMiB));
  EXPECT_EQ(stats().broken_pins, 0U);
  ASSERT_TRUE(Write("second", 17 * kMiB));
  EXPECT_EQ(stats().broken_pins, kSlab / kSize);
}

TEST_F(MakingRoom, AndNeverForMemoryThatIsOnlyLent) {
  Start(64 * kMiB);
  for (int i = 0; i < 24; ++i) Pin(Put(kMiB, "pinning"), 1h);
  attributes_.resize(900);
  while (stats().evictions == 0) Put(10);
  ASSERT_EQ(arena_->lent_bytes(), 32 * kMiB);
  EXPECT_TRUE(Write("space", 12 * kMiB));
  EXPECT_EQ(stats().broken_pins, 0U);
}

TEST_F(MakingRoom, EachOfManyTenantsFetchesFromADrive) {
  StartWithSecret(128 * kMiB);
  AddDrive(256 * kMiB);
  std::vector<Version> wanted;
  for (int i = 0; i < 8; ++i) wanted.push_back(Put(2 * kSlab, fmt::format("tenant{}", i)));
  for (int i = 0; i < 600; ++i) Put(kSize, fmt::format("tenant{}", i % 8));
  ASSERT_FALSE(store_->Peek(wanted.back()));
  for (const Version& version : wanted) EXPECT_EQ(Prefetch(version), Keeping::kDone);
  EXPECT_EQ(stats().evictions, 0U);
}

// The drive reads, and its writes wait, as on a busy machine.
TEST_F(MakingRoom, APrefetchWaitsForSavesAndDisplacesNoEarlierOneWhileADriveHasRoom) {
  Start(32 * kMiB);
  AddDrive(256 * kMiB);
  std::vector<Version> wanted;
  for (int i = 0; i < 80; ++i) wanted.push_back(Put(kMiB));
  wanted.resize(12);
  for (const Version& version : wanted) {
    store_->Prefetch(version);
    RunDriveButForWrites();
  }
  for (const Version& version : wanted) EXPECT_EQ(Prefetch(version), Keeping::kDone);
  for (const Version& version : wanted) EXPECT_TRUE(store_->Peek(version));
  EXPECT_EQ(stats().promotions, wanted.size());
}

TEST_F(MakingRoom, APrefetchWhoseObjectCannotStayHasNoRoom) {
  Start(32 * kMiB);
  AddDrive(32 * kMiB);
  std::vector<Version> on_disk;
  for (int i = 0; i < 400; ++i) on_disk.push_back(Put(kSize));
  std::erase_if(on_disk, [&](const Version& version) { return !Has(version) || store_->Peek(version); });
  ASSERT_GT(on_disk.size(), 40U);
  for (const Version& version : on_disk) {
    ASSERT_EQ(store_->Prefetch(version).outcome, Keeping::kOnItsWay);
    now_ += 1us;
  }
  LetOthersAct();
  EXPECT_EQ(store_->Prefetch(on_disk[20]).outcome, Keeping::kNoRoom);
  EXPECT_EQ(store_->Prefetch(on_disk.back()).outcome, Keeping::kDone);
  EXPECT_EQ(Prefetch(on_disk[20]), Keeping::kDone);  // A later call displaces an earlier one's.
}

TEST_F(MakingRoom, PinsAreFetchedUpToTheirBudgetThoughTheDriveIsFull) {
  Start(32 * kMiB);
  AddDrive(32 * kMiB);
  std::vector<Version> on_disk;
  for (int i = 0; i < 400; ++i) on_disk.push_back(Put(kSize));
  std::erase_if(on_disk, [&](const Version& version) { return !Has(version) || store_->Peek(version); });
  on_disk.resize(8 * kMiB / kSize);
  for (const Version& version : on_disk) {
    Keeping::Outcome outcome = Keeping::kOnItsWay;
    for (int questions = 0; questions < 100 && outcome == Keeping::kOnItsWay; ++questions, LetOthersAct())
      outcome = store_->pinning().PinFor(version, 1h, UINT64_MAX).outcome;
    ASSERT_EQ(outcome, Keeping::kDone);
  }
}

TEST_F(MakingRoom, ASlowDriveHoldsUpNoFetchFromAnotherAndAbandonedOnesAreDropped) {
  Start(32 * kMiB);
  const auto slow = std::make_shared<storage::FakeDrive>(32 * kMiB);
  drive_ = std::make_shared<storage::FakeDrive>(32 * kMiB);
  store_->AddDrives({{slow, drive_}, 1e9}, /*log_id=*/1);
  std::vector<Version> all;
  for (int i = 0; i < 160; ++i, slow->Run(), drive_->Run(), slow->Run()) all.push_back(Put(kSize));
  std::erase_if(all, [&](const Version& version) { return store_->Peek(version) != nullptr; });
  const auto on_sound = std::ranges::partition(all, [&](const Version& version) {
    return store_->disk()->LogOf(version) == store_->disk()->tier().logs()[0];
  });
  ASSERT_TRUE(!on_sound.empty() && on_sound.begin() - all.begin() > 4);
  for (int i = 0; i < 4; ++i) store_->Prefetch(all[i]);
  EXPECT_EQ(Prefetch(on_sound.front()), Keeping::kDone);
  now_ += 3s;
  slow->Run();
  EXPECT_EQ(stats().promotions, 2U);
}

TEST_F(MakingRoom, ALargeFetchWaitsForThousandsOfSmallReplicasToBeSaved) {
  Start(128 * kMiB);
  AddDrive(256 * kMiB);
  const Version large = Put(31 * kMiB);
  while (store_->Peek(large) || stats().demotions < 4500) Put(8 * kKiB);
  EXPECT_EQ(Prefetch(large), Keeping::kDone);
  EXPECT_EQ(stats().evictions, 0U);
}

TEST_F(MakingRoom, AFetchThatCannotFitSendsNothingBackToTheDrive) {
  Start(32 * kMiB);
  AddDrive(32 * kMiB);
  const Version large = Put(7 * kMiB);
  std::vector<Version> small;
  while (stats().disk_bytes < 27 * kMiB) small.push_back(Put(kSize));
  ASSERT_TRUE(Has(large) && !store_->Peek(large));
  ASSERT_EQ(Prefetch(small.front()), Keeping::kDone);
  const uint64_t demotions = stats().demotions;
  EXPECT_EQ(Prefetch(large), Keeping::kNoRoom);
  EXPECT_EQ(stats().demotions, demotions);
}

}  // namespace
}  // namespace rangewell::node
