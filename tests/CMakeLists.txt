find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)

add_subdirectory(fuzz)
if(BIFROST_BUILD_FUZZERS)
  # Only the code that is fuzzed needs coverage counters.
  add_compile_options(-fno-sanitize=fuzzer-no-link)
endif()
add_subdirectory(support)
add_subdirectory(simulation)

# ctest runs the longest test programs as several processes, and starts them first.
set(incident_shard_count 16)
set(simulation_shard_count 8)
set(dataplane_shard_count 3)
set(probe_shard_count 3)
set(rpc_shard_count 3)

# These use real timers, sockets or kernel clocks, so scripts/test gives them CPUs of their own.
set(real_time_modules app capture dataplane http publication rpc)

# These test statistics and single-threaded logic, and take many minutes under ThreadSanitizer.
set(single_threaded_modules evidence incident simulation)

# unit/<module>/*.cc builds into <module>_test, which links bifrost_<module>.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module ${modules})
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cc)
  add_executable(${module}_test ${sources})
  set_target_properties(${module}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                  ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${module}_test PRIVATE bifrost_${module} bifrost_test_support
                                               GTest::gmock_main rapidcheck)
  if(BIFROST_SANITIZERS STREQUAL "thread" AND module IN_LIST single_threaded_modules)
    set_target_properties(${module}_test PROPERTIES EXCLUDE_FROM_ALL ON)
    continue()
  endif()
  if(NOT DEFINED ${module}_shard_count)
    set(${module}_shard_count 1)
  endif()
  math(EXPR last_shard "${${module}_shard_count} - 1")
  foreach(shard RANGE ${last_shard})
    add_test(NAME ${module}/${shard} COMMAND ${module}_test --gtest_brief=1
             WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    set_property(TEST ${module}/${shard} PROPERTY ENVIRONMENT GTEST_SHARD_INDEX=${shard}
                                                  GTEST_TOTAL_SHARDS=${${module}_shard_count})
    set_property(TEST ${module}/${shard} PROPERTY COST ${${module}_shard_count})
    if(module IN_LIST real_time_modules)
      set_property(TEST ${module}/${shard} PROPERTY LABELS real-time)
    endif()
  endforeach()
endforeach()
target_link_libraries(http_test PRIVATE bifrost_rpc)
target_link_libraries(incident_test PRIVATE bifrost_manager bifrost_probe bifrost_enforcer
                                            bifrost_api bifrost_lab)
target_sources(flow_test PRIVATE unit/incident/incident_fixture.cc unit/incident/incident_traffic.cc)
target_link_libraries(flow_test PRIVATE bifrost_manager bifrost_enforcer bifrost_lab)
# misbehaving_member_test.cc counts the string comparisons.
target_link_options(incident_test PRIVATE LINKER:--wrap=memcmp)
target_link_libraries(evidence_test PRIVATE bifrost_digest)
