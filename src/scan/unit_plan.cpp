#include "scan/unit_plan.h"

#include <algorithm>

#include "base/hash.h"
#include "cache/entry_name.h"
#include "catalog/files/scan_entry.h"
#include "columns/integers.h"
#include "columns/layout.h"
#include "embedded/column_default.h"
#include "embedded/column_type.h"
#include "scan/candidates.h"
#include "scan/copy_pieces.h"
#include "scan/filter_bounds.h"
#include "scan/needles.h"
#include "sql/hidden_columns.h"

namespace varve::scan {
namespace {

ColumnBounds StoredBounds(const ScanColumn& column, const FileColumn* source, const RowGroupInfo& group) {
  if (source == nullptr) return {.may_have_value = false};
  const duckdb::ParquetColumnSchema& schema = *source->schema;
  if (!schema.children.empty()) return {};

  const ChunkInfo& chunk = group.chunks[source->first_leaf];
  ColumnBounds bounds{.may_have_null = chunk.null_count != 0, .may_have_value = chunk.null_count != group.rows};
  // Bounds of another type may be in another order, as for numbers stored as text.
  if (!chunk.bounds || schema.type != column.type) return bounds;
  // Without a filter, bounds matter only if they show the column to be constant.
  if (column.filter == nullptr && chunk.bounds->first != chunk.bounds->second) return bounds;
  bounds.range = ValueRange(chunk, schema);
  return bounds;
}

std::span<const IntegerBounds::Bounds> IntegerBoundsOf(const ScanColumn& column, const FileColumn& source,
                                                       const Footer& footer) {
  return footer.integer_bounds->Of(source.first_leaf, [&] {
    const memory::WorkingFor shared(memory::kNobody);
    std::vector<IntegerBounds::Bounds> all(footer.row_groups.size());
    for (auto [group, integers] : std::views::zip(footer.row_groups, all)) {
      const ColumnBounds bounds = StoredBounds(column, &source, group);
      integers.may_have_null = bounds.may_have_null;
      if (!bounds.may_have_value) {
        std::swap(integers.min, integers.max);
      } else if (bounds.range) {
        integers.min = static_cast<int64_t>(columns::ClampedInteger(bounds.range->first));
        integers.max = static_cast<int64_t>(columns::ClampedInteger(bounds.range->second));
      }
    }
    return all;
  });
}

bool IsSignedWord(const duckdb::LogicalType& type) {
  using enum duckdb::PhysicalType;
  return std::ranges::contains(std::array{INT8, INT16, INT32, INT64}, type.InternalType());
}

// They are kept with the footer, so they cannot serve a hidden column, whose NULLs mean what the unit's entry says.
bool HasIntegerBounds(const ScanColumn& column, const FileColumn& source) {
  return column.id < catalog::kLoadedVersionColumn && column.passing && source.schema->type == column.type &&
         IsSignedWord(column.type);
}

bool MayHave(const IntegerBounds::Bounds& bounds, const columns::IntegerSet& values) {
  const auto* range = values.From(bounds.min);
  return (range != nullptr && range->low <= bounds.max) || (values.has_null && bounds.may_have_null);
}

// Whether it has many values, and its bounds have room for many more.
bool SeldomHasNeedles(const ScanColumn& column, const ChunkInfo& chunk, const ColumnBounds& bounds, uint32_t rows) {
  if (chunk.has_few_values) return false;
  if (column.type == duckdb::LogicalType::UUID || column.type == duckdb::LogicalType::VARCHAR) return true;
  if (!column.passing || !bounds.range) return false;
  const columns::Int128 span =
      columns::ClampedInteger(bounds.range->second) - columns::ClampedInteger(bounds.range->first);
  return span > columns::Int128{2} * rows * column.needles.size();
}

ColumnBounds Between(int64_t min, int64_t max) {
  return {.may_have_null = false, .range = std::pair(duckdb::Value::BIGINT(min), duckdb::Value::BIGINT(max))};
}

// For a hidden column that the row group holds no value of.
ColumnBounds ImpliedBounds(catalog::ColumnId id, const columns::Unit& unit, const RowGroupInfo& group) {
  if (id == sql::kFileColumn) return Between(unit.file.id(), unit.file.id());
  if (id == sql::kChangeColumn) return Between(unit.file.change(), unit.file.change());
  if (id == sql::kRowColumn) return Between(group.first_row, group.first_row + group.rows - 1);
  const catalog::Version birth = unit.file.birth_version();
  if (id == catalog::kLoadedVersionColumn && birth != 0) return Between(birth, birth);
  return {.may_have_value = false};
}

// Of the values that a scan gives. Whatever rules a unit out must ask here.
ColumnBounds BoundsOf(const ScanColumn& column, const FileColumn* source, const columns::Unit& unit,
                      const RowGroupInfo& group) {
  ColumnBounds stored = StoredBounds(column, source, group);
  return stored.may_have_value ? std::move(stored) : ImpliedBounds(column.id, unit, group);
}

std::optional<duckdb::Value> OnlyValue(const ColumnBounds& bounds, const duckdb::LogicalType& type) {
  if (!bounds.may_have_value) return duckdb::Value(type);
  // Equal floating-point bounds may hide both 0 and -0.
  if (bounds.may_have_null || !bounds.range || type.IsFloating()) return std::nullopt;
  return bounds.range->first == bounds.range->second ? std::optional(bounds.range->first) : std::nullopt;
}

// Says where each stored column is to be found. False if the cache has nothing of the row group in the plan's order.
bool FindForms(const std::vector<ScanColumn>& columns, const Footer& footer, const columns::Unit& unit,
               cache::DiskCache& cache, UnitPlan& plan) {
  const Instant now = Now();
  plan.chunks.clear();
  bool found_any = FindCandidates(columns, footer, unit, cache, now, plan);
  if (plan.rows.count() == 0) return true;
  for (size_t position = 0; position < columns.size(); ++position) {
    ColumnPlan& step = plan.columns[position];
    step.form.reset();
    step.first_chunk.reset();
    step.is_put_off = (step.is_settled && !columns[position].key_filter->key_is_read) ||
                      (plan.searched_in_vain && position != *plan.searched_in_vain);
    if (step.source != nullptr && !step.is_put_off)
      found_any |= FindForm(columns[position], position, footer, unit, cache, now, plan);
  }
  return found_any;
}

bool LacksOrder(const ColumnPlan& step) { return step.first_chunk && !step.is_reordered; }

// Reordering a column takes the keys in the file's order.
void AddKeysIfNeeded(const Footer& footer, const columns::Unit& unit, UnitPlan& plan) {
  if (!plan.order || std::ranges::none_of(plan.columns, LacksOrder)) return;
  for (const ScanColumn& key : ScanColumnsOf({.columns = plan.order->columns()})) {
    const FileColumn* source = footer.schema->Find(key.id);
    if (source == nullptr) continue;
    const store::ByteRange range = footer.row_groups[unit.row_group].chunks[source->first_leaf].range;
    plan.chunks.push_back({unit.file.id(), range, FormName(key, unit, nullptr)});
  }
}

void ChooseOrder(const std::vector<ScanColumn>& columns, const Footer& footer, const columns::Unit& unit,
                 cache::DiskCache& cache, bool any_order, UnitPlan& plan) {
  const auto take = [&](OrderPtr order) {
    plan.order = std::move(order);
    const bool found_any = FindForms(columns, footer, unit, cache, plan);
    if (!plan.order) return;
    // A form that would soon be evicted again does not repay its reordering.
    if (found_any && !(std::ranges::any_of(plan.columns, LacksOrder) && cache.IsTooSmall(Now()))) return;
    plan.order = nullptr;
    FindForms(columns, footer, unit, cache, plan);
  };
  const OrderPtr known = any_order ? footer.order->current() : nullptr;
  take(known);
  if (!any_order || known || plan.chunks.empty()) return;
  if (OrderPtr noted = footer.order->ReadNote(cache)) take(std::move(noted));
}

// Equal for the types that give a stored column the same form. A sum's plan reads its columns with more digits.
uint64_t HashOfForms(const ScanColumn& column) {
  const bool is_decimal = column.type.id() == duckdb::LogicalTypeId::DECIMAL;
  if (!(is_decimal || column.type.IsIntegral()) || !IsSignedWord(column.type)) return HashBytes(column.type_text);
  return MixBits(1 + (is_decimal ? duckdb::DecimalType::GetScale(column.type) : 0));
}

// Keys in so many ranges are in every zone.
bool LieAllOver(const columns::IntegerSet& keys, const columns::Column& form) {
  constexpr size_t kMostRanges = 256;
  const auto* first = keys.From(form.min());
  const size_t far = first == nullptr ? keys.ranges.size() : first - keys.ranges.data() + kMostRanges;
  return far < keys.ranges.size() && keys.ranges[far].low <= form.max();
}

// Returns the codes by which the form's zones are worth judging.
std::optional<columns::CodeSet> SoughtCodes(const ScanColumn& column, const columns::Column& form) {
  if (form.zones.empty()) return std::nullopt;
  if (form.encoding != columns::Encoding::kOffsets) return CodesOfNeedles(column, form);
  if (!column.passing || LieAllOver(*column.passing, form)) return std::nullopt;
  return columns::CodesOf(*column.passing, form);
}

// By the zones of the filtered columns that are at hand. False if no row is left.
bool NarrowRows(const std::vector<ScanColumn>& columns, UnitPlan& plan) {
  for (auto [column, step] : std::views::zip(columns, plan.columns)) {
    if (!step.form || column.filter == nullptr || !plan.lacking_runs.empty()) continue;
    const columns::Column form = *columns::View(*step.form);
    const std::optional<columns::CodeSet> codes = SoughtCodes(column, form);
    if (!codes) continue;
    const columns::RowRange rows = columns::RowsThatMayHave(form, *codes);
    step.narrows_rows |= rows.count() != plan.group_rows;
    plan.rows = {std::max(plan.rows.first, rows.first), std::min(plan.rows.end, rows.end)};
    if (plan.rows.first >= plan.rows.end) return false;
  }
  if (!FitCandidates(plan)) return false;
  const auto share = [&](uint32_t row) { return static_cast<float>(row) / static_cast<float>(plan.group_rows); };
  for (const ColumnPlan& step : plan.columns) {
    if (step.form) columns::PrefetchPart(step.form->bytes, plan.rows);
    // A form that has yet to be reordered is needed whole.
    if (step.first_chunk && (!plan.order || step.is_reordered)) {
      plan.chunks[*step.first_chunk].needed = {share(plan.rows.first), share(plan.rows.end)};
    }
  }
  return true;
}

}  // namespace

bool FindForm(const ScanColumn& column, size_t position, const Footer& footer, const columns::Unit& unit,
              const cache::DiskCache& cache, Instant now, UnitPlan& plan) {
  ColumnPlan& step = plan.columns[position];
  auto resident =
      footer.resident->Find({unit.row_group, step.source->first_leaf, column.type_hash, IdOf(plan.order)}, now);
  const bool is_due = !resident || resident->use_is_due;
  step.form = std::move(resident);
  step.is_reordered = false;
  if (!is_due) return true;
  step.first_chunk = plan.chunks.size();
  for (const ChunkInfo& chunk : footer.row_groups[unit.row_group].ChunksOf(*step.source)) {
    plan.chunks.push_back({unit.file.id(), chunk.range});
  }
  if (!columns::HasScanReadyForm(column.type)) return false;
  std::string& form = plan.chunks[*step.first_chunk].form = FormName(column, unit, plan.order);
  step.is_reordered = plan.order && cache.Contains(form);
  if (plan.order && !step.is_reordered) form = FormName(column, unit, nullptr);
  return step.form || step.is_reordered;
}

std::string FormName(const ScanColumn& column, const columns::Unit& unit, const OrderPtr& order) {
  const std::array<uint64_t, 4> part = {(uint64_t{unit.row_group} << 32) | column.id, column.type_hash,
                                        columns::kLayoutVersion, IdOf(order)};
  return cache::EntryName(cache::EntryKind::kColumn, unit.file.id(),
                          {reinterpret_cast<const char*>(&part), sizeof part});
}

std::vector<ScanColumn> ScanColumnsOf(const ScanRequest& request) {
  std::vector<ScanColumn> columns;
  columns.reserve(request.columns.size());
  for (const catalog::pb::Column& column : request.columns) {
    columns.push_back(
        {.id = column.id(),
         .id_in_rows = column.id(),
         .measure = column.measure(),
         .type = column.id() == 0 ? duckdb::LogicalType::SQLNULL : embedded::ParseType(column.type()),
         .type_text = column.type(),

         .absent_value = column.has_absent_value() ? std::optional(embedded::AbsentValue(column)) : std::nullopt,
         .is_output = column.id() != 0 && !std::ranges::contains(request.filter_only, columns.size())});
    columns.back().type_hash = HashOfForms(columns.back());
  }
  if (request.filters != nullptr) {
    for (const auto& [position, filter] : request.filters->filters) {
      columns.at(position).filter = filter.get();
      columns[position].passing = columns::IntegersPassing(*filter, columns[position].type);
      columns[position].needles = NeedlesOf(columns[position]);
    }
  }
  for (const columns::KeyFilter* filter : request.key_filters) columns.at(filter->position).key_filter = filter;
  return columns;
}

void ChooseMeasures(std::vector<ScanColumn>& columns, const FileSchema& schema) {
  for (ScanColumn& column : columns) {
    if (column.measure != 0) column.id = schema.Find(column.measure) != nullptr ? column.measure : column.id_in_rows;
  }
}

bool NeedsNoRead(const std::vector<ScanColumn>& columns, const columns::Unit& unit) {
  return unit.file.row_groups() == 1 && !unit.copy && catalog::IsWhole(unit.file) &&
         std::ranges::all_of(columns, [](const auto& column) { return column.id == 0; });
}

bool IsSpared(const ScanColumn& column, const FileColumn& source, const Footer& footer, uint32_t row_group) {
  if (column.is_output || !HasIntegerBounds(column, source)) return false;
  const IntegerBounds::Bounds& bounds = IntegerBoundsOf(column, source, footer)[row_group];
  const auto* range = column.passing->From(bounds.max);
  return range != nullptr && range->low <= bounds.min && !bounds.may_have_null;
}

std::optional<std::pair<int64_t, int64_t>> BoundsWithoutNulls(const ScanColumn& column, const FileColumn& source,
                                                              const RowGroupInfo& group) {
  const bool is_plain = column.id < catalog::kLoadedVersionColumn && source.schema->type == column.type;
  if (!is_plain || !IsSignedWord(column.type)) return std::nullopt;
  const ChunkInfo& chunk = group.chunks[source.first_leaf];
  if (chunk.null_count != 0 || !chunk.bounds) return std::nullopt;
  return ValueRange(chunk, *source.schema).transform([](const auto& range) {
    return std::pair(static_cast<int64_t>(columns::ClampedInteger(range.first)),
                     static_cast<int64_t>(columns::ClampedInteger(range.second)));
  });
}

void FlagEmptyUnits(const std::vector<ScanColumn>& columns, const Footer& footer, std::span<const columns::Unit> units,
                    std::span<uint8_t> flags) {
  for (const ScanColumn& column : columns) {
    const FileColumn* source = column.filter != nullptr ? footer.schema->Find(column.id) : nullptr;
    if (source == nullptr) continue;
    std::span<const IntegerBounds::Bounds> integers;
    if (HasIntegerBounds(column, *source)) integers = IntegerBoundsOf(column, *source, footer);
    const auto is_empty = [&](const columns::Unit& unit) {
      const RowGroupInfo& group = footer.row_groups.at(unit.row_group);
      return integers.empty() ? Excludes(*column.filter, BoundsOf(column, source, unit, group))
                              : !MayHave(integers[unit.row_group], *column.passing);
    };
    for (auto [unit, flag] : std::views::zip(units, flags)) flag = flag != 0 || is_empty(unit);
  }
}

std::optional<UnitPlan> PlanUnit(const std::vector<ScanColumn>& columns, const Footer& footer,
                                 const columns::Unit& unit, const FileBytes& bytes, ScanOptions options) {
  const RowGroupInfo& group = footer.row_groups.at(unit.row_group);
  const auto rows = static_cast<uint32_t>(group.rows);
  // A selective scan waits mostly for such small things, so they are asked for together.
  for (const ScanColumn& column : columns) {
    const FileColumn* source = footer.schema->Find(column.id);
    if (source == nullptr) continue;
    __builtin_prefetch(&group.chunks[source->first_leaf]);
    __builtin_prefetch(&group.chunks[source->first_leaf].bounds);
  }
  footer.resident->Prefetch(unit.row_group);
  UnitPlan plan{.columns = std::vector<ColumnPlan>(columns.size()), .group_rows = rows, .rows = {0, rows}};
  for (size_t i = 0; i < columns.size(); ++i) {
    const ScanColumn& column = columns[i];
    if (column.id == 0) continue;
    ColumnPlan& step = plan.columns[i];
    const FileColumn* source = footer.schema->Find(column.id);
    if (source == nullptr && column.absent_value) {
      step.constant = *column.absent_value;
      step.needs_filter = column.filter != nullptr;
      continue;
    }
    if (source != nullptr && IsSpared(column, *source, footer, unit.row_group)) continue;
    const ColumnBounds bounds = BoundsOf(column, source, unit, group);
    if (column.filter != nullptr) {
      if (Excludes(*column.filter, bounds)) return std::nullopt;
      step.needs_filter = HasResidual(*column.filter, bounds);
    }
    if (!column.is_output && !step.needs_filter) continue;
    if (auto value = OnlyValue(bounds, column.type)) {
      step.constant = std::move(*value);
      continue;
    }
    if (column.id == sql::kRowColumn) {
      step.constant = bounds.range->first;
      step.counts_up = true;
      options.any_order = false;
      continue;
    }
    step.source = source;
    if (unit.copy) continue;
    if (!column.needles.empty() && !MayHaveNeedles(column, footer, unit, bytes.cache(), step)) return std::nullopt;
    if (!step.lacks_bloom || !SeldomHasNeedles(column, group.chunks[source->first_leaf], bounds, rows)) continue;
    RecallBloom(column, footer, unit, bytes.cache(), step);
    if (!MayHaveNeedles(column, footer, unit, bytes.cache(), step)) return std::nullopt;
    if (step.lacks_bloom) plan.searched_in_vain = i;
  }
  ChooseOrder(columns, footer, unit, bytes.cache(),
              options.any_order && !unit.copy && rows >= kLeastRowsToReorder && !bytes.is_one_chunk(), plan);
  if (plan.rows.count() == 0) return std::nullopt;
  AddKeysIfNeeded(footer, unit, plan);
  if (!options.fewer_rows || bytes.is_one_chunk()) return plan;
  if (unit.copy) NarrowToPiece(unit, plan);
  if (!NarrowRows(columns, plan)) return std::nullopt;
  return plan;
}

}  // namespace varve::scan
