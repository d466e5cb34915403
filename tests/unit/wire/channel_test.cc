#include "wire/channel.h"

#include <gmock/gmock.h>

#include "io/epoll_loop.h"
#include "wire/fields.h"

namespace rangewell::wire {
namespace {

// An owner that heard of a replica's loss before its commit would go on naming the node.
TEST(Channel, ADraftLeavesBeforeTheNextMessageOrByItself) {
  io::EpollLoop loop;
  std::vector<std::pair<uint64_t, int>> received;
  const auto closed = [&](const std::string& why) {
    ADD_FAILURE() << why;
    loop.Stop();
  };
  const auto take = [&](Message& message) {
    received.emplace_back(message.id(), message.response().also_answers_size());
    if (message.id() == 3) loop.Stop();
  };
  std::optional<Channel> receiver;
  const auto listener = loop.Listen("127.0.0.1:0", {&loop}, [&](size_t, std::unique_ptr<io::Stream> stream) {
    receiver.emplace(loop, std::move(stream), take, closed);
  });
  ASSERT_TRUE(listener.ok());
  const auto patience = loop.NewTimer();
  patience->Set(loop.Now() + 60s, [&] { closed("the last draft never came"); });

  Channel sender(
      loop, loop.Connect((*listener)->address()), [](Message&) {}, closed);
  sender.Draft().set_id(1);
  sender.Draft().mutable_response()->add_also_answers(7);
  sender.Draft().mutable_response()->add_also_answers(8);
  Message between = ResponseMessage(MISS);
  between.set_id(2);
  sender.Send(between);
  sender.Draft().set_id(3);
  sender.Draft().mutable_response()->set_answer(OK);
  loop.Run();
  EXPECT_THAT(received, testing::ElementsAre(testing::Pair(1, 2), testing::Pair(2, 0), testing::Pair(3, 0)));
}

}  // namespace
}  // namespace rangewell::wire
