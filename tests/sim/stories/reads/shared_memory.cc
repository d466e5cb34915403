// Client 0 is on the host of the only node, and reads straight from its memory. Client 1 is elsewhere.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr size_t kObject = 200'000;

PoolShape OneNode(int seed, size_t objects = 2) {
  return {.nodes = 1, .replicas = 1, .node_memory = kObject * objects + kObject / 2, .tokens = seed % 2 == 0};
}

node::Node& TheNode(Simulation& sim) { return *sim.nodes()[0].node; }

// Begins a read of all of "k", and pauses its client once the node has said where the bytes lie.
const Call& PauseInMidRead(Simulation& sim, Duration timeout) {
  const uint64_t lent = TheNode(sim).sharing().bytes_lent;
  const Call& read = sim.Read(0, {{"k", {{0, kObject}}}}, timeout);
  EXPECT_TRUE(sim.RunUntil([&] { return TheNode(sim).sharing().bytes_lent > lent; }));
  sim.Pause(sim.clients()[0]);
  sim.RunFor(10ms);
  EXPECT_FALSE(read.ended());
  return read;
}

// Removes "k", writes it again, and then writes more than the node holds.
void Churn(Simulation& sim) {
  EXPECT_TRUE(sim.Await(sim.Remove(1, "k")).yes);
  for (int i = 0; i < 12; ++i)
    EXPECT_TRUE(sim.Await(sim.Put(1, i == 0 ? "k" : std::to_string(i), kObject)).yes);
  EXPECT_GT(TheNode(sim).stats().evictions, 0u);
}

// Other bytes with the same checksums, as a writer could make on purpose: adding CRC32C's own polynomial to a
// message leaves its remainder as it was.
std::string WithTheSameChecksums(std::string data) {
  constexpr std::string_view kPolynomial = "\xf1\x76\xec\x05\x01";
  for (size_t at = 0; at + kPolynomial.size() <= data.size(); at += 4096) {
    for (size_t i = 0; i < kPolynomial.size(); ++i) data[at + i] ^= kPolynomial[i];
  }
  return data;
}

Result<View> OpenView(Simulation& sim, const std::string& key, int client = 0) {
  std::optional<Result<View>> view;
  sim.clients()[client].client->OpenViewAsync(key, {{100, 1000, 2500, 80}}, {.timeout = 1s},
                                              [&](Result<View> opened) { view = std::move(opened); });
  EXPECT_TRUE(sim.RunUntil([&] { return view.has_value(); }));
  return std::move(view).value();
}

bool Shows(const View& view, const std::string& data) {
  std::string seen, expected;
  for (const View::Span& span : view.spans)
    seen.append(reinterpret_cast<const char*>(span.bytes.data()), span.bytes.size());
  for (size_t i = 0; i < 80; ++i) expected += data.substr(100 + i * 2500, 1000);
  return seen == expected;
}

}  // namespace

TEST_P(Story, OnlyTheHostsOwnClientSharesMemory) {
  Begin(OneNode(GetParam()));
  for (const int client : {0, 1}) {
    const std::string key = std::to_string(client);
    EXPECT_TRUE(sim->Await(sim->Put(client, key, kObject)).yes);
    EXPECT_CODE(Read(key, client), kOk);
    const Counters counters = Client(client).client->counters();
    EXPECT_EQ(counters.shared_bytes_received, client == 0 ? 80'000u : 0u);
    EXPECT_EQ(counters.shared_bytes_sent >= kObject, client == 0);
  }
}

TEST_P(Story, SharedPagesOutlastARewriteInMidRead) {
  Begin(OneNode(GetParam()));
  Put("k");
  const Call& read = PauseInMidRead(*sim, 30s);
  Churn(*sim);
  sim->Resume(Client(0));
  EXPECT_CODE(sim->Await(read), kOk);
  EXPECT_EQ(Client(0).client->counters().failed_checks, 0u);
}

TEST_P(Story, APausedReaderKeepsNoPutOutAndTakesNothingFromIt) {
  Begin(OneNode(GetParam(), /*objects=*/1));
  const std::string first = Put("k").data;
  const Call& read = PauseInMidRead(*sim, 8s);
  Call& forgery = sim->Put(1, "other", kObject);
  forgery.data = WithTheSameChecksums(first);
  EXPECT_TRUE(sim->Await(forgery).yes);
  sim->Resume(Client(0));
  EXPECT_CODE(sim->Await(read), kMiss);
}

TEST_P(Story, ALateReaderTakesNothingFromReusedPagesEvenIfItsChecksumsMatch) {
  Begin(OneNode(GetParam()));
  const std::string first = Put("k").data;
  const Call& read = PauseInMidRead(*sim, 1s);
  sim->Await(sim->Remove(1, "k"));
  EXPECT_GT(TheNode(*sim).stats().used, 0u);
  sim->RunFor(1s);
  EXPECT_EQ(TheNode(*sim).stats().used, 0u);

  Call& forgery = sim->Put(1, "other", kObject);
  forgery.data = WithTheSameChecksums(first);
  EXPECT_TRUE(sim->Await(forgery).yes);
  sim->Resume(Client(0));
  EXPECT_FALSE(sim->Await(read).ok());
}

TEST_P(Story, AReaderWhoseConnectionBreaksAtTheNodeTakesNothingFromReusedPages) {
  Begin(OneNode(GetParam()));
  const std::string first = Put("k").data;
  const Call& read = PauseInMidRead(*sim, 8s);
  sim->Await(sim->Remove(1, "k"));
  sim->network().ResetConnections(sim->nodes()[0].id(), 100);
  sim->RunFor(3s);
  EXPECT_EQ(TheNode(*sim).stats().used, 0u);

  Call& forgery = sim->Put(1, "other", kObject);
  forgery.data = WithTheSameChecksums(first);
  EXPECT_TRUE(sim->Await(forgery).yes);
  sim->Resume(Client(0));
  EXPECT_CODE(sim->Await(read), kMiss);
}

TEST_P(Story, AReaderThatDiesInSharedMemoryFreesItsPagesAtOnce) {
  Begin(OneNode(GetParam()));
  Put("k");
  PauseInMidRead(*sim, 60s);
  sim->Await(sim->Remove(1, "k"));
  sim->Kill(Client(0));
  sim->RunFor(100ms);
  EXPECT_EQ(TheNode(*sim).stats().used, 0u);
}

TEST_P(Story, ANodeRestartsWhileItsMemoryIsBeingRead) {
  Begin(OneNode(GetParam()));
  Put("k");
  const Call& read = PauseInMidRead(*sim, 30s);
  sim->Kill(sim->nodes()[0]);
  sim->Start(sim->nodes()[0]);
  sim->RunFor(3s);
  EXPECT_TRUE(sim->Await(sim->Put(1, "next", kObject, 30s)).yes);
  sim->Resume(Client(0));
  sim->Await(read);  // The old bytes or a miss, which the simulation checks.

  const uint64_t shared = Client(0).client->counters().shared_bytes_received;
  EXPECT_CODE(Read("next"), kOk);
  EXPECT_EQ(Client(0).client->counters().shared_bytes_received, shared + 80'000);
  EXPECT_EQ(Client(0).client->counters().failed_checks, 0u);
}

TEST_P(Story, AViewHasNoDeadlineAndEndsWhenItIsReleased) {
  Begin(OneNode(GetParam(), /*objects=*/5));
  const std::string data = Put("k").data;
  Result<View> view = OpenView(*sim, "k");
  ASSERT_TRUE(view.ok()) << view.status().ToString();
  sim->RunFor(150s);
  Churn(*sim);
  EXPECT_TRUE(Shows(*view, data));
  EXPECT_EQ(TheNode(*sim).sharing().views, 1u);
  *view = {};
  sim->RunFor(100ms);
  EXPECT_EQ(TheNode(*sim).sharing().views, 0u);
}

TEST_P(Story, AViewOutlastsItsNodeWhoseMemoryIsThenRetired) {
  Begin(OneNode(GetParam(), /*objects=*/5));
  const std::string data = Put("k").data;
  Result<View> view = OpenView(*sim, "k");
  ASSERT_TRUE(view.ok()) << view.status().ToString();
  sim->RunFor(3s);
  EXPECT_FALSE(view->mappings.front()->retired());
  sim->Kill(sim->nodes()[0]);
  sim->Start(sim->nodes()[0]);
  sim->AwaitServing();
  EXPECT_TRUE(Put("next").yes);
  EXPECT_TRUE(Shows(*view, data));
  EXPECT_TRUE(view->mappings.front()->retired());
}

TEST_P(Story, ViewsAreRefusedBeyondAQuarterOfTheNodeAndToOtherHosts) {
  Begin(OneNode(GetParam(), /*objects=*/5));
  Put("k");
  Put("second");
  Result<View> first = OpenView(*sim, "k");
  EXPECT_TRUE(first.ok() && OpenView(*sim, "k").ok());
  EXPECT_EQ(OpenView(*sim, "second").status().code(), Code::kBusy);
  EXPECT_EQ(OpenView(*sim, "k", /*client=*/1).status().code(), Code::kUnavailable);
  EXPECT_EQ(OpenView(*sim, "absent").status().code(), Code::kMiss);
  first = View();
  sim->RunFor(100ms);
  EXPECT_TRUE(OpenView(*sim, "second").ok());
}

TEST_P(Story, AViewOfDamagedBytesIsRefused) {
  Begin(OneNode(GetParam(), /*objects=*/5));
  Put("k");
  sim->DamageReplica(sim->nodes()[0], Latest("k").version, 2600 + sim->dice().Below(1000));
  EXPECT_FALSE(OpenView(*sim, "k").ok());
  Until([&] { return Holders("k").empty(); });
}

}  // namespace rangewell::sim
