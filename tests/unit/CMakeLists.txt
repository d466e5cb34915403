file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(unit_tests ${sources})
target_include_directories(unit_tests PRIVATE . ..)
# permissions_test reads the description of the messages, which needs the whole of protobuf.
target_link_libraries(unit_tests PRIVATE protobuf::libprotobuf)
set_property(SOURCE wire/permissions_test.cc PROPERTY COMPILE_DEFINITIONS
             RANGEWELL_MESSAGE_DESCRIPTORS="${PROJECT_BINARY_DIR}/generated/wire/messages.desc")
set_property(SOURCE node/kept_memory_test.cc node/store_disk_test.cc node/stored_data_test.cc PROPERTY COMPILE_DEFINITIONS
             RANGEWELL_SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}/node")
foreach(library base io wire transfer client ledger storage node meta launch)
  target_link_libraries(unit_tests PRIVATE $<TARGET_NAME_IF_EXISTS:rangewell_${library}>)
endforeach()
target_link_libraries(unit_tests PRIVATE GTest::gmock GTest::gtest_main)
gtest_discover_tests(unit_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
