rangewell_library(io rangewell_base OpenSSL::SSL Threads::Threads)
target_include_directories(rangewell_io SYSTEM PRIVATE ${Boost_INCLUDE_DIRS})

# Optional, and only for x86-64. Without it, TLS encrypts with OpenSSL.
find_library(IPSEC_MB_LIBRARY IPSec_MB)
find_path(IPSEC_MB_HEADERS intel-ipsec-mb.h)
if(IPSEC_MB_LIBRARY AND IPSEC_MB_HEADERS)
  target_link_libraries(rangewell_io PRIVATE ${IPSEC_MB_LIBRARY})
  target_include_directories(rangewell_io SYSTEM PRIVATE ${IPSEC_MB_HEADERS})
  target_compile_definitions(rangewell_io PRIVATE RANGEWELL_HAS_IPSEC_MB)
endif()
