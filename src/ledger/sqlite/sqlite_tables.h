// The tables of a SQLite ledger. Damage to them is only found here: `rangewell recover` replaces the file.
//
// One flipped bit in a tree can hide a page of rows, or show a page of old ones, without any error. So the
// file's header has a digest of all the cells and the revision. Files of earlier releases also have a second
// copy of the cells, which the first write deletes. Those releases cannot open the file after that.
#pragma once

#include <optional>

#include "ledger/ledger.h"
#include "ledger/sqlite/sqlite_statement.h"

namespace rangewell::ledger::sqlite {

// Each of these is for inside a transaction. They throw a Failure that is `damaged` if they meet damage.

bool HasTables(sqlite3* db);  // Any at all.
void CreateTables(sqlite3* db);
void CheckWhole(sqlite3* db);

Commit Transact(sqlite3* db, const Transaction& transaction);
Page Select(sqlite3* db, const Scan& scan);

}  // namespace rangewell::ledger::sqlite
