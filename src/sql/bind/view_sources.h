#pragma once

#include <duckdb/catalog/catalog_entry.hpp>
#include <duckdb/function/scalar_function.hpp>
#include <duckdb/planner/literal_scope.hpp>
#include <duckdb/planner/view_scope.hpp>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/snapshot.h"
#include "catalog/view_sources.pb.h"
#include "sql/bind/bound_query.h"
#include "sql/dialect.h"

// A view's query is bound anew at each read. It keeps its meaning because it is shown the tables as it first found
// them: in the same schemas, and with the same columns in the same order.
namespace varve::sql {

// Notes what queries find while it lives.
class SourceRecorder : public duckdb::ViewScope, public duckdb::LiteralScope {
 public:
  SourceRecorder(duckdb::ClientContext& connection, bool spreads_structs, catalog::pb::ViewSources& found)
      : connection_(connection), spreads_structs_(spreads_structs), found_(found) {}

  duckdb::CatalogEntry& Present(duckdb::CatalogEntry& found, bool qualified,
                                duckdb::optional_ptr<duckdb::BoundAtClause> at) override;
  void ViewIsBound(const duckdb::vector<duckdb::LogicalType>& types) override;
  void Parse(duckdb::Parser& parser, const std::string& text) override;
  void BeforeCast(duckdb::unique_ptr<duckdb::Expression>& literal, const duckdb::LogicalType& target,
                  bool tries) override;
  void Note(const catalog::pb::ViewSource& source);
  // Only once all is bound is it known whether the fields of structs matter, since query() may spread them.
  void Finish(const std::string& text);

 private:
  duckdb::ClientContext& connection_;
  bool spreads_structs_;
  catalog::pb::ViewSources& found_;
  std::optional<catalog::pb::ViewSource> unbound_view_;
};

// Shows queries those sources, and has them bound in that dialect, while it lives. `options` are the view's.
duckdb::unique_ptr<duckdb::ViewScope> ShowSources(duckdb::ClientContext& connection,
                                                  const catalog::pb::ViewSources& sources,
                                                  const catalog::pb::TableOptions& options, Dialect dialect,
                                                  catalog::TableId view);

// A view of a release before 0.2.0, which recorded no sources.
struct OldView {
  catalog::TableId id = 0;
  catalog::TableName name;
  bool spreads_structs = false;
  bool is_of_first_release = false;
};

// Shows its query what the catalog knows of them instead.
duckdb::unique_ptr<duckdb::ViewScope> ShowSources(duckdb::ClientContext& connection, OldView view);
bool IsBindingOldView();

// What the table that the query being bound calls `written` is called in the catalog. Throws 42P01 if the query is a
// view's whose table was dropped.
catalog::TableName NameInCatalog(const catalog::TableName& written, duckdb::optional_ptr<duckdb::BoundAtClause> at);
// Whether the query being bound finds a table through this schema even if the schema is gone.
bool IsSchemaOfTiedSource(const std::string& schema);

// For a function that looks a table up by itself: the schemas to try for a name without one, and what it then found.
std::vector<std::string> SchemasToTry(duckdb::ClientContext& connection, const std::string& table, catalog::Version at);
void NoteFound(const catalog::TableName& table, bool qualified, catalog::Version at);

// The entry itself, unless it shows a view a table with other columns than that has now. May be null.
const duckdb::TableCatalogEntry* TableBehind(const duckdb::TableCatalogEntry* entry);

// What the catalog must have for a view that spreads the structs of another.
duckdb::ScalarFunction FieldCheckFunction();

// Throws 42703 if the query needs a column that the source of one of its views no longer has.
void RequireViewsColumns(const BoundQuery& query);

}  // namespace varve::sql
