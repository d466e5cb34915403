#include "transfer/jobs/small_uploads.h"

#include "wire/fields.h"

namespace rangewell::transfer {
namespace {

constexpr size_t kOverheadPerItem = 64;  // Its version, and the tags and lengths of its fields.
// A node charges a larger frame to the token, and may refuse it.
constexpr size_t kMaxBatchBytes = wire::kLargeFrameBytes - kOverheadPerItem;

}  // namespace

struct SmallUploads::Batch : std::enable_shared_from_this<Batch> {
  ~Batch() {
    if (upload && !withdraw) upload->Release();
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
    wire::Response own;
    for (uint32_t item = 0; item < members.size(); ++item) {
      if (members[item] != nullptr && members[item]->request_.on_progress) members[item]->request_.on_progress();
      if (members[item] == nullptr) continue;
      const auto refusal = std::ranges::find(response.refusals(), item, &wire::Response::Refusal::item);
      const bool refused = refusal != response.refusals().end();
      own.set_answer(refused ? refusal->answer() : response.answer());
      own.set_reason(refused ? refusal->reason() : response.reason());
      members[item]->withdraw_ = !refused;
      std::exchange(members[item]->done_, nullptr)(own);
    }
  }

  std::vector<SmallUpload*> members;  // In the order of the message. Null for those that have gone.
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
  std::shared_ptr<Batch>& batch = unsent_[request.node];
  if (batch && (batch->members.size() == kMaxSmallWrites || batch->bytes + bytes > kMaxBatchBytes ||
                batch->idle_timeout != request.idle_timeout ||
                batch->waits_for_credit != request.waits_for_credit))
    Send(*std::exchange(batch, nullptr));
  if (!batch) {
    batch = std::make_shared<Batch>();
    batch->idle_timeout = request.idle_timeout;
    batch->waits_for_credit = request.waits_for_credit;
  }
  batch->members.push_back(&upload);
  batch->bytes += bytes;
  upload.batch_ = batch;
  if (timer_->pending()) return;
  timer_->Set(pool_.loop().Now(), [this] {
    for (const auto& [node, unsent] : std::exchange(unsent_, {})) Send(*unsent);
  });
}

void SmallUploads::Send(Batch& batch) {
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
  batch.upload.emplace(pool_, dispatcher_,
                       UploadRequest{.node = batch.members.front()->request_.node,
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

uint64_t SmallUpload::sent() const { return batch_->upload && batch_->upload->sent() > 0 ? request_.size : 0; }

}  // namespace rangewell::transfer
