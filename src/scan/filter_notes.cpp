#include "scan/filter_notes.h"

#include "columns/layout.h"
#include "columns/reorder.h"

namespace varve::scan {
namespace {

constexpr int kUnitsPerFlush = 32;
constexpr uint64_t kFewCodes = 8;

}  // namespace

void FilterNotes::StartUnit(const Footer& footer, const UnitPlan& plan, size_t columns) {
  if (schema_ != footer.schema || units_ == kUnitsPerFlush) Flush();
  if (schema_ != footer.schema) schema_ = footer.schema;
  tallies_.resize(columns);
  scanned_rows_ += plan.group_rows;
  ++units_;
}

void FilterNotes::Note(const UnitPlan& plan, size_t position, const ScanColumn& asked, const columns::Column& column,
                       double passing_share) {
  const ColumnPlan& step = plan.columns[position];
  if (step.source == nullptr || !column.has_codes()) return;
  // As with a date that has some late rows: it is cheap to filter on in any order.
  const bool is_key = plan.order && std::ranges::contains(plan.order->keys, asked.id, &catalog::pb::Column::id);
  if (!is_key && !column.run_ends.empty() && column.max_code < kFewCodes) return;

  FilterTally& tally = tallies_[position];
  if (tally.id == 0) {
    tally.id = asked.id;
    tally.type = asked.type_text;
    if (step.form && !schema_->order_advisor().HasCounted(asked.id)) {
      tally.distinct = std::max(columns::CountDistinct(*columns::View(*step.form)), 1U);
      tally.rows_per_value = plan.group_rows / tally.distinct;
    }
  }
  tally.Count(step.narrows_rows ? plan.group_rows : plan.rows.count(), passing_share * plan.rows.count());
}

void FilterNotes::Flush() {
  const memory::WorkingFor shared(memory::kNobody);
  if (units_ != 0) schema_->order_advisor().Add(tallies_, scanned_rows_, Now());
  tallies_.clear();
  scanned_rows_ = units_ = 0;
}

}  // namespace varve::scan
