#include "scan/filter_notes.h"

#include "columns/layout.h"
#include "columns/reorder.h"

namespace varve::scan {
namespace {

constexpr int kUnitsPerFlush = 32;
constexpr double kMostPassingShare = 0.75;
constexpr uint64_t kFewCodes = 8;

bool IsKey(const UnitPlan& plan, catalog::ColumnId id) {
  return plan.order &&
         std::ranges::any_of(plan.order->keys, [&](const OrderKey& key) { return key.column.id() == id; });
}

bool HasAttribute(const ScanColumn& column) { return column.key_filter != nullptr && column.key_filter->attribute; }

}  // namespace

void FilterNotes::StartUnit(const Footer& footer, const UnitPlan& plan, std::span<const ScanColumn> request) {
  if (schema_ != footer.schema || units_ == kUnitsPerFlush) Flush();
  if (schema_ != footer.schema) schema_ = footer.schema;
  tallies_.resize(request.size());
  scanned_rows_ += plan.group_rows;
  ++units_;
  for (size_t position = 0; position < request.size(); ++position) {
    if (HasAttribute(request[position]) && plan.columns[position].source != nullptr)
      NoteJoin(plan, position, request[position]);
  }
}

void FilterNotes::NoteJoin(const UnitPlan& plan, size_t position, const ScanColumn& asked) {
  const columns::KeyFilter& filter = *asked.key_filter;
  const auto [attribute, buckets, touched] = *filter.attribute;
  if (tallies_[position].key.column == 0 && schema_->order_advisor().WantsMap({asked.id, attribute})) {
    if (columns::KeyMapPtr map = filter.MakeMap())
      schema_->order_advisor().SetMap({asked.id, attribute}, std::move(map));
  }
  FilterTally& tally = TallyOf(plan, position, asked, attribute);
  const double rows = plan.group_rows;
  tally.buckets = buckets;
  tally.rows.Count(rows, rows * touched / buckets, false);
  for (const auto& [column, map] : plan.order ? std::span(plan.order->keys) : std::span<const OrderKey>()) {
    if (!map || column.id() != asked.id || map->attribute() != attribute) continue;
    if (tally.map == 0) tally.map = map->id();
    if (tally.map != map->id()) continue;
    tally.mapped_rows += rows;
    if (plan.columns[position].is_settled) continue;
    const uint32_t strays = std::max(filter.Judge(*map).touched(), touched) - touched;
    tally.wasted_rows += rows * strays / buckets + plan.columns[position].unknown_keys;
  }
}

void FilterNotes::Note(const UnitPlan& plan, size_t position, const ScanColumn& asked, const columns::Column& column,
                       double passing_share) {
  const ColumnPlan& step = plan.columns[position];
  if (step.source == nullptr || !column.has_codes() || HasAttribute(asked)) return;
  if (passing_share > kMostPassingShare && !step.narrows_rows) return;
  // As with a date that has some late rows: it is cheap to filter on in any order.
  if (!column.run_ends.empty() && column.max_code < kFewCodes && !IsKey(plan, asked.id)) return;
  double rows = plan.candidates.empty() ? plan.rows.count() : 0;
  for (const columns::RowRange range : plan.candidates) rows += range.count();
  TallyOf(plan, position, asked, 0)
      .rows.Count(step.narrows_rows ? plan.group_rows : rows, passing_share * rows, asked.key_filter == nullptr);
}

FilterTally& FilterNotes::TallyOf(const UnitPlan& plan, size_t position, const ScanColumn& asked, uint64_t attribute) {
  FilterTally& tally = tallies_[position];
  if (tally.key.column != 0) return tally;
  tally.key = {asked.id, attribute};
  tally.type = asked.type_text;
  const std::optional<cache::Chunk>& form = plan.columns[position].form;
  if (form && schema_->order_advisor().WantsShape(asked.id)) {
    const columns::Column column = *columns::View(*form);
    const bool is_clustered = !column.run_ends.empty() && !IsKey(plan, asked.id);
    tally.shape = {static_cast<double>(columns::CountDistinct(column)), is_clustered ? 1.0 : 0.0};
  }
  return tally;
}

void FilterNotes::Flush() {
  const memory::WorkingFor shared(memory::kNobody);
  if (units_ != 0) schema_->order_advisor().Add(tallies_, scanned_rows_, units_, Now());
  tallies_.clear();
  scanned_rows_ = units_ = 0;
}

}  // namespace varve::scan
