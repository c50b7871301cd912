#include "sql/summary/held_rows.h"

#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>
#include <duckdb/parser/tableref/column_data_ref.hpp>

#include <fmt/format.h>

#include <atomic>

#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

std::string NewTableName() {
  static std::atomic<uint64_t> last = 0;
  return fmt::format("held_{}", ++last);
}

}  // namespace

FetchedRows::FetchedRows(std::vector<std::string> names, const duckdb::vector<duckdb::LogicalType>& types)
    : table_name_(NewTableName()),
      names_(std::move(names)),
      rows_(std::make_unique<duckdb::ColumnDataCollection>(duckdb::Allocator::DefaultAllocator(), types)) {}

std::string FetchedRows::Text() const { return fmt::format("(FROM {}) AS facts", table_name_); }

void FetchedRows::BindIn(duckdb::SQLStatement& statement) const {
  VisitNodes(statement, [&](duckdb::QueryNode& node) {
    auto* select = dynamic_cast<duckdb::SelectNode*>(&node);
    const auto* table = select ? dynamic_cast<const duckdb::BaseTableRef*>(select->from_table.get()) : nullptr;
    // A probe names each of the database's tables with its schema.
    if (table == nullptr || !table->schema_name.empty() || table->table_name != table_name_) return;
    select->from_table =
        duckdb::make_uniq<duckdb::ColumnDataRef>(*rows_, duckdb::vector<std::string>(names_.begin(), names_.end()));
    select->from_table->alias = table_name_;
  });
}

}  // namespace varve::sql
