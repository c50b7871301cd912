#include "exec/scan/row_group_reader.h"

#include <algorithm>
#include <numeric>

namespace varve::exec {

RowGroupReader::RowGroupReader(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
                               const ScanRequest& request)
    : context_(context),
      chunks_(chunks),
      footers_(footers),
      reads_(request.reads),
      request_(ScanColumnsOf(request)),
      columns_(request_.size()),
      order_(request_.size()) {
  std::ranges::iota(order_, 0);
}

void RowGroupReader::Start(const Unit& unit) {
  for (Column& column : columns_) {
    column.decoder.reset();
    column.filter_state.reset();
  }
  row_group_ = unit.row_group;
  row_count_ = next_row_ = 0;
  if (NeedsNoRead(request_, unit)) {
    row_count_ = unit.file.row_count();
    return;
  }
  footer_ = footers_.Get(bytes_.emplace(chunks_, unit.file, reads_));
  if (auto plan = PlanUnit(request_, *footer_, unit)) {
    if (plan->chunks.size() > 1 && !bytes_->is_one_chunk()) bytes_->Prefetch(plan->chunks);
    Follow(std::move(*plan));
    row_count_ = footer_->row_groups[row_group_].rows;
  }
}

void RowGroupReader::Follow(UnitPlan plan) {
  for (size_t i = 0; i < columns_.size(); ++i) {
    Column& column = columns_[i];
    column.plan = std::move(plan.columns[i]);
    if (column.plan.filter) column.filter_state = duckdb::TableFilterState::Initialize(context_, *column.plan.filter);
  }
  std::ranges::sort(order_, {}, [&](size_t position) {
    const Column& column = columns_[position];
    return std::tuple(!column.plan.filter, column.rows_passed / column.rows_tested, position);
  });
}

bool RowGroupReader::Next(duckdb::DataChunk& out) {
  while (next_row_ < row_count_) {
    reads_->cancel.ThrowIfCanceled();
    out.Reset();
    const duckdb::idx_t rows = std::min<uint64_t>(STANDARD_VECTOR_SIZE, row_count_ - next_row_);
    Selection selection{.total = rows, .count = rows};
    for (const size_t position : order_) ReadColumn(position, selection, out.data[position]);
    next_row_ += rows;
    if (selection.count == 0) continue;
    out.SetCardinality(rows);
    if (selection.count < rows) out.Slice(selection.rows, selection.count);
    return true;
  }
  out.Reset();
  return false;
}

void RowGroupReader::ReadColumn(size_t position, Selection& selection, duckdb::Vector& out) {
  Column& column = columns_[position];
  const ColumnPlan& plan = column.plan;
  if (selection.count == 0) {
    if (column.decoder) column.decoder->Skip(selection.total);
    return;
  }
  if (plan.counts_up) {
    std::iota(duckdb::FlatVector::GetData<int64_t>(out), duckdb::FlatVector::GetData<int64_t>(out) + selection.total,
              plan.constant.GetValue<int64_t>() + static_cast<int64_t>(next_row_));
  } else if (plan.source == nullptr) {
    out.Reference(plan.constant.IsNull() ? duckdb::Value(out.GetType()) : plan.constant);
  } else if (!column.decoder) {
    column.decoder = std::make_unique<ColumnDecoder>(context_, *bytes_, *footer_, row_group_, *plan.source, next_row_);
  }
  if (!plan.filter) {
    if (column.decoder) column.decoder->Read(selection, out);
    return;
  }
  column.rows_tested += selection.count;
  if (column.decoder) {
    column.decoder->Filter(*plan.filter, *column.filter_state, position == order_.front(), selection, out);
  } else {
    duckdb::ColumnReader::ApplyFilter(out, *plan.filter, *column.filter_state, selection.total, selection.rows,
                                      selection.count);
  }
  column.rows_passed += selection.count;
  // Spares slicing it. Referencing the bare value would write its NULL into a mask shared with the dictionary.
  if (!request_[position].is_output) out.Reference(duckdb::Vector(duckdb::Value(out.GetType())));
}

}  // namespace varve::exec
