#include <gtest/gtest.h>

#include <duckdb.hpp>

#include <algorithm>
#include <fstream>
#include <numeric>

#include "base/files.h"
#include "exec/shuffle/codec.h"
#include "exec/shuffle/session.h"
#include "support/error_code.h"

namespace varve::exec {
namespace {

using varve::testing::CodeOf;

constexpr uint32_t kBuckets = 16;
constexpr uint64_t kAmple = 1 << 30;

// One store writes, and another reads from it as if over a link.
class ShuffleTest : public ::testing::Test {
 protected:
  void SetUp() override {
    task_.set_buckets(kBuckets);
    task_.mutable_locations()->add_holders()->set_worker(7);
    task_.mutable_locations()->add_inputs();
  }

  void MakeHolder(uint64_t memory_bytes, uint64_t disk_bytes = kAmple) {
    holder_.emplace(ShuffleStoreOptions{dir_.path(), memory_bytes, disk_bytes});
  }

  pb::KeptOutput Write(const std::string& query) {
    const auto rows = connection_.Query(query);
    if (rows->HasError()) rows->ThrowError();
    types_ = rows->types;
    ShuffleWriter writer(*holder_, task_, types_);
    while (const auto chunk = rows->Fetch()) writer.Append(*chunk);
    pb::KeptOutput kept = writer.Finish();
    task_.mutable_locations()->mutable_inputs(0)->add_ids(kept.id());
    task_.mutable_locations()->mutable_inputs(0)->add_holders(0);
    return kept;
  }

  static void AddRows(duckdb::DataChunk& chunk, std::vector<std::string>& rows) {
    for (size_t row = 0; row < chunk.size(); ++row) {
      std::string& text = rows.emplace_back();
      for (size_t column = 0; column < chunk.ColumnCount(); ++column) text += chunk.GetValue(column, row).ToSQLString();
    }
  }

  std::vector<std::string> Expected(const std::string& query) {
    std::vector<std::string> rows;
    const auto result = connection_.Query(query);
    while (const auto chunk = result->Fetch()) AddRows(*chunk, rows);
    std::ranges::sort(rows);
    return rows;
  }

  std::vector<std::string> Read(uint32_t first, uint32_t end, const std::vector<uint32_t>& columns) {
    const auto fetch = [this](const std::string&, const pb::SliceRequest& request) {
      return std::async(std::launch::deferred, [this, request] { return holder_->Read(request); });
    };
    session_.emplace(reader_, fetch, task_);
    pb::Partition partition;
    partition.set_first_bucket(first);
    partition.set_end_bucket(end);
    duckdb::vector<duckdb::LogicalType> types;
    for (const uint32_t column : columns) types.push_back(types_[column]);
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);

    std::vector<std::string> rows;
    SliceDecoder decoder;
    SliceFetcher fetcher(*session_, 0, partition, columns, cancel_);
    while (std::optional<std::string> reply = fetcher.Next()) {
      for (decoder.Start(std::move(*reply)); decoder.Fill(chunk); chunk.Reset()) AddRows(chunk, rows);
    }
    AddRows(chunk, rows);
    std::ranges::sort(rows);
    return rows;
  }

  ScratchDir dir_;
  duckdb::DuckDB database_{nullptr};
  duckdb::Connection connection_{database_};
  Cancellation cancel_;
  std::optional<ShuffleStore> holder_;
  ShuffleStore reader_{{}};
  std::optional<ShuffleSession> session_;
  pb::ShuffleTask task_;
  duckdb::vector<duckdb::LogicalType> types_;
};

TEST_F(ShuffleTest, KeepsEveryTypeInMemoryAndOnDisk) {
  const std::string rows =
      "SELECT *, (CASE WHEN i % 3 > 0 THEN [i, nullif(i % 5, 0) << 40] END)::UBIGINT[2], '-0.0'::DOUBLE "
      "FROM range(300) r(i), (SELECT * EXCLUDE (large_enum) FROM test_all_types())";
  for (const uint64_t memory_bytes : {kAmple, uint64_t{0}}) {
    task_.mutable_locations()->mutable_inputs(0)->Clear();
    MakeHolder(memory_bytes);
    for (const char* half : {"i < 100", "i >= 100"}) {
      const pb::KeptOutput kept = Write(fmt::format("SELECT *, hash(i) FROM ({}) WHERE {}", rows, half));
      EXPECT_EQ(kept.spilled_bytes(), memory_bytes == 0 ? kept.stored_bytes() : 0);
    }
    std::vector<uint32_t> columns(types_.size() - 1);
    std::ranges::iota(columns, 0);
    EXPECT_EQ(Read(3, 9, columns), Expected(rows + " WHERE hash(i) >> 60 BETWEEN 3 AND 8"));
  }
}

TEST_F(ShuffleTest, ReadsChosenColumnsOfManySegments) {
  const std::string rows = "(SELECT i, repeat('é', i % 200) s, nullif(i % 7, 3) n FROM range(60000) r(i))";
  MakeHolder(4 << 20);
  const pb::KeptOutput kept = Write("SELECT *, hash(i) FROM " + rows);
  EXPECT_EQ(kept.rows(), 60'000);
  EXPECT_GT(kept.spilled_bytes(), 0);
  EXPECT_LE(holder_->memory_bytes(), 3 << 20);
  EXPECT_EQ(Read(0, kBuckets, {2, 1, 2}), Expected("SELECT n, s, n FROM " + rows));

  holder_->Take(kept.id());
  EXPECT_EQ(holder_->memory_bytes() + holder_->disk_bytes(), 0);
  EXPECT_TRUE(std::filesystem::is_empty(dir_.path()));
}

TEST_F(ShuffleTest, DamageOnDiskMakesItsHolderUnreadable) {
  MakeHolder(0);
  Write("SELECT i, hash(i) FROM range(10000) r(i)");
  std::fstream(std::filesystem::directory_iterator(dir_.path())->path()).seekp(5000).write("xyz", 3);
  EXPECT_EQ(CodeOf([&] { Read(0, kBuckets, {0}); }), sqlstate::kUnavailable);
  EXPECT_EQ(session_->unreadable(), 7);
}

TEST_F(ShuffleTest, RefusesWhatFitsNowhere) {
  MakeHolder(1000, 1000);
  EXPECT_EQ(CodeOf([&] { Write("SELECT i, hash(i) FROM range(10000) r(i)"); }), "53100");
  EXPECT_EQ(holder_->disk_bytes(), 0);
}

}  // namespace
}  // namespace varve::exec
