#include "sql/pg_catalog/pg_catalog.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/duck_schema_entry.hpp>
#include <duckdb/catalog/default/default_generator.hpp>
#include <duckdb/parser/parsed_data/create_macro_info.hpp>
#include <duckdb/parser/parsed_data/create_view_info.hpp>
#include <duckdb/planner/binder.hpp>

#include "sql/pg_catalog/definitions/definitions.h"
#include "sql/pg_catalog/objects.h"

namespace varve::sql {

void InstallPgCatalog(duckdb::ClientContext& connection) {
  auto& system = duckdb::Catalog::GetSystemCatalog(connection);
  auto& schema = system.GetSchema(connection, pg::kCatalogSchema).Cast<duckdb::DuckSchemaEntry>();
  for (const auto type : {duckdb::CatalogType::VIEW_ENTRY, duckdb::CatalogType::MACRO_ENTRY}) {
    schema.GetCatalogSet(type).SetDefaultGenerator(nullptr);
  }
  pg::InstallListings(connection);
  pg::InstallFunctions(connection);
  const auto transaction = duckdb::CatalogTransaction::GetSystemTransaction(*connection.db);
  for (const auto& definition : pg::Definitions()) {
    const auto info = definition->Copy();
    if (info->type == duckdb::CatalogType::VIEW_ENTRY) {
      duckdb::Binder::CreateBinder(connection)->BindCreateViewInfo(info->Cast<duckdb::CreateViewInfo>());
      system.CreateView(transaction, info->Cast<duckdb::CreateViewInfo>());
    } else {
      system.CreateFunction(transaction, info->Cast<duckdb::CreateMacroInfo>());
    }
  }
}

}  // namespace varve::sql
