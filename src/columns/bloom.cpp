#include "columns/bloom.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/hash.h"
#include "columns/key_map.h"

namespace varve::columns {
namespace {

constexpr size_t kKeysPerWord = 8;
constexpr uint32_t kLeastStrings = 4096;

size_t WordOf(uint64_t hash, size_t words) { return (hash >> 32) * words >> 32; }

uint64_t BitsOf(uint64_t hash) {
  const auto bit = [hash](int place) { return uint64_t{1} << (hash >> 6 * place & 63); };
  return bit(0) | bit(1) | bit(2) | bit(3);
}

}  // namespace

bool SuitsBloom(const Column& column) {
  if (column.encoding != Encoding::kOffsets) return column.strings.count >= kLeastStrings;
  if (column.max_code < column.rows / 2 || column.zones.empty() || !column.run_ends.empty()) return false;
  const Zone& middle = column.zones[column.zones.size() / 2];
  return middle.max_code - middle.min_code > column.max_code / 8;
}

cache::Chunk MakeBloom(const Column& column) {
  const std::vector<int64_t> keys = KeysOf(column);
  const auto words = std::make_shared<std::vector<uint64_t>>(keys.size() / kKeysPerWord + 1);
  for (const int64_t key : keys) (*words)[WordOf(MixBits(key), words->size())] |= BitsOf(MixBits(key));
  return {{reinterpret_cast<const char*>(words->data()), words->size() * sizeof(uint64_t)}, words};
}

bool MayHaveAny(const cache::Chunk& bloom, std::span<const int64_t> keys) {
  const std::span words(reinterpret_cast<const uint64_t*>(bloom.bytes.data()), bloom.bytes.size() / sizeof(uint64_t));
  return std::ranges::any_of(keys, [&](int64_t key) {
    const uint64_t hash = MixBits(key);
    return (BitsOf(hash) & ~words[WordOf(hash, words.size())]) == 0;
  });
}

}  // namespace varve::columns
