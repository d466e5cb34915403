# The client as one shared library, so that a program that uses it needs no other headers or link flags.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_library(rangewell_shared SHARED)
foreach(library base io access wire transport transfer client)
  target_sources(rangewell_shared PRIVATE $<TARGET_OBJECTS:rangewell_${library}>)
endforeach()
target_link_libraries(rangewell_shared PRIVATE rangewell_client)
target_include_directories(rangewell_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                      $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_compile_features(rangewell_shared INTERFACE cxx_std_20)
set_target_properties(
  rangewell_shared PROPERTIES OUTPUT_NAME rangewell EXPORT_NAME rangewell VERSION ${PROJECT_VERSION}
                              SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
add_library(Rangewell::rangewell ALIAS rangewell_shared)

set(config_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Rangewell)
install(TARGETS rangewell_shared EXPORT Rangewell)
install(DIRECTORY include/rangewell TYPE INCLUDE)
install(EXPORT Rangewell NAMESPACE Rangewell:: FILE RangewellConfig.cmake DESTINATION ${config_folder})
write_basic_package_version_file(RangewellConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/RangewellConfigVersion.cmake DESTINATION ${config_folder})
