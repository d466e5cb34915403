// The ledger as a SQLite file, which the meta servers of one machine share.
#pragma once

#include <memory>
#include <string>

#include "ledger/backend.h"
#include "rangewell/status.h"

namespace rangewell::ledger {

// It follows whichever file is at `path`, and creates none. While there is none, or that is not a whole
// ledger, a scan `with_identity` gives an empty page with a `fault`, and other calls go unanswered.
std::unique_ptr<Backend> OpenSqlite(const std::string& path);

// Makes an empty ledger, unless a whole one is there. A damaged one is refused, or with `replace_damaged` is
// kept beside the new one, under a longer name.
Status CreateSqlite(const std::string& path, bool replace_damaged);

}  // namespace rangewell::ledger
