#include "exec/kernels/groups/key_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace varve::exec::kernels {
namespace {

using Tuple = std::vector<std::optional<int64_t>>;

// The keys' ranges drift and grow, so a table goes through all its layouts.
TEST(KeyTableTest, NumbersTuplesAsAMapWould) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    std::mt19937_64 random(seed);
    const size_t width = 1 + seed % 3;
    KeyTable table(width);
    std::map<Tuple, int64_t> model;
    std::vector<IntegerRoom> rooms(width);
    const uint64_t origin = std::array<uint64_t, 4>{0, UINT64_MAX - 50, INT64_MAX - 300, uint64_t{1} << 63}[seed % 4];
    for (int round = 0; round < 12; ++round) {
      const size_t count = 1 + random() % kBatchRows;
      const bool ascends = seed >= 60 && round < static_cast<int>(seed % 7);
      std::vector<Tuple> tuples(count);
      std::vector<Integers> keys;
      for (IntegerRoom& room : rooms) {
        const bool has_nulls = round > 2 && random() % 3 == 0;
        const int shift = static_cast<int>(random() % (1 + round * (seed % 5)));
        for (size_t row = 0; row < count; ++row) {
          const int64_t value = room.values.get()[row] = static_cast<int64_t>(
              origin + (ascends ? (round * (kBatchRows - 2) + row) / 3 * 50 : random() % 40 << shift));
          room.nulls.get()[row] = has_nulls && random() % 9 == 0 ? 1 : 0;
          tuples[row].push_back(room.nulls.get()[row] != 0 ? std::nullopt : std::optional(value));
        }
        const simd::Bounds bounds = simd::FindBounds(room.values.get(), count);
        keys.push_back({room.values.get(), has_nulls ? room.nulls.get() : nullptr, bounds.min, bounds.max});
      }
      const int64_t* ids = table.Assign(keys, count);
      std::vector<int64_t> new_rows;
      for (size_t row = 0; row < count; ++row) {
        const auto [known, is_new] = model.try_emplace(tuples[row], model.size());
        if (is_new) new_rows.push_back(static_cast<int64_t>(row));
        ASSERT_EQ(ids[row], known->second) << "seed " << seed;
      }
      ASSERT_TRUE(std::ranges::equal(table.new_rows(), new_rows)) << "seed " << seed;
      for (size_t key = 0; key < width; ++key) {
        const Integers values = table.KeyOf(key, ids, count, rooms[key]);
        for (size_t row = 0; row < count; ++row) {
          const bool is_null = values.nulls != nullptr && values.nulls[row] != 0;
          ASSERT_EQ(is_null ? std::nullopt : std::optional(values.values[row]), tuples[row][key]) << "seed " << seed;
        }
      }
    }
  }
}

TEST(KeyTableTest, DirectNumbersStandForOneTupleEach) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const size_t width = 1 + seed % 3;
    KeyTable table(width);
    table.AllowDirect(1 << 16);
    std::map<Tuple, int64_t> model;
    std::vector<IntegerRoom> rooms(width);
    const int64_t origin = std::array<int64_t, 4>{0, -50, INT64_MAX - 2000, INT64_MIN + 2000}[seed % 4];
    for (int round = 0; round < 12; ++round) {
      const size_t count = 100 + random() % (kBatchRows - 99);
      std::vector<Tuple> tuples(count);
      std::vector<Integers> keys;
      for (IntegerRoom& room : rooms) {
        const bool has_nulls = random() % 3 == 0;
        const int64_t least = origin + (random() % 2 == 0 ? 0 : static_cast<int64_t>(random() % 60) - 30);
        for (size_t row = 0; row < count; ++row) {
          const int64_t value = room.values.get()[row] =
              least + static_cast<int64_t>(random() % (width == 1 ? 1500 : 20));
          room.nulls.get()[row] = has_nulls && random() % 9 == 0 ? 1 : 0;
          tuples[row].push_back(room.nulls.get()[row] != 0 ? std::nullopt : std::optional(value));
        }
        const simd::Bounds bounds = simd::FindBounds(room.values.get(), count);
        keys.push_back({room.values.get(), has_nulls ? room.nulls.get() : nullptr, bounds.min, bounds.max});
      }
      const int64_t* given = table.Assign(keys, count);
      const std::vector<int64_t> ids(given, given + count);
      ASSERT_TRUE(table.is_direct()) << "seed " << seed;
      for (size_t row = 0; row < count; ++row) {
        ASSERT_EQ(ids[row], model.try_emplace(tuples[row], ids[row]).first->second) << "seed " << seed;
        ASSERT_LT(ids[row], table.size()) << "seed " << seed;
      }
      for (size_t key = 0; key < width; ++key) {
        const Integers values = table.KeyOf(key, ids.data(), count, rooms[key]);
        for (size_t row = 0; row < count; ++row) {
          const bool is_null = values.nulls != nullptr && values.nulls[row] != 0;
          ASSERT_EQ(is_null ? std::nullopt : std::optional(values.values[row]), tuples[row][key]) << "seed " << seed;
        }
      }
    }
  }
}

}  // namespace
}  // namespace varve::exec::kernels
