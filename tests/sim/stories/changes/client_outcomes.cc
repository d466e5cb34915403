// What a client says of its changes when its way to the pool, or its token, changes under them.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

// Keeps the outcome of a call that the simulation does not record.
template <typename T>
auto Into(std::optional<T>& outcome) {
  return [&outcome](T result) { outcome.emplace(std::move(result)); };
}

const std::vector<ConstBuffer> kBytes = {std::as_bytes(std::span("bytes"))};

void RemoveKeyOf(Simulation& sim, Program& tenant) {
  std::optional<Result<bool>> removed;
  tenant.process->After(0s, [&] { tenant.client->RemoveAsync("k", 15s, Into(removed)); });
  while (!removed) sim.RunFor(100us);
}

}  // namespace

TEST_P(Story, AClientThatCannotReachOneServerStillSetsQuotas) {
  Begin({.tokens = GetParam() % 2 == 0});
  for (const Program& meta : sim->metas()) {
    Cut(Client(0), meta);
    std::optional<Status> set;
    Client(0).process->After(0s, [&] { Client(0).client->SetQuotaAsync(kNamespace, kGiB, 15s, Into(set)); });
    Until([&] { return set.has_value(); });
    EXPECT_TRUE(set->ok()) << set->message();
    Heal();
    sim->RunFor(3s);
  }
}

TEST_P(Story, AClientThatCannotReachAnOwnerStillTouchesItsObjects) {
  Begin({.nodes = 2, .node_memory = 4 << 20, .tokens = GetParam() % 2 == 0});
  Put("k");
  EXPECT_CODE(Read("k", 1), kOk);
  Put("younger");
  Cut(Client(1), Owner("k"));
  for (int i = 0; i < 60; ++i, sim->RunFor(1s)) {
    ASSERT_TRUE(Client(1).client->Touch({"k"}).ok());
    if (i > 10) Put(std::to_string(i));
  }
  EXPECT_TRUE(Holders("younger").empty());
  EXPECT_FALSE(Holders("k").empty());
}

TEST_P(Story, ARepeatedKeyIsStoredOnceThoughItIsRemovedDuringTheBatch) {
  Begin();
  Program& tenant = sim->StartTenant("other", nullptr);
  std::optional<std::vector<Result<bool>>> outcomes;
  tenant.process->After(0s, [&] {
    tenant.client->PutManyAsync(std::vector<ObjectPut>(50, {"k", kBytes}), {}, Into(outcomes));
  });
  while (!outcomes) RemoveKeyOf(*sim, tenant);
  RemoveKeyOf(*sim, tenant);
  for (size_t i = 0; i < outcomes->size(); ++i) {
    ASSERT_TRUE((*outcomes)[i].ok());
    EXPECT_EQ(*(*outcomes)[i], i == 0);
  }
}

TEST_P(Story, AChangeThatMayHaveTakenEffectDoesNotEndAsDenied) {
  Begin({.tokens = true});
  const auto keys = [](access::Right right) { return *Pool::CredentialsOfTenant("other", right)->keys(); };
  const auto credentials = std::make_shared<access::Credentials>(keys(access::Right::kWrite));
  Program& tenant = sim->StartTenant("other", credentials);
  std::optional<Result<bool>> outcome;
  const auto put = [&] { tenant.client->PutAsync("k", kBytes, {.timeout = 30s}, Into(outcome)); };
  const auto await = [&] {
    Until([&] { return outcome.has_value(); });
    return std::exchange(outcome, std::nullopt)->status().code();
  };
  tenant.process->After(0s, put);
  if (GetParam() % 2 == 0) {
    Until([&] { return Total(&meta::Stats::commits) > 0; });
  } else {
    ASSERT_EQ(await(), Code::kOk);
    tenant.process->After(0s, [&] { tenant.client->RemoveAsync("k", 30s, Into(outcome)); });
    Until([&] { return Total(&meta::Stats::retirements) > 0; });
  }
  Cut(tenant.id());
  credentials->Replace(keys(access::Right::kRead));
  sim->network().ResetConnections(tenant.id(), 100);
  sim->RunFor(1s);
  Heal();
  EXPECT_EQ(await(), Code::kUnavailable);

  tenant.process->After(0s, put);
  EXPECT_EQ(await(), Code::kDenied);
  credentials->Replace(keys(access::Right::kWrite));
  RemoveKeyOf(*sim, tenant);
}

}  // namespace rangewell::sim
