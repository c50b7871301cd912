#include "exec/kernels/joins/key_prints.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

#include "base/wide_instructions.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;

constexpr uint64_t kKeysPerWord = 3;
// These fit the first cache.
constexpr uint64_t kLeastWords = 1 << 11;
// Testing more than these misses the cache, so their words are asked for ahead.
constexpr uint64_t kCachedWords = 1 << 14;

uint64_t HashOf(uint64_t key) {
  constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  return (key ^ key >> 32) * kFibonacciMultiplier;
}

uint64_t HashOf(const duckdb::hugeint_t& key) {
  return HashOf(key.lower ^ std::rotl(static_cast<uint64_t>(key.upper), 29));
}

uint64_t HashOf(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

// A product's low bits are poor, and its top ones choose the word.
uint64_t BitsOf(uint64_t hash) { return uint64_t{1} << (hash >> 26 & 63) | uint64_t{1} << (hash >> 32 & 63); }

bool IsText(const duckdb::LogicalType& type) { return type.InternalType() == duckdb::PhysicalType::VARCHAR; }

// Calls `visit` with the keys and the numbers of each batch of the `chosen` rows.
void ForEachBatch(const Column& column, const duckdb::LogicalType& type, const RowMask& chosen, const auto& visit) {
  KeyReader reader;
  Buffer rows;
  for (size_t word = 0; word < chosen.words().size();) {
    const size_t count = simd::ListBits(chosen.words().data(), word, chosen.words().size(), rows.get(), kBatchRows);
    if (count == 0) break;
    visit(reader.Read(column, type, {.values = rows.get(), .ascends = true}, count), std::span(rows.get(), count));
  }
}

}  // namespace

bool KeyPrints::Suits(const duckdb::LogicalType& type) {
  return IsText(type) || type.InternalType() == duckdb::PhysicalType::INT128;
}

KeyPrints::KeyPrints(duckdb::LogicalType type, size_t expected_keys)
    : type_(std::move(type)),
      shift_(64 - std::bit_width(std::max(expected_keys / kKeysPerWord, kLeastWords) - 1)),
      words_(size_t{1} << (64 - shift_)) {}

KeyPrints::KeyPrints(const KeyColumn& keys, const RowMask& chosen) : KeyPrints(keys.type, chosen.Count()) {
  ForEachBatch(*keys.column, type_, chosen, [&](const Keys& some, auto rows) { Add(some, rows.size()); });
}

void KeyPrints::Hash(const Keys& keys, size_t count, uint64_t* hashes) const {
  if (keys.vector != nullptr) keys.vector->Flatten(count);
  const auto hash_each = [&](const auto& key_at) {
    for (size_t i = 0; i < count; ++i) {
      hashes[i] = HashOf(key_at(i));
      __builtin_prefetch(&words_[hashes[i] >> shift_], 0, 2);
    }
  };
  if (keys.integers != nullptr) {
    hash_each([values = keys.integers->values](size_t i) { return static_cast<uint64_t>(values[i]); });
  } else if (IsText(type_)) {
    hash_each([texts = duckdb::FlatVector::GetData<duckdb::string_t>(*keys.vector),
               &valid = duckdb::FlatVector::Validity(*keys.vector)](size_t i) {
      return valid.RowIsValid(i) ? std::string_view(texts[i].GetData(), texts[i].GetSize()) : "";
    });
  } else {
    hash_each([values = duckdb::FlatVector::GetData<duckdb::hugeint_t>(*keys.vector)](size_t i) { return values[i]; });
  }
}

void KeyPrints::Add(const Keys& keys, size_t count) {
  std::array<uint64_t, kBatchRows> hashes;  // NOLINT(*-member-init): written before it is read.
  Hash(keys, count, hashes.data());
  for (const uint64_t hash : std::span(hashes).first(count)) WordOf(hash) |= BitsOf(hash);
}

void KeyPrints::KeepByBatches(const Column& column, RowMask& mask) const {
  std::array<uint64_t, kBatchRows> hashes;  // NOLINT(*-member-init): written before it is read.
  ForEachBatch(column, type_, mask, [&](const Keys& keys, std::span<const int64_t> rows) {
    Hash(keys, rows.size(), hashes.data());
    WithWideInstructions([&, words = words_.data(), shift = shift_] {
      for (size_t i = 0; i < rows.size(); ++i)
        mask.RemoveIf(rows[i], (BitsOf(hashes[i]) & ~words[hashes[i] >> shift]) != 0);
    });
  });
}

void KeyPrints::Keep(const Column& column, RowMask& mask) const {
  if (column.encoding == columns::Encoding::kDictionary && column.strings.count < mask.Count()) {
    RowMask entries;
    entries.Reset(column.strings.count, true);
    KeepByBatches({.encoding = columns::Encoding::kPlain, .rows = column.strings.count, .strings = column.strings},
                  entries);
    return mask.Keep(column, ChooseCodes(IntegerBits::Of(entries.words(), 0)));
  }
  if (column.has_codes() || words_.size() > kCachedWords) return KeepByBatches(column, mask);
  const auto may_have = [words = words_.data(), shift = shift_](uint64_t hash) {
    return (BitsOf(hash) & ~words[hash >> shift]) == 0;
  };
  if (IsText(type_)) return mask.KeepIf([&](size_t row) { return may_have(HashOf(column.strings[row])); });
  WithWideInstructions([&, keys = column.data_as<duckdb::hugeint_t>()] {
    mask.KeepIf([=](size_t row) {
      __builtin_prefetch(keys + row + kBatchRows / 4, 0, 2);
      return may_have(HashOf(keys[row]));
    });
  });
}

}  // namespace varve::exec::kernels
