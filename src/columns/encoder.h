#pragma once

#include <absl/container/flat_hash_map.h>

#include <duckdb/common/types/string_heap.hpp>
#include <duckdb/common/types/vector.hpp>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cache/chunk.h"
#include "columns/layout.h"

namespace varve::columns {

// Makes the cache entry of a column whose type has a scan-ready form. Equal values give equal bytes.
class Encoder {
 public:
  Encoder(const duckdb::LogicalType& type, uint32_t rows);

  // Before any row: keeps strings as they come, for a column that is too short-lived to repay a dictionary.
  void ForgoDictionary() { distinct_ = false; }
  // Before any row: spares looking for them.
  void ExpectNoNulls() { may_have_nulls_ = false; }
  // Up to the capacity of `values`, which it may flatten.
  void Append(duckdb::Vector& values, uint32_t count);
  // These two stand in for every Append. The caller first writes the values that are not NULL here, without gaps.
  // For a string type they are uint32_t, and number the entries of `dictionary`.
  char* room_for_all() { return values_.get(); }
  void TakeAll(std::span<const uint64_t> validity, std::span<const std::string_view> dictionary);
  // Once all rows are in. View() reads the result. Throws 54000 for more than 4 GB of text.
  cache::Chunk Finish();

 private:
  void AppendStrings(duckdb::Vector& values, const duckdb::UnifiedVectorFormat& format, uint32_t count);
  uint32_t NumberOf(const duckdb::string_t& text, uint32_t row);
  cache::Chunk FinishUuids();
  // The rows' numbers in `strings_` become codes, which ascend by `rank`.
  cache::Chunk FinishDictionary(std::span<uint32_t> numbers, const auto& rank);
  cache::Chunk FinishPlainStrings();
  cache::Chunk FinishPlainValues();
  template <typename T>
  cache::Chunk FinishIntegers();

  const duckdb::LogicalType type_;
  const size_t value_bytes_;  // For a string, of its number in `strings_`.
  Header header_;
  uint32_t appended_ = 0;
  bool may_have_nulls_ = true;
  bool nulls_are_filled_ = false;  // As FillNulls would have.
  std::vector<uint64_t> validity_;
  std::unique_ptr<char[]> values_;

  duckdb::StringHeap heap_;
  std::vector<std::string_view> strings_;
  bool distinct_ = true;  // Until there are too many for a dictionary.
  absl::flat_hash_map<std::string_view, uint32_t> numbers_;
  std::string source_dictionary_;
  std::vector<uint32_t> numbers_by_source_code_;
};

// Every row has `value`, which may be NULL.
Column ConstantColumn(const duckdb::Value& value, uint32_t rows);
// BIGINTs from `first` on.
Column CountingColumn(int64_t first, uint32_t rows);

}  // namespace varve::columns
