#include "exec/kernels/joins/key_bits_side.h"

#include <algorithm>

#include "base/error.h"
#include "sql/estimates/estimates.h"
#include "sql/logical/plan_tree.h"

namespace varve::exec::kernels {
namespace {

using sql::kernels::Relation;

// Clearing the bits must be repaid by the index that is not built, or by the keys that are not hashed.
constexpr uint64_t kBitsPerKey = 512;
constexpr uint64_t kBitsPerScannedRow = 8;
constexpr uint64_t kMostBits = 1 << 28;

// Says whether it has passed over a NULL.
bool ForEachKey(const duckdb::ColumnDataCollection& rows, uint32_t column, const auto& visit) {
  bool has_null = false;
  for (duckdb::DataChunk& chunk : rows.Chunks({duckdb::column_t{column}})) {
    sql::WithIntegerType(rows.Types()[column], [&]<typename T>(T) {
      const std::span keys(duckdb::FlatVector::GetData<T>(chunk.data[0]), chunk.size());
      const duckdb::ValidityMask& valid = duckdb::FlatVector::Validity(chunk.data[0]);
      if (valid.AllValid()) return static_cast<void>(std::ranges::for_each(keys, visit));
      for (size_t row = 0; row < keys.size(); ++row) valid.RowIsValid(row) ? visit(keys[row]) : void(has_null = true);
    });
  }
  return has_null;
}

}  // namespace

std::shared_ptr<const JoinSide> SideOfKeyBits(const sql::kernels::Pipeline& pipeline, const Relation& relation,
                                              const duckdb::ColumnDataCollection& rows) {
  if (relation.key_columns.size() != 1) return nullptr;
  const uint32_t column = relation.key_columns[0];
  if (!sql::kernels::OnlyTestsInteger(relation.join, relation.types[column])) return nullptr;

  int64_t min = INT64_MAX;
  int64_t max = INT64_MIN;
  const bool has_null = ForEachKey(rows, column, [&](int64_t key) {
    min = std::min(min, key);
    max = std::max(max, key);
  });
  if (min > max) return nullptr;
  duckdb::LogicalGet* scan = pipeline.relations[0].scan;
  const uint64_t scanned = scan != nullptr ? sql::AsTableScan(*scan)->scan.estimated_rows() : 0;
  const uint64_t last = static_cast<uint64_t>(max) - static_cast<uint64_t>(min);
  if (last >= std::min(kBitsPerKey * rows.Count() + kBitsPerScannedRow * scanned, kMostBits)) {
    if (rows.Count() <= sql::kernels::kMaxComputedRows || relation.is_key_filter) return nullptr;
    throw Error(sqlstate::kOutOfMemory, "a join's side has too many rows to index");
  }

  IndexedTable table{.rows = static_cast<uint32_t>(last + 1)};
  table.columns.resize(relation.types.size());
  table.index = std::make_shared<KeyIndex>(min, table.rows);
  RowMask keys;
  keys.Reset(table.rows, false);
  ForEachKey(rows, column, [&keys, min](int64_t key) { keys.Add(key - min); });
  auto passing = std::make_shared<PassingRows>(table, relation, std::move(keys));
  passing->has_null_key = has_null;
  return std::make_shared<JoinSide>(std::move(table), relation, std::move(passing));
}

}  // namespace varve::exec::kernels
