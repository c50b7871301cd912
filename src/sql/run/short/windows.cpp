#include <duckdb/planner/expression/list.hpp>

#include <algorithm>
#include <deque>
#include <ranges>

#include "sql/dialect/numbers/names.h"
#include "sql/dialect/syntax.h"
#include "sql/run/short/rows.h"
#include "sql/run/short/states.h"

namespace varve::sql::short_run {
namespace {

using duckdb::BoundWindowExpression;
using duckdb::ClientContext;
using duckdb::DataChunk;
using duckdb::ExpressionType;
using duckdb::sel_t;
using duckdb::WindowBoundary;

// A sliding frame is added up anew for each row.
constexpr int64_t kFarthestOffset = 64;

// Of a bound in ROWS from the current row, if that is small.
std::optional<int64_t> OffsetOf(WindowBoundary bound, const ExpressionPtr& rows) {
  if (bound == WindowBoundary::CURRENT_ROW_ROWS) return 0;
  if (bound != WindowBoundary::EXPR_PRECEDING_ROWS && bound != WindowBoundary::EXPR_FOLLOWING_ROWS) return std::nullopt;
  const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(rows.get());
  if (constant == nullptr || constant->value.IsNull()) return std::nullopt;
  const auto count = constant->value.GetValue<int64_t>();
  if (count < 0 || count > kFarthestOffset) return std::nullopt;
  return bound == WindowBoundary::EXPR_PRECEDING_ROWS ? -count : count;
}

bool IsPlainAggregate(const BoundWindowExpression& call) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"sum", "avg", dialect::kNumericAverage, "count", "count_star", "min", "max"});
  const auto is_number = [](const ExpressionPtr& argument) { return argument->return_type.IsNumeric(); };
  return std::ranges::contains(kNames, dialect::WrittenName(call.aggregate->name)) &&
         std::ranges::all_of(call.children, is_number) &&
         (call.start == WindowBoundary::UNBOUNDED_PRECEDING || OffsetOf(call.start, call.start_expr)) &&
         (call.start == WindowBoundary::UNBOUNDED_PRECEDING
              ? call.end == WindowBoundary::UNBOUNDED_FOLLOWING || call.end == WindowBoundary::CURRENT_ROW_RANGE ||
                    OffsetOf(call.end, call.end_expr)
              : OffsetOf(call.end, call.end_expr).has_value());
}

bool CanRunCall(const ExpressionPtr& expression) {
  const auto& call = expression->Cast<BoundWindowExpression>();
  using enum ExpressionType;
  if (call.filter_expr || call.distinct || call.ignore_nulls || !call.arg_orders.empty() ||
      call.exclude_clause != duckdb::WindowExcludeMode::NO_OTHER || !AreKeyable(KeysOf(call.partitions)) ||
      !AreKeyable(OrderKeysOf(call.orders))) {
    return false;
  }
  if (call.GetExpressionType() == WINDOW_AGGREGATE) return IsPlainAggregate(call);
  return std::ranges::contains(std::array{WINDOW_ROW_NUMBER, WINDOW_RANK, WINDOW_RANK_DENSE}, call.GetExpressionType());
}

// One call's values. Rows go by their numbers in the input.
class Window {
 public:
  Window(ClientContext& connection, const BoundWindowExpression& call)
      : call_(call),
        partitions_(connection, KeysOf(call.partitions)),
        places_(connection, OrderKeysOf(call.orders), ModifiersOf(call.orders)),
        arguments_(connection, KeysOf(call.children)) {
    if (call.aggregate) states_ = std::make_unique<States>(connection, *call.aggregate, call.bind_info.get());
  }

  void Add(DataChunk& rows) {
    partitions_.Add(rows);
    places_.Add(rows);
    order_.append_range(std::views::iota(order_.size(), order_.size() + rows.size()));
    if (!states_) return;
    states_->GrowTo(order_.size());
    states_->Update(arguments_.Run(rows), std::span(order_).last(rows.size()));
  }

  duckdb::Vector Finish() {
    const size_t count = order_.size();
    places_.all().Sort(order_);
    partitions_.all().Sort(order_);
    duckdb::Vector results(call_.return_type, count);
    if (states_) states_->GrowTo(2 * count);
    const auto are_together = [&](sel_t a, sel_t b) { return partitions_.all()[a] == partitions_.all()[b]; };
    for (const auto rows : std::views::chunk_by(order_, are_together)) {
      states_ ? AddUpFrames(rows) : Number(rows, duckdb::FlatVector::GetData<int64_t>(results));
    }
    if (!states_) return results;
    CombinePending();
    for (size_t first = 0; first < count; first += STANDARD_VECTOR_SIZE) {
      states_->Finalize(count + first, std::min<size_t>(count - first, STANDARD_VECTOR_SIZE), results, first);
    }
    return results;
  }

  const std::vector<sel_t>& order() const { return order_; }

 private:
  bool ArePeers(sel_t a, sel_t b) const { return places_.all()[a] == places_.all()[b]; }

  void Number(std::span<const sel_t> partition, int64_t* numbers) const {
    const ExpressionType kind = call_.GetExpressionType();
    int64_t number = 0;
    for (const auto [i, row] : std::views::enumerate(partition)) {
      if (i == 0 || kind == ExpressionType::WINDOW_ROW_NUMBER || !ArePeers(partition[i - 1], row)) {
        number = 1 + (kind == ExpressionType::WINDOW_RANK_DENSE ? number : i);
      }
      numbers[row] = number;
    }
  }

  void AddUpFrames(std::span<const sel_t> partition) {
    const int64_t size = std::ssize(partition);
    const std::optional<int64_t> from = OffsetOf(call_.start, call_.start_expr);
    const std::optional<int64_t> through = OffsetOf(call_.end, call_.end_expr);
    int64_t end = 0;
    for (const auto [i, row] : std::views::enumerate(partition)) {
      // A frame from the partition's start is the one before it, and some more rows.
      const int64_t begin = from ? std::max<int64_t>(i + *from, 0) : end;
      if (!from && i > 0) Combine(FrameOf(partition[i - 1]), FrameOf(row));
      if (through) end = std::clamp<int64_t>(i + *through + 1, 0, size);
      if (call_.end == WindowBoundary::UNBOUNDED_FOLLOWING) end = size;
      while (!through && end < size && ArePeers(partition[end], row)) ++end;
      for (int64_t member = begin; member < end; ++member) Combine(partition[member], FrameOf(row));
    }
  }

  sel_t FrameOf(sel_t row) const { return order_.size() + row; }

  void Combine(sel_t source, sel_t target) {
    sources_.push_back(source);
    targets_.push_back(target);
    if (sources_.size() == STANDARD_VECTOR_SIZE) CombinePending();
  }

  void CombinePending() { states_->Combine(std::exchange(sources_, {}), std::exchange(targets_, {})); }

  const BoundWindowExpression& call_;
  KeyMaker partitions_;
  KeyMaker places_;
  Evaluator arguments_;
  std::vector<sel_t> order_;
  std::unique_ptr<States> states_;  // Of each row alone, and then of each row's frame.
  std::vector<sel_t> sources_;
  std::vector<sel_t> targets_;
};

}  // namespace

bool CanRun(const duckdb::LogicalWindow& op) { return std::ranges::all_of(op.expressions, CanRunCall); }

RowsPtr AddWindows(ClientContext& connection, const duckdb::LogicalWindow& op, Rows& input) {
  auto held = std::make_unique<HeldRows>(connection, op.children[0]->types);
  std::deque<Window> windows;
  for (const ExpressionPtr& call : op.expressions)
    windows.emplace_back(connection, call->Cast<BoundWindowExpression>());
  while (DataChunk* rows = input.Next()) {
    held->Append(*rows);
    for (Window& window : windows) window.Add(*rows);
  }
  held->order.assign_range(std::views::iota(0UZ, held->all.size()));
  if (held->order.empty()) return held;
  for (Window& window : windows) {
    held->all.data.push_back(window.Finish());
    // Without an ORDER BY of its own, a query is still expected to give its rows in that of a window.
    if (!std::ranges::is_sorted(window.order())) held->order = window.order();
  }
  return held;
}

}  // namespace varve::sql::short_run
