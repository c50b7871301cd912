# Builds only the parsers and the targets with clang, libFuzzer and AddressSanitizer. Whatever else they call comes from
# the ordinary build in ORDINARY_BUILD.
cmake_minimum_required(VERSION 3.28)
project(varve_fuzz LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
cmake_path(SET root NORMALIZE ${CMAKE_CURRENT_SOURCE_DIR}/../../..)
include(${root}/cmake/dependencies.cmake)

set(parsers
  base/units.cpp cache/entry_blocks.cpp cache/entry_folder.cpp cache/extent.cpp cache/packing.cpp cache/word_packing.cpp
  catalog/state/checkpoint.cpp catalog/files/file_block.cpp catalog/files/index_node.cpp catalog/files/stats_block.cpp catalog/state/catalog.cpp
  columns/decode.cpp columns/layout.cpp embedded/date_format.cpp exec/shuffle/codec.cpp
  load/sources/arrow_schema.cpp load/csv_*.cpp load/values/exact_cast.cpp load/sources/folders.cpp load/sources/gunzip.cpp load/sources/unzstd.cpp load/sources/doubtful_points.cpp
  load/csv/pg_file.cpp load/values/plain_text.cpp load/values/respell.cpp load/text_*.cpp load/csv/transcode.cpp
  load/iceberg/avro.cpp load/iceberg/metadata.cpp load/iceberg/schema.cpp
  meta/format.cpp
  net/address.cpp net/framed_link.cpp net/handshake.cpp
  pgwire/conversation.cpp pgwire/copy_in.cpp pgwire/handshake.cpp pgwire/inbox.cpp pgwire/scram.cpp
  pgwire/client_encoding.cpp pgwire/statement_runner.cpp
  store/s3_text.cpp store/standin/message.cpp store/standin/signature.cpp
  pgtypes/copy_format.cpp sql/parse/*.cpp sql/search_path.cpp sql/wire/batch.cpp
  pgtypes/array_text.cpp pgtypes/bytes.cpp pgtypes/datetime.cpp pgtypes/numeric.cpp pgtypes/parameter.cpp)
list(TRANSFORM parsers PREPEND ${root}src/)
file(GLOB sources CONFIGURE_DEPENDS ${parsers} ../*_targets.cpp main.cpp)
file(GLOB ordinary_libraries ${ORDINARY_BUILD}/src/*.a)

add_executable(fuzz ${sources})
# NDEBUG_SANITIZER keeps the layout of Abseil's containers the same as in the ordinary build.
target_compile_definitions(fuzz PRIVATE NDEBUG NDEBUG_SANITIZER)
target_compile_options(fuzz PRIVATE -O1 -gline-tables-only -w -fsanitize=fuzzer,address)
target_link_options(fuzz PRIVATE -fsanitize=fuzzer,address -fuse-ld=mold)
target_include_directories(fuzz PRIVATE ${root}src ${root}tests ${ORDINARY_BUILD}/src
  ${DUCKDB_SOURCE}/third_party/yyjson/include)
target_precompile_headers(fuzz PRIVATE <embedded/precompiled.h>)
target_link_libraries(fuzz PRIVATE ${ordinary_libraries} duckdb protobuf::libprotobuf fmt::fmt spdlog::spdlog
  OpenSSL::SSL CURL::libcurl pugixml::pugixml hwy::hwy ZLIB::ZLIB
  ${MIMALLOC_LIBRARY} ${XXHASH_LIBRARY} ${ZSTD_LIBRARY})
