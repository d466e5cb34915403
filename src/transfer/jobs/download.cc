#include "transfer/jobs/download.h"

#include "base/limits.h"
#include "base/read_trace.h"
#include "wire/fields.h"

namespace rangewell::transfer {
namespace {

// Handing a chunk to another thread costs two wakings, which only this much copying repays.
constexpr uint64_t kMinCallToShare = 4 * kMiB;
constexpr uint64_t kMinChunkToShare = 256 * kKiB;
// From a more distant node, the copy that a confirmation spares is not worth its round trip.
constexpr Duration kMaxDistanceToConfirm = 1ms;
constexpr Duration kLongWait = 400ms;

JobSpec AlignedToParts(JobSpec job, const Manifest& manifest) {
  job.alignment = manifest.parts().part_size();
  return job;
}

uint64_t CallBytes(const JobSpec& job) { return job.call ? job.call->bytes : job.bytes; }

bool FoundTheObject(const FetchResult& result) {
  return (result.header && result.header->answer == wire::OK) || result.outcome == FetchResult::kQueued ||
         result.outcome == FetchResult::kCrowded;
}

Reply ReplyOf(const FetchResult& result) {
  Reply reply = result.timing;
  reply.good_to = result.verified_to;
  reply.filling = result.header && result.header->filling();
  switch (result.outcome) {
    case FetchResult::kDone:
      reply.outcome = Reply::kDelivered;
      break;
    case FetchResult::kOverdue:
    case FetchResult::kCancelled:
      reply.outcome = Reply::kAborted;
      break;
    case FetchResult::kQueued:
      reply.outcome = Reply::kDeclined;
      break;
    case FetchResult::kBroken:
      reply.outcome = Reply::kUnreachable;
      break;
    default:
      reply.outcome = Reply::kRefused;
  }
  return reply;
}

}  // namespace

Download::Download(ConnectionPool& connections, Dispatcher& dispatcher, Options options, Observer& observer)
    : connections_(connections),
      loop_(connections.loop()),
      options_(std::move(options)),
      observer_(observer),
      id_(dispatcher.process_id() << 32 | loop_.Random() >> 32),
      job_(dispatcher, AlignedToParts(options_.job, *options_.manifest), loop_,
           [this](Dispatcher::Orders orders) { Obey(std::move(orders)); }),
      verified_to_(options_.job.pieces.front().offset) {
  if (options_.idle_limit > 0s) WatchForIdleness();
}

void Download::SetSources(std::span<const Provider> sources, bool insist) {
  if (ending_) return;
  has_sources_ = !sources.empty();
  insist_ = insist;
  Obey(job_.SetSources(sources));
}

void Download::Obey(Dispatcher::Orders orders) {
  if (ending_) return;
  if (requests_.empty()) TraceRead(options_.access, has_sources_ ? ReadPhase::kTurn : ReadPhase::kLookup);
  for (Permit& permit : orders.permits) Start(std::move(permit));
}

void Download::Start(Permit permit) {
  const uint64_t call_bytes = CallBytes(options_.job);
  const auto on_this_loop = [](const Request& other) { return other.fetch.has_value(); };
  const bool loop_has_work = call_bytes > options_.job.bytes || std::ranges::any_of(requests_, on_this_loop);
  const bool share = call_bytes >= kMinCallToShare && permit.chunk.bytes >= kMinChunkToShare && loop_has_work;
  const auto request = requests_.emplace(requests_.end(), std::move(permit));
  std::span<const Piece> pieces = options_.job.pieces;
  if (const Chunk& chunk = request->permit.chunk; chunk.bytes < options_.job.bytes)
    pieces = request->pieces = PiecesBetween(pieces, chunk.begin, chunk.end);
  auto done = [this, request](const FetchResult& result) { Fetched(request, result); };
  request->thread = share ? observer_.SpareThread() : nullptr;
  if (counted_by_ == 0) counted_by_ = request->permit.id;
  FetchRequest fetch = RequestFor(*request, pieces);
  if (fetch.long_read) request->node = fetch.node;
  if (request->thread != nullptr) {
    request->id_on_thread = request->thread->StartFetch(std::move(fetch), loop_, done);
  } else {
    request->fetch.emplace(connections_, std::move(fetch), done);
  }
}

// The download and `asking` outlive a fetch on another thread, and what that posts arrives before its result.
FetchRequest Download::RequestFor(const Request& asking, std::span<const Piece> pieces) {
  const Permit& permit = asking.permit;
  FetchRequest request{.node = permit.node,
                       .version = options_.version,
                       .manifest = options_.manifest,
                       .pieces = pieces,
                       .access = options_.access,
                       .deadline = std::min(options_.job.deadline, loop_.Now() + kLongestRequest),
                       .call_bytes = CallBytes(options_.job),
                       .read_id = id_,
                       .counted = permit.id != counted_by_,
                       .long_read = permit.chunk.bytes < options_.job.bytes,
                       .read_bytes = permit.outlook,
                       .max_delay = permit.max_delay,
                       .insist = insist_,
                       .copy = options_.copy,
                       .relay_depth = options_.relay_depth,
                       .accept_expired = options_.accept_expired,
                       .check_at = permit.check_at};
  // A relay passes each part on as it comes. After a chunk has been cut short, every byte that comes is kept.
  request.will_confirm = !options_.keep_residues && !cut_short_ && permit.distance <= kMaxDistanceToConfirm;
  request.on_late = [this, &asking](const Progress& progress) {
    if (asking.thread == nullptr) {
      filling_ = progress.filling;
      if (filling_ && loop_.Now() - progress.last_byte > kLongWait) last_long_wait_ = loop_.Now();
    }
    const Decision decision = job_.OnTick(asking.permit.id, progress);
    if (decision.stalled) {
      loop_.Post(lifetime_.Guard([this] {
        if (!ending_) observer_.OnStalled();
      }));
    }
    return decision;
  };
  if (options_.report_progress) {
    request.on_verified = [this, &asking](uint64_t end) {
      const uint64_t begin = asking.permit.chunk.begin;
      if (asking.thread == nullptr) return NoteVerified(begin, end);
      loop_.Post([this, begin, end] { NoteVerified(begin, end); });
    };
  }
  if (options_.keep_residues)
    request.on_residue = [this](size_t part, uint32_t residue) { observer_.OnResidue(part, residue); };
  return request;
}

void Download::Fetched(Requests::iterator request, const FetchResult& result) {
  const Permit permit = std::move(request->permit);
  if (result.header && result.header->awaits_end() && !request->node.empty())
    expecting_more_[request->node] = request->thread;
  requests_.erase(request);
  TraceRead(options_.access, requests_.empty() ? ReadPhase::kReturning : ReadPhase::kLink);
  if (permit.id == counted_by_ && !FoundTheObject(result)) counted_by_ = 0;
  advanced_ |= result.verified_to > 0;
  filling_ &= result.outcome == FetchResult::kOverdue;
  cut_short_ |= result.outcome != FetchResult::kDone && result.header && result.header->to_be_confirmed();
  // The node looks for itself, since the damage may have been done on the way.
  if (result.outcome == FetchResult::kCorrupt) {
    connections_.Tell(permit.node, wire::RecheckMessage(options_.version, result.failed_part),
                      lifetime_.Guard([this, node = permit.node](wire::Answer answer) {
                        observer_.OnRechecked(node, answer == wire::CORRUPT);
                      }));
  }
  // The observer hears first, so that the sources that it then sets are those for the chunk's rest.
  observer_.OnFetched(permit.node, result);
  if (options_.report_progress)
    NoteVerified(permit.chunk.begin,
                 result.outcome == FetchResult::kDone ? permit.chunk.end : result.verified_to);
  Dispatcher::Orders orders = job_.OnReply(permit.id, ReplyOf(result));
  if (ending_) return EndOnceQuiet();
  if (orders.complete) {
    ending_ = Ending::kComplete;
    return End();
  }
  const bool out_of_sources = orders.out_of_sources;
  has_sources_ &= !out_of_sources;
  Obey(std::move(orders));
  if (out_of_sources && !ending_) observer_.OnOutOfSources();
}

void Download::NoteVerified(uint64_t begin, uint64_t end) {
  if (ending_ || end <= std::max(begin, verified_to_)) return;
  advanced_ = true;
  uint64_t& known_end = verified_beyond_[begin];
  known_end = std::max(known_end, end);
  const uint64_t before = verified_to_;
  while (!verified_beyond_.empty() && verified_beyond_.begin()->first <= verified_to_)
    verified_to_ = std::max(verified_to_, verified_beyond_.extract(verified_beyond_.begin()).mapped());
  if (verified_to_ > before) observer_.OnVerified(verified_to_);
}

void Download::WatchForIdleness(Duration idle) {
  if (!idle_timer_) idle_timer_ = loop_.NewTimer();
  idle_timer_->Set(loop_.Now() + options_.idle_limit, [this, idle = idle + options_.idle_limit] {
    if (std::exchange(advanced_, false)) return WatchForIdleness();
    if (!filling_ || idle >= options_.idle_limit_if_filling) return Stop(Ending::kIdle);
    WatchForIdleness(idle);
  });
}

// This may be called from inside a fetch's callback, so the fetches on this loop are cancelled a moment
// later.
void Download::Stop(Ending ending) {
  if (ending_) return;
  ending_ = ending;
  job_.SetSources({});
  for (const Request& request : requests_) {
    if (request.thread != nullptr) request.thread->CancelFetch(request.id_on_thread);
  }
  loop_.Post(lifetime_.Guard([this] {
    const auto alive = lifetime_.Watch();
    const auto on_this_loop = [](const Request& request) { return request.fetch.has_value(); };
    if (requests_.empty()) return EndOnceQuiet();
    for (Requests::iterator request;
         !alive.expired() && (request = std::ranges::find_if(requests_, on_this_loop)) != requests_.end();)
      request->fetch->Cancel();
  }));
}

void Download::EndOnceQuiet() {
  if (!requests_.empty()) return;
  lifetime_.Renew();  // So that it ends only once.
  End();
}

void Download::End() {
  for (const auto& [node, thread] : expecting_more_) {
    wire::Message message;
    wire::SetVersion(message.mutable_end_read()->mutable_version(), options_.version);
    message.mutable_end_read()->set_read_id(id_);
    thread != nullptr ? thread->Mention(node, std::move(message))
                      : connections_.Mention(node, std::move(message));
  }
  observer_.OnEnd(*ending_);
}

}  // namespace rangewell::transfer
