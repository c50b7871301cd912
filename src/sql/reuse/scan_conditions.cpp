#include "sql/reuse/scan_conditions.h"

#include <absl/container/flat_hash_set.h>

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <algorithm>

#include "base/crypto.h"
#include "embedded/key_set_filter.h"
#include "sql/content_names.h"
#include "sql/hidden_columns.h"
#include "sql/prune/pruning.h"

namespace varve::sql {
namespace {

using catalog::Predicate;
using duckdb::BoundComparisonExpression;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalGet;
using duckdb::TableFilterType;
using Conditions = std::vector<ScanCondition>;

// Each proof searches the files by all the conditions. Past this, none is tried.
constexpr size_t kMostProvenConditions = 256;
constexpr size_t kMostProvenRanges = 16;

// What is NULL exactly when `expression` is.
ExpressionPtr BeforeCasts(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST) return expression.Copy();
  const auto& cast = expression.Cast<duckdb::BoundCastExpression>();
  return cast.try_cast ? expression.Copy() : BeforeCasts(*cast.child);
}

// The gaps between sorted ranges, and NULL.
Predicate Outside(const Predicate& ranges) {
  Predicate outside{.kind = Predicate::Kind::kOr,
                    .children = {{.kind = Predicate::Kind::kIsNull, .column = ranges.column}}};
  Predicate gap{.kind = Predicate::Kind::kRange, .column = ranges.column};
  for (const Predicate& range : ranges.children) {
    gap.upper = {range.lower.value().key, false};
    outside.children.push_back(gap);
    gap.lower = {range.upper.value().key, false};
  }
  gap.upper.reset();
  outside.children.push_back(gap);
  return outside;
}

std::optional<ScanCondition::Judgement> Judge(LogicalGet& scan, const Expression& condition) {
  if (const auto* keys = embedded::KeySetOf(condition); keys != nullptr && keys->ranges.size() <= kMostProvenRanges) {
    const Predicate ranges = TranslateCondition(scan, condition);
    if (ranges.kind == Predicate::Kind::kOr) return ScanCondition::Judgement{ranges, Outside(ranges)};
  }
  if (condition.GetExpressionClass() != ExpressionClass::BOUND_COMPARISON) return std::nullopt;
  const auto& comparison = condition.Cast<BoundComparisonExpression>();
  const ExpressionType type = comparison.GetExpressionType();
  if (type == ExpressionType::COMPARE_DISTINCT_FROM || type == ExpressionType::COMPARE_NOT_DISTINCT_FROM ||
      comparison.right->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT ||
      comparison.right->Cast<duckdb::BoundConstantExpression>().value.IsNull()) {
    return std::nullopt;
  }
  const BoundComparisonExpression opposite(duckdb::NegateComparisonExpression(type), comparison.left->Copy(),
                                           comparison.right->Copy());
  duckdb::BoundOperatorExpression is_null(ExpressionType::OPERATOR_IS_NULL, duckdb::LogicalType::BOOLEAN);
  is_null.children.push_back(BeforeCasts(*comparison.left));
  return ScanCondition::Judgement{
      TranslateCondition(scan, condition),
      {.kind = Predicate::Kind::kOr,
       .children = {TranslateCondition(scan, opposite), TranslateCondition(scan, is_null)}}};
}

void ListFilter(LogicalGet& scan, duckdb::idx_t index, const duckdb::TableFilter& filter, Conditions& conditions) {
  if (filter.filter_type == TableFilterType::CONJUNCTION_AND) {
    for (const auto& part : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters) {
      ListFilter(scan, index, *part, conditions);
    }
    return;
  }
  const std::string name = ContentName(ColumnAt(AsTableScan(scan)->scan, index).value());
  ScanCondition& condition = conditions.emplace_back(Sha256(name + SerializeNode(filter)));
  if (filter.filter_type == TableFilterType::CONSTANT_COMPARISON ||
      filter.filter_type == TableFilterType::EXPRESSION_FILTER) {
    const duckdb::BoundReferenceExpression column(scan.GetColumnType(duckdb::ColumnIndex(index)), index);
    condition.judgement = Judge(scan, *filter.ToExpression(column));
  }
}

void ListExpression(LogicalGet& scan, const Expression& expression, Conditions& conditions) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_BETWEEN) {
    conditions.push_back({Sha256("above:" + SerializeNode(expression)), Judge(scan, expression)});
    return;
  }
  const auto& between = expression.Cast<duckdb::BoundBetweenExpression>();
  const auto lower =
      between.lower_inclusive ? ExpressionType::COMPARE_GREATERTHANOREQUALTO : ExpressionType::COMPARE_GREATERTHAN;
  const auto upper =
      between.upper_inclusive ? ExpressionType::COMPARE_LESSTHANOREQUALTO : ExpressionType::COMPARE_LESSTHAN;
  ListExpression(scan, BoundComparisonExpression(lower, between.input->Copy(), between.lower->Copy()), conditions);
  ListExpression(scan, BoundComparisonExpression(upper, between.input->Copy(), between.upper->Copy()), conditions);
}

}  // namespace

Conditions ListScanConditions(LogicalGet& scan, const duckdb::LogicalOperator& parent) {
  Conditions conditions;
  for (const auto& [index, filter] : scan.table_filters.filters) ListFilter(scan, index, *filter, conditions);
  if (parent.type == duckdb::LogicalOperatorType::LOGICAL_FILTER) {
    for (const ExpressionPtr& expression : parent.expressions) {
      const ExpressionPtr plain = expression->Copy();
      ForgetWording(*plain);
      ListExpression(scan, *plain, conditions);
    }
  }
  std::ranges::sort(conditions, {}, &ScanCondition::digest);
  return conditions;
}

void AddUnprovenConditions(const Conditions& conditions, const catalog::Table& table,
                           const std::vector<catalog::pb::DataFile>& files, std::vector<std::string>& keys) {
  using FileIds = absl::flat_hash_set<catalog::FileId>;
  const auto is_judged = [&](const ScanCondition& condition) {
    return condition.judgement && conditions.size() <= kMostProvenConditions;
  };
  Predicate search{.kind = Predicate::Kind::kAnd};  // Keeps it to about the scan's own files.
  for (const ScanCondition& condition : conditions) {
    if (is_judged(condition)) search.children.push_back(condition.judgement->may_hold);
  }
  const auto find = [&] {
    FileIds ids;
    for (const catalog::LiveFile& live : table.Prune(search)) ids.insert(live.file.id());
    return ids;
  };
  const FileIds searched = search.children.empty() ? FileIds() : find();
  search.children.emplace_back();
  for (const ScanCondition& condition : conditions) {
    if (is_judged(condition)) search.children.back() = condition.judgement->may_fail;
    const FileIds doubtful = is_judged(condition) ? find() : searched;
    for (size_t i = 0; i < files.size(); ++i) {
      if (doubtful.contains(files[i].id()) || !searched.contains(files[i].id())) keys[i] += condition.digest;
    }
  }
}

}  // namespace varve::sql
