#pragma once

#include <string>
#include <string_view>

#include "catalog/snapshot.h"
#include "catalog/view_sources.pb.h"
#include "sql/dialect.h"

// The catalog keeps the query of a view, or the body of a function, as one text with its dialect and its sources.
namespace varve::sql {

struct StoredView {
  explicit StoredView(const catalog::TableDefinition& view);

  catalog::pb::ViewSources sources;
  bool has_sources = false;
  bool has_dialect_mark = false;
  bool has_old_nulls = false;
  Dialect dialect = Dialect::kDuckDb;
  std::string query;
};

std::string StoredQuery(std::string_view query, Dialect dialect, const catalog::pb::ViewSources& sources, bool is_tied);

}  // namespace varve::sql
