#include "exec/kernels/terms/condition.h"

#include <set>

#include "exec/kernels/terms/growth.h"

namespace varve::exec::kernels {
namespace {

// Few of a unit's rows may be selected, and the trial may show nothing.
constexpr size_t kRowsPerCountedRow = 32;

// Adds the scanned columns that decide it, also through joins. False if a row may have several partners.
bool FindCauses(const Scan& scan, const duckdb::Expression& expression, std::set<uint32_t>& columns) {
  return std::ranges::all_of(sql::kernels::SlotsOf(expression), [&](sql::kernels::Slot slot) {
    if (slot.relation == scan.relation) {
      columns.insert(slot.column);
      return true;
    }
    return scan.sides[slot.relation]->is_unique() &&
           std::ranges::all_of(scan.pipeline.relations[slot.relation].probe_keys,
                               [&](const sql::ExpressionPtr& key) { return FindCauses(scan, *key, columns); });
  });
}

}  // namespace

Condition::Condition(Terms& terms, const duckdb::Expression& expression)
    : scan_(terms.scan()), term_(terms.Get(expression)) {
  std::set<uint32_t> causes;
  if (!terms.memoizes() || MayGrowWithoutBound(expression) || !FindCauses(scan_, expression, causes) ||
      causes.size() != 1)
    return;
  column_ = *causes.begin();
  trial_ = std::make_unique<CodeTrial>(scan_, [&expression](Terms& own, const Batch& batch, int64_t* positions) {
    return simd::ListFlags(own.Get(expression).Truth(batch), 1, batch.size, positions);
  });
}

std::optional<bool> Condition::OfWholeUnit() {
  if (!trial_ || scan_.origin == nullptr || std::exchange(unit_, scan_.unit) == scan_.unit) return of_unit_;
  of_unit_.reset();
  const columns::Column& column = scan_.column(column_);
  const auto passing = column.has_codes() ? trial_->Passing(column, scan_.rows / kRowsPerCountedRow) : std::nullopt;
  if (!passing) return of_unit_;
  const std::optional<simd::CodeTest>& codes = passing->test;
  if (!codes && (column.nulls == 0 || !passing->has_null)) of_unit_ = false;
  const bool has_all_codes = codes && codes->is_range() && codes->low == 0 && codes->high == column.max_code;
  if (has_all_codes && (column.nulls == 0 || passing->has_null)) of_unit_ = true;
  return of_unit_;
}

}  // namespace varve::exec::kernels
