#include "cache/packing.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>

#include "cache/word_packing.h"

namespace varve::cache {
namespace {

// The other methods are the sizes of words.
constexpr uint16_t kCopied = 0;
constexpr uint16_t kCompressed = 255;

constexpr int kCompressionLevel = 1;
// A shorter piece saves less than starting the decompressor costs.
constexpr size_t kLeastBytesToCompress = 2048;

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

// Gives the method. Decompressing takes about as long as a disk's read, so it must save much.
uint16_t PackPiece(std::string_view plain, size_t word_bytes, std::string& out) {
  const size_t start = out.size();
  if (word_bytes != 0) {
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
    if (!IsWordSize(word_bytes) || (begin | bytes) % word_bytes != 0) word_bytes = 0;
    if (word_bytes != 0) bytes = std::min(bytes, kMostWordsBytes);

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
