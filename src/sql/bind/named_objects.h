#pragma once

#include <duckdb/catalog/catalog_entry.hpp>
#include <duckdb/planner/expression.hpp>

#include <optional>
#include <string_view>

#include "catalog/snapshot.h"
#include "catalog/view_sources.pb.h"

// Anyone may take a free name. So while policies are evaluated, a name that a condition or a view under it writes out
// means the table, schema or role that it meant when that text was stored, or else it is refused.
namespace varve::sql {

// A condition or a view's query.
struct StoredText {
  std::string_view text;
  const catalog::pb::ViewSources& found;
  catalog::TableId view = 0;
};

// An operand that is about to be cast. Only a constant that becomes a regclass, regnamespace or regrole names anything.
struct NameCast {
  duckdb::Expression& operand;
  const duckdb::LogicalType& target;
  bool tries = false;
};

// The table that a literal names, which is then a source like one that is read. Outside policies, to_regclass names
// none, since it looks its name up at each read, as in PostgreSQL.
std::optional<catalog::TableName> TableNamedBy(duckdb::ClientContext& connection, const NameCast& cast);
void Qualify(duckdb::Expression& literal, const catalog::TableName& table);

// Notes what RequireSameObject needs. Throws if a policy names a table or schema that does not exist.
void NoteNamedObject(duckdb::ClientContext& connection, const NameCast& cast, std::string_view text,
                     catalog::pb::ViewSources& found);

// Throws 42P01, 3F000 or 42704. `schema` is where the text finds a table that it names without one. Neither of these is
// for a tied source, whose name the catalog follows.
void RequireSameObject(duckdb::ClientContext& connection, const NameCast& cast, const StoredText& stored,
                       const std::string& schema = "");
void RequireSameSource(duckdb::ClientContext& connection, const duckdb::CatalogEntry& source, const StoredText& stored);

}  // namespace varve::sql
