# The simulator compiles a copy of the product's state machines, with hooks that let it remove a safety rule
# (removable_rules.txt). It must not link the libraries that hold their ordinary build.
set(src ${PROJECT_SOURCE_DIR}/src)
set(copy ${CMAKE_CURRENT_BINARY_DIR}/hooked)
set(folders catalog meta schedule)
foreach(folder ${folders})
  file(GLOB_RECURSE in_folder CONFIGURE_DEPENDS ${src}/${folder}/*.h ${src}/${folder}/*.cpp)
  list(APPEND shipped ${in_folder})
endforeach()
string(REPLACE ${src} ${copy} simulated "${shipped}")
add_custom_command(OUTPUT ${simulated} DEPENDS ${shipped} insert_hooks.py removable_rules.txt
  COMMAND python ${CMAKE_CURRENT_SOURCE_DIR}/insert_hooks.py ${src} ${copy} ${folders})
list(FILTER simulated EXCLUDE REGEX "/meta/(backup|client|driver|service).cpp$")

file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
file(GLOB scenarios CONFIGURE_DEPENDS *.cpp load/*.cpp)
list(FILTER scenarios EXCLUDE REGEX "(_test|/main).cpp$")

add_library(simulator OBJECT ${simulated} ${src}/columns/unit.cpp ${src}/placement/scan_keys.cpp ${scenarios})
target_include_directories(simulator PUBLIC ${copy} ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulator PUBLIC varve_base)
use_precompiled_header(simulator base)

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE simulator CLI11::CLI11)

add_executable(simulate_load load/main.cpp)
target_link_libraries(simulate_load PRIVATE simulator CLI11::CLI11)

add_executable(sim_test ${tests})
use_precompiled_header(sim_test base)
target_link_libraries(sim_test PRIVATE simulator GTest::gtest_main)
gtest_discover_tests(sim_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 600)
