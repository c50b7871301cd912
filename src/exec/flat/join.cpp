// A hash join whose table holds only row numbers, sorted by the hash's low bits. Loops without branches list the pairs
// whose hashes agree, and DuckDB then tests the conditions on those, so any types compare as they do in its own join.

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/execution/operator/join/physical_join.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "exec/flat/held_rows.h"
#include "exec/flat/operators.h"
#include "sql/logical/join_sides.h"

namespace varve::exec::flat {
namespace {

using duckdb::DataChunk;
using duckdb::JoinType;
using duckdb::OperatorResultType;
using duckdb::Vector;

constexpr size_t kChunkRows = STANDARD_VECTOR_SIZE;
// An entry, up to four buckets, and the hash while the table is built.
constexpr size_t kTableBytesPerRow = 36;
using RowList = std::array<uint32_t, kChunkRows + 1>;

struct Side {
  explicit Side(const sql::Types& types) : columns(types) {}

  struct Key {
    size_t column = 0;
    bool matches_null = false;
  };
  Columns columns;
  std::vector<Key> keys;
  std::vector<size_t> compared;  // For each condition.
  std::vector<size_t> shown;
};

// Hashes the keys of `count` rows, and lists the rows that can have a partner.
size_t HashKeys(const Side& side, const auto& column_at, size_t count, Vector& hashes, uint32_t* rows) {
  std::iota(rows, rows + count, 0);
  size_t listed = count;
  for (const Side::Key& key : side.keys) {
    Vector values = column_at(key.column);
    if (&key == &side.keys.front()) {
      duckdb::VectorOperations::Hash(values, hashes, count);
    } else {
      duckdb::VectorOperations::CombineHash(hashes, values, count);
    }
    duckdb::UnifiedVectorFormat format;
    values.ToUnifiedFormat(count, format);
    if (key.matches_null || format.validity.AllValid()) continue;
    const auto is_null = [&](uint32_t row) { return !format.validity.RowIsValid(format.sel->get_index(row)); };
    listed = std::remove_if(rows, rows + listed, is_null) - rows;
  }
  hashes.Flatten(count);
  return listed;
}

struct Table : HeldRows {
  struct Entry {
    uint32_t tag;  // The hash's high bits.
    uint32_t row;
  };

  using HeldRows::HeldRows;

  void Build(const Side& side) {
    const uint64_t buckets = std::bit_ceil(uint64_t{2} * size());
    mask = buckets - 1;
    starts.assign(buckets + 2, 0);
    std::vector<uint32_t> row_buckets(size());
    std::vector<Entry> unsorted(size());
    size_t count = 0;
    RowList rows;
    for (size_t first = 0; first < size(); first += kChunkRows) {
      const size_t end = std::min<size_t>(first + kChunkRows, size());
      Vector hashes(duckdb::LogicalType::HASH);
      const auto column_at = [&](size_t position) { return Vector(column(position), first, end); };
      const size_t listed = HashKeys(side, column_at, end - first, hashes, rows.data());
      const auto* values = duckdb::FlatVector::GetData<uint64_t>(hashes);
      for (const uint32_t row : std::span(rows).first(listed)) {
        row_buckets[count] = values[row] & mask;
        unsorted[count++] = {static_cast<uint32_t>(values[row] >> 32), static_cast<uint32_t>(first + row)};
      }
    }
    for (size_t i = 0; i < count; ++i) ++starts[row_buckets[i] + 2];
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    entries.resize(count);
    for (size_t i = 0; i < count; ++i) entries[starts[row_buckets[i] + 1]++] = unsorted[i];
  }

  uint64_t mask = 0;
  std::vector<uint32_t> starts;  // Of each bucket's entries.
  std::vector<Entry> entries;
  std::vector<uint8_t> matched;  // For each row, if the join gives rows of this side at the end.
};

// The search for the partners of one chunk.
class Search : public duckdb::CachingOperatorState {
 public:
  Search(duckdb::ClientContext& context, const Side& side, const duckdb::Expression& test, const sql::Types& compared)
      : values(context, side.columns), test_(context, test) {
    compared_.InitializeEmpty(compared);
  }

  void Start(const Side& side, const Table& table, DataChunk& input) {
    DataChunk& columns = values.Execute(input);
    const auto column_at = [&](size_t position) { return Vector(columns.data[position]); };
    Vector hashes(duckdb::LogicalType::HASH, duckdb::data_ptr_cast(hashes_.data()));
    const size_t listed = HashKeys(side, column_at, input.size(), hashes, left.data());
    const auto* hash_of = duckdb::FlatVector::GetData<uint64_t>(hashes);
    const uint32_t* starts = table.starts.data();
    const uint64_t mask = table.mask;
    // In two passes, so that no look-up waits for the one before it.
    for (size_t i = 0; i < listed; ++i) {
      const uint64_t hash = hash_of[left[i]];
      seekers_[i] = {left[i], static_cast<uint32_t>(hash >> 32), starts[hash & mask], starts[(hash & mask) + 1]};
    }
    size_t count = 0;
    for (const Seeker seeker : std::span(seekers_).first(listed)) {
      __builtin_prefetch(table.entries.data() + seeker.next);
      seekers_[count] = seeker;
      count += seeker.next < seeker.end;
    }
    seeking_ = count;
    matched.fill(false);
    started = true;
  }

  bool has_more() const { return seeking_ > 0; }

  // Lists further partners in `left` and `right`, perhaps none.
  size_t NextPairs(const Side& left_side, const Side& right_side, Table& table) {
    const size_t candidates = ListCandidates(table);
    if (candidates == 0) return 0;
    const size_t conditions = left_side.compared.size();
    for (size_t i = 0; i < conditions; ++i) {
      Show(values.result().data[left_side.compared[i]], left.data(), candidates, compared_.data[i]);
      Show(table.column(right_side.compared[i]), right.data(), candidates, compared_.data[conditions + i]);
    }
    compared_.SetCardinality(candidates);
    const size_t count = test_.SelectExpression(compared_, passed_);
    if (count == candidates) return count;
    for (size_t i = 0; i < count; ++i) {
      left[i] = left[passed_[i]];
      right[i] = right[passed_[i]];
    }
    return count;
  }

  void StopMatched() {
    const auto is_matched = [&](const Seeker& seeker) { return matched[seeker.row]; };
    seeking_ = std::remove_if(seekers_.begin(), seekers_.begin() + seeking_, is_matched) - seekers_.begin();
  }

  ColumnsExecutor values;
  bool started = false;
  RowList left;
  RowList right;
  std::array<bool, kChunkRows> matched;

 private:
  struct Seeker {
    uint32_t row;
    uint32_t tag;
    uint32_t next;
    uint32_t end;
  };

  // In rounds, in each of which every row looks at one entry.
  size_t ListCandidates(const Table& table) {
    const Table::Entry* entries = table.entries.data();
    size_t count = 0;
    while (seeking_ > 0 && count + seeking_ <= kChunkRows) {
      size_t kept = 0;
      for (Seeker seeker : std::span(seekers_).first(seeking_)) {
        const Table::Entry entry = entries[seeker.next++];
        left[count] = seeker.row;
        right[count] = entry.row;
        count += entry.tag == seeker.tag;
        seekers_[kept] = seeker;
        kept += seeker.next < seeker.end;
      }
      seeking_ = kept;
    }
    return count;
  }

  std::array<uint64_t, kChunkRows> hashes_;
  std::array<Seeker, kChunkRows + 1> seekers_;
  size_t seeking_ = 0;
  duckdb::ExpressionExecutor test_;
  DataChunk compared_;
  duckdb::SelectionVector passed_{kChunkRows};
};

struct LateRows : duckdb::GlobalSourceState {
  uint32_t next = 0;
  RowList rows;
};

class Join : public duckdb::PhysicalJoin {
 public:
  Join(duckdb::PhysicalPlan& plan, duckdb::LogicalComparisonJoin& join, PhysicalOperator& left, PhysicalOperator& right)
      : PhysicalJoin(plan, join, duckdb::PhysicalOperatorType::EXTENSION, join.join_type, join.estimated_cardinality),
        left_(left.types),
        right_(right.types),
        only_equalities_(std::ranges::all_of(join.conditions, sql::IsEquality)) {
    children.push_back(left);
    children.push_back(right);
    if (!tests_right()) left_.shown = Positions(join.left_projection_map, left.types.size());
    if (!tests_left()) right_.shown = Positions(join.right_projection_map, right.types.size());

    const size_t count = join.conditions.size();
    compared_types_.resize(2 * count);
    const auto compare = [&](Side& side, const duckdb::Expression& value, size_t position) {
      const duckdb::JoinCondition& condition = join.conditions[position % count];
      side.compared.push_back(side.columns.Add(value));
      if (sql::IsEquality(condition)) side.keys.push_back({side.compared.back(), sql::ComparesNulls(condition)});
      compared_types_[position] = value.return_type;
      return duckdb::make_uniq<duckdb::BoundReferenceExpression>(value.return_type, position);
    };
    for (size_t i = 0; i < count; ++i) {
      const duckdb::JoinCondition& condition = join.conditions[i];
      sql::ExpressionPtr test = duckdb::make_uniq<duckdb::BoundComparisonExpression>(
          condition.comparison, compare(left_, *condition.left, i), compare(right_, *condition.right, count + i));
      test_ = i == 0 ? std::move(test)
                     : duckdb::make_uniq_base<duckdb::Expression, duckdb::BoundConjunctionExpression>(
                           duckdb::ExpressionType::CONJUNCTION_AND, std::move(test_), std::move(test));
    }
  }

  std::string GetName() const override { return "FLAT_JOIN"; }
  bool IsSink() const override { return true; }
  bool IsSource() const override { return duckdb::PropagatesBuildSide(join_type); }

  duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(duckdb::ClientContext& context) const override {
    return duckdb::make_uniq<Table>(context, right_.columns, kTableBytesPerRow);
  }
  duckdb::SinkResultType Sink(duckdb::ExecutionContext&, DataChunk& chunk,
                              duckdb::OperatorSinkInput& input) const override {
    input.global_state.Cast<Table>().Append(chunk);
    return duckdb::SinkResultType::NEED_MORE_INPUT;
  }
  duckdb::SinkFinalizeType Finalize(duckdb::Pipeline&, duckdb::Event&, duckdb::ClientContext&,
                                    duckdb::OperatorSinkFinalizeInput& input) const override {
    auto& table = input.global_state.Cast<Table>();
    table.Build(right_);
    if (IsSource()) table.matched.resize(table.size());
    return duckdb::SinkFinalizeType::READY;
  }

  duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(duckdb::ExecutionContext& context) const override {
    return duckdb::make_uniq<Search>(context.client, left_, *test_, compared_types_);
  }

  OperatorResultType ExecuteInternal(duckdb::ExecutionContext& context, DataChunk& input, DataChunk& out,
                                     duckdb::GlobalOperatorState&, duckdb::OperatorState& state) const override {
    auto& table = sink_state->Cast<Table>();
    auto& search = state.Cast<Search>();
    const bool shows_left_alone = tests_left() || duckdb::IsLeftOuterJoin(join_type);
    if (!search.started) search.Start(left_, table, input);
    while (search.has_more()) {
      if (context.client.interrupted) throw duckdb::InterruptException();
      const size_t count = search.NextPairs(left_, right_, table);
      NoteMatches(search, table, count);
      if (count == 0 || tests_left() || tests_right()) continue;
      ShowRows(&input, search.left.data(), search.right.data(), count, out);
      search.started = search.has_more() || shows_left_alone;
      return search.started ? OperatorResultType::HAVE_MORE_OUTPUT : OperatorResultType::NEED_MORE_INPUT;
    }
    search.started = false;
    if (!shows_left_alone) return OperatorResultType::NEED_MORE_INPUT;
    size_t count = 0;
    for (size_t row = 0; row < input.size(); ++row) {
      search.left[count] = row;
      count += search.matched[row] == (join_type == JoinType::SEMI);
    }
    ShowRows(&input, search.left.data(), nullptr, count, out);
    return OperatorResultType::NEED_MORE_INPUT;
  }

  duckdb::unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(duckdb::ClientContext&) const override {
    return duckdb::make_uniq<LateRows>();
  }
  duckdb::SourceResultType GetData(duckdb::ExecutionContext&, DataChunk& out,
                                   duckdb::OperatorSourceInput& input) const override {
    const auto& table = sink_state->Cast<Table>();
    auto& late = input.global_state.Cast<LateRows>();
    size_t count = 0;
    for (; late.next < table.size() && count < kChunkRows; ++late.next) {
      late.rows[count] = late.next;
      count += (table.matched[late.next] != 0) == (join_type == JoinType::RIGHT_SEMI);
    }
    ShowRows(nullptr, nullptr, late.rows.data(), count, out);
    return count == 0 ? duckdb::SourceResultType::FINISHED : duckdb::SourceResultType::HAVE_MORE_OUTPUT;
  }

 private:
  static std::vector<size_t> Positions(const duckdb::vector<duckdb::idx_t>& projection_map, size_t columns) {
    if (!projection_map.empty()) return {projection_map.begin(), projection_map.end()};
    return std::views::iota(size_t{0}, columns) | std::ranges::to<std::vector>();
  }

  bool tests_left() const { return join_type == JoinType::SEMI || join_type == JoinType::ANTI; }
  bool tests_right() const { return join_type == JoinType::RIGHT_SEMI || join_type == JoinType::RIGHT_ANTI; }

  void NoteMatches(Search& search, Table& table, size_t count) const {
    if (tests_right()) {
      // A row that finds a partner matched already comes after another with its keys, which matches all the rest.
      for (size_t i = 0; i < count; ++i)
        search.matched[search.left[i]] |= std::exchange(table.matched[search.right[i]], 1);
      if (only_equalities_) search.StopMatched();
      return;
    }
    if (join_type == JoinType::INNER) return;
    for (size_t i = 0; i < count; ++i) search.matched[search.left[i]] = true;
    if (tests_left()) search.StopMatched();
    if (!IsSource()) return;
    for (size_t i = 0; i < count; ++i) table.matched[search.right[i]] = 1;
  }

  // A side without rows is NULL.
  void ShowRows(DataChunk* input, uint32_t* left, uint32_t* right, size_t count, DataChunk& out) const {
    if (count == 0) return;
    auto column = out.data.begin();
    const auto show_null = [&] { column->Reference(duckdb::Value(column->GetType())); };
    for (const size_t position : left_.shown) {
      input ? Show(input->data[position], left, count, *column) : show_null();
      ++column;
    }
    for (const size_t position : right_.shown) {
      right ? Show(sink_state->Cast<Table>().column(position), right, count, *column) : show_null();
      ++column;
    }
    out.SetCardinality(count);
  }

  Side left_;
  Side right_;
  const bool only_equalities_;
  sql::ExpressionPtr test_;
  sql::Types compared_types_;
};

}  // namespace

bool CanJoin(duckdb::LogicalOperator& op) {
  const auto& join = op.Cast<duckdb::LogicalComparisonJoin>();
  const auto is_plain = [](const duckdb::JoinCondition& condition) {
    const duckdb::LogicalType& type = condition.left->return_type;
    return type == condition.right->return_type && !type.IsNested() && !condition.left->IsVolatile() &&
           !condition.right->IsVolatile();
  };
  return join.join_type != JoinType::MARK && join.join_type != JoinType::SINGLE && !join.predicate &&
         CanHold(join.types) && std::ranges::any_of(join.conditions, sql::IsEquality) &&
         std::ranges::all_of(join.conditions, is_plain);
}

duckdb::PhysicalOperator& PlanJoin(duckdb::PhysicalPlanGenerator& planner, duckdb::LogicalOperator& join) {
  duckdb::PhysicalOperator& left = planner.CreatePlan(*join.children[0]);
  duckdb::PhysicalOperator& right = planner.CreatePlan(*join.children[1]);
  return planner.Make<Join>(join.Cast<duckdb::LogicalComparisonJoin>(), left, right);
}

}  // namespace varve::exec::flat
