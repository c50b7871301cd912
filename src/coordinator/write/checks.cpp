#include "coordinator/write/checks.h"

#include <fmt/ranges.h>

#include <ranges>

#include "catalog/access/all_rights.h"
#include "catalog/born_masked.h"
#include "catalog/find_column.h"
#include "catalog/tables/checks.h"
#include "catalog/view_sources.pb.h"
#include "coordinator/transaction/operations.h"
#include "coordinator/write/rows_read.h"
#include "sql/syntax/quoted_name.h"

namespace varve::coordinator {
namespace {

using catalog::TableDefinition;
using catalog::pb::Key;
using catalog::pb::Operation;

// The condition knows the table and its columns by the names that they had when it was made.
sql::Query RowThatFails(const Key& key, const TableDefinition& table) {
  const catalog::pb::Policy::Condition& check = key.check();
  std::vector<std::string> columns;
  for (const auto& [id, name] : std::views::zip(check.columns(), check.column_names())) {
    columns.push_back(fmt::format("{} AS {}", sql::QuotedName(catalog::ColumnWithId(table.columns, id).name()),
                                  sql::QuotedName(name)));
  }
  if (columns.empty()) columns.emplace_back("1");
  const std::string text =
      fmt::format("SELECT 1 FROM (SELECT {} FROM {}.{}) AS {} WHERE NOT ({}\n) LIMIT 1", fmt::join(columns, ", "),
                  sql::QuotedName(table.name.schema), sql::QuotedName(table.name.name),
                  sql::QuotedName(check.table_name()), check.text());
  return std::get<sql::Query>(
      sql::Parse(text, check.is_postgres() ? sql::Dialect::kPostgres : sql::Dialect::kDuckDb).at(0).body);
}

sql::StatementContext ContextFor(const Key& key, const WriteTools& tools) {
  catalog::pb::ViewSources found;
  if (!found.ParseFromString(key.check().found()))
    throw Error(sqlstate::kCorrupt, "a constraint's definition is damaged");
  sql::StatementContext context = tools.new_context();
  context.settings[sql::kTimeZoneSetting] = found.time_zone();
  context.derived = nullptr;
  return context;
}

void RequireNoRow(const WriteTools& tools, const sql::Query& query, sql::StatementContext context, const Key& key,
                  const TableDefinition& table) {
  std::string row;
  const std::array formats{pgtypes::Format::kText};
  if (tools.services.engine.Execute(query, {}, std::move(context))->Encode(1, formats, row) == 0) return;
  throw Error(catalog::kCheckViolation, "a row of table \"{}\" violates the check constraint \"{}\"", table.name.name,
              key.name());
}

}  // namespace

void CheckNewFiles(const WriteTools& tools, Transaction& transaction, const TableDefinition& table,
                   Operation& operation) {
  const uint64_t digest = catalog::DigestOfChecks(table);
  if (digest == 0) return;
  // They become a table that no commit will have. A file that has only got a mask has no new row.
  const auto all_rights = catalog::WithAllRights(transaction.base());
  TableDefinition trial{.name = {catalog::kDefaultSchema, "new rows"}, .columns = table.columns};
  while (all_rights->FindTable(trial.name, all_rights->version())) trial.name.name += "'";
  catalog::pb::Write write;
  write.set_base_version(transaction.version());
  *write.add_operations() = Create(trial);
  Operation& append = *write.add_operations() = NewOperation(trial, "INSERT");
  for (const catalog::pb::NewFile& file : catalog::NewFilesOf(operation)) {
    if (!file.file().has_mask() || catalog::IsBornMasked(file)) *append.mutable_append()->add_files() = file;
  }
  const auto snapshot = append.has_append() ? catalog::WithUncommitted(all_rights, write) : nullptr;
  for (const Key& key : table.options.keys()) {
    if (!key.has_check() || !snapshot) continue;
    sql::StatementContext context = ContextFor(key, tools);
    context.snapshot = snapshot;
    RequireNoRow(tools, RowThatFails(key, trial), std::move(context), key, table);
  }
  operation.set_passed_checks(digest);
}

void CheckAllRows(const WriteTools& tools, Transaction& transaction, const catalog::TableName& table,
                  const std::optional<std::string>& constraint) {
  const TableDefinition now = transaction.Require(table);
  for (const Key& key : now.options.keys()) {
    if (!key.has_check() || key.name() != constraint.value_or(key.name())) continue;
    const sql::Query query = RowThatFails(key, now);
    RequireNoRow(tools, query, ContextFor(key, tools), key, now);
    // A RESTORE takes the place of whatever comes meanwhile.
    if (constraint)
      transaction.NoteReads({now.id}, RowsReadBy(tools.services.engine, query, {}, ContextFor(key, tools)));
  }
}

}  // namespace varve::coordinator
