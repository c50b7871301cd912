#include "sql/wire/set_encoding.h"

#include <duckdb/common/exception.hpp>
#include <duckdb/common/helper.hpp>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <ranges>

#include "base/wide_instructions.h"
#include "sql/wire/rice_code.h"

namespace varve::sql {
namespace {

constexpr int kFewestPieceBits = 10;
// A RiceCode takes as long for these as for 64.
constexpr size_t kFewOffsets = 48;
// However few its values, a RiceCode takes longer to write and read than sending this much more does.
constexpr size_t kLeastBytesSavedByGaps = 128;

struct [[gnu::packed]] PieceHeader {
  uint16_t part = 0;
  uint32_t bytes = 0;
};

template <typename T>
char* Store(T value, char* to) {
  return static_cast<char*>(std::memcpy(to, &value, sizeof value)) + sizeof value;
}

template <typename T>
T Load(const char* from) {
  return duckdb::Load<T>(duckdb::const_data_ptr_cast(from));
}

size_t BitmapWords(uint32_t limit) { return (size_t{limit} + 63) / 64; }

// Any form but the bitmap must be smaller by enough to repay its work.
PieceTag ChooseForm(size_t count, uint32_t limit) {
  const size_t bitmap_bytes = BitmapWords(limit) * sizeof(uint64_t);
  if (count <= kFewOffsets && 2 * count * sizeof(uint32_t) <= bitmap_bytes) return PieceTag::kFew;
  const bool gaps_pay = bitmap_bytes > kLeastBytesSavedByGaps &&
                        RiceCode(count, limit).usual_bytes() * 5 / 4 + kLeastBytesSavedByGaps < bitmap_bytes;
  return gaps_pay ? PieceTag::kGaps : PieceTag::kBitmap;
}

void ReadOffsets(std::string_view piece, uint32_t limit, absl::FunctionRef<void(std::span<const uint32_t>)> visit) {
  if (piece.starts_with(std::to_underlying(PieceTag::kFew))) {
    std::array<uint32_t, kFewOffsets> room;  // NOLINT(*-member-init): written before it is read.
    const std::span<uint32_t> offsets = std::span(room).first(CountOffsets(piece));
    for (size_t i = 0; i < offsets.size(); ++i) {
      offsets[i] = Load<uint32_t>(&piece[2 + i * sizeof(uint32_t)]);
      if (offsets[i] >= limit) ThrowDamagedSet();
    }
    return visit(offsets);
  }
  if (!RiceCode(CountOffsets(piece), limit).Read(piece.substr(1 + sizeof(uint32_t)), visit)) ThrowDamagedSet();
}

}  // namespace

void ThrowDamagedSet() { throw duckdb::SerializationException("a set of distinct values is damaged"); }

uint32_t PieceLimit(const pb::IntegerDomain& domain) {
  if (domain.part_bits() == 0 || domain.size() == 0) return domain.size();
  return 1U << std::max(std::bit_width(domain.size() - 1) - static_cast<int>(domain.part_bits()), kFewestPieceBits);
}

SetWriter::SetWriter(const pb::IntegerDomain& domain)
    : has_parts_(domain.part_bits() != 0),
      limit_(PieceLimit(domain)),
      hashed_(domain.size() == 0 ? size_t{1} << domain.part_bits() : 0) {}

char* SetWriter::OpenPiece(uint32_t part, PieceTag tag, size_t most_bytes) {
  piece_start_ = set_.size();
  set_.resize(piece_start_ + sizeof(PieceHeader) + sizeof tag + most_bytes);
  char* out = &set_[piece_start_];
  return Store(tag, has_parts_ ? Store(PieceHeader{static_cast<uint16_t>(part)}, out) : out);
}

void SetWriter::ClosePiece(const char* end) {
  set_.resize(end - set_.data());
  if (!has_parts_) return;
  Store<uint32_t>(set_.size() - piece_start_ - sizeof(PieceHeader), &set_[piece_start_ + offsetof(PieceHeader, bytes)]);
}

void SetWriter::AddOffsets(uint32_t part, std::span<const uint32_t> offsets, uint32_t first) {
  const PieceTag form = ChooseForm(offsets.size(), limit_);
  if (form == PieceTag::kFew) {
    char* out = Store<uint8_t>(offsets.size(), OpenPiece(part, PieceTag::kFew, 1 + offsets.size_bytes()));
    for (const uint32_t offset : offsets) out = Store(offset - first, out);
    return ClosePiece(out);
  }
  if (form == PieceTag::kGaps) {
    const RiceCode code(offsets.size(), limit_);
    char* out = OpenPiece(part, PieceTag::kGaps, sizeof(uint32_t) + code.most_bytes());
    return ClosePiece(code.Write(offsets, first, Store<uint32_t>(offsets.size(), out)));
  }
  const size_t bytes = BitmapWords(limit_) * sizeof(uint64_t);
  char* out = OpenPiece(part, PieceTag::kBitmap, bytes);
  auto* bits = reinterpret_cast<uint8_t*>(out);
  for (const uint32_t offset : offsets) bits[(offset - first) / 8] |= 1U << (offset - first) % 8;
  ClosePiece(out + bytes);
}

std::string_view SetWriter::OfBitmap(std::span<const uint64_t> words) {
  set_.clear();
  for (const auto [part, bits] : words | std::views::chunk(BitmapWords(limit_)) | std::views::enumerate) {
    const uint64_t count = CountBits(bits);
    if (count == 0) continue;
    if (ChooseForm(count, limit_) == PieceTag::kBitmap) {
      const auto bytes = std::as_bytes(std::span(bits));
      char* out = OpenPiece(part, PieceTag::kBitmap, bytes.size());
      ClosePiece(static_cast<char*>(std::memcpy(out, bytes.data(), bytes.size())) + bytes.size());
      continue;
    }
    listed_.resize(std::max<size_t>(listed_.size(), count + kListedSlack));
    AddOffsets(part, {listed_.data(), ListBits(bits, 0, listed_.data())}, 0);
  }
  return set_;
}

std::string_view SetWriter::OfAscending(std::span<const uint32_t> offsets) {
  set_.clear();
  while (!offsets.empty()) {
    const uint32_t part = offsets[0] / limit_;
    const size_t count = std::ranges::lower_bound(offsets, (part + uint64_t{1}) * limit_) - offsets.begin();
    AddOffsets(part, offsets.first(count), part * limit_);
    offsets = offsets.subspan(count);
  }
  return set_;
}

std::string_view SetWriter::OfCount(uint64_t count) {
  set_.clear();
  char* out = OpenPiece(0, PieceTag::kCount, sizeof count);
  Store(count, out);
  ClosePiece(out + (std::bit_width(count) + 7) / 8);
  return set_;
}

// A hash's top bits are its slot in the set that unites the pieces.
void SetWriter::AddHash(uint64_t hash) {
  HashedPart& part = hashed_[hash & (hashed_.size() - 1)];
  ++part.count;
  part.bytes.append(reinterpret_cast<const char*>(&hash), sizeof hash);
}

void SetWriter::AddBytes(std::string_view bytes, uint64_t hash) {
  HashedPart& part = hashed_[hash & (hashed_.size() - 1)];
  ++part.count;
  const auto size = static_cast<uint32_t>(bytes.size());
  part.bytes.append(reinterpret_cast<const char*>(&size), sizeof size).append(bytes);
}

std::string_view SetWriter::TakeHashed() {
  set_.clear();
  for (auto [number, part] : std::views::enumerate(hashed_)) {
    if (part.count == 0) continue;
    char* out = OpenPiece(number, PieceTag::kHashed, sizeof part.count + part.bytes.size());
    ClosePiece(std::ranges::copy(part.bytes, Store(std::exchange(part.count, 0), out)).out);
    part.bytes.clear();
  }
  return set_;
}

std::pair<uint32_t, std::string_view> TakePiece(std::string_view& set) {
  PieceHeader header{};
  set.copy(reinterpret_cast<char*>(&header), sizeof header);
  const std::string_view piece = set.substr(sizeof header, header.bytes);
  set.remove_prefix(sizeof header + piece.size());
  return {uint32_t{header.part}, piece};
}

uint64_t CountIn(std::string_view piece) {
  uint64_t count = 0;
  for (const char byte : piece.substr(1, sizeof count) | std::views::reverse)
    count = count << 8 | static_cast<uint8_t>(byte);
  return count;
}

void AddToBitmap(std::string_view piece, uint32_t limit, uint64_t* words) {
  if (static_cast<PieceTag>(piece[0]) != PieceTag::kBitmap) {
    return ReadOffsets(piece, limit, [bytes = reinterpret_cast<uint8_t*>(words)](std::span<const uint32_t> offsets) {
      for (const uint32_t offset : offsets) bytes[offset / 8] |= 1U << offset % 8;
    });
  }
  const size_t count = piece.size() / sizeof(uint64_t);
  if (count > BitmapWords(limit)) ThrowDamagedSet();
  for (size_t word = 0; word < count; ++word) words[word] |= Load<uint64_t>(&piece[1 + word * sizeof(uint64_t)]);
}

uint32_t CountOffsets(std::string_view piece) {
  if (piece.starts_with(std::to_underlying(PieceTag::kFew))) {
    const uint32_t count = piece.size() > 1 ? static_cast<uint8_t>(piece[1]) : 0;
    if (count > kFewOffsets || piece.size() != 2 + count * sizeof(uint32_t)) ThrowDamagedSet();
    return count;
  }
  if (piece.size() <= sizeof(uint32_t) || static_cast<PieceTag>(piece[0]) != PieceTag::kGaps) ThrowDamagedSet();
  const auto count = Load<uint32_t>(&piece[1]);
  if (count / 8 > piece.size()) ThrowDamagedSet();
  return count;
}

void ListOffsets(std::string_view piece, uint32_t limit, uint32_t* out) {
  ReadOffsets(piece, limit, [&](std::span<const uint32_t> offsets) { out = std::ranges::copy(offsets, out).out; });
}

uint64_t CountBits(std::span<const uint64_t> words) {
  return WithWideInstructions([words] {
    uint64_t count = 0;
    for (const uint64_t word : words) count += std::popcount(word);
    return count;
  });
}

// Most words have too few bits for a branch on their number to be predicted, so it always writes the first few.
size_t ListBits(std::span<const uint64_t> words, uint32_t first, uint32_t* out) {
  return WithWideInstructions([&] {
    size_t count = 0;
    for (uint64_t bits : words) {
      uint32_t* next = out + count;
      count += std::popcount(bits);
      for (size_t i = 0; i < kListedSlack; ++i, bits &= bits - 1) *next++ = first + std::countr_zero(bits);
      for (; bits != 0; bits &= bits - 1) *next++ = first + std::countr_zero(bits);
      first += 64;
    }
    return count;
  });
}

}  // namespace varve::sql
