// A put of data that is older than a clear leaves nothing, whenever it commits. See client/dated_puts.h.
#include "meta/index/recent_clears.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using Date = std::chrono::system_clock::time_point;

class LatePuts : public Story {
 protected:
  void SetUp() override {
    Begin({.shards = 1});
    writer_ = &sim->StartTenant("other", nullptr);
    eraser_ = &sim->StartTenant("other", nullptr);
    sim->RunFor(5s);
  }

  void TearDown() override {
    const auto clear = [](client::Engine& engine, const auto& done) { engine.ClearAsync({60s}, done); };
    EXPECT_EQ(Await(Launch<uint64_t>(*eraser_, clear)), Code::kOk);
    Story::TearDown();  // It removes only the keys of its own clients.
  }

  Date Today() const { return Date(writer_->process->UnixTime()); }

  // `start` is given the call's callback. The outcome is filled in as time passes.
  template <typename T, typename Start>
  std::shared_ptr<std::optional<Code>> Launch(Program& client, const Start& start) {
    auto code = std::make_shared<std::optional<Code>>();
    client.process->After(0s, [&client, start, code] {
      start(*client.client, [code](const Result<T>& result) { *code = result.status().code(); });
    });
    return code;
  }

  Code Await(const std::shared_ptr<std::optional<Code>>& code) {
    Until([&] { return code->has_value(); });
    return code->value_or(Code::kTimeout);
  }

  auto BeginPut(const std::string& key, Date as_of, Duration timeout = 30s) {
    return Launch<bool>(*writer_, [=](client::Engine& engine, const auto& done) {
      engine.PutAsync(key, {}, {.timeout = timeout}, done, as_of);
    });
  }

  Code Clear(const std::string& prefix) {
    return Await(Launch<uint64_t>(*eraser_, [=](client::Engine& engine, const auto& done) {
      engine.ClearPrefixAsync(prefix, {60s}, done);
    }));
  }

  bool IsGone(const std::string& key) {
    return Await(Launch<ObjectInfo>(*eraser_, [=](client::Engine& engine, const auto& done) {
             engine.StatAsync({key}, {.timeout = 30s}, [done](const auto& infos) { done(infos[0]); });
           })) == Code::kMiss;
  }

  Program* writer_ = nullptr;
  Program* eraser_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(, LatePuts, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(LatePuts, AClearRefusesOnlyOlderDataOfItsOwnKeys) {
  const Date before = Today();
  EXPECT_EQ(Clear("ann/"), Code::kOk);
  sim->RunFor(1s);
  EXPECT_EQ(Await(BeginPut("ann/old", before)), Code::kInvalid);
  EXPECT_TRUE(IsGone("ann/old"));
  EXPECT_EQ(Await(BeginPut("ann", before)), Code::kOk);
  EXPECT_EQ(Await(BeginPut("bob/old", before)), Code::kOk);
  EXPECT_EQ(Await(BeginPut("ann/new", Today())), Code::kOk);
}

TEST_P(LatePuts, SoItDoesWhenAnotherServerForwardsThePut) {
  const Date before = Today();
  EXPECT_EQ(Clear("ann/"), Code::kOk);
  Cut(*writer_, Owner("k"));
  sim->RunFor(5s);
  EXPECT_EQ(Await(BeginPut("bob/old", before)), Code::kOk);
  EXPECT_EQ(Await(BeginPut("ann/old", before)), Code::kInvalid);
  EXPECT_TRUE(IsGone("ann/old"));
  Heal();
}

TEST_P(LatePuts, NoneThatRacesAClearSurvivesIt) {
  const Date before = Today();
  Slow(writer_->id(), Owner("k").id(), GetParam() * 20ms);
  std::vector<std::shared_ptr<std::optional<Code>>> puts;
  for (int i = 0; i < 40; ++i) {
    // Some time out while their commits are on the way.
    puts.push_back(BeginPut("ann/" + std::to_string(i), before, i % 2 == 0 ? 30s : GetParam() * 30ms));
    sim->RunFor(10ms);
  }
  EXPECT_EQ(Clear("ann/"), Code::kOk);
  for (const auto& put : puts) Await(put);
  sim->RunFor(2s);
  for (int i = 0; i < 40; ++i) EXPECT_TRUE(IsGone("ann/" + std::to_string(i))) << i;
}

TEST_P(LatePuts, ANewOwnerRefusesWhatIsOlderThanItsTakeover) {
  const Date before = Today();
  EXPECT_EQ(Clear("ann/"), Code::kOk);
  GetParam() % 2 == 0 ? RestartMetas() : sim->Kill(Owner("k"));
  sim->RunFor(20s);
  EXPECT_EQ(Await(BeginPut("ann/old", before)), Code::kInvalid);
  EXPECT_EQ(Await(BeginPut("ann/new", Today())), Code::kOk);
}

TEST_P(LatePuts, AClearThatHasBeenForgottenStillRefuses) {
  const Date before = Today();
  EXPECT_EQ(Clear("ann/"), Code::kOk);
  for (size_t i = 0; i < meta::RecentClears::kMaxRemembered; ++i) ASSERT_EQ(Clear("bob/"), Code::kOk);
  EXPECT_EQ(Await(BeginPut("ann/old", before)), Code::kInvalid);
  EXPECT_EQ(Await(BeginPut("ann/new", Today())), Code::kOk);
}

}  // namespace
}  // namespace rangewell::sim
