#include "meta/log/log_reader.h"

#include <algorithm>
#include <utility>

#include "meta/log/cell_checksum.h"
#include "meta/log/earlier_formats.h"
#include "meta/log/ledger_keys.h"
#include "wire/fields.h"

namespace rangewell::meta {

std::set<uint64_t> ListsOf(const wire::LogHead& head) {
  std::set<uint64_t> lists{head.drives()};
  for (const auto& view : head.views()) lists.insert(view.members());
  for (const auto& absence : head.absences()) lists.insert(absence.nodes());
  return lists;
}

void LogReader::Read(uint32_t shard, std::function<void(Found)> done) {
  waiting_.push_back({shard, std::move(done)});
  if (!scan_) timer_->Set(loop_.Now(), [this] { Begin(); });
}

void LogReader::Begin() {
  auto keep = [this](const ledger::Cell& cell) {
    if (cell.key.starts_with(keys::kLists)) {
      stored_lists_[keys::LastNumberOf(cell.key)] = {cell};
    } else {
      heads_[cell.key] = cell;
    }
  };
  scan_.emplace(loop_, ledger_, LedgerScan::Logs{membership_.map().shards_size()}, keep,
                [this, requests = std::exchange(waiting_, {})] { ReadLists(requests); });
}

// Those that the logs refer to, and that came without their values.
void LogReader::ReadLists(const std::vector<Request>& requests) {
  std::set<uint64_t> unread;
  for (const Request& request : requests) {
    const auto cell = heads_.find(keys::Head(request.shard));
    if (wire::LogHead head; cell != heads_.end() && ParseChecked(cell->second, head))
      unread.merge(ListsOf(head));
  }
  std::erase_if(unread, [&](uint64_t id) {
    return !stored_lists_.contains(id) || !stored_lists_.at(id).cell.value->empty();
  });
  lists_awaited_ = unread.size();
  if (unread.empty()) return Finish(requests);
  for (const uint64_t id : unread) {
    turns_.Take([this, id, requests, alive = lifetime_.Watch()](ScanTurns::Turn turn) {
      if (alive.expired()) return;
      StoredList& list = stored_lists_.at(id);
      list.turn = std::move(turn);
      list.scan = std::make_unique<LedgerScan>(
          loop_, ledger_, keys::Only(list.cell.key), [&list](const ledger::Cell& cell) { list.cell = cell; },
          [this, &list, requests] {
            list.turn.reset();
            if (--lists_awaited_ == 0) Finish(requests);
          });
    });
  }
}

void LogReader::Finish(const std::vector<Request>& requests) {
  for (const Request& request : requests) request.done(Assemble(request.shard));
  heads_.clear();
  stored_lists_.clear();
  scan_.reset();
  if (!waiting_.empty()) Begin();
}

LogReader::Found LogReader::Assemble(uint32_t shard) {
  const auto cell = heads_.find(keys::Head(shard));
  if (cell == heads_.end()) return {};
  LogState log;
  const wire::PoolMap& map = membership_.map();
  if (!ParseChecked(cell->second, log.head) || log.head.pool_id() != map.pool_id() ||
      !IsOf(log.head, map.generation()) || AwaitedARepair(log.head, map) ||
      !std::ranges::all_of(ListsOf(log.head), [&](uint64_t list) { return AddList(log, list); }))
    return {};
  ReadEarlierFormat(log);
  return log;
}

bool LogReader::AddList(LogState& log, uint64_t id) {
  if (id == 0) return true;
  const auto stored = stored_lists_.find(id);
  if (stored == stored_lists_.end()) return false;
  NodeListPtr& list = stored->second.parsed;
  if (!list) list = lists_.Parse(stored->second.cell);
  if (list) log.Keep(list);
  return list != nullptr;
}

}  // namespace rangewell::meta
