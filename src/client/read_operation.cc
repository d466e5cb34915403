#include "client/read_operation.h"

namespace rangewell::client {
namespace {

Status TooLate() { return {Code::kTimeout, "the read did not finish in time"}; }

}  // namespace

void ReadOperation::Start() {
  if (objects_.empty()) return End(Status());
  Time deadline = ticket_.issued + options_.timeout;
  if (loop().Now() >= deadline) return End(TooLate());
  deadline_ = loop().NewTimer();
  deadline_->Set(deadline, [this] { Fail(TooLate()); });

  unfinished_ = objects_.size();
  std::vector<Resolver::Request> lookups;
  for (size_t index = 0; index < objects_.size(); ++index) {
    ObjectReader::Terms terms{.began = ticket_.issued,
                              .deadline = deadline,
                              .accept_expired = options_.accept_expired,
                              .done = [this](Status status) { ObjectDone(std::move(status)); }};
    if (options_.on_progress)
      terms.on_progress = [this, index](uint64_t bytes) { options_.on_progress(index, bytes); };
    readers_.push_back(
        std::make_unique<ObjectReader>(context_, lane(), std::move(objects_[index]), std::move(terms)));
    readers_.back()->Start(lookups);
  }
  if (!lookups.empty()) context_.resolver.Resolve(std::move(lookups));
}

void ReadOperation::ObjectDone(Status status) {
  if (!status.ok()) Fail(status);
  if (--unfinished_ == 0) End(status_);
}

void ReadOperation::Fail(const Status& why) {
  if (!status_.ok()) return;
  status_ = why;
  for (auto& reader : readers_) reader->Stop(why);
}

void ReadOperation::End(Status status) {
  context_.admission.Finished(ticket_, status.code() != Code::kTimeout && status.code() != Code::kBusy,
                              loop().Now());
  context_.tallies.Add(&Counters::reads);
  if (status.code() == Code::kMiss) context_.tallies.Add(&Counters::misses);
  if (status.code() == Code::kBusy) context_.tallies.Add(&Counters::busy);
  if (status.code() == Code::kTimeout) context_.tallies.Add(&Counters::timeouts);
  Finish(done_, std::move(status));
}

}  // namespace rangewell::client
