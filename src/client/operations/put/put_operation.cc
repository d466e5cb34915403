#include "client/operations/put/put_operation.h"

#include "base/ids.h"
#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::client {
namespace {

constexpr size_t kMaxSlowAvoided = 16;
// Sending this much takes a thread many times as long as waking another does.
constexpr uint64_t kWorthAnotherThread = 2 * kMiB;

// The earliest that the owner's clock can have shown at `then`, given that it showed `stamp` before `now`. It
// may run a tenth faster than ours.
Stamp Backdated(Stamp stamp, std::chrono::system_clock::time_point then, Duration now) {
  const Duration age = now - std::clamp<Duration>(then.time_since_epoch(), 0s, now);
  return {stamp.epoch, stamp.time - (age + age / 10).count()};
}

}  // namespace

PutOperation::PutOperation(Context& context, std::string key, std::vector<ConstBuffer> data, uint64_t size,
                           PutOptions options, AsOf as_of, const CallPtr<Result<bool>>& call,
                           std::shared_ptr<Call> data_access, std::optional<Admission::Ticket> ticket)
    : ChangeOperation(context, std::move(key), call),
      source_(std::make_shared<PutSource>(std::move(data), size, std::move(options.attributes),
                                          std::move(data_access))),
      deadline_(call->deadline()),
      ticket_(ticket),
      options_(std::move(options)),
      as_of_(as_of) {}

PutOperation::~PutOperation() {
  const Time now = loop().Now();
  if (ticket_) context_.admission.Finished(*ticket_, /*served=*/now < deadline_, now);
}

void PutOperation::Begin() {
  replicas_.clear();
  uploads_begun_.clear();
  version_ = NewVersion(key_, {loop().Random(), loop().Random()});
  Place();
}

void PutOperation::Place() {
  placing_ = true;
  wire::Message call;
  wire::Place& place = *call.mutable_place();
  place.set_key(key_);
  place.set_size(source_->size());
  place.set_wants_stamp(as_of_.has_value());
  if (doubt_) wire::SetVersion(place.mutable_in_doubt(), doubt_->version());
  place.set_replicas(replicas_.empty() ? options_.replicas : static_cast<uint32_t>(replica_count_));
  for (const std::string& node : retries_.failed_nodes()) place.add_avoid(node);
  std::vector<std::string> replaced;
  for (const Replica& replica : replicas_) {
    const std::string& node = replica.upload->node();
    replica.overdue && !replica.sealed ? replaced.push_back(node) : place.add_keep(node);
  }
  std::vector<std::string> slow = replaced;
  if (retries_.avoids_slow_nodes())
    std::ranges::copy(context_.dispatcher.DistrustedPeers(kMaxSlowAvoided, loop().Now()),
                      std::back_inserter(slow));
  for (const std::string& node : slow) place.add_avoid(node);
  const size_t kept = place.keep_size();
  AskOwner(std::move(call),
           [this, kept, replaced, avoided_slow = !slow.empty()](const wire::Response& response, bool heard) {
             NoteOwnersAnswer(response, heard);
             if (response.answer() == wire::OK) {
               replica_count_ = kept + response.nodes_size();
               if (as_of_ && response.has_found_at())
                 as_of_stamp_ = Backdated(wire::StampOf(response.found_at()), *as_of_, loop().UnixTime());
               return Replace(replaced, response);
             }
             if (!avoided_slow || response.answer() == wire::EXISTS) return Placed(response);
             // A slow node is better than none, and better than waiting for an owner that is away.
             placing_ = false;
             SettleForSlowNodes();
             for (Replica& replica : replicas_) replica.overdue = false;
             replicas_.empty() ? Place() : Proceed();
           });
}

// A put that waits for a fault to end is in no queue, and its wait must not have later ones refused.
void PutOperation::NoteOwnersAnswer(const wire::Response& response, bool heard) {
  if (!heard) retries_.OwnerWasSilent(loop().Now());
  if (!ticket_ || (heard && response.answer() != wire::RETRY)) return;
  context_.admission.Withdraw(*ticket_, loop().Now());
  ticket_.reset();
}

void PutOperation::Replace(const std::vector<std::string>& overdue, const wire::Response& response) {
  std::erase_if(replicas_, [&](const Replica& replica) {
    if (std::ranges::count(overdue, replica.upload->node()) == 0) return false;
    if (!replica.sealed) context_.tallies.Add(&Counters::bytes_sent, replica.upload->sent());
    if (retries_.ReplacedEnough()) SettleForSlowNodes();
    return true;
  });
  Placed(response);
}

void PutOperation::SettleForSlowNodes() {
  retries_.SettleForSlowNodes();
  if (!look_again_) look_again_ = loop().NewTimer();
  look_again_->Set(loop().Now() + PutRetries::kFirstIdleTimeout, [this] { LookAgain(); });
}

// Uploads take turns at a node that is distrusted, and each would sit out its silence. One that has sent
// nothing yet loses nothing by moving, so it keeps asking for another node.
void PutOperation::LookAgain() {
  SettleForSlowNodes();
  if (placing_) return;
  const std::vector<std::string> slow = context_.dispatcher.DistrustedPeers(kMaxSlowAvoided, loop().Now());
  bool moving = false;
  for (Replica& replica : replicas_) {
    const bool waiting = !replica.sealed && replica.upload->sent() == 0;
    if (waiting && std::ranges::count(slow, replica.upload->node()) > 0) moving = replica.overdue = true;
  }
  if (moving) Proceed();
}

void PutOperation::Placed(const wire::Response& response) {
  if (response.answer() == wire::EXISTS) return Exists(response);
  if (response.rechecking() && retries_.AwaitsRecheck(loop().Now()))
    return Pause(response.reason(), [this] { Place(); });
  if (response.answer() == wire::UNAVAILABLE && retries_.failed_nodes().empty() &&
      retries_.NodesMayBeReturning(loop().Now()))
    return Pause(response.reason(), [this] { Place(); });
  const bool too_few = response.answer() == wire::UNAVAILABLE || response.answer() == wire::INVALID;
  if (too_few && !retries_.failed_nodes().empty()) {
    const wire::Response failure = retries_.LastFailure();
    if (retries_.GiveSecondChance()) return Pause(failure.reason(), [this] { Place(); });
    if (failure.answer() == wire::BUSY && making_good()) return AwaitRoom();
    return RetryOrFail(failure, [this] { Place(); });
  }
  if (response.answer() != wire::OK) return RetryOrFail(response, [this] { Place(); });
  if (doubt_ && response.has_version()) {
    doubt_->NoteStored();
    version_ = doubt_->version();
  } else if (doubt_ && response.aborted()) {
    doubt_.reset();
  } else if (doubt_) {
    return ClearDoubt();
  }
  if (!source_->Prepare(loop())) return;  // The operation is about to be abandoned.
  placing_ = false;
  for (int i = 0; i < std::min(response.nodes_size(), response.incarnations_size()); ++i)
    StartUpload(response.nodes(i), response.incarnations(i));
  Proceed();
}

IoThread& PutOperation::IoThreadForUpload() const {
  if (replicas_.size() == 1 || source_->size() < kWorthAnotherThread) return io_thread();
  IoThread& idlest = context_.IdlestIoThread();
  return idlest.load() == 0 ? idlest : io_thread();
}

void PutOperation::StartUpload(const std::string& node, uint64_t incarnation) {
  transfer::UploadRequest request{.node = node,
                                  .key = key_,
                                  .version = version_,
                                  .data = source_->data(),
                                  .size = source_->size(),
                                  .manifest = &source_->manifest(),
                                  .data_access = source_->access(),
                                  .deadline = deadline_,
                                  .idle_timeout = retries_.idle_timeout(),
                                  .waits_for_credit = retries_.any_failed()};
  if (options_.on_progress) request.on_progress = [this] { ReportProgress(); };
  uploads_begun_.push_back(StableHash(node));
  auto replica = replicas_.emplace(replicas_.end());
  replica->incarnation = incarnation;
  request.on_overdue = [this, replica] {
    replica->overdue = retries_.avoids_slow_nodes();
    Proceed();
  };
  replica->upload = std::make_unique<ReplicaUpload>(
      io_thread(), IoThreadForUpload(), context_.dispatcher, source_, std::move(request),
      [this, replica](const wire::Response& response) { Uploaded(replica, response); });
}

void PutOperation::Uploaded(std::list<Replica>::iterator replica, const wire::Response& response) {
  context_.tallies.Add(&Counters::bytes_sent, replica->upload->sent());
  const wire::Answer answer = response.answer();
  if (answer == wire::OK) {
    replica->sealed = true;
    return Proceed();
  }
  retries_.UploadFailed(replica->upload->node(), response);
  replicas_.erase(replica);
  const bool no_room = answer == wire::BUSY && retries_.SoughtRoomEnough(replica_count_, loop().Now());
  if (no_room && !making_good()) return RetryOrFail(retries_.LastFailure(), nullptr);
  if (no_room && !placing_) return AwaitRoom();
  Proceed();
}

// A put that has taken effect can no longer end as busy. It holds no memory while it waits, since the puts
// that have the room may be waiting too.
void PutOperation::AwaitRoom() {
  placing_ = true;
  replicas_.clear();
  Pause(std::exchange(retries_, {}).LastFailure().reason(), [this] { Begin(); });
}

void PutOperation::Proceed() {
  if (placing_) return;
  const auto overdue = [](const Replica& replica) { return replica.overdue && !replica.sealed; };
  if (replicas_.size() < replica_count_ || std::ranges::any_of(replicas_, overdue)) return Place();
  if (std::ranges::all_of(replicas_, [](const Replica& replica) { return replica.sealed; })) Commit();
}

void PutOperation::Commit() {
  if (as_of_ && !as_of_stamp_)
    return End({Code::kInvalid, "the pool cannot tell whether this was erased: upgrade its meta servers"});
  wire::Message call;
  wire::Commit& commit = *call.mutable_commit();
  commit.set_key(key_);
  wire::SetVersion(commit.mutable_version(), version_);
  commit.set_manifest(source_->manifest().Finish()->bytes());
  commit.set_exact_replicas(options_.replicas != 0);
  commit.set_completes(doubt_.has_value());
  if (options_.ttl) commit.set_ttl_ms(std::chrono::ceil<std::chrono::milliseconds>(*options_.ttl).count());
  if (as_of_stamp_) wire::SetStamp(commit.mutable_as_of(), *as_of_stamp_);
  for (const Replica& replica : replicas_) {
    commit.add_holders(replica.upload->node());
    commit.add_incarnations(replica.incarnation);
  }
  AskOwner(std::move(call),
           [this](const wire::Response& response, bool heard) { Committed(response, heard); });
}

void PutOperation::Committed(const wire::Response& response, bool heard) {
  NoteOwnersAnswer(response, heard);
  bool stored = response.answer() == wire::OK;
  const bool aborted = response.answer() == wire::MISS;
  const bool incomplete =
      response.answer() == wire::EXISTS && wire::VersionOf(response.version()) == version_;
  may_have_stored_ |= !heard || incomplete;
  if (!doubt_ && (!heard || incomplete)) BeginDoubt();
  for (Replica& replica : replicas_) {
    if (stored) replica.upload->Release();
  }
  replicas_.clear();
  if (stored) {
    context_.tallies.Add(&Counters::puts);
    context_.resolver.cache().Forget(key_);
    return Conclude(true);
  }
  if (response.answer() == wire::EXISTS) return Exists(response);
  if (heard && !aborted) return RetryOrFail(response, [this] { Begin(); });
  Pause(response.reason(), [this] { Begin(); });
}

void PutOperation::Exists(const wire::Response& response) {
  if (!in_doubt()) return Conclude(false);
  if (!doubt_ || wire::VersionOf(response.version()) != doubt_->version()) {
    // False would promise that nothing changed, but an attempt may have been stored, read and removed since.
    return End({Code::kUnavailable, "another put holds the key now, and this one may have held it before"});
  }
  if (response.complete()) {
    context_.tallies.Add(&Counters::puts);
    return Conclude(true);
  }
  Pause("it was stored, but not all its replicas are complete", [this] { Begin(); });
}

void PutOperation::BeginDoubt() {
  std::vector<std::unique_ptr<ReplicaUpload>> holders;
  for (Replica& replica : std::exchange(replicas_, {})) holders.push_back(std::move(replica.upload));
  const bool written_once = std::ranges::all_of(holders, [&](const auto& holder) {
    return std::ranges::count(uploads_begun_, StableHash(holder->node())) == 1;
  });
  doubt_.emplace(version_, std::move(holders), written_once);
}

void PutOperation::ClearDoubt() {
  doubt_->Clear(io_thread().connections(), key_, [this](Status proof) {
    if (!proof.ok() && doubt_->undecided())
      return Pause("its nodes have not heard from the key's new owner", [this] { Place(); });
    if (!proof.ok()) return End(std::move(proof));
    doubt_.reset();
    Place();
  });
}

void PutOperation::ReportProgress() {
  uint64_t least = source_->size();
  for (const Replica& replica : replicas_) least = std::min(least, replica.upload->sent());
  if (least > reported_) options_.on_progress(reported_ = least);
}

}  // namespace rangewell::client
