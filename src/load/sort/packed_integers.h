#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <type_traits>
#include <utility>

#include "base/packed_bits.h"

// Integers as their distance from the least, in as few bits as the greatest needs. For scratch files.
namespace varve::load {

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

// `values` is not empty. Returns the least and the greatest.
template <typename T>
std::pair<T, T> PackIntegers(std::span<const T> values, std::string& out) {
  T least = values[0];
  T greatest = least;
  for (const T value : values) {
    least = std::min(least, value);
    greatest = std::max(greatest, value);
  }
  const auto distance = [least](T value) { return static_cast<uint64_t>(value) - static_cast<uint64_t>(least); };
  const auto bits = static_cast<uint8_t>(BitsFor(distance(greatest)));
  Put(least, out);
  Put(bits, out);
  const size_t start = out.size();
  const size_t end = start + PackedBytes(values.size(), bits);
  out.resize_and_overwrite(end + kPackingSlack, [&](char* bytes, size_t) {
    PackBits(values.size(), bits, bytes + start, [&](size_t i) { return distance(values[i]); });
    return end;
  });
  return {least, greatest};
}

template <typename T>
void UnpackIntegers(const char*& in, std::span<T> values) {
  const uint64_t least = Take<std::make_unsigned_t<T>>(in);
  const auto bits = Take<uint8_t>(in);
  const std::string_view packed(in, PackedBytes(values.size(), bits));
  UnpackBits(packed, values.size(), bits, [=](size_t i, uint64_t code) { values[i] = static_cast<T>(least + code); });
  in += packed.size();
}

}  // namespace varve::load
