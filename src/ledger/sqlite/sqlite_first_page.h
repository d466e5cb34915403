// The first page of a SQLite ledger has the file's header and schema, and there is no second copy of it. But
// nearly all of it is the same in every ledger.
#pragma once

#include "ledger/sqlite/sqlite_statement.h"

namespace rangewell::ledger::sqlite {

// Puts it right if only a few bits are wrong, or if the other pages are a whole ledger. Call it before
// anything is read through `db`. It does nothing while the file is in use.
void MendFirstPage(sqlite3* db);
// The same, through a connection that has used the file. A copy of the page in the write-ahead log stays as
// it is. Says whether the page in the file is now sound.
bool MendFirstPageInUse(sqlite3* db);
// A running server does not read the schema again, and copies its flipped bits into the write-ahead log. Says
// whether any were put right.
bool MendSchema(sqlite3* db);

}  // namespace rangewell::ledger::sqlite
