#include "coordinator/write/writes.h"

#include <ranges>

#include "base/overloaded.h"
#include "base/text.h"
#include "base/units.h"
#include "catalog/names.h"
#include "catalog/stored_places.h"
#include "catalog/tables/family.h"
#include "coordinator/copy/new_objects.h"
#include "coordinator/copy/rejects_table.h"
#include "coordinator/settings/option_values.h"
#include "coordinator/transaction/operations.h"
#include "coordinator/write/access_changes.h"
#include "coordinator/write/bulk_load.h"
#include "coordinator/write/definition_writer.h"
#include "coordinator/write/insertion.h"
#include "coordinator/write/key_changes.h"
#include "coordinator/write/load_notices.h"
#include "coordinator/write/masking.h"
#include "coordinator/write/policy_changes.h"
#include "coordinator/write/publication.h"
#include "coordinator/write/removals.h"
#include "coordinator/write/table_options.h"
#include "sql/engine/clock_defaults.h"
#include "sql/engine/constant_defaults.h"

namespace varve::coordinator {
namespace {

using catalog::TableDefinition;
using catalog::pb::NewFile;
using catalog::pb::Operation;
using Verb = sql::WarehouseChange::Verb;

// Drivers send a batch as one INSERT for each row, and a file for each would take time that grows with their square.
constexpr size_t kMaxHeldBytes = 4 << 20;
constexpr size_t kMaxHeldTables = 16;

load::WriteTarget Target(Transaction& transaction, const TableDefinition& table) {
  return {catalog::AsStored(table), [&upload = transaction.upload()] { return upload.NewFileId(); }};
}

Operation Append(const TableDefinition& table, const char* label, const std::vector<NewFile>& files) {
  Operation operation = NewOperation(table, label);
  operation.mutable_append()->mutable_files()->Assign(files.begin(), files.end());
  return operation;
}

Operation Truncate(const TableDefinition& table) {
  Operation operation = NewOperation(table, "TRUNCATE");
  operation.mutable_truncate();
  return operation;
}

std::vector<catalog::pb::Column> ColumnsLike(TableDefinition model, bool with_defaults) {
  for (catalog::ColumnId id = 0; catalog::pb::Column& column : model.columns) {
    column.set_id(++id);
    column.clear_absent_value();
    if (!with_defaults) sql::SetColumnDefault(column, {});
  }
  return std::move(model.columns);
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

StatementWriter::StatementWriter(Transaction& transaction, const WriteTools& tools, RowChange& change, CopySpool* spool,
                                 const Cancellation& cancel)
    : transaction_(transaction),
      loader_(tools.services.loader),
      tools_(tools),
      change_(change),
      spool_(spool),
      cancel_(cancel) {}

uint64_t StatementWriter::Stage(const sql::CreateTable& statement) {
  std::vector<Operation> operations;
  const bool is_temporary = catalog::IsTemporary(statement.table.schema);
  if (is_temporary) StageTemporarySchema(transaction_, statement.table);
  const catalog::TableName name = transaction_.NewName(statement.table);
  const auto existing = Find(name);
  if (existing) {
    if (statement.if_not_exists) return 0;
    if (!statement.or_replace)
      throw Error(sqlstate::kDuplicateTable, "table \"{}\" already exists", existing->name.name);
    operations.push_back(Drop(Require(name)));
  }
  const auto schema =
      transaction_.snapshot()->FindTable(catalog::NameOfSchema(name.schema), transaction_.snapshot()->now());
  const bool is_new_schema = schema && schema->definition().id == 0;
  if (!is_temporary && !is_new_schema) transaction_.rights().RequireToCreateIn(name.schema);
  std::optional<Insertion> rows;
  if (statement.as)
    rows.emplace(tools_, transaction_, *statement.as, nullptr, ClusterKeys(statement.options, existing));
  TableDefinition table{.name = name, .columns = rows ? rows->columns() : statement.columns};
  for (auto& column : table.columns) sql::SettleDefault(tools_.services.engine, tools_.new_context, column);
  if (statement.like) table.columns = ColumnsLike(transaction_.Require(*statement.like), statement.likes_defaults);
  sql::OptionList options = existing ? OptionsToKeep(*existing, table.columns) : sql::OptionList();
  options.append_range(statement.options);
  table.options = ParseTableOptions(options, table.columns).options();
  if (is_temporary) table.options.set_retention_us(0);
  table.options.set_on_commit(statement.on_commit);
  operations.emplace_back(Create(table)).set_keeps_grants(existing.has_value());
  const auto files = rows ? rows->Write(table) : std::vector<NewFile>();
  const bool may_have_rows = statement.as && !sql::AsksForNoRows(*statement.as);
  // These are mostly the old rows again, so the table keeps its record of loaded objects, however few they are.
  const bool keeps_objects = existing && may_have_rows;
  if (may_have_rows || !files.empty())
    operations.push_back(Append(table, files.empty() ? "CREATE TABLE" : "INSERT", files));
  if (keeps_objects) operations.back().mutable_append()->mutable_objects();
  const auto kept = keeps_objects && files.empty() ? transaction_.snapshot()->ObjectsOf(*existing) : nullptr;
  if (kept && kept->has_objects()) tools_.notices.push_back(KeptObjectsNotice(table));
  if (std::string ended = existing && statement.as ? EndedByReplacementNotice(*existing) : ""; !ended.empty())
    tools_.notices.push_back(std::move(ended));
  transaction_.Stage(std::move(operations));
  if (existing) KeepPolicies(transaction_, name, &*existing);
  for (const sql::DeclaredKey& key : statement.keys) StageNewKey(transaction_, name, key);
  return CountRows(files);
}

uint64_t StatementWriter::Stage(const sql::DropTable& statement) {
  if (statement.if_exists && !ExistsAsWritten(transaction_, statement.table, statement.dialect)) return 0;
  if (statement.restricts) RequireUnread(transaction_, Require(statement.table));
  StageDrop(transaction_, Require(statement.table), statement.cascade);
  return 0;
}

uint64_t StatementWriter::Stage(const sql::Truncate& statement) {
  const TableDefinition table = Require(statement.table, "TRUNCATE");
  if (statement.cascade) RefuseCascadeToRows(transaction_, table);
  transaction_.Stage({Truncate(table)});
  return 0;
}

uint64_t StatementWriter::Stage(const sql::Insert& statement) {
  const TableDefinition table = Require(statement.table, "INSERT");
  if (sql::InsertsOnlyValues(statement)) {
    if (PoliciesMayReadHeldRows(transaction_, table)) StageHeldRows(transaction_, loader_, cancel_);
    return Hold(table, statement.rows);
  }
  const auto room = loader_.AwaitRoomForArrays(table.columns, cancel_);
  const auto files =
      Insertion(tools_, transaction_, statement.rows, transaction_.Find(table.name), ClusterKeys(table)).Write(table);
  transaction_.Stage({Append(table, "INSERT", files)});
  return CountRows(files);
}

uint64_t StatementWriter::Stage(const sql::Change& statement) {
  Require(statement.table, statement.verb);
  return change_.Stage(statement, transaction_);
}

uint64_t StatementWriter::Stage(const sql::SetTableOptions& statement) {
  const TableDefinition table = Require(statement.table);
  Operation operation = NewOperation(table, "ALTER TABLE");
  *operation.mutable_set_options() =
      ParseTableOptions(statement.options, table.columns, transaction_.Find(table.name).get());
  if (operation.set_options().retention() && catalog::IsTemporary(table.name.schema)) {
    if (operation.set_options().options().retention_us() != 0) {
      throw Error(sqlstate::kNotSupported, "a temporary table keeps no past, so it cannot have a retention");
    }
    operation.mutable_set_options()->mutable_options()->set_retention_us(0);
  } else if (const auto& set = operation.set_options().options(); set.has_retention_us() && set.retention_us() == 0) {
    if (transaction_.committed().FamilyOf(table.id, transaction_.version()).members.size() > 1) {
      tools_.notices.emplace_back(
          "the tables that had this name before keep their own retention; to erase rows, use VACUUM ... RETAIN 0 "
          "HOURS");
    }
  }
  transaction_.Stage({operation});
  return 0;
}

uint64_t StatementWriter::Stage(const sql::CopyIn& statement) {
  std::vector<Operation> operations;
  std::optional<TableDefinition> table = spool_->may_create_table() && !Find(statement.table)
                                             ? std::nullopt
                                             : std::optional(RequireToLoad(statement.table));
  const auto rejects_table =
      statement.rejects_table.transform([&](const auto& name) { return RequireRejectsTable(name); });
  const load::Notify notify = [&](std::string notice) { tools_.notices.push_back(std::move(notice)); };
  const auto staged = transaction_.snapshot();
  const LoadHistory history(table, *staged, transaction_.committed());
  if (spool_->depends_on_table()) spool_->FillFor(history, cancel_, notify);
  if (spool_->options().format.objects.only_new) transaction_.NoteObjectsRead(table->id);
  if (spool_->notice()) notify(*spool_->notice());
  const bool changes_record = spool_->objects().ByteSizeLong() > 0;
  if (spool_->depends_on_table() && !changes_record) return 0;
  const size_t workers = CountLoadingWorkers(tools_.services, tools_.warehouse);
  if (spool_->bulk() && workers == 0) spool_->FetchBulk(cancel_);
  load::InputOptions options = spool_->options();
  load::Rejects rejects(options.format.reject_limit);
  if (rejects_table) options.rejects = &rejects;
  if (!table) {
    const bool is_temporary = catalog::IsTemporary(statement.table.schema);
    if (is_temporary) StageTemporarySchema(transaction_, statement.table);
    table = {.name = transaction_.NewName(statement.table),
             .columns = loader_.InferColumns(spool_->files(), cancel_, options, notify)};
    if (is_temporary) table->options.set_retention_us(0);
    rejects.Take();  // The load finds them again.
    notify(CreationNotice(*table));
    operations.push_back(Create(*table));
  }
  Loaded loaded;
  if (spool_->bulk()) {
    const FileNames::Ticket ticket(tools_.services.file_names, transaction_.upload());
    loaded = LoadOnWorkers(*tools_.new_context().exchange, workers, *spool_->bulk(), PlanOf(*table, ticket), options,
                           notify);
  } else {
    loaded.files = loader_.WriteFiles(spool_->files(), Target(transaction_, *table), cancel_, options, notify);
    loaded.input_names.append_range(spool_->files() | std::views::transform(&load::InputFile::name));
    loaded.fingerprints = spool_->fingerprints();
  }
  operations.push_back(Append(*table, "LOAD", loaded.files));
  if (changes_record) {
    *operations.back().mutable_append()->mutable_objects() =
        WithDigests(spool_->objects(), loaded.input_names, loaded.fingerprints);
  }
  if (options.format.objects.only_new && !loaded.files.empty())
    history.RefuseUnrecorded(loaded.input_names, loaded.fingerprints);
  if (changes_record || !loaded.files.empty()) {
    for (const uint64_t file : loaded.fingerprints)
      operations.back().mutable_append()->add_fingerprints(LoadHistory::AsLogged(file));
  }
  if (!loaded.files.empty()) NoticeRepeats(loaded.input_names, loaded.fingerprints, history, notify);
  if (const auto bad = rejects.Take(); !bad.empty()) operations.push_back(AppendRejects(*rejects_table, bad));
  transaction_.Stage(std::move(operations));
  return CountRows(loaded.files);
}

TableDefinition StatementWriter::RequireToLoad(const catalog::TableName& name) const {
  TableDefinition table = Require(name, "LOAD");
  if (table.options.has_row_rule())
    throw Error(sqlstate::kNotSupported, "COPY FROM is not supported under row policies; use INSERT");
  sql::ClockDefaults defaults(tools_.services.engine, tools_.new_context);
  for (catalog::pb::Column& column : table.columns) defaults.Evaluate(column);
  return table;
}

TableDefinition StatementWriter::RequireRejectsTable(const catalog::TableName& name) {
  if (!Find(name)) {
    Stage(sql::CreateTable{.table = name, .columns = RejectsColumns()});
    // The rejected lines are bound by none of the loaded table's grants and policies, so a grant on the schema must
    // not open them. Row security without a policy leaves them to the table's administrators.
    if (const TableDefinition made = Require(name); !catalog::IsTemporary(made.name.schema))
      StagePolicyChange(transaction_, made, {.verb = sql::ChangePolicy::Verb::kEnable, .table = name});
  }
  TableDefinition table = RequireToLoad(name);
  CheckRejectsTable(table);
  return table;
}

Operation StatementWriter::AppendRejects(const TableDefinition& table, std::span<const load::Reject> rejects) {
  const ScratchPool::Loan dir(tools_.services.spool_folders);
  tools_.notices.push_back(fmt::format("{} bad row{} set aside in \"{}\"", rejects.size(),
                                       rejects.size() > 1 ? "s are" : " is", catalog::DisplayName(table.name)));
  return Append(table, "LOAD", WriteRejects(rejects, Target(transaction_, table), loader_, dir.path(), cancel_));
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
    if (name == "suspend_after") {
      warehouse.set_suspend_after_us(ParseDuration(value.value_or(""), 1s).count());
      continue;
    }
    if (name != "size" && name != "min_size" && name != "max_size") {
      throw Error(sqlstate::kNotSupported,
                  "a warehouse has no option \"{}\", only SIZE, MIN_SIZE, MAX_SIZE and SUSPEND_AFTER", name);
    }
    const uint32_t workers = std::min<uint64_t>(ParseCount(name, value.value_or("")), UINT32_MAX);
    if (name == "size") warehouse.set_size(workers);
    if (name == "min_size") warehouse.set_min_size(workers);
    if (name == "max_size") warehouse.set_max_size(workers);
  }
  transaction_.Stage({operation});
  return 0;
}

uint64_t StatementWriter::Stage(const sql::Definition& statement) {
  if (const auto* publish = std::get_if<sql::PublishClone>(&statement.action)) {
    StagePublication(transaction_, tools_, *publish);
    return 0;
  }
  if (const auto* alter = std::get_if<sql::AlterColumns>(&statement.action))
    FoldMasksOverNulls(tools_, transaction_, *alter);
  DefinitionWriter(transaction_, tools_).Stage(statement);
  if (const auto* view = std::get_if<sql::CreateView>(&statement.action); view && view->is_materialized) {
    tools_.notices.emplace_back(
        "unlike in PostgreSQL, a materialized view is always current: it follows each change of its tables, without "
        "REFRESH; to set rows aside, use CREATE TABLE AS");
  }
  if (const auto* grants = std::get_if<sql::ChangeGrants>(&statement.action); grants && grants->revoke)
    tools_.notices.append_range(NoticesOfWiderGrants(transaction_, *grants));
  return 0;
}

std::optional<TableDefinition> StatementWriter::Find(const catalog::TableName& name) const {
  const auto table = transaction_.Find(name);
  return table ? std::optional(table->definition()) : std::nullopt;
}

TableDefinition StatementWriter::Require(const catalog::TableName& name, std::string_view label) const {
  TableDefinition table = transaction_.Require(name);
  // The statement's query would find the system table.
  for (const catalog::TableName& earlier : transaction_.Candidates(name)) {
    if (catalog::KeyOf(earlier) == catalog::KeyOf(table.name)) break;
    if (earlier.schema == sql::kSystemSchema &&
        std::ranges::contains(tools_.new_context().system_tables(), Lowercase(name.name), &sql::SystemTable::name)) {
      throw Error(sqlstate::kNotAllowed, "by search_path, \"{}\" is a system table, which cannot be changed",
                  name.name);
    }
  }
  transaction_.rights().RequireToWrite(label, table);
  return table;
}

uint64_t StatementWriter::Hold(const TableDefinition& table, const sql::Query& values) {
  const std::vector<sql::RowBuffer>& held = transaction_.held_rows();
  sql::RowBuffer& buffer = transaction_.BufferFor(table);
  const uint64_t count = [&] {
    const auto room = loader_.AwaitRoomForArrays(table.columns, cancel_);
    return buffer.Append(*tools_.services.engine.Execute(values, tools_.parameters, tools_.new_context()));
  }();
  size_t bytes = 0;
  for (const sql::RowBuffer& rows : held) bytes += rows.bytes();
  // The writer refuses a broken constraint, and this is the statement that must hear of it.
  if (buffer.breaks_constraint() || bytes > kMaxHeldBytes || held.size() > kMaxHeldTables) {
    StageHeldRows(transaction_, loader_, cancel_);
  }
  return count;
}

void StageTemporarySchema(Transaction& transaction, const catalog::TableName& table) {
  const std::string name = transaction.Candidates(table).front().schema;
  // Under that very name, all sessions would share it.
  if (name == catalog::kTemporarySchema) throw Error(sqlstate::kInternal, "the session has no temporary schema");
  if (transaction.HasSchema(name)) return;
  TableDefinition schema{.name = catalog::NameOfSchema(name), .kind = catalog::pb::SCHEMA};
  // Or it would count as a table for a week after its session.
  schema.options.set_retention_us(0);
  transaction.Stage({Create(schema)});
}

void StageHeldRows(Transaction& transaction, load::Loader& loader, const Cancellation& cancel) {
  while (!transaction.held_rows().empty()) {
    const sql::RowBuffer& rows = transaction.held_rows().front();
    const auto files = loader.WriteRows(rows.Read(), Target(transaction, rows.table()), cancel);
    transaction.StageFirstHeld(Append(rows.table(), "INSERT", files));
  }
}

void StageCommitActions(Transaction& transaction) {
  // One that the transaction has not touched is empty already.
  std::set<catalog::NameKey> touched;
  for (const Operation& operation : transaction.operations()) {
    if (!catalog::IsTemporary(operation.table().schema())) continue;
    const std::string& name = operation.has_rename() ? operation.rename().name() : operation.table().name();
    touched.insert(catalog::KeyOf({operation.table().schema(), name}));
  }
  for (const auto& [schema, name] : touched) {
    using Options = catalog::pb::TableOptions;
    const auto table = transaction.Find({schema, name});
    const auto action = table ? table->definition().options.on_commit() : Options::PRESERVE_ROWS;
    if (action == Options::DROP) StageDrop(transaction, table->definition(), /*cascade=*/true);
    if (action == Options::DELETE_ROWS) transaction.Stage({Truncate(table->definition())});
  }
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
