#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/memory/nursery.h"
#include "sql/run/short/rows.h"
#include "sql/run/short/states.h"
#include "sql/wire/group_table.h"

namespace varve::sql::short_run {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::ClientContext;
using duckdb::DataChunk;
using duckdb::idx_t;
using duckdb::LogicalAggregate;
using duckdb::sel_t;

// Numbers keys from 0, in the order in which they first come.
class KeyNumbers {
 public:
  KeyNumbers(ClientContext& connection, const Keys& expressions) : keys_(connection, expressions) {}

  void Add(DataChunk& rows) {
    numbers.clear();
    new_rows.clear();
    for (const duckdb::string_t& key : keys_.Add(rows)) {
      const auto [known, is_new] = known_.try_emplace(key, known_.size());
      if (is_new) new_rows.push_back(numbers.size());
      numbers.push_back(known->second);
    }
  }
  size_t size() const { return known_.size(); }

  // Both are of the last rows.
  std::vector<sel_t> numbers;
  std::vector<sel_t> new_rows;

 private:
  KeyMaker keys_;
  absl::flat_hash_map<duckdb::string_t, sel_t, KeyHash> known_;
};

// DuckDB's hash table is faster for each row, but takes as long to make as a thousand rows do here.
class ManyGroups : public Rows {
 public:
  ManyGroups(ClientContext& connection, const LogicalAggregate& op, Rows& input)
      : table_(connection, op.groups, op.expressions) {
    Keys read = KeysOf(op.groups);
    for (const ExpressionPtr& call : op.expressions)
      read.append_range(KeysOf(call->Cast<BoundAggregateExpression>().children));
    Evaluator columns(connection, std::move(read));
    while (DataChunk* chunk = input.Next()) table_.Add(columns.Run(*chunk));
    if (op.groups.empty()) table_.AddOnlyGroup();
  }

  DataChunk* Next() override { return table_.Next(); }

 private:
  GroupTable table_;
};

// The groups of one grouping set.
class GroupingSet {
 public:
  GroupingSet(ClientContext& connection, const LogicalAggregate& op, std::vector<size_t> members)
      : connection_(connection),
        op_(op),
        members_(std::move(members)),
        numbers_(connection, sql::Pick(KeysOf(op.groups), members_)),
        firsts_(connection, Types(op.types.begin(), op.types.begin() + std::ssize(op.groups))) {
    for (const ExpressionPtr& expression : op.expressions) {
      const auto& call = expression->Cast<BoundAggregateExpression>();
      states_.emplace_back(connection, call.function, call.bind_info.get()).GrowTo(size());
      Keys seen = sql::Pick(KeysOf(op.groups), members_);
      seen.append_range(KeysOf(call.children));
      seen_.push_back(call.IsDistinct() ? std::make_unique<KeyNumbers>(connection, seen) : nullptr);
    }
  }

  void Add(DataChunk& rows, const DataChunk& groups, const std::vector<DataChunk*>& arguments) {
    numbers_.Add(rows);
    duckdb::SelectionVector new_rows(numbers_.new_rows.data());
    if (!numbers_.new_rows.empty()) firsts_.all.Append(groups, true, &new_rows, numbers_.new_rows.size());
    for (auto [states, own, seen] : std::views::zip(states_, arguments, seen_)) {
      states.GrowTo(size());
      if (seen) seen->Add(rows);
      seen ? UpdateWithSome(states, *own, seen->new_rows) : states.Update(*own, numbers_.numbers);
    }
  }

  bool Next(DataChunk& out) {
    const idx_t count = std::min<idx_t>(size() - next_, STANDARD_VECTOR_SIZE);
    if (count == 0) return false;
    out.Destroy();
    out.Initialize(connection_, op_.types, count);
    out.SetCardinality(count);
    auto column = out.data.begin();
    for (size_t group = 0; group < op_.groups.size(); ++group, ++column) {
      if (std::ranges::contains(members_, group)) {
        column->Slice(firsts_.all.data[group], duckdb::SelectionVector(next_, count), count);
      } else {
        column->Reference(duckdb::Value(column->GetType()));
      }
    }
    for (States& states : states_) states.Finalize(next_, count, *column++, 0);
    for (const auto& asked : op_.grouping_functions) {
      int64_t absent = 0;
      for (const idx_t group : asked) absent = 2 * absent + !std::ranges::contains(members_, group);
      column++->Reference(duckdb::Value::BIGINT(absent));
    }
    next_ += count;
    return true;
  }

 private:
  void UpdateWithSome(States& states, DataChunk& arguments, std::vector<sel_t>& rows) const {
    if (rows.empty()) return;
    DataChunk some;
    some.InitializeEmpty(arguments.GetTypes());
    const std::vector groups(std::from_range,
                             std::views::transform(rows, [&](sel_t row) { return numbers_.numbers[row]; }));
    states.Update(Pick(arguments, {}, duckdb::SelectionVector(rows.data()), rows.size(), some), groups);
  }

  // The empty set has its group also if there are no rows.
  size_t size() const { return members_.empty() ? 1 : numbers_.size(); }

  ClientContext& connection_;
  const LogicalAggregate& op_;
  const std::vector<size_t> members_;
  KeyNumbers numbers_;
  HeldRows firsts_;  // All of the operator's groups, in each group's first row.
  std::deque<States> states_;
  std::vector<std::unique_ptr<KeyNumbers>> seen_;  // For each DISTINCT call, its groups with their arguments.
  size_t next_ = 0;
};

class FewGroups : public Rows {
 public:
  FewGroups(ClientContext& connection, const LogicalAggregate& op, Rows& input) {
    for (const auto& set : op.grouping_sets)
      sets_.emplace_back(connection, op, std::vector<size_t>(std::from_range, set));
    if (sets_.empty())
      sets_.emplace_back(connection, op, std::vector(std::from_range, std::views::iota(0UZ, op.groups.size())));
    Evaluator groups(connection, KeysOf(op.groups));
    std::deque<Evaluator> calls;
    for (const ExpressionPtr& call : op.expressions) {
      calls.emplace_back(connection, KeysOf(call->Cast<BoundAggregateExpression>().children));
    }
    while (DataChunk* rows = input.Next()) {
      const std::vector arguments(std::from_range,
                                  std::views::transform(calls, [&](Evaluator& call) { return &call.Run(*rows); }));
      for (const DataChunk& keys = groups.Run(*rows); GroupingSet& set : sets_) set.Add(*rows, keys, arguments);
    }
  }

  DataChunk* Next() override {
    while (next_ < sets_.size() && !sets_[next_].Next(out_)) ++next_;
    return next_ < sets_.size() ? &out_ : nullptr;
  }

 private:
  std::deque<GroupingSet> sets_;
  size_t next_ = 0;
  DataChunk out_;
};

class FirstRows : public Rows {
 public:
  FirstRows(ClientContext& connection, const duckdb::LogicalDistinct& op, RowsPtr input)
      : input_(std::move(input)), numbers_(connection, KeysOf(op.distinct_targets)) {
    out_.InitializeEmpty(op.types);
  }

  DataChunk* Next() override {
    while (DataChunk* rows = input_->Next()) {
      numbers_.Add(*rows);
      std::vector<sel_t>& firsts = numbers_.new_rows;
      if (!firsts.empty()) return &Pick(*rows, {}, duckdb::SelectionVector(firsts.data()), firsts.size(), out_);
    }
    return nullptr;
  }

 private:
  RowsPtr input_;
  KeyNumbers numbers_;
  DataChunk out_;
};

// A group is shown by its first row, but DuckDB prefers 0 to -0.
bool AreGroupable(const Keys& keys) {
  return AreKeyable(keys) &&
         std::ranges::none_of(keys, &duckdb::LogicalType::IsFloating, &duckdb::Expression::return_type);
}

bool SuitsHashTable(const LogicalAggregate& op) {
  const auto is_distinct = [](const ExpressionPtr& call) {
    return call->Cast<BoundAggregateExpression>().IsDistinct();
  };
  return op.grouping_functions.empty() && std::ranges::none_of(op.expressions, is_distinct) &&
         (op.grouping_sets.empty() || (op.grouping_sets.size() == 1 && op.grouping_sets[0].size() == op.groups.size()));
}

}  // namespace

bool CanRun(const LogicalAggregate& op) {
  constexpr size_t kMostSets = 8;  // Each may hold as much as the input.
  const auto is_plain = [](const ExpressionPtr& one) {
    const auto& call = one->Cast<BoundAggregateExpression>();
    return (!call.IsDistinct() || AreGroupable(KeysOf(call.children))) && !call.filter && !call.order_bys;
  };
  return std::ranges::all_of(op.expressions, is_plain) &&
         (SuitsHashTable(op) || (op.grouping_sets.size() <= kMostSets && AreGroupable(KeysOf(op.groups))));
}

bool CanRun(const duckdb::LogicalDistinct& op) { return !op.order_by && AreGroupable(KeysOf(op.distinct_targets)); }

RowsPtr Group(ClientContext& connection, const LogicalAggregate& op, Rows& input, bool is_tiny) {
  if (SuitsHashTable(op) && (!is_tiny || !AreGroupable(KeysOf(op.groups)))) {
    const memory::ShortLived::Pause takes_blocks;
    return std::make_unique<ManyGroups>(connection, op, input);
  }
  return std::make_unique<FewGroups>(connection, op, input);
}

RowsPtr DropRepeats(ClientContext& connection, const duckdb::LogicalDistinct& op, RowsPtr input) {
  return std::make_unique<FirstRows>(connection, op, std::move(input));
}

}  // namespace varve::sql::short_run
