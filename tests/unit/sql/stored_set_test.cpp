#include "sql/aggregates/stored_set.h"

#include <duckdb/common/exception.hpp>

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace varve::sql {
namespace {

using Members = std::vector<int64_t>;

Members Listed(std::string_view bytes) {
  Members members;
  StoredSet(bytes).List([&](std::span<const int64_t> some) { members.append_range(some); });
  return members;
}

// The bitmap has no word to spare, so that a sanitizer sees any write past the greatest member.
Members OfBitmap(const StoredSet& set, int64_t first) {
  std::vector<uint64_t> words((set.greatest() - first) / 64 + 1);
  set.AddToBitmap(first, words.data());
  Members members;
  for (int64_t bit = 0; bit < 64 * std::ssize(words); ++bit) {
    if ((words[bit / 64] >> bit % 64 & 1) != 0) members.push_back(first + bit);
  }
  return members;
}

// Its stretches differ in density.
Members RandomMembers(std::mt19937_64& random, int most_gap_bits) {
  Members members = {static_cast<int64_t>(random() % 2000) - 1000};
  for (uint64_t stretches = random() % 4; stretches > 0; --stretches) {
    const uint64_t gaps = uint64_t{1} << random() % most_gap_bits;
    for (uint64_t count = random() % 300; count > 0; --count)
      members.push_back(members.back() + 1 + static_cast<int64_t>(random() % gaps));
  }
  return members;
}

TEST(StoredSet, GivesItsMembersBack) {
  std::mt19937_64 random(1);
  std::string bytes;
  for (int round = 0; round < 1000; ++round) {
    const bool is_narrow = round % 2 == 0;
    const Members members = RandomMembers(random, is_narrow ? 11 : 40);
    WriteStoredSet(members, bytes);
    const StoredSet set(bytes);
    ASSERT_EQ(Listed(bytes), members);
    ASSERT_EQ(set.size(), members.size());
    if (is_narrow) {
      ASSERT_EQ(OfBitmap(set, members.front() - round % 130), members);
    }
  }
  const Members ends = {INT64_MIN, -1, INT64_MAX};
  WriteStoredSet(ends, bytes);
  EXPECT_EQ(Listed(bytes), ends);
}

TEST(StoredSet, KeepsItsForm) {
  std::string bytes;
  WriteStoredSet(Members{-2, 0, 5}, bytes);
  EXPECT_EQ(bytes, std::string("\x03\x03\x07\x0C\x42\0\0\0\0\0\0\0", 12));
  WriteStoredSet(Members{1, 301}, bytes);
  EXPECT_EQ(bytes, "\x02\x02\xAC\x02\x09\x2C\x01");
}

TEST(StoredSet, DamagedBytesStayWithinTheirBounds) {
  std::mt19937_64 random(2);
  std::string bytes;
  int refused = 0;
  for (int round = 0; round < 3000; ++round) {
    WriteStoredSet(RandomMembers(random, 10), bytes);
    bytes[random() % bytes.size()] = static_cast<char>(random());
    try {
      const StoredSet set(bytes);
      for (const int64_t member : Listed(bytes)) ASSERT_TRUE(set.least() <= member && member <= set.greatest());
    } catch (const duckdb::SerializationException&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace varve::sql
