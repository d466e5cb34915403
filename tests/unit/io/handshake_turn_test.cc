#include "io/tls/handshake_turn.h"

#include <gtest/gtest.h>

#include <map>

#include "manual_loop.h"

namespace rangewell::io {
namespace {

class HandshakeTurns : public testing::Test {
 protected:
  // A handshake that takes a slow step whenever it may.
  std::unique_ptr<HandshakeTurn>& Add(char name) {
    return turns_[name] = std::make_unique<HandshakeTurn>(loop_, [this, name] { Step(name); });
  }
  void Step(char name) {
    if (!turns_[name]->Take()) return;
    steps_ += name;
    loop_.now += 1ms;
    turns_[name]->Stepped();
  }

  ManualLoop loop_;
  std::map<char, std::unique_ptr<HandshakeTurn>> turns_;
  std::string steps_;
};

TEST_F(HandshakeTurns, ComeOnceToEachAndFirstToThoseThatHaveBegun) {
  for (char name : {'a', 'b', 'c'}) Add(name);
  for (char name : {'a', 'b', 'c', 'b', 'a'}) Step(name);
  EXPECT_EQ(steps_, "a");
  loop_.RunFor(1s);
  EXPECT_EQ(steps_, "aabc");
  EXPECT_GT(turns_['c']->waited(), 2ms);
  EXPECT_LT(turns_['c']->waited(), 3ms);
}

TEST_F(HandshakeTurns, PassOnFromThoseThatEndOrTakeNoStep) {
  for (char name : {'a', 'b', 'e'}) Add(name);
  turns_['c'] = std::make_unique<HandshakeTurn>(loop_, [this] { turns_.erase('c'); });
  turns_['d'] = std::make_unique<HandshakeTurn>(loop_, [] {});
  for (char name : {'a', 'b', 'c', 'd', 'e'}) Step(name);
  turns_.erase('b');
  loop_.RunFor(1s);
  EXPECT_EQ(steps_, "ae");
}

TEST_F(HandshakeTurns, GoOnAfterTheLastOneEndedInItsOwnTurn) {
  Add('a');
  turns_['b'] = std::make_unique<HandshakeTurn>(loop_, [this] { turns_.clear(); });
  for (char name : {'a', 'b'}) Step(name);
  loop_.RunFor(1s);
  EXPECT_TRUE(turns_.empty());
  Add('c');
  Step('c');
  EXPECT_EQ(steps_, "ac");
}

}  // namespace
}  // namespace rangewell::io
