#pragma once

#include <duckdb.hpp>

#include <gtest/gtest.h>

#include <atomic>
#include <string>
#include <vector>

#include "base/files.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "load/loader.h"
#include "scan/file_scanner.h"
#include "support/memory_store.h"

namespace varve::load {

using Lines = std::vector<std::string>;

inline void AppendLines(const duckdb::DataChunk& chunk, Lines& lines) {
  for (duckdb::idx_t row = 0; row < chunk.size(); ++row) {
    std::string& line = lines.emplace_back();
    for (size_t i = 0; i < chunk.ColumnCount(); ++i) line += (i == 0 ? "" : "|") + chunk.GetValue(i, row).ToString();
  }
}

// The SQLSTATE and the message.
inline std::string ErrorOf(const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    return fmt::format("{} {}", error.code(), error.what());
  }
  return "no error";
}

// Writes a table with the loader and reads it with the scanner. Plain DuckDB makes the input and is the oracle.
class LoadFixture : public ::testing::Test {
 protected:
  class QueryCursor : public sql::Cursor {
   public:
    explicit QueryCursor(duckdb::unique_ptr<duckdb::QueryResult> result) : result_(std::move(result)) {}
    const std::vector<pgtypes::ResultColumn>& columns() const override { throw std::logic_error("not for the loader"); }
    size_t Encode(size_t, std::span<const pgtypes::Format>, std::string&) override {
      throw std::logic_error("not for the loader");
    }
    std::vector<catalog::pb::Column> TableColumns() const override {
      return embedded::MakeColumns(result_->names, result_->types);
    }
    duckdb::DataChunk* NextChunk() override { return (chunk_ = result_->Fetch()).get(); }

   private:
    duckdb::unique_ptr<duckdb::QueryResult> result_;
    duckdb::unique_ptr<duckdb::DataChunk> chunk_;
  };

  duckdb::unique_ptr<duckdb::QueryResult> Query(const std::string& query) {
    auto result = oracle_.Query(query);
    if (result->HasError()) result->ThrowError();
    return result;
  }

  Lines Expected(const std::string& query) {
    Lines lines;
    const auto result = Query(query);
    while (const auto chunk = result->Fetch()) AppendLines(*chunk, lines);
    return lines;
  }

  // Defines the table, also as `t` in the oracle.
  void Create(const std::string& definition) {
    Query("CREATE OR REPLACE TABLE t " + definition);
    target_.table.columns = QueryCursor(Query("FROM t")).TableColumns();
    files_.clear();
  }

  void Insert(const std::string& query) {
    QueryCursor rows(Query(query));
    for (auto& file : loader_.WriteRows(rows, target_, cancel_)) files_.push_back(std::move(file));
  }

  void CreateAs(const std::string& query) {
    Create("AS " + query);
    Insert("FROM t");
  }

  std::vector<columns::Unit> Units() const {
    std::vector<columns::Unit> units;
    for (const auto& file : files_) {
      for (uint32_t group = 0; group < file.file().row_groups(); ++group) units.push_back({file.file(), group});
    }
    return units;
  }

  static duckdb::vector<duckdb::LogicalType> TypesOf(const scan::ScanRequest& request) {
    duckdb::vector<duckdb::LogicalType> types;
    for (const auto& column : request.columns) types.push_back(embedded::ParseType(column.type()));
    return types;
  }

  Lines ScanWith(scan::FileScanner& scanner, scan::ScanRequest request) {
    duckdb::DataChunk chunk;
    chunk.Initialize(*oracle_.context, TypesOf(request));
    if (!request.reads) request.reads = std::make_shared<cache::ReadContext>();
    const auto reader = scanner.NewReader(*oracle_.context, std::move(request));
    Lines lines;
    for (const columns::Unit& unit : Units()) {
      reader->Start(unit);
      while (reader->Next(chunk)) AppendLines(chunk, lines);
    }
    return lines;
  }

  Lines Scan(scan::ScanRequest request) { return ScanWith(scanner_, std::move(request)); }
  Lines ScanAll() { return Scan({.columns = target_.table.columns}); }

  ScratchDir dir_;
  std::shared_ptr<testing::MemoryStore> store_ = std::make_shared<testing::MemoryStore>();
  duckdb::DuckDB database_{nullptr, embedded::InstanceConfig({}).get()};
  cache::ChunkReader chunks_{{.dir = dir_.path() / "cache", .capacity_bytes = 256 << 20}, store_};
  scan::FileScanner scanner_{*database_.instance, chunks_};
  duckdb::Connection oracle_{database_};
  Loader loader_{{.scratch_dir = dir_.path(), .memory_bytes = 1 << 30, .threads = 3}, store_};
  Cancellation cancel_;
  std::atomic<catalog::FileId> last_file_id_ = 0;
  WriteTarget target_{.new_file_id = [this] { return ++last_file_id_; }};
  std::vector<catalog::pb::NewFile> files_;
};

}  // namespace varve::load
