find_package(SQLite3 REQUIRED)
find_package(nlohmann_json REQUIRED)

rangewell_library(ledger rangewell_access)
target_link_libraries(rangewell_ledger PRIVATE SQLite::SQLite3 nlohmann_json::nlohmann_json absl::strings)
