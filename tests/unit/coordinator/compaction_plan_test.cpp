#include "coordinator/compaction/compaction_plan.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "load/loader.h"

namespace varve::coordinator {
namespace {

// A table whose files are lists of keys, by default a hundred of which fill a file.
class Model {
 public:
  static constexpr size_t kFullKeys = 100;
  static constexpr uint64_t kRowsPerKey = 1000;

  explicit Model(size_t full_keys = kFullKeys) : full_keys_(full_keys) {}

  void Add(std::vector<int> keys) { files[++last_id_] = std::move(keys); }

  // Returns the number of rounds that had work.
  int Settle(Effort effort) {
    for (int rounds = 0;; ++rounds) {
      const auto groups = PlanCompaction(Describe(), {}, effort);
      if (groups.empty() || rounds == 1000) return rounds;
      for (const auto& group : groups) Rewrite(group);
    }
  }

  std::map<catalog::FileId, std::vector<int>> files;
  size_t keys_rewritten = 0;
  size_t large_keys_rewritten = 0;
  std::string key_prefix;

 private:
  std::vector<catalog::RangedFile> Describe() const {
    std::vector<catalog::RangedFile> described;
    for (const auto& [id, keys] : files) {
      catalog::RangedFile& ranged = described.emplace_back();
      ranged.live.file.set_id(id);
      ranged.live.file.set_row_count(keys.size() * kRowsPerKey);
      ranged.live.file.set_bytes(keys.size() * load::kFileBytes / full_keys_);
      const auto [min, max] = std::ranges::minmax(keys);
      ranged.range.emplace(fmt::format("{}{:06}", key_prefix, min), fmt::format("{}{:06}", key_prefix, max));
    }
    return described;
  }

  void Rewrite(const std::vector<catalog::LiveFile>& group) {
    std::vector<int> keys;
    for (const catalog::LiveFile& live : group) {
      keys.append_range(files.at(live.file.id()));
      if (live.file.bytes() >= load::kFileBytes / 2) large_keys_rewritten += files.at(live.file.id()).size();
      files.erase(live.file.id());
    }
    std::ranges::sort(keys);
    keys_rewritten += keys.size();
    for (const auto part : keys | std::views::chunk(full_keys_)) Add({part.begin(), part.end()});
  }

  size_t full_keys_;
  catalog::FileId last_id_ = 0;
};

Model Unsorted(size_t files) {
  Model model;
  std::mt19937 random(files);
  for (size_t i = 0; i < files; ++i) {
    std::vector<int> keys(Model::kFullKeys);
    std::ranges::generate(keys, [&] { return static_cast<int>(random() % 365); });
    model.Add(std::move(keys));
  }
  return model;
}

TEST(CompactionPlanTest, SmallLoadsLeaveFewFilesAndAreRewrittenFewTimes) {
  Model model;
  for (int load = 0; load < 5000; ++load) {
    model.Add({load});
    model.Settle(Effort::kWorthwhile);
    ASSERT_LE(model.files.size(), load / (Model::kFullKeys / 2) + 12);
  }
  EXPECT_LE(model.keys_rewritten, 3 * 5000);
}

TEST(CompactionPlanTest, LateRowsDoNotHaveLargeFilesRewrittenAgainAndAgain) {
  constexpr int kKeysPerLoad = 10;
  constexpr int kLoads = 2000;
  for (const int loads_per_day : {5, 25, 100, 1000}) {
    Model model(500);
    std::mt19937 random(1);
    for (int load = 0; load < kLoads; ++load) {
      std::vector<int> days(kKeysPerLoad, 14 + load / loads_per_day);
      days[0] -= 1 + static_cast<int>(random() % 14);
      model.Add(days);
      model.Settle(Effort::kWorthwhile);
    }
    EXPECT_LE(model.large_keys_rewritten, 2.5 * kLoads * kKeysPerLoad) << loads_per_day;
  }
}

TEST(CompactionPlanTest, AFewSmallFilesAreMergedOnlyWhenAsked) {
  Model model;
  for (int load = 0; load < 9; ++load) model.Add({load});
  EXPECT_EQ(model.Settle(Effort::kWorthwhile), 0);
  EXPECT_EQ(model.Settle(Effort::kComplete), 1);
  EXPECT_EQ(model.files.size(), 1);
}

TEST(CompactionPlanTest, OverlappingFilesEndUpSorted) {
  for (const size_t files : {2, 7, 50}) {
    Model model = Unsorted(files);
    EXPECT_LT(model.Settle(Effort::kComplete), 32) << files;
    auto sorted = std::ranges::to<std::vector>(model.files | std::views::values);
    std::ranges::sort(sorted);
    EXPECT_TRUE(std::ranges::is_sorted(sorted | std::views::join)) << files;
  }
}

TEST(CompactionPlanTest, UnaskedSortingStopsAtAShallowOverlap) {
  EXPECT_EQ(Unsorted(3).Settle(Effort::kWorthwhile), 0);
  Model model = Unsorted(200);
  EXPECT_LT(model.Settle(Effort::kWorthwhile), 32);
  const auto holds_day = [](const auto& file) { return file.second.front() < 180 && file.second.back() > 180; };
  EXPECT_LT(std::ranges::count_if(model.files, holds_day), 5);
}

TEST(CompactionPlanTest, BoundsThatMayHaveBeenCutStartNoSort) {
  Model model = Unsorted(10);
  model.key_prefix.assign(30, 'x');
  EXPECT_EQ(model.Settle(Effort::kComplete), 0);
}

}  // namespace
}  // namespace varve::coordinator
