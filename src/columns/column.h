#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

// The scan-ready form of one column of one row group.
namespace varve::columns {

inline constexpr uint32_t kZoneRows = 1024;
// Every array starts at a multiple of 16 bytes, and this many bytes past its end may be read.
inline constexpr size_t kSlackBytes = 64;

enum class Encoding : uint8_t {
  // value = base + code * step. For every type that DuckDB holds as an integer or a boolean (dates, times, decimals
  // and enums too) other than UUID, unless a value is outside int64_t.
  kOffsets,
  // value = strings[code]. The strings are distinct and ascend by their bytes. For a UUID they are the 16 bytes that
  // DuckDB holds, and ascend as the UUIDs do.
  kDictionary,
  // No codes. `data` is DuckDB's own array of `width`-byte values or, for a string type, value = strings[row].
  kPlain,
};

// Of kZoneRows rows. The codes are exact and ignore NULLs, so min_code > max_code if all rows are NULL.
struct Zone {
  uint64_t min_code = 0;
  uint64_t max_code = 0;
  uint32_t nulls = 0;
  uint32_t first_run = 0;  // The run of its first row, if the column has runs.
};

struct Strings {
  std::string_view operator[](size_t i) const { return {bytes + offsets[i], offsets[i + 1] - offsets[i]}; }

  uint32_t count = 0;
  const uint32_t* offsets = nullptr;  // count + 1 of them.
  const char* bytes = nullptr;
};

// A view of verified, immutable memory, valid while `owner` is held. The same column may be encoded differently in
// each row group.
struct Column {
  bool has_codes() const { return encoding != Encoding::kPlain; }
  // Apart from its NULLs.
  bool is_constant() const { return has_codes() && width == 0; }
  bool IsValid(uint32_t row) const { return validity == nullptr || ((validity[row / 64] >> (row % 64)) & 1) != 0; }
  template <typename T>
  const T* data_as() const {
    return static_cast<const T*>(data);
  }

  // These three are for kOffsets. The bounds enclose the values, and are exact for a whole row group.
  int64_t ValueOf(uint64_t code) const { return static_cast<int64_t>(static_cast<uint64_t>(base) + code * step); }
  int64_t min() const { return base; }
  int64_t max() const { return ValueOf(max_code); }

  // `index` is a run if the column has runs, and otherwise a row.
  uint64_t StoredCode(uint32_t index) const {
    if (width == 0) return 0;
    if (width == 1) return data_as<uint8_t>()[index];
    if (width == 2) return data_as<uint16_t>()[index];
    return width == 4 ? data_as<uint32_t>()[index] : data_as<uint64_t>()[index];
  }
  uint32_t RunOf(uint32_t row) const {
    uint32_t run = zones[row / kZoneRows].first_run;
    while (run_ends[run] <= row) ++run;
    return run;
  }
  // For a few rows only: decode.h has the loops.
  uint64_t CodeAt(uint32_t row) const { return StoredCode(run_ends.empty() ? row : RunOf(row)); }

  Encoding encoding = Encoding::kOffsets;
  uint8_t width = 0;  // Bytes in a code: 1, 2, 4, 8, or 0 if every code is 0 and none is stored.
  uint32_t rows = 0;
  uint32_t nulls = 0;
  // Unsigned codes, one for each row or run. A NULL row has some code up to max_code, or a plain value of zeros.
  const void* data = nullptr;
  // If not empty, the rows from run_ends[i - 1] up to run_ends[i] have the i-th code. Never for kPlain or width 0.
  std::span<const uint32_t> run_ends;
  const uint64_t* validity = nullptr;  // Null if there is no NULL. A set bit is a value, as in DuckDB.
  int64_t base = 0;
  uint64_t step = 1;
  uint64_t max_code = 0;
  Strings strings;
  std::span<const Zone> zones;  // Empty for kPlain and for width 0.
  std::shared_ptr<const void> owner;
};

}  // namespace varve::columns
