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

// A larger difference may be another program's database, or another release's, so it takes more proof.
constexpr int kMaxWrongBits = 32;
constexpr sqlite3_int64 kLargestFileToTry = 1 << 30;  // That is done in memory.
constexpr int kCheckpointLock = 1;                    // Among the locks of the write-ahead log.

FirstPage FreshPage(uint32_t pages) {
  const Database fresh = OpenDatabase(":memory:");
  CreateTables(fresh.get());
  sqlite3_int64 size = 0;
  const std::unique_ptr<unsigned char, decltype(&sqlite3_free)> bytes(
      sqlite3_serialize(fresh.get(), "main", &size, 0), &sqlite3_free);
  if (!bytes || size < kPageSize) throw Failure(SQLITE_NOMEM, "out of memory");
  FirstPage page;
  std::copy_n(bytes.get(), kPageSize, page.begin());
  page[kWriteVersion] = page[kReadVersion] = 2;  // It has a write-ahead log.
  for (int i = 0; i < 4; ++i) page[kPageCount + i] = static_cast<unsigned char>(pages >> (24 - 8 * i));
  return page;
}

FirstPage WithVaryingFieldsOf(const FirstPage& found, FirstPage page) {
  for (const auto& [begin, end] : kVarying) std::copy(&found[begin], &found[end], &page[begin]);
  return page;
}

template <typename Bytes>
int WrongBits(const Bytes& found, const Bytes& expected, size_t begin, size_t end) {
  int bits = 0;
  for (size_t i = begin; i < end; ++i)
    bits += std::popcount(static_cast<unsigned char>(found[i] ^ expected[i]));
  return bits;
}

// Whether the file, with this first page, has the same cells in both tables.
bool IsWholeWith(const FirstPage& page, std::vector<unsigned char>& file) {
  std::ranges::copy(page, file.begin());
  // A database in memory can have no write-ahead log.
  std::replace(&file[kWriteVersion], &file[kReadVersion + 1], 2, 1);
  const Database copy = OpenDatabase(":memory:");
  if (sqlite3_deserialize(copy.get(), "main", file.data(), std::ssize(file), std::ssize(file),
                          SQLITE_DESERIALIZE_READONLY) != SQLITE_OK)
    return false;
  try {
    Statement same(copy.get(),
                   "SELECT count(*) > 0 AND count(*) = (SELECT count(*) FROM cells) AND count(*) = (SELECT "
                   "count(value) FROM mirror) FROM cells JOIN mirror USING (key, value)");
    return same.Next() && same.Number(0) != 0;
  } catch (const Failure&) {
    return false;
  }
}

bool IsWholeOnlyWith(const FirstPage& fresh, const FirstPage& found, sqlite3_file* file, sqlite3_int64 size) {
  if (size > kLargestFileToTry) return false;
  std::vector<unsigned char> bytes(size / kPageSize * kPageSize);
  for (int at = 0; at < std::ssize(bytes); at += kPageSize) {
    if (file->pMethods->xRead(file, &bytes[at], kPageSize, at) != SQLITE_OK) return false;
  }
  return !IsWholeWith(found, bytes) && IsWholeWith(fresh, bytes);
}

bool MendBits(sqlite3_file* file, const char* path) {
  const sqlite3_io_methods& io = *file->pMethods;
  FirstPage found;
  sqlite3_int64 size = 0;
  if (io.xFileSize(file, &size) != SQLITE_OK || io.xRead(file, found.data(), kPageSize, 0) != SQLITE_OK)
    return false;
  const FirstPage fresh = FreshPage(static_cast<uint32_t>(size / kPageSize));
  FirstPage expected = WithVaryingFieldsOf(found, fresh);
  const int wrong_bits = WrongBits(found, expected, 0, kPageSize);
  const bool may_be_cut_short = WrongBits(found, expected, kPageCount, kPageCount + 4) > 1;
  if (wrong_bits == 0) return true;
  if (wrong_bits > kMaxWrongBits || may_be_cut_short) {
    if (!IsWholeOnlyWith(fresh, found, file, size)) return false;
    expected = fresh;  // The free pages are forgotten.
  }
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

constexpr char kSchemaRows[] =
    "SELECT type, name, tbl_name, printf('%04d', rootpage), ifnull(sql, '') FROM sqlite_master ORDER BY "
    "rowid";

std::string SchemaOf(sqlite3* db) {
  std::string text;
  for (Statement rows(db, kSchemaRows); rows.Next();)
    text += rows.Blob(0) + rows.Blob(1) + rows.Blob(2) + rows.Blob(3) + rows.Blob(4);
  return text;
}

}  // namespace

bool MendSchema(sqlite3* db) {
  const Database fresh = OpenDatabase(":memory:");
  CreateTables(fresh.get());
  const absl::Cleanup reload = [&] {
    sqlite3_exec(db, "ROLLBACK", nullptr, nullptr, nullptr);
    sqlite3_exec(db, "PRAGMA writable_schema = RESET", nullptr, nullptr, nullptr);
  };
  Execute(db, "PRAGMA writable_schema = ON; BEGIN IMMEDIATE");
  const std::string found = SchemaOf(db), expected = SchemaOf(fresh.get());
  if (found == expected || found.size() != expected.size() ||
      WrongBits(found, expected, 0, found.size()) > kMaxWrongBits)
    return false;

  spdlog::error("the schema of the ledger {} is damaged, and is put right", sqlite3_db_filename(db, "main"));
  Statement set(
      db,
      "UPDATE sqlite_master SET type = CAST(? AS TEXT), name = CAST(? AS TEXT), tbl_name = CAST(? AS TEXT), "
      "rootpage = CAST(? AS INTEGER), sql = nullif(CAST(? AS TEXT), '') WHERE rowid = CAST(? AS INTEGER)");
  int row = 0;
  for (Statement rows(fresh.get(), kSchemaRows); rows.Next();)
    set.With(rows.Blob(0), rows.Blob(1), rows.Blob(2), rows.Blob(3), rows.Blob(4), std::to_string(++row))
        .Next();
  Execute(db, "COMMIT");
  return true;
}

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
