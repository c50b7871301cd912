#pragma once

#include <duckdb.hpp>

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <vector>

#include "base/files.h"
#include "embedded/order_key.h"
#include "sql/engine/engine.h"
#include "support/local_catalog.h"

namespace varve::sql {

// Notes which files a query asks for. They all seem to have no matching row.
class RecordingExchange : public Exchange {
 public:
  std::unique_ptr<BatchStream> Start(Fragment fragment) override {
    fragments.push_back(std::move(fragment));
    return std::make_unique<Stream>(failure);
  }

  std::vector<Fragment> fragments;
  std::optional<Error> failure;

 private:
  struct Stream : BatchStream {
    explicit Stream(std::optional<Error> error) : failure(std::move(error)) {}
    std::optional<std::string> Next() override {
      if (failure) throw Error(*failure);
      return std::nullopt;
    }
    ScanCounters counters() const override { return {}; }
    std::optional<Error> failure;
  };
};

// The engine over a real catalog, without workers.
class EngineFixture : public ::testing::Test {
 protected:
  template <typename Body>
  static Body ParseOne(const std::string& text) {
    return std::get<Body>(Parse(text).at(0).body);
  }

  static Query QueryOf(const std::string& text) {
    const Statement statement = Parse(text).at(0);
    if (const auto* insert = std::get_if<Insert>(&statement.body)) return insert->rows;
    if (const auto* create = std::get_if<CreateTable>(&statement.body)) return *create->as;
    return std::get<Query>(statement.body);
  }

  template <typename Function>
  static std::string CodeOf(Function function) {
    try {
      function();
      return "no error";
    } catch (const Error& error) {
      return error.code();
    }
  }

  catalog::Version Commit(const std::string& table, catalog::pb::Operation operation) {
    const auto snapshot = catalog_.Pin();
    operation.mutable_table()->set_schema(catalog::kDefaultSchema);
    operation.mutable_table()->set_name(table);
    if (const auto found = snapshot->FindTable({.name = table}, snapshot->version())) {
      operation.mutable_table()->set_id(found->definition().id);
    }
    catalog::pb::Write write;
    write.set_base_version(snapshot->version());
    *write.add_operations() = std::move(operation);
    return catalog_.Commit(write);
  }

  catalog::Version Create(const std::string& text) {
    const auto create = ParseOne<CreateTable>(text);
    catalog::pb::Operation operation;
    operation.mutable_create_table()->mutable_columns()->Assign(create.columns.begin(), create.columns.end());
    return Commit(create.table.name, operation);
  }

  catalog::FileId AddFile(const std::string& table, uint64_t rows, const std::vector<catalog::pb::ColumnStats>& stats) {
    catalog::pb::Operation operation;
    catalog::pb::NewFile& added = *operation.mutable_append()->add_files();
    added.mutable_file()->set_id(catalog_.NewFileId());
    added.mutable_file()->set_row_count(rows);
    added.mutable_file()->set_bytes(rows);
    added.mutable_file()->set_row_groups(1);
    added.mutable_stats()->Assign(stats.begin(), stats.end());
    Commit(table, operation);
    return added.file().id();
  }

  std::unique_ptr<Cursor> Start(const std::string& text, const std::vector<pgtypes::Parameter>& parameters = {}) {
    return engine_.Execute(QueryOf(text), parameters, Context());
  }

  // Cells are separated by | and rows by a space.
  static std::string Drain(Cursor& cursor) {
    std::vector<std::string> rows;
    while (const duckdb::DataChunk* chunk = cursor.NextChunk()) {
      for (size_t row = 0; row < chunk->size(); ++row) {
        std::vector<std::string> cells(chunk->ColumnCount());
        for (size_t column = 0; column < cells.size(); ++column)
          cells[column] = chunk->GetValue(column, row).ToString();
        rows.push_back(fmt::to_string(fmt::join(cells, "|")));
      }
    }
    return fmt::to_string(fmt::join(rows, " "));
  }

  std::string Rows(const std::string& text, const std::vector<pgtypes::Parameter>& parameters = {}) {
    return Drain(*Start(text, parameters));
  }

  std::string Failure(const std::string& text, const std::vector<pgtypes::Parameter>& parameters = {}) {
    return CodeOf([&] { Rows(text, parameters); });
  }

  StatementContext Context() {
    StatementContext context = session_;
    context.snapshot = catalog_.Pin();
    context.exchange = exchange_;
    return context;
  }

  testing::LocalCatalog catalog_;
  ScratchDir scratch_;
  Engine engine_{{.scratch_dir = scratch_.path(), .memory_bytes = 64 << 20}};
  std::shared_ptr<RecordingExchange> exchange_ = std::make_shared<RecordingExchange>();
  StatementContext session_{.client = ClientFacts("ada"),
                            .now = std::chrono::sys_days(std::chrono::March / 1 / 2026) + 20h};
};

}  // namespace varve::sql
