#include "coordinator/write/removals.h"

#include "catalog/names.h"
#include "catalog/tables/view_ties.h"
#include "coordinator/transaction/operations.h"

namespace varve::coordinator {
namespace {

using catalog::TableDefinition;

catalog::NameKey KeyOf(const catalog::pb::TableRef& table) { return catalog::KeyOf({table.schema(), table.name()}); }

}  // namespace

bool ExistsAsWritten(const Transaction& transaction, const catalog::TableName& name, sql::Dialect dialect) {
  const auto found = transaction.Find(name);
  if (!found || dialect != sql::Dialect::kPostgres) return found != nullptr;
  const catalog::TableName& own = found->definition().name;
  return own.name == name.name &&
         (name.schema.empty() || catalog::IsTemporary(own.schema) || own.schema == name.schema);
}

void StageDrop(Transaction& transaction, const TableDefinition& object, bool cascade, bool reaches_views) {
  if (!cascade) return transaction.Stage({Drop(object)});
  const std::vector<TableDefinition> others = transaction.snapshot()->ListObjects(transaction.snapshot()->now());
  std::multimap<catalog::NameKey, const TableDefinition*> readers;
  for (const TableDefinition& view : others) {
    for (const catalog::pb::TableRef& source : view.options.sources()) readers.emplace(KeyOf(source), &view);
  }
  std::vector<catalog::pb::Operation> drops;
  std::set<const TableDefinition*> reached;
  std::vector<const TableDefinition*> open;
  const auto reach = [&](const TableDefinition* other) {
    if (KeyOf(other->name) == KeyOf(object.name) || !reached.insert(other).second) return;
    drops.push_back(Drop(*other));
    open.push_back(other);
  };
  if (object.kind == catalog::pb::SCHEMA) {
    for (const TableDefinition& other : others) {
      if (KeyOf(other.name).first == KeyOf(object.name).first) reach(&other);
    }
  } else {
    drops.push_back(Drop(object));
    open.push_back(&object);
  }
  while (!open.empty()) {
    const auto [first, end] = readers.equal_range(KeyOf(open.back()->name));
    if (reaches_views && !catalog::IsTemporary(open.back()->name.schema))
      transaction.NoteDependentsRead(open.back()->id);
    open.pop_back();
    if (reaches_views) std::ranges::for_each(std::ranges::subrange(first, end) | std::views::values, reach);
  }
  if (object.kind == catalog::pb::SCHEMA) drops.push_back(Drop(object));
  transaction.Stage(std::move(drops));
}

void RequireUnread(Transaction& transaction, const TableDefinition& object) {
  transaction.NoteDependentsRead(object.id);
  for (const TableDefinition& other : transaction.snapshot()->ListObjects(transaction.snapshot()->now())) {
    const std::vector<const catalog::pb::TableRef*> sources = catalog::AllSourcesOf(other);
    const auto is_object = [&](const catalog::pb::TableRef* source) { return KeyOf(*source) == KeyOf(object.name); };
    if (KeyOf(other.name) == KeyOf(object.name) || std::ranges::none_of(sources, is_object)) continue;
    throw Error(sqlstate::kDependentObjects, "cannot drop \"{}\", because \"{}\" needs it", object.name.name,
                catalog::DisplayName(other.name));
  }
}

void RefuseCascadeToRows(const Transaction& transaction, const TableDefinition& table) {
  for (const TableDefinition& other : transaction.snapshot()->ListObjects(transaction.snapshot()->now())) {
    for (const catalog::pb::Key& key : other.options.keys()) {
      if (KeyOf(key.referenced()) != KeyOf(table.name) || KeyOf(other.name) == KeyOf(table.name)) continue;
      throw Error(sqlstate::kNotSupported,
                  "CASCADE does not follow the foreign key of \"{}\"; truncate each table by itself", other.name.name);
    }
  }
}

}  // namespace varve::coordinator
