#include "sql/reuse/open_conditions.h"

#include <absl/hash/hash.h>

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/optimizer/join_order/relation_statistics_helper.hpp>
#include <duckdb/parser/expression/bound_expression.hpp>
#include <duckdb/parser/expression/operator_expression.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_binder/constant_binder.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <ranges>

#include "sql/bind/dialect_scope.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::BoundConstantExpression;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::make_uniq;
using duckdb::Value;

constexpr const char* kUnknown = "varve_open_condition";

bool ScansCompare(const LogicalType& type) {
  using enum LogicalTypeId;
  return type.IsNumeric() || std::ranges::contains(std::array{BOOLEAN, VARCHAR, UUID, DATE, TIME, TIMESTAMP,
                                                              TIMESTAMP_TZ, TIMESTAMP_SEC, TIMESTAMP_MS, TIMESTAMP_NS},
                                                   type.id());
}

// The optimiser tries a condition on NULL, to learn whether an outer join can be an inner one.
void EvaluateUnknown(duckdb::DataChunk& arguments, duckdb::ExpressionState&, duckdb::Vector& result) {
  if (!arguments.GetValue(0, 0).IsNull()) throw duckdb::InvalidInputException("an open condition has no value");
  result.Reference(Value(LogicalType::BOOLEAN));
}

ExpressionPtr Unknown(ExpressionPtr column, size_t number) {
  duckdb::ScalarFunction function(kUnknown, {column->return_type, LogicalType::UBIGINT}, LogicalType::BOOLEAN,
                                  EvaluateUnknown);
  Expressions arguments = ListOf(std::move(column));
  arguments.push_back(make_uniq<BoundConstantExpression>(Value::UBIGINT(number)));
  return make_uniq<duckdb::BoundFunctionExpression>(LogicalType::BOOLEAN, std::move(function), std::move(arguments),
                                                    nullptr);
}

std::optional<size_t> NumberOfUnknown(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return std::nullopt;
  const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
  if (call.function.name != kUnknown) return std::nullopt;
  return duckdb::UBigIntValue::Get(call.children[1]->Cast<BoundConstantExpression>().value);
}

void FindUnknowns(const Expression& expression, QueryShape::ConditionSet& found) {
  if (const auto number = NumberOfUnknown(expression)) found.set(*number);
  duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const Expression& part) { FindUnknowns(part, found); });
}

bool IsColumn(const Expression& expression) {
  return expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF;
}

bool IsList(const duckdb::ParsedExpression& term) {
  return term.GetExpressionType() == ExpressionType::COMPARE_IN &&
         term.Cast<duckdb::OperatorExpression>().children.size() > 2;
}

// Parents name the filter's columns by position, so the scan must give just those.
void DropEmptyFilter(OperatorPtr& op) {
  auto& scan = op->children[0]->Cast<duckdb::LogicalGet>();
  const Bindings bindings = op->GetColumnBindings();
  scan.projection_ids.clear();
  for (const duckdb::ColumnBinding& binding : bindings) scan.projection_ids.push_back(binding.column_index);
  op = OperatorPtr(std::move(op->children[0]));
}

void DropNullTerms(OperatorPtr& op) {
  for (OperatorPtr& child : op->children) DropNullTerms(child);
  if (std::erase(op->expressions, nullptr) > 0 && op->expressions.empty()) DropEmptyFilter(op);
}

// The optimiser would carry a constant over from such a key to a larger table, and so prune its files.
Bindings KeysOfSmallerTables(LogicalOperator& plan) {
  duckdb::LogicalGet* largest = nullptr;
  Bindings keys;
  ForEachOperator(plan, [&](LogicalOperator& op) {
    const TableScanData* data = AsTableScan(op);
    if (data && (!largest || data->table->row_count() > AsTableScan(*largest)->table->row_count())) {
      largest = &op.Cast<duckdb::LogicalGet>();
    }
    if (op.children.size() < 2) return;
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        op, [&](ExpressionPtr* key) { keys.append_range(ColumnsUsedBy(**key)); });
  });
  std::erase_if(keys, [&](const auto& key) { return largest && key.table_index == largest->table_index; });
  return keys;
}

std::optional<Value> Evaluate(duckdb::ClientContext& connection, const Expression& constant, const LogicalType& type) {
  Value value;
  if (!constant.IsFoldable() || constant.return_type != type ||
      !duckdb::ExpressionExecutor::TryEvaluateScalar(connection, constant, value) || value.IsNull()) {
    return std::nullopt;
  }
  return value;
}

}  // namespace

OpenConditions::Misfits OpenConditions::Hide(const QueryShape& shape, LogicalOperator& plan) {
  bool date_is_column = false;
  ForEachOperator(plan, [&](LogicalOperator& op) {
    if (op.type != LogicalOperatorType::LOGICAL_FILTER) return;
    for (ExpressionPtr& term : op.expressions) {
      const std::optional<size_t> number = MarkIn(term->GetAlias());
      if (!number || term->GetExpressionType() != ExpressionType::OPERATOR_IS_NULL) continue;
      ExpressionPtr& column = term->Cast<duckdb::BoundOperatorExpression>().children[0];
      if (*number == kDateMark) {
        date_is_column = column->GetExpressionClass() != ExpressionClass::BOUND_FUNCTION ||
                         column->Cast<duckdb::BoundFunctionExpression>().function.name != "current_date";
        term = make_uniq<BoundConstantExpression>(Value::BOOLEAN(true));
      } else if (IsColumn(*column) && ScansCompare(column->return_type)) {
        places_[*number].type = column->return_type;
        term = Unknown(std::move(column), *number);
      }
    }
  });
  Misfits misfits;
  for (const QueryShape::Condition& condition : shape.conditions) {
    const auto place = places_.find(condition.number);
    misfits[condition.number] = place == places_.end() || date_is_column;
    if (place != places_.end()) place->second.is_list = IsList(*condition.term);
  }
  return misfits;
}

OpenConditions::Misfits OpenConditions::Locate(OperatorPtr& plan) {
  LocateUnder(plan, KeysOfSmallerTables(*plan));
  Misfits misfits;
  ForEachOperator(*plan, [&](LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op,
                                                         [&](ExpressionPtr* left) { FindUnknowns(**left, misfits); });
  });
  for (const auto& [number, place] : places_) {
    if (place.scan == nullptr) misfits.set(number);
  }
  return misfits;
}

void OpenConditions::LocateUnder(OperatorPtr& op, const Bindings& join_keys) {
  for (OperatorPtr& child : op->children) LocateUnder(child, join_keys);
  if (op->type != LogicalOperatorType::LOGICAL_FILTER || !AsTableScan(*op->children[0])) return;
  auto& scan = op->children[0]->Cast<duckdb::LogicalGet>();
  std::vector<Place*> lists;
  const size_t taken = std::erase_if(op->expressions, [&](const ExpressionPtr& term) {
    const std::optional<size_t> number = NumberOfUnknown(*term);
    if (!number) return false;
    Place& place = places_.at(*number);
    const Expression& argument = *term->Cast<duckdb::BoundFunctionExpression>().children[0];
    if (place.scan != nullptr || !IsColumn(argument)) return false;
    const duckdb::ColumnBinding column = argument.Cast<BoundColumnRefExpression>().binding;
    const duckdb::ColumnIndex& index = scan.GetColumnIds()[column.column_index];
    if (index.IsVirtualColumn() || scan.GetColumnType(index) != place.type ||
        std::ranges::contains(join_keys, column)) {
      return false;
    }
    place.scan = &scan;
    place.column = column;
    if (place.is_list) lists.push_back(&place);
    return true;
  });
  if (taken == 0) return;
  scans_[&scan] = {std::move(scan.table_filters), op->has_estimated_cardinality ? op->estimated_cardinality : 0};
  // First, since a list cannot fail and may guard a term that can.
  for (size_t i = 0; i < lists.size(); ++i) {
    op->expressions.insert(op->expressions.begin(), make_uniq<BoundConstantExpression>(Value::BOOLEAN(true)));
  }
  for (size_t i = 0; i < lists.size(); ++i) lists[i]->list = &op->expressions[i];
  if (op->expressions.empty()) DropEmptyFilter(op);
}

OpenConditions::Misfits OpenConditions::Fill(duckdb::ClientContext& connection, const QueryShape& shape,
                                             ParameterValues parameters) {
  Withdraw();
  fingerprint_ = 0;
  if (lifted_to_) lifted_to_->expressions.clear();
  duckdb::BoundParameterMap values(parameters);
  const auto scope = DialectScope(connection);
  const auto binder = duckdb::Binder::CreateBinder(connection);
  binder->parameters = &values;
  Stability& stability = StatementState::Find(connection)->stability;
  binder->SetCatalogLookupCallback([&stability](duckdb::CatalogEntry& entry) { stability.NoteLookup(entry); });

  Misfits misfits;
  for (const QueryShape::Condition& condition : shape.conditions) {
    const Place& place = places_.at(condition.number);
    auto term = condition.term->Copy();
    ColumnOfTerm(*term) =
        make_uniq<duckdb::BoundExpression>(make_uniq<BoundColumnRefExpression>(place.type, place.column));
    try {
      ExpressionPtr bound = duckdb::ConstantBinder(*binder, connection, "WHERE").Bind(term);
      stability.NoteExpression(*bound);
      misfits[condition.number] = !Put(connection, place, std::move(bound));
    } catch (const duckdb::Exception&) {
      misfits.set(condition.number);  // Binding the whole query gives the error its place in the text.
    }
  }
  return misfits;
}

void OpenConditions::Withdraw() {
  for (const auto& [scan, known] : scans_) {
    scan->table_filters.filters.clear();
    for (const auto& [index, filter] : known.own_filters.filters) scan->table_filters.filters[index] = filter->Copy();
  }
}

void OpenConditions::Apply(const Place& place, duckdb::unique_ptr<duckdb::TableFilter> filter) {
  if (lifted_to_) {
    lifted_to_->expressions.push_back(
        filter->ToExpression(duckdb::BoundReferenceExpression(place.type, place.lifted_position)));
    if (!AsTableScan(*place.scan)->scan.driving()) return;
  }
  const duckdb::ColumnIndex index(place.scan->GetColumnIds()[place.column.column_index].GetPrimaryIndex());
  place.scan->table_filters.PushFilter(index, std::move(filter));
}

// Gives a condition the form that the optimiser would.
bool OpenConditions::Put(duckdb::ClientContext& connection, const Place& place, ExpressionPtr condition) {
  const duckdb::ColumnIndex index(place.scan->GetColumnIds()[place.column.column_index].GetPrimaryIndex());
  const auto value_of = [&](const Expression& column, const Expression& constant) {
    std::optional<Value> value = IsColumn(column) ? Evaluate(connection, constant, place.type) : std::nullopt;
    if (value) fingerprint_ = absl::HashOf(fingerprint_, value->Hash());
    return value;
  };
  const auto compare = [&](const Expression& column, ExpressionType type, const Expression& constant) {
    std::optional<Value> value = value_of(column, constant);
    if (value) Apply(place, make_uniq<duckdb::ConstantFilter>(type, std::move(*value)));
    return value.has_value();
  };
  if (condition->GetExpressionType() == ExpressionType::CONJUNCTION_AND) {
    return std::ranges::all_of(condition->Cast<duckdb::BoundConjunctionExpression>().children,
                               [&](ExpressionPtr& part) { return Put(connection, place, std::move(part)); });
  }
  if (condition->GetExpressionClass() == ExpressionClass::BOUND_COMPARISON) {
    const auto& sides = condition->Cast<duckdb::BoundComparisonExpression>();
    const ExpressionType type = sides.GetExpressionType();
    return IsColumn(*sides.left) ? compare(*sides.left, type, *sides.right)
                                 : compare(*sides.right, duckdb::FlipComparisonExpression(type), *sides.left);
  }
  if (condition->GetExpressionType() != ExpressionType::COMPARE_IN) return false;
  const Expressions& parts = condition->Cast<duckdb::BoundOperatorExpression>().children;
  if (!place.is_list) return compare(*parts[0], ExpressionType::COMPARE_EQUAL, *parts[1]);

  duckdb::vector<Value> values;
  auto choices = make_uniq<duckdb::BoundConjunctionExpression>(ExpressionType::CONJUNCTION_OR);
  for (const ExpressionPtr& part : parts | std::views::drop(1)) {
    std::optional<Value> value = value_of(*parts[0], *part);
    if (!value) return false;
    values.push_back(*value);
    auto column = make_uniq<BoundColumnRefExpression>(place.scan->GetColumnName(index), place.type, place.column);
    choices->children.push_back(make_uniq<duckdb::BoundComparisonExpression>(
        ExpressionType::COMPARE_EQUAL, std::move(column), make_uniq<BoundConstantExpression>(std::move(*value))));
  }
  if (place.list != nullptr) *place.list = std::move(choices);
  Apply(place, make_uniq<duckdb::OptionalFilter>(make_uniq<duckdb::InFilter>(std::move(values))));
  return true;
}

bool OpenConditions::HasListsIn(LogicalOperator& plan) const {
  std::vector<const ExpressionPtr*> terms = {nullptr};
  ForEachOperator(plan, [&](LogicalOperator& op) {
    for (const ExpressionPtr& term : op.expressions) terms.push_back(&term);
  });
  return std::ranges::all_of(places_,
                             [&](const auto& place) { return std::ranges::contains(terms, place.second.list); });
}

std::vector<OpenConditions::Column> OpenConditions::Columns() const {
  std::vector<Column> columns;
  columns.reserve(places_.size());
  for (const auto& [number, place] : places_) columns.push_back({place.scan, place.column, place.type});
  return columns;
}

void OpenConditions::Lift(OperatorPtr& input, LogicalOperator& filter, const std::vector<size_t>& positions) {
  lifted_to_ = &filter;
  for (const auto& [place, position] : std::views::zip(std::views::values(places_), positions)) {
    place.lifted_position = position;
    if (place.list != nullptr) std::exchange(place.list, nullptr)->reset();
  }
  DropNullTerms(input);
}

void OpenConditions::ReviseEstimates(duckdb::ClientContext& connection, LogicalOperator& plan) const {
  Revise(connection, plan);
}

// Returns the factor by which the rows of `op` have changed.
double OpenConditions::Revise(duckdb::ClientContext& connection, LogicalOperator& op) const {
  const auto scale = [](LogicalOperator& scaled, double factor) {
    if (!scaled.has_estimated_cardinality) return;
    const double rows = static_cast<double>(scaled.estimated_cardinality) * factor;
    scaled.SetEstimatedCardinality(std::max<duckdb::idx_t>(static_cast<duckdb::idx_t>(rows), 1));
  };
  if (AsTableScan(op)) {
    const auto known = scans_.find(&op.Cast<duckdb::LogicalGet>());
    if (known == scans_.end()) return 1;
    op.has_estimated_cardinality = false;
    const duckdb::idx_t rows = duckdb::RelationStatisticsHelper::ExtractGetStats(*known->first, connection).cardinality;
    const duckdb::idx_t guessed = known->second.guessed_rows;
    return rows < guessed ? static_cast<double>(rows) / static_cast<double>(guessed) : 1;
  }
  double factor = 1;
  for (OperatorPtr& child : op.children) factor *= Revise(connection, *child);
  if (op.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return 1;
  if (factor < 1) scale(op, factor);
  return factor;
}

}  // namespace varve::sql
