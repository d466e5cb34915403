// The tables of a SQLite ledger, and how they are made again after damage.
//
// One flipped bit in a tree can hide a page of rows, or show a page of old ones, without any error. So the
// cells are in two tables, `cells` and `mirror`, and nothing is read or written where those differ. A digest
// in the file's header says which of them is right.
#pragma once

#include <vector>

#include "ledger/ledger.h"
#include "ledger/sqlite/sqlite_statement.h"

namespace rangewell::ledger::sqlite {

// Those that it lacks.
void CreateTables(sqlite3* db);

// The digest is these terms, added by exclusive or. With the revision in it, it vouches for nothing once a
// release that does not keep it has written.
uint32_t TermOf(const Cell& cell);
uint32_t TermOf(uint64_t revision);
uint32_t Digest(sqlite3* db);
void SetDigest(sqlite3* db, uint32_t digest);

// The middle one of three copies. A revision that went back through damage would be taken for a restore.
uint64_t Revision(sqlite3* db);
void SetRevision(sqlite3* db, uint64_t revision);

// Replaces every page of the file, in one transaction, and keeps all the cells that can be made out.
void Rebuild(sqlite3* db);

}  // namespace rangewell::ledger::sqlite
