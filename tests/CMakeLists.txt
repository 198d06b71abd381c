find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)

add_subdirectory(support)
add_subdirectory(simulation)
add_subdirectory(fuzz)

# unit/<module>/*.cc builds into <module>_test, which links bifrost_<module>.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module ${modules})
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cc)
  add_executable(${module}_test ${sources})
  set_target_properties(${module}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                  ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${module}_test PRIVATE bifrost_${module} bifrost_test_support
                                               GTest::gmock_main rapidcheck)
  add_test(NAME ${module} COMMAND ${module}_test --gtest_brief=1
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
endforeach()
target_link_libraries(http_test PRIVATE bifrost_rpc)
target_link_libraries(incident_test PRIVATE bifrost_manager bifrost_probe bifrost_enforcer
                                            bifrost_lab)
target_link_libraries(evidence_test PRIVATE bifrost_digest)
