#include "coordinator/writes.h"

#include "base/overloaded.h"
#include "base/text.h"
#include "coordinator/change/insertion.h"
#include "coordinator/operations.h"
#include "coordinator/option_values.h"
#include "coordinator/table_options.h"

namespace varve::coordinator {
namespace {

using catalog::TableDefinition;
using catalog::pb::NewFile;
using catalog::pb::Operation;
using Verb = sql::WarehouseChange::Verb;

Operation Append(const TableDefinition& table, const char* label, const std::vector<NewFile>& files) {
  Operation operation = NewOperation(table, label);
  operation.mutable_append()->mutable_files()->Assign(files.begin(), files.end());
  return operation;
}

uint64_t CountRows(const std::vector<NewFile>& files) {
  uint64_t rows = 0;
  for (const NewFile& file : files) rows += file.file().row_count();
  return rows;
}

const char* Label(Verb verb) {
  if (verb == Verb::kAlter) return "ALTER WAREHOUSE";
  return verb == Verb::kCreate ? "CREATE WAREHOUSE" : "DROP WAREHOUSE";
}

}  // namespace

StatementWriter::StatementWriter(Transaction& transaction, const WriteTools& tools, RowChange& change,
                                 const CopySpool* spool, const Cancellation& cancel)
    : transaction_(transaction),
      loader_(tools.services.loader),
      tools_(tools),
      change_(change),
      spool_(spool),
      cancel_(cancel) {}

uint64_t StatementWriter::Stage(const sql::CreateTable& statement) {
  std::vector<Operation> operations;
  const catalog::TableName name = transaction_.NewName(statement.table);
  if (const auto existing = Find(name)) {
    if (statement.if_not_exists) return 0;
    if (!statement.or_replace)
      throw Error(sqlstate::kDuplicateTable, "table \"{}\" already exists", existing->name.name);
    operations.push_back(Drop(Require(name)));
  }
  transaction_.rights().Require(catalog::pb::WRITE, catalog::OnSchema(name.schema));
  std::optional<Insertion> rows;
  if (statement.as) rows.emplace(tools_, transaction_, *statement.as, nullptr);
  TableDefinition table{.name = name, .columns = rows ? rows->columns() : statement.columns};
  table.options = ParseTableOptions(statement.options, table.columns).options();
  operations.push_back(Create(table));
  const auto files = rows ? rows->Write(table) : std::vector<NewFile>();
  if (!files.empty()) operations.push_back(Append(table, "INSERT", files));
  transaction_.Stage(std::move(operations));
  return CountRows(files);
}

uint64_t StatementWriter::Stage(const sql::DropTable& statement) {
  if (!statement.if_exists || Find(statement.table)) transaction_.Stage({Drop(Require(statement.table))});
  return 0;
}

uint64_t StatementWriter::Stage(const sql::Truncate& statement) {
  Operation operation = NewOperation(Require(statement.table), "TRUNCATE");
  operation.mutable_truncate();
  transaction_.Stage({operation});
  return 0;
}

uint64_t StatementWriter::Stage(const sql::Insert& statement) {
  const TableDefinition table = Require(statement.table);
  const auto files = Insertion(tools_, transaction_, statement.rows, transaction_.Find(table.name)).Write(table);
  transaction_.Stage({Append(table, "INSERT", files)});
  return CountRows(files);
}

uint64_t StatementWriter::Stage(const sql::Change& statement) {
  Require(statement.table);
  return change_.Stage(statement, transaction_);
}

uint64_t StatementWriter::Stage(const sql::SetTableOptions& statement) {
  const TableDefinition table = Require(statement.table);
  Operation operation = NewOperation(table, "ALTER TABLE");
  *operation.mutable_set_options() = ParseTableOptions(statement.options, table.columns);
  transaction_.Stage({operation});
  return 0;
}

uint64_t StatementWriter::Stage(const sql::CopyIn& statement) {
  std::vector<Operation> operations;
  std::optional<TableDefinition> table =
      spool_->may_create_table() && !Find(statement.table) ? std::nullopt : std::optional(Require(statement.table));
  if (!table) {
    table = {.name = transaction_.NewName(statement.table),
             .columns = loader_.InferColumns(spool_->files(), cancel_, spool_->options())};
    operations.push_back(Create(*table));
  }
  const auto files = loader_.WriteFiles(spool_->files(), Target(*table), cancel_, spool_->options());
  operations.push_back(Append(*table, "LOAD", files));
  transaction_.Stage(std::move(operations));
  return CountRows(files);
}

uint64_t StatementWriter::Stage(const sql::WarehouseChange& statement) {
  Operation operation;
  operation.set_label(Label(statement.verb));
  catalog::pb::Warehouse& warehouse = statement.verb == Verb::kCreate  ? *operation.mutable_create_warehouse()
                                      : statement.verb == Verb::kAlter ? *operation.mutable_alter_warehouse()
                                                                       : *operation.mutable_drop_warehouse();
  warehouse.set_name(Lowercase(statement.name));
  if (statement.options.empty()) warehouse.set_size(1);
  for (const auto& [name, value] : statement.options) {
    if (name != "size" && name != "min_size" && name != "max_size") {
      throw Error(sqlstate::kNotSupported, "a warehouse has no option \"{}\", only SIZE, MIN_SIZE and MAX_SIZE", name);
    }
    const uint32_t workers = std::min<uint64_t>(ParseCount(name, value.value_or("")), UINT32_MAX);
    if (name == "size") warehouse.set_size(workers);
    if (name == "min_size") warehouse.set_min_size(workers);
    if (name == "max_size") warehouse.set_max_size(workers);
  }
  transaction_.Stage({operation});
  return 0;
}

std::optional<TableDefinition> StatementWriter::Find(const catalog::TableName& name) const {
  const auto table = transaction_.Find(name);
  return table ? std::optional(table->definition()) : std::nullopt;
}

TableDefinition StatementWriter::Require(const catalog::TableName& name) const {
  TableDefinition table = transaction_.Require(name);
  transaction_.rights().Require(catalog::pb::WRITE, table);
  return table;
}

exec::WriteTarget StatementWriter::Target(const TableDefinition& table) {
  return {table, [&upload = transaction_.upload()] { return upload.NewFileId(); }};
}

std::string WriteTag(const sql::Statement& statement, uint64_t rows) {
  return std::visit<std::string>(
      Overloaded{
          [&](const sql::CreateTable& create) { return create.as ? fmt::format("SELECT {}", rows) : "CREATE TABLE"; },
          [](const sql::DropTable&) { return "DROP TABLE"; },
          [](const sql::Truncate&) { return "TRUNCATE TABLE"; },
          [&](const sql::Insert&) { return fmt::format("INSERT 0 {}", rows); },
          [&](const sql::Change& change) { return fmt::format("{} {}", change.verb, rows); },
          [&](const sql::CopyIn&) { return fmt::format("COPY {}", rows); },
          [](const sql::WarehouseChange& change) { return Label(change.verb); },
          [](const sql::Definition& definition) { return definition.tag; },
          [](const auto&) { return "ALTER TABLE"; },
      },
      statement.body);
}

}  // namespace varve::coordinator
