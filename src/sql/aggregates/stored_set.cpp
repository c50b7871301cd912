#include "sql/aggregates/stored_set.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/wide_instructions.h"
#include "sql/wire/set_encoding.h"

namespace varve::sql {
namespace {

// The other kinds are the logarithm of a gap's bytes.
constexpr uint64_t kBits = 4;
constexpr int kBitsOfKind = 3;
// The writer chooses a kind for so many members at a time.
constexpr size_t kMembersOfChoice = 64;
// Bits are much quicker to unite, so they are chosen even where gaps would take half the room.
constexpr uint64_t kMostBitsForEachMember = 16;
// A few members cost more by their unforeseen number than so many bits do.
constexpr uint64_t kFewBits = 128;

void AppendVarint(uint64_t value, std::string& out) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

[[gnu::always_inline]] inline uint64_t TakeVarint(std::string_view& bytes) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
  ThrowDamagedSet();
}

template <typename T>
T ItemAt(const char* items, size_t index) {
  T item;
  std::memcpy(&item, items + index * sizeof item, sizeof item);
  return item;
}

uint64_t Distance(int64_t from, int64_t to) { return static_cast<uint64_t>(to) - static_cast<uint64_t>(from); }

// In these two, the first of `members` is already written.
uint64_t ChooseKind(std::span<const int64_t> members) {
  if (Distance(members.front(), members.back()) <= std::max(kFewBits, kMostBitsForEachMember * (members.size() - 1)))
    return kBits;
  uint64_t gaps = 0;
  for (size_t i = 1; i < members.size(); ++i) gaps |= Distance(members[i - 1], members[i]);
  return std::bit_width(static_cast<uint64_t>(std::bit_width(gaps) - 1) / 8);
}

void AppendBlock(uint64_t kind, std::span<const int64_t> members, std::string& out) {
  const uint64_t length = kind == kBits ? (Distance(members.front(), members.back()) + 63) / 64 : members.size() - 1;
  AppendVarint(length << kBitsOfKind | kind, out);
  const size_t start = out.size();
  const size_t bytes = kind == kBits ? length * sizeof(uint64_t) : length << kind;
  out.resize(start + bytes + sizeof(uint64_t));
  auto* items = reinterpret_cast<uint8_t*>(&out[start]);
  for (size_t i = 1; i < members.size(); ++i) {
    if (kind == kBits) {
      const uint64_t bit = Distance(members.front(), members[i]) - 1;
      items[bit / 8] |= 1U << bit % 8;
    } else {
      const uint64_t gap = Distance(members[i - 1], members[i]);
      std::memcpy(items + ((i - 1) << kind), &gap, sizeof gap);
    }
  }
  out.resize(start + bytes);
}

}  // namespace

void WriteStoredSet(std::span<const int64_t> members, std::string& out) {
  static_assert(std::endian::native == std::endian::little);
  out.clear();
  AppendVarint(members.size(), out);
  AppendVarint(static_cast<uint64_t>(members.front()) << 1 ^ static_cast<uint64_t>(members.front() >> 63), out);
  AppendVarint(Distance(members.front(), members.back()), out);
  const auto kind_after = [&](size_t written) {
    return ChooseKind(members.subspan(written, std::min(kMembersOfChoice + 1, members.size() - written)));
  };
  for (size_t written = 0; written + 1 < members.size();) {
    const uint64_t kind = kind_after(written);
    size_t last = written + kMembersOfChoice;
    while (last + 1 < members.size() && kind_after(last) == kind) last += kMembersOfChoice;
    last = std::min(last, members.size() - 1);
    AppendBlock(kind, members.subspan(written, last - written + 1), out);
    written = last;
  }
}

StoredSet::StoredSet(std::string_view bytes) : size_(TakeVarint(bytes)) {
  const uint64_t zigzag = TakeVarint(bytes);
  least_ = static_cast<int64_t>(zigzag >> 1 ^ (0 - (zigzag & 1)));
  span_ = TakeVarint(bytes);
  blocks_ = bytes;
  if (greatest() < least_ || size_ > 1 + 8 * blocks_.size()) ThrowDamagedSet();
}

// Calls `on_words(distance, items, count)` and `on_member(distance)`, with the first bit's distance from the least
// member.
void StoredSet::ForEachBlock(const auto& on_words, const auto& on_member) const {
  const uint64_t span = span_;
  uint64_t at = 0;
  on_member(at);
  for (std::string_view rest = blocks_; !rest.empty();) {
    const uint64_t head = TakeVarint(rest);
    const uint64_t kind = head % (1 << kBitsOfKind);
    const uint64_t length = head >> kBitsOfKind;
    const uint64_t shift = std::min<uint64_t>(kind, 3);
    if (kind > kBits || length == 0 || length > rest.size() >> shift) ThrowDamagedSet();
    const char* items = rest.data();
    rest.remove_prefix(length << shift);
    const auto add_gaps = [&]<typename Gap>(Gap) {
      uint64_t next = at;
      for (size_t i = 0; i < length; ++i) {
        next += ItemAt<Gap>(items, i);
        if (next > span) ThrowDamagedSet();
        on_member(next);
      }
      at = next;
    };
    if (kind == kBits) {
      const auto last_word = ItemAt<uint64_t>(items, length - 1);
      const uint64_t reach = 64 * (length - 1) + std::bit_width(last_word);
      if (last_word == 0 || reach > span - at) ThrowDamagedSet();
      on_words(at + 1, items, length);
      at += reach;
    } else if (kind < 2) {
      kind == 0 ? add_gaps(uint8_t{}) : add_gaps(uint16_t{});
    } else {
      kind == 2 ? add_gaps(uint32_t{}) : add_gaps(uint64_t{});
    }
  }
  if (at != span) ThrowDamagedSet();
}

void StoredSet::AddToBitmap(int64_t first, uint64_t* words) const {
  const uint64_t offset = Distance(first, least_);
  const auto add_words = [=](uint64_t distance, const char* items, size_t count) {
    uint64_t* __restrict to = words + (offset + distance) / 64;
    const uint64_t shift = (offset + distance) % 64;
    const auto carry_of = [=](size_t word) { return ItemAt<uint64_t>(items, word) >> 1 >> (63 - shift); };
    to[0] |= ItemAt<uint64_t>(items, 0) << shift;
    for (size_t i = 1; i < count; ++i) to[i] |= ItemAt<uint64_t>(items, i) << shift | carry_of(i - 1);
    // Without a carry, the bitmap may have no further word.
    const uint64_t carry = carry_of(count - 1);
    to[carry != 0 ? count : 0] |= carry;
  };
  const auto add_member = [offset, bytes = reinterpret_cast<uint8_t*>(words)](uint64_t distance) {
    bytes[(offset + distance) / 8] |= 1U << (offset + distance) % 8;
  };
  const auto add = [&] { ForEachBlock(add_words, add_member); };
  span_ <= kFewBits ? add() : WithWideInstructions(add);
}

void StoredSet::List(absl::FunctionRef<void(std::span<const int64_t>)> visit) const {
  std::array<int64_t, kMostListed> listed;  // NOLINT(*-member-init): written before it is read.
  size_t count = 0;
  const auto add_member = [&, least = static_cast<uint64_t>(least_)](uint64_t distance) {
    if (count == listed.size()) visit(std::span(listed).first(std::exchange(count, 0)));
    listed[count++] = static_cast<int64_t>(least + distance);
  };
  const auto add_words = [&](uint64_t distance, const char* items, size_t words) {
    for (size_t i = 0; i < words; ++i, distance += 64) {
      for (auto bits = ItemAt<uint64_t>(items, i); bits != 0; bits &= bits - 1)
        add_member(distance + std::countr_zero(bits));
    }
  };
  ForEachBlock(add_words, add_member);
  visit(std::span(listed).first(count));
}

}  // namespace varve::sql
