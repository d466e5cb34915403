#include "client/operations/replica_upload.h"

#include "wire/fields.h"

namespace rangewell::client {

struct ReplicaUpload::Shared {
  std::shared_ptr<PutSource> source;
  std::atomic<uint64_t> sent = 0;
  Helper* helper = nullptr;  // Used only on the helper's I/O thread. Null once it has ended.
};

// Runs the upload on the other I/O thread, and keeps it and its connection until it is told to end.
class ReplicaUpload::Helper final : public Operation {
 public:
  Helper(std::shared_ptr<Shared> shared, transfer::Dispatcher& dispatcher, transfer::UploadRequest request,
         transfer::Upload::Done done)
      : shared_(std::move(shared)),
        dispatcher_(dispatcher),
        request_(std::move(request)),
        done_(std::move(done)) {
    shared_->helper = this;
  }

  void Start() override {
    request_.on_progress = [this, tell = std::move(request_.on_progress)] {
      shared_->sent = upload_->sent();
      if (tell) tell();
    };
    upload_.emplace(io_thread().connections(), dispatcher_, std::move(request_),
                    [this](const wire::Response& response) { std::exchange(done_, nullptr)(response); });
  }

  void End(Status why) override {
    shared_->helper = nullptr;
    if (done_ && !why.ok()) done_(wire::ResponseMessage(wire::BUSY, why.message()).response());
    Finish();
  }

  void Release() { upload_->Release(); }

 private:
  const std::shared_ptr<Shared> shared_;
  transfer::Dispatcher& dispatcher_;
  transfer::UploadRequest request_;
  transfer::Upload::Done done_;
  std::optional<transfer::Upload> upload_;
};

ReplicaUpload::ReplicaUpload(IoThread& home, IoThread& io_thread, transfer::Dispatcher& dispatcher,
                             std::shared_ptr<PutSource> source, transfer::UploadRequest request,
                             transfer::Upload::Done done)
    : node_(request.node), io_thread_(io_thread) {
  if (source->small()) {
    small_.emplace(home.small_uploads(), std::move(request), std::move(done));
    return;
  }
  if (&io_thread == &home) {
    upload_ = std::make_unique<transfer::Upload>(io_thread.connections(), dispatcher, std::move(request),
                                                 std::move(done));
    return;
  }
  lifetime_.emplace();
  const auto at_home = [this, &loop = home.loop()](auto callback) {
    return [&loop, guarded = lifetime_->Guard(std::move(callback))](auto... arguments) {
      loop.Post([guarded, arguments...]() mutable { guarded(arguments...); });
    };
  };
  if (request.on_progress) request.on_progress = at_home(std::move(request.on_progress));
  if (request.on_overdue) request.on_overdue = at_home(std::move(request.on_overdue));
  shared_ = std::make_shared<Shared>();
  shared_->source = std::move(source);
  io_thread.Launch(
      std::make_unique<Helper>(shared_, dispatcher, std::move(request), at_home(std::move(done))));
}

ReplicaUpload::~ReplicaUpload() {
  if (!shared_) return;
  io_thread_.loop().Post([shared = shared_] {
    if (shared->helper != nullptr) shared->helper->End({});
  });
}

void ReplicaUpload::Release() {
  if (small_) return small_->Release();
  if (upload_) return upload_->Release();
  io_thread_.loop().Post([shared = shared_] {
    if (shared->helper != nullptr) shared->helper->Release();
  });
}

uint64_t ReplicaUpload::sent() const {
  return small_ ? small_->sent() : upload_ ? upload_->sent() : shared_->sent.load();
}

}  // namespace rangewell::client
