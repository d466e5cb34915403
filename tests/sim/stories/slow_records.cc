// One RecordLog with a ledger to itself, whose pace the story sets.
#include <set>

#include "meta/ledger_keys.h"
#include "meta/record_log.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr uint64_t kMember = 1;

class PacedLog {
 public:
  explicit PacedLog(Simulation& sim)
      : sim_(sim),
        service_(sim.scheduler(), sim.network(), sim.ledger().place()),
        ledger_(service_.Open(*sim.clients()[0].process, *sim.clients()[0].loops[0])),
        log_(*sim.clients()[0].loops[0], *ledger_, /*pool_id=*/1, kMember, [] { ADD_FAILURE(); }) {
    service_.Replace({.cells = {{meta::keys::Membership(kMember), meta::keys::kPresent},
                                {meta::keys::WriteCount(kMember), meta::keys::Count(0)}}});
  }
  ~PacedLog() { sim_.RunFor(5s); }  // Calls that were given up on are still on their way to the service.

  // The first copy of each group takes `pace`. Returns the number of cells in each transaction that it took.
  std::vector<size_t> Write(int records, Duration pace) {
    sent_.clear();
    service_.fate = [this, pace](const ledger::Transaction& transaction) {
      sent_.push_back(transaction.writes.size());
      const bool again = !counts_seen_.insert(*transaction.guards.front().value).second;
      return LedgerService::Fate{.delay = again ? 0s : pace};
    };
    left_ = records;
    sim_.clients()[0].loops[0]->Post([this, records] {
      for (int i = 0; i < records; ++i) log_.Put(0, std::to_string(i), {}, /*change=*/0, [this] { --left_; });
    });
    EXPECT_TRUE(sim_.RunUntil([this] { return left_ == 0; }));
    return sent_;
  }

 private:
  Simulation& sim_;
  LedgerService service_;
  std::unique_ptr<ledger::Ledger> ledger_;
  meta::RecordLog log_;
  std::vector<size_t> sent_;
  std::set<std::string> counts_seen_;
  int left_ = 0;
};

}  // namespace

TEST_P(Story, GroupsOfRecordsShrinkWhileTheLedgerIsSlowAndThenGrowAgain) {
  Begin();
  PacedLog log(*sim);
  EXPECT_EQ(log.Write(500, 900ms).front(), ledger::kMaxCells);
  EXPECT_LE(std::ranges::max(log.Write(200, 900ms)), ledger::kMaxCells / 4);
  EXPECT_EQ(std::ranges::max(log.Write(1000, 0s)), ledger::kMaxCells);
}

TEST_P(Story, AGroupIsNotSentAgainToALedgerThatIsKnownToBeSlow) {
  Begin();
  PacedLog log(*sim);
  for (int i = 0; i < 5; ++i) log.Write(1, 900ms);
  EXPECT_EQ(log.Write(1, 2s).size(), 1u);

  for (int i = 0; i < 10; ++i) log.Write(1, 0s);
  EXPECT_GT(log.Write(1, 2s).size(), 1u);
}

}  // namespace rangewell::sim
