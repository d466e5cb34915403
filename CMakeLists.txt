cmake_minimum_required(VERSION 3.22)
project(Rangewell VERSION 0.2.0 LANGUAGES CXX)

option(RANGEWELL_SERVERS "Build the servers and the rangewell program" ON)
option(RANGEWELL_BENCH "Build rangewell-bench" ON)
option(RANGEWELL_TESTS "Build the tests" ON)
# Gives the Python package; there is no figure. It is off so that a C++ build needs neither Python nor
# nanobind. Turn it on to use Python, as `make` and `pip install` do. See journal/python-binding.md.
option(RANGEWELL_PYTHON "Build the Python package (needs nanobind)" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)
# What Debian gives its own packages. The sanitizers have checks of their own, which these would hide.
if(NOT CMAKE_BUILD_TYPE STREQUAL Debug)
  add_compile_options(-fstack-protector-strong -fstack-clash-protection -U_FORTIFY_SOURCE -D_FORTIFY_SOURCE=2)
  add_link_options(LINKER:-z,relro,-z,now)
endif()
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  add_compile_options(-Wno-restrict) # GCC 12 sees an overlap in `"text" + std::string` (its bug 105651).
endif()

find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(absl REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
find_library(ISAL_LIBRARY isal REQUIRED)

# The presets name the folder in which `make openssl` puts a newer OpenSSL. Libraries do not look there, since
# their process may have its own. CMake would pad a BUILD_RPATH with an entry that means the current folder.
function(rangewell_prefer_newer_openssl program)
  if(RANGEWELL_PROGRAM_RPATH)
    set_target_properties(${program} PROPERTIES INSTALL_RPATH ${RANGEWELL_PROGRAM_RPATH}
                                                BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH_USE_LINK_PATH ON)
  endif()
endfunction()

# Each folder of src/ is one library, made of all the sources under it. It may include only those it links.
function(rangewell_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(rangewell_${name} STATIC ${sources})
  target_link_libraries(rangewell_${name} PUBLIC ${ARGN})
endfunction()

# `path` is under src/, without its ending. The description is for tests.
function(rangewell_proto library path)
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated})
  file(GLOB imported ${PROJECT_SOURCE_DIR}/src/wire/*.proto)
  add_custom_command(
    OUTPUT ${generated}/${path}.pb.cc ${generated}/${path}.pb.h ${generated}/${path}.desc
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated} --include_imports
            --descriptor_set_out ${generated}/${path}.desc ${path}.proto
    DEPENDS ${PROJECT_SOURCE_DIR}/src/${path}.proto ${imported})
  target_sources(rangewell_${library} PRIVATE ${generated}/${path}.pb.cc)
endfunction()

add_subdirectory(src/base)
add_subdirectory(src/io)
add_subdirectory(src/access)
add_subdirectory(src/wire)
add_subdirectory(src/transport)
add_subdirectory(src/transfer)
add_subdirectory(src/client)
add_subdirectory(src/device)
include(cmake/install.cmake)
if(RANGEWELL_SERVERS)
  add_subdirectory(src/ledger)
  add_subdirectory(src/storage)
  add_subdirectory(src/node)
  add_subdirectory(src/meta)
  add_subdirectory(src/monitor)
  add_subdirectory(src/launch)
  add_subdirectory(src/cli)
endif()
if(RANGEWELL_PYTHON)
  add_subdirectory(python)
endif()
if(RANGEWELL_BENCH)
  add_subdirectory(bench)
endif()
if(RANGEWELL_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
