#include "sql/dialect/results.h"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <absl/strings/match.h>

#include <ranges>

#include "pgtypes/dimensions.h"
#include "sql/dialect/nulls.h"
#include "sql/dialect/text_output.h"

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;
using pgtypes::InnermostElement;

constexpr size_t kLongestName = 63;

// Finds the columns that hold whole rows, or arrays of them.
class RowFinder {
 public:
  // For each of its columns.
  std::vector<bool> Visit(duckdb::LogicalOperator& op) {
    std::vector<bool> found;
    for (const auto& child : op.children) {
      const std::vector<bool> of_child = Visit(*child);
      if (child != op.children.front()) continue;
      if (const auto* with = dynamic_cast<duckdb::LogicalCTE*>(&op)) with_queries_[with->table_index] = of_child;
      if (dynamic_cast<duckdb::LogicalSetOperation*>(&op) || dynamic_cast<duckdb::LogicalRecursiveCTE*>(&op) ||
          AddsColumns(op))
        found = of_child;
    }
    if (const auto* read = dynamic_cast<duckdb::LogicalCTERef*>(&op)) found = with_queries_[read->cte_index];
    const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&op);
    if (aggregate) {
      for (const Bound& group : aggregate->groups) found.push_back(HoldsRows(*group));
    }
    if (aggregate || AddsColumns(op) || op.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
      for (const Bound& value : op.expressions) found.push_back(HoldsRows(*value));
    }
    const auto columns = op.GetColumnBindings();
    found.resize(columns.size());
    for (size_t i = 0; i < columns.size(); ++i) {
      if (found[i]) rows_.insert(columns[i]);
      found[i] = rows_.contains(columns[i]);
    }
    return found;
  }

  // What gives structs like the rows that it is given is taken to give those.
  bool HoldsRows(const duckdb::Expression& value) const {
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value))
      return rows_.contains(column->binding);
    bool holds = ColumnsOfWholeRow(value) != nullptr;
    duckdb::ExpressionIterator::EnumerateChildren(value, [&](const duckdb::Expression& operand) {
      holds =
          holds || (InnermostElement(operand.return_type) == InnermostElement(value.return_type) && HoldsRows(operand));
    });
    return holds;
  }

 private:
  static bool AddsColumns(const duckdb::LogicalOperator& op) {
    return op.type == duckdb::LogicalOperatorType::LOGICAL_WINDOW ||
           op.type == duckdb::LogicalOperatorType::LOGICAL_UNNEST;
  }

  duckdb::column_binding_set_t rows_;
  std::map<duckdb::idx_t, std::vector<bool>> with_queries_;
};

bool HasNamedFields(const LogicalType& type) {
  return InnermostElement(type).id() == duckdb::LogicalTypeId::STRUCT && !IsRecord(InnermostElement(type));
}

LogicalType WithoutFieldNames(const LogicalType& type) {
  if (type.id() == duckdb::LogicalTypeId::LIST)
    return LogicalType::LIST(WithoutFieldNames(duckdb::ListType::GetChildType(type)));
  auto fields = duckdb::StructType::GetChildTypes(type);
  for (auto& field : fields) field.first.clear();
  return LogicalType::STRUCT(std::move(fields));
}

constexpr const char* kPossibleRows = "structs that may be rows";

// Of a cast or a test for NULL. Null for anything else.
duckdb::Expression* OperandOf(duckdb::Expression& use) {
  if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&use)) return cast->child.get();
  using enum duckdb::ExpressionType;
  const bool is_test = use.GetExpressionType() == OPERATOR_IS_NULL || use.GetExpressionType() == OPERATOR_IS_NOT_NULL;
  return is_test ? use.Cast<duckdb::BoundOperatorExpression>().children[0].get() : nullptr;
}

// The inner ones come first.
void FindMarkedUses(Bound& expression, std::vector<Bound*>& uses) {
  duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](Bound& part) { FindMarkedUses(part, uses); });
  const duckdb::Expression* operand = OperandOf(*expression);
  if (operand && operand->GetAlias() == kPossibleRows) uses.push_back(&expression);
}

void FindMarkedUses(duckdb::LogicalOperator& op, std::vector<Bound*>& uses) {
  for (const auto& child : op.children) FindMarkedUses(*child, uses);
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](Bound* root) { FindMarkedUses(*root, uses); });
}

void WriteAsRecords(duckdb::ClientContext& connection, duckdb::BoundCastExpression& cast) {
  const LogicalType records = WithoutFieldNames(cast.child->return_type);
  if (!HasOwnOutput(*BindConstant(duckdb::Value(records)))) return;
  cast.child = BindOutput(connection, BindCast(connection, std::move(cast.child), records));
  cast.bound_cast = duckdb::BoundCastInfo(duckdb::DefaultCasts::NopCast);
}

}  // namespace

bool IsRecord(const LogicalType& type) {
  return type.id() == duckdb::LogicalTypeId::STRUCT && duckdb::StructType::IsUnnamed(type);
}

std::string_view CutToName(std::string_view text) {
  if (text.size() <= kLongestName) return text;
  size_t end = kLongestName;
  while (end > 0 && (text[end] & 0xC0) == 0x80) --end;
  return text.substr(0, end);
}

void MarkPossibleRows(duckdb::Expression& operand) {
  if (HasNamedFields(operand.return_type)) operand.SetAlias(kPossibleRows);
}

void TreatRowsAsRecords(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan) {
  std::vector<Bound*> uses;
  FindMarkedUses(plan, uses);
  if (uses.empty()) return;
  RowFinder finder;
  finder.Visit(plan);
  for (Bound* use : uses) {
    duckdb::Expression& operand = *OperandOf(**use);
    operand.ClearAlias();
    if (!finder.HoldsRows(operand)) continue;
    if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(use->get())) {
      WriteAsRecords(connection, *cast);
    } else if (operand.return_type.id() == duckdb::LogicalTypeId::STRUCT) {
      *use = BindTestOfFields(connection, (*use)->GetExpressionType(), operand);
    }
  }
}

duckdb::vector<LogicalType> WithRowsAsRecords(duckdb::LogicalOperator& plan, duckdb::vector<LogicalType> types) {
  if (std::ranges::none_of(types, HasNamedFields)) return types;
  for (auto [type, holds_rows] : std::views::zip(types, RowFinder().Visit(plan))) {
    if (!holds_rows || !HasNamedFields(type)) continue;
    // A row with a type that PostgreSQL lacks has no such text.
    if (HasOwnOutput(*BindConstant(duckdb::Value(WithoutFieldNames(type))))) type = WithoutFieldNames(type);
  }
  return types;
}

void FitResult(std::string_view text, std::span<std::string> names, std::span<LogicalType> types) {
  for (std::string& name : names) {
    // A loaded column may have a longer name, and keeps it under a star.
    if (name.size() > kLongestName && absl::StrContainsIgnoreCase(text, name)) name.resize(CutToName(name).size());
  }
  for (LogicalType& type : types) {
    if (IsRecord(type)) type = LogicalType::VARCHAR;
    if (type.id() == duckdb::LogicalTypeId::LIST && IsRecord(duckdb::ListType::GetChildType(type))) {
      type = LogicalType::LIST(LogicalType::VARCHAR);
    }
    type = pgtypes::WithDimensions(type);
  }
}

}  // namespace varve::sql::dialect
