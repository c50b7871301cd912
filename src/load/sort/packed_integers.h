#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <type_traits>

// Integers as their distance from the least, in as few whole bytes as the greatest needs. For scratch files.
namespace varve::load {

// Values are read a whole word at a time, so this much must be readable past the last one.
inline constexpr size_t kPackingSlack = 16;

template <typename T>
void Put(const T& value, std::string& out) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename T>
T Take(const char*& in) {
  T value;
  std::memcpy(&value, in, sizeof value);
  in += sizeof value;
  return value;
}

// `values` is not empty.
template <typename T>
void PackIntegers(std::span<const T> values, std::string& out) {
  T least = values[0];
  T greatest = least;
  for (const T value : values) {
    least = std::min(least, value);
    greatest = std::max(greatest, value);
  }
  const auto distance = [least](T value) { return static_cast<uint64_t>(value) - static_cast<uint64_t>(least); };
  const auto width = static_cast<uint8_t>((std::bit_width(distance(greatest)) + 7) / 8);
  Put(least, out);
  Put(width, out);
  const size_t start = out.size();
  out.resize_and_overwrite(start + values.size() * width + sizeof(uint64_t), [&](char* bytes, size_t) {
    char* at = bytes + start;
    for (const T value : values) {
      const uint64_t word = distance(value);
      std::memcpy(at, &word, sizeof word);
      at += width;
    }
    return at - bytes;
  });
}

template <typename T>
void UnpackIntegers(const char*& in, std::span<T> values) {
  const uint64_t least = Take<std::make_unsigned_t<T>>(in);
  const auto width = Take<uint8_t>(in);
  const uint64_t mask = width == sizeof(uint64_t) ? UINT64_MAX : (uint64_t{1} << (8 * width)) - 1;
  const char* at = in;
  for (T& value : values) {
    uint64_t word = 0;
    std::memcpy(&word, at, sizeof word);
    value = static_cast<T>(least + (word & mask));
    at += width;
  }
  in = at;
}

}  // namespace varve::load
