#include "sql/pg_catalog/oid_columns.h"

#include <duckdb/planner/expression/list.hpp>

#include <ranges>
#include <set>

#include "pgtypes/object_reference.h"
#include "sql/dialect/column_facts.h"

namespace varve::sql::pg {
namespace {

using enum CatalogValue;

// An outer query's column never counts, since it takes another route once it is joined.
class OidFinder : public dialect::ColumnFacts<CatalogValue> {
 public:
  explicit OidFinder(const duckdb::LogicalOperator& plan) { NoteOuterRows(plan); }

 private:
  void NoteOuterRows(const duckdb::LogicalOperator& op) {
    if (const auto* rows = dynamic_cast<const duckdb::LogicalDelimGet*>(&op)) outer_rows_.insert(rows->table_index);
    for (const auto& child : op.children) NoteOuterRows(*child);
  }

  CatalogValue OfStored(const duckdb::LogicalType&) const override { return kOther; }
  CatalogValue OfEither(CatalogValue one, CatalogValue other) const override { return one == other ? one : kOther; }

  Facts OfScan(duckdb::LogicalGet& scan) const override {
    Facts all;
    for (const duckdb::ColumnIndex& column : scan.GetColumnIds()) {
      const size_t place = column.GetPrimaryIndex();
      all.push_back(place < scan.names.size() ? ValueInListing(scan.bind_data.get(), scan.names[place]) : kOther);
    }
    return all;
  }

  CatalogValue Of(const duckdb::Expression& value) const override {
    if (const auto* all = dynamic_cast<const duckdb::BoundAggregateExpression*>(&value))
      return all->function.name == "array_agg" && Of(*all->children.at(0)) == kName ? kNames : kOther;
    // A mark that is gone by the time that the plan runs.
    if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&value))
      return cast->return_type == cast->child->return_type ? Of(*cast->child) : kOther;
    const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value);
    if (column == nullptr || column->depth > 0 || outer_rows_.contains(column->binding.table_index)) return kOther;
    return OfColumn(column->binding).value_or(kOther);
  }

  std::set<duckdb::idx_t> outer_rows_;
};

}  // namespace

void TypeOidColumns(const ParsedQuery& query, duckdb::LogicalOperator& plan, std::span<duckdb::LogicalType> types) {
  // A binary COPY names no types, so its reader goes by the description of the query.
  const bool makes_file = query.exported && !query.exported->is_binary;
  if (!query.asks_catalogs || query.makes_table || makes_file) return;
  plan.ResolveOperatorTypes();
  for (auto [type, value] : std::views::zip(types, OidFinder(plan).Visit(plan))) {
    if (value == kOid && type == duckdb::LogicalType::BIGINT) type = pgtypes::OidType();
    if (value == kByte && type == duckdb::LogicalType::VARCHAR) type = pgtypes::ByteType();
    if (value == kNames && type == duckdb::LogicalType::LIST(duckdb::LogicalType::VARCHAR))
      type = duckdb::LogicalType::LIST(pgtypes::NameType());
  }
}

}  // namespace varve::sql::pg
