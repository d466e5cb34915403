// The first page of a SQLite ledger has the file's header and schema, and there is no second copy of it. But
// nearly all of it is the same in every ledger.
#pragma once

#include "ledger/sqlite/sqlite_statement.h"

namespace rangewell::ledger::sqlite {

// Puts it right if just one bit is wrong. Call it before anything is read through `db`. It does nothing while
// the file is in use, when the log has the copy of that page that counts.
void MendFirstPage(sqlite3* db);

}  // namespace rangewell::ledger::sqlite
