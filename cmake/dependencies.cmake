find_package(CLI11 CONFIG REQUIRED)
find_package(CURL REQUIRED)
find_package(fmt CONFIG REQUIRED)
find_package(GTest CONFIG REQUIRED)
find_package(hwy CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(protobuf CONFIG REQUIRED)
find_package(pugixml CONFIG REQUIRED)
find_package(spdlog CONFIG REQUIRED)
find_package(Threads REQUIRED)
find_package(ZLIB REQUIRED)
find_library(DUCKDB_LIBRARY duckdb REQUIRED)
find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
find_library(PQ_LIBRARY pq REQUIRED)
find_library(XXHASH_LIBRARY xxhash REQUIRED)
find_library(ZSTD_LIBRARY zstd REQUIRED)

add_library(duckdb INTERFACE)
target_link_libraries(duckdb INTERFACE ${DUCKDB_LIBRARY})
target_include_directories(duckdb SYSTEM INTERFACE
  ${DUCKDB_SOURCE}/src/include
  ${DUCKDB_SOURCE}/extension/parquet/include
  ${DUCKDB_SOURCE}/third_party/concurrentqueue
  ${DUCKDB_SOURCE}/third_party/fast_float
  ${DUCKDB_SOURCE}/third_party/fastpforlib
  ${DUCKDB_SOURCE}/third_party/parquet
  ${DUCKDB_SOURCE}/third_party/re2
  ${DUCKDB_SOURCE}/third_party/utf8proc/include)
# Not SYSTEM, or clang would first find the other Thrift that pyarrow installs.
target_include_directories(duckdb INTERFACE ${DUCKDB_SOURCE}/third_party/thrift)
