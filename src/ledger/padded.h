// Keeps a server whose large packets to the ledger are lost, as by a wrong MTU, from passing for a sound one.
//
// Its renewals are small and would get through, so it would keep shards whose logs it cannot write. So once a
// transaction has had no answer, all that follow are made larger than that one, until one is answered. Such a
// server then loses its renewals too, and is expelled like any other that cannot reach the ledger.
#pragma once

#include "base/lifetime.h"
#include "ledger/ledger.h"

namespace rangewell::ledger {

class PaddedLedger final : public Ledger {
 public:
  explicit PaddedLedger(Ledger& ledger) : ledger_(ledger) {}

  void Apply(Transaction transaction, Duration timeout, std::function<void(Commit)> done) override;
  void Read(Scan scan, Duration timeout, std::function<void(std::optional<Page>)> done) override {
    ledger_.Read(std::move(scan), timeout, std::move(done));
  }
  Space space() const override { return ledger_.space(); }

 private:
  Ledger& ledger_;
  size_t padding_ = 0;
  Lifetime lifetime_;
};

}  // namespace rangewell::ledger
