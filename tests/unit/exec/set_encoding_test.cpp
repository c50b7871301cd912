#include "sql/wire/set_encoding.h"

#include <gtest/gtest.h>
#include <duckdb/common/exception.hpp>

#include <cmath>
#include <random>
#include <set>

namespace varve::sql {
namespace {

pb::IntegerDomain DomainOf(uint32_t size, uint32_t part_bits) {
  pb::IntegerDomain domain;
  domain.set_size(size);
  domain.set_part_bits(part_bits);
  return domain;
}

std::vector<uint32_t> Read(std::string_view set, const pb::IntegerDomain& domain) {
  const uint32_t limit = PieceLimit(domain);
  std::vector<uint32_t> all;
  while (!set.empty()) {
    const auto [part, piece] = domain.part_bits() != 0 ? TakePiece(set) : std::pair(0U, std::exchange(set, {}));
    std::vector<uint32_t> offsets;
    if (piece[0] != std::to_underlying(PieceTag::kBitmap)) {
      offsets.resize(CountOffsets(piece));
      ListOffsets(piece, limit, offsets.data());
    } else {
      std::vector<uint64_t> words((limit + 63) / 64);
      AddToBitmap(piece, limit, words.data());
      offsets.resize(CountBits(words) + kListedSlack);
      offsets.resize(ListBits(words, 0, offsets.data()));
    }
    for (const uint32_t offset : offsets) all.push_back(part * limit + offset);
  }
  return all;
}

// Sets of any density, scattered or in a few runs, and with the ends of their domain.
TEST(SetEncodingTest, EverySetComesBack) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    std::mt19937_64 random(seed);
    const uint32_t size = seed % 50 == 0 ? UINT32_MAX : 1 + random() % (uint64_t{1} << (1 + random() % 31));
    const pb::IntegerDomain domain = DomainOf(size, seed % 3 * 3);
    std::set<uint32_t> values;
    for (uint64_t i = random() % (1 << random() % 14), value = 0; i > 0; --i) {
      value = (seed % 4 == 0 && random() % 300 != 0 ? value + 1 : random()) % size;
      values.insert(value);
    }
    if (seed % 5 == 0) values.insert({0, size - 1});
    const std::vector ascending(values.begin(), values.end());
    SetWriter writer(domain);
    ASSERT_EQ(Read(writer.OfAscending(ascending), domain), ascending) << "seed " << seed;
    if (size > 1 << 24) continue;
    std::vector<uint64_t> words((size + 63) / 64);
    for (const uint32_t value : values) words[value / 64] |= uint64_t{1} << value % 64;
    ASSERT_EQ(Read(writer.OfBitmap(words), domain), ascending) << "seed " << seed;
  }
}

TEST(SetEncodingTest, ScatteredValuesTakeLittleMoreThanTheirEntropy) {
  constexpr uint32_t kSize = 1 << 22;
  std::mt19937_64 random(1);
  for (const double share : {0.05, 0.02, 0.007, 0.001}) {
    std::vector<uint32_t> values;
    for (uint32_t value = 0; value < kSize; ++value) {
      if (std::bernoulli_distribution(share)(random)) values.push_back(value);
    }
    const double bits = -std::log2(share) - (1 - share) / share * std::log2(1 - share);
    SetWriter writer(DomainOf(kSize, 0));
    EXPECT_LT(8.0 * writer.OfAscending(values).size(), 1.03 * bits * values.size()) << share;
  }
}

TEST(SetEncodingTest, APieceThatIsCutShortIsRefused) {
  const pb::IntegerDomain domain = DomainOf(1 << 20, 0);
  SetWriter writer(domain);
  const std::string_view set = writer.OfAscending(std::array<uint32_t, 4>{3, 900, 70'000, 1'000'000});
  for (size_t size = 1; size < set.size(); ++size) EXPECT_THROW(Read(set.substr(0, size), domain), duckdb::Exception);
}

}  // namespace
}  // namespace varve::sql
