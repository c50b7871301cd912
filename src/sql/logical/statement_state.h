#pragma once

#include <duckdb/catalog/catalog_entry.hpp>
#include <duckdb/common/case_insensitive_map.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <tuple>

#include "embedded/text_length.h"
#include "sql/logical/stability.h"
#include "sql/statement_context.h"
#include "sql/table_scan.pb.h"

namespace varve::sql {

namespace pg {
class Objects;
}
struct RowTest;
struct RowQuestion;

// What a connection knows while it serves one statement, and forgets afterwards. Our catalog and functions keep nothing
// themselves, so a statement cannot see another's.
struct StatementState : duckdb::ClientContextState {
  static constexpr const char* kKey = "varve_statement";

  // Null while the engine sets itself up.
  static StatementState* Find(duckdb::ClientContext& connection) {
    return connection.registered_state->Get<StatementState>(kKey).get();
  }

  catalog::Version default_version() const { return context.as_of ? *context.as_of : context.snapshot->now(); }

  StatementContext context;
  std::string text;
  bool makes_table = false;
  // Its result goes back into plans, which hold every char without its padding.
  bool feeds_plans = false;
  // It was written from a plan, which compares texts by their bytes. So no column is a char or a varchar to it.
  bool reads_texts_as_stored = false;
  bool evaluates_policies = false;
  bool has_view_edges = false;  // It has bound a view that lends grants. See row_rules/view_edges.h.
  bool borrows = false;         // It reads what its user could not read without such a view.
  std::vector<embedded::TextLength> result_lengths;  // Of what was last bound. Empty if no column has one.
  std::vector<int> result_time_places;               // Likewise, and only if it makes a table.
  Stability stability;
  std::set<catalog::TableId> tables_read;                        // At the snapshot's now().
  std::optional<std::vector<catalog::TableDefinition>> objects;  // At the default version, once they have been listed.
  std::map<std::pair<size_t, std::string>, std::string>
      schemas_found;      // By a table's offset in the text, and its name.
  size_t view_bytes = 0;  // Of views' queries, as often as they are used.
  duckdb::case_insensitive_map_t<std::unique_ptr<duckdb::CatalogEntry>> schemas;
  // DuckDB's plans refer to these. By schema, lowercase name and version.
  std::map<std::tuple<std::string, std::string, catalog::Version>, std::unique_ptr<duckdb::CatalogEntry>> tables;
  duckdb::case_insensitive_map_t<duckdb::LogicalType> pivot_types;
  duckdb::case_insensitive_map_t<std::unique_ptr<duckdb::CatalogEntry>> types;
  std::shared_ptr<const pg::Objects> pg_objects;
  std::vector<pb::TableScan> changed_files;  // What the queries that stand for table_changes read.
  // If set, gives the error that stands for a subquery in a branch, or nothing to plan it. See LazyBranches.
  std::function<std::string(uint64_t subquery, bool is_in_branch)> error_for_subquery;
  // What policies come to for this statement. It may run their subqueries.
  std::function<std::shared_ptr<const RowTest>(const RowQuestion&)> find_row_test;
  std::map<std::string, std::shared_ptr<const RowTest>> row_tests;  // Its answers so far.
};

}  // namespace varve::sql
