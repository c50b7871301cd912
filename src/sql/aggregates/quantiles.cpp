#include "sql/aggregates/quantiles.h"

#include <hwy/contrib/sort/vqsort.h>
#include <core_functions/aggregate/dialect_interpolator.hpp>
#include <duckdb/common/types/cast_helpers.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include <algorithm>
#include <bit>
#include <optional>
#include <ranges>
#include <span>

#include "base/packed_bits.h"
#include "base/wide_instructions.h"
#include "sql/aggregates/arena_aggregate.h"
#include "sql/aggregates/number_order.h"

namespace varve::sql {
namespace {

using duckdb::AggregateFunction;
using duckdb::AggregateInputData;
using duckdb::BoundAggregateExpression;
using duckdb::FlatVector;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::QuantileBindData;
using duckdb::string_t;
using duckdb::UnifiedVectorFormat;
using duckdb::Vector;

constexpr size_t kFirstBlockValues = 4;
constexpr size_t kMostBlockValues = 4096;
constexpr size_t kPrefetchedRows = 32;
constexpr size_t kLineBytes = 64;
constexpr int kPrefetchedBlocks = 4;
constexpr size_t kListsBetweenBlocks = 2;

// Dividing by a power of ten keeps the order of integers with up to so many digits.
constexpr size_t kExactDigits = 15;

// Of a list that has values. Each one's distance from the least follows, in `bits`.
struct [[gnu::packed]] ListHeader {
  int64_t least = 0;
  uint64_t chosen_from = 0;
  uint32_t count = 0;
  uint8_t bits = 0;
};

// An aggregate's state. It starts as zeros, and its blocks are in an arena.
class ValueList {
 public:
  void Add(int64_t value, duckdb::ArenaAllocator& arena) {
    if (next_ == end_) [[unlikely]] {
      AddBlock(newest_ == nullptr ? kFirstBlockValues : std::min<size_t>(2 * newest_->size, kMostBlockValues), arena);
    }
    *next_++ = value;
  }

  void PrefetchRoom() const { __builtin_prefetch(next_, 1, 2); }

  // Reading a list follows a chain of blocks. This fetches the block at `depth`, once those before it have come.
  void PrefetchBlock(int depth) const {
    const Block* block = newest_;
    for (; block != nullptr && depth > 0; --depth) block = block->older;
    __builtin_prefetch(block);
    __builtin_prefetch(reinterpret_cast<const char*>(block) + kLineBytes);
  }

  // It keeps a checked list as it came, since most take a quarter of the room that way.
  void AddPacked(std::string_view list, uint32_t count, duckdb::ArenaAllocator& arena) {
    AddBlock((list.size() + sizeof(int64_t) - 1) / sizeof(int64_t), arena);
    std::memcpy(std::exchange(next_, end_), list.data(), list.size());
    newest_->size = count;
    newest_->is_packed = true;
  }

  // The other's arena must last as long as this one's.
  void TakeAll(ValueList& other) {
    Seal();
    other.Seal();
    Block** end = &other.newest_;
    while (*end != nullptr) end = &(*end)->older;
    *end = newest_;
    newest_ = std::exchange(other.newest_, nullptr);
  }

  // Gives the front of `room`, which only grows.
  std::span<int64_t> CopyTo(std::vector<int64_t>& room) const {
    const auto size_of = [&](Block* block) { return block->size - (block == newest_ ? end_ - next_ : 0); };
    size_t count = 0;
    for (Block* block = newest_; block != nullptr; block = block->older) count += size_of(block);
    if (room.size() < count) room.resize(count);
    int64_t* out = room.data();
    for (Block* block = newest_; block != nullptr; out += size_of(block), block = block->older) {
      block->is_packed ? Unpack(reinterpret_cast<const char*>(block->values()), out)
                       : void(std::copy_n(block->values(), size_of(block), out));
    }
    return {room.data(), count};
  }

  uint64_t chosen_from = 0;  // If not 0, it has only the deciding values out of so many.

 private:
  struct Block {
    int64_t* values() { return reinterpret_cast<int64_t*>(this + 1); }

    Block* older = nullptr;
    uint32_t size = 0;
    bool is_packed = false;  // Then it has a ListHeader and what follows that, in place of its values.
  };

  static void Unpack(const char* list, int64_t* out) {
    ListHeader header;
    std::memcpy(&header, list, sizeof header);
    WithWideInstructions([&] {
      UnpackBits({list + sizeof header, PackedBytes(header.count, header.bits)}, header.count, header.bits,
                 [out, base = static_cast<uint64_t>(header.least)](size_t i, uint64_t code) {
                   out[i] = static_cast<int64_t>(base + code);
                 });
    });
  }

  // Cuts the newest block down to its values.
  void Seal() {
    if (next_ != end_) newest_->size -= end_ - next_;
    end_ = next_;
  }

  void AddBlock(size_t size, duckdb::ArenaAllocator& arena) {
    Seal();
    newest_ =
        new (arena.AllocateAligned(sizeof(Block) + size * sizeof(int64_t))) Block{newest_, static_cast<uint32_t>(size)};
    next_ = newest_->values();
    end_ = next_ + size;
  }

  Block* newest_ = nullptr;
  int64_t* next_ = nullptr;  // The room that is left in that.
  int64_t* end_ = nullptr;
};

string_t Pack(std::span<const int64_t> values, uint64_t chosen_from, std::string& room, Vector& out) {
  if (values.empty()) return {"", 0};
  const auto [least, greatest] = WithWideInstructions([values] {
    int64_t low = values[0];
    int64_t high = low;
    for (const int64_t value : values) {
      low = std::min(low, value);
      high = std::max(high, value);
    }
    return std::pair(low, high);
  });
  const auto base = static_cast<uint64_t>(least);
  const uint64_t span = static_cast<uint64_t>(greatest) - base;
  // Whole words are packed several times as fast.
  const int word_bits = 8 * WordBytesFor(span);
  const int bits = 3 * BitsFor(span) >= 2 * word_bits ? word_bits : BitsFor(span);
  const ListHeader header{least, chosen_from, duckdb::NumericCast<uint32_t>(values.size()), static_cast<uint8_t>(bits)};
  const size_t bytes = sizeof header + PackedBytes(values.size(), bits);
  room.resize(std::max(room.size(), bytes + kPackingSlack));
  std::memcpy(room.data(), &header, sizeof header);
  WithWideInstructions([&] {
    PackBits(values.size(), bits, &room[sizeof header],
             [all = values.data(), base](size_t i) { return all[i] - base; });
  });
  return duckdb::StringVector::AddStringOrBlob(out, room.data(), bytes);
}

void Add(ValueList& list, const string_t& packed, duckdb::ArenaAllocator& arena) {
  std::string_view bytes(packed.GetData(), packed.GetSize());
  if (bytes.empty()) return;
  ListHeader header;
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&header), sizeof header));
  if (header.count == 0 || PackableBits(header.bits) != header.bits ||
      bytes.size() != PackedBytes(header.count, header.bits)) {
    throw duckdb::SerializationException("a list of values is damaged");
  }
  list.chosen_from = header.chosen_from;
  list.AddPacked({packed.GetData(), packed.GetSize()}, header.count, arena);
}

template <typename T>
[[gnu::always_inline]] inline void Add(ValueList& list, T value, duckdb::ArenaAllocator& arena) {
  list.Add(OrderOf(value), arena);
}

template <typename T>
void Update(Vector* columns, AggregateInputData& input, idx_t, Vector& states, idx_t count) {
  UnifiedVectorFormat column;
  columns[0].ToUnifiedFormat(count, column);
  const T* values = UnifiedVectorFormat::GetData<T>(column);
  const std::span<ValueList*> lists = StatesIn<ValueList>(states, count);
  if (!column.sel->IsSet() && column.validity.AllValid()) {
    for (idx_t row = 0; row < count; ++row) {
      if (row + kPrefetchedRows < count) lists[row + kPrefetchedRows]->PrefetchRoom();
      Add(*lists[row], values[row], input.allocator);
    }
    return;
  }
  for (idx_t row = 0; row < count; ++row) {
    const idx_t index = column.sel->get_index(row);
    if (column.validity.RowIsValid(index)) Add(*lists[row], values[index], input.allocator);
  }
}

void Combine(Vector& sources, Vector& targets, AggregateInputData& input, idx_t count) {
  std::vector<int64_t> values;
  for (const auto [from, to] :
       std::views::zip(StatesIn<ValueList>(sources, count), StatesIn<ValueList>(targets, count))) {
    to->chosen_from += from->chosen_from;
    if (input.combine_type == duckdb::AggregateCombineType::ALLOW_DESTRUCTIVE) {
      to->TakeAll(*from);
      continue;
    }
    for (const int64_t value : from->CopyTo(values)) to->Add(value, input.allocator);
  }
}

void GiveAll(Vector& states, AggregateInputData&, Vector& result, idx_t count, idx_t offset) {
  std::vector<int64_t> values;
  std::string room;
  const std::span<ValueList*> lists = StatesIn<ValueList>(states, count);
  for (size_t i = 0; i < count; ++i) {
    for (int depth = 0; depth < kPrefetchedBlocks; ++depth) {
      const size_t ahead = i + (kPrefetchedBlocks - depth) * kListsBetweenBlocks;
      if (ahead < count) lists[ahead]->PrefetchBlock(depth);
    }
    FlatVector::GetData<string_t>(result)[offset++] = Pack(lists[i]->CopyTo(values), 0, room, result);
  }
}

// Finds the values that decide a list's quantiles: for each, the one at or before it and the one at or after it.
template <bool kDiscrete>
class Selection {
 public:
  explicit Selection(AggregateInputData& input) : wanted_(input.bind_data->Cast<QuantileBindData>()) {}

  // None if the list is empty.
  std::span<const int64_t> Of(const ValueList& list) {
    values_ = list.CopyTo(room_);
    size_ = list.chosen_from != 0 ? list.chosen_from : values_.size();
    if (list.chosen_from != 0 && values_.size() != 2 * quantiles()) {
      throw duckdb::InternalException("a quantile's values were chosen from only some of its rows");
    }
    if (list.chosen_from != 0 || values_.empty()) return values_;
    ranks_.clear();
    for (size_t i = 0; i < quantiles(); ++i) {
      for (const idx_t rank : {At(i).FRN, At(i).CRN}) ranks_.push_back(wanted_.desc ? size_ - 1 - rank : rank);
    }
    ascending_ = ranks_;
    std::ranges::sort(ascending_);
    Settle(ascending_, 0, size_);
    for (int64_t& rank : ranks_) rank = values_[rank];
    return ranks_;
  }

  // These are for the last list.
  duckdb::DialectInterpolator<kDiscrete> At(size_t i) const { return {wanted_.quantiles[i], size_, wanted_.desc}; }
  uint64_t size() const { return size_; }

  size_t quantiles() const { return wanted_.quantiles.size(); }

 private:
  // Gives the places `ranks` within [begin, end) the values that sorting would.
  void Settle(std::span<const int64_t> ranks, size_t begin, size_t end) {
    if (ranks.empty()) return;
    const auto middle = std::ranges::equal_range(ranks, ranks[(ranks.size() - 1) / 2]);
    const auto rank = static_cast<size_t>(middle.front());
    const std::span<int64_t> values = values_.subspan(begin, end - begin);
    if (rank == begin || rank == end - 1) {
      std::swap(values_[rank], *(rank == begin ? std::ranges::min_element(values) : std::ranges::max_element(values)));
    } else {
      hwy::VQSelect(values.data(), values.size(), rank - begin, hwy::SortAscending());
    }
    Settle({ranks.begin(), middle.begin()}, begin, rank);
    Settle({middle.end(), ranks.end()}, rank + 1, end);
  }

  const QuantileBindData& wanted_;
  uint64_t size_ = 0;
  std::span<int64_t> values_;
  std::vector<int64_t> room_, ranks_, ascending_;
};

template <bool kDiscrete>
void GiveDeciding(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset) {
  Selection<kDiscrete> selection(input);
  std::string room;
  for (const ValueList* list : StatesIn<ValueList>(states, count)) {
    const std::span<const int64_t> deciding = selection.Of(*list);
    FlatVector::GetData<string_t>(result)[offset++] = Pack(deciding, selection.size(), room, result);
  }
}

// `value_of` gives the T that a list's integer stands for.
template <typename T, typename Result, bool kDiscrete>
void GiveResultBy(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset,
                  T (*value_of)(int64_t)) {
  Selection<kDiscrete> selection(input);
  for (const ValueList* list : StatesIn<ValueList>(states, count)) {
    const idx_t row = offset++;
    const std::span<const int64_t> deciding = selection.Of(*list);
    if (deciding.empty()) {
      FlatVector::SetNull(result, row, true);
      continue;
    }
    Vector* out = &result;
    idx_t first = row;
    if (result.GetType().IsNested()) {
      first = duckdb::ListVector::GetListSize(result);
      duckdb::ListVector::Reserve(result, first + selection.quantiles());
      duckdb::ListVector::SetListSize(result, first + selection.quantiles());
      duckdb::ListVector::GetData(result)[row] = {first, selection.quantiles()};
      out = &duckdb::ListVector::GetEntry(result);
    }
    for (size_t i = 0; i < selection.quantiles(); ++i) {
      const std::array pair = {value_of(deciding[2 * i]), value_of(deciding[2 * i + 1])};
      FlatVector::GetData<Result>(*out)[first + i] = selection.At(i).template Extract<T, Result>(pair.data(), *out);
    }
  }
}

template <typename T, typename Result, bool kDiscrete>
void GiveResult(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset) {
  GiveResultBy<T, Result, kDiscrete>(states, input, result, count, offset, ValueOfOrder<T>);
}

// For exact numbers whose cast to DOUBLE has been put off.
template <size_t kScale>
void GiveCastResult(Vector& states, AggregateInputData& input, Vector& result, idx_t count, idx_t offset) {
  GiveResultBy<double, double, false>(states, input, result, count, offset, [](int64_t value) {
    return static_cast<double>(value) / duckdb::NumericHelper::DOUBLE_POWERS_OF_TEN[kScale];
  });
}

constexpr auto kCastResultsByScale = []<size_t... kScales>(std::index_sequence<kScales...>) {
  return std::array{GiveCastResult<kScales>...};
}(std::make_index_sequence<kExactDigits + 1>());

struct Halves {
  AggregateFunction first;
  QuantileFinalizers finalizers;
  const duckdb::Expression* uncast = nullptr;  // If set, the first half takes this in place of the call's argument.
};

template <typename T>
AggregateFunction Collecting(const LogicalType& type) {
  return ArenaAggregate<ValueList, Update<T>>("value_list", {type}, LogicalType::BLOB, Combine, GiveAll);
}

// PostgreSQL interpolates only between doubles. A price takes 2 bytes of a list before that cast, and 7 after it.
void PutCastOff(const duckdb::Expression& argument, Halves& halves) {
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&argument);
  if (cast == nullptr || cast->return_type != LogicalType::DOUBLE) return;
  const LogicalType& type = cast->child->return_type;
  const bool is_decimal = type.id() == duckdb::LogicalTypeId::DECIMAL;
  if (is_decimal ? duckdb::DecimalType::GetWidth(type) > kExactDigits : !type.IsIntegral()) return;
  WithOrderedNumber(type, [&]<typename T>(T) {
    halves.first = Collecting<T>(type);
    halves.finalizers.result = kCastResultsByScale.at(is_decimal ? duckdb::DecimalType::GetScale(type) : 0);
    halves.uncast = cast->child.get();
  });
}

template <typename T>
std::optional<Halves> HalvesFor(const BoundAggregateExpression& call) {
  const LogicalType& type = call.children[0]->return_type;
  const LogicalType& result =
      call.return_type.IsNested() ? duckdb::ListType::GetChildType(call.return_type) : call.return_type;
  Halves halves{Collecting<T>(type)};
  const bool interpolates = call.function.name == "quantile_cont" || call.function.name == "median";
  if (call.function.name == "quantile_disc" && result == type) {
    halves.finalizers = {GiveResult<T, T, true>, GiveDeciding<true>};
  } else if (interpolates && type.IsNumeric() && result == type) {
    halves.finalizers = {GiveResult<T, T, false>, GiveDeciding<false>};
    PutCastOff(*call.children[0], halves);
  } else if (interpolates && type.IsIntegral() && result == LogicalType::DOUBLE) {
    halves.finalizers = {GiveResult<T, double, false>, GiveDeciding<false>};
  } else {
    return std::nullopt;
  }
  return halves;
}

std::optional<Halves> HalvesOf(const BoundAggregateExpression& call) {
  if (!call.function.name.starts_with("quantile") && call.function.name != "median") return std::nullopt;
  std::optional<Halves> halves;
  if (call.children.size() != 1) return halves;
  WithOrderedNumber(call.children[0]->return_type, [&]<typename T>(T) { halves = HalvesFor<T>(call); });
  return halves;
}

}  // namespace

bool IsQuantileOfNumbers(const BoundAggregateExpression& call) { return HalvesOf(call).has_value(); }

QuantileFinalizers CollectValues(BoundAggregateExpression& call) {
  const Halves halves = HalvesOf(call).value();
  call.function = halves.first;
  if (halves.uncast != nullptr) call.children[0] = halves.uncast->Copy();
  return halves.finalizers;
}

void SelectAmongValues(BoundAggregateExpression& call) {
  call.function = ArenaAggregate<ValueList, Update<string_t>>(
      "quantile_of_lists", {LogicalType::BLOB}, call.return_type, Combine, HalvesOf(call).value().finalizers.result);
}

}  // namespace varve::sql
