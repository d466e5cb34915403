#include "device/copy_queue.h"

#include <gtest/gtest.h>

#include <future>

#include "io/loop_threads.h"

namespace rangewell::device {
namespace {

// Like a GPU's stream behind a model's long kernel.
struct HeldStream final : Stream {
  Status Copy(std::span<const Piece>) override {
    ++copies;
    released.wait(false);
    return {};
  }

  std::atomic<int> copies = 0;
  std::atomic<bool> released = false;
};

TEST(CopyQueue, DropsCopiesThatHaveNotBegunByTheirDeadline) {
  io::LoopThreads threads(1, "test");
  threads.Start();
  io::Loop& loop = *threads.loops().front();
  std::vector<std::unique_ptr<Stream>> streams;
  auto& stream = static_cast<HeldStream&>(*streams.emplace_back(std::make_unique<HeldStream>()));
  std::promise<Status> first, second;
  CopyQueue queue(loop, std::move(streams));

  const auto copy = [](Stream& own) { return own.Copy({}); };
  const Time deadline = loop.Now() + 10ms;
  queue.Submit(copy, kNever, [&](Status status) { first.set_value(std::move(status)); });
  queue.Submit(copy, deadline, [&](Status status) { second.set_value(std::move(status)); });
  while (loop.Now() < deadline) std::this_thread::sleep_for(1ms);
  stream.released = true;
  stream.released.notify_all();

  EXPECT_TRUE(first.get_future().get().ok());
  EXPECT_EQ(second.get_future().get().code(), Code::kTimeout);
  EXPECT_EQ(stream.copies, 1);
  threads.Stop();
}

}  // namespace
}  // namespace rangewell::device
