// The pool's log of views, as the ledger has it.
#pragma once

#include "meta/views/view_log.h"
#include "world/ledger.h"

namespace rangewell::sim {

class StoredViews {
 public:
  // Null if the log is missing or damaged. It reads the cells again only when the head has changed.
  const meta::ViewLog* In(const LedgerService::Contents& ledger, const wire::Generation& generation);

 private:
  std::string head_;
  std::optional<meta::ViewLog> log_;
};

}  // namespace rangewell::sim
