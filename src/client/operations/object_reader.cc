#include "client/operations/object_reader.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "transport/caller_memory.h"
#include "wire/fields.h"

namespace rangewell::client {
namespace {

using transfer::Download;
using transfer::FetchResult;

// A read that takes this long on the link is worth a copy on the reader's own host.
constexpr Duration kLongReadFrom = 2500us;
// A reader is often sent for an object as its put begins. Waiting this long costs less than recomputing it.
constexpr Duration kLongestWaitForPut = 125ms;
constexpr Duration kAskAboutPutEvery = 10ms;
constexpr uint64_t kRepeatBytesPerTurn = 1 * kMiB;

}  // namespace

ObjectReader::ObjectReader(Context& context, IoThread& home, ObjectPlan object, Options options)
    : context_(context),
      home_(home),
      loop_(home.loop()),
      object_(std::move(object)),
      options_(std::move(options)) {}

io::Timer& ObjectReader::timer() {
  if (!timer_) timer_ = loop_.NewTimer();
  return *timer_;
}

void ObjectReader::Start(std::vector<Resolver::Request>& lookups) {
  // A read of no bytes asks no node, so only a fresh lookup can tell it that the object is gone.
  bool empty = object_.plan.pieces().empty();
  PlacementPtr cached = empty ? nullptr : context_.resolver.Cached(object_.key, options_.began);
  if (!cached || !Unsuitable(*cached).ok() || (options_.fail_fast && cached->holders_down))
    return lookups.push_back(LookupRequest(empty || cached));
  placement_ = std::move(cached);
  Begin();
}

Resolver::Request ObjectReader::LookupRequest(bool fresh, bool certain) {
  resolving_ = true;
  fresh_ = fresh;
  certain_ = certain || (object_.plan.pieces().empty() && !options_.accept_expired);
  return {object_.key,
          options_.began,
          options_.deadline,
          fresh,
          &loop_,
          lifetime_.Guard([this](Result<PlacementPtr> placement) { Resolved(std::move(placement)); }),
          options_.fail_fast,
          certain_,
          lifetime_.Guard([this] { options_.on_stranded(); })};
}

void ObjectReader::LookUpAgainAfter(Duration pause) {
  resolving_ = true;
  timer().Set(loop_.Now() + pause, [this] { context_.resolver.Resolve({LookupRequest(true)}); });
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

// It leaves half of its time for the bytes.
bool ObjectReader::AwaitsPut(const Status& miss) const {
  const Duration longest = std::min(kLongestWaitForPut, (options_.deadline - options_.began) / 2);
  return miss.message() == BeingPut().message() && !options_.fail_fast && !object_.version &&
         loop_.Now() + kAskAboutPutEvery <= options_.began + longest;
}

void ObjectReader::Resolved(Result<PlacementPtr> placement) {
  resolving_ = false;
  if (ending_) return;
  // The meta servers may be away while a holder is only slow.
  const bool can_wait = download_ && download_->has_sources() && !options_.fail_fast;
  if (can_wait && placement.status().code() == Code::kUnavailable) return options_.on_stranded();
  if (placement.status().code() == Code::kMiss && download_) {
    // A miss that comes of the damage which this read has met is reported as that.
    if (failures_.AwaitsRecheck()) return LookUpAgainAfter(backoff_.Next(loop_));
    if (failures_.AllDamaged(*placement_, loop_.Now())) return Stop(Corrupt());
  }
  if (!placement.ok())
    return AwaitsPut(placement.status()) ? LookUpAgainAfter(kAskAboutPutEvery) : Stop(placement.status());
  if (options_.fail_fast && (*placement)->holders_down) return Stop(HoldersDown());
  if ((*placement)->holders_down) options_.on_stranded();
  if (Status unsuitable = Unsuitable(**placement); !unsuitable.ok()) {
    // The answer may be older than the read, or from a server that is behind, and so about a version that has
    // since been replaced.
    if (certain_ || (fresh_ && (*placement)->latest)) return Stop(std::move(unsuitable));
    return context_.resolver.Resolve({LookupRequest(/*fresh=*/true, /*certain=*/true)});
  }
  const bool same_version = placement_ && (*placement)->version == placement_->version;
  placement_ = std::move(*placement);
  if (!download_) return Begin();
  // All of a read's bytes come from one version, so with another it starts over once the download has
  // stopped.
  same_version ? OfferSources() : download_->Stop();
}

void ObjectReader::Begin() {
  failures_.Clear();
  download_.reset();
  if (object_.plan.pieces().empty()) return OnEnd(Download::Ending::kComplete);
  keep_nearby_ = WorthKeepingNearby();
  download_.emplace(home_.connections(), context_.dispatcher,
                    Download::Options{.version = placement_->version,
                                      .manifest = placement_->manifest,
                                      .job = {.pieces = object_.plan.pieces(),
                                              .bytes = object_.plan.fetched_bytes(),
                                              .call = transfer::Call{options_.began, options_.call_bytes},
                                              .deadline = options_.deadline},
                                      .accept_expired = options_.accept_expired,
                                      .access = options_.access,
                                      .report_progress = options_.on_progress != nullptr},
                    static_cast<Observer&>(*this));
  OfferSources();
}

// A source on this host comes first, since it costs no link, and then one that the owner has made for this
// client.
void ObjectReader::OfferSources() {
  absl::InlinedVector<transfer::Provider, 8> sources;
  for (const Source& source : placement_->sources) {
    if (relief_ == Relief::kAwaited || failures_.RulesOut(source.address)) continue;
    sources.push_back({source.address, source.nearby,
                       source.nearby     ? 0
                       : source.assigned ? 1
                                         : 2,
                       source.weight});
  }
  download_->SetSources(sources, /*insist=*/relief_ == Relief::kSettled);
  if (sources.empty()) OnOutOfSources();
}

Duration ObjectReader::Silence() const {
  if (!placement_) return 0s;
  Duration least = Duration::max();
  for (const Source& source : placement_->sources) {
    if (!failures_.RulesOut(source.address))
      least = std::min(least, context_.dispatcher.Silence(source.address, loop_.Now()));
  }
  return least == Duration::max() ? 0s : least;
}

void ObjectReader::LookForOtherSources() {
  if (download_ && !download_->stopping()) OnStalled();
}

transfer::FetchThread* ObjectReader::SpareThread() {
  IoThread& io_thread = context_.IdlestIoThread();
  return &io_thread != &home_ ? &io_thread : nullptr;
}

void ObjectReader::OnFetched(const std::string& node, const FetchResult& result) {
  context_.tallies.Add(&Counters::requests);
  context_.tallies.Add(&Counters::bytes_received, result.timing.bytes);
  if (result.outcome == FetchResult::kCorrupt) context_.tallies.Add(&Counters::failed_checks);
  if (download_->stopping()) return;
  if (result.outcome != FetchResult::kDone && result.outcome != FetchResult::kLoaded &&
      result.outcome != FetchResult::kQueued)
    context_.tallies.Add(&Counters::retries);
  if (result.verified_to > 0) failures_.NoteProgress();
  if (result.rules_out_node()) failures_.Note(node, result);
  if (result.outcome == FetchResult::kLacks)
    context_.resolver.cache().Strike(object_.key, placement_->version, node);
  if (result.outcome == FetchResult::kCrowded && relief_ == Relief::kNotNeeded) Spread(wire::Spread::CROWDED);
  if (result.header && result.header->hot() && !spread_asked_) Spread(wire::Spread::HOT);
}

void ObjectReader::OnOutOfSources() {
  if (relief_ == Relief::kAwaited || download_->stopping()) return;
  if (failures_.ForgetRedirections()) {
    relief_ = Relief::kSettled;
    return OfferSources();
  }
  if (resolving_) return;
  if (Status failure = failures_.StartOver(*placement_, options_.fail_fast, loop_.Now(), options_.deadline);
      !failure.ok())
    return Stop(std::move(failure));
  LookUpAgainAfter(failures_.refreshes() == 1 ? 0s : backoff_.Next(loop_));
}

// The placement may be out of date: a repair may have made another replica since.
void ObjectReader::OnStalled() {
  if (resolving_ || relief_ == Relief::kAwaited) return;
  failures_.ForgetAllButDenials();
  OfferSources();
  if (!resolving_ && !ending_) LookUpAgainAfter(backoff_.Next(loop_));
}

// The first reader of a key whose bytes are final decides the version for the call's other readers of it.
bool ObjectReader::SettleVersion() {
  if (!object_.settled) return true;
  if (!*object_.settled) *object_.settled = placement_->version;
  return *object_.settled == placement_->version;
}

void ObjectReader::OnVerified(uint64_t offset) {
  const uint64_t delivered = object_.plan.DeliveredBefore(offset);
  if (delivered <= announced_ || !SettleVersion()) return;
  object_.version = placement_->version;  // The caller may use these bytes now, so there is no starting over.
  announced_ = delivered;
  options_.on_progress(delivered);
}

void ObjectReader::OnEnd(Download::Ending ending) {
  download_.reset();
  if (!ending_ && ending == Download::Ending::kStopped) return Begin();
  // Only now, or the relay's pull would share the link with this very read.
  if (!ending_ && keep_nearby_) Spread(wire::Spread::OFTEN);
  if (!ending_) ending_ = SettleVersion() ? Status() : Status(Code::kMiss, "it was replaced during the read");
  Deliver();
}

// There may be gigabytes of repeats, so other reads get turns.
void ObjectReader::Deliver() {
  const transport::CallerMemory memory(loop_, options_.access, options_.deadline);
  if (object_.plan.delivered_bytes() > object_.plan.fetched_bytes()) memory.PrepareOwnStep();
  if (const Revocable::Use use = memory.Use(); !use) {
    ending_ = {Code::kTimeout, ""};
  } else if (ending_->ok() && !object_.plan.FillRepeats(kRepeatBytesPerTurn)) {
    return timer().Set(loop_.Now(), [this] { Deliver(); });
  }
  if (ending_->ok() && options_.on_progress && announced_ < object_.plan.delivered_bytes())
    options_.on_progress(object_.plan.delivered_bytes());
  std::exchange(options_.done, nullptr)(std::move(*ending_));
}

void ObjectReader::Stop(Status why) {
  if (ending_ && !ending_->ok()) return;
  ending_ = std::move(why);
  timer().Cancel();
  download_ ? download_->Stop() : timer().Set(loop_.Now(), [this] { Deliver(); });
}

// A short read spares little of the link, so for that the object must be hot, and this client keep reading
// it.
bool ObjectReader::WorthKeepingNearby() {
  if (std::ranges::any_of(placement_->sources, &Source::nearby)) return false;
  const bool long_read = context_.dispatcher.LinkTime(object_.plan.fetched_bytes()) > kLongReadFrom;
  if (!long_read && placement_->relay_count == 0) return false;
  return context_.resolver.cache().ReadOften(object_.key, options_.began, long_read ? placement_->demand : 0);
}

void ObjectReader::Spread(wire::Spread::Reason reason) {
  spread_asked_ = true;
  // A relay spares links at the cost of processors, whose shortage makes every link seem slow.
  if (reason != wire::Spread::CROWDED && context_.admission.ShortOfProcessors(loop_.Now())) return;
  wire::Spread spread;
  spread.set_key(object_.key);
  spread.set_reason(reason);
  spread.set_known_relays(placement_->relay_count);
  std::span<const Piece> pieces = object_.plan.pieces();
  *spread.mutable_read() =
      transfer::ReadOf(placement_->version, pieces.first(std::min(pieces.size(), kMaxExtentsPerRequest)));
  if (reason != wire::Spread::CROWDED)
    return context_.resolver.Spread(placement_, std::move(spread), loop_, nullptr);
  relief_ = Relief::kAwaited;
  OfferSources();
  auto answered = lifetime_.Guard([this](PlacementPtr placement) { SpreadAnswered(std::move(placement)); });
  context_.resolver.Spread(placement_, std::move(spread), loop_, answered);
  // The owner may be away.
  Time now = loop_.Now();
  spread_timer_ = loop_.NewTimer();
  spread_timer_->Set(now + (options_.deadline - now) / 4, [this] { SpreadAnswered(nullptr); });
}

void ObjectReader::SpreadAnswered(PlacementPtr placement) {
  if (std::exchange(relief_, Relief::kSettled) != Relief::kAwaited || ending_) return;
  if (placement && placement->version == placement_->version) placement_ = std::move(placement);
  failures_.ForgetRedirections();
  OfferSources();
}

}  // namespace rangewell::client
