#pragma once

#include <memory>

#include "catalog/files/masked_file.h"
#include "columns/column_source.h"
#include "exec/kernels/filters/selector.h"

namespace varve::exec::kernels {

// One thread's way through the driving table, for one run.
class Cursor {
 public:
  // Without a `source`, no row can pass.
  Cursor(duckdb::ClientContext& context, const sql::kernels::Pipeline& pipeline, const JoinSides& sides,
         std::unique_ptr<columns::ColumnSource> source, const Cancellation& cancel)
      : source_(std::move(source)),
        cancel_(cancel),
        scan_{context, pipeline, sides, 0, [this](uint32_t column) -> const auto& { return source_->Get(column); }} {}

  // False at the end of the units.
  bool Start(const std::optional<columns::Unit>& unit) {
    return Start(unit, [](const columns::ColumnSource&) { return true; });
  }

  // A unit that is not wanted has no rows, and none of its columns is read.
  bool Start(const std::optional<columns::Unit>& unit, const auto& is_wanted) {
    cancel_.ThrowIfCanceled();
    ++scan_.unit;
    scan_.rows = unit && source_ ? source_->Start(*unit) : 0;
    if (scan_.rows != 0 && !is_wanted(*source_)) scan_.rows = 0;
    if (scan_.rows != 0) origin_ = {catalog::DataId(unit->file), unit->row_group, source_->part()};
    scan_.origin = &origin_;
    selector_.Start(scan_.rows != 0 ? source_.get() : nullptr);
    if (scan_.rows != 0) selector_.ReportSieves(*source_);
    return unit.has_value();
  }

  // Makes `out` show the pipeline's outputs, until the next batch.
  void Show(const Batch& batch, duckdb::DataChunk& out) {
    for (auto [vector, output] : std::views::zip(out.data, scan_.pipeline.outputs)) {
      vector.Reference(terms_.Get(*output).AsVector(batch));
    }
    out.SetCardinality(batch.size);
  }

  Terms& terms() { return terms_; }
  Selector& selector() { return selector_; }

 private:
  const std::unique_ptr<columns::ColumnSource> source_;
  const Cancellation& cancel_;
  UnitOrigin origin_;
  Scan scan_;
  Terms terms_{scan_};
  Selector selector_{terms_, cancel_};
};

}  // namespace varve::exec::kernels
