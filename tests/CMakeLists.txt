find_package(GTest REQUIRED)
include(GoogleTest)

# Every folder here that has a CMakeLists.txt is built. Label a test `release-only` if it is too slow to
# repeat under the sanitizers.
file(GLOB folders CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(file IN LISTS folders)
  cmake_path(GET file PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

# This only gives clang-tidy the example's flags. test_examples.py builds it against an installed copy.
add_executable(cpp_example EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/examples/cpp/example.cc)
target_link_libraries(cpp_example PRIVATE Rangewell::rangewell)
