rangewell_library(io rangewell_base OpenSSL::SSL Threads::Threads)
target_include_directories(rangewell_io SYSTEM PRIVATE ${Boost_INCLUDE_DIRS})
