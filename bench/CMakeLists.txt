find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

# As under src/: each folder is one library, and may include only those it links.
function(bench_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cc)
  add_library(bench_${name} STATIC ${sources})
  target_include_directories(bench_${name} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(bench_${name} PUBLIC ${ARGN})
endfunction()

bench_library(common rangewell_device fmt::fmt nlohmann_json::nlohmann_json)
bench_library(pool bench_common rangewell_launch)
bench_library(closed bench_pool)
# For the Python clients and their virtual environments.
target_compile_definitions(bench_closed PRIVATE RANGEWELL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
bench_library(workload bench_pool)
bench_library(check bench_workload)
bench_library(replay bench_workload)
bench_library(idle bench_closed)
bench_library(scenarios bench_check bench_idle bench_replay)
bench_library(slice bench_closed bench_replay)

add_executable(rangewell-bench main.cc idle_commands.cc replay_commands.cc)
target_link_libraries(rangewell-bench PRIVATE bench_closed bench_scenarios bench_slice CLI11::CLI11)
rangewell_prefer_newer_openssl(rangewell-bench)
add_dependencies(rangewell-bench rangewell_program)
