#include "transport/caller_memory.h"

#include <gtest/gtest.h>

#include "manual_loop.h"
#include "transport/incoming_chunk.h"

namespace rangewell::transport {
namespace {

struct Permission final : Revocable {
  void OnUnused() override {}
};

TEST(CallerMemory, YieldsOnlyAsTheDeadlineNears) {
  ManualLoop loop;
  Permission permission;
  EXPECT_FALSE(CallerMemory(loop, &permission, loop.now + 1s).PrepareStep());
  EXPECT_FALSE(
      CallerMemory(loop, nullptr, loop.now + 50ms).PrepareStep());  // No caller waits for a node's own copy.
  EXPECT_EQ(loop.yields, 0);
  EXPECT_FALSE(CallerMemory(loop, &permission, loop.now + 50ms).PrepareStep());
  EXPECT_EQ(loop.yields, 1);
}

TEST(CallerMemory, PaysForTheKernelsCopyOnlyIfARoundCouldMakeTheCallLate) {
  ManualLoop loop;
  Permission permission;
  io::KernelCopier copier;
  loop.own_copier = &copier;
  loop.round = 5ms;
  EXPECT_EQ(CallerMemory(loop, &permission, loop.now + 1ms).PrepareStep(), nullptr);
  loop.round = 100ms;
  EXPECT_EQ(CallerMemory(loop, &permission, loop.now + 100ms).PrepareStep(), &copier);
  EXPECT_EQ(CallerMemory(loop, &permission, loop.now + 1s).PrepareStep(), nullptr);
  EXPECT_EQ(CallerMemory(loop, nullptr, loop.now + 100ms).PrepareStep(), nullptr);
}

TEST(CallerMemory, OnABusyProcessorTheKernelCopiesInPlaceOfAYield) {
  ManualLoop loop;
  Permission permission;
  io::KernelCopier copier;
  loop.others_wait = true;
  const CallerMemory near(loop, &permission, loop.now + 190ms);
  EXPECT_EQ(near.PrepareStep(), nullptr);
  EXPECT_EQ(loop.yields, 1) << "without a copier, only a yield protects the call";
  loop.own_copier = &copier;
  EXPECT_EQ(near.PrepareStep(), &copier);
  EXPECT_EQ(CallerMemory(loop, &permission, loop.now + 1s).PrepareStep(), nullptr);
  EXPECT_EQ(loop.yields, 1);
  near.PrepareOwnStep();
  EXPECT_EQ(loop.yields, 2);
}

// Another thread can end the call between the two halves of a step.
TEST(CallerMemory, TakesNoBytesOnceItsCallHasEndedInMidStep) {
  for (const bool ended : {false, true}) {
    ManualLoop loop;
    Permission permission;
    std::string into(100, '-');
    const std::string sent(100, 'x');
    const Manifest::Ptr manifest = Manifest::Make(sent.size(), std::array<uint32_t, 1>{}, "");
    const Piece piece{0, into.size(), reinterpret_cast<std::byte*>(into.data())};
    IncomingChunk chunk({*manifest, {&piece, 1}, CallerMemory(loop, &permission, loop.now + 1s)});
    const wire::ReadHeader header = wire::ReadHeader{.answer = wire::OK}.Sealed();
    ASSERT_TRUE(chunk.BeginStep());
    chunk.Absorb(std::as_bytes(std::span(&header, 1)));
    ASSERT_TRUE(chunk.BeginStep());
    if (ended) permission.Revoke();
    chunk.Absorb(std::as_bytes(std::span(sent)));
    EXPECT_EQ(into, ended ? std::string(100, '-') : sent);
  }
}

}  // namespace
}  // namespace rangewell::transport
