# The wheel's settings for CMake. CMAKE_PREFIX_PATH holds the packages in scripts/deps/wheel*.conda.
function(setting name value)
  set(${name} "${value}" CACHE STRING "" FORCE)
endfunction()

setting(RANGEWELL_PYTHON ON)
setting(RANGEWELL_PYTHON_COMPONENTS Development.SABIModule)
setting(RANGEWELL_BENCH OFF)
setting(RANGEWELL_TESTS OFF)
setting(CMAKE_CXX_COMPILER ${CMAKE_PREFIX_PATH}/bin/g++)
setting(CMAKE_CXX_SCAN_FOR_MODULES OFF)
setting(CMAKE_FIND_USE_CMAKE_SYSTEM_PATH OFF)
setting(CMAKE_INSTALL_RPATH ${CMAKE_PREFIX_PATH}/lib)

# These are linked in and hidden, so that they never meet the copies that Python or torch has loaded.
setting(OPENSSL_USE_STATIC_LIBS ON)
setting(spdlog_DIR ${CMAKE_CURRENT_LIST_DIR}/spdlog)
setting(CMAKE_CXX_FLAGS "-include ${CMAKE_CURRENT_LIST_DIR}/newer_linux.h")
foreach(kind EXE MODULE)
  setting(CMAKE_${kind}_LINKER_FLAGS "-static-libstdc++ -Wl,--exclude-libs,ALL,--as-needed")
endforeach()
