// The ledger's record of each key, as one member writes it.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/lifetime.h"
#include "io/loop.h"
#include "ledger/ledger.h"
#include "meta/history_budget.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

// Writes are committed in groups, one group at a time. Each group is guarded by the member's count of groups,
// and moves that count on. So a group whose answer was lost can simply be sent again, since only one copy
// can ever land. It is guarded by the membership too, which an expulsion or a new pool deletes.
class RecordLog {
 public:
  // `on_expelled` may destroy the log. `on_landed` is told the count after each group.
  RecordLog(io::Loop& loop, ledger::Ledger& ledger, uint64_t pool_id, uint64_t member,
            io::Callback on_expelled, std::function<void(uint64_t)> on_landed = {});

  // These keep trying, so `landed` means success. A namespace's writes land in order. A record that the
  // ledger will never take is given up, so that it holds up no other.
  // `change` is what each does to the shard's sum: see meta/record_sum.h.
  void Put(uint32_t shard, const std::string& key, wire::Record record, uint64_t change, io::Callback landed,
           io::Callback rejected = {});
  void Delete(uint32_t shard, const std::string& key, uint64_t change, io::Callback landed);
  // For a deletion that nobody waits for, which can therefore wait for company.
  void DeleteAtLeisure(uint32_t shard, const std::string& key, uint64_t change, io::Callback landed);
  // After every write that is queued now. It writes the sum even if that does not change.
  void ChangeSum(uint32_t shard, uint64_t change, io::Callback landed);
  void Set(ledger::Cell cell, io::Callback landed);  // For a cell that is not a record.
  void WhenWritten(io::Callback landed);             // After every write that is queued now.

  // As the ledger has it, before this member writes to the shard.
  void set_sum(uint32_t shard, uint64_t sum) { sums_[shard] = sum; }
  // Meanwhile the sum is kept up, but not written: its absence tells a successor that records are missing.
  void set_sum_withheld(uint32_t shard, bool withheld) { sums_withheld_[shard] = withheld; }

  // Whether the key's namespace has its share of the queue, so that it should begin no further change.
  bool full(const std::string& key) const;
  // False while the ledger is too full to take a record for this key.
  bool Admits(const std::string& key);
  // Whether a group has been failing for longer than any election or overload explains.
  bool stalled() const;

  // The members share the ledger, so the more there are, the less often each commits a group.
  void set_member_count(int count) { member_count_ = count; }

 private:
  struct SumChange {
    uint32_t shard;
    uint64_t change;
  };
  struct Write {
    std::optional<ledger::Cell> cell;
    io::Callback landed;
    bool awaited = true;
    std::optional<SumChange> sum = {};
    io::Callback rejected = {};
    std::string name_space = {};
    uint64_t turn = 0;  // The queue is sorted by it.
  };
  struct Queued {
    size_t writes = 0;
    uint64_t last_turn = 0;
  };

  static std::optional<SumChange> IfAny(uint32_t shard, uint64_t change);
  void Enqueue(std::string_view key, Write write);
  Write Dequeue();
  void ScheduleGroup();
  Duration Timeout() const;
  void StartGroup();
  std::map<uint32_t, uint64_t> SumsAfterGroup();
  void SendGroup();
  void Retry();
  void TooLarge();
  void FindOut();
  void Learn(Duration group_took);
  void GroupLanded();

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  const uint64_t pool_id_;
  const std::string membership_key_;
  const std::string count_key_;
  io::Callback on_expelled_;
  std::function<void(uint64_t)> on_landed_;

  std::deque<Write> writes_;
  size_t group_size_ = 0;         // The first this many writes are on their way.
  bool may_have_landed_ = false;  // A copy of the group got no answer.
  std::map<std::string, Queued, std::less<>> queued_by_namespace_;
  std::map<uint32_t, uint64_t> sums_;  // By shard, as they have landed.
  std::map<uint32_t, bool> sums_withheld_;
  HistoryBudget history_;
  Time complained_ = kLongAgo;
  size_t group_limit_ = ledger::kMaxCells;
  uint64_t groups_landed_ = 0;
  size_t awaited_ = 0;  // Of `writes_`.
  int member_count_ = 1;
  Time group_started_ = kLongAgo;
  Duration usual_wait_{};  // Of a group.
  Time writers_overlapped_ = kLongAgo;
  std::unique_ptr<io::Timer> write_timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
