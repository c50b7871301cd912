#pragma once

#include <duckdb/planner/literal_scope.hpp>
#include <duckdb/planner/view_scope.hpp>

#include <optional>
#include <string>

#include "catalog/snapshot.h"
#include "catalog/view_sources.pb.h"

namespace varve::sql {

// Notes what the query of a new view or policy finds while it lives. See view_sources.h.
class SourceRecorder : public duckdb::ViewScope, public duckdb::LiteralScope {
 public:
  SourceRecorder(duckdb::ClientContext& connection, std::string_view text, bool spreads_structs,
                 catalog::pb::ViewSources& found)
      : connection_(connection), text_(text), spreads_structs_(spreads_structs), found_(found) {}

  duckdb::CatalogEntry& Present(duckdb::CatalogEntry& found, bool qualified,
                                duckdb::optional_ptr<duckdb::BoundAtClause> at) override;
  void ViewIsBound(const duckdb::vector<duckdb::LogicalType>& types) override;
  void Parse(duckdb::Parser& parser, const std::string& text) override;
  void BeforeCast(duckdb::unique_ptr<duckdb::Expression>& literal, const duckdb::LogicalType& target,
                  bool tries) override;
  void Note(const catalog::pb::ViewSource& source);
  void NoteCall(const catalog::TableDefinition& function);
  // Only once all is bound is it known whether the fields of structs matter, since query() may spread them.
  void Finish();

 private:
  duckdb::ClientContext& connection_;
  const std::string_view text_;
  bool spreads_structs_;
  catalog::pb::ViewSources& found_;
  std::optional<catalog::pb::ViewSource> unbound_view_;
};

// For a function that looks a table up by itself.
void NoteFound(const catalog::TableName& table, bool qualified, catalog::Version at);

}  // namespace varve::sql
