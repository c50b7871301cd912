#include "sql/wire/rice_code.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/wide_instructions.h"

namespace varve::sql {
namespace {

constexpr size_t kBlock = 64;
constexpr size_t kBlocksAtOnce = 8;
// What a gap has beyond this follows in kEscapeBits.
constexpr uint32_t kMostInUnary = 15;
constexpr int kEscapeBits = 32;

// A byte for each gap of a block.
struct Bytes {
  __m128i& quarter(size_t i) { return reinterpret_cast<__m128i*>(all.data())[i]; }

  // The top bit of each byte of what `transform` makes of them.
  uint64_t TopBits(auto transform) {
    uint64_t bits = 0;
    for (size_t i = 0; i < 4; ++i) bits |= static_cast<uint64_t>(_mm_movemask_epi8(transform(quarter(i)))) << 16 * i;
    return bits;
  }

  // Adds `addend` to those whose bit is set.
  void AddWhere(uint64_t bits, uint8_t addend) {
    const __m128i own_bit = _mm_set1_epi64x(static_cast<int64_t>(0x8040201008040201));
    const __m128i once = _mm_cvtsi64_si128(static_cast<int64_t>(bits));
    const __m128i twice = _mm_unpacklo_epi8(once, once);
    for (size_t i = 0; i < 4; ++i) {
      const __m128i fourfold = i < 2 ? _mm_unpacklo_epi16(twice, twice) : _mm_unpackhi_epi16(twice, twice);
      const __m128i spread =
          i % 2 == 0 ? _mm_unpacklo_epi32(fourfold, fourfold) : _mm_unpackhi_epi32(fourfold, fourfold);
      const __m128i is_set = _mm_cmpeq_epi8(_mm_and_si128(spread, own_bit), own_bit);
      quarter(i) = _mm_add_epi8(quarter(i), _mm_and_si128(is_set, _mm_set1_epi8(static_cast<char>(addend))));
    }
  }

  alignas(sizeof(__m128i)) std::array<uint8_t, kBlock> all{};
};

uint64_t FirstBits(size_t count) { return count == 64 ? ~uint64_t{0} : (uint64_t{1} << count) - 1; }

[[gnu::target("bmi2")]] uint64_t GatherWide(uint64_t bits, uint64_t places) { return _pext_u64(bits, places); }
[[gnu::target("bmi2")]] uint64_t ScatterWide(uint64_t bits, uint64_t places) { return _pdep_u64(bits, places); }

// Moves the bits at `places` to the lowest ones.
uint64_t Gather(uint64_t bits, uint64_t places) {
  if (HasWideInstructions()) return GatherWide(bits, places);
  uint64_t packed = 0;
  for (int i = 0; places != 0; places &= places - 1, ++i) packed |= (bits >> std::countr_zero(places) & 1) << i;
  return packed;
}

uint64_t Scatter(uint64_t bits, uint64_t places) {
  if (HasWideInstructions()) return ScatterWide(bits, places);
  uint64_t spread = 0;
  for (; places != 0; places &= places - 1, bits >>= 1) spread |= (bits & 1) << std::countr_zero(places);
  return spread;
}

class BitWriter {
 public:
  explicit BitWriter(char* out) : out_(out) {}

  // Writes those of `bits` that `places` has.
  void Put(uint64_t bits, uint64_t places) {
    const uint64_t packed = Gather(bits, places);
    const std::array words = {pending_ | packed << used_, packed >> 1 >> (63 - used_)};
    std::memcpy(out_, words.data(), sizeof(uint64_t));
    used_ += std::popcount(places);
    pending_ = used_ < 64 ? words[0] : words[1];
    out_ += used_ / 64 * sizeof(uint64_t);
    used_ %= 64;
  }

  char* Finish() { return static_cast<char*>(std::memcpy(out_, &pending_, sizeof pending_)) + (used_ + 7) / 8; }

 private:
  char* out_;
  uint64_t pending_ = 0;
  size_t used_ = 0;
};

// It gives zeros past the end.
class BitReader {
 public:
  explicit BitReader(std::string_view bytes) : bytes_(bytes) {}

  uint64_t Take(uint64_t places) {
    unsigned __int128 window = 0;
    if (bit_ / 8 + sizeof window <= bytes_.size()) [[likely]] {
      std::memcpy(&window, bytes_.data() + bit_ / 8, sizeof window);
    } else {
      std::array<char, sizeof window> last{};
      bytes_.copy(last.data(), last.size(), std::min(bit_ / 8, bytes_.size()));
      window = std::bit_cast<unsigned __int128>(last);
    }
    const auto bits = static_cast<uint64_t>(window >> bit_ % 8);
    bit_ += std::popcount(places);
    return Scatter(bits, places);
  }

  bool is_at_end() const { return (bit_ + 7) / 8 == bytes_.size(); }

 private:
  const std::string_view bytes_;
  size_t bit_ = 0;
};

using Gaps = std::array<uint32_t, kBlock>;

// Those that are not among `places` are 0.
void WriteBlock(const Gaps& gaps, uint64_t places, int low_bits, BitWriter& out) {
  Bytes bytes;
  for (int first = 0; first < low_bits; first += 8) {
    for (size_t i = 0; i < kBlock; ++i) bytes.all[i] = static_cast<uint8_t>(gaps[i] >> first);
    for (int bit = 0; bit < std::min(8, low_bits - first); ++bit) {
      out.Put(bytes.TopBits([&](__m128i some) { return _mm_slli_epi16(some, 7 - bit); }), places);
    }
  }
  for (size_t i = 0; i < kBlock; ++i) bytes.all[i] = static_cast<uint8_t>(std::min(gaps[i] >> low_bits, kMostInUnary));
  for (char level = 0; places != 0 && level < char{kMostInUnary}; ++level) {
    const uint64_t over = bytes.TopBits([&](__m128i some) { return _mm_cmpgt_epi8(some, _mm_set1_epi8(level)); });
    out.Put(over, std::exchange(places, over));
  }
  for (; places != 0; places &= places - 1) {
    out.Put((gaps[std::countr_zero(places)] >> low_bits) - kMostInUnary, FirstBits(kEscapeBits));
  }
}

void ReadBlock(BitReader& in, uint64_t places, int low_bits, uint32_t* __restrict gaps) {
  std::fill_n(gaps, kBlock, 0);
  for (int first = 0; first < low_bits; first += 8) {
    Bytes lows;
    for (int bit = 0; bit < std::min(8, low_bits - first); ++bit) lows.AddWhere(in.Take(places), 1U << bit);
    for (size_t i = 0; i < kBlock; ++i) gaps[i] |= uint32_t{lows.all[i]} << first;
  }
  Bytes highs;
  for (uint32_t level = 0; places != 0 && level < kMostInUnary; ++level) highs.AddWhere(places = in.Take(places), 1);
  for (size_t i = 0; i < kBlock; ++i) gaps[i] |= uint32_t{highs.all[i]} << low_bits;
  for (; places != 0; places &= places - 1)
    gaps[std::countr_zero(places)] += in.Take(FirstBits(kEscapeBits)) << low_bits;
}

}  // namespace

RiceCode::RiceCode(size_t count, uint32_t limit)
    : count_(count),
      limit_(limit),
      low_bits_(std::max(std::bit_width(limit / std::max<size_t>(count, 1) * 31 / 32), 1) - 1) {}

size_t RiceCode::usual_bytes() const { return (count_ * (low_bits_ + 1) + (limit_ >> low_bits_)) / 8; }

size_t RiceCode::most_bytes() const {
  return usual_bytes() + (limit_ >> low_bits_) / kMostInUnary * (kEscapeBits / 8) + 2 * sizeof(uint64_t);
}

char* RiceCode::Write(std::span<const uint32_t> values, uint32_t first, char* out) const {
  BitWriter writer(out);
  for (size_t done = 0; done < values.size(); done += kBlock) {
    const std::span<const uint32_t> block = values.subspan(done, std::min(kBlock, values.size() - done));
    Gaps gaps{block[0] - std::exchange(first, block.back() + 1)};
    for (size_t i = 1; i < block.size(); ++i) gaps[i] = block[i] - block[i - 1] - 1;
    WithWideInstructions([&] { WriteBlock(gaps, FirstBits(block.size()), low_bits_, writer); });
  }
  return writer.Finish();
}

bool RiceCode::Read(std::string_view bytes, absl::FunctionRef<void(std::span<const uint32_t>)> visit) const {
  BitReader reader(bytes);
  std::array<uint32_t, kBlocksAtOnce * kBlock> values;  // NOLINT(*-member-init): written before it is read.
  uint64_t next = 0;
  for (size_t done = 0; done < count_; done += values.size()) {
    const size_t count = std::min(values.size(), count_ - done);
    for (size_t i = 0; i < count; i += kBlock)
      WithWideInstructions([&] { ReadBlock(reader, FirstBits(std::min(kBlock, count - i)), low_bits_, &values[i]); });
    for (uint32_t& value : std::span(values).first(count)) {
      next += uint64_t{value} + 1;
      value = static_cast<uint32_t>(next - 1);
    }
    if (next > limit_) return false;
    visit(std::span(values).first(count));
  }
  return reader.is_at_end();
}

}  // namespace varve::sql
