// One read, of one object or several, under one deadline.
#pragma once

#include <list>

#include "client/object_reader.h"

namespace rangewell::client {

class ReadOperation final : public Operation {
 public:
  ReadOperation(Context& context, std::vector<ObjectPlan> objects, ReadOptions options,
                Admission::Ticket ticket, std::function<void(Status)> done)
      : context_(context),
        objects_(std::move(objects)),
        options_(std::move(options)),
        ticket_(ticket),
        done_(std::move(done)) {}

  void Start() override;
  void End(Status status) override;

 private:
  using Readers = std::list<std::optional<ObjectReader>>;  // Optional, so that each can be told its place.

  void StartMore();
  void ObjectDone(Readers::iterator reader, const Status& status);
  void Fail(const Status& why);

  Context& context_;
  std::vector<ObjectPlan> objects_;  // Until they go to their readers.
  ReadOptions options_;
  Admission::Ticket ticket_;
  std::function<void(Status)> done_;
  uint64_t bytes_ = 0;
  size_t started_ = 0;
  Readers readers_;          // Those that are under way,
  size_t their_pieces_ = 0;  // and how many pieces they have.
  Status status_;
  std::unique_ptr<io::Timer> deadline_;
};

}  // namespace rangewell::client
