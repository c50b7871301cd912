#include "sql/bind/table_entries.h"

#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>
#include <duckdb/parser/constraints/not_null_constraint.hpp>
#include <duckdb/parser/parsed_data/create_table_info.hpp>
#include <duckdb/storage/table_storage_info.hpp>

#include <duckdb/parser/expression/constant_expression.hpp>
#include "base/require.h"
#include "catalog/stored_places.h"
#include "embedded/column_default.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "embedded/order_key.h"
#include "sql/bind/system_scan.h"
#include "sql/hidden_columns.h"
#include "sql/logical/statement_state.h"
#include "sql/row_rules/ruled_scans.h"
#include "sql/table_scan.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using duckdb::ClientContext;
using duckdb::FunctionData;
using duckdb::TableFunction;
using duckdb::unique_ptr;

constexpr duckdb::idx_t kFirstSystemOid = 900'000'000;

class ReadOnlyEntry : public duckdb::TableCatalogEntry {
 public:
  ReadOnlyEntry(duckdb::SchemaCatalogEntry& parent, duckdb::CreateTableInfo& info, duckdb::idx_t stable_oid)
      : TableCatalogEntry(parent.catalog, parent, info) {
    oid = stable_oid;
  }

  unique_ptr<duckdb::BaseStatistics> GetStatistics(ClientContext&, duckdb::column_t) override { return nullptr; }
  duckdb::TableStorageInfo GetStorageInfo(ClientContext&) override { return {}; }
  duckdb::virtual_column_map_t GetVirtualColumns() const override { return {}; }
};

class TableEntry : public ReadOnlyEntry {
 public:
  TableEntry(duckdb::SchemaCatalogEntry& parent, duckdb::CreateTableInfo& info, catalog::TableId id,
             catalog::Version version)
      : ReadOnlyEntry(parent, info, kFirstTableOid + id), version_(version) {}

  duckdb::virtual_column_map_t GetVirtualColumns() const override { return HiddenColumns(); }
  duckdb::vector<duckdb::column_t> GetRowIdColumns() const override {
    return {HiddenIndex(kFileColumn), HiddenIndex(kRowColumn)};
  }
  // DuckDB's own tables need further columns to update a list.
  void BindUpdateConstraints(duckdb::Binder&, duckdb::LogicalGet&, duckdb::LogicalProjection&, duckdb::LogicalUpdate&,
                             ClientContext&) override {}

  // The search for a join order asks this of every column. It proves nothing, so no kept plan or result rests on it.
  unique_ptr<duckdb::BaseStatistics> GetStatistics(ClientContext& connection, duckdb::column_t index) override {
    if (index >= GetColumns().LogicalColumnCount()) return nullptr;  // A scan may also read hidden columns.
    return embedded::FromDuckDb([&] {
      const auto table =
          Unwatched(StatementState::Find(connection)->context.snapshot->FindTable({schema.name, name}, version_));
      const duckdb::LogicalType& type = GetColumn(duckdb::LogicalIndex(index)).Type();
      auto statistics = duckdb::BaseStatistics::CreateUnknown(type).ToUnique();
      if (!embedded::HasOrderKeys(type)) return statistics;
      const uint64_t values = table->Summarize(table->definition().columns.at(index).id()).distinct_count();
      statistics->SetDistinctCount(std::min(values, table->row_count()));
      return statistics;
    });
  }

  TableFunction GetScanFunction(ClientContext& connection, unique_ptr<FunctionData>& bind_data) override {
    auto data = duckdb::make_uniq<TableScanData>();
    data->entry = this;
    StatementState& state = *StatementState::Find(connection);
    catalog::Snapshot& snapshot = *state.context.snapshot;
    data->table = embedded::FromDuckDb([&] { return snapshot.FindTable({schema.name, name}, version_); });
    VARVE_REQUIRE(data->table);
    auto& bound = connection.registered_state->GetOrCreate<BoundTables>(BoundTables::kKey)->tables;
    data->slot = bound.size();
    bound.push_back(data->table);

    const catalog::TableDefinition& definition = data->table->definition();
    if (version_ == snapshot.now()) state.tables_read.insert(definition.id);
    data->scan.set_table_id(definition.id);
    data->scan.set_table_name(name);
    data->scan.mutable_columns()->Assign(definition.columns.begin(), definition.columns.end());
    data->scan.set_estimated_rows(data->table->row_count());
    GiveRule(data->scan, definition);
    bind_data = std::move(data);

    TableFunction function = TableScanFunction();
    function.get_bind_info = [](duckdb::optional_ptr<FunctionData> scan) {
      return duckdb::BindInfo(*scan->Cast<TableScanData>().entry);
    };
    return function;
  }

 private:
  catalog::Version version_;
};

class SystemEntry : public ReadOnlyEntry {
 public:
  SystemEntry(duckdb::SchemaCatalogEntry& parent, duckdb::CreateTableInfo& info, size_t index)
      : ReadOnlyEntry(parent, info, kFirstSystemOid + index), index_(index) {}

  TableFunction GetScanFunction(ClientContext&, unique_ptr<FunctionData>& bind_data) override {
    bind_data = BindSystemScan(index_);
    return SystemScanFunction();
  }

 private:
  size_t index_;
};

std::shared_ptr<const catalog::Table> WrittenTable(ClientContext& connection, const duckdb::TableCatalogEntry& table) {
  catalog::Snapshot& snapshot = *StatementState::Find(connection)->context.snapshot;
  return snapshot.FindTable({table.schema.name, table.name}, snapshot.now());
}

}  // namespace

std::unique_ptr<duckdb::CatalogEntry> MakeTableEntry(duckdb::SchemaCatalogEntry& schema,
                                                     const catalog::TableDefinition& definition,
                                                     catalog::Version version) {
  duckdb::CreateTableInfo info(schema, definition.name.name);
  for (const catalog::pb::Column& column : definition.columns) {
    const duckdb::LogicalIndex index(info.columns.LogicalColumnCount());
    if (column.not_null()) info.constraints.push_back(duckdb::make_uniq<duckdb::NotNullConstraint>(index));
    duckdb::ColumnDefinition described(column.name(), embedded::ParseType(column.type()));
    if (auto given = embedded::DefaultExpression(column)) described.SetDefaultValue(std::move(given));
    info.columns.AddColumn(std::move(described));
  }
  return std::make_unique<TableEntry>(schema, info, definition.id, version);
}

std::vector<size_t> ColumnsKeepingPlaces(ClientContext& connection, const duckdb::TableCatalogEntry& table) {
  const auto stored = WrittenTable(connection, table);
  std::vector<size_t> positions;
  for (const auto [position, column] : stored->definition().columns | std::views::enumerate) {
    if (column.keeps_places()) positions.push_back(position);
  }
  return positions;
}

size_t StoredPosition(ClientContext& connection, const duckdb::TableCatalogEntry& table, catalog::ColumnId column) {
  const auto columns = catalog::AsStored(WrittenTable(connection, table)->definition()).columns;
  return std::ranges::find(columns, column, &catalog::pb::Column::id) - columns.begin();
}

std::unique_ptr<duckdb::CatalogEntry> MakeSystemEntry(duckdb::SchemaCatalogEntry& schema, const SystemTable& table,
                                                      size_t index) {
  duckdb::CreateTableInfo info(schema, table.name);
  for (const auto& [name, type] : table.columns) info.columns.AddColumn({name, embedded::ParseType(type)});
  return std::make_unique<SystemEntry>(schema, info, index);
}

}  // namespace varve::sql
