rangewell_library(access rangewell_io)
target_link_libraries(rangewell_access PRIVATE absl::strings)
