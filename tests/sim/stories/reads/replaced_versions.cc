// A read that asks for what the key's present version does not have, while no owner can say which that is.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, AReplacedVersionIsAMissWhileNoOwnerCanSaySo) {
  Begin();
  Put("k");
  const Version first = Latest("k").version;
  EXPECT_CODE(Read("k", 1), kOk);
  Remove("k");
  Put("k");
  sim->RunFor(1s);
  GetParam() % 2 == 0 ? sim->ledger().Close() : Cut(Client(1), Owner("k"));
  sim->RunFor(5s);

  EXPECT_CODE(sim->Await(sim->Read(1, {{"k", {{0, 100}}, first}})), kMiss);
  EXPECT_CODE(Read("k", 1), kOk);
  if (GetParam() % 2 == 0) sim->ledger().Reopen();
}

// The holders would otherwise tell it of the put.
TEST_P(Story, AStandbyThatHearsNobodyMakesNoMissOfANewerVersion) {
  Begin();
  Put("k");
  sim->RunFor(1s);
  EXPECT_CODE(Read("k", 1), kOk);
  for (const Program& node : sim->nodes()) Cut(node, Standby("k"));
  Cut(Owner("k"), Standby("k"));
  Cut(Owner("k"), Client(1));
  ASSERT_TRUE(Remove("k").yes && Put("k").yes);

  const Call& read = sim->Read(1, {{"k", {{0, 100}}, Latest("k").version}}, 30s);
  sim->RunFor(1s);
  Heal();
  EXPECT_CODE(sim->Await(read), kOk);
}

TEST_P(Story, AStandbyThatIsBehindMakesNoMissOfANewerVersion) {
  Begin();
  Put("k");
  sim->RunFor(1s);
  EXPECT_CODE(Read("k", 1), kOk);
  Cut(Owner("k"), Standby("k"));
  Cut(Owner("k"), Client(1));
  Remove("k");
  Put("k");

  const Call& read = sim->Read(1, {{"k", {{0, 100}}, Latest("k").version}}, 30s);
  sim->RunFor(1s);
  Heal();
  EXPECT_CODE(sim->Await(read), kOk);
}

}  // namespace rangewell::sim
