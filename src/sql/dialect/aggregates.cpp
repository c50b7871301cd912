// What holds for an aggregate's call, whether or not it is a window's.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>

#include "base/error.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {
namespace {

// PostgreSQL sorts the input of a DISTINCT aggregate, so equal sets give equal results.
void SortDistinctInput(Syntax& expression) {
  duckdb::FunctionExpression* call = AsCall(expression, {"string_agg", "array_agg", "json_agg", "jsonb_agg"});
  if (call == nullptr || !call->distinct || !call->order_bys->orders.empty()) return;
  if (call->children.empty()) return;
  const duckdb::ParsedExpression& value = *call->children[0];
  // Other expressions without a column may be random.
  if (value.type == duckdb::ExpressionType::VALUE_CONSTANT || (value.IsScalar() && value.HasParameter())) return;
  call->order_bys->orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, value.Copy());
}

// A NULL separator is an empty one.
void PrepareJoining(Syntax& expression) {
  const auto call = AsAggregateCall(expression, "string_agg");
  if (!call || call->arguments.size() != 2) return;
  // The key of a DISTINCT aggregate must stay equal to its argument.
  if (duckdb::FunctionExpression* plain = AsCall(expression, {"string_agg"}); plain && plain->distinct) {
    for (duckdb::OrderByNode& key : plain->order_bys->orders)
      if (key.expression->Equals(*call->arguments[0]))
        key.expression = MakeCall("pg_joined", std::move(key.expression));
  }
  call->arguments[0] = MakeCall("pg_joined", std::move(call->arguments[0]));
  if (!TextOf(*call->arguments[1])) call->arguments[1] = MakeCall("concat", std::move(call->arguments[1]));
}

// DuckDB would join the texts that show the bytes.
Bound ResolveJoined(duckdb::ClientContext&, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  if (arguments[0]->return_type != duckdb::LogicalType::BLOB) return std::move(arguments[0]);
  throw Error(sqlstate::kNotSupported, "string_agg of bytea is not supported; encode it first");
}

void RenameEvery(Syntax& expression) {
  if (const auto call = AsAggregateCall(expression, "every")) call->name = "bool_and";
}

constexpr const char* kCheckedBucket = "pg_checked_bucket";

// PostgreSQL reads the number of buckets on a partition's first row, and DuckDB on each row.
void RequireOneBucketCount(Syntax& expression) {
  if (expression->GetExpressionType() != duckdb::ExpressionType::WINDOW_NTILE) return;
  const auto& window = expression->Cast<duckdb::WindowExpression>();
  if (window.children.size() != 1 || !window.arg_orders.empty()) return;
  bool reads_column = false;
  duckdb::ParsedExpressionIterator::VisitExpression<duckdb::ColumnRefExpression>(
      *window.children[0], [&](const auto&) { reads_column = true; });
  if (!reads_column) return;
  auto first = duckdb::unique_ptr_cast<duckdb::ParsedExpression, duckdb::WindowExpression>(window.Copy());
  first->type = duckdb::ExpressionType::WINDOW_FIRST_VALUE;
  first->function_name = "first_value";
  first->start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
  first->end = duckdb::WindowBoundary::CURRENT_ROW_ROWS;
  first->start_expr = nullptr;
  first->end_expr = nullptr;
  first->exclude_clause = duckdb::WindowExcludeMode::NO_OTHER;
  auto is_same = duckdb::make_uniq<duckdb::ComparisonExpression>(duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM,
                                                                 window.children[0]->Copy(), std::move(first));
  expression = MakeCall(kCheckedBucket, std::move(expression), std::move(is_same));
}

// (bucket, whether the row has the first row's number of buckets)
std::optional<int32_t> CheckedBucket(Row row) {
  if (row.IsNull(1) || !row.Get<bool>(1))
    throw Error(sqlstate::kNotSupported, "ntile needs one number of buckets for all rows of a partition");
  return row.IsNull(0) ? std::nullopt : std::optional(static_cast<int32_t>(row.Number(0)));
}

}  // namespace

void AddAggregates(Rules& rules) {
  rules.OnExpression(SortDistinctInput);
  rules.OnExpression(PrepareJoining);
  rules.Add("pg_joined", ResolveJoined);
  rules.OnExpression(RenameEvery);
  rules.OnExpression(RequireOneBucketCount);
  using duckdb::LogicalType;
  rules.Add(ByRow(kCheckedBucket, {LogicalType::BIGINT, LogicalType::BOOLEAN}, LogicalType::INTEGER, &CheckedBucket,
                  duckdb::FunctionNullHandling::SPECIAL_HANDLING));
}

}  // namespace varve::sql::dialect
