#include "exec/kernels/lower_part.h"

#include <duckdb/common/types/column/column_data_collection.hpp>

#include "embedded/instance.h"
#include "exec/fragment/table_reader.h"
#include "sql/wire/operators.h"

namespace varve::exec::kernels {
namespace {

using duckdb::DataChunk;
using NewCursor = std::function<std::unique_ptr<Cursor>()>;

struct Source : duckdb::TableFunctionData {
  NewCursor new_cursor;
};

class Reader : public duckdb::GlobalTableFunctionState {
 public:
  Reader(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& types, const NewCursor& new_cursor)
      : environment_(*context.registered_state->Get<ScanEnvironment>(ScanEnvironment::kKey)),
        cursor_(new_cursor()),
        repeated_(context, types) {
    shown_.InitializeEmpty(types);
  }

  // Leaves `out` empty at the end.
  void Read(DataChunk& out) {
    Selector& selector = cursor_->selector();
    while (out.size() == 0 && (repeated_.Count() == 0 || !repeated_.Scan(position_, out))) {
      position_ = {};
      repeated_.Reset();
      const bool more = selector.Advance([&](const Batch& batch) {
        rows_ += batch.size;
        cursor_->Show(batch, selector.repeats_rows() ? shown_ : out);
        if (selector.repeats_rows()) repeated_.Append(shown_);
      });
      if (!more && !cursor_->Start(environment_.next_unit(rows_))) return;
      if (repeated_.Count() != 0) repeated_.InitializeScan(position_);
    }
  }

 private:
  ScanEnvironment& environment_;
  const std::unique_ptr<Cursor> cursor_;
  uint64_t rows_ = 0;
  // One step of a join whose keys repeat can give any number of batches.
  duckdb::ColumnDataCollection repeated_;
  duckdb::ColumnDataScanState position_;
  DataChunk shown_;
};

duckdb::unique_ptr<duckdb::GlobalTableFunctionState> Start(duckdb::ClientContext& context,
                                                           duckdb::TableFunctionInitInput& input) {
  return embedded::FromDuckDb(
      [&] { return duckdb::make_uniq<Reader>(context, input.op->types, input.bind_data->Cast<Source>().new_cursor); });
}

void Read(duckdb::ClientContext&, duckdb::TableFunctionInput& input, DataChunk& out) {
  embedded::FromDuckDb([&] { input.global_state->Cast<Reader>().Read(out); });
}

class LogicalKernels : public sql::LogicalStandIn {
 public:
  LogicalKernels(LogicalOperator& replaced, NewCursor new_cursor)
      : LogicalStandIn(replaced), new_cursor_(std::move(new_cursor)) {}

  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator& planner) override {
    duckdb::TableFunction function("varve_kernels", {}, Read, nullptr, Start);
    function.projection_pushdown = true;
    function.global_initialization = duckdb::TableFunctionInitialization::INITIALIZE_ON_EXECUTE;
    auto source = duckdb::make_uniq<Source>();
    source->new_cursor = new_cursor_;
    duckdb::LogicalGet get(0, function, std::move(source), types, duckdb::vector<std::string>(types.size()));
    for (size_t column = 0; column < types.size(); ++column) get.AddColumnId(column);
    get.SetEstimatedCardinality(estimated_cardinality);
    get.ResolveOperatorTypes();
    return planner.CreatePlan(static_cast<LogicalOperator&>(get));
  }

 private:
  NewCursor new_cursor_;
};

}  // namespace

void ScanWithKernels(sql::OperatorPtr& op, NewCursor new_cursor) {
  op = duckdb::make_uniq<LogicalKernels>(*op, std::move(new_cursor));
}

}  // namespace varve::exec::kernels
