rangewell_library(base absl::flat_hash_map absl::btree absl::inlined_vector spdlog::spdlog OpenSSL::Crypto
                  ${ISAL_LIBRARY})
target_link_libraries(rangewell_base PRIVATE absl::strings)
target_include_directories(rangewell_base PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                 $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
