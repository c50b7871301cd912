#include "sql/split/leaders.h"

#include <absl/container/flat_hash_map.h>
#include <duckdb/common/types/value_map.hpp>
#include <duckdb/function/create_sort_key.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include <deque>
#include <ranges>

#include "embedded/key_set_filter.h"
#include "sql/aggregates/number_order.h"
#include "sql/estimates/cardinality.h"
#include "sql/estimates/key_sources.h"
#include "sql/kernels/shortlist.h"
#include "sql/wire/batch.h"

namespace varve::sql {
namespace {

using duckdb::DataChunk;
using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalType;
using duckdb::Value;
using Int128 = __int128;

constexpr uint64_t kMostWinners = 1000;
// The lists of workers that have no kernels for the fragment are not cut.
constexpr size_t kMostListedBytes = 32 << 20;
// These follow the groups in a list.
enum ListColumn : uint8_t { kCut, kMostLeftOut, kLeastLeftOut, kListColumns };

bool IsExact(const LogicalType& type) { return type.IsIntegral() || type.id() == duckdb::LogicalTypeId::DECIMAL; }
int ScaleOf(const LogicalType& type) { return type.IsIntegral() ? 0 : duckdb::DecimalType::GetScale(type); }

bool IsZero(const Expression& expression) {
  if (expression.GetExpressionType() != ExpressionType::VALUE_CONSTANT) return false;
  const Value& value = expression.Cast<duckdb::BoundConstantExpression>().value;
  return !value.IsNull() && value.GetValue<double>() == 0;
}

// Whether `rank` has the value of one aggregate, as tools write it. A NULL that becomes 0 no longer comes first.
bool FindAggregate(const Expression& rank, Ranking& ranking) {
  if (!IsExact(rank.return_type) && rank.return_type != LogicalType::DOUBLE) return false;
  if (kernels::IsSlot(rank)) {
    ranking.aggregate = kernels::Slot::Of(rank).column;
    return true;
  }
  if (rank.GetExpressionType() == ExpressionType::OPERATOR_COALESCE) {
    const Expressions& choices = rank.Cast<duckdb::BoundOperatorExpression>().children;
    ranking.nulls_first = false;
    return choices.size() == 2 && IsZero(*choices[1]) && FindAggregate(*choices[0], ranking);
  }
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&rank);
  return cast != nullptr && !cast->try_cast && IsExact(rank.return_type) && IsExact(cast->child->return_type) &&
         FindAggregate(*cast->child, ranking) && ScaleOf(rank.return_type) >= ScaleOf(cast->child->return_type);
}

bool AddsUp(const duckdb::BoundAggregateExpression& call) {
  constexpr std::array<std::string_view, 4> kNames = {"sum", "sum_no_overflow", "count", "count_star"};
  const duckdb::PhysicalType type = call.return_type.InternalType();
  return std::ranges::contains(kNames, call.function.name) && !call.IsDistinct() && !call.order_bys &&
         (type == duckdb::PhysicalType::INT64 || type == duckdb::PhysicalType::INT128 ||
          type == duckdb::PhysicalType::DOUBLE);
}

int64_t BigintAt(duckdb::Vector& column, size_t row) { return duckdb::FlatVector::GetData<int64_t>(column)[row]; }

// Reads exact ranks.
struct Integers {
  using Number = Int128;

  static Number RankAt(duckdb::Vector& column, size_t row) {
    if (column.GetType().InternalType() == duckdb::PhysicalType::INT64) return BigintAt(column, row);
    const duckdb::hugeint_t value = duckdb::FlatVector::GetData<duckdb::hugeint_t>(column)[row];
    return Int128{value.upper} << 64 | value.lower;
  }
  static Number OfBound(int64_t bound) { return bound; }
  static Number Slack(Number /*magnitude*/) { return 0; }

  // Sums of many values up to this cannot overflow.
  static constexpr Number kGreatest = Int128{1} << 96;
};

// Reads sums of doubles. Their last digits depend on the order of adding, so near ranks count as ties.
struct Reals {
  using Number = double;

  static Number RankAt(duckdb::Vector& column, size_t row) { return duckdb::FlatVector::GetData<double>(column)[row]; }
  static Number OfBound(int64_t bound) { return ValueOfOrder<double>(bound); }
  static Number Slack(Number magnitude) { return magnitude * 1e-9; }

  static constexpr Number kGreatest = 1e290;
};

// What some cut lists could have left out of one group. A list that does not have a group adds 0 to it.
template <typename Number>
struct LeftOut {
  void Add(const LeftOut& other) {
    lists += other.lists;
    most += other.most;
    least += other.least;
  }

  uint64_t lists = 0;
  Number most = 0;
  Number least = 0;
};

// Bounds the rank of each group by the lists.
template <typename Ranks>
class Standings {
 public:
  using Number = Ranks::Number;

  Standings(const Ranking& ranking, size_t keys) : ranking_(ranking), keys_(keys) {}

  // False if the lists can prove nothing.
  bool Add(DataChunk& chunk) {
    chunk.Flatten();
    DataChunk keys;
    keys.InitializeEmpty(chunk.GetTypes() | std::views::take(keys_) | std::ranges::to<Types>());
    for (size_t i = 0; i < keys_; ++i) keys.data[i].Reference(chunk.data[i]);
    keys.SetCardinality(chunk);
    duckdb::Vector& names = names_.emplace_back(LogicalType::BLOB, chunk.size());
    const duckdb::OrderModifiers any(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST);
    duckdb::CreateSortKeyHelpers::CreateSortKey(keys, duckdb::vector<duckdb::OrderModifiers>(keys_, any), names);
    names.Flatten(chunk.size());
    numbers_.reserve(numbers_.size() + chunk.size());
    for (size_t row = 0; row < chunk.size(); ++row) {
      const duckdb::string_t& name = duckdb::FlatVector::GetData<duckdb::string_t>(names)[row];
      const auto [entry, is_new] =
          numbers_.try_emplace(std::string_view(name.GetData(), name.GetSize()), groups_.size());
      Group& group = is_new ? groups_.emplace_back() : groups_[entry->second];
      group_of_row_.push_back(entry->second);

      const int64_t cut = BigintAt(chunk.data[keys_ + kCut], row);
      const int64_t most = BigintAt(chunk.data[keys_ + kMostLeftOut], row);
      const LeftOut<Number> list{cut != pb::LeaderLists::WHOLE ? 1U : 0U, Ranks::OfBound(most),
                                 Ranks::OfBound(BigintAt(chunk.data[keys_ + kLeastLeftOut], row))};
      if (most == INT64_MAX || !Note(list.most) || !Note(list.least)) return false;
      if (cut == pb::LeaderLists::FIRST_OF_CUT) all_.Add(list);
      group.listed_in.Add(list);
      if (duckdb::FlatVector::IsNull(chunk.data.back(), row)) continue;
      const Number rank = Ranks::RankAt(chunk.data.back(), row);
      if (!Note(rank)) return false;
      group.sum = group.sum.value_or(0) + rank;
    }
    return true;
  }

  // After the last chunk. It leaves out the rows.
  std::optional<Candidates> Judge() {
    std::vector<Number> floors;
    for (const Group& group : groups_) {
      if (group.sum) floors.push_back(*group.sum + all_.least - group.listed_in.least);
    }
    if (floors.size() >= ranking_.winners) {
      const auto last = floors.begin() + static_cast<ptrdiff_t>(ranking_.winners - 1);
      std::ranges::nth_element(floors, last, std::greater());
      bar_ = *last - Ranks::Slack(magnitude_);
    }
    if (all_.lists != 0 && (!bar_ || all_.most >= *bar_)) return std::nullopt;
    Candidates candidates{.are_whole = true};
    for (const Group& group : groups_) {
      if (!MayWin(group)) continue;
      ++candidates.count;
      candidates.are_whole &= group.listed_in.lists == all_.lists;
    }
    return candidates;
  }

  // After Judge. The rows of all chunks count on.
  bool IsOfCandidate(size_t row) const { return MayWin(groups_[group_of_row_[row]]); }

 private:
  struct Group {
    std::optional<Number> sum;  // Without one, the group's rank may be NULL.
    LeftOut<Number> listed_in;
  };

  // False if it is too large, or no number.
  bool Note(Number value) {
    magnitude_ = std::max({magnitude_, value, -value});
    return value >= -Ranks::kGreatest && value <= Ranks::kGreatest;
  }

  bool MayWin(const Group& group) const {
    return !bar_ || (!group.sum && ranking_.nulls_first) ||
           group.sum.value_or(0) + all_.most - group.listed_in.most >= *bar_;
  }

  const Ranking& ranking_;
  const size_t keys_;
  std::deque<duckdb::Vector> names_;  // For each row, bytes that are equal if the keys are.
  absl::flat_hash_map<std::string_view, size_t> numbers_;
  std::vector<Group> groups_;
  std::vector<size_t> group_of_row_;
  LeftOut<Number> all_;
  Number magnitude_ = 0;       // The greatest of any rank or bound.
  std::optional<Number> bar_;  // Enough groups are known to reach it.
};

template <typename Ranks>
std::optional<Candidates> ReadLists(duckdb::ClientContext& context, Stage& stage, const Ranking& ranking) {
  if (stage.ReadAhead(kMostListedBytes) > kMostListedBytes) return std::nullopt;
  const Types& types = stage.plan().types;
  Standings<Ranks> standings(ranking, stage.plan().Cast<duckdb::LogicalAggregate>().groups.size() - kListColumns);
  std::deque<DataChunk> chunks;
  while (const std::optional<std::string> batch = stage.NextBatch()) {
    for (BatchReader reader(*batch); !reader.ended();) {
      DataChunk& chunk = chunks.emplace_back();
      chunk.Initialize(context, types);
      if (reader.Next(chunk) && !standings.Add(chunk)) return std::nullopt;
    }
  }
  std::optional<Candidates> candidates = standings.Judge();
  if (!candidates) return std::nullopt;
  BatchWriter writer(duckdb::BufferAllocator::Get(context), types);
  for (size_t next = 0; DataChunk& chunk : chunks) {
    duckdb::SelectionVector chosen(chunk.size());
    size_t count = 0;
    for (size_t row = 0; row < chunk.size(); ++row) {
      if (standings.IsOfCandidate(next++)) chosen.set_index(count++, row);
    }
    if (count == 0) continue;
    chunk.Slice(chosen, count);
    writer.Append(chunk);
  }
  candidates->rows = writer.Finish();
  return candidates;
}

// The test is named, since a reader of the plan may have no right to the values that have lost.
ExpressionPtr IsAmong(const Expression& key, const duckdb::value_set_t& values) {
  auto listed = duckdb::make_uniq<duckdb::BoundOperatorExpression>(ExpressionType::COMPARE_IN, LogicalType::BOOLEAN);
  listed->children.push_back(key.Copy());
  for (const Value& value : values)
    listed->children.push_back(duckdb::make_uniq<duckdb::BoundConstantExpression>(value));
  ExpressionPtr test = std::move(listed);
  if (std::ranges::any_of(values, &Value::IsNull)) {
    auto is_null =
        duckdb::make_uniq<duckdb::BoundOperatorExpression>(ExpressionType::OPERATOR_IS_NULL, LogicalType::BOOLEAN);
    is_null->children.push_back(key.Copy());
    test = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(ExpressionType::CONJUNCTION_OR, std::move(is_null),
                                                                 std::move(test));
  }
  test->SetAlias("is a candidate");
  return test;
}

// False if the values do not suit that. The plan would show the ends of a single range.
bool PushKeySet(const KeySource& source, const LogicalType& type, const duckdb::value_set_t& values) {
  if (!type.IsIntegral() || !embedded::SuitsKeySet(type)) return false;
  std::vector<int64_t> integers;
  for (const Value& value : values) integers.push_back(value.GetValue<int64_t>());
  std::ranges::sort(integers);
  const auto keys = std::make_shared<embedded::IntegerSet>();
  for (const int64_t integer : integers) keys->Add({integer, integer});
  if (keys->ranges.size() == 1) return false;
  source.scan->table_filters.PushFilter(source.scan->GetColumnIds()[source.column.column_index],
                                        embedded::KeySetFilter(keys, type));
  return true;
}

void PutFilterAbove(OperatorPtr& op, ExpressionPtr test) {
  auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(std::move(test));
  filter->SetEstimatedCardinality(op->estimated_cardinality);
  PutAbove(op, std::move(filter));
}

}  // namespace

std::optional<Ranking> FindRanking(std::span<duckdb::LogicalOperator* const> path) {
  auto& aggregate = path.back()->Cast<duckdb::LogicalAggregate>();
  const kernels::Shortlist shortlist = kernels::FindShortlist(path);
  Ranking ranking{.winners = shortlist.leaders, .nulls_first = shortlist.nulls_first};
  if (!shortlist.rank || shortlist.having || !shortlist.descends || ranking.winners == 0 ||
      ranking.winners > kMostWinners || !FindAggregate(*shortlist.rank, ranking) ||
      !AddsUp(aggregate.expressions[ranking.aggregate]->Cast<duckdb::BoundAggregateExpression>())) {
    return std::nullopt;
  }
  return ranking;
}

void SendLists(PartialAggregate& partial, pb::LeaderLists lists, ExpressionPtr rank) {
  for (int i = 0; i < kListColumns; ++i)
    partial.groups.push_back(duckdb::make_uniq<duckdb::BoundConstantExpression>(Value::BIGINT(0)));
  partial.group_stats.resize(partial.groups.size());
  partial.expressions.push_back(std::move(rank));
  partial.leader_lists = std::move(lists);
}

std::optional<Candidates> FindCandidates(duckdb::ClientContext& context, Stage& stage, const Ranking& ranking) {
  return (stage.plan().types.back() == LogicalType::DOUBLE ? ReadLists<Reals> : ReadLists<Integers>)(context, stage,
                                                                                                     ranking);
}

double KeepCandidates(duckdb::ClientContext& context, duckdb::LogicalAggregate& aggregate, const Candidates& candidates,
                      const Types& types) {
  OperatorPtr& child = aggregate.children[0];
  const auto values_of = [&](size_t group) { return EstimateGroups(context, *child, {aggregate.groups[group].get()}); };
  // An integer is tested far sooner than a text that follows from it.
  const size_t best = std::ranges::max(std::views::iota(size_t{0}, aggregate.groups.size()), {}, [&](size_t group) {
    constexpr double kMeritOfInteger = 16;
    return values_of(group) * (aggregate.groups[group]->return_type.IsIntegral() ? kMeritOfInteger : 1);
  });
  const Expression& key = *aggregate.groups[best];
  duckdb::value_set_t values;
  DataChunk chunk;
  chunk.Initialize(context, types);
  for (BatchReader reader(candidates.rows); reader.Next(chunk); chunk.Reset()) {
    for (size_t row = 0; row < chunk.size(); ++row) values.insert(chunk.GetValue(best, row));
  }
  if (values.empty()) values.emplace(key.return_type);
  const double share = std::min(static_cast<double>(values.size()) / values_of(best), 1.0);

  // A NULL may come from a join, so only the aggregate's own input can be tested for it.
  const bool has_null = std::ranges::any_of(values, &Value::IsNull);
  const std::vector<KeySource> sources = has_null ? std::vector<KeySource>() : FindKeySources(child, key);
  if (sources.size() != 1) {
    PutFilterAbove(child, IsAmong(key, values));
  } else if (!PushKeySet(sources[0], key.return_type, values)) {
    PutFilterAbove(*sources[0].filtered,
                   IsAmong(duckdb::BoundColumnRefExpression(key.return_type, sources[0].column), values));
  }
  return share;
}

}  // namespace varve::sql
