// SQLite's statements, with exceptions for their errors.
#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <memory>
#include <stdexcept>
#include <string>

namespace rangewell::ledger::sqlite {

struct Failure : std::runtime_error {
  // The statements are fixed, so SQLITE_ERROR says that the tables are not a ledger's.
  Failure(int code, const char* what)
      : std::runtime_error(what),
        locked(code == SQLITE_BUSY),
        damaged(code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR) {}
  explicit Failure(sqlite3* db) : Failure(sqlite3_errcode(db), sqlite3_errmsg(db)) {}
  bool locked;
  bool damaged;
};

using Database = std::unique_ptr<sqlite3, decltype(&sqlite3_close)>;

inline Database OpenDatabase(const std::string& path) {
  sqlite3* db = nullptr;
  const int code = sqlite3_open_v2(path.c_str(), &db, SQLITE_OPEN_READWRITE, nullptr);
  Database database(db, &sqlite3_close);
  if (code != SQLITE_OK) throw Failure(db);
  return database;
}

inline void Execute(sqlite3* db, const std::string& sql) {
  if (sqlite3_exec(db, sql.c_str(), nullptr, nullptr, nullptr) != SQLITE_OK) throw Failure(db);
}

class Statement {
 public:
  Statement(sqlite3* db, const char* sql) : db_(db) {
    if (sqlite3_prepare_v2(db, sql, -1, &statement_, nullptr) != SQLITE_OK) throw Failure(db);
  }
  Statement(const Statement&) = delete;
  ~Statement() { sqlite3_finalize(statement_); }

  // Rewinds, and gives the parameters these values, which must outlive the calls of Next().
  template <typename... Blobs>
  Statement& With(const Blobs&... blobs) {
    sqlite3_reset(statement_);
    int index = 0;
    (sqlite3_bind_blob64(statement_, ++index, blobs.data(), blobs.size(), SQLITE_STATIC), ...);
    return *this;
  }

  bool Next() {
    const int code = sqlite3_step(statement_);
    if (code != SQLITE_ROW && code != SQLITE_DONE) throw Failure(db_);
    return code == SQLITE_ROW;
  }

  std::string Blob(int column) {
    const char* bytes = static_cast<const char*>(sqlite3_column_blob(statement_, column));
    return {bytes, bytes + sqlite3_column_bytes(statement_, column)};
  }
  bool IsBlob(int column) {
    return sqlite3_column_type(statement_, column) == SQLITE_BLOB;
  }  // Ask before Blob().
  uint64_t Number(int column) { return sqlite3_column_int64(statement_, column); }

 private:
  sqlite3* db_;
  sqlite3_stmt* statement_ = nullptr;
};

}  // namespace rangewell::ledger::sqlite
