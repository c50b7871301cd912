#pragma once

#include <duckdb/planner/view_scope.hpp>

#include <string>
#include <vector>

#include "catalog/snapshot.h"
#include "sql/bind/named_objects.h"
#include "sql/dialect.h"

// A view's query is bound anew at each read. It keeps its meaning because it is shown the tables as it first found
// them: in the same schemas, and with the same columns in the same order.
namespace varve::sql {

// Shows queries what that text found, and has them bound in that dialect, while it lives. `options` are the view's.
duckdb::unique_ptr<duckdb::ViewScope> ShowSources(duckdb::ClientContext& connection, const StoredText& stored,
                                                  const catalog::pb::TableOptions& options, Dialect dialect);

// A view of a release before 0.2.0, which recorded no sources.
struct OldView {
  catalog::TableName name;
  bool spreads_structs = false;
  bool is_of_first_release = false;
};

// Shows its query what the catalog knows of them instead.
duckdb::unique_ptr<duckdb::ViewScope> ShowSources(duckdb::ClientContext& connection, const StoredText& stored,
                                                  OldView view);
bool IsBindingOldView();

// What the table that the query being bound calls `written` is called in the catalog. Throws 42P01 if the query is a
// view's whose table was dropped.
catalog::TableName NameInCatalog(const catalog::TableName& written, duckdb::optional_ptr<duckdb::BoundAtClause> at);
// Null unless the query being bound is that of a view which lends its maker's grants.
const catalog::pb::UserRef* CurrentLender();
// Whether that query found this table or view when it was stored.
bool IsRecordedSource(const catalog::TableName& written);
bool IsBindingView();
// For a binder of its own that binds a stored text. It asks only schemas on the search path, which may have none.
void LetFindFunctions(duckdb::Binder& binder);
// A stored text calls the function that it found when it was stored, whatever its reader's search path. This gives
// nothing if it found none, and `stored` itself outside such a text.
std::optional<catalog::TableName> FunctionMeant(const catalog::TableName& stored);
// Whether the query being bound finds a table through this schema even if the schema is gone.
bool IsSchemaOfTiedSource(const std::string& schema);

// For a function that looks a table up by itself: the schemas to try for a name without one.
std::vector<std::string> SchemasToTry(duckdb::ClientContext& connection, const std::string& table, catalog::Version at);

// The present counts as later than any version that AT can name.
catalog::Version VersionRead(duckdb::ClientContext& connection, duckdb::optional_ptr<duckdb::BoundAtClause> at);
// Of the text that query() was given.
bool MaySpreadStructs(duckdb::Parser& parser);

}  // namespace varve::sql
