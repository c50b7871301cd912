file(GLOB_RECURSE proto_files CONFIGURE_DEPENDS *.proto)
add_library(protos STATIC ${proto_files})
protobuf_generate(TARGET protos IMPORT_DIRS ${CMAKE_CURRENT_SOURCE_DIR} DEPENDENCIES ${proto_files})
target_include_directories(protos SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(protos PUBLIC protobuf::libprotobuf)
target_compile_options(protos PRIVATE -w)

# Each top folder is a library that may use those before it in layers.txt.
file(STRINGS layers.txt layers REGEX "^[^/]+$")
set(VARVE_LAYERS ${layers} PARENT_SCOPE)
set(previous protos)
foreach(layer ${layers})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${layer}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/cli/(main|allocator).cpp$")
  file(CONFIGURE OUTPUT empty.cpp CONTENT "")
  add_library(varve_${layer} STATIC ${sources} ${CMAKE_CURRENT_BINARY_DIR}/empty.cpp)
  target_link_libraries(varve_${layer} PUBLIC ${previous})
  set(previous varve_${layer})
endforeach()

target_include_directories(varve_base PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(varve_base PUBLIC
  fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json OpenSSL::Crypto Threads::Threads
  ${MIMALLOC_LIBRARY} ${XXHASH_LIBRARY} ${ZSTD_LIBRARY})
target_link_libraries(varve_net PUBLIC OpenSSL::SSL)
target_link_libraries(varve_store PUBLIC CURL::libcurl pugixml::pugixml)
foreach(layer ${DUCKDB_LAYERS})
  target_link_libraries(varve_${layer} PRIVATE duckdb)
endforeach()
target_link_libraries(varve_sql PRIVATE hwy::hwy hwy::hwy_contrib)
set(core_functions -isystem${DUCKDB_SOURCE}/extension/core_functions/include)
set_source_files_properties(exec/kernels/groups/moments.cpp sql/dialect/numbers/statistics.cpp PROPERTIES
  COMPILE_OPTIONS "${core_functions};-Wno-cpp")
# The headers that it needs use DuckDB's own copy of fmt.
set_source_files_properties(sql/aggregates/quantiles.cpp PROPERTIES
  COMPILE_OPTIONS "${core_functions};-iquote${DUCKDB_SOURCE}/third_party/fmt/include" SKIP_PRECOMPILE_HEADERS ON)
# Only these name the release, so that a new number does not compile everything again.
set_source_files_properties(cli/main.cpp cluster/roles.cpp coordinator/settings/settings.cpp
  sql/bind/session_functions.cpp PROPERTIES COMPILE_DEFINITIONS VARVE_VERSION="${PROJECT_VERSION}")
set_source_files_properties(sql/fragment/fragment_plan.cpp PROPERTIES
  COMPILE_DEFINITIONS DUCKDB_PATCHES="${DUCKDB_PATCHES}")
# Or clang would first find the other RE2 that pyarrow installs.
set_source_files_properties(sql/dialect/regex/backward_scan.cpp sql/dialect/regex/compiled_regex.cpp
  sql/dialect/regex/regex_syntax.cpp PROPERTIES COMPILE_OPTIONS -iquote${DUCKDB_SOURCE}/third_party/re2)
target_link_libraries(varve_cache PRIVATE hwy::hwy)
target_link_libraries(varve_columns PRIVATE hwy::hwy)
set_source_files_properties(scan/direct_form.cpp PROPERTIES COMPILE_OPTIONS -iquote${DUCKDB_SOURCE}/third_party/lz4)
target_link_libraries(varve_load PRIVATE ZLIB::ZLIB)
set_source_files_properties(load/iceberg/compression.cpp PROPERTIES
  COMPILE_OPTIONS -iquote${DUCKDB_SOURCE}/third_party/snappy)
set_source_files_properties(load/write/scalar_encoder.cpp PROPERTIES
  COMPILE_OPTIONS "-O3;-iquote${DUCKDB_SOURCE}/third_party/lz4" SKIP_PRECOMPILE_HEADERS ON)
target_link_libraries(varve_pgwire PRIVATE ICU::uc ICU::data)
set_source_files_properties(pgtypes/nested_text.cpp PROPERTIES COMPILE_OPTIONS
  -isystem${DUCKDB_SOURCE}/third_party/yyjson/include)
target_link_libraries(varve_exec PRIVATE hwy::hwy hwy::hwy_contrib)
# Their plain loops are for the compiler to vectorise.
set_source_files_properties(exec/shuffle/codec.cpp exec/flat/row_order.cpp sql/wire/set_encoding.cpp
  load/sort/spooled_column.cpp load/sort/column_sorter.cpp load/write/column_summary.cpp
  load/write/page_encodings.cpp
  sql/wire/rice_code.cpp exec/kernels/groups/pair_set.cpp exec/kernels/groups/key_table.cpp
  PROPERTIES COMPILE_OPTIONS -O3 SKIP_PRECOMPILE_HEADERS ON)
target_link_libraries(varve_cli PUBLIC CLI11::CLI11 ${PQ_LIBRARY})

# In brackets, so that the generated header holds no absolute path and checkouts share their ccache entries.
target_precompile_headers(varve_base PRIVATE <base/precompiled.h>)
target_precompile_headers(varve_embedded PRIVATE <embedded/precompiled.h>)
foreach(layer ${layers})
  if(NOT layer MATCHES "^(base|embedded)$")
    use_precompiled_header(varve_${layer} ${layer})
  endif()
endforeach()

add_executable(varve cli/main.cpp)
target_link_libraries(varve PRIVATE varve_cli)
# So that its code can lie in huge pages; see base/memory/huge_pages.h.
target_link_options(varve PRIVATE -Wl,-z,max-page-size=0x200000 -Wl,-z,separate-loadable-segments)
# A sanitizer brings its own allocator.
if(NOT VARVE_SANITIZE)
  target_sources(varve PRIVATE cli/allocator.cpp)
  # Or the compiler might turn its calloc into a call to calloc.
  set_source_files_properties(cli/allocator.cpp PROPERTIES COMPILE_OPTIONS -fno-builtin-malloc)
endif()
