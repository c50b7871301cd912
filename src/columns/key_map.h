#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "columns/column.h"

namespace varve::columns {

// A key is an integer that fits an int64_t, or the hash of a string.
int64_t KeyOf(std::string_view text);
// For each row, or each entry if the column has a dictionary. A NULL's is unspecified.
std::vector<int64_t> KeysOf(const Column& keys);

// Puts the values of a join's key into a few buckets, such as products into their categories. It is made from one
// version of a joined table, and then stands by itself: that table's changes make it less useful, but never wrong.
// The type of its columns is text, or one whose integers always fit an int64_t.
class KeyMap {
 public:
  static constexpr uint32_t kMostBuckets = 254;
  static constexpr uint8_t kUnknown = 254;  // The bucket of the keys that it was not made with.
  static constexpr uint8_t kNull = 255;

  // `buckets` has one for each row of `keys`, or kUnknown to leave it out. A repeated key takes its lowest.
  // `attribute` tells what the buckets stand for.
  static std::shared_ptr<const KeyMap> Of(uint64_t attribute, const Column& keys, std::span<const uint8_t> buckets);
  // From bytes(). Equal maps share their memory.
  static std::shared_ptr<const KeyMap> Parse(std::string_view bytes);
  // About the size of a map of those keys.
  static uint64_t BytesFor(const Column& keys);

  // For each row, and kSlackBytes more.
  std::vector<uint8_t> BucketsOf(const Column& keys) const;
  uint8_t BucketOf(int64_t key) const;
  // Whether `count` different keys of a bucket are surely all that fall into it. Strings are known by their hashes
  // only.
  bool IsAllOf(uint8_t bucket, uint64_t count) const { return !header_.hashes_strings && count == sizes_[bucket]; }

  uint64_t id() const { return id_; }  // Of its content.
  uint64_t attribute() const { return header_.attribute; }
  std::string_view bytes() const { return bytes_; }

 private:
  // Then come the keys, mixed and in ascending order, unless they count up from `first_key`, and then their buckets.
  struct Header {
    uint64_t attribute = 0;
    int64_t first_key = 0;
    uint32_t keys = 0;
    uint16_t counts_up = 0;
    uint16_t hashes_strings = 0;
  };

  KeyMap(std::string_view bytes, uint64_t id);

  const std::string bytes_;
  const uint64_t id_;
  Header header_;
  std::span<const uint64_t> mixed_keys_;
  std::span<const uint8_t> buckets_;
  std::vector<uint32_t> starts_;  // Of the mixed keys, by their highest bits.
  int shift_ = 0;
  std::array<uint64_t, 256> sizes_{};
};
using KeyMapPtr = std::shared_ptr<const KeyMap>;

}  // namespace varve::columns
