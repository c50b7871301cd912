#include "exec/kernels/joins/key_prints.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

namespace varve::exec::kernels {
namespace {

constexpr uint64_t kBitsPerKey = 48;
// These fit the first cache.
constexpr uint64_t kLeastBits = 1 << 17;

uint64_t HashOf(const duckdb::hugeint_t& key) {
  constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  return (key.lower ^ std::rotl(static_cast<uint64_t>(key.upper), 29)) * kFibonacciMultiplier;
}

uint64_t HashOf(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

bool IsText(const duckdb::LogicalType& type) { return type.InternalType() == duckdb::PhysicalType::VARCHAR; }

}  // namespace

bool KeyPrints::Suits(const duckdb::LogicalType& type) {
  return IsText(type) || type.InternalType() == duckdb::PhysicalType::INT128;
}

KeyPrints::KeyPrints(const KeyColumn& keys, const RowMask& chosen)
    : is_text_(IsText(keys.type)),
      shift_(64 - std::bit_width(std::max(chosen.Count() * kBitsPerKey, kLeastBits) - 1)),
      bits_((size_t{1} << (64 - shift_)) / 64) {
  KeyReader reader;
  Buffer rows;
  for (size_t word = 0; word < chosen.words().size();) {
    const size_t count = simd::ListBits(chosen.words().data(), word, chosen.words().size(), rows.get(), kBatchRows);
    if (count == 0) break;
    duckdb::Vector& values =
        *reader.Read(*keys.column, keys.type, {.values = rows.get(), .ascends = true}, count).vector;
    for (size_t i = 0; i < count; ++i) {
      if (duckdb::FlatVector::IsNull(values, i)) continue;
      const auto* text = is_text_ ? duckdb::FlatVector::GetData<duckdb::string_t>(values) + i : nullptr;
      const uint64_t hash = text != nullptr ? HashOf(std::string_view(text->GetData(), text->GetSize()))
                                            : HashOf(duckdb::FlatVector::GetData<duckdb::hugeint_t>(values)[i]);
      bits_[(hash >> shift_) / 64] |= uint64_t{1} << (hash >> shift_) % 64;
    }
  }
}

void KeyPrints::Keep(const columns::Column& column, RowMask& mask) const {
  const auto may_have = [bits = bits_.data(), shift = shift_](uint64_t hash) {
    return (bits[(hash >> shift) / 64] >> (hash >> shift) % 64 & 1) != 0;
  };
  if (is_text_) return mask.KeepIf([&](size_t row) { return may_have(HashOf(column.strings[row])); });
  mask.KeepIf([&, keys = column.data_as<duckdb::hugeint_t>()](size_t row) { return may_have(HashOf(keys[row])); });
}

}  // namespace varve::exec::kernels
