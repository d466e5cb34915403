#include "transfer/jobs/small_uploads.h"

#include "wire/fields.h"

namespace rangewell::transfer {
namespace {

constexpr size_t kOverheadPerItem = 64;  // Its version, and the tags and lengths of its fields.
// A node charges a larger frame to the token, and may refuse it.
constexpr size_t kMaxBatchBytes = wire::kLargeFrameBytes - kOverheadPerItem;
// For the answer to the batch before. A node that is far or slow is not worth waiting for.
constexpr Duration kLongestHold = 2ms;

}  // namespace

struct SmallUploads::Batch : std::enable_shared_from_this<Batch> {
  explicit Batch(SmallUploads& owner) : owner(owner) {}
  ~Batch() {
    LeaveLine();
    if (upload && !withdraw) upload->Release();
  }

  void LeaveLine() {
    if (line) owner.Ended(*std::exchange(line, std::nullopt));
  }

  // A callback may destroy any of the members.
  void Overdue() {
    const auto self = shared_from_this();
    for (SmallUpload* const& member : members) {
      if (member != nullptr && member->request_.on_overdue)
        std::exchange(member->request_.on_overdue, nullptr)();
    }
  }

  void Answered(const wire::Response& response) {
    const auto self = shared_from_this();
    LeaveLine();
    wire::Response own;
    for (uint32_t item = 0; item < members.size(); ++item) {
      if (members[item] != nullptr && members[item]->request_.on_progress)
        members[item]->request_.on_progress();
      if (members[item] == nullptr) continue;
      const auto refusal = std::ranges::find(response.refusals(), item, &wire::Response::Refusal::item);
      const bool refused = refusal != response.refusals().end();
      own.set_answer(refused ? refusal->answer() : response.answer());
      own.set_reason(refused ? refusal->reason() : response.reason());
      members[item]->withdraw_ = !refused;
      std::exchange(members[item]->done_, nullptr)(own);
    }
  }

  SmallUploads& owner;
  std::optional<Lines::iterator> line;  // While it is unanswered.
  std::vector<SmallUpload*> members;    // In the order of the message. Null for those that have gone.
  size_t bytes = 0;
  Duration idle_timeout{};  // These two are the same for all members.
  bool waits_for_credit = false;
  bool withdraw = false;  // The node may have a replica that nobody will commit.
  std::string frame;
  ConstBuffer data;  // The frame.
  std::optional<Upload> upload;
};

void SmallUploads::Add(SmallUpload& upload) {
  const UploadRequest& request = upload.request_;
  const size_t bytes =
      kOverheadPerItem + request.key.size() + request.size + request.manifest->Finish()->bytes().size();
  const auto line = lines_.try_emplace(request.node).first;
  std::shared_ptr<Batch>& batch = line->second.unsent;
  if (batch &&
      (batch->members.size() == kMaxSmallWrites || batch->bytes + bytes > kMaxBatchBytes ||
       batch->idle_timeout != request.idle_timeout || batch->waits_for_credit != request.waits_for_credit))
    Send(line);
  if (!batch) {
    static const auto hold = atoi(getenv("HOLD") ?: "2") * 1ms;  // TRIAL
    SendAt(line, pool_.loop().Now() + (line->second.unanswered > 0 ? hold : 0s));
    batch = std::make_shared<Batch>(*this);
    batch->idle_timeout = request.idle_timeout;
    batch->waits_for_credit = request.waits_for_credit;
  }
  batch->members.push_back(&upload);
  batch->bytes += bytes;
  upload.batch_ = batch;
}

// Only this timer ends a line, so nothing that is under way loses its line.
void SmallUploads::SendAt(Lines::iterator line, Time when) {
  if (!line->second.timer) line->second.timer = pool_.loop().NewTimer();
  line->second.timer->Set(when, [this, line] {
    if (line->second.unsent) Send(line);
    if (line->second.unanswered == 0) lines_.erase(line);
  });
}

void SmallUploads::Ended(Lines::iterator line) {
  if (--line->second.unanswered == 0) SendAt(line, pool_.loop().Now());
}

void SmallUploads::Send(Lines::iterator line) {
  const std::shared_ptr<Batch> unsent = std::move(line->second.unsent);
  Batch& batch = *unsent;
  std::erase(batch.members, nullptr);
  if (batch.members.empty()) return;
  const Time now = pool_.loop().Now();
  Time deadline = now;
  wire::SmallWrites& writes = *message_.mutable_small_writes();
  writes.Clear();
  for (const SmallUpload* member : batch.members) {
    const UploadRequest& request = member->request_;
    wire::SmallWrites::Item& item = *writes.add_items();
    item.set_key(request.key);
    wire::SetVersion(item.mutable_version(), request.version);
    item.set_time_left_us(wire::ToMicros(request.deadline - now));
    item.set_manifest(request.manifest->Finish()->bytes());
    if (request.size > 0)
      item.mutable_data()->assign(reinterpret_cast<const char*>(request.data[0].data()), request.size);
    deadline = std::max(deadline, request.deadline);
  }
  batch.frame = wire::FrameOf(message_);
  batch.data = std::as_bytes(std::span(batch.frame));
  batch.withdraw = false;
  batch.line = line;
  ++line->second.unanswered;
  batch.upload.emplace(pool_, dispatcher_,
                       UploadRequest{.node = line->first,
                                     .data = {&batch.data, 1},
                                     .size = batch.data.size(),
                                     .deadline = deadline,
                                     .idle_timeout = batch.idle_timeout,
                                     .waits_for_credit = batch.waits_for_credit,
                                     .on_overdue = [&batch] { batch.Overdue(); }},
                       [&batch](const wire::Response& response) { batch.Answered(response); });
}

SmallUpload::SmallUpload(SmallUploads& batches, UploadRequest request, Upload::Done done)
    : request_(std::move(request)), done_(std::move(done)) {
  batches.Add(*this);
}

SmallUpload::~SmallUpload() {
  *std::ranges::find(batch_->members, this) = nullptr;
  batch_->withdraw |= withdraw_;
}

uint64_t SmallUpload::sent() const {
  return batch_->upload && batch_->upload->sent() > 0 ? request_.size : 0;
}

}  // namespace rangewell::transfer
