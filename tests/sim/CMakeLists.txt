find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS world/*.cc check/*.cc random/*.cc)
add_library(sim STATIC ${sources} operator.cc pool.cc simulation.cc stored_views.cc)
target_include_directories(sim PUBLIC .)
target_link_libraries(sim PUBLIC rangewell_node rangewell_meta rangewell_client)

if(CMAKE_CXX_FLAGS MATCHES -fsanitize=thread) # See one_thread.cc.
  return()
endif()

add_executable(rangewell-sim main.cc one_thread.cc)
target_link_libraries(rangewell-sim sim CLI11::CLI11)

if(TARGET bench_scenarios)
  add_executable(rangewell-model load/main.cc load/player.cc)
  target_link_libraries(rangewell-model sim bench_scenarios CLI11::CLI11)
  add_test(NAME sim.model COMMAND rangewell-model --hosts 6 --node-bytes 20000000 --warm-up 1 --seconds 2)
  set_tests_properties(sim.model PROPERTIES PASS_REGULAR_EXPRESSION "\"reads\":[1-9][0-9]+,\"failures\":0,")
endif()

file(GLOB_RECURSE stories CONFIGURE_DEPENDS stories/*.cc)
add_executable(sim_stories ${stories} one_thread.cc)
target_include_directories(sim_stories PRIVATE ..)
target_link_libraries(sim_stories sim GTest::gtest_main)

# In shards, since under a sanitizer they take over an hour of one core.
foreach(shard RANGE 96)
  add_test(NAME sim.stories.${shard} COMMAND sim_stories --gtest_brief=1)
  set_tests_properties(sim.stories.${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=97;GTEST_SHARD_INDEX=${shard}")
endforeach()
add_test(NAME sim.seeds COMMAND rangewell-sim --seeds 40 --jobs 2)
add_test(NAME sim.more_seeds COMMAND rangewell-sim --first 41 --seeds 710 --jobs 4)
add_test(NAME sim.hard_seeds COMMAND rangewell-sim --first 10000000 --seeds 270 --jobs 4)
add_test(NAME sim.disk_seeds COMMAND rangewell-sim --first 20000000 --seeds 24 --jobs 2)
add_test(NAME sim.bad_disk_seeds COMMAND rangewell-sim --first 25000000 --seeds 24 --jobs 2)
add_test(NAME sim.managed_seeds COMMAND rangewell-sim --first 40000001 --seeds 20 --jobs 2)
add_test(NAME sim.more_managed_seeds COMMAND rangewell-sim --first 40000021 --seeds 280 --jobs 4)
add_test(NAME sim.lost_ledger_seeds COMMAND rangewell-sim --first 50000000 --seeds 100 --jobs 4)
add_test(NAME sim.keeping_seeds COMMAND rangewell-sim --first 60000001 --seeds 98 --jobs 4)
add_test(NAME sim.resting_seeds COMMAND rangewell-sim --first 70000000 --seeds 140 --jobs 4)
add_test(NAME sim.replay COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-replay.sh $<TARGET_FILE:rangewell-sim>)
set_tests_properties(sim.more_seeds sim.hard_seeds sim.more_managed_seeds PROPERTIES LABELS release-only)
# These start first, since each takes longer than a shard, and count as the jobs that they are.
set_tests_properties(sim.seeds sim.disk_seeds sim.bad_disk_seeds sim.managed_seeds sim.replay
                     PROPERTIES COST 1000 PROCESSORS 2)
set_tests_properties(sim.more_seeds sim.hard_seeds sim.more_managed_seeds PROPERTIES COST 2000 PROCESSORS 4)
