#include "sql/bind/untied_sources.h"

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>

#include "catalog/names.h"
#include "embedded/instance.h"
#include "sql/logical/statement_state.h"
#include "sql/statement.h"

namespace varve::sql {

void RequireSourceKeptName(duckdb::ClientContext& connection, const duckdb::CatalogEntry& source,
                           catalog::TableId view) {
  const StatementState& state = *StatementState::Find(connection);
  const catalog::TableName name{source.ParentSchema().name, source.name};
  if (!state.evaluates_policies || view == 0 || source.internal || name.schema == kSystemSchema) return;
  embedded::FromDuckDb([&] {
    // A kept test holds only while its tables have the same rows, so it need not rest on this too.
    const auto snapshot = Unrecorded(state.context.snapshot);
    auto table = snapshot->FindTable(name, snapshot->now());
    // Only who administers the committed holder can put another in its place within a transaction.
    if (table && table->definition().id == 0) table = snapshot->FindTable(name, snapshot->version());
    const auto own = table ? snapshot->FateOf(table->definition().id, snapshot->version()) : std::nullopt;
    const auto views = snapshot->FateOf(view, snapshot->version());
    if (own && views && KeyOf(own->name) == KeyOf(name) && own->name_held_since <= views->created) return;
    throw Error(sqlstate::kUndefinedTable,
                "a row policy reads a view whose \"{}\" is no longer the same table; create the view again",
                catalog::DisplayName(name));
  });
}

}  // namespace varve::sql
