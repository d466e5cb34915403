find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)

rangewell_library(monitor rangewell_node rangewell_meta)
target_link_libraries(rangewell_monitor PRIVATE prometheus-cpp::core nlohmann_json::nlohmann_json)

# The page is compiled in, so that the program stays one file.
file(READ status_page.html page)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status_page.html)
file(CONFIGURE OUTPUT generated/status_page.html.inc CONTENT "R\"html(@page@)html\"\n" @ONLY)
target_include_directories(rangewell_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
target_compile_definitions(rangewell_monitor PRIVATE RANGEWELL_VERSION="${PROJECT_VERSION}")
