#include "sql/aggregates/hashed_union.h"

#include <duckdb/common/helper.hpp>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>

#include "base/hash.h"
#include "sql/wire/set_encoding.h"

namespace varve::sql {
namespace {

constexpr size_t kBytesOfHead = 1 + sizeof(uint32_t);
// It hashes so many values before it adds them, so that their cache misses overlap.
constexpr size_t kValuesAhead = 32;
// A slot has a value's address in so many bits, and a part of its hash above them. An empty one is 0.
constexpr int kBitsOfAddress = 48;
constexpr size_t kBytesOfUuid = 16;

template <typename T>
T Load(const char* from) {
  return duckdb::Load<T>(duckdb::const_data_ptr_cast(from));
}

struct Integers {
  static size_t BytesOf(std::string_view) { return sizeof(uint64_t); }
  static uint64_t HashOf(const char* value) { return Load<uint64_t>(value); }
  static bool AreEqual(const char* one, const char* other) { return HashOf(one) == HashOf(other); }
};

// Each has its size before it. UUIDs are spared the calls.
struct Strings {
  static std::string_view At(const char* value) { return {value + sizeof(uint32_t), Load<uint32_t>(value)}; }
  static size_t BytesOf(std::string_view rest) {
    return sizeof(uint32_t) + (rest.size() < sizeof(uint32_t) ? 0 : Load<uint32_t>(&rest.front()));
  }
  static uint64_t HashOf(const char* value) {
    const std::string_view bytes = At(value);
    if (bytes.size() != kBytesOfUuid) return HashBytes(bytes);
    return MixBits(Load<uint64_t>(&bytes.front()) + MixBits(Load<uint64_t>(&bytes[sizeof(uint64_t)])));
  }
  static bool AreEqual(const char* one, const char* other) {
    const bool are_uuids = At(one).size() == kBytesOfUuid && At(other).size() == kBytesOfUuid;
    return are_uuids ? std::memcmp(At(one).data(), At(other).data(), kBytesOfUuid) == 0 : At(one) == At(other);
  }
};

}  // namespace

void HashedUnion::Add(std::string_view piece, duckdb::ArenaAllocator& arena) {
  if (piece.size() < kBytesOfHead || static_cast<PieceTag>(piece[0]) != PieceTag::kHashed) ThrowDamagedSet();
  const auto count = Load<uint32_t>(&piece[1]);
  if (count > piece.size() || std::bit_cast<uintptr_t>(piece.data() + piece.size()) >> kBitsOfAddress != 0)
    ThrowDamagedSet();
  newest_ = new (arena.AllocateAligned(sizeof(Link))) Link{piece, newest_};
  values_ += count;
}

template <typename Values>
uint64_t HashedUnion::Fill(Table& table) const {
  const int bits = std::bit_width(values_ + values_ / 2 + 1);
  table.assign(size_t{1} << bits, 0);
  uint64_t* const slots = table.data();
  const size_t last = table.size() - 1;
  uint64_t count = 0;
  std::array<std::pair<const char*, uint64_t>, kValuesAhead> room;
  ForEachPiece([&](std::string_view piece) {
    std::string_view rest = piece.substr(kBytesOfHead);
    for (size_t left = Load<uint32_t>(&piece[1]); left > 0; left -= std::min(left, room.size())) {
      const auto batch = std::span(room).first(std::min(left, room.size()));
      for (auto& [value, hash] : batch) {
        const size_t bytes = Values::BytesOf(rest);
        if (bytes > rest.size()) ThrowDamagedSet();
        hash = Values::HashOf(value = rest.data());
        rest.remove_prefix(bytes);
        __builtin_prefetch(slots + (hash >> (64 - bits)));
      }
      for (const auto& [value, hash] : batch) {
        // A hash's lowest bits have chosen its part, and its highest choose its slot.
        const uint64_t mark = hash >> 16 << kBitsOfAddress;
        const auto is_other = [&](uint64_t slot) {
          return (slot ^ mark) >> kBitsOfAddress != 0 ||
                 !Values::AreEqual(std::bit_cast<const char*>(slot ^ mark), value);
        };
        size_t at = hash >> (64 - bits);
        while (slots[at] != 0 && is_other(slots[at])) at = (at + 1) & last;
        count += slots[at] == 0 ? 1 : 0;
        slots[at] = mark | std::bit_cast<uintptr_t>(value);
      }
    }
  });
  return count;
}

template <typename Values>
std::string HashedUnion::Unite(Table& table) const {
  if (!has_several_pieces()) return std::string(newest_ != nullptr ? newest_->piece : "");
  const auto count = static_cast<uint32_t>(Fill<Values>(table));
  std::string piece(1, static_cast<char>(PieceTag::kHashed));
  piece.append(reinterpret_cast<const char*>(&count), sizeof count);
  for (const uint64_t slot : table) {
    const auto* value = std::bit_cast<const char*>(slot & ((uint64_t{1} << kBitsOfAddress) - 1));
    if (value != nullptr) piece.append(value, Values::BytesOf({value, sizeof(uint32_t)}));
  }
  return piece;
}

uint64_t HashedUnion::CountIntegers(Table& table) const {
  return has_several_pieces() ? Fill<Integers>(table) : values_;
}
uint64_t HashedUnion::CountStrings(Table& table) const { return has_several_pieces() ? Fill<Strings>(table) : values_; }
std::string HashedUnion::UniteIntegers(Table& table) const { return Unite<Integers>(table); }
std::string HashedUnion::UniteStrings(Table& table) const { return Unite<Strings>(table); }

}  // namespace varve::sql
