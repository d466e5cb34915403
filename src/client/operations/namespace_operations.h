// The calls that visit every shard for one namespace. Both run on the first I/O thread.
#pragma once

#include <map>

#include "base/lifetime.h"
#include "client/runtime/backoff.h"
#include "client/runtime/context.h"

namespace rangewell::client {

// Gathers one page. It has one request under way at a time, so it never puts a queue in front of lookups.
class ListOperation final : public Operation {
 public:
  static Result<wire::List> FirstRequest(const std::string& name_space, const ListOptions& options);
  ListOperation(Context& context, wire::List request, CallPtr<Result<ListPage>> call)
      : context_(context), request_(std::move(request)), call_(std::move(call)) {}

  void Start() override;
  void End(Status status) override { Finish(*call_, std::move(status)); }

 private:
  void Ask();
  void Refused(const wire::Response& response);
  void Take(wire::Listing listing);

  Context& context_;
  wire::List request_;
  const CallPtr<Result<ListPage>> call_;
  ListPage page_;
  Time page_due_;
  Backoff backoff_;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

// Has the shards' owners clear a prefix, a few shards at a time. See wire::ClearShard.
class ClearOperation final : public Operation {
 public:
  static Status TimedOut(const std::string& obstacle = "");
  // `prefix` begins with the namespace and its slash.
  ClearOperation(Context& context, std::string prefix, ClearOptions options, CallPtr<Result<uint64_t>> call)
      : context_(context), prefix_(std::move(prefix)), options_(std::move(options)), call_(std::move(call)) {}

  void Start() override { Begin(); }
  void End(Status status) override { Finish(*call_, std::move(status)); }

 private:
  struct Shard {
    wire::ClearShard request;
    Backoff backoff;
    std::unique_ptr<io::Timer> timer;
    uint64_t removed = 0;      // As its owners have reported.
    uint64_t found = 0;        // The most that any of them has expected that to come to.
    bool interrupted = false;  // Some of their reports may be missing.
  };

  void Begin();
  void Ask(Shard& shard, Duration delay);
  void Answered(Shard& shard, const wire::Response& response);
  void Count(Shard& shard, const wire::Response& response);

  Context& context_;
  const std::string prefix_;
  const ClearOptions options_;
  const CallPtr<Result<uint64_t>> call_;
  std::map<uint32_t, Shard> under_way_;
  uint32_t begun_ = 0;
  ClearProgress progress_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
