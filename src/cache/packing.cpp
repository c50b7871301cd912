#include "cache/packing.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <optional>

#include "cache/word_packing.h"

namespace varve::cache {
namespace {

// The other methods are the sizes of words, and kDoubles.
constexpr uint16_t kCopied = 0;
constexpr uint16_t kCompressed = 255;

// Text then comes back twice as fast as at level 1.
constexpr int kCompressionLevel = -1;
// A shorter piece saves less than starting the decompressor costs.
constexpr size_t kLeastBytesToCompress = 2048;
constexpr std::array kPowersOfTen = {1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7};
constexpr size_t kMostDoubles = kMostWordsBytes / sizeof(uint32_t);
constexpr uint32_t kSignBit = 1U << 31;

struct Piece {
  uint16_t method = kCopied;
  uint16_t content_bytes = 0;
  uint16_t packed_bytes = 0;
};

bool IsWordSize(size_t bytes) { return std::has_single_bit(bytes) && bytes <= sizeof(uint64_t); }

// False, and nothing is appended, unless it takes at most so many bytes.
bool Compress(std::string_view plain, size_t most_bytes, std::string& out) {
  if (plain.size() < kLeastBytesToCompress) return false;
  const size_t start = out.size();
  out.resize(start + most_bytes);
  const size_t size = ZSTD_compress(&out[start], most_bytes, plain.data(), plain.size(), kCompressionLevel);
  const bool fits = ZSTD_isError(size) == 0;
  out.resize(start + (fits ? size : 0));
  return fits;
}

bool Decompress(std::string_view packed, std::span<char> plain) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext(ZSTD_createDCtx(), ZSTD_freeDCtx);
  return kContext &&
         ZSTD_decompressDCtx(kContext.get(), plain.data(), plain.size(), packed.data(), packed.size()) == plain.size();
}

// Digits are biased, so that they keep their order as unsigned words.
double FromDigits(uint32_t digits, double scale) { return static_cast<int32_t>(digits ^ kSignBit) / scale; }

// Empty unless FromDigits gives back the same bits.
std::optional<uint32_t> ToDigits(uint64_t bits, double scale) {
  const double scaled = std::bit_cast<double>(bits) * scale;
  if (!(std::abs(scaled) < INT32_MAX)) return std::nullopt;
  const uint32_t digits = static_cast<int32_t>(scaled + std::copysign(0.5, scaled)) ^ kSignBit;
  return std::bit_cast<uint64_t>(FromDigits(digits, scale)) == bits ? std::optional(digits) : std::nullopt;
}

// Most doubles began as short decimals. False, and nothing is appended, unless all of these did.
bool PackDoubles(std::string_view plain, std::string& out) {
  std::array<uint32_t, kMostDoubles> digits;
  const size_t count = plain.size() / sizeof(double);
  size_t places = 0;
  for (size_t done = 0; done < count;) {
    uint64_t bits = 0;
    std::memcpy(&bits, &plain[done * sizeof bits], sizeof bits);
    if (const std::optional<uint32_t> found = ToDigits(bits, kPowersOfTen[places])) {
      digits[done++] = *found;
      continue;
    }
    if (++places == kPowersOfTen.size()) return false;
    done = 0;
  }
  out.push_back(static_cast<char>(places));
  PackWords({reinterpret_cast<const char*>(digits.data()), count * sizeof(uint32_t)}, sizeof(uint32_t), out);
  return true;
}

bool UnpackDoubles(std::string_view packed, std::span<char> plain) {
  std::array<uint32_t, kMostDoubles> digits{};
  const size_t count = plain.size() / sizeof(double);
  const size_t places = packed.empty() ? SIZE_MAX : static_cast<uint8_t>(packed[0]);
  if (places >= kPowersOfTen.size() || count > kMostDoubles || plain.size() % sizeof(double) != 0 ||
      !UnpackWords(packed.substr(1), sizeof(uint32_t),
                   {reinterpret_cast<char*>(digits.data()), count * sizeof(uint32_t)})) {
    return false;
  }
  std::array<double, kMostDoubles> values;
  std::ranges::transform(digits, values.begin(),
                         [scale = kPowersOfTen[places]](uint32_t one) { return FromDigits(one, scale); });
  std::memcpy(plain.data(), values.data(), plain.size());
  return true;
}

// Gives the method. Decompressing is the slowest, so it must save a quarter.
uint16_t PackPiece(std::string_view plain, size_t word_bytes, std::string& out) {
  const size_t start = out.size();
  if (word_bytes == kDoubles && PackDoubles(plain, out)) return kDoubles;
  if (IsWordSize(word_bytes)) {
    PackWords(plain, word_bytes, out);
    const size_t packed = out.size() - start;
    // Keys that are hashes repeat, but are not close to each other.
    if (word_bytes == sizeof(uint64_t) && packed > plain.size() / 2 && Compress(plain, packed / 4 * 3, out)) {
      out.erase(start, packed);
      return kCompressed;
    }
    if (packed < plain.size()) return word_bytes;
    out.resize(start);
  } else if (Compress(plain, plain.size() / 4 * 3, out)) {
    return kCompressed;
  }
  out.append(plain);
  return kCopied;
}

bool UnpackPiece(uint16_t method, std::string_view packed, std::span<char> plain) {
  if (method == kCompressed) return Decompress(packed, plain);
  if (method == kDoubles) return UnpackDoubles(packed, plain);
  if (method == kCopied) return packed.size() == plain.size() && packed.copy(plain.data(), plain.size()) != 0;
  return IsWordSize(method) && plain.size() <= kMostWordsBytes && plain.size() % method == 0 &&
         UnpackWords(packed, method, plain);
}

}  // namespace

void Pack(std::string_view content, size_t begin, size_t end, std::string& out) {
  EntryArrays arrays{};
  if (content.size() >= sizeof arrays) std::memcpy(&arrays, &content[content.size() - sizeof arrays], sizeof arrays);
  while (begin < end) {
    const auto* array = std::ranges::find_if(arrays, [&](EntryArray listed) { return listed.end > begin; });
    size_t bytes = (array == arrays.end() ? end : std::min<size_t>(array->end, end)) - begin;
    size_t word_bytes = array == arrays.end() ? 0 : array->word_bytes;
    const size_t width = word_bytes == kDoubles ? sizeof(double) : word_bytes;
    if (!IsWordSize(width) || (begin | bytes) % width != 0) word_bytes = 0;
    if (word_bytes != 0) bytes = std::min(bytes, word_bytes == kDoubles ? kMostDoubles * width : kMostWordsBytes);

    const size_t start = out.size();
    out.resize(start + sizeof(Piece));
    Piece piece{PackPiece(content.substr(begin, bytes), word_bytes, out), static_cast<uint16_t>(bytes)};
    piece.packed_bytes = out.size() - start - sizeof piece;
    std::memcpy(&out[start], &piece, sizeof piece);
    begin += bytes;
  }
}

bool Unpack(std::string_view packed, std::span<char> content) {
  while (!content.empty()) {
    Piece piece;
    if (packed.copy(reinterpret_cast<char*>(&piece), sizeof piece) != sizeof piece) return false;
    packed.remove_prefix(sizeof piece);
    if (piece.content_bytes == 0 || piece.content_bytes > content.size() || piece.packed_bytes > packed.size() ||
        !UnpackPiece(piece.method, packed.substr(0, piece.packed_bytes), content.first(piece.content_bytes))) {
      return false;
    }
    packed.remove_prefix(piece.packed_bytes);
    content = content.subspan(piece.content_bytes);
  }
  return packed.empty();
}

}  // namespace varve::cache
