#include "sql/run/query_cursor.h"

#include <duckdb/common/types/column/column_data_collection.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include "embedded/column_type.h"
#include "embedded/time_places.h"
#include "pgtypes/result_encoder.h"
#include "pgtypes/types.h"
#include "sql/bind/bound_query.h"
#include "sql/dialect/text_lengths.h"

namespace varve::sql {
namespace {

std::vector<pgtypes::TypeOid> TypesOfTexts(std::span<const embedded::TextLength> lengths) {
  std::vector<pgtypes::TypeOid> types;
  for (const embedded::TextLength length : lengths)
    types.push_back(dialect::OidOfText(length, duckdb::LogicalType::VARCHAR));
  return types;
}

class QueryCursor : public Cursor, public pgtypes::Rewritable {
 public:
  QueryCursor(std::unique_ptr<Workspace> workspace, duckdb::vector<std::string> names,
              duckdb::vector<duckdb::LogicalType> types, ChunkSource source)
      : workspace_(std::move(workspace)),
        source_(std::move(source)),
        names_(std::move(names)),
        types_(std::move(types)),
        columns_(DescribeColumns(names_, types_)) {}

  const std::vector<pgtypes::ResultColumn>& columns() const override { return columns_; }

  std::vector<catalog::pb::Column> TableColumns() const override {
    const auto places = std::ranges::count_if(names_, [](const auto& name) { return name.starts_with(kNameOfPlaces); });
    auto columns = embedded::MakeColumns({names_.begin(), names_.end() - places},
                                         {types_.begin(), types_.end() - places}, workspace_->state().result_lengths);
    for (catalog::pb::Column& column : columns)
      column.set_keeps_places(std::ranges::contains(names_, std::string(kNameOfPlaces) + column.name()));
    for (auto [column, time_places] : std::views::zip(columns, workspace_->state().result_time_places))
      embedded::SetTimePlaces(column, time_places);
    return columns;
  }

  std::vector<catalog::TableId> TablesRead() const override {
    const auto& tables = workspace_->state().tables_read;
    return {tables.begin(), tables.end()};
  }

  void Materialize() override {
    Step([&] {
      auto rows = std::make_unique<duckdb::ColumnDataCollection>(
          duckdb::BufferManager::GetBufferManager(workspace_->connection()), types_);
      while (const auto chunk = source_()) rows->Append(*chunk);
      auto scan = std::make_unique<duckdb::ColumnDataScanState>();
      rows->InitializeScan(*scan, duckdb::ColumnDataScanProperties::DISALLOW_ZERO_COPY);
      source_ = [rows = std::move(rows), scan = std::move(scan)] {
        auto chunk = duckdb::make_uniq<duckdb::DataChunk>();
        chunk->Initialize(duckdb::Allocator::DefaultAllocator(), rows->Types());
        if (!rows->Scan(*scan, *chunk)) chunk.reset();
        return chunk;
      };
    });
  }

  duckdb::DataChunk* NextChunk() override {
    chunk_ = Step([&] { return source_(); });
    return chunk_.get();
  }

  size_t Encode(size_t limit, std::span<const pgtypes::Format> formats, std::string& out) override {
    return Step([&] { return encoder_.Encode(limit, formats, out); });
  }

  bool RewriteWith(const pgtypes::Rewriter& rewriter) override {
    encoder_.RewriteWith(rewriter);
    return true;
  }

 private:
  // A result that was cut short keeps failing, so that it never seems to end well.
  template <typename Function>
  std::invoke_result_t<Function> Step(Function function) {
    if (failure_) throw Error(*failure_);
    try {
      return workspace_->Run(function);
    } catch (const Error& error) {
      failure_ = error;
      throw;
    }
  }

  std::unique_ptr<Workspace> workspace_;
  ChunkSource source_;
  duckdb::vector<std::string> names_;
  duckdb::vector<duckdb::LogicalType> types_;
  std::vector<pgtypes::ResultColumn> columns_;
  duckdb::unique_ptr<duckdb::DataChunk> chunk_;
  pgtypes::ResultEncoder encoder_{workspace_->connection(), source_, TypesOfTexts(workspace_->state().result_lengths)};
  std::optional<Error> failure_;
};

}  // namespace

std::vector<pgtypes::ResultColumn> DescribeColumns(const std::vector<std::string>& names,
                                                   const std::vector<duckdb::LogicalType>& types) {
  std::vector<pgtypes::ResultColumn> columns;
  columns.reserve(names.size());
  for (size_t i = 0; i < names.size(); ++i) columns.push_back(pgtypes::DescribeColumn(names[i], types[i]));
  return columns;
}

std::unique_ptr<Cursor> MakeCursor(std::unique_ptr<Workspace> workspace, const duckdb::vector<std::string>& names,
                                   const duckdb::vector<duckdb::LogicalType>& types, ChunkSource source) {
  return std::make_unique<QueryCursor>(std::move(workspace), names, types, std::move(source));
}

}  // namespace varve::sql
