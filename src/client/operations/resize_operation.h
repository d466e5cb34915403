// Takes a node to another size, a step at a time. See wire::Resize. It runs on the first I/O thread.
#pragma once

#include "client/operations/object_calls.h"
#include "transfer/jobs/node_request.h"

namespace rangewell::client {

class ResizeOperation final : public Operation {
 public:
  ResizeOperation(Context& context, std::string node, uint64_t memory, CallPtr<Result<ResizeReport>> call)
      : context_(context), node_(std::move(node)), call_(std::move(call)) {
    request_.set_bytes(memory);
  }

  void Start() override;
  void End(Status status) override { Finish(*call_, std::move(status)); }

 private:
  // The ways to make room, from the one that costs least.
  enum class Pass { kMoveLastCopies, kMoveOthers, kShed, kEvict };

  void FindNode();
  void Found(const PoolStatus& pool);
  void Step(Duration delay);
  void Stepped(const wire::Response* response);
  void Move(const wire::ResizeStep& step);
  void KeepItShrinking();
  void NextPass();
  void NoteObstacle(const std::string& obstacle);
  std::string SoFar() const;

  Context& context_;
  const std::string node_;
  const CallPtr<Result<ResizeReport>> call_;
  wire::Resize request_;
  Pass pass_ = Pass::kMoveLastCopies;
  uint64_t moved_before_ = 0;  // When the passes that move last began.
  Time last_heard_;
  ResizeReport report_;
  Status failure_;  // Of a move.
  std::unique_ptr<io::Timer> timer_;
  std::optional<transfer::NodeRequest> step_;
  std::optional<ObjectCalls> moves_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
