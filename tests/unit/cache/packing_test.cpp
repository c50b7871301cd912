#include "cache/packing.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <bit>
#include <cmath>
#include <functional>
#include <random>
#include <vector>

namespace varve::cache {
namespace {

using Numbers = std::function<uint64_t()>;

// An entry of one array.
std::string Words(size_t count, size_t word_bytes, const Numbers& next) {
  std::string content;
  for (size_t i = 0; i < count; ++i) {
    const uint64_t word = next();
    content.append(reinterpret_cast<const char*>(&word), std::min(word_bytes, sizeof word));
  }
  const EntryArrays arrays = {{{content.size(), word_bytes}}};
  return content.append(reinterpret_cast<const char*>(&arrays), sizeof arrays);
}

// Checks that it comes back, and not from fewer bytes.
std::string Packed(const std::string& content) {
  std::string packed;
  Pack(content, 0, content.size(), packed);
  std::string unpacked(content.size(), 'x');
  EXPECT_TRUE(Unpack(packed, unpacked));
  EXPECT_TRUE(unpacked == content);
  EXPECT_FALSE(Unpack(packed.substr(0, packed.size() - 1), unpacked));
  return packed;
}

// Any width and length, with or without a base, steps and outliers.
std::string RandomWords(std::mt19937_64& random) {
  const size_t word_bytes = 1 << random() % 4;
  const auto some_ones = [&] { return ~uint64_t{0} >> (63 - random() % (8 * word_bytes)) >> random() % 2; };
  const uint64_t usual = random() % 4 == 0 ? 0 : some_ones();
  const uint64_t rare = some_ones();
  const uint64_t rarity = 1 + random() % 40;
  const bool has_steps = random() % 2 == 0;
  uint64_t base = random() & some_ones();
  return Words(random() % (9000 / word_bytes), word_bytes, [&] {
    const uint64_t distance = random() & (random() % rarity == 0 ? rare : usual);
    return has_steps ? base += distance : base + distance;
  });
}

TEST(Packing, EveryProcessorWritesTheSameBytesAndGivesTheWordsBack) {
  const absl::Cleanup restore = [] { hwy::SetSupportedTargetsForTest(0); };
  std::string first;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    std::mt19937_64 random(1);
    std::string all;
    for (int round = 0; round < 2000; ++round) all += Packed(RandomWords(random));
    if (first.empty()) first = all;
    EXPECT_TRUE(all == first);
  }
}

TEST(Packing, TakesFewBitsForEachUsualKindOfColumn) {
  std::mt19937_64 random(1);
  const auto bits_each = [](size_t word_bytes, const Numbers& next) {
    return 8.0 * static_cast<double>(Packed(Words(2048, word_bytes, next)).size()) / 2048;
  };
  uint64_t key = 1 << 30;
  EXPECT_LT(bits_each(4, [&] { return key + random() % 1000; }), 10.5) << "near each other";
  EXPECT_LT(bits_each(4, [&] { return key += random() % 500 == 0 ? 100'000 : random() % 4; }), 4.5) << "ascending";
  key = 0;
  EXPECT_LT(bits_each(4, [&] { return random() % 5 == 0 ? key = random() % 1'000'000 : key; }), 6.5) << "short runs";
  EXPECT_LT(bits_each(2, [&] { return random() % 10 == 0 ? random() : 0; }), 3.5) << "mostly zero";
  EXPECT_LT(bits_each(8, [&] { return random() % 20 * 0x9E3779B97F4A7C15; }), 32) << "a few hashes";
  EXPECT_LT(Packed(std::string(16'000, 'a')).size(), 200U) << "text";
}

TEST(Packing, DecimalDoublesTakeOnlyTheirDigitsAndEveryDoubleKeepsItsBits) {
  std::mt19937_64 random(1);
  for (const double scale : {1e0, 1e2, 1e7}) {
    const auto decimal = [&] { return std::bit_cast<uint64_t>((static_cast<int>(random() % 4000) - 2000) / scale); };
    EXPECT_LT(Packed(Words(2000, kDoubles, decimal)).size(), 2000U * 13 / 8) << scale;
    for (const double odd :
         {-0.0, 0.1 + 0.2, std::nan("7"), -HUGE_VAL, 5e-324, 2147483646.0, 2147483647.6, -2147483649.0}) {
      Packed(Words(random() % 2000, kDoubles,
                   [&] { return random() % 99 == 0 ? std::bit_cast<uint64_t>(odd) : decimal(); }));
    }
  }
}

TEST(Packing, AWrongListOfArraysCostsOnlyRoom) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 500; ++round) {
    EntryArrays arrays;
    for (EntryArray& array : arrays) array = {random() % 10'000, random() % 5 == 0 ? kDoubles : random() % 10};
    Packed(RandomWords(random).append(reinterpret_cast<const char*>(&arrays), sizeof arrays));
  }
}

}  // namespace
}  // namespace varve::cache
