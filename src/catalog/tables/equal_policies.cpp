#include "catalog/tables/equal_policies.h"

#include <algorithm>

#include "base/text.h"
#include "catalog/view_sources.pb.h"

namespace varve::catalog {
namespace {

// Takes out what tells only of when and where the condition was given. Whatever else it has must be equal.
void Normalize(pb::Policy::Condition& condition, const TableDefinition& table) {
  for (const ColumnId id : condition.columns()) {
    const auto column = std::ranges::find(table.columns, id, &pb::Column::id);
    condition.add_column_names(column == table.columns.end() ? "" : Lowercase(column->name()));
  }
  condition.clear_columns();
  condition.clear_table_name();
  condition.clear_table_schema();
  // The remains identify the tied sources, whose names may have changed between the two drops.
  for (pb::TableRef& source : *condition.mutable_sources()) {
    if (!source.columns().empty()) source.Clear();
  }
  if (pb::ViewSources found; found.ParseFromString(condition.found())) {
    found.clear_made_by();
    for (pb::ViewSource& source : *found.mutable_sources()) source.clear_version();
    condition.set_found(found.SerializeAsString());
  }
}

std::string NormalForm(const TableDefinition& table) {
  pb::RowSecurity security = table.options.row_security();
  for (pb::Policy& policy : *security.mutable_policies()) {
    policy.clear_name();
    if (policy.has_old_rows()) Normalize(*policy.mutable_old_rows(), table);
    if (policy.has_new_rows()) Normalize(*policy.mutable_new_rows(), table);
  }
  return security.SerializeAsString();
}

}  // namespace

bool HaveEqualPolicies(const Remains& a, const Remains& b, const std::function<TableId(TableId)>& last_heir) {
  const auto is_same_source = [&](const IdentifiedSource& x, const IdentifiedSource& y) {
    return x.columns == y.columns && last_heir(x.table) == last_heir(y.table);
  };
  return std::ranges::equal(a.sources, b.sources, is_same_source) &&
         NormalForm(*a.definition) == NormalForm(*b.definition);
}

}  // namespace varve::catalog
