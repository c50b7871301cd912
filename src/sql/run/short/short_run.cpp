#include "sql/run/short/short_run.h"

#include <duckdb/execution/column_binding_resolver.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>

#include <algorithm>

#include "base/metrics.h"
#include "sql/logical/fallible_calls.h"
#include "sql/run/short/rows.h"
#include "sql/short_cuts.h"
#include "sql/split/stage.h"
#include "sql/wire/batch.h"

namespace varve::sql {
namespace short_run {
namespace {

using duckdb::ClientContext;
using duckdb::DataChunk;
using duckdb::idx_t;
using duckdb::LogicalOperator;
using duckdb::SelectionVector;
using enum duckdb::LogicalOperatorType;

// More goes to DuckDB's operators, which can spill.
constexpr size_t kMostBytes = 8 << 20;
constexpr size_t kTinyBytes = 48 << 10;

class Gathered : public Rows {
 public:
  Gathered(ClientContext& connection, const Types& types, Stage& stage) : connection_(connection), stage_(stage) {
    out_.Initialize(connection, types);
  }

  DataChunk* Next() override {
    if (connection_.interrupted) throw duckdb::InterruptException();
    out_.Reset();
    while (!reader_.Next(out_)) {
      std::optional<std::string> batch = stage_.NextBatch();
      if (!batch) return nullptr;
      batch_ = std::move(*batch);
      reader_ = BatchReader(batch_);
    }
    return &out_;
  }

 private:
  ClientContext& connection_;
  Stage& stage_;
  std::string batch_;
  BatchReader reader_;
  DataChunk out_;
};

class Projected : public Rows {
 public:
  Projected(ClientContext& connection, LogicalOperator& op, RowsPtr input)
      : input_(std::move(input)), columns_(connection, KeysOf(op.expressions)) {}

  DataChunk* Next() override {
    DataChunk* chunk = input_->Next();
    return chunk ? &columns_.Run(*chunk) : nullptr;
  }

 private:
  RowsPtr input_;
  Evaluator columns_;
};

class Filtered : public Rows {
 public:
  Filtered(ClientContext& connection, duckdb::LogicalFilter& op, RowsPtr input)
      : input_(std::move(input)), map_(op.projection_map), executor_(connection) {
    for (const ExpressionPtr& term : op.expressions) all_.children.push_back(term->Copy());
    executor_.AddExpression(all_.children.size() == 1 ? *all_.children[0] : all_);
    out_.InitializeEmpty(op.types);
  }

  DataChunk* Next() override {
    while (DataChunk* chunk = input_->Next()) {
      SelectionVector passing(chunk->size());
      if (const idx_t count = executor_.SelectExpression(*chunk, passing)) {
        return &Pick(*chunk, map_, passing, count, out_);
      }
    }
    return nullptr;
  }

 private:
  RowsPtr input_;
  const Positions& map_;
  duckdb::BoundConjunctionExpression all_{duckdb::ExpressionType::CONJUNCTION_AND};
  duckdb::ExpressionExecutor executor_;
  DataChunk out_;
};

class Limited : public Rows {
 public:
  Limited(duckdb::LogicalLimit& op, RowsPtr input)
      : input_(std::move(input)), end_(RowsUpToLimit(op).value()), offset_(end_ - op.limit_val.GetConstantValue()) {
    out_.InitializeEmpty(op.types);
  }

  DataChunk* Next() override {
    while (DataChunk* chunk = seen_ < end_ ? input_->Next() : nullptr) {
      const idx_t before = std::exchange(seen_, seen_ + chunk->size());
      const idx_t first = std::max(before, offset_);
      const idx_t end = std::min(seen_, end_);
      if (first < end) return &Pick(*chunk, {}, SelectionVector(first - before, end - first), end - first, out_);
    }
    return nullptr;
  }

 private:
  RowsPtr input_;
  const idx_t end_;
  const idx_t offset_;
  idx_t seen_ = 0;
  DataChunk out_;
};

RowsPtr Start(ClientContext& connection, LogicalOperator& op, bool is_tiny) {
  if (op.children.empty()) return std::make_unique<Gathered>(connection, op.types, *GatheredStage(op));
  RowsPtr input = Start(connection, *op.children[0], is_tiny);
  switch (op.type) {
    case LOGICAL_PROJECTION:
      return std::make_unique<Projected>(connection, op, std::move(input));
    case LOGICAL_FILTER:
      return std::make_unique<Filtered>(connection, op.Cast<duckdb::LogicalFilter>(), std::move(input));
    case LOGICAL_LIMIT:
      return std::make_unique<Limited>(op.Cast<duckdb::LogicalLimit>(), std::move(input));
    case LOGICAL_DISTINCT:
      return DropRepeats(connection, op.Cast<duckdb::LogicalDistinct>(), std::move(input));
    case LOGICAL_AGGREGATE_AND_GROUP_BY:
      return Group(connection, op.Cast<duckdb::LogicalAggregate>(), *input, is_tiny);
    case LOGICAL_WINDOW:
      return AddWindows(connection, op.Cast<duckdb::LogicalWindow>(), *input);
    case LOGICAL_COMPARISON_JOIN:
      return Join(connection, op.Cast<duckdb::LogicalComparisonJoin>(), *input,
                  *Start(connection, *op.children[1], is_tiny));
    default:
      return Sort(connection, op, *input);
  }
}

bool CanRunAlone(const LogicalOperator& op) {
  switch (op.type) {
    case LOGICAL_PROJECTION:
    case LOGICAL_FILTER:
      return !op.expressions.empty();
    case LOGICAL_DISTINCT:
      return CanRun(op.Cast<duckdb::LogicalDistinct>());
    case LOGICAL_AGGREGATE_AND_GROUP_BY:
      return CanRun(op.Cast<duckdb::LogicalAggregate>());
    case LOGICAL_WINDOW:
      return CanRun(op.Cast<duckdb::LogicalWindow>());
    case LOGICAL_COMPARISON_JOIN:
      return CanRun(op.Cast<duckdb::LogicalComparisonJoin>());
    default:
      return op.type == LOGICAL_ORDER_BY || op.type == LOGICAL_TOP_N;
  }
}

// Unless something `waits` for all rows, the first ones should leave at once, and a LIMIT should stop the workers.
bool FindStages(LogicalOperator& op, bool waits, std::vector<Stage*>& stages) {
  if (op.children.empty()) return waits && stages.emplace_back(GatheredStage(op).get()) != nullptr;
  if (op.type == LOGICAL_LIMIT) return RowsUpToLimit(op) && FindStages(*op.children[0], false, stages);
  waits |= op.type != LOGICAL_PROJECTION && op.type != LOGICAL_FILTER && op.type != LOGICAL_DISTINCT;
  return CanRunAlone(op) &&
         std::ranges::all_of(op.children, [&](OperatorPtr& child) { return FindStages(*child, waits, stages); });
}

RowsPtr StartIfShort(ClientContext& connection, LogicalOperator& plan) {
  std::vector<Stage*> stages;
  FindStages(plan, false, stages);
  size_t bytes = 0;
  for (Stage* stage : stages) {
    bytes += stage->ReadAhead(kMostBytes - bytes);
    if (bytes > kMostBytes) return nullptr;
  }
  MarkFallibleCalls(plan);
  plan.ResolveOperatorTypes();
  duckdb::ColumnBindingResolver().VisitOperator(plan);
  RowsPtr rows = Start(connection, plan, bytes <= kTinyBytes);
  for (Stage* stage : stages) stage->Close();
  return rows;
}

}  // namespace
}  // namespace short_run

bool MayBeShortRun(duckdb::LogicalOperator& plan) {
  std::vector<Stage*> stages;
  return short_run::FindStages(plan, false, stages);
}

ChunkSource StartShortRun(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan) {
  short_run::RowsPtr rows = short_run::StartIfShort(connection, plan);
  if (!rows) return nullptr;
  static metrics::Counter runs("short_runs_total", "Queries whose last step ran without DuckDB's executor");
  runs.Add();
  NoteTaken("short_runs");
  return [&connection, rows = std::move(rows)]() -> duckdb::unique_ptr<duckdb::DataChunk> {
    const duckdb::DataChunk* chunk = rows->Next();
    if (chunk == nullptr) return nullptr;
    auto own = duckdb::make_uniq<duckdb::DataChunk>();
    own->Initialize(connection, chunk->GetTypes(), chunk->size());
    own->Append(*chunk);
    return own;
  };
}

}  // namespace varve::sql
