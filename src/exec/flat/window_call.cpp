#include "exec/flat/window_call.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include <algorithm>
#include <array>

#include "sql/dialect/numbers/names.h"

namespace varve::exec::flat {
namespace {

using duckdb::BoundWindowExpression;
using duckdb::ExpressionType;
using duckdb::FlatVector;
using duckdb::Vector;
using duckdb::WindowBoundary;

constexpr size_t kChunkRows = STANDARD_VECTOR_SIZE;
// A moving frame is added up row by row. For a longer one DuckDB's trees are faster.
constexpr int64_t kMostMovingRows = 32;
// Their states are plain bytes, which can be merged in any order and without changing the source.
constexpr auto kAggregates =
    std::to_array<std::string_view>({"count", "count_star", "sum", "sum_no_overflow", "avg",
                                     sql::dialect::kNumericAverage, "min", "max", "bool_and", "bool_or"});

// The first position of a run of rows, and the one after its last.
struct Span {
  int64_t begin = 0;
  int64_t end = 0;
};

// For each position, the end of the run of rows between two such changes.
std::vector<uint32_t> RunEnds(const RowOrder& order, RowOrder::Change change) {
  std::vector<uint32_t> ends(order.rows.size());
  uint32_t end = 0;
  for (size_t after = ends.size(); after > 0; --after) {
    end = (order.changes[after] & change) != 0 ? after : end;
    ends[after - 1] = end;
  }
  return ends;
}

// Calls `use` with each position, its partition and its peers.
void ForEachPosition(const RowOrder& order, const auto& use) {
  const std::vector<uint32_t> partition_ends = RunEnds(order, RowOrder::kOfGroup);
  const std::vector<uint32_t> peer_ends = RunEnds(order, RowOrder::kOfAnyKey);
  int64_t partition = 0;
  int64_t peers = 0;
  for (int64_t at = 0; at < std::ssize(order.rows); ++at) {
    partition = (order.changes[at] & RowOrder::kOfGroup) != 0 ? at : partition;
    peers = order.changes[at] != 0 ? at : peers;
    use(at, Span{partition, partition_ends[at]}, Span{peers, peer_ends[at]});
  }
}

const duckdb::Value* AsConstant(const sql::ExpressionPtr& expression) {
  const bool constant = expression && expression->type == ExpressionType::VALUE_CONSTANT;
  return constant ? &expression->Cast<duckdb::BoundConstantExpression>().value : nullptr;
}

// A constant that is neither negative nor huge.
std::optional<int64_t> AsRowCount(const sql::ExpressionPtr& expression) {
  const duckdb::Value* value = AsConstant(expression);
  if (!value || value->IsNull() || value->type() != duckdb::LogicalType::BIGINT) return std::nullopt;
  const auto rows = value->GetValue<int64_t>();
  return rows >= 0 && rows <= INT32_MAX ? std::optional(rows) : std::nullopt;
}

std::optional<int64_t> RowsAfterCurrent(WindowBoundary boundary, const sql::ExpressionPtr& rows) {
  if (boundary == WindowBoundary::CURRENT_ROW_ROWS) return 0;
  if (boundary == WindowBoundary::EXPR_PRECEDING_ROWS) return AsRowCount(rows).transform(std::negate());
  return boundary == WindowBoundary::EXPR_FOLLOWING_ROWS ? AsRowCount(rows) : std::nullopt;
}

// Numbered states of one of DuckDB's aggregates. Its work is queued, and done in order, a chunk at a time.
class States {
 public:
  States(const BoundWindowExpression& call, size_t count, std::vector<Vector*> arguments)
      : function_(*call.aggregate),
        size_(duckdb::AlignValue(function_.state_size(function_))),
        count_(count),
        bytes_(count * size_),
        input_(call.bind_info.get(), arena_),
        arguments_(std::move(arguments)) {
    for (size_t state = 0; state < count; ++state) function_.initialize(function_, At(state));
  }

  void AddRow(uint32_t row, size_t state) {
    rows_[queued_] = row;
    targets_[queued_] = At(state);
    if (++queued_ == kChunkRows) FinishAdding();
  }
  void FinishAdding() {
    const size_t count = std::exchange(queued_, 0);
    if (count == 0) return;
    std::vector<Vector> values;
    values.reserve(arguments_.size());
    const duckdb::SelectionVector rows(rows_.data());
    for (const Vector* argument : arguments_) values.emplace_back(*argument, rows, count);
    Vector targets = Pointers(targets_);
    function_.update(values.data(), input_, values.size(), targets, count);
  }

  // Adds the state before it, as that is after the merges so far.
  void MergeIf(bool wanted, size_t state) {
    sources_[queued_] = At(state - 1);
    targets_[queued_] = At(state);
    queued_ += wanted;
    if (queued_ == kChunkRows) FinishMerging();
  }
  void FinishMerging() {
    Vector sources = Pointers(sources_);
    Vector targets = Pointers(targets_);
    function_.combine(sources, targets, input_, std::exchange(queued_, 0));
  }

  Vector Finalize(const duckdb::LogicalType& type) {
    Vector results(type, std::max(count_, kChunkRows));
    for (size_t first = 0; first < count_; first += kChunkRows) {
      const size_t count = std::min(kChunkRows, count_ - first);
      for (size_t i = 0; i < count; ++i) targets_[i] = At(first + i);
      Vector targets = Pointers(targets_);
      function_.finalize(targets, input_, results, count, first);
    }
    return results;
  }

 private:
  using PointerList = std::array<duckdb::data_ptr_t, kChunkRows>;

  static Vector Pointers(PointerList& list) {
    return {duckdb::LogicalType::POINTER, duckdb::data_ptr_cast(list.data())};
  }
  duckdb::data_ptr_t At(size_t state) { return bytes_.data() + state * size_; }

  const duckdb::AggregateFunction& function_;
  const size_t size_;
  const size_t count_;
  std::vector<uint8_t> bytes_;
  duckdb::ArenaAllocator arena_{duckdb::Allocator::DefaultAllocator()};
  duckdb::AggregateInputData input_;
  const std::vector<Vector*> arguments_;
  size_t queued_ = 0;
  std::array<uint32_t, kChunkRows> rows_{};
  PointerList sources_{};
  PointerList targets_{};
};

}  // namespace

std::optional<WindowCall::Frame> WindowCall::FrameOf(const BoundWindowExpression& call) {
  const Frame frame{.start = RowsAfterCurrent(call.start, call.start_expr),
                    .end = RowsAfterCurrent(call.end, call.end_expr),
                    .to_last_peer = call.end == WindowBoundary::CURRENT_ROW_RANGE};
  if (call.start != WindowBoundary::UNBOUNDED_PRECEDING) {
    const bool is_short = frame.start && frame.end && *frame.end - *frame.start < kMostMovingRows;
    return is_short ? std::optional(frame) : std::nullopt;
  }
  const bool known = frame.end || frame.to_last_peer || call.end == WindowBoundary::UNBOUNDED_FOLLOWING;
  return known ? std::optional(frame) : std::nullopt;
}

bool WindowCall::Supports(const BoundWindowExpression& call) {
  const auto is_plain = [](const sql::ExpressionPtr& value) {
    return !value->IsVolatile() && !value->return_type.IsNested();
  };
  if (call.filter_expr || call.distinct || call.ignore_nulls || !call.arg_orders.empty() ||
      call.exclude_clause != duckdb::WindowExcludeMode::NO_OTHER || !std::ranges::all_of(call.children, is_plain) ||
      !std::ranges::all_of(call.partitions, [](const sql::ExpressionPtr& key) { return CanSortBy(*key); }) ||
      !std::ranges::all_of(call.orders, [](const auto& order) { return CanSortBy(*order.expression); }) ||
      !FrameOf(call)) {
    return false;
  }
  switch (call.type) {
    using enum ExpressionType;
    case WINDOW_ROW_NUMBER:
    case WINDOW_RANK:
    case WINDOW_RANK_DENSE:
    case WINDOW_PERCENT_RANK:
    case WINDOW_CUME_DIST:
    case WINDOW_FIRST_VALUE:
    case WINDOW_LAST_VALUE:
      return true;
    case WINDOW_NTILE:
      return AsRowCount(call.children[0]) > 0;
    case WINDOW_LAG:
    case WINDOW_LEAD:
      return (!call.offset_expr || AsRowCount(call.offset_expr)) &&
             (!call.default_expr || AsConstant(call.default_expr));
    case WINDOW_AGGREGATE:
      return std::ranges::contains(kAggregates, call.aggregate->name) && !call.aggregate->destructor;
    default:
      return false;
  }
}

WindowCall::WindowCall(const BoundWindowExpression& call, Columns& columns)
    : call_(call.Copy()), frame_(*FrameOf(call)) {
  for (const sql::ExpressionPtr& key : call.partitions)
    keys_.push_back({.column = columns.Add(*key), .only_groups = true});
  for (const duckdb::BoundOrderByNode& order : call.orders) keys_.push_back(MakeSortKey(order, columns));
  if (call.type == ExpressionType::WINDOW_NTILE) return;
  for (const sql::ExpressionPtr& argument : call.children) arguments_.push_back(columns.Add(*argument));
}

size_t WindowCall::bytes_per_row() const {
  const size_t state = call().aggregate ? call().aggregate->state_size(*call().aggregate) : 0;
  return state + duckdb::GetTypeIdSize(call().return_type.InternalType()) + sizeof(uint32_t);
}

WindowCall::Result WindowCall::Compute(HeldRows& held, const RowOrder& order) const {
  if (call().type == ExpressionType::WINDOW_AGGREGATE) return Aggregate(held, order);
  return arguments_.empty() ? Rank(order) : PickRow(held, order);
}

WindowCall::Result WindowCall::Rank(const RowOrder& order) const {
  Result result{Vector(call().return_type, order.rows.size())};
  const auto fill = [&](auto value_at) {
    auto* values = FlatVector::GetData<decltype(value_at(0, Span(), Span()))>(result.values);
    ForEachPosition(order,
                    [&](int64_t at, Span all, Span peers) { values[order.rows[at]] = value_at(at, all, peers); });
  };
  const auto share = [](int64_t part, int64_t whole) {
    return static_cast<double>(part) / static_cast<double>(std::max<int64_t>(whole, 1));
  };
  switch (call().type) {
    using enum ExpressionType;
    case WINDOW_ROW_NUMBER:
      fill([](int64_t at, Span all, Span) { return at - all.begin + 1; });
      break;
    case WINDOW_RANK:
      fill([](int64_t, Span all, Span peers) { return peers.begin - all.begin + 1; });
      break;
    case WINDOW_RANK_DENSE:
      fill([rank = int64_t{0}](int64_t at, Span all, Span peers) mutable {
        return rank = (at == all.begin ? 0 : rank) + (at == peers.begin);
      });
      break;
    case WINDOW_PERCENT_RANK:
      fill([&](int64_t, Span all, Span peers) { return share(peers.begin - all.begin, all.end - all.begin - 1); });
      break;
    case WINDOW_CUME_DIST:
      fill([&](int64_t, Span all, Span peers) { return share(peers.end - all.begin, all.end - all.begin); });
      break;
    default:
      // The first tiles have one row more than the others.
      fill([tiles = *AsRowCount(call().children[0])](int64_t at, Span all, Span) {
        const auto [rows, longer] = std::div(all.end - all.begin, tiles);
        const int64_t before = at - all.begin;
        return 1 + (before < longer * (rows + 1) ? before / (rows + 1) : (before - longer) / rows);
      });
  }
  return result;
}

WindowCall::Result WindowCall::PickRow(HeldRows& held, const RowOrder& order) const {
  const uint32_t none = held.size();
  Result result{Vector(call().return_type, none + 1), std::vector<uint32_t>(none)};
  duckdb::VectorOperations::Copy(held.column(arguments_[0]), result.values, none, 0, 0);
  result.values.SetValue(none,
                         call().default_expr ? *AsConstant(call().default_expr) : duckdb::Value(call().return_type));

  const ExpressionType type = call().type;
  Frame frame = frame_;
  if (type == ExpressionType::WINDOW_LAG || type == ExpressionType::WINDOW_LEAD) {
    const int64_t offset = AsRowCount(call().offset_expr).value_or(1) * (type == ExpressionType::WINDOW_LAG ? -1 : 1);
    frame = {.start = offset, .end = offset};
  }
  ForEachPosition(order, [&](int64_t at, Span all, Span peers) {
    const int64_t begin = frame.start ? std::max(all.begin, at + *frame.start) : all.begin;
    const int64_t end = frame.end ? std::min(all.end, at + *frame.end + 1) : frame.to_last_peer ? peers.end : all.end;
    const uint32_t row = order.rows[begin >= end ? at : type == ExpressionType::WINDOW_LAST_VALUE ? end - 1 : begin];
    result.sources[order.rows[at]] = begin < end ? row : none;
  });
  return result;
}

// Rows whose frames end alike share a state. The last state stays empty.
WindowCall::Result WindowCall::Aggregate(HeldRows& held, const RowOrder& order) const {
  const int64_t count = held.size();
  const uint8_t parting = frame_.to_last_peer ? RowOrder::kOfAnyKey : RowOrder::kOfGroup;
  std::vector<uint32_t> state_at(count);
  for (int64_t at = 1; at < count; ++at)
    state_at[at] = state_at[at - 1] + (frame_.end || (order.changes[at] & parting));
  const uint32_t empty = state_at.back() + 1;

  std::vector<Vector*> arguments;
  arguments.reserve(arguments_.size());
  for (const size_t column : arguments_) arguments.push_back(&held.column(column));
  const auto states = std::make_unique<States>(call(), empty + 1, std::move(arguments));
  std::vector<uint32_t> sources(count);
  ForEachPosition(order, [&](int64_t at, Span all, Span) {
    if (frame_.start) {
      const int64_t end = std::min(all.end, at + *frame_.end + 1);
      for (int64_t other = std::max(all.begin, at + *frame_.start); other < end; ++other) {
        states->AddRow(order.rows[other], at);
      }
      sources[order.rows[at]] = at;
      return;
    }
    states->AddRow(order.rows[at], state_at[at]);
    const int64_t last = std::min(all.end - 1, at + frame_.end.value_or(0));
    sources[order.rows[at]] = last < all.begin ? empty : state_at[last];
  });
  states->FinishAdding();
  if (!frame_.start) {
    for (int64_t at = 1; at < count; ++at) {
      const bool goes_on = state_at[at] != state_at[at - 1] && (order.changes[at] & RowOrder::kOfGroup) == 0;
      states->MergeIf(goes_on, std::max(state_at[at], 1U));
    }
    states->FinishMerging();
  }
  return {states->Finalize(call().return_type), std::move(sources)};
}

}  // namespace varve::exec::flat
