#include "exec/fused/value_ids.h"

#include <cstring>

#include "exec/fused/values.h"

namespace varve::exec::fused {
namespace {

constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
// A larger table is likely not in the cache.
constexpr int kCachedSlotBits = 15;

// Calls `visit` with each row's position and its bytes, or nothing for a NULL.
template <typename Visit>
void ForEachValue(duckdb::Vector& vector, size_t count, const Visit& visit) {
  duckdb::UnifiedVectorFormat format;
  vector.ToUnifiedFormat(count, format);
  const duckdb::PhysicalType type = vector.GetType().InternalType();
  const size_t width = duckdb::GetTypeIdSize(type);
  for (size_t i = 0; i < count; ++i) {
    const size_t at = format.sel->get_index(i);
    if (!format.validity.RowIsValid(at)) {
      visit(i, std::optional<std::string_view>());
    } else if (type == duckdb::PhysicalType::VARCHAR) {
      const duckdb::string_t& text = format.GetData<duckdb::string_t>()[at];
      visit(i, std::optional(std::string_view(text.GetData(), text.GetSize())));
    } else {
      visit(i, std::optional(std::string_view(reinterpret_cast<const char*>(format.data) + at * width, width)));
    }
  }
}

}  // namespace

size_t ValueIds::HomeOf(int64_t value) const {
  const auto bits = static_cast<uint64_t>(value);
  return (bits ^ bits >> 29) * kFibonacciMultiplier >> (64 - slot_bits_);
}

size_t ValueIds::SlotOf(int64_t value) const {
  size_t slot = HomeOf(value);
  while (slots_[slot].value != value && slots_[slot].id >= 0) slot = (slot + 1) & (slots_.size() - 1);
  return slot;
}

void ValueIds::Prefetch(const int64_t* values, size_t count) const {
  if (slot_bits_ <= kCachedSlotBits) return;
  for (size_t i = 0; i < count; ++i) __builtin_prefetch(&slots_[HomeOf(values[i])], 0, 2);
}

void ValueIds::Reserve(size_t more) {
  if (integers_.size() < size_ + more + simd::kPadding) integers_.resize(2 * size_ + more + simd::kPadding);
  if (2 * (size_ + more) <= slots_.size()) return;
  slot_bits_ = std::bit_width(2 * (size_ + more));
  for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(size_t{1} << slot_bits_))) {
    if (slot.id >= 0) slots_[SlotOf(slot.value)] = slot;
  }
}

void ValueIds::Assign(const Keys& keys, size_t count, int64_t* ids) {
  if (keys.integers != nullptr) {
    AssignIntegers(*keys.integers, count, ids);
  } else {
    AssignBytes(*keys.vector, count, ids);
  }
}

void ValueIds::AssignIntegers(const Integers& keys, size_t count, int64_t* ids) {
  Reserve(count);
  Prefetch(keys.values, count);
  const auto add = [&](int64_t value) {
    bounds_ = size_ == 0 ? simd::Bounds{value, value}
                         : simd::Bounds{std::min(bounds_.min, value), std::max(bounds_.max, value)};
    integers_[size_] = value;
    return static_cast<int64_t>(size_++);
  };
  for (size_t i = 0; i < count; ++i) {
    const int64_t value = keys.values[i];
    if (keys.nulls != nullptr && keys.nulls[i] != 0) {
      if (null_id_ < 0) null_id_ = add(value);
      ids[i] = null_id_;
      continue;
    }
    Slot& slot = slots_[SlotOf(value)];
    if (slot.id < 0) slot = {value, add(value)};
    ids[i] = slot.id;
  }
}

void ValueIds::AssignBytes(duckdb::Vector& keys, size_t count, int64_t* ids) {
  const auto add = [&](std::string_view value) {
    auto* copy = reinterpret_cast<char*>(arena_.Allocate(value.size() + 1));
    std::ranges::copy(value, copy);
    bytes_.emplace_back(copy, value.size());
    return static_cast<int64_t>(size_++);
  };
  ForEachValue(keys, count, [&](size_t i, std::optional<std::string_view> value) {
    if (!value) {
      if (null_id_ < 0) null_id_ = add({});
      ids[i] = null_id_;
      return;
    }
    ids[i] = ids_by_bytes_
                 .lazy_emplace(*value,
                               [&](const auto& emplace) {
                                 const int64_t id = add(*value);
                                 emplace(bytes_.back(), id);
                               })
                 ->second;
  });
}

void ValueIds::Find(const Keys& keys, size_t count, int64_t* ids) const {
  if (keys.integers == nullptr) {
    return ForEachValue(*keys.vector, count, [&](size_t i, std::optional<std::string_view> value) {
      const auto found = value ? ids_by_bytes_.find(*value) : ids_by_bytes_.end();
      ids[i] = found == ids_by_bytes_.end() ? -1 : found->second;
    });
  }
  const int64_t* values = keys.integers->values;
  Prefetch(values, count);
  for (size_t i = 0; i < count; ++i) ids[i] = slots_[SlotOf(values[i])].id;
  if (keys.integers->nulls != nullptr) simd::Choose(keys.integers->nulls, Repeated<-1>(), ids, count, ids);
}

Integers ValueIds::IntegersOf(const int64_t* ids, size_t count, Buffer& values, Buffer& nulls) const {
  simd::LookUp(integers_.data(), size_, ids, count, values.get());
  if (null_id_ < 0) return {values.get(), nullptr, bounds_.min, bounds_.max};
  simd::Apply(simd::Operation::kEqual, ids, nulls.Fill(null_id_, count), count, nulls.get());
  return {values.get(), nulls.get(), bounds_.min, bounds_.max};
}

void ValueIds::Decode(const int64_t* ids, size_t count, duckdb::Vector& out) const {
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
         (ids_by_bytes_.capacity() * 3 / 2 + bytes_.capacity()) * sizeof(std::string_view);
}

}  // namespace varve::exec::fused
