// Tells a node to drain, and then watches it empty. The shards' owners do the moving, so a drain goes on if
// this call ends early. Runs on the first I/O thread.
#pragma once

#include "base/lifetime.h"
#include "client/runtime/context.h"

namespace rangewell::client {

class DrainOperation final : public Operation {
 public:
  // With `cancel`, it puts a draining node back in service instead.
  DrainOperation(Context& context, std::string node, bool cancel, DrainOptions options, CallPtr<Status> call)
      : context_(context),
        node_(std::move(node)),
        cancel_(cancel),
        options_(std::move(options)),
        call_(std::move(call)) {}

  void Start() override;
  void End(Status status) override { Finish(*call_, std::move(status)); }

 private:
  void Look();
  void LookSoon();
  void Saw(const PoolStatus& pool);
  void BeginIfOthersAnswer(const PoolStatus& pool, const NodeStatus& node);
  void Withdraw(const PoolStatus& pool, const NodeStatus& node);
  void Tell(const PoolStatus& pool, const NodeStatus& node, uint64_t order, bool cancel);
  void Follow(const PoolStatus& pool, const NodeStatus& node);
  void EndIfItLasts(Status obstacle, Duration longer = 0s);

  Context& context_;
  const std::string node_;
  const bool cancel_;
  const DrainOptions options_;
  const CallPtr<Status> call_;

  uint64_t order_ = 0;
  uint64_t followed_ = 0;              // The node's last order, when it was last told.
  bool begins_drain_ = false;          // The node was not draining when it was last told.
  std::optional<uint64_t> withdrawn_;  // An earlier order of this call, which is to be undone.
  std::optional<NodeStatus> obeyed_;   // The first report that showed the order.
  DrainProgress progress_;
  Time obstructed_since_ = kNever;
  static constexpr Duration kShortestPause = 10ms;
  Duration pause_ = kShortestPause;
  std::unique_ptr<io::Timer> look_timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
