#include "client/operations/put_operation.h"

#include "base/ids.h"
#include "base/limits.h"
#include "wire/fields.h"

namespace rangewell::client {
namespace {

constexpr Duration kFirstIdleTimeout = 500ms;  // Longer than TCP's first retransmission timeout.
constexpr int kMaxIdleDoublings = 4;
// When there is no other node to turn to, those that failed are tried this many times more.
constexpr int kMaxSecondChances = 5;
// Each node that refuses costs two round trips, so trying them all would make "busy" slow in a large or
// loaded pool. The search for room ends when this many nodes more than the replicas have refused, and it has
// taken so long.
constexpr size_t kSpareRefusals = 2;
constexpr Duration kSeekRoomFor = 50ms;
constexpr size_t kMaxSlowAvoided = 16;
constexpr int kMaxReplacements = 2;
// Sending this much takes a thread many times as long as waking another does.
constexpr uint64_t kWorthAnotherThread = 2 * kMiB;
constexpr Duration kWithdrawalTimeout = 2s;
constexpr Duration kAwaitRecheckFor =
    kHeartbeatInterval * 3 / 2;  // Each of the node's heartbeats leads to one.

}  // namespace

PutOperation::PutOperation(Context& context, std::string key, std::vector<ConstBuffer> data, uint64_t size,
                           PutOptions options, const CallPtr<Result<bool>>& call,
                           std::shared_ptr<Call> data_access, std::optional<Admission::Ticket> ticket)
    : ChangeOperation(context, std::move(key), call),
      source_(std::make_shared<PutSource>(std::move(data), size, std::move(options.attributes),
                                          std::move(data_access))),
      deadline_(call->deadline()),
      ticket_(ticket),
      size_(size),
      options_(std::move(options)) {}

PutOperation::~PutOperation() {
  const Time now = loop().Now();
  if (ticket_) context_.put_admission.Finished(*ticket_, /*served=*/now < deadline_, now);
}

void PutOperation::Begin() {
  replicas_.clear();
  version_ = NewVersion(key_, {loop().Random(), loop().Random()});
  Place();
}

void PutOperation::Place() {
  placing_ = true;
  wire::Message call;
  wire::Place& place = *call.mutable_place();
  place.set_key(key_);
  place.set_size(size_);
  if (doubt_) wire::SetVersion(place.mutable_in_doubt(), doubt_->version);
  place.set_replicas(replicas_.empty() ? options_.replicas : static_cast<uint32_t>(replica_count_));
  for (const std::string& node : failed_nodes_) place.add_avoid(node);
  std::vector<std::string> replaced;
  for (const Replica& replica : replicas_) {
    const std::string& node = replica.upload->node();
    replica.overdue && !replica.sealed ? replaced.push_back(node) : place.add_keep(node);
  }
  std::vector<std::string> slow = replaced;
  if (choosy_)
    std::ranges::copy(context_.dispatcher.DistrustedPeers(kMaxSlowAvoided, loop().Now()),
                      std::back_inserter(slow));
  for (const std::string& node : slow) place.add_avoid(node);
  const size_t kept = place.keep_size();
  AskOwner(std::move(call),
           [this, kept, replaced, avoided_slow = !slow.empty()](const wire::Response& response, bool) {
             if (response.answer() == wire::OK) {
               replica_count_ = kept + response.nodes_size();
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

void PutOperation::Replace(const std::vector<std::string>& overdue, const wire::Response& response) {
  std::erase_if(replicas_, [&](const Replica& replica) {
    if (std::ranges::count(overdue, replica.upload->node()) == 0) return false;
    if (!replica.sealed) context_.tallies.Add(&Counters::bytes_sent, replica.upload->sent());
    // A second node that is slow shows that the trouble is more likely at this end.
    if (++replacements_ >= kMaxReplacements) SettleForSlowNodes();
    return true;
  });
  Placed(response);
}

void PutOperation::SettleForSlowNodes() {
  choosy_ = false;
  if (!look_again_) look_again_ = loop().NewTimer();
  look_again_->Set(loop().Now() + kFirstIdleTimeout, [this] { LookAgain(); });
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
  // The node may have been mended just before this put began.
  if (response.rechecking()) {
    rechecking_since_ = std::min(rechecking_since_, loop().Now());
    if (loop().Now() < rechecking_since_ + kAwaitRecheckFor)
      return Pause(response.reason(), [this] { Place(); });
  }
  bool too_few = response.answer() == wire::UNAVAILABLE || response.answer() == wire::INVALID;
  if (too_few && !failed_nodes_.empty()) {
    if (second_chances_++ == kMaxSecondChances) return RetryOrFail(last_failure_, [this] { Place(); });
    failed_nodes_.clear();
    return Pause(last_failure_.reason(), [this] { Place(); });
  }
  if (response.answer() != wire::OK) return RetryOrFail(response, [this] { Place(); });
  if (doubt_ && response.has_version()) {
    doubt_->stored = true;
    version_ = doubt_->version;
  } else if (doubt_ && response.aborted()) {
    doubt_.reset();
  } else if (doubt_) {
    return ClearDoubt();
  }
  placing_ = false;
  for (int i = 0; i < std::min(response.nodes_size(), response.incarnations_size()); ++i)
    StartUpload(response.nodes(i), response.incarnations(i));
  Proceed();
}

IoThread& PutOperation::IoThreadForUpload() const {
  if (replicas_.size() == 1 || size_ < kWorthAnotherThread) return io_thread();
  IoThread& idlest = context_.IdlestIoThread();
  return idlest.load() == 0 ? idlest : io_thread();
}

void PutOperation::StartUpload(const std::string& node, uint64_t incarnation) {
  transfer::UploadRequest request{
      .node = node,
      .key = key_,
      .version = version_,
      .data = source_->data,
      .size = size_,
      .manifest = &source_->manifest,
      .data_access = source_->access.get(),
      .deadline = deadline_,
      .idle_timeout = kFirstIdleTimeout * (1 << std::min(silences_, kMaxIdleDoublings)),
      .waits_for_credit = !last_failure_.reason().empty()};
  if (options_.on_progress) request.on_progress = [this] { ReportProgress(); };
  auto replica = replicas_.emplace(replicas_.end());
  replica->incarnation = incarnation;
  request.on_overdue = [this, replica] {
    replica->overdue = choosy_;
    Proceed();
  };
  replica->upload = std::make_unique<ReplicaUpload>(
      io_thread(), IoThreadForUpload(), context_.dispatcher, source_, std::move(request),
      [this, replica](wire::Answer answer, const std::string& reason) { Uploaded(replica, answer, reason); });
}

void PutOperation::Uploaded(std::list<Replica>::iterator replica, wire::Answer answer,
                            const std::string& reason) {
  context_.tallies.Add(&Counters::bytes_sent, replica->upload->sent());
  if (answer == wire::OK) {
    replica->sealed = true;
    return Proceed();
  }
  // A lack of credit is no fault of the node's.
  if (answer != wire::RETRY) failed_nodes_.push_back(replica->upload->node());
  // A node's first silence may be just a connection that died while idle, so it is never the last chance.
  if (answer == wire::UNAVAILABLE) {
    ++silences_;
    if (silent_nodes_.insert(failed_nodes_.back()).second) --second_chances_;
  }
  last_failure_.set_answer(answer == wire::RETRY ? wire::UNAVAILABLE : answer);
  last_failure_.set_reason("the node " + replica->upload->node() + " did not take its replica: " + reason);
  replicas_.erase(replica);
  if (answer == wire::DENIED) return End({Code::kDenied, last_failure_.reason()});
  if (answer == wire::BUSY && SoughtRoomEnough()) return RetryOrFail(last_failure_, nullptr);
  Proceed();
}

bool PutOperation::SoughtRoomEnough() {
  first_refused_ = std::min(first_refused_, loop().Now());
  return ++refusals_ >= replica_count_ + kSpareRefusals && loop().Now() - first_refused_ >= kSeekRoomFor;
}

void PutOperation::Proceed() {
  if (placing_) return;
  const auto overdue = [](const Replica& replica) { return replica.overdue && !replica.sealed; };
  if (replicas_.size() < replica_count_ || std::ranges::any_of(replicas_, overdue)) return Place();
  if (std::ranges::all_of(replicas_, [](const Replica& replica) { return replica.sealed; })) Commit();
}

void PutOperation::Commit() {
  wire::Message call;
  wire::Commit& commit = *call.mutable_commit();
  commit.set_key(key_);
  wire::SetVersion(commit.mutable_version(), version_);
  commit.set_manifest(source_->manifest.Finish()->bytes());
  commit.set_exact_replicas(options_.replicas != 0);
  commit.set_completes(doubt_.has_value());
  for (const Replica& replica : replicas_) {
    commit.add_holders(replica.upload->node());
    commit.add_incarnations(replica.incarnation);
  }
  AskOwner(std::move(call),
           [this](const wire::Response& response, bool heard) { Committed(response, heard); });
}

void PutOperation::Committed(const wire::Response& response, bool heard) {
  bool stored = response.answer() == wire::OK;
  const bool aborted = response.answer() == wire::MISS;
  const bool incomplete =
      response.answer() == wire::EXISTS && wire::VersionOf(response.version()) == version_;
  may_have_stored_ |= !heard || incomplete;
  if (!doubt_ && (!heard || incomplete)) doubt_.emplace(version_, std::exchange(replicas_, {}));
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
  if (!doubt_ || wire::VersionOf(response.version()) != doubt_->version) {
    // False would promise that nothing changed, but an attempt may have been stored, read and removed since.
    return End({Code::kUnavailable, "another put holds the key now, and this one may have held it before"});
  }
  if (response.complete()) {
    context_.tallies.Add(&Counters::puts);
    return Conclude(true);
  }
  Pause("it was stored, but not all its replicas are complete", [this] { Begin(); });
}

// The key is empty, but the attempt in doubt may have been stored, read and removed. Storing the bytes again
// would then undo the remove. So the put goes on only if every holder shows that it was never published.
void PutOperation::ClearDoubt() {
  if (doubt_->stored)
    return End({Code::kUnavailable, "it was stored, and then removed or evicted before it was complete"});
  wire::Message question;
  question.mutable_withdraw()->set_key(key_);
  wire::SetVersion(question.mutable_withdraw()->mutable_version(), doubt_->version);
  auto answered = [this](const wire::Response* response) {
    if (response == nullptr || response->answer() != wire::OK) {
      return End({Code::kUnavailable, "a server failed during the put, and the key is empty: put it again"});
    }
    if (++doubt_->withdrawn < doubt_->holders.size()) return;
    doubt_.reset();
    Place();
  };
  for (const Replica& holder : doubt_->holders) {
    doubt_->withdrawals.push_back(std::make_unique<transfer::NodeRequest>(
        io_thread().connections(), holder.upload->node(), question, kWithdrawalTimeout, answered));
  }
}

void PutOperation::ReportProgress() {
  uint64_t least = size_;
  for (const Replica& replica : replicas_) least = std::min(least, replica.upload->sent());
  if (least > reported_) options_.on_progress(reported_ = least);
}

}  // namespace rangewell::client
