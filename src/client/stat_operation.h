// Looks up several keys together, and gives each its own result.
#pragma once

#include <deque>

#include "client/context.h"

namespace rangewell::client {

class StatOperation final : public Operation {
 public:
  using Results = std::vector<Result<ObjectInfo>>;

  // `name_space` outlives it.
  StatOperation(Context& context, std::string_view name_space, std::vector<std::string> keys,
                StatOptions options, Time began, std::function<void(Results)> done);

  void Start() override;
  void End(Status status) override;

 private:
  void TakeTurn();
  void TakeTurnSoon();
  void TakeAnswers();
  Result<ObjectInfo> Describe(const std::string& key, const Placement& placement);
  void Begin(std::string_view key, std::vector<Resolver::Request>& lookups);

  Context& context_;
  std::string_view name_space_;
  std::vector<std::string> keys_;
  StatOptions options_;
  Time began_;
  std::function<void(Results)> done_;

  Results results_;     // Of the keys that have been begun. An OK status with no value stands for "not yet".
  size_t waiting_ = 0;  // How many of those there are.
  size_t attribute_bytes_ = 0;                                   // In `results_`.
  std::deque<std::pair<size_t, Result<PlacementPtr>>> answers_;  // Not yet in `results_`.
  std::unique_ptr<io::Timer> next_turn_;
  std::unique_ptr<io::Timer> deadline_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
