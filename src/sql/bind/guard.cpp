#include "sql/bind/guard.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>

#include <algorithm>
#include <array>
#include <string_view>

#include "embedded/instance.h"

namespace varve::sql {
namespace {

using duckdb::CatalogType;
using duckdb::ClientContext;

constexpr auto kAllowedTableFunctions = std::to_array<std::string_view>({
    // Rows made from their arguments.
    "generate_series",
    "json_each",
    "json_tree",
    "query",
    "query_table",
    "range",
    "repeat",
    "repeat_row",
    "unnest",
    // Fixed lists.
    "duckdb_functions",
    "duckdb_keywords",
    "duckdb_types",
    "icu_calendar_names",
    "pg_timezone_names",
    "pragma_collations",
    // The statement's own catalog: SHOW TABLES, pg_catalog and information_schema are built on these.
    "duckdb_columns",
    "duckdb_constraints",
    "duckdb_databases",
    "duckdb_dependencies",
    "duckdb_indexes",
    "duckdb_schemas",
    "duckdb_sequences",
    "duckdb_tables",
    "duckdb_views",
    "pragma_show",
    "pragma_table_info",
    "varve_catalog",
    // Its tables' past.
    "table_changes",
    "varve_changed_files",
    // Objects of the store, under the grants on locations. These are ours, and not DuckDB's.
    "iceberg_scan",
    "read_csv",
    "read_parquet",
});

constexpr auto kDeniedScalarFunctions = std::to_array<std::string_view>({
    // They change what outlives the statement.
    "nextval",
    "setseed",
    "write_log",
    // They tell of the host or of other sessions.
    "current_connection_id",
    "current_query_id",
    "current_transaction_id",
    "currval",
    "getenv",
    "txid_current",
    // It binds any statement, and binding some has effects.
    "json_serialize_plan",
    // They take bytes for an aggregate's memory.
    "combine",
    "finalize",
    // They trust their arguments to be what DuckDB's own code made.
    "json_deserialize_sql",
    "remap_struct",
});

[[noreturn]] void Refuse(const std::string& name) {
  embedded::ThrowThroughDuckDb(Error(sqlstate::kNotAllowed, "the function {} is not allowed", name));
}

void Disarm(duckdb::TableFunction& function) {
  function.bind_operator = nullptr;
  function.bind_replace = nullptr;
  function.bind = [](ClientContext&, duckdb::TableFunctionBindInput& input, duckdb::vector<duckdb::LogicalType>&,
                     duckdb::vector<std::string>&) -> duckdb::unique_ptr<duckdb::FunctionData> {
    Refuse(input.table_function.name);
  };
}

void Disarm(duckdb::ScalarFunction& function) {
  function.bind_extended = nullptr;
  function.bind =
      [](ClientContext&, duckdb::ScalarFunction& bound,
         duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>&) -> duckdb::unique_ptr<duckdb::FunctionData> {
    Refuse(bound.name);
  };
}

template <typename Entry>
void DisarmOverloads(duckdb::CatalogEntry& entry) {
  if (entry.type != Entry::Type) return;  // A macro, which can only call others.
  for (auto& function : entry.Cast<Entry>().functions.functions) {
    function.name = entry.name;
    Disarm(function);
  }
}

}  // namespace

void DisarmFunctions(ClientContext& connection) {
  const auto schemas = duckdb::Catalog::GetSystemCatalog(connection).GetSchemas(connection);
  // DuckDB binds its built-in views when they are first listed. One on a disarmed function would fail every listing.
  for (duckdb::SchemaCatalogEntry& schema : schemas) {
    schema.Scan(connection, CatalogType::VIEW_ENTRY, [](duckdb::CatalogEntry&) {});
  }
  for (duckdb::SchemaCatalogEntry& schema : schemas) {
    schema.Scan(connection, CatalogType::TABLE_FUNCTION_ENTRY, [](duckdb::CatalogEntry& entry) {
      if (std::ranges::contains(kAllowedTableFunctions, entry.name)) return;
      DisarmOverloads<duckdb::TableFunctionCatalogEntry>(entry);
    });
    schema.Scan(connection, CatalogType::SCALAR_FUNCTION_ENTRY, [](duckdb::CatalogEntry& entry) {
      if (!std::ranges::contains(kDeniedScalarFunctions, entry.name)) return;
      DisarmOverloads<duckdb::ScalarFunctionCatalogEntry>(entry);
    });
  }
}

}  // namespace varve::sql
