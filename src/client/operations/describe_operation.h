// Asks every meta server about itself and the nodes, and puts the answers together. Runs on the first I/O
// thread.
#pragma once

#include "client/runtime/context.h"

namespace rangewell::client {

struct Described {
  PoolStatus status;
  std::vector<wire::ReuseFigures> reuse;  // Those of every server.
};

// `name_space` is empty for all.
Result<CapacityPlan> PlanOf(const Described& pool, std::string_view name_space);

class DescribeOperation final : public Operation {
 public:
  // `done` runs on any of the client's threads.
  static void Launch(Context& context, Duration timeout, std::function<void(Result<Described>)> done);

  DescribeOperation(Context& context, Duration timeout, CallPtr<Result<Described>> call)
      : context_(context), timeout_(timeout), call_(std::move(call)) {}

  void Start() override;
  void End(Status status) override { Finish(*call_, std::move(status)); }

 private:
  void AskMembers();
  PoolStatus Combine() const;
  void Answer();

  Context& context_;
  Duration timeout_;
  const CallPtr<Result<Described>> call_;
  wire::PoolMap map_;
  std::vector<std::string> servers_;
  std::vector<std::optional<wire::Description>> descriptions_;  // One for each.
  size_t waiting_ = 0;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
