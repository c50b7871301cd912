#include "cache/packing.h"

#ifdef __x86_64__
#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/packed_bits.h"

namespace varve::cache {
namespace {

// Each block is its mask and then its words' bits. After the last come the content's odd bytes and a word of padding.
constexpr size_t kWord = sizeof(uint64_t);
constexpr size_t kBlockWords = 512;
constexpr uint64_t kAllBits = ~uint64_t{0};
constexpr size_t kLeastSavingDivisor = 6;

// The first two generations of Zen have these instructions in microcode, a hundred times slower.
bool HasFastBitMoves() {
  return __builtin_cpu_supports("bmi2") && !__builtin_cpu_is("amdfam17h") && !__builtin_cpu_is("amdfam15h");
}

uint64_t Load(const char* at) {
  uint64_t word = 0;
  std::memcpy(&word, at, kWord);
  return word;
}

void Store(uint64_t word, char* at) { std::memcpy(at, &word, kWord); }

// Writes up to a word past the packed bytes.
[[gnu::target("bmi2"), gnu::flatten]] void PackBlock(const char* in, size_t words, uint64_t mask, char* out) {
  PackBits(words, std::popcount(mask), out,
           [=](size_t i) __attribute__((target("bmi2"))) { return _pext_u64(Load(in + i * kWord), mask); });
}

// Sets the bits below the highest of each byte.
uint64_t FillBytes(uint64_t mask) {
  mask |= mask >> 1 & 0x7F7F7F7F7F7F7F7F;
  mask |= mask >> 2 & 0x3F3F3F3F3F3F3F3F;
  return mask | (mask >> 4 & 0x0F0F0F0F0F0F0F0F);
}

// Eight words at a time, which take as many bytes as one takes bits. `mask` has filled bytes. Gives how many it did.
[[gnu::target("avx512bw,avx512vbmi")]] size_t UnpackEights(const char* in, size_t words, uint64_t mask, char* out) {
  constexpr uint64_t kEachByte = 0x0101010101010101;
  const size_t bits = std::popcount(mask);
  uint64_t bits_below = 0;
  for (size_t byte = 1; byte < kWord; ++byte) {
    bits_below |= static_cast<uint64_t>(std::popcount(mask << (64 - 8 * byte))) << 8 * byte;
  }
  // In registers: AddressSanitizer's frames are not aligned for arrays that the compiler stores 64 bytes at a time.
  const __v8du first_bits = __v8du{0, 1, 2, 3, 4, 5, 6, 7} * bits;
  const auto spread = reinterpret_cast<__m512i>(first_bits / 8 * kEachByte + 0x0706050403020100);
  const auto shifts = reinterpret_cast<__m512i>(first_bits % 8 * kEachByte + bits_below);
  const __m512i kept = _mm512_set1_epi64(static_cast<int64_t>(mask));
  for (size_t done = 0; done + 8 <= words; done += 8, in += bits) {
    const __m512i packed = _mm512_maskz_loadu_epi8((uint64_t{1} << bits) - 1, in);
    const __m512i lanes = _mm512_maskz_permutexvar_epi8(kAllBits, spread, packed);
    const __m512i bytes = _mm512_maskz_multishift_epi64_epi8(kAllBits, shifts, lanes);
    _mm512_storeu_si512(out + done * kWord, _mm512_and_si512(bytes, kept));
  }
  return words / 8 * 8;
}

// Whether each half of a word keeps its lowest bits, 16 or more in all, as codes of four bytes do.
bool KeepsLowBitsOfHalves(uint64_t mask) {
  const auto is_low_bits = [](uint32_t half) { return (half & (half + 1)) == 0; };
  return is_low_bits(mask) && is_low_bits(mask >> 32) && std::popcount(mask) >= 16;
}

// The same for such a mask. It leaves at least the last eight words, and reads up to 16 bytes into them.
[[gnu::target("avx2")]] size_t UnpackHalves(const char* in, size_t words, uint64_t mask, char* out) {
  constexpr uint64_t kEachByte = 0x0101010101010101;
  const size_t bits = std::popcount(mask);
  // Four words start at a whole or a half byte, and each pair of them is loaded from its own.
  const auto places = [bits](size_t four) __attribute__((target("avx2"))) {
    const __v4du first_bits = (__v4du{0, 1, 2, 3} + 4 * four) * bits;
    const __v4du loaded_from = (__v4du{0, 0, 2, 2} + 4 * four) * bits / 8;
    return std::pair((first_bits / 8 - loaded_from) * kEachByte + 0x0706050403020100, first_bits % 8);
  };
  const auto [spread_0, shifts_0] = places(0);
  const auto [spread_1, shifts_1] = places(1);
  const int gap = 32 - std::popcount(static_cast<uint32_t>(mask));
  const auto unpack = [&](size_t pair, __v4du spread, __v4du shifts) __attribute__((target("avx2"))) {
    const __m256i loaded = _mm256_loadu2_m128i(reinterpret_cast<const __m128i_u*>(in + (pair + 1) * 2 * bits / 8),
                                               reinterpret_cast<const __m128i_u*>(in + pair * 2 * bits / 8));
    const __v4du codes =
        reinterpret_cast<__v4du>(_mm256_shuffle_epi8(loaded, reinterpret_cast<__m256i>(spread))) >> shifts;
    const __m256i halves =
        _mm256_blend_epi32(reinterpret_cast<__m256i>(codes), reinterpret_cast<__m256i>(codes << gap), 0xAA);
    _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(out + pair * 2 * kWord),
                        reinterpret_cast<__m256i>(reinterpret_cast<__v4du>(halves) & mask));
  };
  size_t done = 0;
  for (; done + 16 <= words; done += 8, in += bits, out += 8 * kWord) {
    unpack(0, spread_0, shifts_0);
    unpack(2, spread_1, shifts_1);
  }
  return done;
}

size_t UnpackInVectors(const char* in, size_t words, uint64_t mask, char* out) {
  if (KeepsLowBitsOfHalves(mask) && __builtin_cpu_supports("avx2")) return UnpackHalves(in, words, mask, out);
  return __builtin_cpu_supports("avx512vbmi") && mask == FillBytes(mask) ? UnpackEights(in, words, mask, out) : 0;
}

[[gnu::target("bmi2"), gnu::flatten]] void UnpackBlock(std::string_view in, size_t words, uint64_t mask, char* out) {
  UnpackBits(in, words, std::popcount(mask), [=](size_t i, uint64_t code) __attribute__((target("bmi2"))) {
    Store(_pdep_u64(code, mask), out + i * kWord);
  });
}

}  // namespace

std::optional<std::string> Pack(std::string_view content) {
  if (!HasFastBitMoves()) return std::nullopt;
  const size_t limit = content.size() - content.size() / kLeastSavingDivisor;
  std::string packed(limit + (kBlockWords + 3) * kWord, '\0');
  size_t size = 0;
  while (content.size() >= kWord && size < limit) {
    const size_t words = std::min(kBlockWords, content.size() / kWord);
    uint64_t mask = 0;
    for (size_t i = 0; i < words; ++i) mask |= Load(content.data() + i * kWord);
    mask = FillBytes(mask);
    if (PackableBits(std::popcount(mask)) == 64) mask = kAllBits;
    Store(mask, &packed[size]);
    if (mask == kAllBits) {
      content.copy(&packed[size + kWord], words * kWord);
    } else {
      PackBlock(&content.front(), words, mask, &packed[size + kWord]);
    }
    size += kWord + PackedBytes(words, std::popcount(mask));
    content.remove_prefix(words * kWord);
  }
  if (size + content.size() + kWord >= limit) return std::nullopt;
  packed.resize(size);
  packed.append(content).append(kWord, '\0');
  return packed;
}

bool Unpack(std::string_view packed, std::span<char> content) {
  if (!__builtin_cpu_supports("bmi2")) return false;
  while (content.size() >= kWord) {
    if (packed.size() < kWord) return false;
    const size_t words = std::min(kBlockWords, content.size() / kWord);
    const uint64_t mask = Load(&packed.front());
    packed.remove_prefix(kWord);
    if (PackableBits(std::popcount(mask)) != std::popcount(mask)) return false;
    if (packed.size() < PackedBytes(words, std::popcount(mask)) + kWord) return false;
    if (mask == kAllBits) {
      packed.copy(content.data(), words * kWord);
    } else {
      const size_t done = UnpackInVectors(&packed.front(), words, mask, content.data());
      UnpackBlock(packed.substr(PackedBytes(done, std::popcount(mask))), words - done, mask,
                  content.data() + done * kWord);
    }
    packed.remove_prefix(PackedBytes(words, std::popcount(mask)));
    content = content.subspan(words * kWord);
  }
  packed.copy(content.data(), content.size());
  return packed.size() == content.size() + kWord;
}

}  // namespace varve::cache
#else
namespace varve::cache {

std::optional<std::string> Pack(std::string_view) { return std::nullopt; }
bool Unpack(std::string_view, std::span<char>) { return false; }

}  // namespace varve::cache
#endif
