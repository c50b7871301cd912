#include "sql/policies/test_making.h"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/optimizer/filter_combiner.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <algorithm>
#include <ranges>

#include "base/crypto.h"
#include "base/error.h"
#include "base/memory/tally.h"
#include "embedded/integers.h"
#include "embedded/key_set_filter.h"
#include "sql/dialect/binding.h"
#include "sql/keys/contents.h"
#include "sql/logical/expression_parts.h"
#include "sql/pg_catalog/policy_call.h"
#include "sql/policies/bound_condition.h"
#include "sql/policies/condition_zone.h"
#include "sql/row_rules/ruled_scans.h"
#include "sql/run/execution.h"
#include "sql/split/small_sides.h"

namespace varve::sql {
namespace {

using dialect::BindConstant;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalType;
using duckdb::make_uniq;
using duckdb::Value;

constexpr size_t kMostKeys = 1 << 21;
// Each of these is a comparison for every row.
constexpr size_t kMostRows = 10'000;

ExpressionPtr Joined(ExpressionType how, Expressions terms) {
  if (terms.empty()) return BindConstant(Value::BOOLEAN(how == ExpressionType::CONJUNCTION_AND));
  if (terms.size() == 1) return std::move(terms[0]);
  auto joined = make_uniq<duckdb::BoundConjunctionExpression>(how);
  joined->children = std::move(terms);
  return joined;
}

ExpressionPtr Operator(ExpressionType type, Expressions operands) {
  auto result = make_uniq<duckdb::BoundOperatorExpression>(type, LogicalType::BOOLEAN);
  result->children = std::move(operands);
  return result;
}

void ReplaceReferences(ExpressionPtr& part, const std::function<ExpressionPtr(size_t)>& replacement) {
  duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundReferenceExpression>(
      part, [&](auto& reference, ExpressionPtr& place) { place = replacement(reference.index); });
}

void CheckCount(size_t rows, size_t most) {
  if (rows <= most) return;
  throw Error(sqlstate::kLimitExceeded,
              "a policy's subquery may give a user {} integers or times that equal a column, or {} other rows",
              kMostKeys, kMostRows);
}

// The test is copied several times on its way to a scan, partly in memory that cannot be refused.
void AddBytes(const Value& value, int64_t& bytes) {
  constexpr int64_t kTestsInMemory = 64;
  if (!duckdb::TypeIsConstantSize(value.type().InternalType())) bytes += std::ssize(value.ToString());
  if (const int64_t most = memory::totals.limit / kTestsInMemory; bytes > most) {
    throw Error(sqlstate::kOutOfMemory,
                "a policy's subquery gives over {} MB of text, which is all that --coordinator-memory has room for",
                most >> 20);
  }
}

// If the test only asks whether something of the row equals the look-up's first column: that.
const Expression* EqualledSide(const Expression& test) {
  if (test.GetExpressionType() != ExpressionType::COMPARE_EQUAL) return nullptr;
  const auto& sides = test.Cast<duckdb::BoundComparisonExpression>();
  const auto is_reference = [](const Expression& part) {
    return part.GetExpressionClass() == ExpressionClass::BOUND_REF;
  };
  for (const auto& [own, found] : {std::tie(sides.left, sides.right), std::tie(sides.right, sides.left)}) {
    if (is_reference(*found) && !HasPart(*own, is_reference)) return own.get();
  }
  return nullptr;
}

Expressions KeyChoices(Execution& rows, const Expression& column) {
  std::vector<int64_t> keys;
  Expressions choices;
  while (const auto chunk = rows.Next()) {
    chunk->Flatten();
    embedded::WithIntegerType(rows.types()[0], [&]<typename T>(T) {
      for (size_t row = 0; row < chunk->size(); ++row) {
        if (!duckdb::FlatVector::IsNull(chunk->data[0], row)) {
          keys.push_back(static_cast<int64_t>(reinterpret_cast<const T*>(chunk->data[0].GetData())[row]));
        } else if (choices.empty()) {
          choices.push_back(BindConstant(Value(LogicalType::BOOLEAN)));
        }
      }
    });
    CheckCount(keys.size(), kMostKeys);
  }
  std::ranges::sort(keys);
  const auto set = std::make_shared<embedded::IntegerSet>();
  for (const int64_t key : keys) set->Add({key, key});
  if (!keys.empty()) choices.push_back(embedded::KeySetFilter(set, column.return_type)->ToExpression(column));
  return choices;
}

Expressions Choices(Execution& rows, const Expression& test) {
  const Expression* own = EqualledSide(test);
  if (own && AsKeyColumn(*own) && embedded::SuitsKeySet(own->return_type)) return KeyChoices(rows, *AsKeyColumn(*own));
  Expressions choices;
  int64_t bytes = 0;
  Expressions listed = own ? ListOf(own->Copy()) : Expressions();
  while (const auto chunk = rows.Next()) {
    CheckCount(choices.size() + listed.size() - (own != nullptr) + chunk->size(), kMostRows);
    for (size_t row = 0; row < chunk->size(); ++row) {
      const auto value = [&](size_t column) {
        Value found = chunk->GetValue(column, row);
        AddBytes(found, bytes);
        return BindConstant(std::move(found));
      };
      if (own && !chunk->GetValue(0, row).IsNull() && !own->return_type.IsNested()) {
        listed.push_back(value(0));
      } else {
        ReplaceReferences(choices.emplace_back(test.Copy()), value);
      }
    }
  }
  if (listed.size() == 2) {
    choices.push_back(make_uniq<duckdb::BoundComparisonExpression>(ExpressionType::COMPARE_EQUAL, std::move(listed[0]),
                                                                   std::move(listed[1])));
  } else if (listed.size() > 2) {
    choices.push_back(Operator(ExpressionType::COMPARE_IN, std::move(listed)));
  }
  return choices;
}

ExpressionPtr OnlyValue(Execution& rows) {
  const auto first = rows.Next();
  Value value = first ? first->GetValue(0, 0) : Value(rows.types()[0]);
  if (first && (first->size() > 1 || rows.Next()))
    throw Error("21000", "a policy's subquery that stands for a value gave more than one row");
  return BindConstant(std::move(value));
}

ExpressionPtr RunLookUp(Workspace& workspace, const std::function<PolicyLookUp()>& bind) {
  PolicyLookUp look_up;
  Execution rows(workspace, [&] {
    workspace.ForgetBinding();
    look_up = bind();
    BoundQuery query = std::move(look_up.query);
    if (look_up.test)
      PutAbove(query.plan, make_uniq<duckdb::LogicalDistinct>(ColumnsOf(*query.plan), duckdb::DistinctType::DISTINCT));
    // Or a write to any column would have the subquery run again for every user.
    query.before_pruning = [&](BoundQuery& optimised) { NameAllContents(workspace.connection(), *optimised.plan); };
    return query;
  });
  if (!look_up.test) return OnlyValue(rows);
  // A restart binds again, and replaces the look-up.
  ExpressionPtr any = Joined(ExpressionType::CONJUNCTION_OR, Choices(rows, *look_up.test->Copy()));
  if (!look_up.is_never_null) return any;
  Expressions operands = ListOf(std::move(any));
  operands.push_back(BindConstant(Value::BOOLEAN(false)));
  return Operator(ExpressionType::OPERATOR_COALESCE, std::move(operands));
}

// The optimiser would leave functions of the catalog, such as pg_has_role, and today's date in the body of a lambda.
// Nothing else of a body is computed, since it may fail only for elements that no array has.
void Evaluate(duckdb::ClientContext& connection, ExpressionPtr& part, bool is_in_lambda = false) {
  if (part->IsScalar() && (!is_in_lambda || (!part->IsConsistent() && !part->IsVolatile()))) {
    part = BindConstant(duckdb::ExpressionExecutor::EvaluateScalar(connection, *part, /*allow_unfoldable=*/true));
    return;
  }
  const auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(part.get());
  auto* lambda = call ? dynamic_cast<duckdb::ListLambdaBindData*>(call->bind_info.get()) : nullptr;
  if (lambda && lambda->lambda_expr) Evaluate(connection, lambda->lambda_expr, /*is_in_lambda=*/true);
  duckdb::ExpressionIterator::EnumerateChildren(
      *part, [&](ExpressionPtr& child) { Evaluate(connection, child, is_in_lambda); });
}

bool IsConstant(const Expression& part, const Value& value) {
  const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&part);
  return constant != nullptr && Value::NotDistinctFrom(constant->value, value);
}

// Under nothing but AND and OR, it does not matter which of the two a part gives.
void TakeNullForFalse(ExpressionPtr& part) {
  if (part->GetExpressionType() == ExpressionType::OPERATOR_COALESCE) {
    Expressions& choices = part->Cast<duckdb::BoundOperatorExpression>().children;
    if (choices.size() == 2 && IsConstant(*choices[1], Value::BOOLEAN(false)))
      part = ExpressionPtr(std::move(choices[0]));
  }
  if (IsConstant(*part, Value(LogicalType::BOOLEAN))) part = BindConstant(Value::BOOLEAN(false));
  if (part->GetExpressionClass() == ExpressionClass::BOUND_CONJUNCTION)
    duckdb::ExpressionIterator::EnumerateChildren(*part, TakeNullForFalse);
}

// Its error could quote a hidden row.
void HideRowsThatFail(ExpressionPtr& part) {
  if (part->GetExpressionClass() == ExpressionClass::BOUND_CONJUNCTION) {
    duckdb::ExpressionIterator::EnumerateChildren(*part, HideRowsThatFail);
  } else if (MayFail(*part)) {
    part = Operator(ExpressionType::OPERATOR_TRY, ListOf(std::move(part)));
  }
}

void AddTerm(duckdb::ClientContext& connection, ExpressionPtr term, RowTest& test) {
  const Bindings used = ColumnsUsedBy(*term);
  if (const embedded::IntegerSet* keys = embedded::KeySetOf(*term)) {
    const LogicalType& type = term->Cast<duckdb::BoundFunctionExpression>().children[0]->return_type;
    return test.filters.PushFilter(duckdb::ColumnIndex(used.at(0).column_index),
                                   embedded::KeySetFilter(std::make_shared<embedded::IntegerSet>(*keys), type));
  }
  if (used.size() != 1) return test.rest.push_back(std::move(term));
  duckdb::FilterCombiner combiner(connection);
  test.passes_none |= combiner.AddFilter(std::move(term)) == duckdb::FilterResult::UNSATISFIABLE;
  const duckdb::ColumnIndex place(used[0].column_index);
  const duckdb::vector<duckdb::ColumnIndex> places(used[0].column_index + 1, place);
  duckdb::vector<duckdb::FilterPushdownResult> outcomes;
  for (auto& [column, filter] : combiner.GenerateTableScanFilters(places, outcomes).filters)
    test.filters.PushFilter(place, std::move(filter));
  combiner.GenerateFilters([&](ExpressionPtr rest) { test.rest.push_back(std::move(rest)); });
}

}  // namespace

std::string ResolvePolicies(Workspace& workspace, const RowQuestion& question, const std::string& database_zone) {
  if (!question.rule.refusal().empty())
    throw Error(sqlstate::kNotAllowed, "permission denied: {}", question.rule.refusal());
  duckdb::ClientContext& connection = workspace.connection();
  Expressions permissive;
  Expressions all;
  for (const catalog::pb::Policy& policy : question.rule.policies()) {
    const auto* condition = ConditionFor(policy, question);
    if (condition == nullptr) continue;
    const auto bind = [&] { return BindCondition(connection, *condition, question.rule); };
    const ConditionZone zone(workspace, *condition, database_zone);
    ExpressionPtr& test = (policy.is_restrictive() ? all : permissive).emplace_back(bind().test);
    ReplaceReferences(test, [&](size_t number) {
      return RunLookUp(workspace, [&] { return std::move(bind().look_ups.at(number)); });
    });
    Evaluate(connection, test);
    zone.KeepIn(test);
  }
  all.push_back(Joined(ExpressionType::CONJUNCTION_OR, std::move(permissive)));
  duckdb::LogicalProjection holder(0, ListOf(Joined(ExpressionType::CONJUNCTION_AND, std::move(all))));
  ExpressionPtr& test = holder.expressions[0];
  TakeNullForFalse(test);
  duckdb::Optimizer(*duckdb::Binder::CreateBinder(connection), connection).rewriter.VisitOperator(holder);
  TakeNullForFalse(test);
  ForgetWording(*test);
  pg::KeepPolicysCatalog(test);
  return SerializeNode(*test);
}

std::shared_ptr<const RowTest> MakeRowTest(duckdb::ClientContext& connection, const std::string& resolved) {
  const auto test = std::make_shared<RowTest>();
  test->digest = Sha256(resolved);
  test->whole = DeserializeNode<Expression>(connection, resolved);
  Expressions terms = ListOf(test->whole->Copy());
  HideRowsThatFail(terms[0]);
  duckdb::LogicalFilter::SplitPredicates(terms);
  for (ExpressionPtr& term : terms) {
    test->passes_none |= IsConstant(*term, Value::BOOLEAN(false));
    if (!IsConstant(*term, Value::BOOLEAN(true))) AddTerm(connection, std::move(term), *test);
  }
  return test;
}

}  // namespace varve::sql
