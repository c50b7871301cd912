#include "sql/dialect/results.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/parser/postgres_dialect.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>
#include <duckdb/planner/postgres_names.hpp>

#include <absl/strings/match.h>

#include <ranges>
#include <set>

#include "base/error.h"
#include "pgtypes/dimensions.h"
#include "sql/dialect/column_facts.h"
#include "sql/dialect/lambdas.h"
#include "sql/dialect/nulls.h"
#include "sql/dialect/text_output.h"
#include "sql/table_scan.h"

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;

constexpr size_t kLongestName = 63;

// A whole row is known by the names of its fields, since casts and padding may change their types.
using FieldNames = std::vector<std::string>;
using Rows = std::set<FieldNames>;

FieldNames NamesOfFields(const LogicalType& row) {
  return {std::from_range, duckdb::StructType::GetChildTypes(row) | std::views::keys};
}

bool HasNamedFields(const LogicalType& type) {
  return duckdb::TypeVisitor::Contains(
      type, [](const LogicalType& part) { return part.id() == duckdb::LogicalTypeId::STRUCT && !IsRecord(part); });
}

// Finds the whole rows that each value may hold, at any depth. What gives structs like the rows that it is given is
// taken to give those.
class RowFinder : public ColumnFacts<Rows> {
 public:
  Rows Of(const duckdb::Expression& value) const override { return Of(value, {}); }

  // In a lambda's body, `given` are the rows that its call is given.
  Rows Of(const duckdb::Expression& value, const Rows& given) const {
    if (!HasNamedFields(value.return_type)) return {};
    if (value.GetExpressionClass() == duckdb::ExpressionClass::BOUND_REF) return given;
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value))
      return OfColumn(column->binding).value_or(Rows());
    Rows rows = OfOperands(value, given);
    if (const auto* lambda = LambdaOf(value)) rows.merge(Of(*lambda->lambda_expr, rows));
    if (ColumnsOfWholeRow(value)) rows.insert(NamesOfFields(value.return_type));
    return rows;
  }

  Rows OfOperands(const duckdb::Expression& value, const Rows& given) const {
    Rows rows;
    duckdb::ExpressionIterator::EnumerateChildren(
        value, [&](const duckdb::Expression& operand) { rows.merge(Of(operand, given)); });
    return rows;
  }

 private:
  Rows OfStored(const LogicalType&) const override { return {}; }

  Rows OfEither(Rows one, Rows other) const override {
    one.merge(other);
    return one;
  }

  // Such as unnest in FROM.
  Facts OfScan(duckdb::LogicalGet& scan) const override {
    if (scan.children.empty()) return {};
    return Facts(scan.GetColumnIds().size(), OfColumn(scan.children[0]->GetColumnBindings()[0]).value_or(Rows()));
  }
};

// With the type of ROW(...) for each of those rows. Empty unless that changes it to a type that PostgreSQL has.
std::optional<LogicalType> AsRecords(const LogicalType& type, const Rows& rows) {
  if (rows.empty()) return std::nullopt;
  LogicalType records = duckdb::TypeVisitor::VisitReplace(type, [&](const LogicalType& part) {
    if (part.id() != duckdb::LogicalTypeId::STRUCT || !rows.contains(NamesOfFields(part))) return part;
    auto fields = duckdb::StructType::GetChildTypes(part);
    for (auto& field : fields) field.first.clear();
    return LogicalType::STRUCT(std::move(fields));
  });
  if (!HasOwnOutput(*BindConstant(duckdb::Value(records)))) return std::nullopt;
  return records;
}

constexpr const char* kPossibleRows = "structs that may be rows";

// Of a cast, a conversion to JSON or a test for NULL. Null for anything else.
duckdb::Expression* OperandOf(duckdb::Expression& use) {
  if (auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&use))
    return call->function.name == kToJson ? call->children[0].get() : nullptr;
  if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&use)) return cast->child.get();
  using enum duckdb::ExpressionType;
  const bool is_test = use.GetExpressionType() == OPERATOR_IS_NULL || use.GetExpressionType() == OPERATOR_IS_NOT_NULL;
  return is_test ? use.Cast<duckdb::BoundOperatorExpression>().children[0].get() : nullptr;
}

struct MarkedUse {
  Bound* use = nullptr;
  std::vector<const duckdb::Expression*> lambdas;  // The calls whose bodies it is in, outermost first.
};

// The inner ones come first.
void FindMarkedUses(MarkedUse place, std::vector<MarkedUse>& uses) {
  duckdb::Expression& expression = **place.use;
  duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                [&](Bound& part) { FindMarkedUses({&part, place.lambdas}, uses); });
  const duckdb::Expression* operand = OperandOf(expression);
  if (operand && operand->GetAlias() == kPossibleRows) uses.push_back(place);
  if (auto* lambda = LambdaOf(expression)) {
    place.lambdas.push_back(&expression);
    FindMarkedUses({&lambda->lambda_expr, std::move(place.lambdas)}, uses);
  }
}

void FindMarkedUses(duckdb::LogicalOperator& op, std::vector<MarkedUse>& uses) {
  for (const auto& child : op.children) FindMarkedUses(*child, uses);
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](Bound* root) { FindMarkedUses({root, {}}, uses); });
}

// The cast is to text, or to an array of texts.
void WriteAsRecords(duckdb::ClientContext& connection, duckdb::BoundCastExpression& cast, const Rows& rows) {
  const std::optional<LogicalType> records = AsRecords(cast.child->return_type, rows);
  if (!records) return;
  const duckdb::PostgresDialect as_written;  // It may be in a view that the other dialect reads.
  cast.child = BindCast(connection, BindCast(connection, std::move(cast.child), *records), cast.return_type);
  cast.bound_cast = duckdb::BoundCastInfo(duckdb::DefaultCasts::NopCast);
}

bool ReadsTableWithColumn(const duckdb::LogicalOperator& op, const std::string& name) {
  const auto* scan = dynamic_cast<const duckdb::LogicalGet*>(&op);
  if (scan && dynamic_cast<const TableScanData*>(scan->bind_data.get()))
    return std::ranges::contains(scan->names, name);
  return std::ranges::any_of(op.children, [&](const auto& input) { return ReadsTableWithColumn(*input, name); });
}

// PostgreSQL cuts an alias, while a loaded column may have a longer name and keeps it.
void RefuseLongAliasesAsKeys(const duckdb::LogicalOperator& plan, const Rows& rows) {
  for (const std::string& field : rows | std::views::join) {
    const std::string name = duckdb::WithoutRepeatMark(field);
    if (name.size() > kLongestName && !ReadsTableWithColumn(plan, name)) {
      throw Error(sqlstate::kNotSupported, "the alias \"{}...\" becomes a key of JSON, so it may have at most {} bytes",
                  CutToName(name), kLongestName);
    }
  }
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

bool HasLongFieldName(const LogicalType& type) {
  return duckdb::TypeVisitor::Contains(type, [](const LogicalType& part) {
    return part.id() == duckdb::LogicalTypeId::STRUCT &&
           std::ranges::any_of(NamesOfFields(part), [](const std::string& name) { return name.size() > kLongestName; });
  });
}

void MarkPossibleRows(duckdb::Expression& operand) {
  if (HasNamedFields(operand.return_type)) operand.SetAlias(kPossibleRows);
}

void TreatRowsAsRecords(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan) {
  std::vector<MarkedUse> uses;
  FindMarkedUses(plan, uses);
  if (uses.empty()) return;
  RowFinder finder;
  finder.Visit(plan);
  for (const auto& [use, lambdas] : uses) {
    duckdb::Expression& operand = *OperandOf(**use);
    operand.ClearAlias();
    Rows given;
    for (const duckdb::Expression* call : lambdas) given = finder.OfOperands(*call, given);
    const Rows rows = finder.Of(operand, given);
    if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(use->get())) {
      WriteAsRecords(connection, *cast, rows);
    } else if ((*use)->GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
      RefuseLongAliasesAsKeys(plan, rows);
    } else if (operand.return_type.id() == duckdb::LogicalTypeId::STRUCT &&
               rows.contains(NamesOfFields(operand.return_type))) {
      *use = BindTestOfFields(connection, (*use)->GetExpressionType(), operand);
    }
  }
}

duckdb::vector<LogicalType> WithRowsAsRecords(duckdb::LogicalOperator& plan, duckdb::vector<LogicalType> types) {
  if (std::ranges::none_of(types, HasNamedFields)) return types;
  for (auto [type, rows] : std::views::zip(types, RowFinder().Visit(plan))) type = AsRecords(type, rows).value_or(type);
  return types;
}

LogicalType WithNullAsText(const LogicalType& type) {
  if (pgtypes::InnermostElement(type) != LogicalType::SQLNULL) return type;
  return duckdb::TypeVisitor::VisitReplace(
      type, [](const LogicalType& part) { return part == LogicalType::SQLNULL ? LogicalType::VARCHAR : part; });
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
