find_package(GTest REQUIRED)
include(GoogleTest)

# Every folder here that has a CMakeLists.txt is built. Label a test `release-only` if it is too slow to
# repeat under the sanitizers.
file(GLOB folders CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(file IN LISTS folders)
  cmake_path(GET file PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
