// A read with a healthy holder succeeds within a second while one meta server at a time is in trouble, of any
// kind, though the next one's trouble follows half a second later.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class ThroughFailovers : public Story {
 protected:
  // Client 0 keeps putting new keys. The others read them, and mostly have to look them up first.
  void Work(Duration span) {
    for (const Instant end = sim->now() + span; sim->now() < end && sim->violations().first().empty();) {
      Call& put = sim->Put(0, std::to_string(sim->calls().size()), 10, 6s);
      put.then = [this, &put] {
        if (put.yes) unread_.push_back(put.key);
      };
      if (unread_.size() > 50 || (!unread_.empty() && Below(2) == 0)) ReadOne();
      sim->RunFor(std::min<Duration>(100ms, end - sim->now()));
    }
  }

  void Trouble(Program& meta) {
    const Duration span = sim->dice().Between(200ms, Below(2) == 0 ? 4s : 20s);
    const size_t kind = Below(9);
    sim->Tell(fmt::format("trouble {} for {} from {} for {}", kind, meta.name, ToString(sim->now()),
                          ToString(span)));
    switch (kind) {
      case 0:
        sim->Kill(meta, /*lose_power=*/Below(2) == 0);
        break;
      case 1:
        sim->Pause(meta);
        break;
      case 2:
        sim->Leave(meta);
        while (meta.running() && sim->violations().first().empty()) Work(100ms);
        break;
      case 3:
        Cut(meta.id());
        break;
      case 4:
        Slow(meta.id(), Obstacle::kAnywhere, kForever);
        break;
      case 5:
        Slow(Obstacle::kAnywhere, meta.id(), kForever);
        break;
      case 6:
        return Flap(meta, span);
      default:
        CutInPart(meta, /*by_role=*/kind == 7);
    }
    Work(span);
    Heal();
    sim->Start(meta);
    sim->Resume(meta);
  }

  size_t Below(size_t limit) { return sim->dice().Below(limit); }

 private:
  void ReadOne() {
    const auto key = unread_.end() - 1 - static_cast<int>(Below(2) == 0 ? 0 : Below(unread_.size()));
    Call& read = sim->Read(Below(20) == 0 ? 2 : 1, {{*key, {{0, 10}}}});
    read.then = [this, &read] { EXPECT_TRUE(read.ok()) << read.ToString(); };
    unread_.erase(key);
  }

  void Flap(const Program& meta, Duration span) {
    for (const Instant end = sim->now() + span; sim->now() < end && sim->violations().first().empty();) {
      Cut(meta.id());
      Work(sim->dice().Between(100ms, 3s));
      Heal();
      Work(sim->dice().Between(100ms, 2s));
    }
  }

  void CutInPart(const Program& meta, bool by_role) {
    for (auto* group : {&sim->nodes(), &sim->metas(), &sim->clients()}) {
      const bool whole = Below(2) == 0;
      for (const Program& other : *group) {
        if (&other != &meta && (by_role ? whole : Below(3) == 0)) Cut(meta, other);
      }
    }
  }

  std::vector<std::string> unread_;
};

INSTANTIATE_TEST_SUITE_P(, ThroughFailovers, testing::Range(1, 25), testing::PrintToStringParamName());

TEST_P(ThroughFailovers, EveryReadSucceeds) {
  Begin({.nodes = 5, .metas = 2 + GetParam() % 2, .clients = 3, .shards = 8});
  Work(6s);
  for (int i = 0; i < 5; ++i) {
    Trouble(sim->metas()[Below(sim->metas().size())]);
    Work(sim->dice().Between(500ms, 6s));
  }
}

TEST_P(Story, ReadsGoOnThoughTheOwnerIsCutOffFromItsStandbyAndTheReader) {
  Begin({.shards = 1});
  Put("old");
  Cut(Owner("k"), Standby("k")), Cut(Owner("k"), Client(1));
  for (int i = 0; i < 20; ++i, sim->RunFor(1s)) {
    Put(std::to_string(i));
    EXPECT_CODE(Read(std::to_string(i), 1), kOk);
  }
  EXPECT_CODE(Read("old", 1), kOk);
}

TEST_P(Story, NoLeaseRunsOutThoughTheOwnerIsCutOffFromItsStandbyAndTheHolder) {
  Begin({.shards = 1});
  Put("k", /*replicas=*/1);
  sim->RunFor(GetParam() * 125ms);
  Cut(Owner("k"), Standby("k")), Cut(Owner("k"), *Holders("k")[0]);
  sim->Put(0, "other", 10, 30s);  // The owner then does without its standby.
  for (int i = 0; i < 50; ++i, sim->RunFor(500ms)) EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, AReaderFindsAStandbyThatHasJoinedSinceItsLastCall) {
  Begin({.shards = 1});
  Program &owner = Owner("k"), &standby = Standby("k");
  Read("k", 1);
  sim->Leave(standby);
  sim->RunFor(3s);
  Read("k", 1);
  sim->network().ResetConnections(Client(1).id(), 100);
  sim->Start(standby);
  sim->RunFor(3s);
  Put("k");
  sim->Pause(owner);
  EXPECT_CODE(Read("k", 1, 200ms), kOk);
}

TEST_P(Story, AReaderGivesUpAConnectionToTheStandbyThatDiedWhileItWasIdle) {
  Begin({.shards = 1});
  Program &owner = Owner("k"), &standby = Standby("k");
  Put("first"), Put("k");
  Read("absent", 1);
  Cut(owner, Client(1));
  Read("first", 1);
  Heal();
  sim->Kill(standby, /*lose_power=*/true);
  sim->Start(standby);
  sim->RunFor(10s);
  sim->Pause(owner);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, ReadsGoOnIfTheOwnerAndTheLedgerDieBeforeANewViewHasSpread) {
  Begin({.shards = 1});
  Put("k");
  Program& owner = Owner("k");
  Cut(owner, sim->nodes()[0]), Cut(owner, sim->nodes()[1]);
  sim->AddNode();
  sim->RunFor(1500ms);
  sim->Kill(owner, /*lose_power=*/true);
  sim->ledger().Close();
  sim->RunFor(12s);
  EXPECT_CODE(Read("k", 1), kOk);
  sim->ledger().Reopen();
}

// In these, no server that answers has an index until the takeover.
TEST_P(Story, ALookupSucceedsThoughTheStandbyGoesBeforeItHasTakenOver) {
  Begin({.shards = 1});
  Put("k");
  Program& standby = Standby("k");
  Restart(Owner("k"));
  sim->RunFor(1s);
  sim->Kill(standby);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, ALookupSucceedsThoughTheStandbyIsPausedBeforeItHasTakenOver) {
  Begin({.shards = 1});
  Put("k");
  Program& standby = Standby("k");
  Restart(Owner("k"));
  sim->RunFor(500ms);
  sim->Pause(standby);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, ALookupSucceedsThoughTheOwnerAndTheStandbyFailTogether) {
  Begin({.metas = 3, .shards = 1});
  sim->RunFor(25s);  // Until the third has no index left from the start.
  Put("k"), Put("removed"), Remove("removed");
  Read("absent", 1);
  Program &owner = Owner("k"), &standby = Standby("k");
  GetParam() % 2 == 0 ? sim->Kill(owner) : sim->Pause(owner);
  GetParam() % 4 < 2 ? sim->Kill(standby) : sim->Pause(standby);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_FALSE(Read("removed", 1).ok());
}

// They have no map, and the third renews the leases.
TEST_P(Story, ALookupSucceedsThoughTheOwnerAndTheStandbyRestartWhileTheLedgerIsDown) {
  Begin({.metas = 3 + GetParam() % 3, .shards = 1});
  sim->RunFor(25s);
  Put("k"), Put("removed"), Remove("removed");
  Read("absent", 1);
  sim->ledger().Close();
  sim->RunFor(5s);
  Program &owner = Owner("k"), &standby = Standby("k");
  Restart(owner), Restart(standby);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_CODE(Read("removed", 1), kUnavailable);
  sim->ledger().Reopen();
}

TEST_P(Story, ALookupSucceedsJustAfterEveryServerHasRestarted) {
  Begin({.metas = 1 + GetParam() % 3, .shards = 1});
  Put("k");
  Read("absent", 1);
  for (Program& meta : sim->metas()) Restart(meta);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, ALookupSucceedsThroughAnyServerThatIsLeft) {
  Begin({.metas = 5, .shards = 16});
  for (int i = 0; i < 16; ++i) Put(std::to_string(i));
  for (int i = 0; i < 16; ++i) Read("absent" + std::to_string(i), 1);
  for (int i = 1; i < 5; ++i) sim->Kill(sim->metas()[i]);
  if (GetParam() % 2 == 0) Restart(sim->metas()[0]);
  for (int i = 0; i < 16; ++i) EXPECT_CODE(Read(std::to_string(i), 1), kOk);
}

TEST_P(Story, AReadWaitsForItsOnlyHolderThoughTheNewsOfTheRestartIsLate) {
  Begin({.shards = 1});
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  if (GetParam() % 2 == 0) RestartMetas(), sim->RunFor(15s);  // Only the holder then has the manifest.
  for (const Program& meta : sim->metas()) Slow(meta.id(), holder.id(), 1s);
  sim->RunFor(100ms);  // A message that reached the closed stream would reset it, as in the next story.
  for (const Program& meta : sim->metas()) Slow(holder.id(), meta.id(), 700ms);
  sim->StopToRestart(holder);
  Until([&] { return holder.paused(); });
  const Call& read = sim->Read(1, {{"k", {{0, 10}}}}, 10s);
  sim->RunFor(1500ms);
  Heal();
  sim->Resume(holder);
  EXPECT_CODE(sim->Await(read), kOk);
}

// A known issue: the read should wait. To the meta servers, the node has crashed.
TEST_P(Story, AReadStillDoesNotWaitIfTheNewsOfTheRestartIsLost) {
  Begin({.shards = 1});
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  for (const Program& meta : sim->metas()) Slow(holder.id(), meta.id(), 700ms);
  sim->StopToRestart(holder);
  sim->network().ResetConnections(holder.id(), 100);
  Until([&] { return holder.paused(); });
  KNOWN_ISSUE(Read("k", 1, 4s).status.code() != Code::kUnavailable);
}

TEST_P(Story, ANodeThatSleptThroughARemoveIsNotFoundByAServerWithoutAnIndex) {
  Begin({.shards = 1});
  Program& holder = PutOnAbsentNode("k");
  Remove("k"), Put("k");
  Read("absent", 1);
  for (Program& meta : sim->metas()) Restart(meta);
  sim->Resume(holder);
  sim->RunFor(500ms);
  EXPECT_CODE(Read("k", 1), kOk);
}

}  // namespace
}  // namespace rangewell::sim
