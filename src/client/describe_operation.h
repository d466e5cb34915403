// Asks every meta server about itself and the nodes, and puts the answers together. Runs on the first lane.
#pragma once

#include "client/context.h"

namespace rangewell::client {

class DescribeOperation final : public Operation {
 public:
  DescribeOperation(Context& context, Duration timeout, std::function<void(Result<PoolStatus>)> done)
      : context_(context), timeout_(timeout), done_(std::move(done)) {}

  void Start() override;
  void End(Status status) override { Finish(done_, Result<PoolStatus>(std::move(status))); }

 private:
  void AskMembers();
  PoolStatus Combine() const;

  Context& context_;
  Duration timeout_;
  std::function<void(Result<PoolStatus>)> done_;
  wire::PoolMap map_;
  std::vector<std::optional<wire::Description>> descriptions_;  // One for each member.
  size_t waiting_ = 0;
};

}  // namespace rangewell::client
