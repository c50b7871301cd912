#include "coordinator/write/removals.h"

#include "catalog/access/all_rights.h"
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

void RequireUnread(Transaction& transaction, const TableDefinition& object, bool only_tied_views) {
  if (!catalog::IsTemporary(object.name.schema)) transaction.NoteDependentsRead(object.id);
  const auto reads = [&](const TableDefinition& other, const catalog::TableName& name) {
    // A source that is read only at a past version has no columns to follow, and outlasts the drop.
    const auto is_object = [&](const catalog::pb::TableRef* source) {
      return KeyOf(*source) == KeyOf(name) && !(only_tied_views && source->columns().empty());
    };
    return KeyOf(other.name) != KeyOf(name) && (!only_tied_views || catalog::IsTied(other)) &&
           std::ranges::any_of(catalog::AllSourcesOf(other), is_object);
  };
  for (const TableDefinition& other : transaction.snapshot()->ListObjects(transaction.snapshot()->now())) {
    if (!reads(other, object.name)) continue;
    throw Error(sqlstate::kDependentObjects,
                "cannot drop \"{}\", because \"{}\" needs it; drop that first, or add CASCADE", object.name.name,
                catalog::DisplayName(other.name));
  }
  if (object.id == 0 || transaction.rights().is_admin()) return;
  // The transaction cannot have changed what its user does not see, so that knows the object by its committed name.
  std::set<catalog::TableId> seen;
  for (const TableDefinition& other : transaction.committed().ListObjects(transaction.version())) seen.insert(other.id);
  const auto all_rights = catalog::WithAllRights(transaction.base());
  const catalog::TableName committed = all_rights->FateOf(object.id, transaction.version()).value().name;
  transaction.rights().Require(catalog::pb::ADMIN, object);
  for (const TableDefinition& other : all_rights->ListObjects(transaction.version())) {
    if (seen.contains(other.id) || !reads(other, committed)) continue;
    throw Error(sqlstate::kDependentObjects,
                "cannot drop \"{}\", because a view or policy of another user needs it; add CASCADE", object.name.name);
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
