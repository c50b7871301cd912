#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/wire/fragment_plan.pb.h"

// How a set of distinct values travels. It is one *piece* or, if its domain has parts, a piece for each part that has
// values, behind that part's number and the piece's size. A piece is a tag and its values. An empty set has no bytes.
namespace varve::sql {

enum class PieceTag : char {
  kBitmap = 'b',
  kGaps = 'g',    // Their number, and then the offsets in a RiceCode.
  kFew = 'f',     // Their number in a byte, and then each offset in four.
  kHashed = 'h',  // Their number, and then each integer's hash or each string's size and bytes.
  kCount = 'c',   // Only their number. No other piece of the group has any of them.
};

[[noreturn]] void ThrowDamagedSet();

// The offsets in a piece of a bounded domain lie below this.
uint32_t PieceLimit(const pb::IntegerDomain& domain);

// Writes one set after another. What it gives is valid until the next.
class SetWriter {
 public:
  explicit SetWriter(const pb::IntegerDomain& domain);

  // These two are for a bounded domain, and take offsets from its least value.
  std::string_view OfBitmap(std::span<const uint64_t> words);
  std::string_view OfAscending(std::span<const uint32_t> offsets);
  std::string_view OfCount(uint64_t count);

  // For any other: adds each value once, and then takes the set.
  void AddHash(uint64_t hash);
  void AddBytes(std::string_view bytes, uint64_t hash);
  std::string_view TakeHashed();

 private:
  struct HashedPart {
    uint32_t count = 0;
    std::string bytes;
  };

  // Gives room for `most_bytes`. ClosePiece takes where they ended.
  char* OpenPiece(uint32_t part, PieceTag tag, size_t most_bytes);
  void ClosePiece(const char* end);
  // The offsets ascend, and those within the part are `first` less.
  void AddOffsets(uint32_t part, std::span<const uint32_t> offsets, uint32_t first);

  const bool has_parts_;
  const uint32_t limit_;
  std::string set_;
  size_t piece_start_ = 0;
  std::vector<uint32_t> listed_;
  std::vector<HashedPart> hashed_;
};

// Takes the first piece off a set that has parts, and gives its part's number with it.
std::pair<uint32_t, std::string_view> TakePiece(std::string_view& set);
// For a piece whose tag is kCount.
uint64_t CountIn(std::string_view piece);
// These are for a piece of offsets below `limit`, and the last two not for a bitmap.
void AddToBitmap(std::string_view piece, uint32_t limit, uint64_t* words);
uint32_t CountOffsets(std::string_view piece);
void ListOffsets(std::string_view piece, uint32_t limit, uint32_t* out);

uint64_t CountBits(std::span<const uint64_t> words);
// Lists the set bits, counting from `first`. It may write kListedSlack more.
inline constexpr size_t kListedSlack = 4;
size_t ListBits(std::span<const uint64_t> words, uint32_t first, uint32_t* out);

}  // namespace varve::sql
