// Declared keys as SQL.

#include <fmt/ranges.h>

#include "sql/pg_catalog/objects.h"
#include "sql/syntax/quoted_name.h"

namespace varve::sql::pg {
namespace {

std::string ColumnList(const Relation& table, const std::vector<int16_t>& places) {
  const auto name = [&](int16_t place) { return QuotedName(table.definition->columns.at(place - 1).name()); };
  return fmt::format("({})", fmt::join(places | std::views::transform(name), ", "));
}

}  // namespace

std::string ConstraintText(const Objects& objects, const Key& key) {
  if (key.declared->has_check()) return fmt::format("CHECK ({})", key.declared->check().text());
  const std::string columns = ColumnList(objects.relations.at(key.table), key.columns);
  if (key.declared->kind() == catalog::pb::Key::PRIMARY) return "PRIMARY KEY " + columns;
  if (key.declared->kind() != catalog::pb::Key::FOREIGN) return "UNIQUE " + columns;
  const Relation& referenced = objects.relations.at(key.referenced);
  return fmt::format("FOREIGN KEY {} REFERENCES {}{}", columns, objects.NameOf(referenced),
                     ColumnList(referenced, key.referenced_columns));
}

std::string IndexText(const Objects& objects, const Key& key) {
  const Relation& table = objects.relations.at(key.table);
  return fmt::format("CREATE {}INDEX {} ON {}.{} USING btree {}",
                     key.declared->kind() == catalog::pb::Key::INDEX ? "" : "UNIQUE ", QuotedName(key.declared->name()),
                     QuotedName(table.definition->name.schema), QuotedName(table.definition->name.name),
                     ColumnList(table, key.columns));
}

}  // namespace varve::sql::pg
