#include "meta/log/log_reader.h"

#include <utility>

#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"

namespace rangewell::meta {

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
  scan_.emplace(loop_, ledger_, keys::Under(keys::kLogs), keep,
                [this, requests = std::exchange(waiting_, {})] { Finish(requests); });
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
  bool sound = ParseChecked(cell->second, log.head);
  if (sound && log.head.pool_id() != membership_.map().pool_id()) return {.leftovers = true};
  for (const wire::View& view : log.head.views()) sound = sound && AddList(log, view.members());
  for (const auto& absence : log.head.absences()) sound = sound && AddList(log, absence.nodes());
  if (!sound) return {.damaged = true, .leftovers = true};
  return {std::move(log)};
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
