#include "exec/kernels/joins/equal_rows.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <bit>

#include "exec/kernels/simd/simd.h"

namespace varve::exec::kernels {
namespace {

constexpr uint32_t kPrefetchedRows = 64;

struct Slot {
  uint32_t tag = 0;
  int32_t row = -1;
};

size_t SlotsFor(size_t rows) { return std::bit_ceil(rows + rows / 2 + 1); }

}  // namespace

size_t EqualRows::BytesToMake(size_t rows) { return rows * sizeof(int32_t) + SlotsFor(rows) * sizeof(Slot); }

EqualRows::EqualRows(const columns::Column& texts, const std::optional<RowMask>& present)
    : first_(texts.rows + simd::kPadding) {
  std::vector<Slot> slots(SlotsFor(texts.rows));
  const size_t mask = slots.size() - 1;
  std::array<uint64_t, kPrefetchedRows> hashes{};
  uint32_t values = 0;
  for (uint32_t begin = 0; begin < texts.rows; begin += kPrefetchedRows) {
    const uint32_t end = std::min(texts.rows, begin + kPrefetchedRows);
    for (uint32_t row = begin; row < end; ++row) {
      hashes[row - begin] = XXH3_64bits(texts.strings[row].data(), texts.strings[row].size());
      __builtin_prefetch(&slots[hashes[row - begin] & mask]);
    }
    for (uint32_t row = begin; row < end; ++row) {
      if (!texts.IsValid(row) || (present && !present->Has(row))) continue;
      const auto tag = static_cast<uint32_t>(hashes[row - begin] >> 32);
      const auto is_other = [&](const Slot& slot) {
        return slot.row >= 0 && (slot.tag != tag || texts.strings[slot.row] != texts.strings[row]);
      };
      size_t at = hashes[row - begin] & mask;
      while (is_other(slots[at])) at = (at + 1) & mask;
      if (slots[at].row < 0) {
        slots[at] = {tag, static_cast<int32_t>(row)};
        ++values;
      }
      first_[row] = slots[at].row;
    }
  }
  if (values == (present ? present->Count() : texts.rows)) first_ = std::vector<int32_t>();
}

}  // namespace varve::exec::kernels
