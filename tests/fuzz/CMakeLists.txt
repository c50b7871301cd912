file(GLOB targets CONFIGURE_DEPENDS *_targets.cpp)
add_executable(fuzz_replay_test replay_test.cpp ${targets})
target_include_directories(fuzz_replay_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_replay_test PRIVATE varve_pgwire duckdb GTest::gtest_main)
use_precompiled_header(fuzz_replay_test embedded)
gtest_discover_tests(fuzz_replay_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} PROPERTIES TIMEOUT 600)
