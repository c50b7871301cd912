#include "coordinator/write/key_changes.h"

#include <fmt/ranges.h>

#include <set>

#include "catalog/find_column.h"
#include "catalog/names.h"
#include "coordinator/transaction/operations.h"
#include "coordinator/write/checks.h"
#include "coordinator/write/column_changes.h"

namespace varve::coordinator {
namespace {

using catalog::TableDefinition;
using catalog::pb::Column;
using catalog::pb::Key;
using catalog::pb::Operation;
using catalog::pb::TableOptions;

// The table of each key in the schema, by the key's name in lowercase.
std::multimap<std::string, catalog::TableName> KeysIn(const Transaction& transaction, const std::string& schema) {
  std::multimap<std::string, catalog::TableName> tables;
  for (const TableDefinition& table : transaction.snapshot()->ListObjects(transaction.snapshot()->now())) {
    if (Lowercase(table.name.schema) != Lowercase(schema)) continue;
    for (const Key& key : table.options.keys()) tables.emplace(Lowercase(key.name()), table.name);
  }
  return tables;
}

std::string NumberedName(const std::string& stem, const std::set<std::string>& taken) {
  std::string name = stem;
  for (int number = 1; taken.contains(Lowercase(name)); ++number) name = stem + std::to_string(number);
  return name;
}

// The new name for each of the table's declarations of one kind that has the name of a neighbour's.
std::map<std::string, std::string> NewNames(const TableDefinition& table,
                                            const std::vector<TableDefinition>& neighbours, const auto& declared_in) {
  std::set<std::string> of_others;
  for (const TableDefinition& other : neighbours) {
    for (const auto& declared : declared_in(other.options)) of_others.insert(Lowercase(declared.name()));
  }
  std::set<std::string> taken = of_others;
  for (const auto& declared : declared_in(table.options)) taken.insert(Lowercase(declared.name()));
  std::map<std::string, std::string> names;
  for (const auto& declared : declared_in(table.options)) {
    if (!of_others.contains(Lowercase(declared.name()))) continue;
    // The cut leaves room for the number.
    names[declared.name()] = NumberedName(fmt::format("{:.60}", declared.name()), taken);
    taken.insert(Lowercase(names[declared.name()]));
  }
  return names;
}

// As PostgreSQL makes it up.
std::string FreeName(const std::string& table, const sql::DeclaredKey& key, const auto& taken) {
  static const std::map<Key::Kind, const char*> endings = {{Key::PRIMARY, "pkey"}, {Key::UNIQUE, "key"},
                                                           {Key::FOREIGN, "fkey"}, {Key::CHECK, "check"},
                                                           {Key::INDEX, "idx"},    {Key::UNIQUE_INDEX, "idx"}};
  const std::string start = key.kind == Key::PRIMARY || key.columns.empty()
                                ? table
                                : fmt::format("{}_{}", table, fmt::join(key.columns, "_"));
  return NumberedName(fmt::format("{:.58}_{}", start, endings.at(key.kind)),
                      {std::from_range, taken | std::views::keys});
}

void SetReference(Key& key, const TableDefinition& referenced, const std::vector<std::string>& columns) {
  key.mutable_referenced()->set_schema(referenced.name.schema);
  key.mutable_referenced()->set_name(referenced.name.name);
  auto ids =
      std::ranges::to<std::vector>(columns | std::views::transform(std::bind_front(IdOfColumn, std::cref(referenced))));
  for (const Key& primary : referenced.options.keys()) {
    if (columns.empty() && primary.kind() == Key::PRIMARY) ids.append_range(primary.column_ids());
  }
  if (std::cmp_not_equal(ids.size(), key.column_ids_size())) {
    throw Error("42830", "foreign key \"{}\" must name as many columns of \"{}\" as it has", key.name(),
                referenced.name.name);
  }
  for (const catalog::ColumnId id : ids) {
    key.add_referenced_columns(catalog::ColumnWithId(referenced.columns, id).name());
  }
}

Operation SetKey(const TableDefinition& table, const Key& key) {
  Operation operation = NewOperation(table, "ALTER TABLE");
  *operation.mutable_set_key() = key;
  return operation;
}

Operation ForbidNulls(const TableDefinition& table, const Key& key) {
  Operation operation = NewOperation(table, "ALTER TABLE");
  for (Column column : table.columns) {
    if (std::ranges::contains(key.column_ids(), column.id())) column.set_not_null(true);
    *operation.mutable_set_columns()->add_columns() = std::move(column);
  }
  return operation;
}

TableDefinition RequireIndexed(const Transaction& transaction, const catalog::TableName& name) {
  const auto found = transaction.Find(name);
  return found && found->definition().options.is_materialized() ? found->definition() : transaction.Require(name);
}

void StageNewCheck(const WriteTools& tools, Transaction& transaction, const TableDefinition& table,
                   sql::DeclaredKey declared) {
  transaction.rights().Require(catalog::pb::ADMIN, table);
  tools.services.engine.DefineCheck(declared.check, table, tools.new_context());
  if (declared.check.columns_size() == 1) declared.columns = {declared.check.column_names(0)};
  Key key;
  key.set_name(declared.name.empty() ? FreeName(table.name.name, declared, KeysIn(transaction, table.name.schema))
                                     : declared.name);
  key.set_kind(Key::CHECK);
  *key.mutable_column_ids() = declared.check.columns();
  *key.mutable_check() = std::move(declared.check);
  transaction.Stage({SetKey(table, key)});
  CheckAllRows(tools, transaction, table.name, key.name());
}

}  // namespace

void StageNewKey(const WriteTools& tools, Transaction& transaction, const catalog::TableName& table,
                 const sql::DeclaredKey& declared) {
  const bool is_index = declared.kind == Key::INDEX || declared.kind == Key::UNIQUE_INDEX;
  const TableDefinition owner = is_index ? RequireIndexed(transaction, table) : transaction.Require(table);
  if (declared.kind == Key::CHECK) return StageNewCheck(tools, transaction, owner, declared);
  const auto taken = KeysIn(transaction, owner.name.schema);
  if (taken.contains(Lowercase(declared.name))) {
    if (declared.if_not_exists) return;
    // PostgreSQL lets the foreign keys of two tables share a name.
    if (declared.kind != Key::FOREIGN) {
      throw Error(sqlstate::kDuplicateTable, "key or index \"{}\" already exists", declared.name);
    }
  }
  Key key;
  key.set_name(declared.name.empty() ? FreeName(owner.name.name, declared, taken) : declared.name);
  key.set_kind(declared.kind);
  for (const std::string& column : declared.columns) key.add_column_ids(IdOfColumn(owner, column));
  if (key.kind() == Key::FOREIGN) {
    const TableDefinition referenced = transaction.Require(declared.referenced);
    if (catalog::IsTemporary(referenced.name.schema) && !catalog::IsTemporary(owner.name.schema))
      throw Error("42P16", "a lasting table cannot refer to a temporary one");
    SetReference(key, referenced, declared.referenced_columns);
  }
  if (key.kind() == Key::PRIMARY) transaction.Stage({ForbidNulls(owner, key)});
  transaction.Stage({SetKey(owner, key)});
}

bool StageKeyRemoval(Transaction& transaction, const TableDefinition& table, const std::string& name) {
  const auto& keys = table.options.keys();
  const auto found = std::ranges::find(keys, Lowercase(name), [](const Key& key) { return Lowercase(key.name()); });
  if (found == keys.end()) return false;
  Key removed;
  removed.set_name(found->name());
  transaction.Stage({SetKey(table, removed)});
  return true;
}

void StageFreeNames(Transaction& transaction, const TableDefinition& table, const std::string& schema,
                    std::string_view label) {
  if (table.options.keys().empty() && table.options.derived().empty()) return;
  std::vector<TableDefinition> neighbours = transaction.snapshot()->ListTables(transaction.snapshot()->now());
  std::erase_if(neighbours, [&](const TableDefinition& other) {
    return Lowercase(other.name.schema) != Lowercase(schema) || KeyOf(other.name) == KeyOf(table.name);
  });
  std::vector<Operation> operations;
  // A declaration with nothing but its name removes it.
  const auto rename = [&](auto declared, const std::map<std::string, std::string>& names, auto part_of) {
    if (!names.contains(declared.name())) return;
    (operations.emplace_back(NewOperation(table, label)).*part_of)()->set_name(declared.name());
    declared.set_name(names.at(declared.name()));
    *(operations.emplace_back(NewOperation(table, label)).*part_of)() = declared;
  };
  const auto of_keys = NewNames(table, neighbours, [](const TableOptions& options) -> auto& { return options.keys(); });
  for (const Key& key : table.options.keys()) {
    // PostgreSQL lets the foreign keys or checks of two tables share a name.
    if (key.kind() != Key::FOREIGN && !key.has_check()) rename(key, of_keys, &Operation::mutable_set_key);
  }
  const auto of_derived =
      NewNames(table, neighbours, [](const TableOptions& options) -> auto& { return options.derived(); });
  for (const catalog::pb::DerivedDeclaration& derived : table.options.derived())
    rename(derived, of_derived, &Operation::mutable_set_derived);
  if (!operations.empty()) transaction.Stage(std::move(operations));
}

void StageIndexRemoval(Transaction& transaction, const sql::DropIndex& statement) {
  for (const catalog::TableName& name : transaction.Candidates(statement.name)) {
    const auto keys = KeysIn(transaction, name.schema);
    const auto found = keys.find(Lowercase(name.name));
    if (found == keys.end()) continue;
    const TableDefinition table = RequireIndexed(transaction, found->second);
    const auto is_check = [&](const Key& key) { return key.has_check() && Lowercase(key.name()) == found->first; };
    if (std::ranges::none_of(table.options.keys(), is_check) && StageKeyRemoval(transaction, table, name.name)) return;
  }
  if (!statement.if_exists) throw Error(sqlstate::kUndefinedObject, "index \"{}\" does not exist", statement.name.name);
}

}  // namespace varve::coordinator
