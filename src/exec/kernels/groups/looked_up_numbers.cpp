#include "exec/kernels/groups/looked_up_numbers.h"

#include <bit>
#include <ranges>
#include <utility>

#include "base/packed_bits.h"
#include "exec/kernels/batches/kept.h"
#include "sql/content_names.h"

namespace varve::exec::kernels {

struct LookedUpNumbers::Arrays {
  size_t bytes() const { return numbers.size() + rows.size() * sizeof(int32_t); }

  int64_t first_key = 0;
  int64_t keys = 0;
  uint8_t width = 0;
  std::vector<uint8_t> numbers;  // Of that many bytes: by key, and then for any other key.
  std::vector<int32_t> rows;     // By number.
};

namespace {

using sql::kernels::Relation;
using sql::kernels::Slot;

// More take long to number again after each change, so only a scan of more rows than keys does that.
constexpr uint64_t kAlwaysNumberedKeys = 1 << 18;
constexpr uint64_t kMostKeys = 1 << 22;

// The relations on the way to `last`, from the first on. Empty if a query's filters could change what a row finds.
std::vector<uint32_t> ChainTo(const Scan& scan, uint32_t last) {
  const Relation& relation = scan.pipeline.relations[last];
  const IndexedTable& table = scan.sides[last]->table();
  // A row whose partner fails the filters of an inner join is gone.
  const bool ignores_filters = relation.join == duckdb::JoinType::INNER || relation.steps.empty();
  if (relation.needs_more_than_keys()) return {};
  if (table.derived == nullptr || !table.index->is_unique() || relation.probe_keys.size() != 1 || !ignores_filters)
    return {};
  const duckdb::Expression& key = *relation.probe_keys[0];
  const bool goes_on =
      sql::kernels::IsSlot(key) && Slot::Of(key).relation != scan.relation && Slot::Of(key).column != Slot::kMark;
  std::vector<uint32_t> chain = goes_on ? ChainTo(scan, Slot::Of(key).relation) : std::vector<uint32_t>();
  if (!chain.empty() || (table.index->is_dense() && table.index->span() <= kMostKeys)) chain.push_back(last);
  return chain;
}

// Follows a chain for a batch of its first keys.
class Walk {
 public:
  Walk(const Scan& scan, std::span<const uint32_t> chain) : scan_(scan), chain_(chain) {}

  Integers LastRows(const Integers& first_keys, size_t count) {
    Integers rows = Find(chain_.front(), {.integers = &first_keys}, count);
    for (const uint32_t relation : chain_.subspan(1))
      rows = Find(relation, Read(Slot::Of(*scan_.pipeline.relations[relation].probe_keys[0]), rows, count), count);
    return rows;
  }

  Keys Read(Slot slot, const Integers& rows, size_t count) {
    const duckdb::LogicalType& type = scan_.pipeline.relations[slot.relation].types[slot.column];
    if (FitsIntegers(type)) return {.integers = &(values_ = ReadIntegers(scan_.ColumnAt(slot), rows, count, read_))};
    duckdb::Vector& vector = vector_.Fresh(type);
    ReadVector(scan_.ColumnAt(slot), rows, count, read_, vector);
    return {.vector = &vector};
  }

 private:
  Integers Find(uint32_t relation, const Keys& keys, size_t count) {
    const KeyIndex& index = *scan_.sides[relation]->table().index;
    index.Find({&keys, 1}, count, scratch_, found_.get());
    int64_t* rows = rows_.values.get();
    int64_t* nulls = rows_.nulls.get();
    for (const auto [i, row] : std::views::enumerate(std::span(found_.get(), count))) {
      nulls[i] = row < 0 || (index.present() && !index.present()->Has(row)) ? 1 : 0;
      rows[i] = std::max<int64_t>(row, 0);
    }
    return {rows, nulls};
  }

  const Scan& scan_;
  const std::span<const uint32_t> chain_;
  Integers values_;
  IntegerRoom rows_, read_;
  VectorRoom vector_;
  Buffer found_, scratch_;
};

LookedUpNumbers::Arrays MakeArrays(const Scan& scan, std::span<const uint32_t> chain, Slot slot) {
  const KeyIndex& index = *scan.sides[chain.front()]->table().index;
  LookedUpNumbers::Arrays arrays{index.first_key(), static_cast<int64_t>(index.span())};
  std::vector<int32_t> by_key(arrays.keys + 1, LookedUpNumbers::kNumberOfNull);
  arrays.rows.push_back(0);
  Walk walk(scan, chain);
  ValueIds values;
  std::vector<int32_t> numbers;  // By ID.
  Buffer keys, ids, room;
  for (int64_t first = 0; first < arrays.keys; first += kBatchRows) {
    const size_t count = std::min<size_t>(kBatchRows, arrays.keys - first);
    simd::Scale(Counting(), 1, arrays.first_key + first, count, keys.get());
    const Integers rows = walk.LastRows({keys.get()}, count);
    values.Assign(walk.Read(slot, rows, count), count, ids.get());
    const int64_t* nulls = ReadNulls(scan.ColumnAt(slot), rows, count, room);
    numbers.resize(values.size());
    for (size_t i = 0; i < count; ++i) {
      if (nulls[i] != 0) continue;
      int32_t& number = numbers[ids.get()[i]];
      if (number == LookedUpNumbers::kNumberOfNull) {
        number = static_cast<int32_t>(arrays.rows.size());
        arrays.rows.push_back(static_cast<int32_t>(rows.values[i]));
      }
      by_key[first + i] = number;
    }
  }
  arrays.width = arrays.rows.size() <= UINT8_MAX ? 1 : arrays.rows.size() <= UINT16_MAX ? 2 : 4;
  arrays.numbers.resize(by_key.size() * arrays.width + columns::kSlackBytes);
  WithUnsigned(arrays.width,
               [&]<typename Code>(Code) { std::ranges::copy(by_key, reinterpret_cast<Code*>(arrays.numbers.data())); });
  return arrays;
}

}  // namespace

std::unique_ptr<LookedUpNumbers> LookedUpNumbers::For(Terms& terms, Slot slot) {
  const Scan& scan = terms.scan();
  if (slot.relation == scan.relation || slot.column == Slot::kMark) return nullptr;
  const std::vector<uint32_t> chain = ChainTo(scan, slot.relation);
  if (chain.empty()) return nullptr;
  const auto key_of = [&](uint32_t relation) -> auto& { return *scan.pipeline.relations[relation].probe_keys[0]; };
  std::string name = "numbers";
  const auto describe = [&](Slot read) {
    name += " of " + sql::ContentName(scan.pipeline.relations[read.relation].columns[read.column]) +
            scan.sides[read.relation]->table().name;
  };
  for (const uint32_t relation : chain | std::views::drop(1)) describe(Slot::Of(key_of(relation)));
  describe(slot);
  const IndexedTable& table = scan.sides[slot.relation]->table();
  const uint64_t keys = scan.sides[chain.front()]->table().index->span();
  const duckdb::LogicalGet* driving = scan.pipeline.relations[scan.relation].scan;
  const bool repays = keys <= kAlwaysNumberedKeys || (driving != nullptr && keys <= driving->estimated_cardinality);
  auto arrays = IfRoom([&] {
    if (!repays) return table.derived->Find<Arrays>(name);
    table.derived->RequireRoom(2 * sizeof(int32_t) * keys);
    return table.derived->Get(name, *table.cancel, [&] { return MakeArrays(scan, chain, slot); });
  });
  return arrays ? std::make_unique<LookedUpNumbers>(terms.Get(key_of(chain.front())), std::move(arrays)) : nullptr;
}

Integers LookedUpNumbers::Get(const Batch& batch) {
  const Integers& keys = *key_.AsIntegers(batch);
  const auto& [first_key, size, width, numbers, rows] = *arrays_;
  int64_t* out = numbers_.get();
  if (keys.min >= first_key && std::cmp_less(static_cast<uint64_t>(keys.max) - first_key, size)) {
    // Wraps around to where key 0 would be.
    const uintptr_t origin = std::bit_cast<uintptr_t>(numbers.data()) - static_cast<uintptr_t>(first_key) * width;
    simd::GatherAnywhere({std::bit_cast<const void*>(origin), width}, size, 0, 1, keys.values, batch.size, out);
  } else {
    simd::Offsets(keys.values, first_key, size, size, batch.size, places_.get());
    simd::GatherAnywhere({numbers.data(), width}, size + 1, 0, 1, places_.get(), batch.size, out);
  }
  if (keys.nulls != nullptr) simd::Apply(simd::Operation::kAndNot, out, keys.nulls, batch.size, out);
  return {out, nullptr, kNumberOfNull, std::ssize(rows) - 1};
}

Integers LookedUpNumbers::RowsOf(const Integers& numbers, size_t count, IntegerRoom& room) const {
  for (size_t i = 0; i < count; ++i) room.values.get()[i] = arrays_->rows[numbers.values[i]];
  simd::Apply(simd::Operation::kEqual, numbers.values, Repeated<kNumberOfNull>(), count, room.nulls.get());
  return {room.values.get(), room.nulls.get()};
}

}  // namespace varve::exec::kernels
