#include "client/object_reader.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "wire/fields.h"

namespace rangewell::client {
namespace {

using transfer::FetchResult;

// One stream is limited by what one core can copy, so a large read uses several. A small one gains nothing.
constexpr uint64_t kLeastBytesPerWay = 2 * kMiB;
constexpr size_t kMostWays = 4;
// Where links are the limit, a read that takes this long on one is split over two sources, so that it has
// its own link's whole rate even if both are sending to someone else too.
constexpr Duration kSplitFrom = 4ms;
// A source that would delay a request by more than kMostDelay says so instead, and another is tried. For a
// short request, that costs more than it saves.
constexpr Duration kMostDelay = 6ms;
constexpr Duration kDivertFrom = 1ms;
constexpr Duration kLongReadFrom = 2500us;
constexpr uint64_t kRepeatBytesPerTurn = 1 * kMiB;
constexpr uint64_t kProgressStripe = 512 * kKiB;

// Long enough to find two holders silent, or a flood would be let in before they count as jammed.
constexpr Duration kLongestTurn = 90ms;
constexpr int kMostPatienceDoublings = 6;
constexpr Duration kLeastJamPause = 200ms;
constexpr Duration kMostJamPause = 1s;

}  // namespace

ObjectReader::ObjectReader(Context& context, Lane& home, ObjectPlan object, Terms terms)
    : context_(context),
      home_(home),
      loop_(home.loop()),
      object_(std::move(object)),
      terms_(std::move(terms)),
      timer_(loop_.NewTimer()) {}

void ObjectReader::Start(std::vector<Resolver::Request>& lookups) {
  // A read of no bytes asks no node, so only a fresh lookup can tell it that the object is gone.
  bool empty = object_.plan.pieces().empty();
  PlacementPtr cached =
      empty ? nullptr : context_.resolver.Cached(object_.key, terms_.began, terms_.accept_expired);
  if (!cached || !Unsuitable(*cached).ok()) return lookups.push_back(LookupRequest(empty || cached));
  Begin(std::move(cached));
  Advance();
}

Resolver::Request ObjectReader::LookupRequest(bool fresh) {
  resolving_ = true;
  fresh_ = fresh;
  return {object_.key,
          terms_.began,
          terms_.deadline,
          fresh,
          &loop_,
          lifetime_.Guard([this](Result<PlacementPtr> placement) { Resolved(std::move(placement)); }),
          terms_.fail_fast};
}

Status ObjectReader::Unsuitable(const Placement& placement) const {
  if (object_.version && placement.version != *object_.version) {
    return {Code::kMiss, "the version asked for has been replaced"};
  }
  if (object_.plan.end() > placement.manifest->size()) {
    return {Code::kInvalid, fmt::format("a range ends at byte {}, past the end of the object, which has {}",
                                        object_.plan.end(), placement.manifest->size())};
  }
  return {};
}

void ObjectReader::Resolved(Result<PlacementPtr> placement) {
  resolving_ = false;
  if (ending_ || all_fetched_) return;
  if (carrying_on_ && placement.status().code() == Code::kUnavailable) return Advance();
  if (!placement.ok()) return Stop(placement.status());
  if (terms_.fail_fast && (*placement)->holders_down) return Stop(HoldersDown());
  if (Status unsuitable = Unsuitable(**placement); !unsuitable.ok()) {
    // The answer may be older than the read, and about a version that has since been replaced.
    if (!fresh_) return context_.resolver.Resolve({LookupRequest(true)});
    if ((*placement)->latest) return Stop(std::move(unsuitable));
    return timer_->Set(loop_.Now() + backoff_.Next(loop_),
                       [this] { context_.resolver.Resolve({LookupRequest(true)}); });
  }
  if (placement_ && (*placement)->version == placement_->version) {
    if (carrying_on_ && (*placement)->HasSourceBeyond(*placement_)) CancelFetches();
    placement_ = std::move(*placement);
  } else {
    next_placement_ = std::move(*placement);
    CancelFetches();
  }
  Advance();
}

void ObjectReader::Begin(PlacementPtr placement) {
  placement_ = std::move(placement);
  failures_.Clear();
  slices_.clear();
  uint64_t bytes = object_.plan.fetched_bytes();
  if (bytes == 0) return;
  size_t most_ways = std::min(kMostWays, std::max(context_.lanes.size(), placement_->sources.size()));
  ways_ = std::clamp<size_t>(bytes / kLeastBytesPerWay, 1, most_ways);
  const bool nearby = StaysOnHost();
  if (!nearby && WorthSplitting(bytes)) ways_ = std::max<size_t>(ways_, 2);
  if (!nearby && !spread_asked_ && WorthKeepingNearby(bytes)) Spread(wire::Spread::OFTEN);
  if (!turn_timer_) TakeTurn(nearby ? 0s : context_.sources.LinkTime(bytes));
  dealt_ = 0;
  Deal();
}

// With no source elsewhere it stays whatever fails, and a turn on the link would only keep others waiting.
bool ObjectReader::StaysOnHost(std::string_view besides) const {
  if (std::ranges::all_of(placement_->sources, &Source::nearby)) return true;
  return std::ranges::any_of(placement_->sources, [&](const Source& source) {
    return source.nearby && source.address != besides &&
           !context_.sources.Avoided(source.address, loop_.Now());
  });
}

bool ObjectReader::WorthSplitting(uint64_t bytes) const {
  return placement_->sources.size() > 1 && context_.sources.LinkTime(bytes) > kSplitFrom &&
         !context_.sources.Overloaded(loop_.Now());
}

// A short read spares little of the link, so for that the object must be hot, and this client keep reading
// it.
bool ObjectReader::WorthKeepingNearby(uint64_t bytes) {
  const bool long_read = context_.sources.LinkTime(bytes) > kLongReadFrom;
  if (!long_read && placement_->relay_count == 0) return false;
  return context_.resolver.cache().ReadOften(object_.key, terms_.began, long_read ? placement_->demand : 0);
}

// Millions of pieces are fetched a batch at a time, so that no turn of the loop is long.
void ObjectReader::Deal() {
  std::span<const Piece> batch = std::span(object_.plan.pieces()).subspan(dealt_);
  batch = batch.first(std::min(batch.size(), kMaxExtentsPerRequest));
  dealt_ += batch.size();
  uint64_t bytes = 0;
  for (const Piece& piece : batch) bytes += piece.length;
  uint64_t stripe = terms_.on_progress ? kProgressStripe : (bytes + ways_ - 1) / ways_;
  slices_.clear();
  for (std::vector<Piece>& pieces : Divide(batch, ways_, stripe)) {
    slices_.push_back({.pieces = std::move(pieces)});
  }
}

void ObjectReader::TakeTurn(Duration link_time) {
  turn_is_free_ = link_time == 0s;
  turn_timer_ = loop_.NewTimer();
  turn_.emplace(context_.intake, link_time, loop_, lifetime_.Guard([this] { TurnCame(); }));
  awaiting_turn_ = !turn_->came_at_once();
  if (!awaiting_turn_) HoldTurn();
}

void ObjectReader::TurnCame() {
  if (ending_) return;
  // Starting a read that will not finish would only make the next one late too. It is left to time out.
  if (terms_.deadline - loop_.Now() < std::min(Intake::kInFlight, loop_.Now() - terms_.began)) {
    return turn_.reset();
  }
  awaiting_turn_ = false;
  HoldTurn();
  Advance();
}

// A read that takes much longer than the link explains is waiting for something else, and lets others by.
void ObjectReader::HoldTurn() {
  turn_timer_->Set(loop_.Now() + kLongestTurn, [this] { turn_.reset(); });
}

void ObjectReader::Advance() {
  if (running_ > 0 && (ending_ || next_placement_)) return;
  if (ending_) return std::exchange(terms_.done, nullptr)(std::move(*ending_));
  if (next_placement_) Begin(std::exchange(next_placement_, nullptr));

  bool complete = true;
  for (size_t index = 0; index < slices_.size(); ++index) {
    if (slices_[index].pieces.empty()) continue;
    complete = false;
    if (slices_[index].lane != nullptr || running_ == ways_ || spreading_ || awaiting_turn_) continue;
    if (!StartFetch(index)) return OutOfSources();
  }
  if (!complete) return;
  if (dealt_ < object_.plan.pieces().size()) {
    Deal();
    return Advance();
  }
  // There may be gigabytes of repeats, so the deadline and other reads get turns.
  all_fetched_ = true;
  turn_.reset();
  if (!object_.plan.FillRepeats(kRepeatBytesPerTurn)) return timer_->Set(loop_.Now(), [this] { Advance(); });
  if (terms_.on_progress && announced_ < object_.plan.delivered_bytes()) {
    terms_.on_progress(object_.plan.delivered_bytes());
  }
  ending_ = Status();
  std::exchange(terms_.done, nullptr)(Status());
}

// It doubles with each silence, but not so far that no time would be left for another source.
Duration ObjectReader::Patience(const Slice& slice) {
  const Time now = loop_.Now();
  const Duration first = context_.sources.Patience(slice.node, placement_->sources, now);
  const Duration doubled = first * (1 << std::min(slice.silences, kMostPatienceDoublings));
  if (placement_->sources.size() == 1) return doubled;
  return std::clamp((terms_.deadline - now) / 2, first, doubled);
}

bool ObjectReader::StartFetch(size_t index) {
  absl::InlinedVector<const Source*, 8> sources;
  for (const Source& source : placement_->sources) {
    if (failures_.RulesOut(source.address)) continue;
    if (context_.sources.Jammed(source.address, loop_.Now())) {
      failures_.NoteJammed(source.address);
    } else {
      sources.push_back(&source);
    }
  }
  if (sources.empty()) return false;

  Slice& slice = slices_[index];
  const auto loaded = [&](const Source* source) {
    // The source that a crowd was sent to is worth waiting for, though it is still filling.
    return !(insist_ && source->assigned) && std::ranges::count(slice.loaded, source->address) > 0;
  };
  const bool last_resort = std::ranges::all_of(sources, loaded);
  if (!last_resort) sources.erase(std::ranges::remove_if(sources, loaded).begin(), sources.end());
  slice.bytes = 0;
  for (const Piece& piece : slice.pieces) slice.bytes += piece.length;
  const Source& source = context_.sources.Pick(loop_, sources, slice.bytes);
  slice.node = source.address;
  slice.lane = index == 0 ? &home_ : &context_.IdlestLane();
  slice.fetch = slice.lane->NewId();
  ++running_;
  context_.tallies.Add(&Counters::requests);
  bool may_divert = slice.attempts == 0 && sources.size() > 1 &&
                    context_.sources.LinkTime(slice.bytes) > kDivertFrom &&
                    !context_.sources.Overloaded(loop_.Now());
  if (slice.attempts++ > 0 && !std::exchange(slice.diverted, false)) context_.tallies.Add(&Counters::retries);

  transfer::FetchRequest request{.node = slice.node,
                                 .version = placement_->version,
                                 .manifest = placement_->manifest,
                                 .pieces = slice.pieces,
                                 .deadline = terms_.deadline,
                                 .patience = Patience(slice),
                                 .insist = insist_ || last_resort || (source.assigned && !source.nearby),
                                 .most_delay = may_divert ? kMostDelay : 0s};
  // The reader is not destroyed while a fetch runs, and what the fetch posts arrives in order.
  if (terms_.on_progress) {
    request.on_verified = [this, index, at_home = slice.lane == &home_](uint64_t offset) {
      auto note = [this, index, offset] {
        slices_[index].verified_to = offset;
        ReportProgress();
      };
      at_home ? note() : loop_.Post(note);
    };
  }
  slice.lane->FetchFor(home_, slice.fetch, std::move(request),
                       [this, index](const FetchResult& result) { Fetched(index, result); });
  return true;
}

void ObjectReader::Fetched(size_t index, const FetchResult& result) {
  Slice& slice = slices_[index];
  slice.lane = nullptr;
  --running_;
  context_.tallies.Add(&Counters::bytes_received, result.bytes_received);
  // So that the first put need not learn the round trip behind a queue.
  if (result.header && result.header->crosses_link()) context_.outbound.SawRoundTrip(result.took);
  context_.sources.Finished(slice.node, slice.bytes, result, loop_.Now());
  if (result.outcome == FetchResult::kCrowded && !spreading_ && !insist_) Spread(wire::Spread::CROWDED);
  if (result.header && result.header->hot() && !spread_asked_) Spread(wire::Spread::HOT);
  if (result.outcome == FetchResult::kLacks)
    context_.resolver.cache().Strike(object_.key, placement_->version, slice.node);
  transfer::DropBefore(result.verified_to, slice.pieces);
  if (result.outcome != FetchResult::kDone && result.outcome != FetchResult::kCancelled) {
    NoteFailure(slice, result);
    // After a silence it keeps its turn, since giving that up would let more reads at the silent node.
    if (turn_is_free_ && !ending_ && result.outcome != FetchResult::kSilent && !StaysOnHost(slice.node))
      TurnToTheLink();
  }
  if (terms_.on_progress) ReportProgress();
  Advance();
}

// The read was planned to stay on this host, and cannot.
void ObjectReader::TurnToTheLink() {
  const uint64_t bytes = object_.plan.fetched_bytes();
  TakeTurn(context_.sources.LinkTime(bytes));
  if (ways_ > 1 || terms_.on_progress || !WorthSplitting(bytes)) return;
  const Slice whole = std::move(slices_.front());
  if (!whole.diverted) context_.tallies.Add(&Counters::retries);
  ways_ = 2;
  slices_.clear();
  for (std::vector<Piece>& half : Divide(whole.pieces, ways_, (whole.bytes + 1) / 2))
    slices_.push_back({.pieces = std::move(half), .loaded = whole.loaded});
}

void ObjectReader::NoteFailure(Slice& slice, const FetchResult& result) {
  slice.diverted = result.outcome == FetchResult::kLoaded;
  if (slice.diverted) slice.loaded.push_back(slice.node);
  if (slice.diverted || result.outcome == FetchResult::kCrowded) return;
  // Asking again shows whether it is alive. If so it sees to its own sources, given time.
  if (result.waited_on_relay() && terms_.deadline - loop_.Now() > loop_.Now() - terms_.began) return;
  if (result.outcome == FetchResult::kSilent) {
    ++slice.silences;
    // One that is answering others may be the best there is, so it is left to the picker.
    if (!result.header && !context_.sources.Mute(slice.node)) return;
  }
  failures_.Note(slice.node, result);
  if (result.outcome == FetchResult::kCorrupt) {
    context_.tallies.Add(&Counters::failed_checks);
    home_.Tell(slice.node, wire::RecheckMessage(placement_->version, result.failed_part));
  }
}

void ObjectReader::Spread(wire::Spread::Reason reason) {
  spread_asked_ = true;
  spreading_ = reason == wire::Spread::CROWDED;
  wire::Spread spread;
  spread.set_key(object_.key);
  spread.set_reason(reason);
  spread.set_known_relays(placement_->relay_count);
  std::span<const Piece> pieces = object_.plan.pieces();
  *spread.mutable_read() =
      transfer::ReadOf(placement_->version, pieces.first(std::min(pieces.size(), kMaxExtentsPerRequest)));
  if (!spreading_) return context_.resolver.Spread(placement_, std::move(spread), loop_, nullptr);
  auto answered = lifetime_.Guard([this](PlacementPtr placement) { SpreadAnswered(std::move(placement)); });
  context_.resolver.Spread(placement_, std::move(spread), loop_, answered);
  // The owner may be away.
  Time now = loop_.Now();
  spread_timer_ = loop_.NewTimer();
  spread_timer_->Set(now + (terms_.deadline - now) / 4, [this] { SpreadAnswered(nullptr); });
}

void ObjectReader::SpreadAnswered(PlacementPtr placement) {
  if (!std::exchange(spreading_, false) || ending_) return;
  insist_ = true;
  if (placement && placement->version == placement_->version) placement_ = std::move(placement);
  Advance();
}

Duration ObjectReader::PauseBefore(const SourceFailures::Retry& retry) {
  if (!retry.after_jam) return retry.at_once ? 0s : backoff_.Next(loop_);
  // There are thousands of such reads, and if each looked often, their thread would be late for their
  // deadlines.
  const Time now = loop_.Now();
  const Duration longest =
      std::clamp(std::min(now - terms_.began, (terms_.deadline - now) / 2), kLeastJamPause, kMostJamPause);
  return longest - Duration(loop_.Random() % (longest.count() / 4));
}

void ObjectReader::OutOfSources() {
  if ((resolving_ && !carrying_on_) || timer_->pending()) return;
  Result<SourceFailures::Retry> retry = failures_.StartOver(*placement_, terms_.fail_fast);
  if (!retry.ok()) return Stop(retry.status());
  timer_->Set(loop_.Now() + PauseBefore(*retry), [this, silent = retry->after_silence] {
    carrying_on_ = silent && terms_.accept_expired;
    if (!resolving_) context_.resolver.Resolve({LookupRequest(true)});
    if (carrying_on_) Advance();
  });
}

void ObjectReader::ReportProgress() {
  if (ending_ || next_placement_) return;
  const std::vector<Piece>& pieces = object_.plan.pieces();
  uint64_t first_unverified = dealt_ < pieces.size() ? pieces[dealt_].offset : UINT64_MAX;
  for (const Slice& slice : slices_) {
    auto next = std::ranges::partition_point(
        slice.pieces, [&](const Piece& piece) { return piece.end() <= slice.verified_to; });
    if (next != slice.pieces.end())
      first_unverified = std::min(first_unverified, std::max(next->offset, slice.verified_to));
  }
  uint64_t delivered = object_.plan.DeliveredBefore(first_unverified);
  if (delivered <= announced_) return;
  object_.version = placement_->version;  // The caller may use these bytes now, so there is no starting over.
  announced_ = delivered;
  terms_.on_progress(delivered);
}

void ObjectReader::Stop(Status why) {
  if (ending_) return;
  ending_ = std::move(why);
  turn_.reset();
  CancelFetches();
  timer_->Cancel();
  if (running_ == 0) timer_->Set(loop_.Now(), [this] { Advance(); });
}

void ObjectReader::CancelFetches() {
  for (const Slice& slice : slices_) {
    if (slice.lane != nullptr) slice.lane->CancelFetch(slice.fetch);
  }
}

}  // namespace rangewell::client
