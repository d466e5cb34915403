// The ledger as a SQLite file, which the meta servers of one machine share.
#pragma once

#include <memory>
#include <string>

#include "ledger/backend.h"
#include "rangewell/status.h"

namespace rangewell::ledger {

// Creates the file if there is none. If it is later deleted or replaced, every call goes unanswered from
// then on: this process would otherwise keep a private ledger beside the one that newer processes see.
Result<std::unique_ptr<Backend>> OpenSqlite(const std::string& path);

}  // namespace rangewell::ledger
