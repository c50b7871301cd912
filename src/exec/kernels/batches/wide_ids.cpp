#include "exec/kernels/batches/wide_ids.h"

#include <bit>
#include <span>

#include "base/hash.h"

namespace varve::exec::kernels {
namespace {

constexpr size_t kPrefetchedRows = 32;
constexpr size_t kFewestSlots = 64;
constexpr size_t kMostValues = size_t{1} << 30;
// Below this a table grows fourfold, which halves the moving.
constexpr size_t kSmallSlots = 1 << 17;

}  // namespace

// Moving the slots in order writes the larger table almost in order.
void WideIds::Reserve(size_t more) {
  if (size_ + more > kMostValues) throw duckdb::OutOfMemoryException("the kernels cannot number so many values");
  if (values_.size() < size_ + more + 1) values_.resize(size_ + size_ / 2 + more + 1);
  if (2 * (size_ + more) < slots_.size()) return;
  size_t count = std::max(std::bit_ceil(2 * (size_ + more) + 1), kFewestSlots);
  if (!slots_.empty() && count < kSmallSlots) count *= 2;
  std::vector<Slot> old = std::exchange(slots_, std::vector<Slot>(count));
  home_shift_ = 32 - std::countr_zero(count);
  size_t used = 0;
  for (const Slot slot : old) {
    old[used] = slot;
    used += slot.number != 0 ? 1 : 0;
  }
  for (const Slot slot : std::span(old).first(used)) {
    size_t at = slot.tag >> home_shift_;
    while (slots_[at].number != 0) at = (at + 1) & (count - 1);
    slots_[at] = slot;
  }
}

[[gnu::always_inline]] inline void WideIds::Probe(duckdb::Vector& keys, size_t count, int64_t* tags,
                                                  const auto& visit) const {
  keys.Flatten(count);
  const auto* wanted = reinterpret_cast<const Value*>(keys.GetData());
  const duckdb::ValidityMask& valid = duckdb::FlatVector::Validity(keys);
  const bool has_nulls = !valid.AllValid();
  const Slot* const slots = slots_.data();
  const Value* const values = values_.data();
  const size_t last = slots_.size() - 1;
  const int shift = home_shift_;
  for (size_t i = 0; i < count; ++i)
    tags[i] = static_cast<int64_t>(MixBits(wanted[i].low ^ MixBits(wanted[i].high)) >> 32);
  for (size_t i = 0; i < std::min(count, kPrefetchedRows); ++i) __builtin_prefetch(&slots[tags[i] >> shift]);
  for (size_t i = 0; i < count; ++i) {
    if (i + kPrefetchedRows < count) __builtin_prefetch(&slots[tags[i + kPrefetchedRows] >> shift]);
    if (const size_t near = i + kPrefetchedRows / 2; near < count) {
      const Slot home = slots[tags[near] >> shift];
      __builtin_prefetch(&values[home.tag == tags[near] ? home.number : 0]);
    }
    if (has_nulls && !valid.RowIsValidUnsafe(i)) [[unlikely]] {
      visit(i, nullptr, 0, 0);
      continue;
    }
    const auto tag = static_cast<uint32_t>(tags[i]);
    size_t at = tag >> shift;
    // One branch for both an empty and a matching slot, between which no predictor could tell.
    for (;; at = (at + 1) & last) {
      const uint64_t number = slots[at].number;
      if (std::min<uint64_t>(number, slots[at].tag ^ tag) != 0) continue;
      const uint64_t difference = (values[number].low ^ wanted[i].low) | (values[number].high ^ wanted[i].high);
      if (std::min(number, difference) == 0) break;
    }
    visit(i, &wanted[i], tag, at);
  }
}

void WideIds::Assign(duckdb::Vector& keys, size_t count, int64_t* ids) {
  Slot* const slots = slots_.data();
  Value* const values = values_.data();
  auto size = static_cast<uint32_t>(size_);
  Probe(keys, count, ids, [&](size_t i, const Value* value, uint32_t tag, size_t at) __attribute__((always_inline)) {
    if (value == nullptr) {
      if (null_id_ < 0) null_id_ = size++;
      ids[i] = null_id_;
      return;
    }
    const uint32_t is_new = slots[at].number == 0 ? 1 : 0;
    const uint32_t number = slots[at].number | ((size + 1) & (0 - is_new));
    slots[at] = {tag, number};
    values[size + 1] = *value;
    ids[i] = number - 1;
    size += is_new;
  });
  size_ = size;
}

void WideIds::Find(duckdb::Vector& keys, size_t count, int64_t* ids) const {
  if (slots_.empty()) return simd::Fill(-1, count, ids);
  Probe(keys, count, ids, [&](size_t i, const Value* value, uint32_t, size_t at) {
    ids[i] = value != nullptr ? int64_t{slots_[at].number} - 1 : -1;
  });
}

void WideIds::Decode(const int64_t* ids, size_t count, duckdb::Vector& out) const {
  for (size_t i = 0; i < count; ++i) {
    if (i + kPrefetchedRows < count) __builtin_prefetch(&values_[ids[i + kPrefetchedRows] + 1]);
    reinterpret_cast<Value*>(out.GetData())[i] = values_[ids[i] + 1];
    if (ids[i] == null_id_) duckdb::FlatVector::Validity(out).SetInvalid(i);
  }
}

}  // namespace varve::exec::kernels
