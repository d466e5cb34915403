// The latest quotas that a node has been given. If the ledger is wiped, the servers that are left may have
// missed their last change, and would otherwise evict by older ones.
#pragma once

#include "node/restart/kept.pb.h"
#include "wire/fields.h"

namespace rangewell::node {

class KnownQuotas {
 public:
  void Take(const wire::PoolMap::Settings& quotas, Time given) {
    if (quotas.quotas_revision() <= quotas_.quotas_revision()) return;
    quotas_ = quotas;
    given_ = given;
  }

  void Fill(wire::NodeHeartbeat& heartbeat, bool wanted, Time now) const {
    heartbeat.set_quotas_revision(quotas_.quotas_revision());
    if (quotas_.quotas_revision() == 0) return;
    heartbeat.set_quotas_age_us(wire::ToMicros(now - given_));
    if (wanted) *heartbeat.mutable_all_quotas() = quotas_;
  }

  void Save(kept::Control& control) const {
    if (quotas_.quotas_revision() == 0) return;
    *control.mutable_all_quotas() = quotas_;
    control.set_quotas_given_ns(given_.time_since_epoch().count());
  }
  void Resume(const kept::Control& control) {
    Take(control.all_quotas(), Time(Duration(control.quotas_given_ns())));
  }

 private:
  wire::PoolMap::Settings quotas_;
  Time given_;
};

}  // namespace rangewell::node
