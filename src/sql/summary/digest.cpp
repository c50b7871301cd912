#include "sql/summary/digest.h"

#include <duckdb/common/crypto/md5.hpp>

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <ranges>

#include "sql/kernels/pipeline.h"

namespace varve::sql {
namespace {

// An entry is in one slot of each lane, which its check chooses.
constexpr int kLanes = 3;
constexpr int kSlotsOfLane = 32;
constexpr int kBitsOfLane = 8;

struct Entry {
  void Toggle(const Entry& other) {
    member ^= other.member;
    class_hash ^= other.class_hash;
    check ^= other.check;
  }
  bool operator==(const Entry&) const = default;

  int64_t member = 0;
  int64_t class_hash = 0;
  int64_t check = 0;  // A hash of both.
};
// Stored, after a letter for the kind of key.
using Slots = std::array<Entry, size_t{kLanes} * kSlotsOfLane>;

char KindOf(const duckdb::LogicalType& key) {
  return key == duckdb::LogicalType::DATE ? 'd' : IsIntegerOrDate(key) ? 'i' : 'h';
}

Slots SlotsOf(std::string_view digest) {
  Slots slots;
  digest.copy(reinterpret_cast<char*>(&slots), sizeof slots, 1);
  return slots;
}

std::string HashText(const std::string& text) { return fmt::format("(md5_number({}) >> 65::UHUGEINT)::BIGINT", text); }

bool IsSingle(const Entry& slot) {
  duckdb::MD5Context md5;
  md5.Add(fmt::format("{}:{}", slot.member, slot.class_hash));
  std::array<uint64_t, 2> halves{};
  md5.Finish(duckdb::data_ptr_cast(halves.data()));
  return std::cmp_equal(halves[1] >> 1, slot.check);
}

// Takes out the entries that have a slot to themselves, which leaves others alone in theirs.
std::vector<Entry> Peel(Slots& slots) {
  std::vector<Entry> entries;
  std::vector<size_t> changed(std::from_range, std::views::iota(size_t{0}, slots.size()));
  while (!changed.empty() && entries.size() < slots.size()) {
    const Entry entry = slots[changed.back()];
    changed.pop_back();
    if (entry == Entry() || !IsSingle(entry)) continue;
    entries.push_back(entry);
    for (int64_t lane = 0; lane < kLanes; ++lane)
      slots[changed.emplace_back(lane * kSlotsOfLane + (entry.check >> lane * kBitsOfLane) % kSlotsOfLane)].Toggle(
          entry);
  }
  return entries;
}

}  // namespace

bool IsIntegerOrDate(const duckdb::LogicalType& type) {
  return type == duckdb::LogicalType::DATE || (type.IsIntegral() && kernels::IsNarrowInteger(type));
}

std::string IntegerText(const std::string& value, const duckdb::LogicalType& type) {
  if (type != duckdb::LogicalType::DATE) return value + "::BIGINT";
  return fmt::format("(CASE WHEN isfinite({0}) THEN {0} - DATE '1970-01-01' END)::BIGINT", value);
}

std::string AmongText(const std::string& value, const duckdb::LogicalType& type, std::span<const int64_t> integers) {
  constexpr size_t kMostConstants = 64;
  const std::string origin = type == duckdb::LogicalType::DATE ? "DATE '1970-01-01' + " : "";
  if (integers.size() <= kMostConstants)
    return fmt::format("{} IN ({}{})", value, origin, fmt::join(integers, ", " + origin));
  // Thousands of constants take longer to plan than the query takes to run.
  return fmt::format("{} IN (SELECT {}unnest('[{}]'::{}[]))", value, origin, fmt::join(integers, ","),
                     origin.empty() ? "BIGINT" : "INTEGER");
}

std::string EmptyDigest(const duckdb::LogicalType& key) { return KindOf(key) + std::string(sizeof(Slots), '\0'); }

std::string DigestQuery(const SummaryLookUp& look_up, const duckdb::LogicalType& key, const TableText& table_text) {
  std::vector<std::string> slots(kLanes);
  for (int lane = 0; lane < kLanes; ++lane)
    slots[lane] = fmt::format("{} + (mixed >> {}) % {}", lane * kSlotsOfLane, lane * kBitsOfLane, kSlotsOfLane);
  return fmt::format(R"(
      SELECT unnest([slot, bit_xor(number), bit_xor(class_hash), bit_xor(mixed)])
      FROM (SELECT *, unnest([{}]) AS slot
        FROM (SELECT *, {} AS mixed FROM (SELECT coalesce({}, {}) AS number, {} AS class_hash FROM ({}))))
      GROUP BY slot)",
                     fmt::join(slots, ", "), HashText("concat(number, ':', class_hash)"),
                     IsIntegerOrDate(key) ? IntegerText("member", key) : "NULL", HashText("member::VARCHAR"),
                     HashText("class"), ClassesQuery(look_up, table_text));
}

void AddToDigest(std::string& digest, std::span<const duckdb::Value> numbers) {
  Slots slots = SlotsOf(digest);
  for (const auto row : numbers | std::views::transform(duckdb::BigIntValue::Get) | std::views::chunk(4))
    slots.at(row[0]).Toggle({row[1], row[2], row[3]});
  std::memcpy(&digest[1], &slots, sizeof slots);
}

std::optional<MovedMembers> CompareDigests(std::string_view one, std::string_view other,
                                           const duckdb::LogicalType& column) {
  const auto fits = [&](std::string_view digest) {
    return digest.size() == 1 + sizeof(Slots) && digest[0] == KindOf(column);
  };
  if (!IsIntegerOrDate(column) || !fits(one) || !fits(other)) return std::nullopt;
  Slots slots = SlotsOf(one);
  for (const auto [slot, others] : std::views::zip(slots, SlotsOf(other))) slot.Toggle(others);
  std::vector<Entry> entries = Peel(slots);
  if (slots != Slots()) return std::nullopt;

  std::ranges::sort(entries, {}, &Entry::member);
  MovedMembers moved;
  for (const Entry& entry : entries) {
    // An infinite date stands as its hash.
    if (column == duckdb::LogicalType::DATE && !std::in_range<int32_t>(entry.member)) return std::nullopt;
    if (moved.members.empty() || moved.members.back() != entry.member) moved.members.push_back(entry.member);
    moved.classes.push_back(entry.class_hash);
  }
  moved.are_in_both = entries.size() == 2 * moved.members.size();
  return moved;
}

std::string MembersQuery(const SummaryLookUp& look_up, const TableText& table_text, std::span<const int64_t> classes) {
  return fmt::format("SELECT member FROM ({}) WHERE {} IN ({})", ClassesQuery(look_up, table_text), HashText("class"),
                     fmt::join(classes, ", "));
}

}  // namespace varve::sql
