#include "columns/key_map.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <mutex>
#include <numeric>

#include "base/error.h"
#include "base/hash.h"
#include "base/memory/budget.h"
#include "columns/decode.h"

namespace varve::columns {
namespace {

constexpr uint64_t kBytesPerListedKey = sizeof(uint64_t) + 1;

bool HasStrings(const Column& keys) { return keys.encoding != Encoding::kOffsets; }

bool CountsUp(const Column& keys) {
  return !HasStrings(keys) && keys.max_code * keys.step < kBytesPerListedKey * keys.rows;
}

int64_t HashOf(std::string_view text) { return static_cast<int64_t>(HashBytes(text)); }

// Calls `visit` with each row and what `of_key` gives for its key. For a NULL that is unspecified.
void ForEachKey(const Column& keys, const auto& of_key, const auto& visit) {
  if (keys.encoding == Encoding::kPlain) {
    for (uint32_t row = 0; row < keys.rows; ++row) visit(row, of_key(HashOf(keys.strings[row])));
    return;
  }
  std::vector<std::decay_t<decltype(of_key(int64_t{}))>> by_entry(keys.strings.count);
  for (uint32_t entry = 0; entry < by_entry.size(); ++entry) by_entry[entry] = of_key(HashOf(keys.strings[entry]));
  std::array<int64_t, kZoneRows> values;
  std::array<uint32_t, kZoneRows> codes;
  for (uint32_t first = 0; first < keys.rows; first += kZoneRows) {
    const Rows rows{first, std::min(kZoneRows, keys.rows - first)};
    if (HasStrings(keys)) {
      DecodeCodes(keys, rows, codes.data());
      for (uint32_t i = 0; i < rows.count; ++i) visit(first + i, by_entry[codes[i]]);
    } else {
      DecodeIntegers(keys, rows, values.data());
      for (uint32_t i = 0; i < rows.count; ++i) visit(first + i, of_key(values[i]));
    }
  }
}

void Append(std::string& bytes, const auto& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

}  // namespace

uint64_t KeyMap::BytesFor(const Column& keys) {
  return CountsUp(keys) ? keys.max_code * keys.step + 1 : kBytesPerListedKey * keys.rows;
}

KeyMapPtr KeyMap::Of(uint64_t attribute, const Column& keys, std::span<const uint8_t> buckets) {
  Header header{.attribute = attribute, .counts_up = CountsUp(keys), .hashes_strings = HasStrings(keys)};
  std::string bytes;
  if (header.counts_up) {
    header.first_key = keys.min();
    header.keys = BytesFor(keys);
    Append(bytes, header);
    bytes.append(header.keys, static_cast<char>(kUnknown));
    auto* by_key = reinterpret_cast<uint8_t*>(bytes.data() + sizeof header);
    ForEachKey(keys, std::identity(), [&](uint32_t row, int64_t key) {
      if (keys.IsValid(row)) by_key[key - keys.min()] = std::min(by_key[key - keys.min()], buckets[row]);
    });
    return Parse(bytes);
  }
  std::vector<std::pair<uint64_t, uint8_t>> listed;
  ForEachKey(keys, MixBits, [&](uint32_t row, uint64_t mixed) {
    if (keys.IsValid(row) && buckets[row] != kUnknown) listed.emplace_back(mixed, buckets[row]);
  });
  std::ranges::sort(listed);
  listed.erase(std::ranges::unique(listed, {}, [](const auto& key) { return key.first; }).begin(), listed.end());
  header.keys = listed.size();
  Append(bytes, header);
  for (const auto& key : listed) Append(bytes, key.first);
  for (const auto& key : listed) Append(bytes, key.second);
  return Parse(bytes);
}

KeyMapPtr KeyMap::Parse(std::string_view bytes) {
  static std::mutex mutex;
  static absl::flat_hash_map<uint64_t, std::weak_ptr<const KeyMap>> in_use;
  const memory::WorkingFor shared(memory::kNobody);
  const uint64_t id = HashBytes(bytes);
  const std::lock_guard lock(mutex);
  absl::erase_if(in_use, [](const auto& entry) { return entry.second.expired(); });
  KeyMapPtr map = in_use[id].lock();
  if (!map) in_use[id] = map = KeyMapPtr(new KeyMap(bytes, id));
  return map;
}

KeyMap::KeyMap(std::string_view bytes, uint64_t id) : bytes_(bytes), id_(id) {
  VARVE_CHECK(bytes.size() >= sizeof header_);
  std::memcpy(&header_, bytes.data(), sizeof header_);
  mixed_keys_ = {reinterpret_cast<const uint64_t*>(bytes_.data() + sizeof header_),
                 header_.counts_up ? 0 : header_.keys};
  VARVE_CHECK(bytes.size() == sizeof header_ + mixed_keys_.size_bytes() + header_.keys);
  buckets_ = {reinterpret_cast<const uint8_t*>(mixed_keys_.data() + mixed_keys_.size()), header_.keys};
  for (const uint8_t bucket : buckets_) ++sizes_[bucket];
  sizes_[kUnknown] = sizes_[kNull] = UINT64_MAX;

  shift_ = 64 - std::bit_width(mixed_keys_.size() / 2 + 1);
  starts_.resize((size_t{1} << (64 - shift_)) + 1);
  for (const uint64_t mixed : mixed_keys_) ++starts_[mixed >> shift_];
  std::exclusive_scan(starts_.begin(), starts_.end(), starts_.begin(), 0U);
}

uint8_t KeyMap::BucketOf(int64_t key) const {
  if (header_.counts_up) {
    const uint64_t place = static_cast<uint64_t>(key) - static_cast<uint64_t>(header_.first_key);
    return place < buckets_.size() ? buckets_[place] : kUnknown;
  }
  const uint64_t mixed = MixBits(key);
  for (uint32_t place = starts_[mixed >> shift_]; place < starts_[(mixed >> shift_) + 1]; ++place) {
    if (mixed_keys_[place] == mixed) return buckets_[place];
  }
  return kUnknown;
}

std::vector<uint8_t> KeyMap::BucketsOf(const Column& keys) const {
  std::vector<uint8_t> buckets(keys.rows + kSlackBytes);
  ForEachKey(
      keys, [this](int64_t key) { return BucketOf(key); },
      [out = buckets.data()](uint32_t row, uint8_t bucket) { out[row] = bucket; });
  for (uint32_t row = 0; row < keys.rows && keys.nulls != 0; ++row) {
    if (!keys.IsValid(row)) buckets[row] = kNull;
  }
  return buckets;
}

}  // namespace varve::columns
