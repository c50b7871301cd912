#pragma once

#include <duckdb.hpp>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "load/iceberg/snapshot.pb.h"
#include "load/values/value_form.h"

namespace varve::load::iceberg {

// SQL over a file's own columns, which are named s0, s1 and so on.
struct Projection {
  std::string sql;
  duckdb::LogicalType type;
  ValueForm form;
};

// A column of a Parquet file, or a part of one.
struct StoredField {
  std::optional<int32_t> id;
  bool is_mapped = false;  // It has its ID from the table's name mapping.
  duckdb::LogicalType type;
  LeafForm form;
  std::vector<StoredField> children;
};

// Finds a table's fields in one Parquet file by their IDs, whatever names and order they had when it was written.
class StoredFile {
 public:
  // Throws 22P04 unless the file has as many rows as its entry says. Keeps a reference to `entry`.
  StoredFile(duckdb::ClientContext& context, const std::filesystem::path& path, const pb::Entry& entry,
             const pb::Snapshot& table);

  // A struct of its columns, with their own names and types.
  const duckdb::LogicalType& type() const { return root_.type; }
  bool Has(int32_t leaf_id) const;
  // Among the file's columns, of one of the table's.
  std::optional<size_t> PositionOf(const pb::Field& field) const;
  // One of the table's columns.
  Projection Column(const pb::Field& field) const;
  // SQL for the leaf of a path as FindPath gives it, in exactly its type.
  std::string Key(const pb::Field& path) const;

 private:
  struct Place {
    const StoredField* field = nullptr;
    std::string sql;
  };

  static Place Child(const Place& parent, int32_t id, bool at_any_depth);
  Projection Project(const pb::Field& field, const Place& place) const;
  Projection ProjectNested(const pb::Field& field, const Place& place) const;

  const pb::Entry& entry_;
  StoredField root_;
};

}  // namespace varve::load::iceberg
