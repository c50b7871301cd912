#include "exec/kernels/batches/value_ids.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>
#include <span>

#include "exec/kernels/batches/values.h"

namespace varve::exec::kernels {
namespace {

constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
// A larger table is likely not in the cache.
constexpr int kCachedSlotBits = 13;
constexpr size_t kPrefetchedRows = 32;

constexpr auto kAlwaysSame = [](int64_t) { return true; };

// The bytes of a vector's values.
class Bytes {
 public:
  Bytes(duckdb::Vector& vector, size_t count)
      : is_text_(vector.GetType().InternalType() == duckdb::PhysicalType::VARCHAR),
        width_(duckdb::GetTypeIdSize(vector.GetType().InternalType())) {
    vector.ToUnifiedFormat(count, format_);
  }

  bool IsNull(size_t row) const { return !format_.validity.RowIsValid(format_.sel->get_index(row)); }
  std::string_view operator[](size_t row) const {
    const char* item = reinterpret_cast<const char*>(format_.data) + format_.sel->get_index(row) * width_;
    if (!is_text_) return {item, width_};
    const auto& text = *reinterpret_cast<const duckdb::string_t*>(item);
    return {text.GetData(), text.GetSize()};
  }

 private:
  const bool is_text_;
  const size_t width_;
  duckdb::UnifiedVectorFormat format_;
};

}  // namespace

inline size_t ValueIds::HomeOf(int64_t value) const {
  const auto bits = static_cast<uint64_t>(value);
  return (bits ^ bits >> 29) * kFibonacciMultiplier >> (64 - slot_bits_);
}

template <typename IsSame>
[[gnu::always_inline]] inline size_t ValueIds::SlotOf(int64_t value, const IsSame& is_same) const {
  for (size_t at = HomeOf(value);; at = (at + 1) & ((size_t{1} << slot_bits_) - 1)) {
    // One branch for both an empty and a matching slot, between which no predictor could tell.
    const Slot& slot = slots_[at];
    if (((slot.value ^ value) & ~(slot.id >> 63)) == 0 && is_same(slot.id)) return at;
  }
}

// Called for each row in turn.
[[gnu::always_inline]] inline void ValueIds::PrefetchAhead(const int64_t* values, size_t row, size_t count) const {
  if (slot_bits_ <= kCachedSlotBits) return;
  for (size_t ahead = row == 0 ? 0 : row + kPrefetchedRows; ahead <= row + kPrefetchedRows && ahead < count; ++ahead) {
    __builtin_prefetch(&slots_[HomeOf(values[ahead])]);
  }
}

// A slot's home is its hash's top bits, so moving the slots in order writes the larger table almost in order.
void ValueIds::Reserve(size_t more) {
  const size_t needed = 2 * (size_ + more);
  if (needed <= slots_.size()) return;
  slot_bits_ = std::bit_width(needed);
  std::vector<Slot> old = std::exchange(slots_, std::vector<Slot>(size_t{1} << slot_bits_));
  size_t used = 0;
  for (const Slot slot : old) {
    old[used] = slot;
    used += slot.id >= 0 ? 1 : 0;
  }
  for (const Slot& slot : std::span(old).first(used)) {
    slots_[SlotOf(slot.value, [](int64_t id) { return id < 0; })] = slot;
  }
}

void ValueIds::Assign(const Keys& keys, size_t count, int64_t* ids, size_t expected) {
  const size_t more = count + (size() == 0 ? expected : 0);
  if (keys.integers == nullptr && WideIds::Suit(*keys.vector)) {
    wide_.Reserve(more);
    return wide_.Assign(*keys.vector, count, ids);
  }
  Reserve(more);
  if (keys.integers != nullptr) {
    AssignIntegers(*keys.integers, count, ids);
  } else {
    AssignBytes(*keys.vector, count, ids);
  }
}

void ValueIds::AssignIntegers(const Integers& keys, size_t count, int64_t* ids) {
  ReserveIntegers(count);
  const size_t known = size_;
  for (size_t i = 0; i < count; ++i) {
    PrefetchAhead(keys.values, i, count);
    const int64_t value = keys.values[i];
    int64_t* id = &null_id_;
    if (keys.nulls == nullptr || keys.nulls[i] == 0) {
      Slot& slot = slots_[SlotOf(value, kAlwaysSame)];
      slot.value = value;
      id = &slot.id;
    }
    const bool is_new = *id < 0;
    ids[i] = *id = is_new ? static_cast<int64_t>(size_) : *id;
    integers_[size_] = value;
    size_ += is_new ? 1 : 0;
  }
  WidenBounds(known);
}

void ValueIds::ReserveIntegers(size_t more) {
  if (integers_.size() < size_ + more + simd::kPadding) integers_.resize(2 * size_ + more + simd::kPadding);
}

void ValueIds::WidenBounds(size_t first_new) {
  if (size_ == first_new) return;
  const simd::Bounds added = simd::FindBounds(&integers_[first_new], size_ - first_new);
  bounds_ = first_new == 0 ? added : simd::Bounds{std::min(bounds_.min, added.min), std::max(bounds_.max, added.max)};
}

template <typename Visit>
void ValueIds::ProbeBytes(duckdb::Vector& keys, size_t count, int64_t* scratch, const Visit& visit) const {
  const Bytes values(keys, count);
  for (size_t i = 0; i < count; ++i) {
    if (const size_t near = i + kPrefetchedRows / 4; near < count && !values.IsNull(near)) PrefetchText(values[near]);
    scratch[i] = values.IsNull(i) ? 0 : static_cast<int64_t>(XXH3_64bits(values[i].data(), values[i].size()));
  }
  const auto likely_id = [&](size_t row) {
    const Slot& home = slots_[HomeOf(scratch[row])];
    return home.value == scratch[row] ? home.id : -1;
  };
  for (size_t i = 0; i < count; ++i) {
    PrefetchAhead(scratch, i, count);
    // A likely match takes two more dependent reads: where its bytes are, and those.
    if (slot_bits_ > kCachedSlotBits && i + kPrefetchedRows / 2 < count) {
      __builtin_prefetch(bytes_.data() + std::max<int64_t>(likely_id(i + kPrefetchedRows / 2), 0));
      if (const int64_t near = likely_id(i + kPrefetchedRows / 4); near >= 0) PrefetchText(bytes_[near]);
    }
    if (values.IsNull(i)) {
      visit(i, std::nullopt, 0, 0);
      continue;
    }
    const std::string_view value = values[i];
    visit(i, value, scratch[i], SlotOf(scratch[i], [&](int64_t id) { return id < 0 || bytes_[id] == value; }));
  }
}

int64_t ValueIds::AddBytes(std::string_view value) {
  auto* copy = reinterpret_cast<char*>(arena_.Allocate(value.size() + 1));
  std::ranges::copy(value, copy);
  bytes_.emplace_back(copy, value.size());
  return static_cast<int64_t>(size_++);
}

void ValueIds::AssignBytes(duckdb::Vector& keys, size_t count, int64_t* ids) {
  ProbeBytes(keys, count, ids, [&](size_t i, std::optional<std::string_view> value, int64_t hash, size_t slot) {
    if (value && slots_[slot].id < 0) slots_[slot] = {hash, AddBytes(*value)};
    if (!value && null_id_ < 0) null_id_ = AddBytes({});
    ids[i] = value ? slots_[slot].id : null_id_;
  });
}

void ValueIds::Find(const Keys& keys, size_t count, int64_t* ids) const {
  if (keys.integers == nullptr) {
    if (WideIds::Suit(*keys.vector)) return wide_.Find(*keys.vector, count, ids);
    return ProbeBytes(*keys.vector, count, ids,
                      [&](size_t i, std::optional<std::string_view> value, int64_t, size_t slot) {
                        ids[i] = value ? slots_[slot].id : -1;
                      });
  }
  const int64_t* values = keys.integers->values;
  for (size_t i = 0; i < count; ++i) {
    PrefetchAhead(values, i, count);
    ids[i] = slots_[SlotOf(values[i], kAlwaysSame)].id;
  }
  if (keys.integers->nulls != nullptr) simd::Choose(keys.integers->nulls, Repeated<-1>(), ids, count, ids);
}

Integers ValueIds::IntegersOf(const int64_t* ids, size_t count, Buffer& values, Buffer& nulls) const {
  simd::LookUp(integers_.data(), size_, ids, count, values.get());
  if (null_id_ < 0) return {values.get(), nullptr, bounds_.min, bounds_.max};
  simd::Apply(simd::Operation::kEqual, ids, nulls.Fill(null_id_, count), count, nulls.get());
  return {values.get(), nulls.get(), bounds_.min, bounds_.max};
}

void ValueIds::Decode(const int64_t* ids, size_t count, duckdb::Vector& out) const {
  if (wide_.size() != 0) return wide_.Decode(ids, count, out);
  if (bytes_.empty()) {
    IntegerRoom room;
    return ToVector(IntegersOf(ids, count, room.values, room.nulls), count, out);
  }
  const bool is_text = out.GetType().InternalType() == duckdb::PhysicalType::VARCHAR;
  for (size_t i = 0; i < count; ++i) {
    const std::string_view value = bytes_[ids[i]];
    if (is_text) {
      duckdb::FlatVector::GetData<duckdb::string_t>(out)[i] = duckdb::string_t(value.data(), value.size());
    } else {
      std::memcpy(out.GetData() + i * value.size(), value.data(), value.size());
    }
    if (ids[i] == null_id_) duckdb::FlatVector::Validity(out).SetInvalid(i);
  }
}

size_t ValueIds::bytes() const {
  return slots_.size() * sizeof(Slot) + integers_.size() * sizeof(int64_t) + arena_.SizeInBytes() +
         bytes_.capacity() * sizeof(std::string_view) + wide_.bytes();
}

}  // namespace varve::exec::kernels
