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
constexpr size_t kKeysAhead = 16;

bool HasStrings(const Column& keys) { return keys.encoding != Encoding::kOffsets; }

bool CountsUp(const Column& keys) {
  return !HasStrings(keys) && keys.max_code * keys.step < kBytesPerListedKey * keys.rows;
}

// Turns something for each of KeysOf into something for each row.
template <typename T>
std::vector<T> ByRow(const Column& keys, std::vector<T> by_key) {
  if (keys.encoding != Encoding::kDictionary) return by_key;
  std::vector<uint32_t> codes(keys.rows);
  DecodeCodes(keys, {.count = keys.rows}, codes.data());
  std::vector<T> by_row(keys.rows);
  std::ranges::transform(codes, by_row.begin(), [&](uint32_t code) { return by_key[code]; });
  return by_row;
}

void Append(std::string& bytes, const auto& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

}  // namespace

int64_t KeyOf(std::string_view text) { return static_cast<int64_t>(HashBytes(text)); }

std::vector<int64_t> KeysOf(const Column& keys) {
  std::vector<int64_t> all(keys.strings.count != 0 ? keys.strings.count : keys.rows);
  for (uint32_t row = 0; HasStrings(keys) && keys.strings.count == 0 && row < keys.rows; ++row)
    all[row] = KeyOf({keys.data_as<char>() + size_t{row} * keys.width, keys.width});
  for (uint32_t i = 0; i < keys.strings.count; ++i) all[i] = KeyOf(keys.strings[i]);
  if (!HasStrings(keys)) DecodeIntegers(keys, {.count = keys.rows}, all.data());
  return all;
}

uint64_t KeyMap::BytesFor(const Column& keys) {
  return CountsUp(keys) ? keys.max_code * keys.step + 1 : kBytesPerListedKey * keys.rows;
}

KeyMapPtr KeyMap::Of(uint64_t attribute, const Column& keys, std::span<const uint8_t> buckets) {
  Header header{.attribute = attribute, .counts_up = CountsUp(keys), .hashes_strings = HasStrings(keys)};
  const std::vector<int64_t> values = ByRow(keys, KeysOf(keys));
  std::string bytes;
  if (header.counts_up) {
    header.first_key = keys.min();
    header.keys = BytesFor(keys);
    Append(bytes, header);
    bytes.append(header.keys, static_cast<char>(kUnknown));
    auto* by_key = reinterpret_cast<uint8_t*>(bytes.data() + sizeof header);
    for (uint32_t row = 0; row < keys.rows; ++row) {
      if (keys.IsValid(row))
        by_key[values[row] - keys.min()] = std::min(by_key[values[row] - keys.min()], buckets[row]);
    }
    return Parse(bytes);
  }
  std::vector<std::pair<uint64_t, uint8_t>> listed;
  for (uint32_t row = 0; row < keys.rows; ++row) {
    if (keys.IsValid(row) && buckets[row] != kUnknown) listed.emplace_back(MixBits(values[row]), buckets[row]);
  }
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
  starts_.resize(size_t{1} << (64 - shift_));
  for (const uint64_t mixed : mixed_keys_) ++starts_[mixed >> shift_];
  std::exclusive_scan(starts_.begin(), starts_.end(), starts_.begin(), 0U);
}

uint8_t KeyMap::BucketOf(int64_t key) const {
  if (header_.counts_up) {
    const uint64_t place = static_cast<uint64_t>(key) - static_cast<uint64_t>(header_.first_key);
    return place < buckets_.size() ? buckets_[place] : kUnknown;
  }
  if (mixed_keys_.empty()) return kUnknown;
  const uint64_t mixed = MixBits(key);
  // The first steps have no branch to mispredict.
  const size_t last = mixed_keys_.size() - 1;
  size_t place = std::min<size_t>(starts_[mixed >> shift_], last);
  for (int step = 0; step < 3; ++step) place = std::min<size_t>(place + (mixed_keys_[place] < mixed), last);
  while (mixed_keys_[place] < mixed && place != last) ++place;
  return mixed_keys_[place] == mixed ? buckets_[place] : kUnknown;
}

std::vector<uint8_t> KeyMap::BucketsOf(const Column& keys) const {
  const std::vector<int64_t> values = KeysOf(keys);
  std::vector<uint8_t> buckets(values.size());
  for (size_t i = 0; i < values.size(); ++i) {
    if (!mixed_keys_.empty() && i + 2 * kKeysAhead < values.size()) {
      __builtin_prefetch(&starts_[MixBits(values[i + 2 * kKeysAhead]) >> shift_]);
      const uint32_t start = starts_[MixBits(values[i + kKeysAhead]) >> shift_];
      __builtin_prefetch(mixed_keys_.data() + start);
      __builtin_prefetch(buckets_.data() + start);
    }
    buckets[i] = BucketOf(values[i]);
  }
  buckets = ByRow(keys, std::move(buckets));
  buckets.resize(keys.rows + kSlackBytes);
  for (uint32_t row = 0; row < keys.rows && keys.nulls != 0; ++row) {
    if (!keys.IsValid(row)) buckets[row] = kNull;
  }
  return buckets;
}

}  // namespace varve::columns
