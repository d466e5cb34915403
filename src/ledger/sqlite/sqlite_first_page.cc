#include "ledger/sqlite/sqlite_first_page.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bit>

#include "ledger/sqlite/sqlite_tables.h"

namespace rangewell::ledger::sqlite {
namespace {

constexpr int kPageSize = 4096;
using FirstPage = std::array<unsigned char, kPageSize>;

// Where the fields are, by https://sqlite.org/fileformat.html#the_database_header.
constexpr int kWriteVersion = 18, kReadVersion = 19, kPageCount = 28;
// The change counter; the free list and the schema's cookie; the digest; and which SQLite last wrote the
// file. Damage to these does no harm, or shows later and has the tables made again.
constexpr std::pair<int, int> kVarying[] = {{24, 28}, {32, 44}, {60, 64}, {92, 100}};

FirstPage Expected(const FirstPage& found, uint32_t pages) {
  const Database fresh = OpenDatabase(":memory:");
  CreateTables(fresh.get());
  sqlite3_int64 size = 0;
  const std::unique_ptr<unsigned char, decltype(&sqlite3_free)> bytes(
      sqlite3_serialize(fresh.get(), "main", &size, 0), &sqlite3_free);
  if (!bytes || size < kPageSize) return found;
  FirstPage page;
  std::copy_n(bytes.get(), kPageSize, page.begin());
  page[kWriteVersion] = page[kReadVersion] = 2;  // It has a write-ahead log.
  for (int i = 0; i < 4; ++i) page[kPageCount + i] = static_cast<unsigned char>(pages >> (24 - 8 * i));
  for (const auto& [begin, end] : kVarying) std::copy(&found[begin], &found[end], &page[begin]);
  return page;
}

// Any other difference may be another program's database, or another release's.
void MendOneBit(sqlite3_file* file, const char* path) {
  const sqlite3_io_methods& io = *file->pMethods;
  FirstPage found;
  sqlite3_int64 size = 0;
  if (io.xFileSize(file, &size) != SQLITE_OK || io.xRead(file, found.data(), kPageSize, 0) != SQLITE_OK)
    return;
  const FirstPage expected = Expected(found, static_cast<uint32_t>(size / kPageSize));
  int wrong_bits = 0, at = 0;
  for (int i = 0; i < kPageSize; ++i) {
    wrong_bits += std::popcount(static_cast<unsigned>(found[i] ^ expected[i]));
    if (found[i] != expected[i]) at = i;
  }
  if (wrong_bits != 1) return;
  spdlog::error("a bit in the first page of the ledger {} is wrong, so it is put right", path);
  if (io.xWrite(file, &expected[at], 1, at) == SQLITE_OK) io.xSync(file, SQLITE_SYNC_FULL);
}

}  // namespace

// It uses SQLite's own descriptor, since closing another would release this process's locks.
void MendFirstPage(sqlite3* db) {
  sqlite3_file* file = nullptr;
  if (sqlite3_file_control(db, "main", SQLITE_FCNTL_FILE_POINTER, &file) != SQLITE_OK || !file->pMethods)
    return;
  const auto lock = [&](int level) { return file->pMethods->xLock(file, level) == SQLITE_OK; };
  if (lock(SQLITE_LOCK_SHARED) && lock(SQLITE_LOCK_RESERVED) && lock(SQLITE_LOCK_EXCLUSIVE))
    MendOneBit(file, sqlite3_db_filename(db, "main"));
  file->pMethods->xUnlock(file, SQLITE_LOCK_NONE);
}

}  // namespace rangewell::ledger::sqlite
