#include <duckdb/planner/expression/bound_columnref_expression.hpp>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "sql/run/short/rows.h"

namespace varve::sql::short_run {
namespace {

using duckdb::DataChunk;
using duckdb::LogicalComparisonJoin;
using duckdb::LogicalOperatorType;
using duckdb::sel_t;

Keys KeysOfSide(const LogicalComparisonJoin& op, size_t side) {
  Keys keys;
  for (const duckdb::JoinCondition& pair : op.conditions) keys.push_back((side == 0 ? pair.left : pair.right).get());
  return keys;
}

// Whether `keys` hold all that the rows were grouped by.
bool IsUniqueBy(const duckdb::LogicalOperator& op, const Keys& keys) {
  Bindings columns;
  for (const duckdb::Expression* key : keys) {
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(key))
      columns.push_back(column->binding);
  }
  if (op.type == LogicalOperatorType::LOGICAL_FILTER) return IsUniqueBy(*op.children[0], keys);
  if (op.type == LogicalOperatorType::LOGICAL_PROJECTION) {
    const auto source = [&](duckdb::ColumnBinding column) { return op.expressions[column.column_index].get(); };
    return IsUniqueBy(*op.children[0], {std::from_range, std::views::transform(columns, source)});
  }
  const auto* grouping = dynamic_cast<const duckdb::LogicalAggregate*>(&op);
  return grouping != nullptr && grouping->grouping_sets.size() <= 1 &&
         std::ranges::all_of(std::views::iota(0UZ, grouping->groups.size()), [&](size_t group) {
           return std::ranges::contains(columns, duckdb::ColumnBinding(grouping->group_index, group));
         });
}

// All its rows, and after them one of NULLs.
struct Side : HeldRows {
  Side(duckdb::ClientContext& connection, const LogicalComparisonJoin& op, size_t side, Rows& input)
      : HeldRows(connection, op.children[side]->types),
        keys(connection, KeysOfSide(op, side)),
        map(side == 0 ? op.left_projection_map : op.right_projection_map) {
    Evaluator values(connection, KeysOfSide(op, side));
    while (DataChunk* rows = input.Next()) {
      const size_t first = all.size();
      Append(*rows);
      keys.Add(*rows);
      has_null.resize(all.size());
      for (duckdb::Vector& column : values.Run(*rows).data) {
        duckdb::UnifiedVectorFormat read;
        column.ToUnifiedFormat(rows->size(), read);
        for (size_t row = 0; row < rows->size(); ++row) {
          if (!read.validity.RowIsValid(read.sel->get_index(row))) has_null[first + row] = true;
        }
      }
    }
    DataChunk nulls;
    for (const duckdb::LogicalType& type : op.children[side]->types) nulls.data.emplace_back(duckdb::Value(type));
    nulls.SetCardinality(1);
    Append(nulls);
  }

  sel_t size() const { return has_null.size(); }

  KeyMaker keys;
  const Positions& map;
  std::vector<bool> has_null;  // In its key.
};

class Joined : public Rows {
 public:
  Joined(duckdb::ClientContext& connection, const LogicalComparisonJoin& op, Rows& left, Rows& right)
      : right_(connection, op, 1, right), left_(connection, op, 0, left) {
    absl::flat_hash_map<duckdb::string_t, absl::InlinedVector<sel_t, 2>, KeyHash> by_key;
    for (sel_t row = 0; row < right_.size(); ++row) {
      if (!right_.has_null[row]) by_key[right_.keys.all()[row]].push_back(row);
    }
    std::vector<bool> is_matched(right_.size());
    for (sel_t row = 0; row < left_.size(); ++row) {
      const auto& partners = by_key[left_.keys.all()[row]];
      for (const sel_t partner : partners) {
        Pair(row, partner);
        is_matched[partner] = true;
      }
      if (partners.empty() && duckdb::IsLeftOuterJoin(op.join_type)) Pair(row, right_.size());
    }
    for (sel_t row = 0; duckdb::IsRightOuterJoin(op.join_type) && row < right_.size(); ++row) {
      if (!is_matched[row]) Pair(left_.size(), row);
    }
    out_.InitializeEmpty(op.types);
  }

  DataChunk* Next() override {
    auto column = out_.data.begin();
    for (Side* side : {&left_, &right_}) {
      const DataChunk* rows = side->Next();
      if (rows == nullptr) return nullptr;
      for (size_t i = 0; i < (side->map.empty() ? rows->ColumnCount() : side->map.size()); ++i) {
        column++->Reference(rows->data[side->map.empty() ? i : side->map[i]]);
      }
      out_.SetCardinality(*rows);
    }
    return &out_;
  }

 private:
  void Pair(sel_t left, sel_t right) {
    left_.order.push_back(left);
    right_.order.push_back(right);
  }

  Side right_;
  Side left_;
  DataChunk out_;
};

}  // namespace

// With a unique side it gives no more rows than it gets.
bool CanRun(const LogicalComparisonJoin& op) {
  using enum duckdb::JoinType;
  const auto is_equality = [](auto& pair) { return pair.comparison == duckdb::ExpressionType::COMPARE_EQUAL; };
  return std::ranges::contains(std::array{INNER, LEFT, RIGHT, OUTER}, op.join_type) && !op.predicate &&
         std::ranges::all_of(op.conditions, is_equality) && AreKeyable(KeysOfSide(op, 0)) &&
         (IsUniqueBy(*op.children[0], KeysOfSide(op, 0)) || IsUniqueBy(*op.children[1], KeysOfSide(op, 1)));
}

RowsPtr Join(duckdb::ClientContext& connection, const LogicalComparisonJoin& op, Rows& left, Rows& right) {
  return std::make_unique<Joined>(connection, op, left, right);
}

}  // namespace varve::sql::short_run
