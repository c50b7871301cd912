#include "coordinator/write/derived_changes.h"

#include "base/text.h"
#include "catalog/access/policies.h"
#include "catalog/names.h"
#include "coordinator/transaction/operations.h"
#include "sql/engine/summary_types.h"

namespace varve::coordinator {
namespace {

using catalog::pb::DerivedDeclaration;

bool IsSummary(const sql::DeclareDerived& statement) {
  return statement.kind == catalog::pb::DerivedDefinition::SUMMARY;
}
const char* KindOf(const sql::DeclareDerived& statement) { return IsSummary(statement) ? "summary" : "sorted copy"; }

// Several only if their makers could not see each other's, or an earlier release moved or brought back a table.
std::vector<std::pair<catalog::TableDefinition, DerivedDeclaration>> FindDeclared(const Transaction& transaction,
                                                                                  const catalog::TableName& name) {
  std::vector<std::pair<catalog::TableDefinition, DerivedDeclaration>> found;
  for (const auto& table : transaction.snapshot()->ListTables(transaction.snapshot()->now())) {
    for (const DerivedDeclaration& declared : table.options.derived()) {
      if (catalog::KeyOf({table.name.schema, declared.name()}) == catalog::KeyOf(name))
        found.emplace_back(table, declared);
    }
  }
  return found;
}

}  // namespace

void StageDeclaration(Transaction& transaction, const sql::DeclareDerived& statement, sql::QueryNeeds needs) {
  // Their order and size would tell of hidden rows.
  for (const auto& [table, scan] : needs.scans) {
    if (table->definition().options.has_row_rule())
      catalog::RefuseUnderPolicies("derive files from", table->definition());
  }
  std::erase_if(needs.definitions, [&](const auto& each) { return each.need.kind() != statement.kind; });
  if (needs.definitions.size() != 1) {
    throw Error(
        sqlstate::kNotSupported, "the query of a {} must {}", KindOf(statement),
        IsSummary(statement)
            ? "group one table, by its columns or by what they look up, into counts, sums and extremes"
            : "only select columns of one table, and order them by its columns or by what its integers look up");
  }
  const auto& [read, definition] = needs.definitions.front();
  const catalog::TableDefinition table = transaction.Require(read->definition().name);
  if (table.id != read->definition().id || catalog::IsTemporary(table.name.schema)) {
    throw Error(sqlstate::kNotSupported, "a temporary or replaced table cannot have a {}", KindOf(statement));
  }
  const auto is_temporary = [](const auto& scan) { return catalog::IsTemporary(scan.table->definition().name.schema); };
  if (std::ranges::any_of(needs.scans, is_temporary))
    throw Error("42P16", "a {} cannot read a temporary table", KindOf(statement));
  if (!statement.name.schema.empty() && Lowercase(statement.name.schema) != Lowercase(table.name.schema)) {
    throw Error(sqlstate::kNotSupported, "a {} must be in the schema of its table", KindOf(statement));
  }
  if (!FindDeclared(transaction, {table.name.schema, statement.name.name}).empty()) {
    if (statement.optional) return;
    throw Error(sqlstate::kDuplicateObject, "a sorted copy or summary \"{}\" already exists", statement.name.name);
  }
  catalog::pb::Operation operation = NewOperation(table, "ALTER TABLE");
  operation.mutable_set_derived()->set_name(statement.name.name);
  *operation.mutable_set_derived()->mutable_definition() = definition;
  transaction.Stage({operation});
}

void StageWidenedSummaries(Transaction& transaction, const catalog::TableName& name) {
  const catalog::TableDefinition table = transaction.Require(name);
  for (const DerivedDeclaration& declared : table.options.derived()) {
    const catalog::pb::DerivedDefinition& old = declared.definition();
    if (old.kind() != catalog::pb::DerivedDefinition::SUMMARY || catalog::Fits(old, table)) continue;
    catalog::pb::Operation operation = NewOperation(table, "ALTER TABLE");
    operation.mutable_set_derived()->set_name(declared.name());
    *operation.mutable_set_derived()->mutable_definition() = sql::WithWidenedMeasures(old, table);
    transaction.Stage({operation});
  }
}

void StageDeclarationRemoval(Transaction& transaction, const sql::DeclareDerived& statement) {
  for (const catalog::TableName& name : transaction.Candidates(statement.name)) {
    for (const auto& [table, declared] : FindDeclared(transaction, name)) {
      if (declared.definition().kind() != statement.kind) continue;
      catalog::pb::Operation operation = NewOperation(table, "ALTER TABLE");
      operation.mutable_set_derived()->set_name(declared.name());
      return transaction.Stage({operation});
    }
  }
  if (statement.optional) return;
  throw Error(sqlstate::kUndefinedObject, "{} \"{}\" does not exist", KindOf(statement), statement.name.name);
}

}  // namespace varve::coordinator
