#pragma once

#include <duckdb/catalog/catalog_entry.hpp>
#include <duckdb/function/scalar_function.hpp>

#include <string>
#include <vector>

#include "catalog/view_sources.pb.h"
#include "catalog/write.pb.h"
#include "sql/bind/bound_query.h"

// Shows a view's or policy's query a source with the columns that it first found there.
namespace varve::sql {

struct SourceColumn {
  std::string name;
  duckdb::LogicalType type;
};

std::vector<SourceColumn> ColumnsOfSource(duckdb::CatalogEntry& entry);
// The names of the fields of its structs, as one text.
std::string FieldsOf(const duckdb::LogicalType& type);
void NoteColumn(catalog::pb::ViewSource& source, const SourceColumn& column, bool spreads_structs);
bool IsCalled(const duckdb::CatalogEntry& entry, const std::string& schema, const std::string& name);

// Also under the source's name, by which the query may qualify columns. Those that `tie` lacks are found by name.
duckdb::CatalogEntry& WithColumnsOf(const catalog::pb::ViewSource& source, const catalog::pb::TableRef& tie,
                                    duckdb::CatalogEntry& found, duckdb::ClientContext& connection);

// The entry itself, unless it shows a view a table with other columns than that has now. May be null.
const duckdb::TableCatalogEntry* TableBehind(const duckdb::TableCatalogEntry* entry);

// What the catalog must have for a view that spreads the structs of another.
duckdb::ScalarFunction FieldCheckFunction();

// Throws 42703 if the query needs a column that the source of one of its views no longer has.
void RequireViewsColumns(const BoundQuery& query);

}  // namespace varve::sql
