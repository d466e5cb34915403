// A write that has to wait for room.
#include "stories/story.h"
#include "wire/dial.h"
#include "wire/fields.h"
#include "wire/framing.h"

namespace rangewell::sim {

// Its window is one page, so it pauses exactly where the node needs more pages.
TEST_P(Story, BytesAreAcknowledgedThoughTheNextMustWaitForRoom) {
  Begin({.nodes = 2, .node_memory = 1 << 20});
  Program& node = sim->nodes()[0];
  for (int i = 0; i < 5 || (i < 50 && node.node->stats().spare_bytes == 0); ++i) Put(std::to_string(i));
  ASSERT_GT(node.node->stats().spare_bytes, 0u);
  sim->Pause(sim->nodes()[1]);  // It is the keeper of that spare.

  const size_t step = node.node->arena().page_size();
  wire::Message message;
  wire::Write& write = *message.mutable_write();
  write.set_key(*QualifiedKey(kNamespace, "k"));
  wire::SetVersion(write.mutable_version(), NewVersion(write.key(), {1, 1}));
  write.set_size(node.node->store().capacity());
  write.set_time_left_us(wire::ToMicros(30s));
  write.set_windowed(true);
  write.set_step(step);

  const auto stream = wire::Dial(*Client(1).loops[0], nullptr, node.address);
  wire::FrameReader reader;
  std::string unsent = wire::FrameOf(message);
  for (uint64_t sent = step; sent < write.size(); sent += step) {
    unsent.append(step, '\0');
    const auto acknowledged = [&] {
      const iovec bytes{unsent.data(), unsent.size()};
      if (!unsent.empty()) unsent.erase(0, stream->Write({&bytes, 1}).bytes);
      wire::Message heard;
      return reader.Next(*stream, heard) == wire::Progress::kDone && heard.ack().bytes() == sent;
    };
    bool heard = false;
    ASSERT_TRUE(sim->RunUntil([&] { return heard = heard || acknowledged(); }, 2s)) << "at byte " << sent;
  }
}

}  // namespace rangewell::sim
