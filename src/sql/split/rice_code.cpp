#include "sql/split/rice_code.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

namespace varve::sql {
namespace {

constexpr size_t kBlock = 64;
constexpr size_t kBlocksAtOnce = 8;
// What a gap has beyond this follows in kEscapeBits.
constexpr uint32_t kMostInUnary = 15;
constexpr int kEscapeBits = 32;

// A byte for each gap of a block.
struct Bytes {
  __m256i& half(size_t i) { return reinterpret_cast<__m256i*>(all.data())[i]; }

  // The top bit of each byte of what `transform` makes of them.
  uint64_t TopBits(auto transform) {
    const auto of_half = [&](size_t i) -> uint64_t {
      return static_cast<uint32_t>(_mm256_movemask_epi8(transform(half(i))));
    };
    return of_half(0) | of_half(1) << 32;
  }

  // Adds `addend` to those whose bit is set.
  void AddWhere(uint64_t bits, uint8_t addend) {
    const __m256i sources = _mm256_setr_epi64x(0, 0x0101010101010101, 0x0202020202020202, 0x0303030303030303);
    const __m256i own_bit = _mm256_set1_epi64x(static_cast<int64_t>(0x8040201008040201));
    for (size_t i = 0; i < 2; ++i, bits >>= 32) {
      const __m256i spread = _mm256_shuffle_epi8(_mm256_set1_epi32(static_cast<int32_t>(bits)), sources);
      const __m256i is_set = _mm256_cmpeq_epi8(_mm256_and_si256(spread, own_bit), own_bit);
      half(i) = _mm256_add_epi8(half(i), _mm256_and_si256(is_set, _mm256_set1_epi8(static_cast<char>(addend))));
    }
  }

  alignas(sizeof(__m256i)) std::array<uint8_t, kBlock> all{};
};

uint64_t FirstBits(size_t count) { return _bzhi_u64(~uint64_t{0}, count); }

class BitWriter {
 public:
  explicit BitWriter(char* out) : out_(out) {}

  // Writes those of `bits` that `places` has.
  void Put(uint64_t bits, uint64_t places) {
    const uint64_t packed = _pext_u64(bits, places);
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
    return _pdep_u64(bits, places);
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
      out.Put(bytes.TopBits([&](__m256i some) { return _mm256_slli_epi16(some, 7 - bit); }), places);
    }
  }
  for (size_t i = 0; i < kBlock; ++i) bytes.all[i] = static_cast<uint8_t>(std::min(gaps[i] >> low_bits, kMostInUnary));
  for (char level = 0; places != 0 && level < char{kMostInUnary}; ++level) {
    const uint64_t over = bytes.TopBits([&](__m256i some) { return _mm256_cmpgt_epi8(some, _mm256_set1_epi8(level)); });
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
    WriteBlock(gaps, FirstBits(block.size()), low_bits_, writer);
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
      ReadBlock(reader, FirstBits(std::min(kBlock, count - i)), low_bits_, &values[i]);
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
