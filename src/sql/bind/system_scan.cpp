#include "sql/bind/system_scan.h"

#include <duckdb/common/serializer/deserializer.hpp>
#include <duckdb/common/serializer/serializer.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_between_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <ranges>

#include "base/cancel_scope.h"
#include "embedded/instance.h"
#include "sql/logical/statement_state.h"
#include "sql/stored_rows.h"

namespace varve::sql {
namespace {

using duckdb::ClientContext;
using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::FunctionData;
using duckdb::unique_ptr;

constexpr duckdb::field_id_t kIndexField = 100;
constexpr duckdb::field_id_t kEarliestField = 101;
constexpr duckdb::field_id_t kLatestField = 102;

struct ScanData : duckdb::TableFunctionData {
  explicit ScanData(size_t table_index, int64_t earliest = INT64_MIN, int64_t latest = INT64_MAX)
      : index(table_index), earliest_us(earliest), latest_us(latest) {}
  unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<ScanData>(index, earliest_us, latest_us); }

  const SystemTable& Table(ClientContext& connection) const {
    return StatementState::Find(connection)->context.system_tables().at(index);
  }

  size_t index;
  int64_t earliest_us;
  int64_t latest_us;
};

struct ScanState : duckdb::GlobalTableFunctionState {
  StoredRows::Reader read;
};

// Narrows the times that the scan asks for by `left comparison right`, if that compares the time with a constant.
void Narrow(ClientContext& connection, const duckdb::LogicalGet& get, const Expression& left, ExpressionType comparison,
            const Expression& right, ScanData& scan) {
  if (left.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF || !right.IsFoldable()) return;
  const duckdb::ColumnBinding binding = left.Cast<duckdb::BoundColumnRefExpression>().binding;
  if (binding.table_index != get.table_index ||
      get.GetColumnIds().at(binding.column_index).GetPrimaryIndex() != scan.Table(connection).stored->time_column()) {
    return;
  }
  duckdb::Value bound;
  if (!duckdb::ExpressionExecutor::TryEvaluateScalar(connection, right, bound) || bound.IsNull()) return;
  if (bound.type() != left.return_type) return;
  using enum ExpressionType;
  const auto time = bound.GetValueUnsafe<int64_t>();
  if (comparison == COMPARE_EQUAL || comparison == COMPARE_GREATERTHAN || comparison == COMPARE_GREATERTHANOREQUALTO)
    scan.earliest_us = std::max(scan.earliest_us, time);
  if (comparison == COMPARE_EQUAL || comparison == COMPARE_LESSTHAN || comparison == COMPARE_LESSTHANOREQUALTO)
    scan.latest_us = std::min(scan.latest_us, time);
}

// The filters stay in the plan.
void NoteTimesWanted(ClientContext& connection, duckdb::LogicalGet& get, FunctionData* data,
                     duckdb::vector<unique_ptr<Expression>>& filters) {
  auto& scan = data->Cast<ScanData>();
  if (!scan.Table(connection).stored) return;
  for (const auto& filter : filters) {
    if (filter->GetExpressionClass() == duckdb::ExpressionClass::BOUND_COMPARISON) {
      const auto& test = filter->Cast<duckdb::BoundComparisonExpression>();
      Narrow(connection, get, *test.left, test.type, *test.right, scan);
      Narrow(connection, get, *test.right, duckdb::FlipComparisonExpression(test.type), *test.left, scan);
    } else if (filter->type == ExpressionType::COMPARE_BETWEEN) {
      auto& test = filter->Cast<duckdb::BoundBetweenExpression>();
      Narrow(connection, get, *test.input, test.LowerComparisonType(), *test.lower, scan);
      Narrow(connection, get, *test.input, test.UpperComparisonType(), *test.upper, scan);
    }
  }
}

StoredRows::Reader ReaderOf(std::vector<TextRow> rows, std::vector<size_t> columns) {
  return [rows = std::move(rows), columns = std::move(columns), next = size_t{0}](size_t most) mutable {
    std::vector<TextRow> some;
    for (; next < rows.size() && some.size() < most; ++next) {
      some.emplace_back(std::from_range, columns | std::views::transform([&](size_t at) { return rows[next].at(at); }));
    }
    return some;
  };
}

unique_ptr<duckdb::GlobalTableFunctionState> Begin(ClientContext& connection, duckdb::TableFunctionInitInput& input) {
  const auto& scan = input.bind_data->Cast<ScanData>();
  const SystemTable& table = scan.Table(connection);
  const std::vector<size_t> columns(input.column_ids.begin(), input.column_ids.end());
  auto state = duckdb::make_uniq<ScanState>();
  state->read = embedded::FromDuckDb([&] {
    if (!table.stored) return ReaderOf(table.rows(), columns);
    return table.stored->Read({columns, Timestamp(Duration(scan.earliest_us)), Timestamp(Duration(scan.latest_us))});
  });
  return state;
}

void Scan(ClientContext& connection, duckdb::TableFunctionInput& input, duckdb::DataChunk& out) {
  const CancelScope scope(StatementState::Find(connection)->context.cancel);
  const std::vector<TextRow> rows =
      embedded::FromDuckDb([&] { return input.global_state->Cast<ScanState>().read(STANDARD_VECTOR_SIZE); });
  for (size_t column = 0; column < out.ColumnCount() && !rows.empty(); ++column) {
    duckdb::Vector text(duckdb::LogicalType::VARCHAR);
    for (size_t row = 0; row < rows.size(); ++row) {
      const std::optional<std::string>& cell = rows[row].at(column);
      text.SetValue(row, cell ? duckdb::Value(*cell) : duckdb::Value(duckdb::LogicalType::VARCHAR));
    }
    duckdb::VectorOperations::Cast(connection, text, out.data[column], rows.size());
  }
  out.SetCardinality(rows.size());
}

}  // namespace

unique_ptr<FunctionData> BindSystemScan(size_t index) { return duckdb::make_uniq<ScanData>(index); }

duckdb::TableFunction SystemScanFunction() {
  duckdb::TableFunction function("varve_system_scan", {}, Scan, nullptr, Begin);
  function.projection_pushdown = true;
  function.pushdown_complex_filter = NoteTimesWanted;
  function.serialize = [](duckdb::Serializer& serializer, const duckdb::optional_ptr<FunctionData> data,
                          const duckdb::TableFunction&) {
    const auto& scan = data->Cast<ScanData>();
    serializer.WriteProperty<uint64_t>(kIndexField, "index", scan.index);
    serializer.WriteProperty(kEarliestField, "earliest", scan.earliest_us);
    serializer.WriteProperty(kLatestField, "latest", scan.latest_us);
  };
  function.deserialize = [](duckdb::Deserializer& deserializer, duckdb::TableFunction&) -> unique_ptr<FunctionData> {
    const auto index = deserializer.ReadProperty<uint64_t>(kIndexField, "index");
    const auto earliest = deserializer.ReadProperty<int64_t>(kEarliestField, "earliest");
    return duckdb::make_uniq<ScanData>(index, earliest, deserializer.ReadProperty<int64_t>(kLatestField, "latest"));
  };
  return function;
}

}  // namespace varve::sql
