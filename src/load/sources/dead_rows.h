#pragma once

#include <duckdb.hpp>

#include <filesystem>
#include <span>
#include <string>

namespace varve::load {

// The positions in one Parquet file that a load passes over.
class DeadRows {
 public:
  DeadRows() = default;
  explicit DeadRows(const std::filesystem::path& saved);

  bool empty() const { return bits_.empty(); }
  bool Has(uint64_t position) const {
    return position / 8 < bits_.size() && (bits_[position / 8] >> position % 8 & 1) != 0;
  }
  void Add(uint64_t position);
  void Save(const std::filesystem::path& path) const;

  bool operator==(const DeadRows&) const = default;

 private:
  std::string bits_;
};

// Makes the SQL of IsLiveSql work.
void RegisterDeadRows(duckdb::DatabaseInstance& database);
// A condition for a scan of as many files as there are paths. A file without dead rows has an empty one.
std::string IsLiveSql(std::span<const std::filesystem::path> saved);

}  // namespace varve::load
