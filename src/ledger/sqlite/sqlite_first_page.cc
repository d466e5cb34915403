#include "ledger/sqlite/sqlite_first_page.h"

#include <absl/cleanup/cleanup.h>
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

// A larger difference may be another program's database, or another release's.
constexpr int kMaxWrongBits = 32;
constexpr int kCheckpointLock = 1;  // Among the locks of the write-ahead log.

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

int WrongBits(const FirstPage& found, const FirstPage& expected, int begin, int end) {
  int bits = 0;
  for (int i = begin; i < end; ++i) bits += std::popcount(static_cast<unsigned>(found[i] ^ expected[i]));
  return bits;
}

bool MendBits(sqlite3_file* file, const char* path) {
  const sqlite3_io_methods& io = *file->pMethods;
  FirstPage found;
  sqlite3_int64 size = 0;
  if (io.xFileSize(file, &size) != SQLITE_OK || io.xRead(file, found.data(), kPageSize, 0) != SQLITE_OK)
    return false;
  const FirstPage expected = Expected(found, static_cast<uint32_t>(size / kPageSize));
  const int wrong_bits = WrongBits(found, expected, 0, kPageSize);
  const bool may_be_cut_short = WrongBits(found, expected, kPageCount, kPageCount + 4) > 1;
  if (wrong_bits == 0) return true;
  if (wrong_bits > kMaxWrongBits || may_be_cut_short) return false;
  spdlog::error("the first page of the ledger {} is put right: {} of its bits had flipped", path, wrong_bits);
  return io.xWrite(file, expected.data(), kPageSize, 0) == SQLITE_OK &&
         io.xSync(file, SQLITE_SYNC_FULL) == SQLITE_OK;
}

// SQLite's own descriptor, since closing another would release this process's locks.
sqlite3_file* FileOf(sqlite3* db) {
  sqlite3_file* file = nullptr;
  sqlite3_file_control(db, "main", SQLITE_FCNTL_FILE_POINTER, &file);
  return file && file->pMethods ? file : nullptr;
}

}  // namespace

void MendFirstPage(sqlite3* db) {
  sqlite3_file* const file = FileOf(db);
  if (!file) return;
  const auto lock = [&](int level) { return file->pMethods->xLock(file, level) == SQLITE_OK; };
  if (lock(SQLITE_LOCK_SHARED) && lock(SQLITE_LOCK_RESERVED) && lock(SQLITE_LOCK_EXCLUSIVE))
    MendBits(file, sqlite3_db_filename(db, "main"));
  file->pMethods->xUnlock(file, SQLITE_LOCK_NONE);
}

// Only a checkpoint writes to the file itself.
bool MendFirstPageInUse(sqlite3* db) {
  sqlite3_file* const file = FileOf(db);
  const auto change = [&](int how) {
    return file->pMethods->xShmLock(file, kCheckpointLock, 1, how | SQLITE_SHM_EXCLUSIVE) == SQLITE_OK;
  };
  if (!file || !change(SQLITE_SHM_LOCK)) return false;
  const absl::Cleanup unlock = [&] { change(SQLITE_SHM_UNLOCK); };
  return MendBits(file, sqlite3_db_filename(db, "main"));
}

}  // namespace rangewell::ledger::sqlite
