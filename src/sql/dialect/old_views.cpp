#include "sql/dialect/old_views.h"

#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/list.hpp>
#include <duckdb/planner/expression/list.hpp>

#include <array>
#include <ranges>
#include <regex>

#include "sql/dialect/syntax.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::FunctionExpression;
using duckdb::LogicalType;
using duckdb::make_uniq;
using Expression = SyntaxVisitor::Expression;
using Bound = duckdb::unique_ptr<duckdb::Expression>;

constexpr const char* kTruncated = "varve_truncated";
constexpr const char* kWithRegion = "varve_with_region";

// ICU took these for regions, with their summer time. Now each is one offset, or unknown.
constexpr auto kRegions = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"ACT", "Australia/Darwin"},
    {"AET", "Australia/Sydney"},
    {"AGT", "America/Argentina/Buenos_Aires"},
    {"ART", "Africa/Cairo"},
    {"AST", "America/Anchorage"},
    {"BET", "America/Sao_Paulo"},
    {"BST", "Asia/Dhaka"},
    {"CET", "Europe/Brussels"},
    {"CNT", "America/St_Johns"},
    {"CST", "America/Chicago"},
    {"CTT", "Asia/Shanghai"},
    {"ECT", "Europe/Paris"},
    {"EET", "Europe/Athens"},
    {"IET", "America/Indiana/Indianapolis"},
    {"IST", "Asia/Kolkata"},
    {"MET", "Europe/Brussels"},
    {"MIT", "Pacific/Apia"},
    {"NET", "Asia/Yerevan"},
    {"NST", "Pacific/Auckland"},
    {"PLT", "Asia/Karachi"},
    {"PNT", "America/Phoenix"},
    {"PRT", "America/Puerto_Rico"},
    {"PST", "America/Los_Angeles"},
    {"SST", "Pacific/Guadalcanal"},
    {"VST", "Asia/Ho_Chi_Minh"},
    {"WET", "Europe/Lisbon"},
});

// varve_truncated(date_trunc(part, x), part) is a DATE if x has no zone, and the part is known to be a day or longer.
Bound BindTruncated(duckdb::FunctionBindExpressionInput& input) {
  using enum duckdb::DatePartSpecifier;
  Bound& value = input.children.at(0);
  const duckdb::Expression& name = *input.children.at(1);
  duckdb::DatePartSpecifier part{};
  const bool is_date =
      value->return_type == LogicalType::TIMESTAMP && name.IsFoldable() &&
      duckdb::TryGetDatePartSpecifier(duckdb::ExpressionExecutor::EvaluateScalar(input.context, name).ToString(),
                                      part) &&
      !std::ranges::contains(std::array{HOUR, MINUTE, SECOND, EPOCH, MILLISECONDS, MICROSECONDS}, part);
  if (!is_date) return std::move(value);
  return duckdb::BoundCastExpression::AddCastToType(input.context, std::move(value), LogicalType::DATE);
}

// varve_with_region(x) has the region in place of such a name at the end of the text x. Given y too, it has so only if
// that is a TIMESTAMPTZ, which x is compared with.
Bound BindWithRegion(duckdb::FunctionBindExpressionInput& input) {
  Bound& text = input.children.at(0);
  const bool is_time = input.children.size() == 1 || input.children[1]->return_type == LogicalType::TIMESTAMP_TZ;
  if (text->return_type != LogicalType::VARCHAR || !is_time) return std::move(text);
  const auto constant = [](duckdb::Value value) -> Bound {
    return make_uniq<duckdb::BoundConstantExpression>(std::move(value));
  };
  const auto call = [&](const char* name, auto... arguments) {
    duckdb::vector<Bound> list;
    (list.push_back(std::move(arguments)), ...);
    duckdb::ErrorData error;
    Bound bound =
        duckdb::FunctionBinder(input.context).BindScalarFunction(DEFAULT_SCHEMA, name, std::move(list), error);
    if (!bound) error.Throw();
    return bound;
  };
  duckdb::InsertionOrderPreservingMap<std::string> regions;
  for (const auto& [name, region] : kRegions) regions[fmt::format(" {}", name)] = region;
  Bound ending = call("upper", call("right", call("||", constant(" "), text->Copy()), constant(4)));
  Bound region = call("map_extract_value", constant(duckdb::Value::MAP(regions)), std::move(ending));
  auto choice = make_uniq<duckdb::BoundOperatorExpression>(ExpressionType::OPERATOR_COALESCE, LogicalType::VARCHAR);
  choice->children.push_back(call("||", call("left", text->Copy(), constant(-3)), std::move(region)));
  const bool is_literal = text->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT;
  // GMT+2 and GMT+2:00 were east of Greenwich, as GMT+200 still is.
  text = call("regexp_replace", std::move(text), constant(R"((?i)((?:^| )GMT[+-]\d\d?)$)"), constant(R"(\100)"));
  text = call("regexp_replace", std::move(text), constant(R"((?i)((?:^| )GMT[+-]\d\d?):(\d\d)$)"), constant(R"(\1\2)"));
  choice->children.push_back(std::move(text));
  // A literal must stay one, to be taken for a time.
  if (!is_literal) return choice;
  return constant(duckdb::ExpressionExecutor::EvaluateScalar(input.context, *choice));
}

void Wrap(Expression& value, const std::function<Expression(duckdb::vector<Expression>)>& make) {
  const std::string alias = value->GetAlias();
  value->ClearAlias();
  duckdb::vector<Expression> operands;
  operands.push_back(std::move(value));
  value = make(std::move(operands));
  value->SetAlias(alias);
}

void WrapInCall(Expression& value, const char* function, const duckdb::ParsedExpression* second = nullptr) {
  Wrap(value, [&](duckdb::vector<Expression> arguments) {
    if (second != nullptr) arguments.emplace_back(second->Copy())->ClearAlias();
    return make_uniq<FunctionExpression>(function, std::move(arguments));
  });
}

FunctionExpression* CallOf(const Expression& expression, std::initializer_list<std::string_view> names) {
  auto* call = dynamic_cast<FunctionExpression*>(expression.get());
  return call && std::ranges::contains(names, call->function_name) ? call : nullptr;
}

// Those of a comparison, BETWEEN, IN, IS NULL or nullif.
std::vector<Expression*> ComparedOperands(Expression& expression) {
  using enum ExpressionType;
  const ExpressionClass kind = expression->GetExpressionClass();
  const auto tests = {COMPARE_IN, COMPARE_NOT_IN, OPERATOR_IS_NULL, OPERATOR_IS_NOT_NULL};
  std::vector<Expression*> operands;
  if (kind == ExpressionClass::COMPARISON || kind == ExpressionClass::BETWEEN || CallOf(expression, {"nullif"}) ||
      (kind == ExpressionClass::OPERATOR && std::ranges::contains(tests, expression->GetExpressionType()))) {
    duckdb::ParsedExpressionIterator::EnumerateChildren(*expression,
                                                        [&](Expression& child) { operands.push_back(&child); });
  }
  return operands;
}

void HideInCoalesce(Expression& value) {
  Wrap(value, [](duckdb::vector<Expression> operands) {
    return make_uniq<duckdb::OperatorExpression>(ExpressionType::OPERATOR_COALESCE, std::move(operands));
  });
}

// Binding removes a COALESCE of one operand.
void HideConstant(Expression& value) {
  HideInCoalesce(value);
  value->Cast<duckdb::OperatorExpression>().children.push_back(make_uniq<duckdb::ConstantExpression>(duckdb::Value()));
}

// Whether it is text that PostgreSQL may read otherwise than DuckDB's cast to bytes or a nested value does.
bool HasTwoReadings(const duckdb::ParsedExpression& expression) {
  if (const auto* cast = dynamic_cast<const duckdb::CastExpression*>(&expression)) {
    return cast->cast_type == LogicalType::VARCHAR && HasTwoReadings(*cast->child);
  }
  const auto* constant = dynamic_cast<const duckdb::ConstantExpression*>(&expression);
  return constant != nullptr && constant->value.type() == LogicalType::VARCHAR &&
         constant->value.ToString().find_first_of("\\{") != std::string::npos;
}

// A set operation casts its sides only when it is planned, and by then nothing knows that they are an old view's.
void HideLiteralsOfSide(duckdb::QueryNode& side) {
  if (auto* with = dynamic_cast<duckdb::CTENode*>(&side)) HideLiteralsOfSide(*with->child);
  auto* select = dynamic_cast<duckdb::SelectNode*>(&side);
  if (select == nullptr) return;
  for (Expression& column : select->select_list) {
    if (!HasTwoReadings(*column)) continue;
    column->SetAlias(column->GetName());
    HideConstant(column);
  }
}

void HideLiteralsOfSides(duckdb::QueryNode& node) {
  const auto both = [](auto& operation) {
    HideLiteralsOfSide(*operation.left);
    HideLiteralsOfSide(*operation.right);
  };
  if (auto* set = dynamic_cast<duckdb::SetOperationNode*>(&node)) both(*set);
  if (auto* recursive = dynamic_cast<duckdb::RecursiveCTENode*>(&node)) both(*recursive);
}

// Only bare row constructors are compared field by field.
void CompareRowsAsStructs(Expression& expression) {
  const std::vector<Expression*> operands = ComparedOperands(expression);
  if (operands.empty() || CallOf(*operands.front(), {"row"}) == nullptr) return;
  HideInCoalesce(*operands.front());
}

// The text in which the expression looks for a zone's name, if any.
Expression* ZoneText(Expression& expression) {
  if (auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get())) {
    return cast->cast_type == LogicalType::TIMESTAMP_TZ ? &cast->child : nullptr;
  }
  FunctionExpression* call = CallOf(expression, {"timezone", "make_timestamptz", "strptime", "try_strptime"});
  if (call == nullptr || call->children.size() < 2) return nullptr;
  if (call->function_name == "make_timestamptz") return &call->children.back();
  return call->function_name == "timezone" || call->children[1]->ToString().ends_with("%Z'") ? call->children.data()
                                                                                             : nullptr;
}

bool IsConstant(const Expression* operand) { return (*operand)->GetExpressionClass() == ExpressionClass::CONSTANT; }

void NameRegions(Expression& expression) {
  if (Expression* text = ZoneText(expression)) WrapInCall(*text, kWithRegion);
  const std::vector<Expression*> operands = ComparedOperands(expression);
  const auto other = std::ranges::find_if_not(operands, IsConstant);
  if (other == operands.end()) return;
  for (Expression* operand : operands | std::views::filter(IsConstant)) {
    static const std::regex kEnding(R"([0-9] [A-Za-z]{3}[-+:0-9]{0,6}'$)");
    if (std::regex_search((*operand)->ToString(), kEnding)) WrapInCall(*operand, kWithRegion, (*other)->get());
  }
}

void TruncateToDates(Expression& expression) {
  const FunctionExpression* call = CallOf(expression, {"date_trunc", "datetrunc"});
  if (call != nullptr && call->children.size() == 2) WrapInCall(expression, kTruncated, call->children[0].get());
}

}  // namespace

void KeepOldReading(duckdb::SelectStatement& view, bool is_of_first_release) {
  VisitNodes(view, HideLiteralsOfSides);
  if (!is_of_first_release) return;
  const SyntaxVisitor rewrite{.after_children = [](Expression& expression) {
    CompareRowsAsStructs(expression);
    NameRegions(expression);
    TruncateToDates(expression);
  }};
  KeepColumnNames(view, [&](Expression& column) {
    Expression rewritten = column->Copy();
    rewrite.Visit(rewritten);
    return !rewritten->Equals(*column);
  });
  rewrite.Visit(view);
}

void KeepOldNullsBesideTimes(duckdb::SelectStatement& view) {
  SyntaxVisitor{.after_children = [](Expression& expression) {
    FunctionExpression* difference = dialect::AsCall(expression, {"-"});
    if (difference == nullptr) return;
    for (Expression& operand : difference->children) {
      const auto* constant = dynamic_cast<duckdb::ConstantExpression*>(operand.get());
      if (constant && constant->value.IsNull()) HideConstant(operand);
    }
  }}.Visit(view);
}

std::vector<duckdb::ScalarFunction> FunctionsOfOldViews() {
  std::vector<duckdb::ScalarFunction> functions;
  for (const auto& [name, bind] : {std::pair(kTruncated, BindTruncated), std::pair(kWithRegion, BindWithRegion)}) {
    duckdb::ScalarFunction& function =
        functions.emplace_back(name, duckdb::vector<LogicalType>(), LogicalType::ANY, nullptr);
    function.varargs = LogicalType::ANY;
    function.bind_expression = bind;
    function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  }
  return functions;
}

}  // namespace varve::sql
