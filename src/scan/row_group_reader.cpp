#include "scan/row_group_reader.h"

#include <duckdb/common/types/long_arrays.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>

#include <algorithm>

#include "scan/filter_bounds.h"

namespace varve::scan {
namespace {

// Operators do some work for each entry of a dictionary, which pays only if it has many more rows than entries.
constexpr uint32_t kLeastRowsPerEntry = 2;

}  // namespace

RowGroupReader::RowGroupReader(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
                               const ScanRequest& request)
    : context_(context),
      source_(context, chunks, footers, request, UnitColumns::Convert::kIfKept),
      codes_(request.columns.size()) {}

void RowGroupReader::Start(const columns::Unit& unit) {
  columns_.clear();
  columns_.resize(codes_.size());
  file_ = unit.file.id();
  row_group_ = unit.row_group;
  row_count_ = source_.Start(unit);
}

bool RowGroupReader::Next(duckdb::DataChunk& out) {
  while (true) {
    out.Reset();
    const columns::Rows rows = source_.NextRows();
    if (rows.count == 0) return false;
    Selection selection{.total = std::min<uint32_t>(STANDARD_VECTOR_SIZE, row_count_ - rows.first),
                        .count = rows.count,
                        .rows = duckdb::SelectionVector(const_cast<uint32_t*>(rows.offsets))};
    duckdb::FitLongArrays(out, selection.total);
    FilterParquet(rows.first, selection, out);
    if (selection.count == 0) continue;
    for (size_t position = 0; position < columns_.size(); ++position) {
      Emit(position, rows.first, selection, out.data[position]);
    }
    out.SetCardinality(selection.count);
    return true;
  }
}

void RowGroupReader::FilterParquet(uint32_t first, Selection& selection, duckdb::DataChunk& out) {
  bool leads = selection.count == selection.total &&
               std::ranges::none_of(source_.filtered(), [&](size_t at) { return source_.Find(at) != nullptr; });
  for (const size_t position : source_.filtered()) {
    const ColumnPlan& plan = source_.plan(position);
    if (!plan.needs_filter || source_.Find(position) != nullptr) continue;
    auto& filter = columns_[position].filter;
    auto& state = columns_[position].filter_state;
    if (!filter) {
      filter = RequiredPart(*source_.request()[position].filter, source_.request()[position].type);
      // A dynamic filter may have been reset since the plan.
      if (!filter) filter = duckdb::make_uniq<duckdb::ConjunctionAndFilter>();
      state = duckdb::TableFilterState::Initialize(context_, *filter);
    }
    duckdb::Vector& values = out.data[position];
    const uint32_t tested = selection.count;
    if (plan.source != nullptr) {
      DecoderAt(position, first).Filter(*filter, *state, leads, selection, values);
    } else {
      values.Reference(duckdb::Value(values.GetType()));
      duckdb::ColumnReader::ApplyFilter(values, *filter, *state, selection.total, selection.rows, selection.count);
    }
    source_.CountTested(position, tested, selection.count);
    if (selection.count == 0) return;
    leads = false;
  }
}

ColumnDecoder& RowGroupReader::DecoderAt(size_t position, uint32_t row) {
  std::unique_ptr<ColumnDecoder>& decoder = columns_[position].decoder;
  if (!decoder) decoder = source_.NewDecoder(position);
  decoder->SkipTo(row);
  return *decoder;
}

void RowGroupReader::Emit(size_t position, uint32_t first, const Selection& selection, duckdb::Vector& out) {
  const ColumnPlan& plan = source_.plan(position);
  const bool is_output = source_.request()[position].is_output;
  const bool is_whole = selection.count == selection.total;
  if (const columns::Column* form = is_output ? source_.Find(position) : nullptr) {
    return EmitForm(position, *form,
                    {first, static_cast<uint32_t>(selection.count), is_whole ? nullptr : selection.rows.data()}, out);
  }
  if (is_output && plan.source != nullptr) {
    if (!plan.needs_filter) DecoderAt(position, first).Read(selection, out);
    if (!is_whole) out.Slice(selection.rows, selection.count);
  } else if (columns_[position].decoder || out.GetType().IsNested()) {
    // Setting it to NULL in place would write into a mask shared with the decoder's dictionary.
    out.Reference(duckdb::Vector(duckdb::Value(out.GetType())));
  } else {
    out.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
    duckdb::ConstantVector::SetNull(out, true);
  }
}

void RowGroupReader::EmitForm(size_t position, const columns::Column& form, columns::Rows rows, duckdb::Vector& out) {
  if (form.is_constant() && (form.nulls == 0 || form.nulls == form.rows)) {
    columns::Decode(form, {.count = 1}, out);
    out.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
    return;
  }
  Column& column = columns_[position];
  const uint32_t entries = form.strings.count;
  const uint64_t rows_to_come = uint64_t{rows.count} * ((form.rows - rows.first - 1) / STANDARD_VECTOR_SIZE + 1);
  if (form.encoding != columns::Encoding::kDictionary ||
      (!column.dictionary && rows_to_come < uint64_t{entries} * kLeastRowsPerEntry)) {
    return columns::Decode(form, rows, out);
  }
  if (!column.dictionary) {
    column.dictionary.emplace(columns::StringsOf(form, out.GetType()));
    column.dictionary_id = fmt::format("{}.{}.{}", file_, row_group_, source_.request()[position].id);
  }
  duckdb::SelectionVector& codes = codes_[position];
  if (!codes.IsSet()) codes.Initialize();
  columns::DecodeCodes(form, rows, codes.data());
  for (uint32_t i = 0; i < rows.count && form.nulls != 0; ++i) {
    codes[i] = form.IsValid(rows[i]) ? codes[i] : entries;
  }
  out.Dictionary(*column.dictionary, entries + (form.nulls != 0 ? 1 : 0), codes, rows.count);
  duckdb::DictionaryVector::SetDictionaryId(out, column.dictionary_id);
}

}  // namespace varve::scan
