// One read, of one object or several, under one deadline.
#pragma once

#include <list>

#include "client/operations/object_reader.h"

namespace rangewell::client {

inline Status ReadTimedOut() { return {Code::kTimeout, "the read did not finish in time"}; }

class ReadOperation final : public Operation {
 public:
  ReadOperation(Context& context, std::vector<ObjectPlan> objects, ReadOptions options,
                Admission::Ticket ticket, CallPtr<Status> call)
      : context_(context),
        objects_(std::move(objects)),
        options_(std::move(options)),
        ticket_(ticket),
        call_(std::move(call)) {}

  void Start() override;
  void End(Status status) override;
  void Abandon() override { Fail(ReadTimedOut()); }
  Time CheckProgress() override;

 private:
  using Readers = std::list<std::optional<ObjectReader>>;  // Optional, so that each can be told its place.

  void StartMore();
  void PrefetchPlacements();
  void ObjectDone(Readers::iterator reader, const Status& status);
  void Fail(const Status& why);
  void Withdraw();

  Context& context_;
  std::vector<ObjectPlan> objects_;  // Until they go to their readers.
  ReadOptions options_;
  const Admission::Ticket ticket_;
  const CallPtr<Status> call_;
  bool withdrawn_ = false;  // It no longer counts as load.
  uint64_t bytes_ = 0;
  size_t started_ = 0;
  size_t prefetched_ = 0;
  Readers readers_;          // Those that are under way,
  size_t their_pieces_ = 0;  // and how many pieces they have.
  Status status_;
};

}  // namespace rangewell::client
