find_package(nlohmann_json REQUIRED)

rangewell_library(guard rangewell_ledger)
target_link_libraries(rangewell_guard PRIVATE nlohmann_json::nlohmann_json absl::strings)
