find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(rangewell_program ${sources})
set_target_properties(rangewell_program PROPERTIES OUTPUT_NAME rangewell)
rangewell_prefer_newer_openssl(rangewell_program)
target_compile_definitions(rangewell_program PRIVATE RANGEWELL_VERSION="${PROJECT_VERSION}")
target_link_libraries(
  rangewell_program PRIVATE rangewell_client rangewell_node rangewell_meta rangewell_monitor
                            rangewell_ledger rangewell_launch absl::strings CLI11::CLI11 nlohmann_json::nlohmann_json)
install(TARGETS rangewell_program)
install(TARGETS rangewell_program DESTINATION rangewell_program COMPONENT wheel EXCLUDE_FROM_ALL)
