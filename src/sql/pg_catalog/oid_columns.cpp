#include "sql/pg_catalog/oid_columns.h"

#include <ranges>
#include <set>

#include "pgtypes/object_reference.h"
#include "sql/dialect/column_facts.h"

namespace varve::sql::pg {
namespace {

// 1 for a column of OIDs. An outer query's column never counts, since it takes another route once it is joined.
class OidFinder : public dialect::ColumnFacts<int> {
 public:
  explicit OidFinder(const duckdb::LogicalOperator& plan) { NoteOuterRows(plan); }

 private:
  void NoteOuterRows(const duckdb::LogicalOperator& op) {
    if (const auto* rows = dynamic_cast<const duckdb::LogicalDelimGet*>(&op)) outer_rows_.insert(rows->table_index);
    for (const auto& child : op.children) NoteOuterRows(*child);
  }

  int OfStored(const duckdb::LogicalType&) const override { return 0; }
  int OfEither(int one, int other) const override { return one & other; }

  Facts OfScan(duckdb::LogicalGet& scan) const override {
    Facts all;
    for (const duckdb::ColumnIndex& column : scan.GetColumnIds()) {
      const size_t place = column.GetPrimaryIndex();
      all.push_back(place < scan.names.size() && IsOidOfListing(scan.bind_data.get(), scan.names[place]) ? 1 : 0);
    }
    return all;
  }

  int Of(const duckdb::Expression& value) const override {
    const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value);
    if (column == nullptr || column->depth > 0 || outer_rows_.contains(column->binding.table_index)) return 0;
    return OfColumn(column->binding).value_or(0);
  }

  std::set<duckdb::idx_t> outer_rows_;
};

}  // namespace

void TypeOidColumns(const ParsedQuery& query, duckdb::LogicalOperator& plan, std::span<duckdb::LogicalType> types) {
  const duckdb::LogicalType held = duckdb::LogicalType::BIGINT;
  // A binary COPY names no types, so its reader goes by the description of the query.
  const bool makes_file = query.exported && !query.exported->is_binary;
  if (!query.asks_catalogs || query.makes_table || makes_file || !std::ranges::contains(types, held)) return;
  plan.ResolveOperatorTypes();
  for (auto [type, is_oid] : std::views::zip(types, OidFinder(plan).Visit(plan))) {
    if (is_oid == 1 && type == held) type = pgtypes::OidType();
  }
}

}  // namespace varve::sql::pg
