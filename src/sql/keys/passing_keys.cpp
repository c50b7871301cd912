#include "sql/keys/passing_keys.h"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/filter/in_filter.hpp>

#include <numeric>

#include "base/crypto.h"
#include "base/fallback.h"
#include "base/metrics.h"
#include "embedded/instance.h"
#include "embedded/integers.h"
#include "embedded/key_set_filter.h"
#include "embedded/order_key.h"
#include "pgtypes/object_reference.h"
#include "sql/logical/clock.h"
#include "sql/logical/column_replacement.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {
namespace {

using embedded::IntegerSet;
using Rows = std::vector<duckdb::sel_t>;

constexpr size_t kBytesPerEntry = 384;
constexpr uint64_t kMostFlags = 1 << 20;

bool IsList(const KeyLimit& limit) { return !limit.keys->listed.empty(); }

// The filters of one scan, over the columns that they need, as those are held.
class Filters {
 public:
  Filters(const KeyOrigin& origin, std::span<const KeyLimit> limits) : origin_(origin), limits_(limits) {
    positions_ = {origin.column};
    for (const KeyLimit& limit : limits) positions_.insert(limit.column);
    for (const auto& [column, filter] : origin.scan->table_filters.filters) positions_.insert(column);
    for (const ExpressionPtr& test : Above()) {
      for (const duckdb::ColumnBinding& column : ColumnsUsedBy(*test)) positions_.insert(PositionOf(column));
    }
  }

  // None if one is hidden.
  TableColumns Columns() const {
    TableColumns columns;
    for (const duckdb::idx_t position : positions_) {
      if (duckdb::IsVirtualColumn(position)) return {};
      columns.push_back(AsTableScan(*origin_.scan)->scan.columns(static_cast<int>(position)));
    }
    return columns;
  }

  // All that decides the keys, beside the rows.
  std::string Name(duckdb::ClientContext& connection) const {
    const auto zone = StatementState::Find(connection)->context.Setting(kTimeZoneSetting);
    std::string name = fmt::format("{} {:?}", Held(origin_.column), zone.value_or(""));
    const auto add = [&](char kind, size_t column, std::string_view part) {
      fmt::format_to(std::back_inserter(name), "{}{} {}:{}", kind, column, part.size(), part);
    };
    for (const duckdb::idx_t position : positions_) {
      add('t', 0, AsTableScan(*origin_.scan)->scan.columns(static_cast<int>(position)).type());
    }
    for (const KeyLimit& limit : limits_) add('k', Held(limit.column), limit.keys->name);
    for (const auto& [column, filter] : origin_.scan->table_filters.filters)
      add('f', Held(column), SerializeNode(*filter));
    for (const ExpressionPtr& test : Above()) add('e', 0, SerializeNode(*OverHeld(*test)));
    return name;
  }

  // In the order in which a scan would apply them.
  Expressions Tests() const {
    Expressions tests;
    for (const KeyLimit& limit : limits_ | std::views::filter(IsList))
      tests.push_back(duckdb::InFilter(limit.keys->listed).ToExpression(*Reference(limit.column)));
    for (const auto& [column, filter] : origin_.scan->table_filters.filters) {
      tests.push_back(filter->ToExpression(*Reference(column)));
    }
    for (const ExpressionPtr& test : Above()) tests.push_back(OverHeld(*test));
    return tests;
  }

  // Rows among which are all that pass, as a RowIndex numbers them. Empty if no index helps.
  std::optional<std::vector<uint32_t>> FindCandidates(const HeldRows& table) const {
    std::optional<std::vector<uint32_t>> rows;
    if (table.indexes.empty()) return rows;
    for (const auto& [column, filter] : origin_.scan->table_filters.filters) {
      const duckdb::LogicalType& type = origin_.scan->returned_types[column];
      if (rows || !embedded::SuitsKeySet(type)) continue;
      if (const auto values = embedded::IntegersPassing(*filter, type))
        rows = table.indexes[Held(column)].Find(*values);
    }
    for (const KeyLimit& limit : limits_) {
      if (!rows && !IsList(limit)) rows = table.indexes[Held(limit.column)].Find(limit.keys->keys);
    }
    return rows;
  }

  size_t Held(duckdb::idx_t position) const { return std::distance(positions_.begin(), positions_.find(position)); }

 private:
  std::span<const ExpressionPtr> Above() const {
    return origin_.filter != nullptr ? std::span(origin_.filter->expressions) : std::span<const ExpressionPtr>();
  }
  duckdb::idx_t PositionOf(duckdb::ColumnBinding column) const {
    return origin_.scan->GetColumnIds()[column.column_index].GetPrimaryIndex();
  }
  ExpressionPtr Reference(duckdb::idx_t position) const {
    return duckdb::make_uniq<duckdb::BoundReferenceExpression>(origin_.scan->returned_types[position], Held(position));
  }
  ExpressionPtr OverHeld(const duckdb::Expression& test) const {
    ExpressionPtr copy = test.Copy();
    ReplaceColumns(copy, [&](duckdb::ColumnBinding column) { return Reference(PositionOf(column)); });
    ForgetWording(*copy);
    return copy;
  }

  const KeyOrigin& origin_;
  const std::span<const KeyLimit> limits_;
  std::set<duckdb::idx_t> positions_;
};

// Calls `use` with each of the rows that has a key, and that key.
template <typename Use>
void ForEachKey(const duckdb::Vector& column, const Rows& rows, const Use& use) {
  embedded::WithIntegerType(column.GetType(), [&]<typename T>(T) {
    const auto* keys = reinterpret_cast<const T*>(duckdb::FlatVector::GetData(const_cast<duckdb::Vector&>(column)));
    const duckdb::ValidityMask& valid = duckdb::FlatVector::Validity(column);
    for (const duckdb::sel_t row : rows) {
      if (valid.RowIsValid(row)) use(row, static_cast<int64_t>(keys[row]));
    }
  });
}

// Tests keys by a flag each, if they lie close enough together.
class Members {
 public:
  explicit Members(const IntegerSet& set) : set_(set) {
    if (set.ranges.empty() || Offset(set.ranges.back().high) >= kMostFlags) return;
    flags_.resize(Offset(set.ranges.back().high) + 1);
    for (const auto [low, high] : set.ranges) std::fill_n(&flags_[Offset(low)], high - low + 1, 1);
  }

  bool Has(int64_t key) const {
    return flags_.empty() ? set_.Contains(key) : Offset(key) < flags_.size() && flags_[Offset(key)] != 0;
  }

 private:
  uint64_t Offset(int64_t key) const { return static_cast<uint64_t>(key) - static_cast<uint64_t>(set_.ranges[0].low); }

  const IntegerSet& set_;
  std::vector<uint8_t> flags_;
};

void KeepPassing(duckdb::ExpressionExecutor& test, const duckdb::DataChunk& chunk, Rows& rows) {
  duckdb::DataChunk left;
  left.InitializeEmpty(chunk.GetTypes());
  left.Reference(const_cast<duckdb::DataChunk&>(chunk));
  if (rows.size() < chunk.size()) left.Slice(duckdb::SelectionVector(rows.data()), rows.size());
  duckdb::SelectionVector passing(rows.size());
  Rows kept(test.SelectExpression(left, passing));
  for (size_t i = 0; i < kept.size(); ++i) kept[i] = rows[passing.get_index(i)];
  rows = std::move(kept);
}

std::shared_ptr<KeySet> SetOf(std::vector<int64_t> keys) {
  if (!std::ranges::is_sorted(keys)) std::ranges::stable_sort(keys);
  auto set = std::make_shared<KeySet>();
  const auto repeats = std::ranges::unique(keys);
  set->is_unique = repeats.empty();
  set->count = keys.size() - repeats.size();
  for (const int64_t key : std::span(keys).first(set->count)) set->keys.Add({key, key});
  set->keys.ranges.shrink_to_fit();
  const std::span ranges(set->keys.ranges);
  set->name = Sha256({reinterpret_cast<const char*>(ranges.data()), ranges.size_bytes()});
  return set;
}

// It lists nothing if the keys are too many.
std::shared_ptr<KeySet> ListOfKeys(std::span<const duckdb::Value> keys) {
  auto set = std::make_shared<KeySet>();
  if (keys.size() > kMostListedKeys) return set;
  std::map<std::string, const duckdb::Value*> ordered;
  for (const duckdb::Value& key : keys) ordered[embedded::OrderKey(key)] = &key;
  std::string bytes;
  for (const auto& [order_key, key] : ordered) {
    // A copy of a text would share its memory with the statement's.
    const bool is_text = key->type() == duckdb::LogicalType::VARCHAR;
    set->listed.push_back(is_text ? duckdb::Value(std::string(duckdb::StringValue::Get(*key))) : *key);
    bytes += fmt::format("{}:{}", order_key.size(), order_key);
  }
  set->count = ordered.size();
  set->name = Sha256(bytes);
  return set;
}

size_t BytesOf(const KeySet& set) {
  size_t bytes = std::span(set.keys.ranges).size_bytes() + std::span(set.listed).size_bytes();
  for (const duckdb::Value& key : set.listed)
    bytes += key.type() == duckdb::LogicalType::VARCHAR ? duckdb::StringValue::Get(key).size() : 0;
  return bytes;
}

bool MayVary(const ExpressionPtr& test) {
  return ReadsClock(*test) || HasPart(*test, [](const duckdb::Expression& part) {
           return !part.IsConsistent() || pgtypes::HasObjectReference(part.return_type);
         });
}

}  // namespace

bool SuitsKeyList(const duckdb::LogicalType& type) {
  return type == duckdb::LogicalType::UUID ||
         (type == duckdb::LogicalType::VARCHAR && duckdb::StringType::GetCollation(type).empty());
}

std::shared_ptr<const KeySet> PassingKeys(duckdb::ClientContext& connection, SmallTables& held, const KeyOrigin& origin,
                                          std::span<const KeyLimit> limits) {
  static metrics::Counter reused("key_sets_reused_total", "Sets of a small table's keys that were found kept");
  static metrics::Counter indexed("key_sets_indexed_total", "Sets of a table's keys that were found by an index");
  const Filters filters(origin, limits);
  const std::shared_ptr<const HeldRows> table =
      held.Hold(connection, origin.table(), filters.Columns(), /*needs_chunks=*/true);
  if (!table) return nullptr;
  const std::string name = table->content + filters.Name(connection);
  if (auto kept = held.key_sets().Find(name)) {
    reused.Add();
    return kept;
  }

  const Expressions tests = filters.Tests();
  if (std::ranges::any_of(tests, MayVary)) return nullptr;
  std::vector<Members> members;
  for (const KeyLimit& limit : limits) members.emplace_back(limit.keys->keys);
  const bool is_list = SuitsKeyList(origin.scan->returned_types[origin.column]);
  std::vector<int64_t> keys;
  std::vector<duckdb::Value> listed;
  try {
    std::deque<duckdb::ExpressionExecutor> executors;
    for (const ExpressionPtr& test : tests) executors.emplace_back(connection, *test);
    const std::optional<std::vector<uint32_t>> candidates = filters.FindCandidates(*table);
    if (candidates) indexed.Add();
    size_t next = 0;
    for (Rows rows; const auto [number, chunk] : std::views::enumerate(table->chunks)) {
      rows.resize(candidates ? 0 : chunk.size());
      std::iota(rows.begin(), rows.end(), 0);
      for (; candidates && next < candidates->size() && (*candidates)[next] / STANDARD_VECTOR_SIZE == number; ++next)
        rows.push_back((*candidates)[next] % STANDARD_VECTOR_SIZE);
      if (rows.empty()) continue;
      for (const auto& [limit, allowed] : std::views::zip(limits, members)) {
        if (IsList(limit)) continue;
        size_t count = 0;
        ForEachKey(chunk.data[filters.Held(limit.column)], rows, [&](duckdb::sel_t row, int64_t key) {
          rows[count] = row;
          count += allowed.Has(key);
        });
        rows.resize(count);
      }
      for (duckdb::ExpressionExecutor& test : executors) {
        if (!rows.empty()) KeepPassing(test, chunk, rows);
      }
      const duckdb::Vector& column = chunk.data[filters.Held(origin.column)];
      if (!is_list) ForEachKey(column, rows, [&](duckdb::sel_t, int64_t key) { keys.push_back(key); });
      for (size_t i = 0; is_list && i < rows.size() && listed.size() <= kMostListedKeys; ++i) {
        if (!duckdb::FlatVector::IsNull(column, rows[i])) listed.push_back(column.GetValue(rows[i]));
      }
      StatementState::Find(connection)->context.cancel->ThrowIfCanceled();
    }
  } catch (const duckdb::Exception&) {
    NoteFallback("finding the keys that pass", embedded::CurrentDuckDbError(), Expected::kFaultsAndRefusals);
    return nullptr;  // The join stays, and fails if it comes to that row.
  }
  const memory::WorkingFor shared(memory::kNobody);
  std::shared_ptr<const KeySet> set = is_list ? ListOfKeys(listed) : SetOf(std::move(keys));
  held.key_sets().Insert(name, set, kBytesPerEntry + 2 * name.size() + BytesOf(*set));
  return set;
}

}  // namespace varve::sql
