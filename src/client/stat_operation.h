// Looks up several keys in one round trip, and gives each its own result.
#pragma once

#include "client/context.h"

namespace rangewell::client {

class StatOperation final : public Operation {
 public:
  using Results = std::vector<Result<ObjectInfo>>;

  // A key that is not valid is given as the reason why not.
  StatOperation(Context& context, std::vector<Result<std::string>> keys, StatOptions options, Time began,
                std::function<void(Results)> done)
      : context_(context),
        keys_(std::move(keys)),
        options_(options),
        began_(began),
        done_(std::move(done)),
        results_(keys_.size()) {}

  void Start() override;
  void End(Status status) override;

 private:
  void Resolved(size_t index, const Result<PlacementPtr>& placement);

  Context& context_;
  std::vector<Result<std::string>> keys_;
  StatOptions options_;
  Time began_;
  std::function<void(Results)> done_;
  std::vector<std::optional<Result<ObjectInfo>>> results_;
  size_t waiting_ = 0;
  std::unique_ptr<io::Timer> deadline_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
