#include "sql/plan/pruning.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <algorithm>

#include "sql/hidden_columns.h"
#include "sql/order_key.h"
#include "sql/plan/cast_bounds.h"
#include "sql/split/plan_tree.h"
#include "sql/table_scan.h"

namespace varve::sql {
namespace {

using catalog::Predicate;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::Value;
using Kind = Predicate::Kind;

// A longer IN list prunes by its lowest and highest value alone.
constexpr size_t kMaxListedValues = 1024;

Predicate AllOf(std::vector<Predicate> children) { return {.kind = Kind::kAnd, .children = std::move(children)}; }
Predicate AnyOf(std::vector<Predicate> children) { return {.kind = Kind::kOr, .children = std::move(children)}; }

// For a condition that the real one implies but does not equal.
Predicate Loosely(Predicate implied) { return AllOf({std::move(implied), Predicate()}); }

const Value* ConstantOf(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) return nullptr;
  return &expression.Cast<duckdb::BoundConstantExpression>().value;
}

// A date reaches TIMESTAMPTZ by way of TIMESTAMP, and the two steps count as one.
const Expression& OperandOf(const duckdb::BoundCastExpression& cast) {
  const Expression& operand = *cast.child;
  if (cast.return_type != duckdb::LogicalType::TIMESTAMP_TZ || operand.return_type != duckdb::LogicalType::TIMESTAMP ||
      operand.GetExpressionClass() != ExpressionClass::BOUND_CAST) {
    return operand;
  }
  const Expression& inner = *operand.Cast<duckdb::BoundCastExpression>().child;
  return inner.return_type == duckdb::LogicalType::DATE ? inner : operand;
}

// Turns conditions on one scan's columns into predicates. What it does not understand becomes opaque.
class Translator {
 public:
  Translator(const duckdb::LogicalGet& get, const pb::TableScan& scan) : get_(get), scan_(scan) {}

  Predicate Translate(const Expression& condition) const {
    switch (condition.GetExpressionClass()) {
      case ExpressionClass::BOUND_CONJUNCTION: {
        std::vector<Predicate> parts;
        for (const auto& part : condition.Cast<duckdb::BoundConjunctionExpression>().children) {
          parts.push_back(Translate(*part));
        }
        const bool all = condition.GetExpressionType() == ExpressionType::CONJUNCTION_AND;
        return all ? AllOf(std::move(parts)) : AnyOf(std::move(parts));
      }
      case ExpressionClass::BOUND_COMPARISON: {
        const auto& comparison = condition.Cast<duckdb::BoundComparisonExpression>();
        const ExpressionType type = comparison.GetExpressionType();
        if (const Value* left = ConstantOf(*comparison.left)) {
          return Compare(*comparison.right, duckdb::FlipComparisonExpression(type), left);
        }
        return Compare(*comparison.left, type, ConstantOf(*comparison.right));
      }
      case ExpressionClass::BOUND_BETWEEN: {
        const auto& between = condition.Cast<duckdb::BoundBetweenExpression>();
        return Range(*between.input, {ConstantOf(*between.lower), between.lower_inclusive},
                     {ConstantOf(*between.upper), between.upper_inclusive});
      }
      case ExpressionClass::BOUND_OPERATOR:
        return TranslateOperator(condition.Cast<duckdb::BoundOperatorExpression>());
      case ExpressionClass::BOUND_FUNCTION:
        return TranslatePrefix(condition.Cast<duckdb::BoundFunctionExpression>());
      default:
        return Equals(condition, Value::BOOLEAN(true));
    }
  }

 private:
  // One end of a range. Left out, the range is open there; with a null `value`, the end is not a constant.
  struct End {
    const Value* value;
    bool inclusive;
  };

  std::optional<catalog::ColumnId> ColumnOf(const Expression& expression) const {
    duckdb::idx_t index = duckdb::COLUMN_IDENTIFIER_EMPTY;
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_REF) {
      index = expression.Cast<duckdb::BoundReferenceExpression>().index;
    } else if (expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
      const duckdb::ColumnBinding binding = expression.Cast<duckdb::BoundColumnRefExpression>().binding;
      if (binding.table_index == get_.table_index) index = get_.GetColumnIds()[binding.column_index].GetPrimaryIndex();
    }
    return ColumnAt(scan_, index).transform(&catalog::pb::Column::id);
  }

  Predicate Range(const Expression& input, std::optional<End> lower, std::optional<End> upper) const {
    if (!HasOrderKeys(input.return_type)) return {};
    for (const std::optional<End>& end : {lower, upper}) {
      if (end && (end->value == nullptr || end->value->type() != input.return_type)) return {};
      if (end && end->value->IsNull()) return AnyOf({});
    }
    if (input.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
      return RangeBeforeCast(OperandOf(input.Cast<duckdb::BoundCastExpression>()), lower, upper);
    }
    const auto column = ColumnOf(input);
    if (!column) return {};
    const auto to_bound = [](const End& end) { return Predicate::Bound{OrderKey(*end.value), end.inclusive}; };
    return {.kind = Kind::kRange,
            .column = *column,
            .lower = lower.transform(to_bound),
            .upper = upper.transform(to_bound)};
  }
  Predicate Range(const Expression& input, End lower, End upper) const {
    return Range(input, std::optional(lower), std::optional(upper));
  }

  // As in `sold_at > now() - INTERVAL 1 DAY`, where DuckDB casts the column and so pushes no filter down.
  Predicate RangeBeforeCast(const Expression& input, std::optional<End> lower, std::optional<End> upper) const {
    const auto column = ColumnOf(input);
    if (!column || !HasOrderKeys(input.return_type)) return {};
    const auto bound = [&](const std::optional<End>& end, Side side) {
      return end ? BoundBeforeCast(*end->value, input.return_type, side) : std::nullopt;
    };
    return Loosely({.kind = Kind::kRange,
                    .column = *column,
                    .lower = bound(lower, Side::kLower),
                    .upper = bound(upper, Side::kUpper)});
  }

  Predicate Equals(const Expression& input, const Value& value) const {
    return Range(input, End{&value, true}, End{&value, true});
  }

  Predicate NullTest(const Expression& input, Kind kind) const {
    const auto column = ColumnOf(input);
    return column ? Predicate{.kind = kind, .column = *column} : Predicate();
  }

  Predicate Compare(const Expression& input, ExpressionType type, const Value* value) const {
    if (value == nullptr) return {};
    switch (type) {
      case ExpressionType::COMPARE_EQUAL:
        return Equals(input, *value);
      case ExpressionType::COMPARE_GREATERTHAN:
      case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
        return Range(input, End{value, type == ExpressionType::COMPARE_GREATERTHANOREQUALTO}, std::nullopt);
      case ExpressionType::COMPARE_LESSTHAN:
      case ExpressionType::COMPARE_LESSTHANOREQUALTO:
        return Range(input, std::nullopt, End{value, type == ExpressionType::COMPARE_LESSTHANOREQUALTO});
      case ExpressionType::COMPARE_NOTEQUAL:
        return AnyOf({Range(input, std::nullopt, End{value, false}), Range(input, End{value, false}, std::nullopt)});
      case ExpressionType::COMPARE_NOT_DISTINCT_FROM:
        return value->IsNull() ? NullTest(input, Kind::kIsNull) : Equals(input, *value);
      case ExpressionType::COMPARE_DISTINCT_FROM:
        if (value->IsNull()) return NullTest(input, Kind::kIsNotNull);
        return AnyOf({NullTest(input, Kind::kIsNull), Compare(input, ExpressionType::COMPARE_NOTEQUAL, value)});
      default:
        return {};
    }
  }

  Predicate TranslateOperator(const duckdb::BoundOperatorExpression& condition) const {
    switch (condition.GetExpressionType()) {
      case ExpressionType::OPERATOR_IS_NULL:
        return NullTest(*condition.children[0], Kind::kIsNull);
      case ExpressionType::OPERATOR_IS_NOT_NULL:
        return NullTest(*condition.children[0], Kind::kIsNotNull);
      case ExpressionType::OPERATOR_NOT:
        return Equals(*condition.children[0], Value::BOOLEAN(false));
      case ExpressionType::COMPARE_IN:
        return TranslateIn(condition);
      default:
        return {};
    }
  }

  Predicate TranslateIn(const duckdb::BoundOperatorExpression& condition) const {
    const Expression& input = *condition.children[0];
    std::vector<const Value*> values;
    for (size_t i = 1; i < condition.children.size(); ++i) {
      const Value* value = ConstantOf(*condition.children[i]);
      if (value == nullptr || !HasOrderKeys(value->type())) return {};
      if (!value->IsNull()) values.push_back(value);
    }
    if (values.size() > kMaxListedValues) {
      const auto [min, max] = std::ranges::minmax(values, {}, [](const Value* value) { return OrderKey(*value); });
      return Loosely(Range(input, End{min, true}, End{max, true}));
    }
    std::vector<Predicate> choices;
    choices.reserve(values.size());
    for (const Value* value : values) choices.push_back(Equals(input, *value));
    return AnyOf(std::move(choices));
  }

  // The optimiser has turned LIKE 'abc%' into prefix().
  Predicate TranslatePrefix(const duckdb::BoundFunctionExpression& call) const {
    if (call.function.name != "prefix" && call.function.name != "starts_with" && call.function.name != "^@") return {};
    const auto column = ColumnOf(*call.children[0]);
    const Value* prefix = ConstantOf(*call.children[1]);
    if (!column || prefix == nullptr || prefix->IsNull()) return {};
    const std::string key = OrderKey(*prefix);
    Predicate range{.kind = Kind::kRange, .column = *column, .lower = Predicate::Bound{key}};
    if (auto above = KeyAfterPrefix(key)) range.upper = Predicate::Bound{*std::move(above), false};
    return range;
  }

  const duckdb::LogicalGet& get_;
  const pb::TableScan& scan_;
};

void PruneScan(duckdb::LogicalGet& get, TableScanData& data, const duckdb::LogicalOperator* parent) {
  const Translator translator(get, data.scan);
  std::vector<Predicate> conditions;
  for (const auto& [index, filter] : get.table_filters.filters) {
    const duckdb::BoundReferenceExpression column(get.GetColumnType(duckdb::ColumnIndex(index)), index);
    conditions.push_back(translator.Translate(*filter->ToExpression(column)));
  }
  if (parent != nullptr && parent->type == duckdb::LogicalOperatorType::LOGICAL_FILTER) {
    for (const auto& condition : parent->expressions) conditions.push_back(translator.Translate(*condition));
  }

  for (catalog::LiveFile& live : data.table->Prune(AllOf(std::move(conditions)))) {
    *data.scan.add_files() = std::move(live.file);
  }
  data.files_pruned = data.table->file_count() - data.scan.files_size();
  const uint64_t rows = RowsInFiles(data);
  data.scan.set_estimated_rows(rows);
  if (get.has_estimated_cardinality) get.estimated_cardinality = std::min(get.estimated_cardinality, rows);
}

void PruneBelow(duckdb::LogicalOperator& node, const duckdb::LogicalOperator* parent) {
  for (const auto& child : node.children) PruneBelow(*child, &node);
  // A scan without a table came with its files.
  if (TableScanData* data = AsTableScan(node); data && data->table)
    PruneScan(node.Cast<duckdb::LogicalGet>(), *data, parent);
}

}  // namespace

void PruneScans(duckdb::LogicalOperator& plan) { PruneBelow(plan, nullptr); }

}  // namespace varve::sql
