#include "sql/dialect/repeated_operands.h"

#include <duckdb/function/scalar_macro_function.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_data/create_macro_info.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/postgres_dialect.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "sql/dialect/lambdas.h"
#include "sql/dialect/walk.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ExpressionClass;
using duckdb::ParsedExpression;
using duckdb::ParsedExpressionIterator;
using duckdb::Value;

// No part of a statement is copied more often by macros, and no larger operand is copied by a resolver.
constexpr int kMostCopies = 256;
constexpr int kMostCopiedParts = 256;

// The uses by DuckDB's own macros, by those for the catalogs, and by rules that are given syntax.
int UsesByOthers(std::string_view function) {
  if (function == "split_part") return 4;
  constexpr std::array kNames{"array_remove", "nullif", "pg_any", "pg_all", "pg_matches", "~*", "!~*"};
  return std::ranges::contains(kNames, function) ? 2 : 1;
}

bool IsDraw(const duckdb::FunctionExpression& call) {
  constexpr std::array kNames{"random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid", "clock_timestamp"};
  return std::ranges::contains(kNames, call.function_name);
}

struct Cost {
  void Include(Cost part) {
    is_random |= part.is_random;
    copies = std::max(copies, part.copies);
  }

  bool is_random = false;
  int copies = 1;  // Of its most copied part.
};

bool NamesElement(const ParsedExpression& test) {
  const auto* name = dynamic_cast<const duckdb::ColumnRefExpression*>(&test);
  bool found = name && name->GetColumnName() == duckdb::PostgresDialect::ELEMENT;
  if (const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(&test);
      call && (call->function_name == "pg_any" || call->function_name == "pg_all"))
    return false;
  ParsedExpressionIterator::EnumerateChildren(
      test, [&](const ParsedExpression& part) { found = found || NamesElement(part); });
  return found;
}

// The parser gives x LIKE ANY(array) as pg_any(x LIKE element, array), whose operand is x.
void FindOperands(ParsedExpression& call, bool has_elements, std::vector<Syntax*>& operands) {
  ParsedExpressionIterator::EnumerateChildren(call, [&](Syntax& part) {
    if (has_elements && NamesElement(*part)) return FindOperands(*part, has_elements, operands);
    operands.push_back(&part);
  });
}

// f(a, b) becomes list_transform([row(a, b)], lambda operands: f(operands[1], operands[2]))[1].
void MoveIntoLambda(Syntax& call, const std::vector<Syntax*>& operands) {
  constexpr const char* kOperands = "__operands";
  duckdb::vector<Syntax> fields;
  for (Syntax* operand : operands) {
    Syntax field = MakeCall("struct_extract_at", duckdb::make_uniq<duckdb::ColumnRefExpression>(kOperands),
                            MakeConstant(Value::BIGINT(std::ssize(fields) + 1)));
    field->alias = std::exchange((*operand)->alias, {});
    fields.push_back(std::exchange(*operand, std::move(field)));
  }
  std::string alias = std::exchange(call->alias, {});
  Syntax rows = MakeCall("list_value", duckdb::make_uniq<duckdb::FunctionExpression>("row", std::move(fields)));
  call = MakeCall("list_extract", MakeTransform(std::move(rows), kOperands, std::move(call)),
                  MakeConstant(Value::BIGINT(1)));
  call->alias = std::move(alias);
}

// x <> ANY('{1,2}') becomes a comparison for each element.
bool IsSpelledOutAny(ParsedExpression& expression) {
  const Syntax* array = ArrayOfAny(expression);
  const std::string* text = array ? TextOf(**array) : nullptr;
  return text && text->starts_with('{') && text->contains(',') &&
         expression.Cast<duckdb::SubqueryExpression>().comparison_type != duckdb::ExpressionType::COMPARE_EQUAL;
}

// Takes its parts off `budget`, and stops once that is spent.
void CountParts(const duckdb::Expression& value, int& budget) {
  if (--budget >= 0)
    duckdb::ExpressionIterator::EnumerateChildren(value,
                                                  [&](const duckdb::Expression& part) { CountParts(part, budget); });
}

// Stands for an operand in a trial. A bound subquery cannot be copied at all, even if the original is then dropped.
class StandIn : public duckdb::BoundReferenceExpression {
 public:
  StandIn(const duckdb::Expression& operand, size_t number, std::shared_ptr<std::atomic<bool>> copies_subquery)
      : BoundReferenceExpression(operand.return_type, number),
        copies_subquery_(operand.HasSubquery() ? std::move(copies_subquery) : nullptr) {}

  Bound Copy() const override {
    if (copies_subquery_) *copies_subquery_ = true;
    return BoundReferenceExpression::Copy();
  }

 private:
  std::shared_ptr<std::atomic<bool>> copies_subquery_;
};

bool IsCostlyToCopy(const Bound& operand) {
  int budget = kMostCopiedParts;
  CountParts(*operand, budget);
  return budget < 0 || operand->HasSubquery() || IsRandom(*operand);
}

}  // namespace

RepeatedOperands::RepeatedOperands(const Rules& rules) {
  for (const auto& function : rules.functions) {
    const auto* overloads = dynamic_cast<const duckdb::CreateMacroInfo*>(function.get());
    if (overloads == nullptr) continue;
    for (const auto& macro : overloads->macros) macros_[{function->name, macro->parameters.size()}] = macro.get();
  }
}

// Of the operand that it uses most.
int RepeatedOperands::UsesOf(const std::string& function, size_t operands) const {
  const auto macro = macros_.find({function, operands});
  if (macro == macros_.end()) return UsesByOthers(WrittenName(function));
  int most = 1;
  for (const Syntax& parameter : macro->second->parameters) {
    most = std::max(most, UsesIn(*macro->second->Cast<duckdb::ScalarMacroFunction>().expression, parameter->GetName()));
  }
  return most;
}

int RepeatedOperands::UsesIn(const ParsedExpression& body, const std::string& parameter) const {
  if (const auto* name = dynamic_cast<const duckdb::ColumnRefExpression*>(&body))
    return name->GetColumnName() == parameter ? 1 : 0;
  int uses = 0;
  ParsedExpressionIterator::EnumerateChildren(body,
                                              [&](const ParsedExpression& part) { uses += UsesIn(part, parameter); });
  // A lambda computes it for each element, and BETWEEN for each bound.
  if (body.GetExpressionClass() == ExpressionClass::LAMBDA || body.GetExpressionClass() == ExpressionClass::BETWEEN)
    return 2 * uses;
  const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(&body);
  return call && uses > 0 ? uses * UsesOf(call->function_name, call->children.size()) : uses;
}

void RepeatedOperands::ComputeOnce(duckdb::SQLStatement& statement) const {
  std::unordered_map<const ParsedExpression*, Cost> costs;  // Only of what is random or is copied.
  const auto cost_of = [&](const Syntax& part) { return costs.contains(part.get()) ? costs.at(part.get()) : Cost(); };
  const auto visit = [&](Syntax& expression) {
    Cost cost;
    const auto include = [&](Syntax& part) { cost.Include(cost_of(part)); };
    ParsedExpressionIterator::EnumerateChildren(*expression, include);
    if (auto* query = dynamic_cast<duckdb::SubqueryExpression*>(expression.get()); query && !costs.empty())
      Walk{.expression = include}.Over(*query->subquery);
    int uses = IsSpelledOutAny(*expression) ? 2 : 1;
    const auto* call = dynamic_cast<duckdb::FunctionExpression*>(expression.get());
    if (call) {
      const bool is_replaced = macros_.contains({Replacing(call->function_name), call->children.size()});
      uses = UsesOf(is_replaced ? Replacing(call->function_name) : call->function_name, call->children.size());
    }
    // The parser sees to nullif's draws. A lambda would hide the places of the divisors that it guards.
    const bool draws_again = cost.is_random && !AsCall(expression, {"nullif"});
    if (uses > 1 && (draws_again || (cost.copies > 1 && cost.copies * uses > kMostCopies))) {
      std::vector<Syntax*> operands;
      FindOperands(*expression, AsCall(expression, {"pg_any", "pg_all"}) != nullptr, operands);
      // A constant stays, since it takes its type from its use.
      std::erase_if(operands,
                    [&](const Syntax* operand) { return (*operand)->IsScalar() && !costs.contains(operand->get()); });
      MoveIntoLambda(expression, operands);
    } else {
      cost.copies *= uses;
      cost.is_random |= call && IsDraw(*call);
    }
    if (cost.is_random || cost.copies > 1) costs[expression.get()] = cost;
  };
  Walk{.expression = visit}.Over(statement);
}

Bound ResolveUsingOnce(duckdb::ClientContext& connection, const Resolver& resolve, Arguments& arguments) {
  if (std::ranges::none_of(arguments, IsCostlyToCopy)) return resolve(connection, arguments);
  // A trial on references shows whether the resolver repeats such an operand.
  Arguments references;
  std::vector<Bound*> operands;
  const auto copies_subquery = std::make_shared<std::atomic<bool>>(false);
  for (Bound& argument : arguments) {
    if (argument->IsFoldable() && !IsCostlyToCopy(argument)) {
      references.push_back(argument->Copy());
      continue;
    }
    operands.push_back(&argument);
    references.push_back(duckdb::make_uniq<StandIn>(*argument, operands.size(), copies_subquery));
  }
  Bound body;
  try {
    body = resolve(connection, references);
  } catch (const std::exception&) {
    // It needs to see the operands themselves, or will fail on them too.
    return resolve(connection, arguments);
  }
  std::vector<int> uses(operands.size());
  bool repeats = body && *copies_subquery;
  if (body) {
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundReferenceExpression>(*body, [&](const auto& reference) {
      repeats |= ++uses.at(reference.index - 1) > 1 && IsCostlyToCopy(*operands[reference.index - 1]);
    });
  }
  if (!repeats) return resolve(connection, arguments);
  Arguments computed;
  for (Bound* operand : operands) computed.push_back(std::move(*operand));
  return BindLambda(connection, std::move(body), std::move(computed));
}

}  // namespace varve::sql::dialect
