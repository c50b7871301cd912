#include "exec/kernels/terms/vocabulary.h"

#include <numeric>

#include "base/time.h"
#include "exec/kernels/batches/values.h"
#include "sql/aggregates/aggregate_export.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;
using sql::kernels::Slot;

// Numbering a whole column is begun once queries have wanted one part in so many of it.
constexpr size_t kEntriesPerWantedRow = 4;
constexpr size_t kBytesPerEntry = 256;
// Old values stay in a vocabulary, so one that has grown too large may fit if it starts anew.
constexpr Duration kPauseAfterOvergrowing = 10min;
constexpr uint32_t kFewestJoinedRows = 1 << 12;
constexpr uint32_t kMostJoinedRows = 1 << 21;
// A set that is sent must have its numbers decoded and sorted again, which only a very sparse column repays.
constexpr uint32_t kMostValuesSentAsTheyAre = 1 << 26;

std::atomic<uint64_t> last_serial = 0;

}  // namespace

Vocabulary::Vocabulary(duckdb::LogicalType type, size_t most_bytes, Cache& cache, std::function<void()> on_growth)
    : type_(std::move(type)),
      most_bytes_(most_bytes),
      cache_(cache),
      on_growth_(std::move(on_growth)),
      serial_(++last_serial) {
  const Integers integer{Repeated<0>(), Repeated<1>()};
  duckdb::Vector vector((duckdb::Value(type_)));
  Buffer number;
  values_.Assign(FitsIntegers(type_) ? Keys{.integers = &integer} : Keys{.vector = &vector}, 1, number.get());
  size_ = 1;
}

void Vocabulary::Number(const Keys& keys, size_t count, int64_t* numbers) {
  {
    const std::shared_lock lock(mutex_);
    values_.Find(keys, count, numbers);
  }
  Buffer room;
  if (const int64_t* nulls = keys.integers != nullptr ? keys.integers->nulls : NullsOf(*keys.vector, count, room)) {
    static_assert(kNumberOfNull == 0);
    simd::Apply(simd::Operation::kAndNot, numbers, nulls, count, numbers);
  }
  if (simd::FindBounds(numbers, count).min >= 0) return;
  const memory::WorkingFor all(memory::kNobody);
  std::unique_lock lock(mutex_);
  values_.Assign(keys, count, numbers);
  size_ = values_.size();
  if (values_.bytes() == bytes_) return;
  bytes_ = values_.bytes();
  lock.unlock();
  on_growth_();
}

std::shared_ptr<const ColumnNumbers> Vocabulary::NumbersOf(const Column& column, std::string name,
                                                           const columns::UnitPart& part, size_t wanted) {
  // A constant needs no numbers.
  if (column.has_codes() && column.max_code == 0) return nullptr;
  const bool by_entry = column.encoding == columns::Encoding::kDictionary;
  const uint32_t count = by_entry ? column.strings.count : part.group_rows;
  name +=
      by_entry ? fmt::format(" {} entries in {}", count, serial_) : fmt::format(" order {} in {}", part.order, serial_);
  std::shared_ptr<const ColumnNumbers> known = cache_.Find(name);
  if (known && !known->numbers.empty()) return known;
  if (known) wanted += known->rows_missed.fetch_add(wanted);
  const bool repays = wanted * kEntriesPerWantedRow >= count && (by_entry || part.is_whole);
  if (known && !repays) return nullptr;

  const memory::WorkingFor all(memory::kNobody);
  const auto made = std::make_shared<ColumnNumbers>();
  made->rows_missed = wanted;
  const Column entries{.encoding = columns::Encoding::kPlain, .rows = count, .strings = column.strings};
  if (repays) made->numbers.resize(count + simd::kPadding);
  Buffer rows, numbers;
  IntegerRoom room;
  VectorRoom vector;
  for (size_t first = 0; repays && first < count; first += kBatchRows) {
    const size_t size = std::min(kBatchRows, count - first);
    simd::Scale(Counting(), 1, static_cast<int64_t>(first), size, rows.get());
    const Integers chosen{.values = rows.get(), .ascends = true};
    if (FitsIntegers(type_)) {
      const Integers values = ReadIntegers(column, chosen, size, room);
      Number({.integers = &values}, size, numbers.get());
    } else {
      const Keys values{.vector = &vector.Fresh(type_)};
      ReadVector(by_entry ? entries : column, chosen, size, room, *values.vector);
      Number(values, size, numbers.get());
    }
    std::copy_n(numbers.get(), size, &made->numbers[first]);
  }
  cache_.Insert(name, made, std::span(made->numbers).size_bytes() + kBytesPerEntry);
  return repays ? made : nullptr;
}

void Vocabulary::Decode(const int64_t* numbers, size_t count, duckdb::Vector& out) const {
  const std::shared_lock lock(mutex_);
  values_.Decode(numbers, count, out);
}

struct Vocabularies::Entry {
  std::shared_ptr<Vocabulary> vocabulary;  // Null once it is overgrown.
  Instant since;
};

Vocabularies::Vocabularies(size_t capacity_bytes) : numbers_(capacity_bytes / 2), entries_(capacity_bytes / 2) {}

std::shared_ptr<Vocabulary> Vocabularies::Of(const sql::kernels::Relation& table, uint32_t position) {
  const memory::WorkingFor all(memory::kNobody);
  const catalog::pb::Column& column = table.columns[position];
  const std::string name =
      fmt::format("{} {} {}", sql::AsTableScan(*table.scan)->scan.table_id(), column.id(), column.type());
  const std::lock_guard lock(mutex_);
  std::shared_ptr<const Entry> entry = entries_.Find(name);
  if (entry && entry->vocabulary && entry->vocabulary->is_overgrown()) {
    entry = std::make_shared<Entry>(nullptr, Now());
  } else if (!entry || (!entry->vocabulary && Now() - entry->since > kPauseAfterOvergrowing)) {
    const size_t most_bytes = entries_.capacity_bytes() / 2;
    const auto recount = [this, name] {
      const std::lock_guard recounting(mutex_);
      if (const std::shared_ptr<const Entry> kept = entries_.Find(name)) Keep(name, kept);
    };
    entry = std::make_shared<Entry>(std::make_shared<Vocabulary>(table.types[position], most_bytes, numbers_, recount));
  }
  Keep(name, entry);
  return entry->vocabulary;
}

void Vocabularies::Keep(const std::string& name, const std::shared_ptr<const Entry>& entry) {
  // One that is overgrown must stay long enough to be found so.
  const size_t bytes = entry->vocabulary ? std::min(entry->vocabulary->bytes(), entries_.capacity_bytes() * 3 / 4) : 0;
  entries_.Insert(name, entry, kBytesPerEntry + bytes);
}

Numberings Vocabularies::For(const sql::kernels::Pipeline& pipeline, const sql::pb::FragmentPlan& plan,
                             const JoinSides& sides) {
  Numberings numberings;
  const auto consider = [&](const sql::ExpressionPtr& key) {
    if (!sql::kernels::IsSlot(*key) || Slot::Of(*key).column == Slot::kMark) return;
    const Slot slot = Slot::Of(*key);
    const sql::kernels::Relation& table = pipeline.relations[slot.relation];
    const uint32_t rows = slot.relation != 0 ? sides[slot.relation]->table().rows : 0;
    const bool suits = slot.relation == 0
                           ? std::ranges::contains(plan.repeating_columns(), table.columns[slot.column].id())
                           : table.scan != nullptr && !FitsIntegers(key->return_type) && rows >= kFewestJoinedRows &&
                                 rows <= kMostJoinedRows;
    if (suits) numberings[slot.index()] = Of(table, slot.column);
  };
  std::ranges::for_each(pipeline.outputs, consider);
  for (const sql::ExpressionPtr& call : pipeline.aggregates) {
    const auto& aggregate = call->Cast<duckdb::BoundAggregateExpression>();
    const sql::Exported* exported = sql::Exported::Of(aggregate);
    if (exported == nullptr || !exported->how.has_distinct_values()) continue;
    const uint32_t domain = exported->how.distinct_values().size();
    if (domain == 0 || domain > kMostValuesSentAsTheyAre || plan.has_whole_scan()) consider(aggregate.children[0]);
  }
  return numberings;
}

}  // namespace varve::exec::kernels
