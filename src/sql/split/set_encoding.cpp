#include "sql/split/set_encoding.h"

#include <duckdb/common/exception.hpp>
#include <duckdb/common/helper.hpp>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <ranges>

#include "base/packed_bits.h"

namespace varve::sql {
namespace {

constexpr int kFewestPieceBits = 10;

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

struct [[gnu::packed]] GapsHeader {
  uint32_t count = 0;
  uint8_t low_bits = 0;
};

// How so many offsets below a limit are written as gaps.
struct Gaps {
  Gaps(size_t count, uint32_t limit)
      : low_bits(std::max(std::bit_width(limit / count * 31 / 32), 1) - 1),
        low_bytes(PackedBytes(count, low_bits)),
        most_bytes(sizeof(GapsHeader) + low_bytes + (count + (limit >> low_bits)) / 8 + 1),
        beat_bitmap(most_bytes * 5 / 4 < BitmapWords(limit) * sizeof(uint64_t)) {}

  const int low_bits;
  const size_t low_bytes;
  const size_t most_bytes;
  const bool beat_bitmap;  // By enough to repay their work.
};

// `out` is zeros, and has slack.
char* WriteGaps(std::span<const uint32_t> offsets, uint32_t first, const Gaps& gaps, char* out) {
  const int bits = gaps.low_bits;
  char* lows = Store(GapsHeader{static_cast<uint32_t>(offsets.size()), static_cast<uint8_t>(bits)}, out);
  const auto gap_at = [&](size_t i) { return offsets[i] - (i == 0 ? first : offsets[i - 1] + 1); };
  PackBits(offsets.size(), bits, lows, [&](size_t i) { return gap_at(i) & ((1U << bits) - 1); });
  char* highs = lows + gaps.low_bytes;
  uint64_t word = 0;
  uint64_t end = 0;
  for (size_t i = 0; i < offsets.size(); ++i) {
    const uint64_t bit = end + (gap_at(i) >> bits);
    word = (bit / 64 == (end - 1) / 64 ? word : 0) | uint64_t{1} << bit % 64;
    Store(word, highs + bit / 64 * sizeof word);
    end = bit + 1;
  }
  return highs + (end + 7) / 8;
}

GapsHeader HeaderOfGaps(std::string_view piece) {
  if (piece.size() <= sizeof(GapsHeader) || static_cast<PieceTag>(piece[0]) != PieceTag::kGaps) ThrowDamagedSet();
  const auto header = Load<GapsHeader>(&piece[1]);
  if (header.low_bits > 31 || header.count * (header.low_bits + uint64_t{1}) > 8 * (piece.size() - 1 - sizeof header)) {
    ThrowDamagedSet();
  }
  return header;
}

// Calls `visit` with some of the offsets at a time.
void ReadGaps(std::string_view piece, uint32_t limit, auto visit) {
  constexpr size_t kWordsAtOnce = 32;
  const GapsHeader header = HeaderOfGaps(piece);
  const int bits = header.low_bits;
  const std::string_view lows = piece.substr(1 + sizeof header);
  std::string_view highs = lows.substr(PackedBytes(header.count, bits));
  std::array<uint32_t, 64 * kWordsAtOnce + kListedSlack> offsets;  // NOLINT(*-member-init): written before it is read.
  std::array<char, 64 * kWordsAtOnce * sizeof(uint32_t) + 2 * sizeof(uint64_t)> own_lows;  // NOLINT(*-member-init)
  uint64_t read = 0;
  uint64_t sum = 0;  // Of the low bits so far.
  for (uint64_t first_bit = 0; !highs.empty(); first_bit += 64 * kWordsAtOnce) {
    std::array<uint64_t, kWordsAtOnce> words{};
    const size_t bytes = highs.copy(reinterpret_cast<char*>(words.data()), sizeof words);
    highs.remove_prefix(bytes);
    const size_t count = ListBits(std::span(words).first((bytes + 7) / 8), 0, offsets.data());
    if (read + count > header.count) ThrowDamagedSet();
    // A copy may be read past its end.
    lows.copy(own_lows.data(), PackedBytes(count, bits) + 1, read * bits / 8);
    uint64_t offset = 0;
    for (size_t i = 0, bit = read * bits % 8; i < count; ++i, ++read, bit += bits) {
      sum += Load<uint64_t>(&own_lows[bit / 8]) >> bit % 8 & ((uint64_t{1} << bits) - 1);
      offset = ((first_bit + offsets[i] - read) << bits) + sum + read;
      offsets[i] = static_cast<uint32_t>(offset);
    }
    if (offset >= limit) ThrowDamagedSet();
    visit(std::span(offsets).first(count));
  }
  if (read != header.count) ThrowDamagedSet();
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
  set_.resize(piece_start_ + sizeof(PieceHeader) + sizeof tag + most_bytes + kPackingSlack);
  char* out = &set_[piece_start_];
  return Store(tag, has_parts_ ? Store(PieceHeader{static_cast<uint16_t>(part)}, out) : out);
}

void SetWriter::ClosePiece(const char* end) {
  set_.resize(end - set_.data());
  if (!has_parts_) return;
  Store<uint32_t>(set_.size() - piece_start_ - sizeof(PieceHeader), &set_[piece_start_ + offsetof(PieceHeader, bytes)]);
}

void SetWriter::AddOffsets(uint32_t part, std::span<const uint32_t> offsets, uint32_t first) {
  if (const Gaps gaps(offsets.size(), limit_); gaps.beat_bitmap) {
    return ClosePiece(WriteGaps(offsets, first, gaps, OpenPiece(part, PieceTag::kGaps, gaps.most_bytes)));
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
    if (!Gaps(count, limit_).beat_bitmap) {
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
  const auto header = Load<PieceHeader>(set.data());
  const std::string_view piece = set.substr(sizeof header, header.bytes);
  set.remove_prefix(sizeof header + piece.size());
  return {uint32_t{header.part}, piece};
}

uint64_t CountIn(std::string_view piece) {
  uint64_t count = 0;
  piece.copy(reinterpret_cast<char*>(&count), sizeof count, 1);
  return count;
}

void AddToBitmap(std::string_view piece, uint32_t limit, uint64_t* words) {
  if (static_cast<PieceTag>(piece[0]) != PieceTag::kBitmap) {
    return ReadGaps(piece, limit, [bytes = reinterpret_cast<uint8_t*>(words)](std::span<const uint32_t> offsets) {
      for (const uint32_t offset : offsets) bytes[offset / 8] |= 1U << offset % 8;
    });
  }
  const size_t count = piece.size() / sizeof(uint64_t);
  if (count > BitmapWords(limit)) ThrowDamagedSet();
  for (size_t word = 0; word < count; ++word) words[word] |= Load<uint64_t>(&piece[1 + word * sizeof(uint64_t)]);
}

uint32_t CountOffsets(std::string_view piece) { return HeaderOfGaps(piece).count; }

void ListOffsets(std::string_view piece, uint32_t limit, uint32_t* out) {
  ReadGaps(piece, limit, [&](std::span<const uint32_t> offsets) { out = std::ranges::copy(offsets, out).out; });
}

uint64_t CountBits(std::span<const uint64_t> words) {
  uint64_t count = 0;
  for (const uint64_t word : words) count += std::popcount(word);
  return count;
}

// Most words have too few bits for a branch on their number to be predicted, so it always writes the first few.
size_t ListBits(std::span<const uint64_t> words, uint32_t first, uint32_t* out) {
  size_t count = 0;
  for (uint64_t bits : words) {
    uint32_t* next = out + count;
    count += std::popcount(bits);
    for (size_t i = 0; i < kListedSlack; ++i, bits &= bits - 1) *next++ = first + std::countr_zero(bits);
    for (; bits != 0; bits &= bits - 1) *next++ = first + std::countr_zero(bits);
    first += 64;
  }
  return count;
}

}  // namespace varve::sql
