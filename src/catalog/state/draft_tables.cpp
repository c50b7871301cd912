#include "catalog/state/draft_tables.h"

#include <ranges>

#include "base/error.h"
#include "catalog/tables/definition.h"

namespace varve::catalog {

TableName NameOf(const std::string& schema, const std::string& name) {
  return {schema.empty() ? kDefaultSchema : schema, name};
}

TableChange* DraftTables::Find(const TableName& name) {
  const auto [known, is_new] = named_.try_emplace(KeyOf(name));
  if (auto table = is_new ? base_.Current(name) : nullptr) {
    known->second = &changes_.emplace_back(std::move(table), version_);
  }
  return known->second;
}

TableChange& DraftTables::Existing(const pb::TableRef& table) {
  const TableName name = NameOf(table);
  TableChange* change = Find(name);
  if (!change) {
    SchemaSpelling(name.schema);
    throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist", DisplayName(name));
  }
  if (change->definition.id != table.id()) {
    throw Error(sqlstate::kWriteConflict, "\"{}\" was dropped and created again meanwhile", DisplayName(name));
  }
  return *change;
}

std::string DraftTables::SchemaSpelling(const std::string& schema) {
  if (Lowercase(schema) == kDefaultSchema) return kDefaultSchema;
  if (const TableChange* found = Find(NameOfSchema(schema))) return found->definition.name.schema;
  throw Error(sqlstate::kUndefinedSchema, "schema \"{}\" does not exist", schema);
}

// Listed once, since one write may drop thousands of schemas.
const std::multimap<std::string, TableName>& DraftTables::NamesBySchema() {
  if (names_by_schema_) return *names_by_schema_;
  const auto names = std::make_shared<std::multimap<std::string, TableName>>();
  for (const TableName& name : base_.Names()) names->emplace_hint(names->end(), Lowercase(name.schema), name);
  return *(names_by_schema_ = names);
}

void DraftTables::RequireEmpty(const std::string& schema) {
  const std::string key = Lowercase(schema);
  for (auto [entry, end] = NamesBySchema().equal_range(key); entry != end; ++entry) Find(entry->second);
  for (const auto& [name, change] : std::ranges::subrange(named_.upper_bound({key, ""}), named_.end())) {
    if (name.first != key) return;
    if (!change) continue;
    throw Error(sqlstate::kDependentObjects, "schema \"{}\" still holds \"{}\"; drop that first, or add CASCADE",
                schema, change->definition.name.name);
  }
}

// Checks that an object may take the name.
TableName DraftTables::FreeName(TableName name, pb::ObjectKind kind) {
  CheckName(name, kind);
  if (kind != pb::SCHEMA) name.schema = SchemaSpelling(name.schema);
  const TableChange* other = Find(name);
  if (kind == pb::SCHEMA && (other || Lowercase(name.schema) == kDefaultSchema)) {
    throw Error(sqlstate::kDuplicateSchema, "schema \"{}\" already exists", name.schema);
  }
  if (!other) return name;
  throw Error(sqlstate::kDuplicateTable, "{} \"{}\" already exists", KindName(other->definition.kind),
              DisplayName(name));
}

TableChange& DraftTables::Create(TableDefinition definition) {
  definition.name = FreeName(definition.name, definition.kind);
  TableChange& change = changes_.emplace_back(nullptr, version_);
  named_[KeyOf(definition.name)] = &change;
  change.definition = std::move(definition);
  return change;
}

void DraftTables::Rename(TableChange& change, const TableName& name) {
  ReleaseName(change);
  change.definition.name = FreeName(name, change.definition.kind);
  named_[KeyOf(name)] = &change;
}

}  // namespace varve::catalog
