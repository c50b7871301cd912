#include "exec/kernels/groups/shortlist.h"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <bit>
#include <ranges>

#include "columns/integers.h"
#include "sql/aggregates/aggregate_export.h"
#include "sql/aggregates/number_order.h"

namespace varve::exec::kernels {
namespace {

constexpr int64_t kLeastSqueezed = int64_t{1} << 62;

// Keeps the groups whose rank is among the highest so far. Unless it `drops_ties`, it keeps all that tie.
class Leaders {
 public:
  Leaders(size_t wanted, bool drops_ties) : wanted_(wanted), drops_ties_(drops_ties) {}

  void Add(const int64_t* groups, const int64_t* ranks, size_t count) {
    if (simd::FindBounds(ranks, count).max < bar_) return;
    for (size_t i = 0; i < count; ++i) {
      if (ranks[i] >= bar_) ranked_.emplace_back(ranks[i], groups[i]);
    }
    if (ranked_.size() > 2 * kept_) Prune();
  }

  std::vector<int64_t> Finish() {
    Prune();
    return ranked_ | std::views::values | std::ranges::to<std::vector>();
  }

 private:
  void Prune() {
    if (ranked_.size() <= wanted_) return;
    std::ranges::nth_element(ranked_, ranked_.begin() + static_cast<ptrdiff_t>(wanted_ - 1), std::greater());
    bar_ = ranked_[wanted_ - 1].first;
    // Greater ranks may stand for several values each, or for NULL.
    if (drops_ties_ && bar_ > -kLeastSqueezed && bar_ < kLeastSqueezed - 1) {
      ranked_.resize(wanted_);
      ++bar_;
    } else {
      std::erase_if(ranked_, [&](const auto& group) { return group.first < bar_; });
    }
    kept_ = ranked_.size();
  }

  const size_t wanted_;
  const bool drops_ties_;
  std::vector<std::pair<int64_t, int64_t>> ranked_;
  int64_t bar_ = INT64_MIN;
  size_t kept_ = 0;
};

// Evaluates expressions over the aggregates of some groups.
class Judge {
 public:
  Judge(duckdb::ClientContext& context, const sql::kernels::Pipeline& pipeline, Accumulators states)
      : shortlist_(pipeline.shortlist), states_(states), having_(context), rank_(context) {
    duckdb::vector<duckdb::LogicalType> types;
    for (const sql::ExpressionPtr& call : pipeline.aggregates)
      types.push_back(sql::ResultTypeOf(call->Cast<duckdb::BoundAggregateExpression>()));
    results_.Initialize(duckdb::Allocator::DefaultAllocator(), types, kBatchRows);
    if (shortlist_.having) having_.AddExpression(*shortlist_.having);
    if (shortlist_.rank) rank_.AddExpression(*shortlist_.rank);
  }

  // Moves those that pass to the front, and gives their number.
  size_t KeepPassing(int64_t* groups, size_t count) {
    if (!shortlist_.having) return count;
    const size_t passing = having_.SelectExpression(Results(*shortlist_.having, groups, count), chosen_);
    for (size_t i = 0; i < passing; ++i) room_.values.get()[i] = groups[chosen_.get_index(i)];
    std::copy_n(room_.values.get(), passing, groups);
    return passing;
  }

  // A group that comes earlier never has a lower one.
  const int64_t* Ranks(const int64_t* groups, size_t count) {
    const duckdb::Expression& rank = *shortlist_.rank;
    // PostgreSQL's dialect casts a sum of integers to bigint.
    const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&rank);
    const duckdb::Expression& uncast =
        cast && rank.return_type.IsIntegral() && !cast->try_cast && cast->child->return_type.IsIntegral() ? *cast->child
                                                                                                          : rank;
    std::optional<Integers> values;
    if (sql::kernels::IsSlot(uncast)) values = states_[sql::kernels::Slot::Of(uncast).column]->Totals(groups, count);
    if (!values || !NeedNoSqueezing(*values, rank.return_type)) {
      duckdb::Vector& vector = vector_room_.Fresh(rank.return_type);
      rank_.ExecuteExpression(Results(rank, groups, count), vector);
      values =
          FitsIntegers(rank.return_type) ? ToIntegers(vector, count, room_).value() : Squeeze(vector, count, room_);
    }
    RankValues(*values, rank.return_type, shortlist_.descends, shortlist_.nulls_first, count, ranks_.get());
    return ranks_.get();
  }

 private:
  duckdb::DataChunk& Results(const duckdb::Expression& reader, const int64_t* groups, size_t count) {
    results_.Reset();
    for (const sql::kernels::Slot used : sql::kernels::SlotsOf(reader)) {
      states_[used.column]->GiveResults(groups, count, results_.data[used.column]);
    }
    results_.SetCardinality(count);
    return results_;
  }

  const sql::kernels::Shortlist& shortlist_;
  const Accumulators states_;
  duckdb::ExpressionExecutor having_;
  duckdb::ExpressionExecutor rank_;
  duckdb::DataChunk results_;
  duckdb::SelectionVector chosen_{STANDARD_VECTOR_SIZE};
  VectorRoom vector_room_;
  IntegerRoom room_;
  Buffer ranks_;
};

}  // namespace

void RankValues(const Integers& values, const duckdb::LogicalType& type, bool descends, bool nulls_first, size_t count,
                int64_t* ranks) {
  if (type.IsFloating()) simd::OrderReals(values.values, true, count, ranks);
  simd::Scale(type.IsFloating() ? ranks : values.values, descends ? 1 : -1, descends ? 0 : -1, count, ranks);
  if (values.nulls == nullptr) return;
  simd::Choose(values.nulls, nulls_first ? Repeated<INT64_MAX>() : Repeated<INT64_MIN>(), ranks, count, ranks);
}

Integers Squeeze(duckdb::Vector& wide, size_t count, IntegerRoom& room) {
  wide.Flatten(count);
  int64_t* values = room.values.get();
  columns::WithIntegerType(wide.GetType(), [&]<typename T>(T) {
    for (size_t i = 0; i < count; ++i) {
      const T whole = duckdb::Load<T>(wide.GetData() + i * sizeof(T));
      const columns::Int128 value = columns::Clamped(whole);
      // The bits of a double have its order, and from 2 on they exceed kLeastSqueezed.
      const auto bits = [&] { return std::bit_cast<int64_t>(std::abs(static_cast<double>(whole))); };
      values[i] = value >= kLeastSqueezed ? bits() : value <= -kLeastSqueezed ? -bits() : static_cast<int64_t>(value);
    }
  });
  return {values, NullsOf(wide, count, room.nulls), INT64_MIN, INT64_MAX};
}

bool NeedNoSqueezing(const Integers& values, const duckdb::LogicalType& type) {
  return FitsIntegers(type) || (values.min > -kLeastSqueezed && values.max < kLeastSqueezed);
}

void ApplyShortlist(duckdb::ClientContext& context, const sql::kernels::Pipeline& pipeline, Accumulators states,
                    std::vector<int64_t>& groups) {
  const sql::kernels::Shortlist& shortlist = pipeline.shortlist;
  const bool ranks = shortlist.rank && shortlist.leaders > 0 && shortlist.leaders < groups.size() &&
                     (ComparesAsInteger(shortlist.rank->return_type) || shortlist.rank->return_type.IsFloating());
  if (!shortlist.having && !ranks) return;
  Judge judge(context, pipeline, states);
  Leaders leaders(shortlist.leaders, shortlist.has_one_key);
  std::vector<int64_t> unranked;
  Buffer some;
  for (size_t first = 0; first < groups.size(); first += kBatchRows) {
    size_t count = std::min(kBatchRows, groups.size() - first);
    std::copy_n(&groups[first], count, some.get());
    count = judge.KeepPassing(some.get(), count);
    if (ranks && count != 0) {
      leaders.Add(some.get(), judge.Ranks(some.get(), count), count);
    } else {
      unranked.append_range(std::span(some.get(), count));
    }
  }
  unranked.append_range(leaders.Finish());
  groups = std::move(unranked);
}

std::optional<simd::Bounds> CutToLeaders(Accumulator& totals, bool is_real, size_t length, bool nulls_first,
                                         std::vector<int64_t>& groups) {
  if (groups.size() <= length) return std::nullopt;
  std::vector<std::pair<int64_t, int64_t>> ranked;
  std::optional<int64_t> bar;  // The greatest that has been left out.
  int64_t least = 0;
  const auto cut = [&] {
    std::ranges::nth_element(ranked, ranked.begin() + static_cast<ptrdiff_t>(length), std::greater());
    bar = ranked[length].first;
    ranked.resize(length);
  };
  Buffer room;
  VectorRoom reals;
  IntegerRoom orders;
  for (const auto some : groups | std::views::chunk(kBatchRows)) {
    std::optional<Integers> values = totals.Totals(some.data(), some.size());
    if (is_real) {
      duckdb::Vector& sums = reals.Fresh(duckdb::LogicalType::DOUBLE);
      totals.GiveResults(some.data(), some.size(), sums);
      std::transform(duckdb::FlatVector::GetData<double>(sums), duckdb::FlatVector::GetData<double>(sums) + some.size(),
                     orders.values.get(), sql::OrderOf<double>);
      values = Integers{orders.values.get(), NullsOf(sums, some.size(), orders.nulls)};
    }
    if (!values) return std::nullopt;
    int64_t* ranks = room.get();
    simd::Choose(values->nulls != nullptr ? values->nulls : Repeated<0>(),
                 nulls_first ? Repeated<INT64_MAX>() : Repeated<0>(), values->values, some.size(), ranks);
    const simd::Bounds bounds = simd::FindBounds(ranks, some.size());
    least = std::min(least, bounds.min);
    for (size_t i = 0; (!bar || bounds.max > *bar) && i < some.size(); ++i) {
      if (!bar || ranks[i] > *bar) ranked.emplace_back(ranks[i], some[i]);
    }
    if (ranked.size() > 2 * length) cut();
  }
  if (ranked.size() > length) cut();
  groups.assign_range(ranked | std::views::values);
  return simd::Bounds{least, std::max<int64_t>(bar.value(), 0)};
}

}  // namespace varve::exec::kernels
