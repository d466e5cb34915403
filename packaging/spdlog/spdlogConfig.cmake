# conda-forge has spdlog and fmt only as shared libraries, but their headers hold all their code. This compiles
# that once, where using them as headers would compile it again for every source file.
add_library(static_spdlog STATIC ${CMAKE_CURRENT_LIST_DIR}/spdlog.cpp)
target_compile_definitions(static_spdlog PUBLIC SPDLOG_COMPILED_LIB SPDLOG_FMT_EXTERNAL)
target_include_directories(static_spdlog SYSTEM PUBLIC ${CMAKE_PREFIX_PATH}/include)
add_library(spdlog::spdlog ALIAS static_spdlog)
