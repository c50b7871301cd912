#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

// The vector loops, compiled for several instruction sets, of which the processor's best is chosen at the first call.
// They work in whole vectors, so every array of int64_t has kPadding items after its last, which they read and write.
namespace varve::exec::kernels::simd {

inline constexpr size_t kPadding = 64;

// Unsigned integers of 1, 2, 4 or 8 bytes, followed by 64 readable bytes.
struct Codes {
  const void* data = nullptr;
  uint8_t width = 0;
};

// Passes the codes from `low` to `high`. With `bits`, only those whose bit (code - low + first_bit) is set.
struct CodeTest {
  bool Passes(uint64_t code) const {
    if (flags != nullptr) return flags[code] != 0;
    const uint64_t bit = code - low + first_bit;
    return code - low <= high - low && (bits == nullptr || (bits[bit / 32] >> (bit % 32) & 1) != 0);
  }
  bool is_range() const { return bits == nullptr && flags == nullptr; }

  uint64_t low = 0;
  uint64_t high = 0;
  const uint32_t* bits = nullptr;
  uint32_t first_bit = 0;
  const uint8_t* flags = nullptr;  // If set, it decides: 0 or 1 for every code of the column.
};

enum class Operation : uint8_t {
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kTimesSign,
  kAnd,
  kOr,
  kAndNot,
  kEqual,
  kUnequal,
  kLess,
  kAtMost
};

enum class Rounding : uint8_t { kDown, kUp, kToZero, kHalfAway, kHalfEven };
// kToFloat gives the nearest double that is a float.
enum class RealFunction : uint8_t { kAbs, kNegate, kRoot, kToFloat, kToInteger };

// Doubles from `low` to `high`, and perhaps NaN.
struct RealRange {
  double low = 0;
  double high = 0;
  bool has_nan = false;
};

struct Bounds {
  int64_t min = 0;
  int64_t max = 0;
};

// Clears, in words [begin, end) of `mask`, the bits of the rows whose codes fail.
void KeepPassing(Codes codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end);
// The same for floats or doubles, and the whole mask.
void KeepReals(Codes reals, const RealRange& range, uint64_t* mask, size_t words);
// Whether such codes are tested faster by flags than by bits, while the flags stay in the cache.
bool PrefersFlags(uint8_t width, const CodeTest& test);
// Makes a flag of each bit.
void SpreadBits(const uint64_t* bits, size_t words, uint8_t* flags);
size_t CountBits(const uint64_t* mask, size_t words);
// Lists the set bits from `word` on, and advances it, while a whole word still fits into `capacity`.
size_t ListBits(const uint64_t* mask, size_t& word, size_t words, int64_t* out, size_t capacity);
// Lists the positions whose flag, 0 or 1, equals `wanted`.
size_t ListFlags(const int64_t* flags, int64_t wanted, size_t count, int64_t* out);
// Keeps each pair that differs from the one before it, and counts them. `count` is not 0.
size_t DropRepeats(const int64_t* groups, const int64_t* values, size_t count, int64_t* kept_groups,
                   int64_t* kept_values);

// Reads no further than `count`.
void Widen(Codes codes, bool is_signed, size_t count, int64_t* out);
// out = base + step * codes[rows], for rows that ascend strictly.
void Gather(Codes codes, int64_t base, uint64_t step, const int64_t* rows, size_t count, int64_t* out);
// The same for rows in any order, out of `size`.
void GatherAnywhere(Codes codes, size_t size, int64_t base, uint64_t step, const int64_t* rows, size_t count,
                    int64_t* out);
// The same for a code a run. The rows ascend, and `run` is not past the run of the first.
void GatherRuns(Codes codes, const uint32_t* run_ends, size_t run, int64_t base, uint64_t step, const int64_t* rows,
                size_t count, int64_t* out);
// out = whether bit `rows` is clear. A further word of `bits` is readable. Says whether any is.
bool GatherClearBits(const uint64_t* bits, const int64_t* rows, size_t count, int64_t* out);
// The same for the rows from `first` on.
bool SpreadClearBits(const uint64_t* bits, size_t first, size_t count, int64_t* out);
// out = values[positions], for ascending positions. It may work in place.
void Take(const int64_t* values, const int64_t* positions, size_t count, int64_t* out);
// out = table[keys - first], where the keys lie in the table, which is padded too. Says whether any result is negative.
bool LookUp(const int32_t* table, size_t size, int64_t first, const int64_t* keys, size_t count, int64_t* out);
void LookUp(const int64_t* table, size_t size, const int64_t* keys, size_t count, int64_t* out);

// Not for kDivide. Arithmetic wraps around, and comparisons give 0 or 1. kAndNot keeps `left` where the flag `right` is
// 0, else gives 0. kTimesSign negates `left` where `right` is negative.
void Apply(Operation operation, const int64_t* left, const int64_t* right, size_t count, int64_t* out);
void Fill(int64_t value, size_t count, int64_t* out);
// out = values * factor + offset
void Scale(const int64_t* values, int64_t factor, int64_t offset, size_t count, int64_t* out);
// out = DuckDB's hash of the word `values & mask`
void Hash(const int64_t* values, uint64_t mask, size_t count, int64_t* out);
// out = values >> bits
void ShiftDown(const int64_t* values, int bits, size_t count, int64_t* out);
// out = first + floor((values - origin) / divisor), where those differences lie in [0, 2^52).
void Divide(const int64_t* values, int64_t origin, int64_t divisor, int64_t first, size_t count, int64_t* out);
// out = values - first if that lies in [0, size), or else `otherwise`. Says whether it was ever that.
bool Offsets(const int64_t* values, int64_t first, uint64_t size, int64_t otherwise, size_t count, int64_t* out);
// out = flags ? yes : no
void Choose(const int64_t* flags, const int64_t* yes, const int64_t* no, size_t count, int64_t* out);
// `count` is not 0.
Bounds FindBounds(const int64_t* values, size_t count);

// These hold doubles as their bits. This one is for kAdd, kSubtract, kMultiply, kDivide and SQL's comparisons.
void ApplyToReals(Operation operation, const int64_t* left, const int64_t* right, size_t count, int64_t* out);
void ApplyToReals(RealFunction function, const int64_t* values, size_t count, int64_t* out);
void RoundReals(Rounding rounding, const int64_t* values, size_t count, int64_t* out);
bool RealsLieWithin(const int64_t* values, double min, double max, size_t count);
// From the bits of floats.
void WidenFloats(const int64_t* values, size_t count, int64_t* out);
// out = values / divisor
void ToReals(const int64_t* values, double divisor, size_t count, int64_t* out);
// Integers in SQL's order of the doubles, where NaN is the greatest. Unless `joins_zeros`, -0 comes before 0.
void OrderReals(const int64_t* values, bool joins_zeros, size_t count, int64_t* out);
inline int64_t RealOfOrder(int64_t order) { return order < 0 ? order ^ INT64_MAX : order; }

// Sets a flag for each of `count` strings that contains `needle`, which is not empty. String i is the bytes from
// offsets[i] up to offsets[i + 1], and 64 more are readable after the last. Says whether it set any.
bool FindInStrings(const char* bytes, const uint32_t* offsets, size_t count, std::string_view needle,
                   bool ignores_ascii_case, int64_t* out);
// Gives the number of UTF-8 characters in each of those `strings`, which are laid out likewise.
void CountCharacters(const char* bytes, const uint32_t* offsets, const int64_t* strings, size_t count, int64_t* out);

// Each row's group. If those lie close together, they are reduced in registers.
struct Groups {
  const int64_t* ids = nullptr;
  Bounds bounds;
};

inline constexpr size_t kMaxSummed = 4;
struct Addend {
  const int64_t* values = nullptr;
  size_t cell = 0;
};
// For each row, adds each of `columns` to cells[group * stride + cell]. Neighbouring cells cost least.
void AddToGroups(const Groups& groups, const Addend* columns, size_t column_count, size_t count, int64_t* cells,
                 size_t stride);

enum class Reduction : uint8_t { kRealSum, kMin, kMax };
constexpr int64_t IdentityOf(Reduction reduction) {
  return reduction == Reduction::kMin ? INT64_MAX : reduction == Reduction::kMax ? INT64_MIN : 0;
}
void ReduceToGroups(Reduction reduction, const Groups& groups, const int64_t* values, size_t count, int64_t* cells);

}  // namespace varve::exec::kernels::simd
