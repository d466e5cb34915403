rangewell_library(client rangewell_transfer)
target_include_directories(rangewell_client SYSTEM PRIVATE ${Boost_INCLUDE_DIRS})
