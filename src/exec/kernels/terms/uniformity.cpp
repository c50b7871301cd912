#include "exec/kernels/terms/uniformity.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;
using columns::kZoneRows;

constexpr size_t kLeastRows = 64;

bool IsUniform(const Column& column, const Granule& granule, uint32_t first, uint32_t last) {
  if (column.is_constant()) return column.nulls == 0;
  if (column.zones.empty()) return false;
  uint64_t min = column.max_code;
  uint64_t max = 0;
  for (const columns::Zone& zone : column.zones.subspan(first / kZoneRows, last / kZoneRows - first / kZoneRows + 1)) {
    if (zone.nulls != 0) return false;
    min = std::min(min, zone.min_code);
    max = std::max(max, zone.max_code);
  }
  if (min == max) return true;
  return granule.micros > 1 && granule.Covers(column) &&
         granule.Of(column.ValueOf(min)) == granule.Of(column.ValueOf(max));
}

}  // namespace

Uniformity::Uniformity(const Scan& scan, const std::vector<sql::ExpressionPtr>& expressions) : scan_(scan) {
  if (scan.pipeline.relations[scan.relation].scan == nullptr) return;
  for (const sql::ExpressionPtr& expression : expressions) Add(*expression);
}

void Uniformity::Add(const duckdb::Expression& expression) {
  for (const sql::kernels::Slot slot : sql::kernels::SlotsOf(expression)) {
    if (slot.relation == scan_.relation) {
      columns_.emplace_back(slot.column, GranuleOf(scan_.context, expression, slot));
    } else {
      for (const sql::ExpressionPtr& key : scan_.pipeline.relations[slot.relation].probe_keys) Add(*key);
    }
  }
}

bool Uniformity::Holds(const Batch& batch) const {
  // Repeated rows have several partners.
  if (columns_.empty() || batch.size < kLeastRows || batch.rows.size() != 1 || !batch.ascends) return false;
  const int64_t* rows = batch.rows[0].numbers.get();
  return std::ranges::all_of(columns_, [&](const auto& column) {
    return IsUniform(scan_.column(column.first), column.second, rows[0], rows[batch.size - 1]);
  });
}

}  // namespace varve::exec::kernels
