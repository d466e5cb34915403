#include "client/source_picker.h"

#include <gtest/gtest.h>

#include "manual_loop.h"

namespace rangewell::client {
namespace {

// The patience after `count` reads that succeeded in the end, each after such a silence.
Duration PatienceAfter(int count, Duration silence) {
  ManualLoop loop;
  SourcePicker picker;
  const Source source{.address = "node"};
  const Source* const sources[] = {&source};
  const transfer::FetchResult result{
      .outcome = transfer::FetchResult::kDone, .header = wire::ReadHeader{}, .longest_silence = silence};
  for (int i = 0; i < count; ++i) picker.Finished(picker.Pick(loop, sources, 1).address, 1, result, loop.now);
  return picker.Patience(source.address, {&source, 1}, loop.now);
}

TEST(Patience, FollowsAPoolThatIsSlowAllOver) { EXPECT_GT(PatienceAfter(50, 50ms), 150ms); }

TEST(Patience, IsNotSpoiledByReadsThatSatOutACut) {
  EXPECT_LT(PatienceAfter(1, 12s), 50ms);
  EXPECT_LE(PatienceAfter(1000, 12s), 500ms);
}

}  // namespace
}  // namespace rangewell::client
