#include "meta/log/log_reader.h"

#include <utility>

#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"

namespace rangewell::meta {
namespace {

// The server that logged the shard's latest view, or 0.
uint64_t LastOwner(const std::map<std::string, ledger::Cell>& heads, uint32_t shard) {
  const auto cell = heads.find(keys::Head(shard));
  wire::LogHead head;
  if (cell == heads.end() || !ParseChecked(cell->second, head) || head.views().empty()) return 0;
  const wire::View& latest = *head.views().rbegin();
  return latest.servers().empty() ? 0 : latest.servers(0).id();
}

}  // namespace

void LogReader::Read(uint32_t shard, std::function<void(Found)> done) {
  waiting_.push_back({shard, std::move(done)});
  if (!scan_) timer_->Set(loop_.Now(), [this] { Begin(); });
}

// All the lists of a large pool come to megabytes, and every heir of a dead server reads at once. So the last
// owner's lists are tried first.
void LogReader::Begin() {
  auto keep = [this](const ledger::Cell& cell) {
    if (cell.key.starts_with(keys::kLists)) {
      stored_lists_[keys::LastNumberOf(cell.key)] = {cell};
    } else {
      heads_[cell.key] = cell;
    }
  };
  auto read = [this, keep](ledger::Scan range, io::Callback done) {
    scan_.emplace(loop_, ledger_, std::move(range), keep, std::move(done));
  };
  const uint32_t first = waiting_.front().shard;
  auto read_other_lists = [this, read, requests = std::exchange(waiting_, {})] {
    const auto incomplete = [this](const Request& request) { return Assemble(request.shard).damaged; };
    if (std::ranges::none_of(requests, incomplete)) return Finish(requests);
    read(keys::Under(keys::kLists), [this, requests] { Finish(requests); });
  };
  read(keys::Under(keys::kHeads), [=, this] {
    const uint64_t owner = LastOwner(heads_, first);
    if (owner == 0) return read_other_lists();
    read({.begin = keys::List(owner, 0), .end = keys::List(owner + 1, 0)}, read_other_lists);
  });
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
