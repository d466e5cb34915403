// One read, of one object or several, under one deadline.
#pragma once

#include "client/operations/object_reader.h"

namespace rangewell::client {

inline Status ReadTimedOut() { return {Code::kTimeout, "the read did not finish in time"}; }

inline void CountRead(Tallies& tallies, const Status& status) {
  tallies.Add(&Counters::reads);
  if (status.code() == Code::kMiss) tallies.Add(&Counters::misses);
  if (status.code() == Code::kBusy) tallies.Add(&Counters::busy);
  if (status.code() == Code::kTimeout) tallies.Add(&Counters::timeouts);
}

// It counts its outcome, and puts a timeout into words only if there is one.
class ReadCall final : public CallFor<Status> {
 public:
  ReadCall(Time deadline, Tallies& tallies, std::function<void(Status)> done)
      : CallFor(deadline, {Code::kTimeout, ""}, std::move(done)), tallies_(tallies) {}

 private:
  void Deliver() override {
    if (answer_.code() == Code::kTimeout && answer_.message().empty()) answer_ = ReadTimedOut();
    CountRead(tallies_, answer_);
    CallFor::Deliver();
  }

  Tallies& tallies_;
};

class ReadOperation final : public Operation, public Recycled {
 public:
  ReadOperation(Context& context, ObjectPlans objects, ReadOptions options, Admission::Ticket ticket,
                CallPtr<Status> call)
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
  using Readers = RecycledList<std::optional<ObjectReader>>;  // Optional, so that each can be told its place.

  void StartMore();
  void PrefetchPlacements();
  void ObjectDone(Readers::iterator reader, const Status& status);
  void Fail(const Status& why);
  void Withdraw();

  Context& context_;
  ObjectPlans objects_;  // Until they go to their readers.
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
