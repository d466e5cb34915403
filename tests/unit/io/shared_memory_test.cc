#include "io/memory/shared_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/ids.h"
#include "base/limits.h"
#include "server_keys.h"
#include "storage/memory/arena.h"

namespace rangewell::storage {
namespace {

using io::MappedRange;

class SharedSlabs : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(arena_->Allocate(NamespaceOf("ours/key"), 1, pages_)); }

  std::optional<Arena::SharedSlab> SlabFor(const std::string& name_space) {
    return arena_->SharedSlabAt(arena_->Address(pages_[0].first), {access::Right::kRead, {name_space}});
  }

  std::shared_ptr<Arena> arena_ =
      std::move(*Arena::Reserve(32 * kMiB, std::make_shared<access::Credentials>(ServerKeys())));
  PageRuns pages_;
};

// tests/security/test_shared_memory.py tries the other routes, against a running node.
TEST_F(SharedSlabs, AClientSeesWhatTheNodeWritesAndCannotWriteItself) {
  const io::Descriptor& memory = *SlabFor("ours").value().descriptor;
  const MappedRange mapped = MappedRange::Map(memory, MappedRange::Access::kRead).value();
  *arena_->Address(pages_[0].first) = std::byte{42};
  EXPECT_EQ(mapped.bytes()[0], std::byte{42});
  EXPECT_FALSE(MappedRange::Map(memory, MappedRange::Access::kWrite));
  EXPECT_NE(mprotect(mapped.bytes().data(), mapped.bytes().size(), PROT_READ | PROT_WRITE), 0);
  EXPECT_NE(ftruncate(memory.number(), 0), 0);
}

TEST_F(SharedSlabs, AnotherNamespaceIsNeitherGivenNorToldOfOne) {
  EXPECT_FALSE(SlabFor("theirs"));
  EXPECT_TRUE(arena_->SlabsReadableWith({access::Right::kRead, {"theirs"}}).empty());
}

TEST_F(SharedSlabs, MemoryThatItsMakerCouldShrinkIsNotMapped) {
  const io::Descriptor unsealed(memfd_create("test", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(unsealed.number(), kMiB), 0);
  EXPECT_FALSE(MappedRange::Map(unsealed, MappedRange::Access::kRead));
}

}  // namespace
}  // namespace rangewell::storage
