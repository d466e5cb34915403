// How a DiskLog writes summaries and labels, so that what it has saved outlives a crash.
#include <spdlog/spdlog.h>

#include "storage/disk/disk_log.h"

namespace rangewell::storage {
namespace {

// A summary's block is bad if its write has failed so often, on a drive that takes labels.
constexpr int kFailuresOfABadBlock = 3;

uint64_t EndOf(const LabelPlace& place, const Geometry& geometry) {
  return place.in_middle ? geometry.MiddleOfLabel(place.slot) : geometry.EndOfLabel(place.slot);
}

}  // namespace

void DiskLog::WriteSummary(Drive::Done then) {
  summarized_ = summary_.size();
  QueueSummary(summary_places_, summary_, next_block_, std::move(then));
}

// If it fails, it is written again before each label, until its blocks prove to be bad.
void DiskLog::WriteLastSummary(const std::shared_ptr<LastSummary>& summary) {
  const uint64_t sequence = summary->places->sequence;
  if (begun_as_[geometry_.PlaceOf(sequence)] != sequence) return;
  QueueSummary(summary->places, summary->listings, summary->data_blocks, [this, summary](int error) {
    if (error == 0) return;
    summary->failures += std::exchange(summary->labelled, labelled_) != labelled_ ? 1 : 0;
    if (summary->failures < kFailuresOfABadBlock) failed_summaries_.push_back(summary);
  });
}

void DiskLog::WriteLabel(const std::function<Label()>& make) {
  const uint64_t saves = saves_;
  drive_->Post([this, saves, label = make()]() mutable {
    if (label.number < last_asked_) return;  // Callbacks run in any order.
    last_asked_ = label.number;
    last_control_ = label.control;
    next_label_ = std::move(label);
    saves_in_next_label_ = saves;
    ContinueLabels();
  });
}

std::optional<KeptLabel> DiskLog::LabelToKeep(LiveSet live, Ranks used) const {
  if (away() || last_asked_ == 0) return std::nullopt;
  return ToKeep({.control = last_control_, .live = std::move(live), .used = std::move(used)}, /*held=*/false);
}

std::optional<KeptLabel> DiskLog::HeldLabelToKeep(Label label) const {
  return ToKeep(std::move(label), /*held=*/true);
}

std::optional<KeptLabel> DiskLog::ToKeep(Label label, bool held) const {
  label.run = run_;
  const std::optional<BlockBuffer> frame = EncodeLabel(geometry_, label);
  if (!frame || durable_.durable_number == 0) return std::nullopt;
  KeptLabel kept = durable_;
  kept.held = held;
  kept.frame.assign(reinterpret_cast<const char*>(frame->bytes().data()), frame->bytes().size());
  return kept;
}

void DiskLog::ContinueLabels() {
  if (!next_label_ || std::exchange(labelling_, true)) return;
  const auto label = std::make_shared<Label>(*std::exchange(next_label_, std::nullopt));
  const Drive::Done end = std::bind_front(&DiskLog::EndLabel, this, label->number, saves_in_next_label_);
  label->number = last_stored_ = std::max(label->number, last_stored_ + 1);
  label->run = run_;
  label->spent = wear_.Spent(owner_.Now());
  const auto write = [this, label](const Drive::Done& then) {
    FlushAnd([this, label, then](int error) { error != 0 ? then(error) : WriteLabelFrame(*label, then); })(0);
  };
  for (const auto& summary : std::exchange(failed_summaries_, {})) WriteLastSummary(summary);
  if (summarized_ < summary_.size() && !summary_is_bad_) return SummarizeAndLabel(write, end);
  AfterSummaries([write, end](int) { write(end); });
}

void DiskLog::WriteLabelFrame(const Label& label, const Drive::Done& then) {
  std::optional<BlockBuffer> frame = EncodeLabel(geometry_, label);
  if (!frame) {
    if (label_tried_ == labelled_)
      spdlog::error("{} is too small to keep its objects through a restart in a pool with so many shards",
                    name());
    return then(EFBIG);
  }
  // Any place will do that leaves the last label whole. The one that has failed least is tried first.
  const bool is_long = frame->bytes().size() > geometry_.label_blocks / 2 * kBlockBytes;
  std::vector<LabelPlace> places = {{1 - label_place_.slot, false, is_long}};
  if (!is_long) places.push_back({1 - label_place_.slot, true});
  if (!is_long && !label_place_.whole_slot) places.push_back({label_place_.slot, !label_place_.in_middle});
  std::ranges::stable_sort(places, {}, [&](const LabelPlace& place) {
    const auto failures = label_failures_.find(EndOf(place, geometry_));
    return failures != label_failures_.end() ? failures->second : 0;
  });
  TryLabelPlaces(std::make_shared<BlockBuffer>(std::move(*frame)), std::move(places), 0, then);
}

// Saves without labels would overwrite objects that outlive a crash with ones that do not. Labels cannot be
// declined, so they spend none of the budget, which would leave a small drive none for objects.
void DiskLog::TryLabelPlaces(const std::shared_ptr<BlockBuffer>& frame, std::vector<LabelPlace> places,
                             int error, const Drive::Done& then) {
  if (places.empty()) {
    label_failures_.clear();  // They were the drive's, and not its blocks'.
    Rest(error, labels_fail_);
    return then(error);
  }
  const LabelPlace place = places.front();
  places.erase(places.begin());
  const uint64_t end = EndOf(place, geometry_);
  const Drive::Done flush = FlushAnd([this, place, then](int flush_error) {
    if (flush_error == 0) label_place_ = place;
    then(flush_error);
  });
  counters_.bytes_written += frame->bytes().size();
  drive_->Submit(TransfersOf(Drive::Transfer::kWrite, frame->bytes(), end, /*stride=*/1),
                 Awaited([this, frame, places, end, flush, then](int write_error) {
                   if (write_error == 0) return flush(0);
                   ++counters_.errors, ++label_failures_[end];
                   TryLabelPlaces(frame, places, write_error, then);
                 }));
}

// A summary that keeps failing, also just after a label has been written, lies in a bad block. Its segment
// then takes no more objects, and those that it has do not outlive a restart.
void DiskLog::SummarizeAndLabel(const std::function<void(Drive::Done)>& write_label, const Drive::Done& end) {
  const Drive::Done try_again = [this, write_label, end, segment = segments_begun_.load()](int label_error) {
    if (label_error != 0 || segment != segments_begun_ || next_block_ == 0) return end(label_error);
    WriteSummary([this, write_label, end, segment](int error) {
      if (segment == segments_begun_ && next_block_ != 0) summary_is_bad_ = error != 0;
      write_label(end);
    });
  };
  WriteSummary([this, write_label, end, try_again](int error) {
    if (error != 0 && ++summaries_failed_ < kFailuresOfABadBlock) return end(error);
    summaries_failed_ = 0;
    write_label(error == 0 ? end : try_again);
  });
}

void DiskLog::EndLabel(uint64_t number, uint64_t saves, int error) {
  if (error == 0) {
    SetFailure(labels_fail_, false);
    labelled_ = number;
    durable_ = {id(), run_, last_stored_};
    counters_.unlabelled -= saves - saves_labelled_.exchange(saves);
  } else {
    summarized_ = 0;
  }
  label_tried_ = number;
  labelling_ = false;
  ContinueLabels();
}

void DiskLog::QueueSummary(const std::shared_ptr<SummaryPlaces>& places, std::span<const Listing> listings,
                           uint64_t data_blocks, Drive::Done then) {
  Write write = FrameWrite(geometry_.EndOfSummary(places->sequence, 0),
                           EncodeSummary(geometry_, {places->sequence, run_}, listings), std::move(then));
  RW_CHECK(data_blocks + kSummaryPlaces * write.blocks <= geometry_.segment_blocks);
  write.places = places;
  Enqueue(std::move(write));
}

void DiskLog::AfterSummaries(Drive::Done then) {
  Enqueue({.buffer = BlockBuffer(1), .then = std::move(then)});
}

// Those of one segment are written one after another.
void DiskLog::Enqueue(Write write) {
  const bool waits = SummaryUnderWay(write.end()) != nullptr;
  summaries_.push_back(std::make_shared<Write>(std::move(write)));
  if (!waits) Begin(summaries_.back(), summaries_);
}

// It goes over the last but one, so the last must be durable first. A label's flush has usually seen to that.
void DiskLog::SubmitSummary(const Write& write, const Drive::Done& end) {
  const Drive::Done submit = [this, places = write.places, frame = write.buffer.bytes(),
                              end](int flush_error) {
    if (flush_error != 0) return end(flush_error);
    const uint64_t at = geometry_.EndOfSummary(places->sequence, places->next);
    drive_->Submit(TransfersOf(Drive::Transfer::kWrite, frame, at, kSummaryPlaces),
                   [this, places, end](int error) {
                     if (error == 0) *places = {places->sequence, 1 - places->next, flushes_ + 1};
                     end(error);
                   });
  };
  (write.places->durable_by > flushed_ ? FlushAnd(submit) : submit)(0);
}

std::shared_ptr<DiskLog::Write> DiskLog::SummaryUnderWay(uint64_t end) const {
  const auto found =
      std::ranges::find_if(summaries_, [&](const auto& each) { return !each->error && each->end() == end; });
  return found == summaries_.end() ? nullptr : *found;
}

}  // namespace rangewell::storage
