#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>

#include "catalog/names.h"
#include "catalog/state/draft.h"

namespace varve::catalog {

TableName NameOf(const std::string& schema, const std::string& name);
inline TableName NameOf(const pb::TableRef& table) { return NameOf(table.schema(), table.name()); }

// The tables, views and schemas that one write has come across, by the names that they have at this point of it.
class DraftTables {
 public:
  explicit DraftTables(const DraftBase& base) : base_(base) {}

  // It only grows, and no change moves. A change is left out of the draft unless it gets a label.
  std::deque<TableChange>& changes() { return changes_; }

  // Null if the name is free.
  TableChange* Find(const TableName& name);
  TableChange& Existing(const pb::TableRef& table);
  // Throws if there is no such schema.
  std::string SchemaSpelling(const std::string& schema);
  void RequireEmpty(const std::string& schema);

  TableChange& Create(TableDefinition definition);
  void Rename(TableChange& change, const TableName& name);
  void ReleaseName(const TableChange& change) { named_[KeyOf(change.definition.name)] = nullptr; }

 private:
  TableName FreeName(TableName name, pb::ObjectKind kind);
  const std::multimap<std::string, TableName>& NamesBySchema();

  const DraftBase& base_;
  const Version version_ = base_.version() + 1;
  std::deque<TableChange> changes_;
  std::map<NameKey, TableChange*> named_;  // Null for a name that is known to be free.
  std::shared_ptr<const std::multimap<std::string, TableName>> names_by_schema_;
};

}  // namespace varve::catalog
