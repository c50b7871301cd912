#include "columns/bloom.h"

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "base/hash.h"
#include "columns/key_map.h"

namespace varve::columns {
namespace {

// A key sets one bit in each word of one block, which lies in one line of the processor's cache.
using Block = std::array<uint32_t, 8>;

// One absent key in about 30,000 then passes. So a search for the values of a whole load still skips most row groups.
constexpr size_t kKeysPerBlock = sizeof(Block) / 4;
constexpr uint32_t kLeastHashedKeys = 4096;

size_t BlockOf(uint64_t hash, size_t blocks) { return (hash >> 32) * blocks >> 32; }

Block BitsOf(uint64_t hash) {
  constexpr int kBitsOfPlace = 5;
  const uint64_t places = MixBits(hash);
  Block bits;
  for (size_t word = 0; word < bits.size(); ++word) bits[word] = uint32_t{1} << (places >> kBitsOfPlace * word & 31);
  return bits;
}

}  // namespace

bool SuitsBloom(const Column& column) {
  if (column.encoding != Encoding::kOffsets)
    return (column.has_codes() ? column.strings.count : column.rows) >= kLeastHashedKeys;
  if (column.max_code < column.rows / 2 || column.zones.empty() || !column.run_ends.empty()) return false;
  const Zone& middle = column.zones[column.zones.size() / 2];
  return middle.max_code - middle.min_code > column.max_code / 8;
}

cache::Chunk MakeBloom(const Column& column) {
  std::vector<int64_t> keys = KeysOf(column);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());  // The lines of an order lie side by side.
  const auto blocks = std::make_shared<std::vector<Block>>(keys.size() / kKeysPerBlock + 1);
  for (const int64_t key : keys) {
    Block& block = (*blocks)[BlockOf(MixBits(key), blocks->size())];
    std::ranges::transform(block, BitsOf(MixBits(key)), block.begin(), std::bit_or());
  }
  return {{reinterpret_cast<const char*>(blocks->data()), blocks->size() * sizeof(Block)}, blocks};
}

std::pair<size_t, size_t> BloomBytesOf(int64_t key, size_t bloom_bytes) {
  const size_t begin = BlockOf(MixBits(key), bloom_bytes / sizeof(Block)) * sizeof(Block);
  return {begin, begin + sizeof(Block)};
}

bool MayHaveAny(const cache::Chunk& bloom, std::span<const int64_t> keys) {
  const std::span blocks(reinterpret_cast<const Block*>(bloom.bytes.data()), bloom.bytes.size() / sizeof(Block));
  for (const int64_t key : keys) __builtin_prefetch(&blocks[BlockOf(MixBits(key), blocks.size())]);
  return std::ranges::any_of(keys, [&](int64_t key) {
    const Block& block = blocks[BlockOf(MixBits(key), blocks.size())];
    const Block bits = BitsOf(MixBits(key));
    uint32_t lacking = 0;
    for (size_t word = 0; word < bits.size(); ++word) lacking |= bits[word] & ~block[word];
    return lacking == 0;
  });
}

}  // namespace varve::columns
