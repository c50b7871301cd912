# Builds the patched copy of DuckDB as one static library, which the ordinary and the sanitizer builds share.
cmake_minimum_required(VERSION 3.28)
project(duckdb LANGUAGES CXX)

# Before C++17 its constants would be defined both here and in Varve's objects.
set(CMAKE_CXX_STANDARD 17)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_CXX_COMPILER_LAUNCHER ccache)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(root ${CMAKE_BINARY_DIR}/source)

# Most sources are compiled through the unity files, ub_*.cpp.
file(GLOB sources ${root}/ub_*.cpp ${root}/extension/*/*.cpp ${root}/src/common/vector_operations/*.cpp
  ${root}/src/main/extension/*.cpp ${root}/src/verification/*.cpp)
file(GLOB_RECURSE bundled ${root}/third_party/*.cpp ${root}/third_party/*.cc)
# ICU is conda-forge's: the bundled one has old zone rules and sorts some languages wrongly.
# extension_util.cpp is left over from an earlier release.
list(FILTER sources EXCLUDE REGEX "third_party_icu|/extension_util.cpp")
list(FILTER bundled EXCLUDE REGEX "utf8proc_data.cpp")  # Another file includes it.
add_library(duckdb STATIC ${sources} ${bundled} own_new.cpp zone_rules.cpp zone_rules.inc)
add_custom_command(TARGET duckdb POST_BUILD
  COMMAND ${CMAKE_OBJCOPY} --redefine-sym _Znwm=duckdb_operator_new $<TARGET_FILE:duckdb>)

cmake_path(SET environment NORMALIZE ${CMAKE_CXX_COMPILER}/../..)
set(make_zone_rules ${CMAKE_SOURCE_DIR}/../tools/zone_rules.py)
add_custom_command(OUTPUT zone_rules.inc zone_abbreviations.inc
  COMMAND ${environment}/bin/python ${make_zone_rules} ${environment} zone_rules.inc zone_abbreviations.inc
  DEPENDS ${make_zone_rules} ${environment}/share/zoneinfo/tzdata.zi)
set_source_files_properties(zone_rules.cpp PROPERTIES INCLUDE_DIRECTORIES ${CMAKE_BINARY_DIR})

set(includes concurrentqueue fast_float fastpforlib fmt/include fsst httplib hyperloglog jaro_winkler
  jaro_winkler/details libpg_query libpg_query/include lz4 brotli/include brotli/common brotli/dec brotli/enc mbedtls
  mbedtls/include mbedtls/library miniz parquet pcg pdqsort re2 ska_sort skiplist snappy tdigest thrift utf8proc
  utf8proc/include vergesort yyjson/include zstd/include)
list(TRANSFORM includes PREPEND ${root}/third_party/)
target_include_directories(duckdb PRIVATE ${root} ${root}/src/include ${includes})
foreach(extension core_functions icu json parquet)
  string(TOUPPER ${extension} name)
  target_include_directories(duckdb PRIVATE ${root}/extension/${extension}/include)
  target_compile_definitions(duckdb PRIVATE DUCKDB_EXTENSION_${name}_LINKED)
endforeach()
target_compile_definitions(duckdb PRIVATE NDEBUG)

# Fused multiply-adds would change the last digits of results.
target_compile_options(duckdb PRIVATE -w -O2 -ffp-contract=off -fvect-cost-model=dynamic
  -fno-semantic-interposition -ffunction-sections)
# Varve never runs DuckDB's own table storage, indexes or C interfaces, so they are only made to link.
set(unused ${sources})
list(FILTER unused INCLUDE REGEX
  "ub_src_(storage_(compression|checkpoint)|execution_index|main_(capi|relation|secret|http)|common_(adbc|arrow))|/verification/")
set_source_files_properties(${unused} PROPERTIES COMPILE_OPTIONS -Og)
