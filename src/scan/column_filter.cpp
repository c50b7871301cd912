#include "scan/column_filter.h"

#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/expression_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>
#include <parquet_reader.hpp>

#include "base/fallback.h"
#include "embedded/instance.h"
#include "scan/filter_bounds.h"

namespace varve::scan {
namespace {

using columns::Encoding;
using duckdb::TableFilterType;

// Judging a dictionary anew for each unit pays, for an optional filter, only if it is small.
constexpr uint32_t kMostEntriesForOptional = 2048;

bool MayChange(const duckdb::TableFilter& filter) {
  const auto any = [](const auto& children) {
    return std::ranges::any_of(children, [](const auto& child) { return MayChange(*child); });
  };
  switch (filter.filter_type) {
    case TableFilterType::OPTIONAL_FILTER:
      return MayChange(*filter.Cast<duckdb::OptionalFilter>().child_filter);
    case TableFilterType::CONJUNCTION_AND:
      return any(filter.Cast<duckdb::ConjunctionAndFilter>().child_filters);
    case TableFilterType::CONJUNCTION_OR:
      return any(filter.Cast<duckdb::ConjunctionOrFilter>().child_filters);
    default:
      return filter.filter_type == TableFilterType::DYNAMIC_FILTER;
  }
}

}  // namespace

void ColumnFilter::Test::Add(duckdb::unique_ptr<duckdb::TableFilter> filter) {
  if (filter) parts_.emplace_back(std::move(filter), nullptr);
}

duckdb::idx_t ColumnFilter::Test::Apply(duckdb::ClientContext& context, duckdb::Vector& values, duckdb::idx_t count,
                                        duckdb::SelectionVector& passing) {
  duckdb::idx_t left = count;
  for (auto& [filter, state] : parts_) {
    if (left == 0) break;
    if (!state) state = duckdb::TableFilterState::Initialize(context, *filter);
    duckdb::ColumnReader::ApplyFilter(values, *filter, *state, count, passing, left);
  }
  return left;
}

ColumnFilter::ColumnFilter(duckdb::ClientContext& context, const duckdb::TableFilter& filter, duckdb::LogicalType type)
    : context_(context), type_(std::move(type)) {
  AddConjunct(filter);
}

void ColumnFilter::AddConjunct(const duckdb::TableFilter& filter) {
  if (filter.filter_type == TableFilterType::CONJUNCTION_AND) {
    for (const auto& child : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters) AddConjunct(*child);
    return;
  }
  required_.Add(RequiredPart(filter, type_));
  if (const auto passing = columns::IntegersPassing(filter, type_); !passing) {
    beyond_integers_.Add(RequiredPart(filter, type_));
  } else if (MayChange(filter)) {
    changing_.push_back(&filter);
  } else {
    integers_ = columns::Intersection(integers_, *passing);
  }
  const bool may_have_dictionary =
      type_.InternalType() == duckdb::PhysicalType::VARCHAR || type_.id() == duckdb::LogicalTypeId::UUID;
  if (!may_have_dictionary) return;
  if (filter.filter_type == TableFilterType::OPTIONAL_FILTER && !MayChange(filter)) {
    const duckdb::BoundReferenceExpression value(type_, 0);
    with_optional_.Add(duckdb::make_uniq<duckdb::ExpressionFilter>(filter.ToExpression(value)));
  } else {
    with_optional_.Add(RequiredPart(filter, type_));
  }
}

void ColumnFilter::Start(const columns::Column& column) {
  column_ = &column;
  codes_.reset();
  row_test_ = nullptr;
  if (column.encoding == Encoding::kDictionary) return FindDictionaryCodes();
  if (column.encoding == Encoding::kOffsets) FindIntegerCodes();
  Test& rest = column.has_codes() ? beyond_integers_ : required_;
  if (!rest.empty()) row_test_ = &rest;
}

void ColumnFilter::FindIntegerCodes() {
  std::optional<columns::IntegerSet> now;
  for (const duckdb::TableFilter* filter : changing_) {
    const columns::IntegerSet passing = columns::IntegersPassing(*filter, type_).value_or(columns::AllIntegers());
    now = columns::Intersection(now ? *now : integers_, passing);
  }
  codes_.emplace(*column_, columns::CodesOf(now ? *now : integers_, *column_));
}

void ColumnFilter::FindDictionaryCodes() try {
  const uint32_t entries = column_->strings.count;
  Test& test = entries <= kMostEntriesForOptional ? with_optional_ : required_;
  if (test.empty()) return;
  const duckdb::Vector strings = columns::StringsOf(*column_, type_);
  // The NULL at the end is judged only if a row has it, and the placeholder of a column of NULLs never.
  const uint32_t start = column_->nulls == column_->rows ? entries : 0;
  const uint32_t end = entries + (column_->nulls != 0 ? 1 : 0);
  columns::CodeSet codes;
  for (uint32_t first = start; first < end; first += STANDARD_VECTOR_SIZE) {
    const uint32_t count = std::min<uint32_t>(STANDARD_VECTOR_SIZE, end - first);
    duckdb::Vector part(strings, first, first + count);
    duckdb::SelectionVector passing;
    const duckdb::idx_t passed = test.Apply(context_, part, count, passing);
    std::array<bool, STANDARD_VECTOR_SIZE> passes{};
    for (duckdb::idx_t i = 0; i < passed; ++i) passes[passing.get_index(i)] = true;
    for (uint32_t code = first; code < first + count; ++code) {
      if (code == entries) codes.has_null = passes[code - first];
      if (code != entries && passes[code - first]) codes.Add({code, code});
    }
  }
  codes_.emplace(*column_, std::move(codes));
} catch (const duckdb::Exception&) {
  NoteFallback("filtering a dictionary", embedded::CurrentDuckDbError(), Expected::kFaultsAndRefusals);
  // Only excluded rows may have the entry that fails.
  row_test_ = &required_;
}

void ColumnFilter::Narrow(uint32_t first, uint32_t count, columns::RowBits& bits) {
  if (!changing_.empty() && column_->encoding == Encoding::kOffsets) FindIntegerCodes();
  if (codes_) codes_->Narrow(first, count, bits);
}

uint32_t ColumnFilter::Refine(columns::Rows rows, uint32_t* out) {
  if (codes_ && codes_->needs_refining()) rows = {rows.first, codes_->Refine(rows, out), out};
  if (row_test_ == nullptr || rows.count == 0) return rows.count;
  if (decoded_.ColumnCount() == 0) decoded_.Initialize(context_, {type_});
  decoded_.Reset();
  columns::Decode(*column_, rows, decoded_.data[0]);
  duckdb::SelectionVector passing;
  const duckdb::idx_t passed = row_test_->Apply(context_, decoded_.data[0], rows.count, passing);
  // An OR lists the rows that pass its first branch first.
  if (passing.IsSet() && !std::is_sorted(passing.data(), passing.data() + passed)) {
    std::sort(passing.data(), passing.data() + passed);
  }
  for (duckdb::idx_t i = 0; i < passed; ++i) out[i] = rows[passing.get_index(i)] - rows.first;
  return passed;
}

}  // namespace varve::scan
