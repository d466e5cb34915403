// Many puts in one call, with an outcome for each.
//
// Each key is an ordinary put, with all of a put's guarantees, so one that fails or stalls holds up no other.
// They run side by side, and their commits therefore share messages to an owner and transactions in the
// ledger (meta/record_log.h), which is most of the time that a small put takes.
#pragma once

#include <set>

#include "client/runtime/context.h"

namespace rangewell::client {

class PutManyOperation final : public Operation {
 public:
  // An object whose input has been checked, under its qualified key.
  struct Item {
    ObjectPut object;
    uint64_t size = 0;
  };
  using Outcomes = std::vector<Result<bool>>;

  PutManyOperation(Context& context, std::vector<Item> items, PutManyOptions options, CallPtr<Outcomes> call);

  void Start() override { StartMore(); }
  // Gives `status` to the keys that have no outcome yet.
  void End(Status status) override;

 private:
  void StartMore();
  bool HasRoomFor(const Item& item) const;
  void StartPut(size_t index);
  void PutEnded(size_t index, Result<bool> outcome);

  Context& context_;
  std::vector<Item> items_;
  const PutManyOptions options_;
  const CallPtr<Outcomes> call_;

  size_t next_ = 0;
  std::set<std::string_view> running_keys_;
  uint64_t running_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
