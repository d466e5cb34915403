// Opens a view: resolve the key, and ask each holder on this host in turn.
#pragma once

#include "client/runtime/context.h"

namespace rangewell::client {

// The runs of `ranges`, with those that touch joined. Refuses them unless they ascend and do not overlap.
Result<std::vector<Extent>> PlanView(const std::vector<Range>& ranges);

class ViewOperation final : public Operation {
 public:
  ViewOperation(Context& context, std::string key, std::vector<Extent> extents, ViewOptions options,
                Time began, CallPtr<Result<View>> call);

  void Start() override;
  void End(Status status) override { Finish(*call_, std::move(status)); }
  Time CheckProgress() override;

 private:
  void Resolve(bool certain = false);  // As in Resolver::Request.
  void Resolved(PlacementPtr placement, bool fresh, bool certain = false);
  Resolver::Request LookupRequest(std::function<void(Result<PlacementPtr>)> done, bool certain = false);
  void AskNextHolder();
  void Fetched(const std::string& node, Result<View> view);

  Context& context_;
  const std::string key_;
  const std::vector<Extent> extents_;
  const ViewOptions options_;
  const Time began_;
  const CallPtr<Result<View>> call_;

  OpenViews::Place place_;
  PlacementPtr placement_;
  bool fresh_ = false;     // It was looked up after the call began.
  bool checking_ = false;  // Whether the node that was asked is known to be down.
  size_t next_source_ = 0;
  Status failure_;  // Of the last holder that was asked.
  std::unique_ptr<transfer::ViewFetch> fetch_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
