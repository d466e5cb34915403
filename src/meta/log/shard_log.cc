#include "meta/log/shard_log.h"

#include <utility>

#include "meta/log/cell_checksum.h"
#include "meta/log/earlier_formats.h"
#include "meta/log/ledger_keys.h"

namespace rangewell::meta {

void ShardLog::SetEpoch(uint64_t epoch) {
  epoch_ = epoch;
  term_ = services_.loop.Random() | 1;
}

void ShardLog::Begin(LogState inherited, bool all_present, io::Callback counted) {
  inherited.head.set_pool_id(services_.membership.map().pool_id());
  inherited.head.set_generation(services_.membership.map().generation().id());
  inherited.head.clear_standby();
  Convert(inherited, epoch_);
  inherited.BeginEpoch(epoch_, term_, all_present);
  draft_ = landed_ = counted_ = std::move(inherited);
  Amend();
  WhenCounted(std::move(counted));
}

LogState& ShardLog::Amend() {
  if (!std::exchange(amended_, true)) {
    wire::Position& position = *draft_.head.mutable_history()->rbegin();
    position.set_index(position.index() + 1);
    if (!appending_) timer_->Set(services_.loop.Now(), [this] { Append(); });
  }
  return draft_;
}

void ShardLog::WhenCounted(io::Callback done) {
  if (!amended_ && !appending_) return done();
  (amended_ ? awaiting_draft_ : awaiting_entry_).push_back(std::move(done));
}

void ShardLog::WhenWitnessed(io::Callback done) {
  WhenCounted([this, done = std::move(done)] { witnessed_ ? done() : awaiting_witness_.push_back(done); });
}

void ShardLog::DeleteWhenLanded(std::string key) {
  Amend();
  obsolete_.push_back(std::move(key));
}

void ShardLog::Append() {
  amended_ = false;
  appending_ = true;
  awaiting_entry_ = std::exchange(awaiting_draft_, {});
  draft_.ForgetUnusedLists();
  ++services_.stats.log_entries;
  services_.writer.Write(CheckedCell(keys::Head(shard_), draft_.head));
  // The copy also keeps its lists from being swept away while it is queued.
  services_.writer.WhenWritten(lifetime_.Guard([this, entry = draft_]() mutable {
    landed_ = std::move(entry);
    ++services_.entries_landed;
    on_landed_();
  }));
  for (std::string& key : std::exchange(obsolete_, {})) services_.writer.Write({std::move(key)});
}

void ShardLog::Count(bool witnessed) {
  witnessed_ = witnessed;
  counted_ = landed_;
  appending_ = false;
  if (amended_) timer_->Set(services_.loop.Now(), [this] { Append(); });
  const std::vector<io::Callback> counted = std::exchange(awaiting_entry_, {});
  if (witnessed) {
    for (const io::Callback& done : std::exchange(awaiting_witness_, {})) done();
  }
  for (const io::Callback& done : counted) done();
}

}  // namespace rangewell::meta
