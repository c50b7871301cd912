#pragma once

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "sql/dialect/binding.h"

namespace varve::sql::dialect {

// Follows something that is known of values, but is no part of their types, up through a bound plan.
template <typename Fact>
class ColumnFacts {
 public:
  using Facts = std::vector<Fact>;

  virtual ~ColumnFacts() = default;

  // For each of its columns. The plan's types must be resolved.
  Facts Visit(duckdb::LogicalOperator& op) {
    const Facts of_outer_query = correlated_;
    std::vector<Facts> inputs;
    for (const auto& child : op.children) {
      inputs.push_back(Visit(*child));
      if (const auto* with = dynamic_cast<duckdb::LogicalCTE*>(&op)) with_tables_[with->table_index] = inputs.front();
      if (op.type == duckdb::LogicalOperatorType::LOGICAL_DELIM_JOIN) {
        correlated_ = OfEach(op.Cast<duckdb::LogicalComparisonJoin>().duplicate_eliminated_columns);
      }
    }
    correlated_ = of_outer_query;
    if (auto* recursion = dynamic_cast<duckdb::LogicalRecursiveCTE*>(&op)) {
      for (Facts& known = with_tables_[recursion->table_index]; known != OfRows({known, inputs.back()});) {
        known = OfRows({known, inputs.back()});
        inputs.back() = Visit(*op.children.back());
      }
    }
    const auto bindings = op.GetColumnBindings();
    const Facts own = OwnColumns(op, inputs);
    Facts all;
    for (size_t i = 0; i < bindings.size(); ++i) {
      if (i < own.size()) columns_[bindings[i]] = own[i];
      all.push_back(
          OfColumn(bindings[i]).value_or(OfStored(i < op.types.size() ? op.types[i] : duckdb::LogicalType())));
    }
    return all;
  }

 protected:
  virtual Fact Of(const duckdb::Expression& expression) const = 0;
  virtual Fact OfStored(const duckdb::LogicalType& type) const = 0;
  // Empty if the types tell all.
  virtual Facts OfScan(duckdb::LogicalGet&) const { return {}; }
  // Of a column that has rows of both kinds. Applying it again and again must come to an end.
  virtual Fact OfEither(Fact one, Fact other) const = 0;

  // Of a column of an EXCEPT or an INTERSECT, whose rows are all among those of the left side.
  virtual Fact OfSubset(Fact left, Fact right) const { return OfEither(left, right); }

  // Empty for a table's column, unless OfScan tells of it.
  std::optional<Fact> OfColumn(duckdb::ColumnBinding column) const {
    const auto known = columns_.find(column);
    return known == columns_.end() ? std::nullopt : std::optional(known->second);
  }

 private:
  Facts OfRows(const std::vector<Facts>& rows) const {
    Facts common = rows.front();
    for (const Facts& row : rows) {
      std::ranges::transform(common, row, common.begin(), [&](Fact one, Fact other) { return OfEither(one, other); });
    }
    return common;
  }

  // Of its first columns. None if it only passes columns on.
  Facts OwnColumns(duckdb::LogicalOperator& op, std::vector<Facts> inputs) {
    switch (op.type) {
      using enum duckdb::LogicalOperatorType;
      case LOGICAL_GET:
        return OfScan(op.Cast<duckdb::LogicalGet>());
      case LOGICAL_PROJECTION:
        return OfEach(op.expressions);
      case LOGICAL_AGGREGATE_AND_GROUP_BY:
        return OfEach(op.expressions, OfEach(op.Cast<duckdb::LogicalAggregate>().groups));
      case LOGICAL_WINDOW:
      case LOGICAL_UNNEST:
        return OfEach(op.expressions, inputs.front());
      case LOGICAL_EXPRESSION_GET:
        inputs.clear();
        for (const Arguments& row : op.Cast<duckdb::LogicalExpressionGet>().expressions) inputs.push_back(OfEach(row));
        return OfRows(inputs);
      case LOGICAL_EXCEPT:
      case LOGICAL_INTERSECT:
        std::ranges::transform(inputs[0], inputs[1], inputs[0].begin(),
                               [&](Fact left, Fact right) { return OfSubset(left, right); });
        return inputs[0];
      case LOGICAL_UNION:
      case LOGICAL_RECURSIVE_CTE:
        return OfRows(inputs);
      case LOGICAL_CTE_REF:
        return with_tables_[op.Cast<duckdb::LogicalCTERef>().cte_index];
      case LOGICAL_DELIM_GET:
        return correlated_;
      default:
        return {};
    }
  }

  Facts OfEach(const Arguments& expressions, Facts earlier = {}) const {
    for (const Bound& expression : expressions) earlier.push_back(Of(*expression));
    return earlier;
  }

  duckdb::column_binding_map_t<Fact> columns_;
  std::map<duckdb::idx_t, Facts> with_tables_;
  Facts correlated_;
};

}  // namespace varve::sql::dialect
