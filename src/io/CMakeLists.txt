rangewell_library(io rangewell_base OpenSSL::SSL Threads::Threads ${CMAKE_DL_LIBS})
target_include_directories(rangewell_io SYSTEM PRIVATE ${Boost_INCLUDE_DIRS})
