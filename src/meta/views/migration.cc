#include "meta/views/migration.h"

#include "meta/log/cell_checksum.h"
#include "meta/log/earlier_formats.h"
#include "meta/log/ledger_keys.h"
#include "wire/pool_mark.h"

namespace rangewell::meta {

Migration::Migration(io::Loop& loop, ledger::Ledger& ledger, const wire::PoolMap& map,
                     std::function<void(ViewLog)> done)
    : pool_id_(map.pool_id()),
      generation_(map.generation()),
      scan_(
          loop, ledger, keys::Under(keys::kLogs), [this](const ledger::Cell& cell) { Take(cell); },
          [this, &loop, done = std::move(done)] { done(Finish(loop.Random() | 1)); }) {}

// What is damaged is passed over, since its shard's owner halts the pool.
void Migration::Take(const ledger::Cell& cell) {
  if (cell.key.starts_with(keys::kLists)) {
    if (wire::NodeNames names; ParseChecked(cell, names))
      lists_[keys::LastNumberOf(cell.key)] = std::move(names);
  } else if (wire::LogHead head;
             ParseChecked(cell, head) && head.pool_id() == pool_id_ && IsOf(head, generation_)) {
    heads_.push_back(std::move(head));
  }
}

ViewLog Migration::Finish(uint64_t term) const {
  const uint64_t number = wire::EntriesStartOf(generation_) + 1;
  std::map<uint64_t, std::pair<bool, bool>> used;  // By list: whether they are members, and have resigned.
  if (heads_.empty() && generation_.waits()) used[0].first = true;
  for (const wire::LogHead& head : heads_) {
    for (const wire::LogHead::View& view : head.views()) used[view.members()].first = true;
    for (const wire::LogHead::Absence& absence : head.absences()) {
      if (!absence.forgotten()) used[absence.nodes()].second |= absence.resigned();
    }
  }
  std::map<RunHash, wire::ViewSnapshot::Run> runs;
  for (const auto& [list, use] : used) {
    const auto note = [&, &use = use](wire::ViewSnapshot::Run& run) {
      use.first ? run.set_stay(number) : run.set_absent_since(number);
      if (use.second) run.set_farewell(wire::RESTARTS);
    };
    if (list == 0) note(runs[kNameless]);
    const auto names = lists_.find(list);
    if (names == lists_.end()) continue;
    for (const wire::NodeName& name : names->second.nodes()) {
      wire::ViewSnapshot::Run& run = runs[HashOf(name)];
      run.mutable_name()->set_address(name.address());
      run.mutable_name()->set_incarnation(name.incarnation());
      note(run);
    }
  }

  wire::ViewSnapshot snapshot;
  wire::Position& first = *snapshot.add_history();
  first.set_term(term);
  first.set_index(number);
  snapshot.set_floor(number);
  wire::StoredView& view = *snapshot.add_views();
  view.set_number(number);
  for (auto& [hash, run] : runs) {
    if (run.stay() != 0) {
      view.add_joined(hash);
      run.clear_farewell();
    }
    *snapshot.add_runs() = std::move(run);
  }
  return ViewLog::Of(generation_, snapshot).value();  // NOLINT(bugprone-unchecked-optional-access): It fits.
}

}  // namespace rangewell::meta
