#include "sql/aggregates/value_set.h"

#include <duckdb/common/exception.hpp>

#include <algorithm>
#include <bit>
#include <cstring>
#include <span>

namespace varve::sql {
namespace {

constexpr int kMaxBits = 32;

template <typename T>
T Load(const char* from) {
  T value;
  std::memcpy(&value, from, sizeof(value));
  return value;
}

template <typename T>
char* Store(T value, char* to) {
  return static_cast<char*>(std::memcpy(to, &value, sizeof(value))) + sizeof(value);
}

std::string_view BytesAt(const char* sized) { return {sized + sizeof(uint32_t), Load<uint32_t>(sized)}; }

}  // namespace

template <typename Value>
bool ValueSet<Value>::Slot::is_empty() const {
  if constexpr (kHoldsBytes) return sized_bytes == nullptr;
  return hash == 0;
}

template <typename Value>
void ValueSet<Value>::Reserve(uint64_t more, duckdb::ArenaAllocator& arena) {
  const uint64_t needed = (size_ + more) * 3 / 2 + 1;
  if (needed < uint64_t{1} << bits_) return;
  const std::span<const Slot> old(slots_, slots_ != nullptr ? size_t{1} << bits_ : 0);
  const int bits = std::max<int>(std::bit_width(needed), bits_ + (bits_ < 16 ? 2 : 1));
  if (bits > kMaxBits) throw duckdb::OutOfMemoryException("a set of distinct values is too large");
  const size_t count = size_t{1} << bits;
  slots_ = static_cast<Slot*>(std::memset(arena.AllocateAligned(count * sizeof(Slot)), 0, count * sizeof(Slot)));
  bits_ = bits;
  for (const Slot& slot : old) {
    if (slot.is_empty()) continue;
    size_t at = slot.hash >> (64 - bits);
    while (!slots_[at].is_empty()) at = (at + 1) & (count - 1);
    slots_[at] = slot;
  }
}

template <typename Value>
[[gnu::always_inline]] inline void ValueSet<Value>::Add(std::string_view bytes, uint64_t hash,
                                                        duckdb::ArenaAllocator& arena) {
  const size_t last = (size_t{1} << bits_) - 1;
  size_t at = hash >> (64 - bits_);
  if constexpr (kHoldsBytes) {
    for (; !slots_[at].is_empty(); at = (at + 1) & last) {
      if (slots_[at].hash == hash && BytesAt(slots_[at].sized_bytes) == bytes) return;
    }
    auto* copy = reinterpret_cast<char*>(arena.Allocate(sizeof(uint32_t) + bytes.size()));
    std::ranges::copy(bytes, Store<uint32_t>(bytes.size(), copy));
    slots_[at] = {hash, copy};
    ++size_;
  } else {
    bool is_new = false;
    if (hash == 0) {
      is_new = !std::exchange(has_zero_, true);
    } else {
      while (std::min(slots_[at].hash, slots_[at].hash ^ hash) != 0) at = (at + 1) & last;
      is_new = std::exchange(slots_[at].hash, hash) == 0;
    }
    size_ += is_new ? 1 : 0;
  }
}

template <typename Value>
void ValueSet<Value>::Insert([[maybe_unused]] Value value, uint64_t hash, duckdb::ArenaAllocator& arena) {
  if ((size_ + 1) * 3 / 2 + 1 >= uint64_t{1} << bits_) Reserve(1, arena);
  if constexpr (kHoldsBytes) {
    Add(value, hash, arena);
  } else {
    Add({}, hash, arena);
  }
}

template <typename Value>
void ValueSet<Value>::InsertAll(const ValueSet& other, duckdb::ArenaAllocator& arena) {
  if (other.size_ == 0) return;
  Reserve(other.size_, arena);
  if (other.has_zero_) Add({}, 0, arena);
  for (const Slot& slot : std::span(other.slots_, size_t{1} << other.bits_)) {
    if (slot.is_empty()) continue;
    if constexpr (kHoldsBytes) {
      Add(BytesAt(slot.sized_bytes), slot.hash, arena);
    } else {
      Add({}, slot.hash, arena);
    }
  }
}

template <typename Value>
std::string_view ValueSet<Value>::Encode(SetWriter& writer) const {
  if (has_zero_) writer.AddHash(0);
  for (const Slot& slot : std::span(slots_, size_ != 0 ? size_t{1} << bits_ : 0)) {
    if (slot.is_empty()) continue;
    if constexpr (kHoldsBytes) {
      writer.AddBytes(BytesAt(slot.sized_bytes), slot.hash);
    } else {
      writer.AddHash(slot.hash);
    }
  }
  return writer.TakeHashed();
}

template class ValueSet<uint64_t>;
template class ValueSet<std::string_view>;

}  // namespace varve::sql
