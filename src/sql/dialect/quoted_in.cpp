#include "sql/dialect/quoted_in.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <ranges>

#include "sql/dialect/rules.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ExpressionType;

// pg_split_list(conjunction) is that conjunction, with this alias on the comparisons that IsSplitFromItsList tells.
constexpr const char* kSplitList = "pg_split_list";
constexpr const char* kSplitFromList = "item of IN";

// In '2026-01-01 12:00' IN (day, sold_at), PostgreSQL reads the quoted value anew beside each column. Several
// constants in the list get one type.
void CompareQuotedWithEach(Syntax& expression) {
  const bool is_in = expression->GetExpressionType() == ExpressionType::COMPARE_IN;
  if (!is_in && expression->GetExpressionType() != ExpressionType::COMPARE_NOT_IN) return;
  auto& operands = expression->Cast<duckdb::OperatorExpression>().children;
  if (!TextOf(*operands[0]) || expression->IsScalar()) return;
  duckdb::vector<Syntax> tests;
  auto constants = duckdb::make_uniq<duckdb::OperatorExpression>(expression->GetExpressionType(), operands[0]->Copy());
  for (Syntax& item : operands | std::views::drop(1)) {
    if (item->IsScalar()) {
      constants->children.push_back(std::move(item));
      continue;
    }
    tests.push_back(duckdb::make_uniq<duckdb::ComparisonExpression>(
        is_in ? ExpressionType::COMPARE_EQUAL : ExpressionType::COMPARE_NOTEQUAL, operands[0]->Copy(),
        std::move(item)));
  }
  if (constants->children.size() > 1) tests.push_back(std::move(constants));
  const ExpressionType conjunction = is_in ? ExpressionType::CONJUNCTION_OR : ExpressionType::CONJUNCTION_AND;
  expression =
      tests.size() == 1
          ? std::move(tests[0])
          : MakeCall(kSplitList, duckdb::make_uniq<duckdb::ConjunctionExpression>(conjunction, std::move(tests)));
}

bool ReadsOwnColumn(const duckdb::Expression& value) {
  if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value)) return column->depth == 0;
  const auto* subquery = dynamic_cast<const duckdb::BoundSubqueryExpression*>(&value);
  bool reads = subquery && std::ranges::any_of(subquery->binder->correlated_columns,
                                               [](const auto& column) { return column.depth == 1; });
  duckdb::ExpressionIterator::EnumerateChildren(value,
                                                [&](const duckdb::Expression& part) { reads |= ReadsOwnColumn(part); });
  return reads;
}

Bound ResolveSplitList(duckdb::ClientContext&, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  if (auto* tests = dynamic_cast<duckdb::BoundConjunctionExpression*>(arguments[0].get())) {
    auto of_one_type = tests->children | std::views::filter([](const Bound& test) { return !ReadsOwnColumn(*test); });
    if (std::ranges::distance(of_one_type) > 1) {
      for (const Bound& test : of_one_type) test->SetAlias(kSplitFromList);
    }
  }
  return std::move(arguments[0]);
}

}  // namespace

void AddQuotedIn(Rules& rules) {
  rules.OnExpression(CompareQuotedWithEach);
  rules.Add(kSplitList, ResolveSplitList);
}

bool IsSplitFromItsList(const duckdb::Expression& test) { return test.GetAlias() == kSplitFromList; }

}  // namespace varve::sql::dialect
