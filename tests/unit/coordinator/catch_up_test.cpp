#include "coordinator/compaction/catch_up.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>
#include <ranges>
#include <set>

#include "catalog/files/masked_file.h"
#include "load/row_origins.h"

namespace varve::coordinator {
namespace {

using Row = std::pair<catalog::FileId, uint32_t>;

class CatchUpTest : public testing::Test {
 protected:
  catalog::LiveFile Plain(uint64_t rows) {
    catalog::LiveFile live;
    live.file.set_id(++last_id_);
    live.file.set_row_count(rows);
    return live;
  }

  catalog::LiveFile WithMoreDeleted(const catalog::LiveFile& live) {
    std::set<uint32_t> dead = masks_[live.file.id()];
    for (const size_t wanted = dead.size() + 3; dead.size() < wanted;)
      dead.insert(random_() % catalog::StoredRows(live.file));
    masks_[++last_id_] = dead;
    return {catalog::WithMask(live.file, last_id_, "", dead.size())};
  }

  std::vector<Row> LiveRows(const std::vector<catalog::LiveFile>& files) {
    std::vector<Row> rows;
    for (const catalog::LiveFile& live : files) {
      for (uint32_t position = 0; position < catalog::StoredRows(live.file); ++position) {
        if (!masks_[live.file.id()].contains(position)) rows.emplace_back(catalog::DataId(live.file), position);
      }
    }
    return rows;
  }

  // Sorts the rows by a random key with so many values, in slices of 600 and into files of 300.
  std::optional<CaughtUp> Compact(const std::vector<catalog::LiveFile>& inputs, const catalog::FileDiff& since,
                                  uint32_t values) {
    std::map<int64_t, Row> rows;
    for (int64_t first = 0; const catalog::LiveFile& input : inputs) {
      for (const Row& row : LiveRows({input})) rows[first + row.second] = row;
      first += static_cast<int64_t>(catalog::StoredRows(input.file));
    }
    std::multimap<uint32_t, int64_t> by_key;
    for (const int64_t row : rows | std::views::keys) by_key.emplace(random_() % values, row);
    std::vector<load::Origins> origins;
    std::vector<std::string> parts;
    const auto store_part = [&](std::string_view bytes) {
      catalog::pb::DataFile part;
      part.set_id(parts.size());
      parts.emplace_back(bytes);
      return part;
    };
    std::vector<catalog::pb::NewFile> outputs;
    sorted_.clear();
    for (const auto order = std::ranges::to<std::vector>(by_key | std::views::values);
         const auto slice : order | std::views::chunk(600)) {
      load::RowOrigins of_slice(size_t{1} << (random_() % 16), store_part);
      for (const auto file : slice | std::views::chunk(300)) {
        of_slice.Add(file);
        *outputs.emplace_back().mutable_file() = Plain(file.size()).file;
        sorted_.emplace_back(std::from_range, file | std::views::transform([&](int64_t row) { return rows[row]; }));
      }
      origins.push_back(std::move(of_slice).Finish());
    }
    return CatchUp(
        inputs, outputs, origins, since,
        [&](const catalog::pb::DataFile& entry) { return std::ranges::to<std::vector>(masks_.at(entry.id())); },
        [&](const catalog::pb::DataFile& part) { return parts.at(part.id()); });
  }

  std::mt19937 random_{1};
  catalog::FileId last_id_ = 0;
  std::map<catalog::FileId, std::set<uint32_t>> masks_;
  std::vector<std::vector<Row>> sorted_;
};

TEST_F(CatchUpTest, TheOutputsKeepExactlyTheLiveRowsOfTheInputsThatTheyReplace) {
  for (uint32_t trial = 1; trial <= 200; ++trial) {
    const catalog::LiveFile restored = Plain(20);
    const std::vector inputs = {Plain(500), WithMoreDeleted(Plain(400)), Plain(30), WithMoreDeleted(restored),
                                WithMoreDeleted(Plain(600))};
    const catalog::FileDiff since{
        .added = {WithMoreDeleted(inputs[0]), WithMoreDeleted(inputs[1]), Plain(29), restored},
        .removed = {inputs.begin(), inputs.end() - 1}};
    const CaughtUp caught_up = Compact(inputs, since, trial).value();
    ASSERT_EQ(LiveRows(caught_up.inputs), LiveRows({since.added[0], since.added[1], inputs[4]}));
    std::vector<Row> left;
    for (const auto& [rows, dead] : std::views::zip(sorted_, caught_up.dead)) {
      for (uint32_t position = 0; position < rows.size(); ++position) {
        if (!std::ranges::binary_search(dead, position)) left.push_back(rows[position]);
      }
    }
    std::ranges::sort(left);
    ASSERT_EQ(left, LiveRows(caught_up.inputs));
  }
}

TEST_F(CatchUpTest, GivesUpIfMuchOfItsInputIsGone) {
  const std::vector inputs = {Plain(500), Plain(100)};
  EXPECT_FALSE(Compact(inputs, {.removed = {inputs[1]}}, 10));
}

}  // namespace
}  // namespace varve::coordinator
