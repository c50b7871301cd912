#include "load/iceberg/deletion_vector.h"

#include <zlib.h>

#include <bit>

#include "base/error.h"

namespace varve::load::iceberg {
namespace {

constexpr std::string_view kMagic = "\xD1\xD3\x39\x64";
// Of Roaring's portable format, in which a container holds the values that share their upper 16 bits.
constexpr uint32_t kCookieWithoutRuns = 12346;
constexpr uint32_t kCookieWithRuns = 12347;
constexpr uint64_t kFewestContainersWithOffsets = 4;
constexpr uint32_t kMostListedValues = 4096;
constexpr uint32_t kContainerBits = 1 << 16;

[[noreturn]] void Fail() { throw Error(sqlstate::kBadFile, "a deletion vector in it is damaged"); }

struct LittleEndian {
  std::string_view Take(uint64_t count) {
    if (count > rest.size()) Fail();
    return std::exchange(rest, rest.substr(count)).substr(0, count);
  }

  template <typename Number>
  Number Read() {
    Number number = 0;
    Take(sizeof number).copy(reinterpret_cast<char*>(&number), sizeof number);
    return number;
  }

  std::string_view rest;
};

void ReadBitmap(LittleEndian& in, uint64_t high_bits, const std::function<void(uint64_t)>& take) {
  const auto cookie = in.Read<uint32_t>();
  const bool has_runs = cookie % kContainerBits == kCookieWithRuns;
  if (!has_runs && cookie != kCookieWithoutRuns) Fail();
  const uint64_t containers = has_runs ? cookie / kContainerBits + 1 : in.Read<uint32_t>();
  const std::string_view run_flags = in.Take(has_runs ? (containers + 7) / 8 : 0);
  LittleEndian headers{in.Take(containers * 2 * sizeof(uint16_t))};
  if (!has_runs || containers >= kFewestContainersWithOffsets) in.Take(containers * sizeof(uint32_t));
  for (uint64_t i = 0; i < containers; ++i) {
    const uint64_t base = high_bits + uint64_t{headers.Read<uint16_t>()} * kContainerBits;
    const uint32_t values = headers.Read<uint16_t>() + 1;
    if (has_runs && (run_flags[i / 8] >> i % 8 & 1) != 0) {
      for (auto runs = in.Read<uint16_t>(); runs > 0; --runs) {
        const uint64_t first = base + in.Read<uint16_t>();
        for (uint64_t value = first, last = first + in.Read<uint16_t>(); value <= last; ++value) take(value);
      }
    } else if (values <= kMostListedValues) {
      for (uint32_t value = 0; value < values; ++value) take(base + in.Read<uint16_t>());
    } else {
      for (uint64_t at = base; at < base + kContainerBits; at += 64) {
        for (auto word = in.Read<uint64_t>(); word != 0; word &= word - 1) take(at + std::countr_zero(word));
      }
    }
  }
}

}  // namespace

void ReadDeletionVector(std::string_view blob, const std::function<void(uint64_t)>& take) {
  LittleEndian outer{blob};
  LittleEndian in{outer.Take(std::byteswap(outer.Read<uint32_t>()))};
  const uint64_t checksum = crc32_z(0, reinterpret_cast<const Bytef*>(in.rest.data()), in.rest.size());
  if (std::byteswap(outer.Read<uint32_t>()) != checksum || in.Take(kMagic.size()) != kMagic) Fail();
  for (auto bitmaps = in.Read<uint64_t>(); bitmaps > 0; --bitmaps) {
    ReadBitmap(in, uint64_t{in.Read<uint32_t>()} << 32, take);
  }
}

}  // namespace varve::load::iceberg
