#include "coordinator/compaction/period_plan.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "coordinator/write/period_length.h"
#include "load/write/write_target.h"

namespace varve::coordinator {
namespace {

// A table whose files are lists of samples, each of which stands for many rows.
class Model {
 public:
  struct Sample {
    int64_t period = 0;
    int key = 0;
    auto operator<=>(const Sample&) const = default;
  };
  struct File {
    std::vector<Sample> samples;
    std::optional<load::PeriodSpan> span;
    catalog::Version born = 0;
    uint64_t dead_rows = 0;
  };
  static constexpr uint64_t kRowsPerSample = 1000;
  static constexpr size_t kFullSamples = 2500;

  // `late` of the samples are from up to `reach` periods earlier.
  void Arrive(size_t count, size_t per_period, double late) {
    std::vector<Sample> samples(count);
    for (Sample& sample : samples) {
      sample = {static_cast<int64_t>(arrived++ / per_period), static_cast<int>(random_() % 1000)};
      if (std::bernoulli_distribution(late)(random_)) sample.period -= 1 + static_cast<int64_t>(random_() % reach);
    }
    files[++last_id_] = {std::move(samples), std::nullopt, ++version_};
  }

  // Returns the number of rounds that had work.
  int Settle(Effort effort) {
    for (int rounds = 0;; ++rounds) {
      const PeriodPlan plan = Plan(effort);
      if (plan.groups.empty() || rounds == 200) return rounds;
      for (const PeriodGroup& group : plan.groups) Rewrite(group, plan);
    }
  }

  // Plans again whenever one merge has ended, which they do in a random order. Returns the share of those moments at
  // which a lane stood idle though files awaited their sort.
  double SettleWithoutRounds(Effort effort) {
    std::vector<std::pair<PeriodGroup, PeriodPlan>> running;
    const auto sorts = [&] {
      return std::ranges::count_if(running, [](const auto& job) { return job.first.sorts_anew; });
    };
    const auto has_free_lane = [&] { return std::cmp_less(sorts(), kSortsPerWorker * workers); };
    for (int plans = 1, idle = 0;; ++plans) {
      const PeriodPlan plan = Plan(effort);
      for (const PeriodGroup& group : plan.groups) {
        if (group.sorts_anew && !has_free_lane()) continue;
        for (const catalog::LiveFile& live : group.files) EXPECT_TRUE(busy_.insert(live.file.id()).second);
        running.emplace_back(group, plan);
      }
      const auto waits = [&](const auto& file) { return !file.second.span && !busy_.contains(file.first); };
      idle += has_free_lane() && std::ranges::any_of(files, waits) ? 1 : 0;
      if (running.empty() || plans == 5000) return static_cast<double>(idle) / plans;
      std::swap(running[random_() % running.size()], running.back());
      Rewrite(running.back().first, running.back().second);
      running.pop_back();
    }
  }

  PeriodPlan Plan(Effort effort) const { return PlanPeriods(Describe(), {}, effort, workers, &KeysAcross); }

  void Rewrite(const PeriodGroup& group, const PeriodPlan& plan) {
    std::vector<Sample> samples;
    for (const catalog::LiveFile& live : group.files) {
      samples.append_range(files.at(live.file.id()).samples);
      files.erase(live.file.id());
    }
    const size_t count = samples.size();
    for (size_t piece = 0; piece < group.pieces; ++piece) {
      const size_t begin = count * piece / group.pieces;
      Sort(std::span(samples).subspan(begin, (count * (piece + 1) / group.pieces) - begin), group, plan);
    }
  }

  size_t FilesThatMayHold(Sample wanted) const {
    return std::ranges::count_if(files | std::views::values, [&](const File& file) {
      const auto [first, last] = std::ranges::minmax(file.samples, {}, &Sample::period);
      const auto [low, high] = std::ranges::minmax(file.samples, {}, &Sample::key);
      return first.period <= wanted.period && wanted.period <= last.period && low.key <= wanted.key &&
             wanted.key <= high.key;
    });
  }

  bool IsOneRun() const {
    auto sorted = std::ranges::to<std::vector>(files | std::views::values | std::views::transform(&File::samples));
    std::ranges::sort(sorted);
    return std::ranges::is_sorted(sorted | std::views::join);
  }

  double rewrites_per_row() const { return static_cast<double>(rewritten) / static_cast<double>(arrived); }

  std::map<catalog::FileId, File> files;
  size_t arrived = 0;
  size_t rewritten = 0;
  size_t largest_sort = 0;
  size_t reach = 4;
  size_t workers = 1;

 private:
  static std::string KeyOf(int64_t value) { return fmt::format("{}", 500'000 + value); }

  static std::vector<std::string> KeysAcross(const std::pair<std::string, std::string>& range) {
    const int low = std::stoi(range.first);
    const auto key = [&](int step) { return std::to_string(low + ((std::stoi(range.second) - low) * step / 16)); };
    return {std::from_range, std::views::iota(0, 17) | std::views::transform(key)};
  }

  std::vector<DatedFile> Describe() const {
    std::vector<DatedFile> described;
    for (const auto& [id, file] : files) {
      const auto range = [&](auto field) {
        const auto [min, max] = std::ranges::minmax(file.samples | std::views::transform(field));
        return std::pair(KeyOf(min), KeyOf(max));
      };
      DatedFile& dated = described.emplace_back(catalog::RangedFile{.range = range(&Sample::key)},
                                                range(&Sample::period), file.span, busy_.contains(id));
      catalog::pb::DataFile& entry = dated.keyed.live.file;
      entry.set_id(id);
      if (file.dead_rows > 0) entry.mutable_mask()->set_dead_rows(file.dead_rows);
      entry.set_birth_version(file.born);
      entry.set_row_count(file.samples.size() * kRowsPerSample);
      entry.set_bytes(file.samples.size() * load::kFileBytes / kFullSamples);
    }
    return described;
  }

  void Sort(std::span<Sample> samples, const PeriodGroup& group, const PeriodPlan& plan) {
    std::ranges::sort(samples);
    rewritten += samples.size();
    ++version_;
    const auto slice_of = [&](const Sample& sample) { return std::ranges::upper_bound(group.cuts, KeyOf(sample.key)); };
    const auto together = [&](const Sample& a, const Sample& b) {
      return group.cuts.empty() || slice_of(a) == slice_of(b);
    };
    for (const auto slice : samples | std::views::chunk_by(together)) Write(slice, group, plan);
  }

  void Write(std::span<const Sample> samples, const PeriodGroup& group, const PeriodPlan& plan) {
    largest_sort = std::max(largest_sort, samples.size());
    std::map<int64_t, uint64_t> rows;
    for (const Sample& sample : samples) rows[sample.period] += kRowsPerSample;
    const load::PeriodCuts cuts{group.fewest_rows, plan.settled, group.fewest_joining};
    for (uint64_t done = 0; const load::PeriodFile& file : load::CutIntoFiles(rows, cuts, plan.file_rows)) {
      const size_t begin = done / kRowsPerSample;
      const auto part = samples.subspan(begin, ((done += file.rows) / kRowsPerSample) - begin);
      files[++last_id_] = {{part.begin(), part.end()}, file.span, version_};
    }
  }

  std::set<catalog::FileId> busy_;
  std::mt19937 random_{1};
  catalog::FileId last_id_ = 0;
  catalog::Version version_ = 0;
};

TEST(PeriodPlanTest, ATableInOrderOfArrivalIsSortedInLittleMoreThanOnePass) {
  Model model;
  for (int file = 0; file < 80; ++file) model.Arrive(Model::kFullSamples, 2900, 0.01);
  EXPECT_LT(model.Settle(Effort::kComplete), 20);
  EXPECT_TRUE(model.IsOneRun());
  EXPECT_LT(model.rewrites_per_row(), 1.4);
  EXPECT_EQ(model.Settle(Effort::kWorthwhile), 0);
}

TEST(PeriodPlanTest, ASortThatNeverWaitsKeepsItsLanesBusyAndTakesUnderTwoPasses) {
  for (const Effort effort : {Effort::kComplete, Effort::kWorthwhile}) {
    for (const size_t workers : {1, 4, 8}) {
      Model model;
      model.workers = workers;
      for (int file = 0; file < 80; ++file) model.Arrive(Model::kFullSamples, 2900, 0.01);
      EXPECT_EQ(model.SettleWithoutRounds(effort), 0);
      fmt::println("{} workers, effort {}: {:.2f} rewrites", workers, std::to_underlying(effort),
                   model.rewrites_per_row());
      EXPECT_TRUE(effort == Effort::kWorthwhile || model.IsOneRun());
      EXPECT_LT(model.rewrites_per_row(), workers == 1 || effort == Effort::kWorthwhile ? 1.4 : 2);
      EXPECT_EQ(model.Settle(effort), 0);
    }
  }
}

TEST(PeriodPlanTest, AFileThatIsSeveralWorkersShareIsSortedInPieces) {
  Model model;
  model.Arrive(4100, 900, 0);
  EXPECT_EQ(model.Plan(Effort::kWorthwhile).groups.at(0).pieces, 1);
  model.workers = 4;
  EXPECT_EQ(model.Plan(Effort::kWorthwhile).groups.at(0).pieces, 4);
  model.workers = 500;
  EXPECT_EQ(model.Plan(Effort::kWorthwhile).groups.at(0).pieces, 4);
  model.SettleWithoutRounds(Effort::kComplete);
  EXPECT_TRUE(model.IsOneRun());
}

TEST(PeriodPlanTest, PeriodsOfManyFilesAreSortedInTwoPassesOfSmallSorts) {
  for (const size_t files_of_period : {12, 120}) {
    for (const Effort effort : {Effort::kComplete, Effort::kWorthwhile}) {
      SCOPED_TRACE(fmt::format("{} files a period, effort {}", files_of_period, std::to_underlying(effort)));
      Model model;
      for (size_t file = 0; file < 6 * files_of_period; ++file)
        model.Arrive(Model::kFullSamples, files_of_period * Model::kFullSamples, 0.01);
      EXPECT_LT(model.Settle(effort), 100);
      EXPECT_TRUE(effort == Effort::kWorthwhile || model.IsOneRun());
      fmt::println("{} files: {:.2f} rewrites, {} files for a key", files_of_period, model.rewrites_per_row(),
                   model.FilesThatMayHold({3, 400}));
      EXPECT_LT(model.rewrites_per_row(), 2.3);
      EXPECT_LT(model.largest_sort, 9 * Model::kFullSamples);
    }
  }
}

TEST(PeriodPlanTest, OnlyTheFirstPassOverPeriodsOfManyFilesIsInterim) {
  for (const size_t files_of_period : {1, 20}) {
    Model model;
    for (int file = 0; file < 40; ++file) model.Arrive(Model::kFullSamples, files_of_period * Model::kFullSamples, 0);
    std::set<std::pair<bool, bool>> kinds;  // Whether a group has cuts, and whether it is interim.
    for (PeriodPlan plan; !(plan = model.Plan(Effort::kWorthwhile)).groups.empty(); model.Rewrite(plan.groups[0], plan))
      kinds.emplace(!plan.groups[0].cuts.empty(), plan.groups[0].is_interim);
    EXPECT_EQ(kinds.contains({false, true}), files_of_period > 1);
    EXPECT_EQ(kinds.contains({true, false}), files_of_period > 1);
    EXPECT_FALSE(kinds.contains({true, true}));
  }
}

TEST(PeriodPlanTest, AnyTableEndsAsOneRun) {
  for (const size_t per_period : {3, 40, 2900, 50'000}) {
    for (const double late : {0.0, 0.02, 1.0}) {
      for (const size_t file : {size_t{7}, size_t{300}, Model::kFullSamples}) {
        SCOPED_TRACE(fmt::format("{} a period, {} late, {} a file", per_period, late, file));
        Model model;
        model.reach = 60;
        for (int i = 0; i < 40; ++i) model.Arrive(file, per_period, late);
        EXPECT_LT(model.Settle(Effort::kWorthwhile), 32);
        EXPECT_LT(model.Settle(Effort::kComplete), 32);
        EXPECT_TRUE(model.IsOneRun());
        EXPECT_EQ(model.Settle(Effort::kComplete), 0);
      }
    }
  }
}

TEST(PeriodPlanTest, AStreamWithLateRowsLeavesFewFilesToReadAndIsRewrittenFewTimes) {
  for (const double late : {0.0, 0.01, 0.1}) {
    constexpr size_t kPerPeriod = 2900;
    Model model;
    size_t most_files = 0;
    for (int load = 0; load < 8000; ++load) {
      model.Arrive(5, kPerPeriod, late);
      ASSERT_LT(model.Settle(Effort::kWorthwhile), 32);
      if (load % 7 == 0)
        most_files =
            std::max(most_files, model.FilesThatMayHold({static_cast<int64_t>(model.arrived / kPerPeriod), 500}));
    }
    fmt::println("late {}: {} files for today, {} for an old week, {:.1f} rewrites, {} files", late, most_files,
                 model.FilesThatMayHold({3, 400}), model.rewrites_per_row(), model.files.size());
    EXPECT_LE(most_files, 16) << late;
    EXPECT_LE(model.FilesThatMayHold({3, 400}), 2) << late;
    EXPECT_LT(model.rewrites_per_row(), late > 0.05 ? 10 : 7) << late;
  }
}

TEST(PeriodPlanTest, LateRowsJoinTheirPeriodsInTheEnd) {
  Model model;
  for (int load = 0; load < 1500; ++load) {
    model.Arrive(100, 800, 0.01);
    model.Settle(Effort::kWorthwhile);
  }
  const auto is_old = [](const Model::Sample& sample) { return sample.period >= 0 && sample.period < 100; };
  for (const Model::File& file : model.files | std::views::values) {
    if (!file.span || file.span->is_shared) {
      EXPECT_EQ(std::ranges::count_if(file.samples, is_old), 0);
    }
  }
}

TEST(PeriodPlanTest, ASettledFileIsRewrittenUnaskedOnlyForALargeMask) {
  Model model;
  for (int file = 0; file < 10; ++file) model.Arrive(Model::kFullSamples, 2900, 0.01);
  model.Settle(Effort::kComplete);
  for (Model::File& file : model.files | std::views::values) file.dead_rows = 700;
  Model::File& first = model.files.begin()->second;
  first.dead_rows = first.samples.size() * Model::kRowsPerSample / 10;
  const size_t expected = model.rewritten + first.samples.size();
  model.Settle(Effort::kWorthwhile);
  EXPECT_EQ(model.rewritten, expected);
  model.Settle(Effort::kComplete);
  EXPECT_EQ(std::ranges::count(model.files | std::views::values, 0, &Model::File::dead_rows), model.files.size());
}

TEST(PeriodLengthTest, IsAWeekUnlessThatHasTooFewRowsOrTooMany) {
  EXPECT_EQ(PeriodLength({400e3, 487}, false), 7);
  EXPECT_EQ(PeriodLength({40e6, 487}, false), 7);
  EXPECT_EQ(PeriodLength({400e6, 487}, false), 1);
  EXPECT_EQ(PeriodLength({60e3, 487}, false), 56);
  EXPECT_EQ(PeriodLength({1, 487}, false), 448);
  EXPECT_EQ(PeriodLength({400e3, 487}, true), 5);
  const auto of_date_key = [](double rows_per_day) { return PeriodLength({rows_per_day, 487, true, true}, true); };
  EXPECT_EQ(of_date_key(400e3), 7);
  EXPECT_EQ(of_date_key(60e3), 200);
  EXPECT_EQ(of_date_key(1), 10'000);
}

}  // namespace
}  // namespace varve::coordinator
