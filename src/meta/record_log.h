// The ledger's record of each key, as one member writes it.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/lifetime.h"
#include "io/loop.h"
#include "ledger/ledger.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

// Writes are committed in groups, one group at a time. Each group is guarded by the member's count of groups,
// and moves that count on. So a group whose answer was lost can simply be sent again, since only one copy
// can ever land. It is guarded by the membership too, which an expulsion or a new pool deletes.
class RecordLog {
 public:
  // `on_expelled` may destroy the log.
  RecordLog(io::Loop& loop, ledger::Ledger& ledger, uint64_t pool_id, uint64_t member,
            io::Callback on_expelled);

  // These keep trying, so their callbacks mean success. Writes land in order.
  void Put(uint32_t shard, const std::string& key, wire::Record record, io::Callback landed);
  void Delete(uint32_t shard, const std::string& key, io::Callback landed);
  // For a deletion that nobody waits for, which can therefore wait for company.
  void DeleteAtLeisure(uint32_t shard, const std::string& key, io::Callback landed);
  void WhenWritten(io::Callback landed);

  bool full() const;

  // The members share the ledger, so the more there are, the less often each commits a group.
  void set_member_count(int count) { member_count_ = count; }

 private:
  struct Write {
    std::optional<ledger::Cell> cell;
    io::Callback landed;
    bool awaited = true;
  };

  void Enqueue(Write write);
  void ScheduleGroup();
  Duration Timeout() const;
  void StartGroup();
  void SendGroup();
  void FindOut();
  void Learn(Duration group_took);
  void GroupLanded();

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  const uint64_t pool_id_;
  const std::string membership_key_;
  const std::string count_key_;
  io::Callback on_expelled_;

  std::deque<Write> writes_;
  size_t group_size_ = 0;  // The first this many writes are on their way.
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
