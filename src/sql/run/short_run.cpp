#include "sql/run/short_run.h"

#include <duckdb/execution/column_binding_resolver.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/function/create_sort_key.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "sql/logical/fallible_calls.h"
#include "sql/wire/batch.h"
#include "sql/wire/group_table.h"

namespace varve::sql {
namespace {

using duckdb::ClientContext;
using duckdb::DataChunk;
using duckdb::idx_t;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using duckdb::SelectionVector;
using duckdb::string_t;
using duckdb::Vector;
using Positions = duckdb::vector<idx_t>;

// A chunk is valid until the next call. Null from the end on.
class Rows {
 public:
  virtual ~Rows() = default;
  virtual DataChunk* Next() = 0;
};
using RowsPtr = std::unique_ptr<Rows>;

// Evaluates expressions. Most are plain columns, for which it needs no memory.
class Evaluator {
 public:
  Evaluator(ClientContext& connection, std::vector<const duckdb::Expression*> expressions)
      : expressions_(std::move(expressions)), executor_(connection) {
    Types all;
    Types computed;
    for (const duckdb::Expression* expression : expressions_) {
      all.push_back(expression->return_type);
      if (IsColumn(*expression)) continue;
      computed.push_back(expression->return_type);
      executor_.AddExpression(*expression);
    }
    out_.InitializeEmpty(all);
    if (!computed.empty()) computed_.Initialize(connection, computed);
  }

  DataChunk& Run(DataChunk& input) {
    if (computed_.ColumnCount() > 0) {
      computed_.Reset();
      executor_.Execute(input, computed_);
    }
    for (size_t next = 0; auto [column, expression] : std::views::zip(out_.data, expressions_)) {
      column.Reference(IsColumn(*expression) ? input.data[expression->Cast<duckdb::BoundReferenceExpression>().index]
                                             : computed_.data[next++]);
    }
    out_.SetCardinality(input);
    return out_;
  }

 private:
  static bool IsColumn(const duckdb::Expression& expression) {
    return expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_REF;
  }

  std::vector<const duckdb::Expression*> expressions_;
  duckdb::ExpressionExecutor executor_;
  DataChunk computed_;
  DataChunk out_;
};

std::vector<const duckdb::Expression*> PointersTo(const Expressions& expressions) {
  return {std::from_range, std::views::transform(expressions, [](const ExpressionPtr& one) { return one.get(); })};
}

// Makes `out` show some rows of `input`, and its columns at `map` or else its first ones.
DataChunk& Pick(DataChunk& input, const Positions& map, const SelectionVector& rows, idx_t count, DataChunk& out) {
  for (size_t i = 0; i < out.ColumnCount(); ++i) out.data[i].Slice(input.data[map.empty() ? i : map[i]], rows, count);
  out.SetCardinality(count);
  return out;
}

class Gathered : public Rows {
 public:
  Gathered(ClientContext& connection, const Types& types, Stage& stage) : connection_(connection), stage_(stage) {
    out_.Initialize(connection, types);
  }

  DataChunk* Next() override {
    if (connection_.interrupted) throw duckdb::InterruptException();
    out_.Reset();
    while (!reader_.Next(out_)) {
      std::optional<std::string> batch = stage_.NextBatch();
      if (!batch) return nullptr;
      batch_ = std::move(*batch);
      reader_ = BatchReader(batch_);
    }
    return &out_;
  }

 private:
  ClientContext& connection_;
  Stage& stage_;
  std::string batch_;
  BatchReader reader_;
  DataChunk out_;
};

class Projected : public Rows {
 public:
  Projected(ClientContext& connection, LogicalOperator& op, RowsPtr input)
      : input_(std::move(input)), columns_(connection, PointersTo(op.expressions)) {}

  DataChunk* Next() override {
    DataChunk* chunk = input_->Next();
    return chunk ? &columns_.Run(*chunk) : nullptr;
  }

 private:
  RowsPtr input_;
  Evaluator columns_;
};

class Filtered : public Rows {
 public:
  Filtered(ClientContext& connection, duckdb::LogicalFilter& op, RowsPtr input)
      : input_(std::move(input)), map_(op.projection_map), executor_(connection) {
    for (const ExpressionPtr& term : op.expressions) all_.children.push_back(term->Copy());
    executor_.AddExpression(all_.children.size() == 1 ? *all_.children[0] : all_);
    out_.InitializeEmpty(op.types);
  }

  DataChunk* Next() override {
    while (DataChunk* chunk = input_->Next()) {
      SelectionVector passing(chunk->size());
      if (const idx_t count = executor_.SelectExpression(*chunk, passing)) {
        return &Pick(*chunk, map_, passing, count, out_);
      }
    }
    return nullptr;
  }

 private:
  RowsPtr input_;
  const Positions& map_;
  duckdb::BoundConjunctionExpression all_{duckdb::ExpressionType::CONJUNCTION_AND};
  duckdb::ExpressionExecutor executor_;
  DataChunk out_;
};

class Aggregated : public Rows {
 public:
  Aggregated(ClientContext& connection, duckdb::LogicalAggregate& op, const RowsPtr& input)
      : table_(connection, op.groups, op.expressions) {
    std::vector<const duckdb::Expression*> read = PointersTo(op.groups);
    for (const ExpressionPtr& call : op.expressions) {
      read.append_range(PointersTo(call->Cast<duckdb::BoundAggregateExpression>().children));
    }
    Evaluator columns(connection, std::move(read));
    while (DataChunk* chunk = input->Next()) table_.Add(columns.Run(*chunk));
    if (op.groups.empty()) table_.AddOnlyGroup();
    op.SetEstimatedCardinality(table_.size());
  }

  DataChunk* Next() override { return table_.Next(); }

 private:
  GroupTable table_;
};

class Sorted : public Rows {
 public:
  Sorted(ClientContext& connection, LogicalOperator& op, const duckdb::vector<duckdb::BoundOrderByNode>& orders,
         const Positions& map, const RowsPtr& input, idx_t offset = 0, std::optional<idx_t> end = std::nullopt)
      : next_(offset) {
    std::vector<const duckdb::Expression*> expressions;
    for (const duckdb::BoundOrderByNode& order : orders) {
      expressions.push_back(order.expression.get());
      modifiers_.emplace_back(order.type, order.null_order);
    }
    Evaluator evaluator(connection, std::move(expressions));
    Types types = op.types;
    out_.InitializeEmpty(types);
    types.emplace_back(duckdb::LogicalType::BLOB);
    all_.Initialize(duckdb::BufferAllocator::Get(connection), types, kFirstCapacity);
    while (DataChunk* chunk = input->Next()) Add(*chunk, evaluator.Run(*chunk), map, end);

    const auto* keys = duckdb::FlatVector::GetData<string_t>(all_.data.back());
    const auto precedes = [&](duckdb::sel_t a, duckdb::sel_t b) { return keys[a] < keys[b]; };
    order_.resize(all_.size());
    std::ranges::iota(order_, 0);
    if (end && *end < order_.size()) {
      std::ranges::nth_element(order_, order_.begin() + static_cast<ptrdiff_t>(*end), precedes);
      order_.resize(*end);
    }
    std::ranges::stable_sort(order_, precedes);
  }

  DataChunk* Next() override {
    if (next_ >= order_.size()) return nullptr;
    const idx_t count = std::min<idx_t>(order_.size() - next_, STANDARD_VECTOR_SIZE);
    return &Pick(all_, {}, SelectionVector(&order_[std::exchange(next_, next_ + count)]), count, out_);
  }

 private:
  static constexpr idx_t kFirstCapacity = 64;

  void Add(DataChunk& rows, DataChunk& keys, const Positions& map, std::optional<idx_t> end) {
    SelectionVector chosen(0, rows.size());
    const idx_t count = end ? ChooseLeading(keys, *end, chosen) : rows.size();
    if (count == 0) return;
    DataChunk chosen_keys;
    chosen_keys.InitializeEmpty(keys.GetTypes());
    Vector encoded(duckdb::LogicalType::BLOB, count);
    duckdb::CreateSortKeyHelpers::CreateSortKey(Pick(keys, {}, chosen, count, chosen_keys), modifiers_, encoded);
    DataChunk added;
    added.InitializeEmpty(out_.GetTypes());
    Pick(rows, map, chosen, count, added).data.emplace_back(encoded);
    all_.Append(added, true);
  }

  // Drops the rows whose first key is past that of `wanted` others.
  idx_t ChooseLeading(DataChunk& keys, idx_t wanted, SelectionVector& chosen) {
    const idx_t rows = keys.size();
    if (!last_wanted_ && rows / 4 <= wanted) return rows;
    Vector encoded(duckdb::LogicalType::BLOB, rows);
    duckdb::CreateSortKeyHelpers::CreateSortKey(keys.data[0], rows, modifiers_[0], encoded);
    encoded.Flatten(rows);
    const std::span firsts(duckdb::FlatVector::GetData<string_t>(encoded), rows);
    const auto is_wanted = [&](const string_t& key) { return !last_wanted_ || !(string_t(*last_wanted_) < key); };
    std::vector<string_t> leading(std::from_range, std::views::filter(firsts, is_wanted));
    if (wanted < leading.size()) {
      std::ranges::nth_element(leading, leading.begin() + static_cast<ptrdiff_t>(wanted), std::less());
      last_wanted_ = leading[wanted].GetString();
    }
    idx_t count = 0;
    for (idx_t row = 0; row < rows; ++row) {
      if (is_wanted(firsts[row])) chosen.set_index(count++, row);
    }
    return count;
  }

  duckdb::vector<duckdb::OrderModifiers> modifiers_;
  std::optional<std::string> last_wanted_;
  DataChunk all_;  // The last column is the key.
  std::vector<duckdb::sel_t> order_;
  idx_t next_;
  DataChunk out_;
};

RowsPtr Start(ClientContext& connection, LogicalOperator& op, Stage& stage) {
  if (op.children.empty()) return std::make_unique<Gathered>(connection, op.types, stage);
  RowsPtr input = Start(connection, *op.children[0], stage);
  switch (op.type) {
    case LogicalOperatorType::LOGICAL_PROJECTION:
      return std::make_unique<Projected>(connection, op, std::move(input));
    case LogicalOperatorType::LOGICAL_FILTER:
      return std::make_unique<Filtered>(connection, op.Cast<duckdb::LogicalFilter>(), std::move(input));
    case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
      return std::make_unique<Aggregated>(connection, op.Cast<duckdb::LogicalAggregate>(), input);
    case LogicalOperatorType::LOGICAL_ORDER_BY: {
      const auto& order = op.Cast<duckdb::LogicalOrder>();
      return std::make_unique<Sorted>(connection, op, order.orders, order.projection_map, input);
    }
    default:
      const auto& top = op.Cast<duckdb::LogicalTopN>();
      return std::make_unique<Sorted>(connection, op, top.orders, Positions(), input, top.offset,
                                      top.offset + top.limit);
  }
}

bool IsPlainAggregate(const duckdb::LogicalAggregate& op) {
  const bool one_set =
      op.grouping_sets.empty() || (op.grouping_sets.size() == 1 && op.grouping_sets[0].size() == op.groups.size());
  return one_set && op.grouping_functions.empty() && std::ranges::all_of(op.expressions, [](const ExpressionPtr& one) {
           const auto& call = one->Cast<duckdb::BoundAggregateExpression>();
           return !call.IsDistinct() && !call.filter && !call.order_bys && !call.children.empty();
         });
}

// Unless something `waits` for all rows, the first ones should leave at once.
std::shared_ptr<Stage> FindStage(LogicalOperator& op, bool waits) {
  switch (op.type) {
    case LogicalOperatorType::LOGICAL_PROJECTION:
    case LogicalOperatorType::LOGICAL_FILTER:
      return op.expressions.empty() ? nullptr : FindStage(*op.children[0], waits);
    case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
      return IsPlainAggregate(op.Cast<duckdb::LogicalAggregate>()) ? FindStage(*op.children[0], true) : nullptr;
    case LogicalOperatorType::LOGICAL_ORDER_BY:
    case LogicalOperatorType::LOGICAL_TOP_N:
      return FindStage(*op.children[0], true);
    default:
      return waits ? GatheredStage(op) : nullptr;
  }
}

}  // namespace

std::shared_ptr<Stage> PrepareShortRun(LogicalOperator& plan) {
  std::shared_ptr<Stage> stage = FindStage(plan, false);
  if (!stage) return nullptr;
  MarkFallibleCalls(plan);
  plan.ResolveOperatorTypes();
  duckdb::ColumnBindingResolver().VisitOperator(plan);
  return stage;
}

ChunkSource StartShortRun(ClientContext& connection, LogicalOperator& plan, Stage& stage) {
  return [&connection, rows = Start(connection, plan, stage)]() -> duckdb::unique_ptr<DataChunk> {
    const DataChunk* chunk = rows->Next();
    if (chunk == nullptr) return nullptr;
    auto own = duckdb::make_uniq<DataChunk>();
    own->Initialize(connection, chunk->GetTypes(), chunk->size());
    own->Append(*chunk);
    return own;
  };
}

}  // namespace varve::sql
