#pragma once

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/function/create_sort_key.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <memory>
#include <span>
#include <vector>

#include "sql/logical/partitioning.h"
#include "sql/logical/plan_tree.h"

// The operators of a short run, and what they share. Their plans' columns have been resolved to positions, except when
// they are asked whether they can run.
namespace varve::sql::short_run {

// A chunk is valid until the next call. Null from the end on.
class Rows {
 public:
  virtual ~Rows() = default;
  virtual duckdb::DataChunk* Next() = 0;
};
using RowsPtr = std::unique_ptr<Rows>;
using Positions = duckdb::vector<duckdb::idx_t>;

bool CanRun(const duckdb::LogicalAggregate& op);
bool CanRun(const duckdb::LogicalDistinct& op);
bool CanRun(const duckdb::LogicalWindow& op);
bool CanRun(const duckdb::LogicalComparisonJoin& op);

// With `is_tiny`, the input has too few rows to pay for any preparation.
RowsPtr Group(duckdb::ClientContext& connection, const duckdb::LogicalAggregate& op, Rows& input, bool is_tiny);
RowsPtr DropRepeats(duckdb::ClientContext& connection, const duckdb::LogicalDistinct& op, RowsPtr input);
RowsPtr AddWindows(duckdb::ClientContext& connection, const duckdb::LogicalWindow& op, Rows& input);
RowsPtr Join(duckdb::ClientContext& connection, const duckdb::LogicalComparisonJoin& op, Rows& left, Rows& right);
// Of a LogicalOrder or a LogicalTopN.
RowsPtr Sort(duckdb::ClientContext& connection, const duckdb::LogicalOperator& op, Rows& input);

// Evaluates expressions. Most are plain columns, for which it needs no memory.
class Evaluator {
 public:
  Evaluator(duckdb::ClientContext& connection, Keys expressions);
  duckdb::DataChunk& Run(duckdb::DataChunk& input);

 private:
  Keys expressions_;
  std::optional<duckdb::ExpressionExecutor> executor_;
  duckdb::DataChunk computed_;
  duckdb::DataChunk out_;
};

// Whether the values of each are equal exactly if their sort keys are.
bool AreKeyable(const Keys& expressions);

using Orders = duckdb::vector<duckdb::BoundOrderByNode>;
using Modifiers = duckdb::vector<duckdb::OrderModifiers>;
Keys OrderKeysOf(const Orders& orders);
Modifiers ModifiersOf(const Orders& orders);

// For each row, bytes that compare as its values do.
class SortKeys : public std::vector<duckdb::string_t> {
 public:
  // Returns the new ones.
  std::span<const duckdb::string_t> Add(duckdb::DataChunk& values, const Modifiers& modifiers);
  // Rows with equal keys keep their order.
  void Sort(std::span<duckdb::sel_t> rows) const;

 private:
  std::vector<duckdb::Vector> owners_;
};

// The sort keys of some expressions.
class KeyMaker {
 public:
  // Without `modifiers`, in some order.
  KeyMaker(duckdb::ClientContext& connection, const Keys& expressions, Modifiers modifiers = {});
  std::span<const duckdb::string_t> Add(duckdb::DataChunk& rows) { return all_.Add(evaluator_.Run(rows), modifiers_); }
  const SortKeys& all() const { return all_; }

 private:
  Evaluator evaluator_;
  Modifiers modifiers_;
  SortKeys all_;
};

struct KeyHash {
  size_t operator()(const duckdb::string_t& key) const { return duckdb::Hash(key); }
};

// Makes `out` show some rows of `input`, and its columns at `map` or else its first ones.
duckdb::DataChunk& Pick(duckdb::DataChunk& input, const Positions& map, const duckdb::SelectionVector& rows,
                        duckdb::idx_t count, duckdb::DataChunk& out);

// Any number of rows in one chunk, of which it gives those that `order` lists.
class HeldRows : public Rows {
 public:
  HeldRows(duckdb::ClientContext& connection, const Types& types);
  void Append(const duckdb::DataChunk& rows) { all.Append(rows, true); }
  duckdb::DataChunk* Next() override;

  duckdb::DataChunk all;
  std::vector<duckdb::sel_t> order;

 private:
  size_t next_ = 0;
  duckdb::DataChunk out_;
};

}  // namespace varve::sql::short_run
