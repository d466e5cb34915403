// Looks up several keys together, and gives each its own result.
#pragma once

#include <deque>

#include "client/runtime/context.h"

namespace rangewell::client {

class StatOperation final : public Operation {
 public:
  using Results = std::vector<Result<ObjectInfo>>;

  // For a stat that has no time to wait for an I/O thread. On any thread, it fills in what the cache knows of
  // as many keys as one turn takes, except for their owners.
  static void AnswerFromCache(Context& context, std::string_view name_space,
                              const std::vector<std::string>& keys, StatOptions options, Time now,
                              Results& results);

  // `name_space` outlives it.
  StatOperation(Context& context, std::string_view name_space, std::vector<std::string> keys,
                StatOptions options, Time began, CallPtr<Results> call);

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
  const CallPtr<Results> call_;

  size_t begun_ = 0;            // Of the keys.
  size_t waiting_ = 0;          // Of those, the ones whose results the call does not hold yet.
  size_t attribute_bytes_ = 0;  // In the call's results.
  std::deque<std::pair<size_t, Result<PlacementPtr>>> answers_;  // Not yet among them.
  std::unique_ptr<io::Timer> next_turn_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
