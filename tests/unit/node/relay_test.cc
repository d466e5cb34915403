#include "node/relay/relay.h"

#include <gtest/gtest.h>

#include <random>

#include "base/ids.h"
#include "base/limits.h"
#include "base/part_checker.h"
#include "node/relay/relay_cache.h"
#include "node/serve/span_source.h"
#include "node/store.h"
#include "server_keys.h"
#include "storage/memory/object_cursor.h"

namespace rangewell::node {
namespace {

using Extents = std::vector<Extent>;

Extents Strided(uint64_t offset, uint64_t length, uint64_t stride, uint64_t count) {
  Extents extents;
  for (uint64_t i = 0; i < count; ++i) extents.push_back({offset + i * stride, length});
  return extents;
}

// A replica, and a relay that is filled from it as the puller would.
class Relayed : public testing::Test {
 protected:
  void Store(uint64_t size) {
    data_.resize(size);
    for (std::byte& byte : data_) byte = static_cast<std::byte>(random_());
    const ConstBuffer whole = data_;
    manifest_ = ManifestBuilder({&whole, 1}, size, "").Finish();
    PageRuns pages;
    ASSERT_TRUE(arena_->Allocate("", arena_->PagesFor(size), pages));
    replica_ = std::make_shared<StoredObject>(arena_, std::move(pages), size);
    const std::byte* next = data_.data();
    replica_->ForEachBuffer(0, size, [&](Buffer room) {
      std::copy_n(std::exchange(next, next + room.size()), room.size(), room.data());
    });
    for (size_t part = 0; part < replica_->parts().count(); ++part) replica_->Mark(part);
    Reopen();
  }

  void Reopen() {
    cache_.Drop({});
    relay_ = cache_.Open({.manifest = manifest_}, Time(), kNever);
  }

  // Gives the number of bytes pulled.
  uint64_t Fill() {
    uint64_t bytes = 0;
    while (const auto partial_copy = relay_->TakeWanted()) {
      const std::vector<transfer::Piece> pieces = partial_copy->Pieces();
      for (const auto& piece : pieces) std::copy_n(&data_[piece.offset], piece.length, piece.into);
      storage::ResidueMaker residues(*replica_);
      for (SpanWalk<transfer::Piece> walk(relay_->parts(), pieces); !walk.done();) {
        const Span span = walk.Next();
        const uint32_t residue = residues.Add(span);
        if (span.needs_residue) partial_copy->SetResidue(span.part, residue);
      }
      relay_->Verified(*partial_copy, pieces.front().offset, pieces.back().end());
      bytes += partial_copy->size();
    }
    return bytes;
  }

  uint64_t Pull(const Extents& extents) {
    EXPECT_TRUE(relay_->Want(extents, kNever));
    return Fill();
  }

  // Whether a reader's checks pass. Bytes that pass must be the right ones.
  bool Passes(std::unique_ptr<SpanSource> source, const Extents& extents) {
    PartChecker checker(*manifest_);
    bool right = true;
    for (SpanWalk<Extent> walk(manifest_->parts(), extents); !walk.done();) {
      const Span span = walk.Next();
      EXPECT_TRUE(source->ready(span.part));
      io::BufferList buffers;
      const uint32_t residue = source->Add(span, buffers);
      std::vector<std::byte> got;
      for (const iovec& buffer : buffers.next()) {
        const auto* bytes = static_cast<const std::byte*>(buffer.iov_base);
        got.insert(got.end(), bytes, bytes + buffer.iov_len);
      }
      right &= std::ranges::equal(got, std::span(data_).subspan(span.offset, span.length));
      if (!checker.Check(span, got.data(), residue)) return false;
    }
    EXPECT_TRUE(right);
    return true;
  }

  bool Passes(const Extents& extents) {
    return Passes(SpanSource::Of(relay_, relay_->Want(extents, kNever).value()), extents);
  }

  Extents RandomExtents() {
    const uint64_t scale = uint64_t{4} << random_() % 13;
    Extents extents;
    for (uint64_t at = random_() % data_.size(); at < data_.size() && extents.size() < 200;
         at = extents.back().end() + random_() % scale * (random_() % 4)) {
      extents.push_back({at, std::min<uint64_t>(1 + random_() % scale, data_.size() - at)});
    }
    return extents;
  }

  Extents SomeOf(const Extents& extents) {
    Extents some;
    for (const Extent& extent : extents) {
      const uint64_t skipped = random_() % extent.length;
      if (random_() % 4 != 0)
        some.push_back({extent.offset + skipped, 1 + random_() % (extent.length - skipped)});
    }
    return some;
  }

  std::mt19937_64 random_{1};
  std::shared_ptr<Arena> arena_ = std::move(*Arena::Reserve(256 * kMiB));
  node::Store store_{arena_, {.on_loss = [] {}, .on_wanted = [](const Version&) {}}};
  RelayCache& cache_ = store_.relays();
  std::vector<std::byte> data_;
  Manifest::Ptr manifest_;
  ObjectRef replica_;
  std::shared_ptr<Relay> relay_;
};

TEST_F(Relayed, ServesAnyExtentsAndAnyOfThemAgainWithoutPulling) {
  for (const uint64_t size : {1, 4'097, 200'000, 20'000'001}) {
    Store(size);
    for (int round = 0; round < 400; ++round) {
      if (round % 8 == 0) Reopen();
      const Extents extents = RandomExtents();
      Pull(extents);
      const Extents some = SomeOf(extents);
      ASSERT_EQ(Pull(some), 0U);
      ASSERT_TRUE(Passes(extents) && Passes(some));
    }
  }
}

TEST_F(Relayed, TakesJustWhatIsReadAndThenWholeParts) {
  Store(200'000);
  EXPECT_EQ(Pull(Strided(0, 500, 2'500, 80)), 40'000U);
  EXPECT_EQ(cache_.pages(), arena_->PagesFor(40'000));
  EXPECT_EQ(Pull(Strided(0, 501, 2'500, 80)), 200'000U);
  EXPECT_EQ(cache_.pages(), arena_->PagesFor(200'000));
}

TEST_F(Relayed, TakesAPartWholeIfItIsWantedInCrumbs) {
  Store(200'000);
  EXPECT_EQ(Pull(Strided(0, 1, 2, 1'000)), 4'096U);
}

TEST_F(Relayed, SplitsALongPullBetweenParts) {
  Store(3'000'000);
  const Extents extents = Strided(7, 200, 300, 9'000);
  EXPECT_GT(relay_->Want(extents, kNever).value().stretches.size(), 1U);
  Fill();
  EXPECT_TRUE(Passes(extents));
}

TEST_F(Relayed, KeepsServingWhatItHasWhileMoreComesAndAfterItIsReplaced) {
  Store(200'000);
  const Extents shorter = Strided(0, 500, 2'500, 80);
  Pull(shorter);
  EXPECT_GT(relay_->Want(Strided(0, 900, 2'500, 80), kNever).value().bytes_to_come, 0U);
  Relay::Supply earlier = relay_->Want(shorter, kNever).value();
  EXPECT_EQ(earlier.bytes_to_come, 0U);
  Fill();
  EXPECT_EQ(cache_.pages(), arena_->PagesFor(40'000) + arena_->PagesFor(200'000));
  EXPECT_TRUE(Passes(SpanSource::Of(relay_, std::move(earlier)), shorter));
  EXPECT_EQ(cache_.pages(), arena_->PagesFor(200'000));
}

// Pages in a slab that mixes namespaces must never be left in a reader's sight.
TEST_F(Relayed, LendsAReadOnlyIfEveryPartialCopyInItMayBeLent) {
  Store(2 * kMiB);
  const std::shared_ptr arena =
      std::move(*Arena::Reserve(32 * kMiB, std::make_shared<access::Credentials>(ServerKeys())));
  std::vector<std::shared_ptr<PartialCopy>> partial_copies;
  for (const char* key : {"first/k", "second/k", "one-too-many/k"}) {
    PageRuns pages;
    ASSERT_TRUE(arena->Allocate(NamespaceOf(key), 1, pages));
    partial_copies.push_back(std::make_shared<PartialCopy>(arena, pages, manifest_, Extents{{0, 100}}));
  }
  const auto may_lend = [&](size_t one, size_t other) {
    return SpanSource::Of(relay_, {{{0, partial_copies[one]}, {1, partial_copies[other]}}})->MayLend();
  };
  EXPECT_TRUE(may_lend(0, 1));
  EXPECT_FALSE(may_lend(0, 2));
  EXPECT_FALSE(may_lend(2, 0));
}

TEST_F(Relayed, DoesNotHideDamageToWhatItHolds) {
  Store(200'000);
  const Extents held = Strided(0, 500, 2'500, 80);
  Pull(held);
  const auto partial_copy = relay_->Arrived(0);
  EXPECT_TRUE(partial_copy->Intact(0));
  partial_copy->Pieces().front().into[100] ^= std::byte{1};
  EXPECT_FALSE(Passes(held));
  EXPECT_FALSE(Passes({{100, 1}}));
  EXPECT_FALSE(partial_copy->Intact(0));
  EXPECT_TRUE(partial_copy->Intact(1));
}

}  // namespace
}  // namespace rangewell::node
