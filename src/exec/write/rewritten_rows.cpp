#include "exec/write/rewritten_rows.h"

#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/null_filter.hpp>

#include "base/in_parallel.h"
#include "catalog/files/masked_file.h"
#include "embedded/column_type.h"
#include "load/periods.h"
#include "scan/file_bytes.h"
#include "scan/footer.h"
#include "scan/masks.h"
#include "sql/hidden_columns.h"

namespace varve::exec {
namespace {

using duckdb::FlatVector;
using duckdb::idx_t;
using duckdb::LogicalType;

constexpr uint32_t kPrefetchedUnits = 8;
constexpr size_t kFootersAtOnce = 16;

enum : uint8_t { kRow, kAction, kFirstValue };

// A column's old values followed by the new ones of a chunk's changes, and which of them each row gets.
struct Overlay {
  Overlay(duckdb::Vector& old, idx_t rows) : values(old.GetType(), 2 * STANDARD_VECTOR_SIZE), choice(0, rows) {
    duckdb::VectorOperations::Copy(old, values, rows, 0, 0);
  }

  duckdb::Vector values;
  duckdb::SelectionVector choice;
};

duckdb::vector<LogicalType> ChangeTypes(const pb::WritePlan& plan) {
  duckdb::vector<LogicalType> types = {LogicalType::BIGINT, LogicalType::INTEGER};
  for (const uint32_t column : plan.shape().columns()) {
    types.push_back(embedded::ParseType(plan.columns().at(static_cast<int>(column)).type()));
  }
  return types;
}

duckdb::TableFilterSet FiltersOfSlice(const pb::WritePlan& plan) {
  duckdb::TableFilterSet filters;
  if (!plan.has_slice()) return filters;
  const auto key = std::ranges::find(plan.columns(), plan.options().cluster_by(0), &catalog::pb::Column::id);
  const duckdb::ColumnIndex column(key - plan.columns().begin());
  const auto compared = [&](duckdb::ExpressionType comparison, const std::string& cut) {
    return duckdb::make_uniq<duckdb::ConstantFilter>(comparison, load::ValueOfCut(*key, cut).value());
  };
  const auto from = [&] { return compared(duckdb::ExpressionType::COMPARE_GREATERTHANOREQUALTO, plan.slice().from()); };
  if (plan.slice().has_below()) {
    filters.PushFilter(column, compared(duckdb::ExpressionType::COMPARE_LESSTHAN, plan.slice().below()));
    if (plan.slice().has_from()) filters.PushFilter(column, from());
    return filters;
  }
  auto highest = duckdb::make_uniq<duckdb::ConjunctionOrFilter>();
  highest->child_filters.push_back(from());
  highest->child_filters.push_back(duckdb::make_uniq<duckdb::IsNullFilter>());
  filters.PushFilter(column, std::move(highest));
  return filters;
}

[[noreturn]] void FailOnMissingRow() {
  throw Error(sqlstate::kInternal, "internal error: a change names a row that its file does not have");
}

}  // namespace

duckdb::vector<LogicalType> TypesOf(const pb::WritePlan& plan) {
  duckdb::vector<LogicalType> types;
  for (const catalog::pb::Column& column : plan.columns()) types.push_back(embedded::ParseType(column.type()));
  return types;
}

void ForEachChange(const pb::WritePlan& plan, const pb::RewriteInput& input,
                   const std::function<void(uint64_t row, const sql::pb::ChangeShape::Action&)>& visit) {
  duckdb::DataChunk changes;
  changes.Initialize(duckdb::Allocator::DefaultAllocator(), ChangeTypes(plan));
  for (sql::BatchReader batch(input.changes()); batch.Next(changes); changes.Reset()) {
    changes.Flatten();
    const auto* numbers = FlatVector::GetData<int64_t>(changes.data[kRow]);
    const auto* actions = FlatVector::GetData<int32_t>(changes.data[kAction]);
    for (idx_t i = 0; i < changes.size(); ++i) visit(numbers[i], plan.shape().actions(actions[i]));
  }
}

uint64_t MostRowsOfSlice(scan::FileScanner& scanner, const pb::WritePlan& plan,
                         const std::shared_ptr<cache::ReadContext>& reads) {
  const duckdb::TableFilterSet key_range = FiltersOfSlice(plan);
  scan::ScanRequest request{.columns = {plan.columns().begin(), plan.columns().end()}, .filters = &key_range};
  request.Seal();
  std::atomic<uint64_t> rows = 0;
  InParallel(plan.inputs_size(), kFootersAtOnce, [&](size_t input, size_t) {
    const catalog::pb::DataFile file = catalog::Unmasked(plan.inputs(static_cast<int>(input)).file());
    scan::FileBytes bytes = scanner.BytesOf(file, reads);
    const std::shared_ptr<const scan::Footer> footer = scanner.FooterOf(bytes);
    std::vector<columns::Unit> units;
    units.reserve(file.row_groups());
    for (uint32_t row_group = 0; row_group < file.row_groups(); ++row_group) units.push_back({file, row_group});
    for (const auto [group, is_empty] : std::views::zip(footer->row_groups, scanner.FindEmpty(request, units)))
      rows += is_empty != 0 ? 0 : group.rows;
  });
  return rows;
}

RewrittenRows::RewrittenRows(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, const pb::WritePlan& plan,
                             std::shared_ptr<cache::ReadContext> reads, UnreadColumns unread)
    : plan_(plan),
      scanner_(scanner),
      unread_(std::move(unread)),
      connection_(database),
      key_range_(FiltersOfSlice(plan)),
      request_{.columns = {plan.columns().begin(), plan.columns().end()}, .reads = std::move(reads)} {
  duckdb::vector<LogicalType> types = TypesOf(plan);
  result_.InitializeEmpty(types);
  changes_.Initialize(*connection_.context, ChangeTypes(plan));

  request_.is_last_read = true;
  if (plan.has_slice()) request_.filters = &key_range_;
  request_.columns.push_back(sql::HiddenColumn(sql::kRowColumn));
  types.emplace_back(LogicalType::BIGINT);
  read_.Initialize(*connection_.context, types);
  if (plan.only_updated_rows()) WantOnlyUpdatedRows();
  // Few row groups have an updated row, and the others cost nothing.
  const uint32_t ahead = plan.only_updated_rows() ? plan.inputs(0).file().row_groups() : kPrefetchedUnits;
  for (uint32_t i = 0; i < ahead; ++i) PrefetchAhead();
}

void RewrittenRows::WantOnlyUpdatedRows() {
  std::vector<uint32_t> rows;
  std::vector<size_t> times_set(plan_.shape().columns_size());
  ForEachChange(plan_, plan_.inputs(0), [&](uint64_t row, const sql::pb::ChangeShape::Action& action) {
    if (!action.deletes()) rows.push_back(row);
    for (const uint32_t value : action.values()) ++times_set[value];
  });
  for (const auto [column, times] : std::views::zip(plan_.shape().columns(), times_set)) {
    if (times == rows.size()) request_.filter_only.push_back(column);
  }
  request_.only_rows = std::make_shared<scan::Positions>(std::move(rows));
}

duckdb::DataChunk* RewrittenRows::Next() {
  do {
    if (!ReadChunk()) return nullptr;
    ApplyChanges();
  } while (result_.size() == 0);
  return &result_;
}

bool RewrittenRows::Advance(Position& position) const {
  if (position.input == plan_.inputs_size()) return false;
  if (position.input < 0 || ++position.row_group == plan_.inputs(position.input).file().row_groups()) {
    position = {position.input + 1, 0};
  }
  return position.input < plan_.inputs_size();
}

void RewrittenRows::PrefetchAhead() {
  if (!Advance(prefetched_)) return;
  scanner_.Prefetch(RequestFor(prefetched_.row_group), {plan_.inputs(prefetched_.input).file(), prefetched_.row_group});
}

scan::ScanRequest RewrittenRows::RequestFor(uint32_t row_group) const {
  scan::ScanRequest request = request_;
  if (!unread_.empty()) request.filter_only = unread_.at(row_group);
  return request;
}

bool RewrittenRows::ReadChunk() {
  while (!reader_ || !reader_->Next(read_)) {
    const bool more = Advance(position_);
    if ((!more || position_.row_group == 0) && FillChanges()) FailOnMissingRow();
    if (!more) return false;
    const uint32_t row_group = position_.row_group;
    if (row_group == 0) StartInput();
    if (row_group == 0 || (!unread_.empty() && unread_[row_group] != unread_[row_group - 1])) {
      scan::ScanRequest request = RequestFor(row_group);
      request.filters = &row_range_;
      reader_ = scanner_.NewReader(*connection_.context, std::move(request));
    }
    PrefetchAhead();
    reader_->Start({plan_.inputs(position_.input).file(), row_group});
  }
  return true;
}

void RewrittenRows::StartInput() {
  const pb::RewriteInput& input = plan_.inputs(position_.input);
  reader_.reset();
  row_range_ = FiltersOfSlice(plan_);
  const auto bound = [&](duckdb::ExpressionType comparison, uint64_t row) {
    row_range_.PushFilter(
        duckdb::ColumnIndex(plan_.columns_size()),
        duckdb::make_uniq<duckdb::ConstantFilter>(comparison, duckdb::Value::BIGINT(static_cast<int64_t>(row))));
  };
  bound(duckdb::ExpressionType::COMPARE_GREATERTHANOREQUALTO, input.begin_row());
  bound(duckdb::ExpressionType::COMPARE_LESSTHAN, input.end_row());
  // Only the one input of a plan can be a part of a file, and its range is as good for prefetching.
  if (plan_.inputs_size() == 1) request_.filters = &row_range_;
  change_batch_ = sql::BatchReader(input.changes());
}

bool RewrittenRows::FillChanges() {
  for (;; ++next_change_) {
    if (next_change_ >= changes_.size()) {
      changes_.Reset();
      next_change_ = 0;
      if (!change_batch_.Next(changes_)) return false;
      changes_.Flatten();
    }
    if (!IsLeftToMask(next_change_)) return true;
  }
}

bool RewrittenRows::IsLeftToMask(idx_t change) const {
  return plan_.only_updated_rows() &&
         plan_.shape().actions(FlatVector::GetData<int32_t>(changes_.data[kAction])[change]).deletes();
}

void RewrittenRows::ApplyChanges() {
  const idx_t rows = read_.size();
  read_.data.back().Flatten(rows);
  const std::span positions(FlatVector::GetData<int64_t>(read_.data.back()), rows);
  const sql::pb::ChangeShape& shape = plan_.shape();
  std::vector<bool> deleted(rows);
  std::vector<Overlay> overlays;
  for (idx_t values = rows, row = 0; FillChanges();) {
    const auto* numbers = FlatVector::GetData<int64_t>(changes_.data[kRow]);
    const auto* actions = FlatVector::GetData<int32_t>(changes_.data[kAction]);
    const idx_t begin = next_change_;
    while (next_change_ < changes_.size() && numbers[next_change_] <= positions.back()) ++next_change_;
    if (next_change_ == begin) break;
    for (int i = 0; i < shape.columns_size(); ++i) {
      if (values == rows) overlays.emplace_back(read_.data[shape.columns(i)], rows);
      duckdb::VectorOperations::Copy(changes_.data[kFirstValue + i], overlays[i].values, next_change_, begin, values);
    }
    for (idx_t change = begin; change < next_change_; ++change, ++values) {
      if (IsLeftToMask(change)) continue;
      while (positions[row] < numbers[change]) ++row;
      if (positions[row] != numbers[change]) FailOnMissingRow();
      const sql::pb::ChangeShape::Action& action = shape.actions(actions[change]);
      deleted.at(row) = action.deletes();
      for (const uint32_t value : action.values()) overlays.at(value).choice.set_index(row, values);
    }
  }

  for (size_t i = 0; i < result_.ColumnCount(); ++i) result_.data[i].Reference(read_.data[i]);
  for (size_t i = 0; i < overlays.size(); ++i) {
    result_.data[shape.columns(static_cast<int>(i))].Slice(overlays[i].values, overlays[i].choice, rows);
  }
  result_.SetCardinality(rows);
  duckdb::SelectionVector kept(rows);
  idx_t count = 0;
  for (idx_t row = 0; row < rows; ++row) {
    if (!deleted[row]) kept.set_index(count++, row);
  }
  if (count < rows) result_.Slice(kept, count);
}

}  // namespace varve::exec
