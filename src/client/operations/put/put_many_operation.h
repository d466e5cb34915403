// Many puts in one call, with an outcome for each.
//
// Each key is an ordinary put, with all of a put's guarantees, so one that fails or stalls holds up no other
// for long. They run side by side, and so share their messages to each owner and node.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>

#include "client/operations/put/as_of.h"
#include "client/operations/put/batch.h"
#include "client/runtime/context.h"

namespace rangewell::client {

class PutManyOperation final : public Operation {
 public:
  // An object whose input has been checked, under its qualified key.
  struct Item {
    const ObjectPut& object;
    uint64_t size = 0;
  };
  using Outcomes = std::vector<Result<bool>>;

  PutManyOperation(Context& context, Batch batch, std::span<const uint64_t> sizes, PutManyOptions options,
                   AsOf as_of, CallPtr<Outcomes> call);

  void Start() override { StartMore(); }
  // Gives `status` to the keys that have no outcome yet.
  void End(Status status) override;

 private:
  void StartMore();
  bool HasRoomFor(const Item& item) const;
  void StartPut(size_t index);
  void PutEnded(size_t index, uint64_t window, Result<bool> outcome);

  Context& context_;
  const Batch batch_;
  std::vector<Item> items_;
  const PutManyOptions options_;
  const AsOf as_of_;
  const CallPtr<Outcomes> call_;
  const Status timed_out_;

  size_t next_ = 0;
  std::set<size_t> refused_;  // To be tried again, before the rest.
  absl::flat_hash_set<std::string_view> running_keys_;
  absl::flat_hash_set<std::string_view> won_keys_;  // An earlier item has stored them, or found them stored.
  uint64_t running_weight_ = 0;
  uint64_t window_ = 0;        // The most that the running puts may weigh, unless there is only one.
  bool pool_is_busy_ = false;  // It has refused a put that ran alone.
  Lifetime lifetime_;
};

}  // namespace rangewell::client
