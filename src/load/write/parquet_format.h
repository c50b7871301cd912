#pragma once

#include <duckdb.hpp>
#include <parquet_writer.hpp>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "catalog/write.pb.h"
#include "load/write/readers.h"

// How table files are laid out. journal/file-format.md has the measurements behind these choices.
namespace varve::load {

inline constexpr uint64_t kRowGroupRows = 122880;
// Decoded. It bounds the memory of writers and readers when rows are wide.
inline constexpr uint64_t kRowGroupBytes = 32 << 20;
inline constexpr uint64_t kMostDictionaryBytes = 1 << 20;

// The type in which Parquet holds every value of `type` exactly; casting back gives the value again.
duckdb::LogicalType StoredType(const duckdb::LogicalType& type, Readers readers = Readers::kVarve);
// A user's column may have the name of a hidden one. Readers go by IDs, but DuckDB's writer needs names that differ.
std::vector<std::string> NamesInFile(const std::vector<catalog::pb::Column>& columns);
// For Iceberg, the parts of nested columns have IDs too, above those of the columns.
duckdb::ChildFieldIDs FieldIdsOf(const std::vector<catalog::pb::Column>& columns, Readers readers);

// DuckDB tries a dictionary of up to a fifth of the rows. For integers, one of more than this saves nothing over
// deltas, and is the slowest part of writing them.
inline constexpr uint64_t kSmallDictionaryEntries = 4096;

enum class Dictionaries { kWhereTheyPay, kOnlySmall, kNever };

std::unique_ptr<duckdb::ParquetWriter> NewParquetWriter(duckdb::ClientContext& context,
                                                        const std::vector<catalog::pb::Column>& columns,
                                                        const std::filesystem::path& path,
                                                        Dictionaries dictionaries = Dictionaries::kWhereTheyPay,
                                                        Readers readers = Readers::kVarve);

// Finishes the writer's file, and gives it in place of keeping it on the disk.
std::string TakeFile(duckdb::ParquetWriter& writer);
// `file` is a whole Parquet file without checksums.
duckdb_parquet::FileMetaData MetadataOf(std::string_view file);
// Appends a header or a footer as Parquet stores it, and returns its length.
uint32_t AppendThrift(const duckdb_apache::thrift::TBase& object, std::string& out);

}  // namespace varve::load
