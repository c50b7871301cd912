#include "coordinator/write/definition_writer.h"

#include <algorithm>

#include "base/overloaded.h"
#include "base/text.h"
#include "catalog/access/policies.h"
#include "catalog/names.h"
#include "catalog/state/state.h"
#include "catalog/tables/checks.h"
#include "catalog/tables/functions.h"
#include "catalog/tables/sort_order.h"
#include "catalog/tables/view_ties.h"
#include "coordinator/settings/setting_defaults.h"
#include "coordinator/transaction/operations.h"
#include "coordinator/write/access_changes.h"
#include "coordinator/write/checks.h"
#include "coordinator/write/column_changes.h"
#include "coordinator/write/derived_changes.h"
#include "coordinator/write/key_changes.h"
#include "coordinator/write/policy_changes.h"
#include "coordinator/write/removals.h"
#include "coordinator/write/table_options.h"
#include "coordinator/write/writes.h"
#include "sql/engine/clock_defaults.h"
#include "sql/engine/constant_defaults.h"
#include "sql/setting_names.h"
#include "sql/syntax/quoted_name.h"

namespace varve::coordinator {
namespace {

bool LacksColumn(const std::function<void()>& bind) try {
  bind();
  return false;
} catch (const Error& error) {
  if (!error.code().starts_with("42") && error.code() != sqlstate::kUndefinedSchema) throw;
  return error.code() == sqlstate::kUndefinedColumn;
}

bool HaveSameTypes(const catalog::pb::Function& a, const catalog::pb::Function& b) {
  return std::ranges::equal(a.parameters(), b.parameters(), {}, &catalog::pb::Column::type, &catalog::pb::Column::type);
}

}  // namespace

using catalog::TableDefinition;
using catalog::TableName;
using catalog::pb::Operation;

DefinitionWriter::DefinitionWriter(Transaction& transaction, const WriteTools& tools)
    : transaction_(transaction), tools_(tools), engine_(tools.services.engine), context_(tools.new_context) {}

void DefinitionWriter::Stage(const sql::Definition& statement) {
  std::visit(
      Overloaded{[](const sql::PublishClone&) { VARVE_CHECK(false); }, [&](const auto& action) { Stage(action); }},
      statement.action);
}

void DefinitionWriter::Stage(const sql::AlterColumns& statement) {
  if (statement.if_exists && !transaction_.Find(statement.table)) return;
  std::vector<sql::ColumnChange> changes;
  sql::ClockDefaults defaults(engine_, context_);
  const auto settle = [&](catalog::pb::Column& column) { sql::SettleDefault(engine_, context_, column); };
  for (const sql::ColumnChange& change : statement.changes) {
    if (change.verb != sql::ColumnChange::Verb::kDropKey) {
      changes.push_back(change);
      if (change.verb != sql::ColumnChange::Verb::kAdd) continue;
      settle(changes.back().to);
      defaults.Evaluate(changes.back().to);
    } else if (!StageKeyRemoval(transaction_, transaction_.Require(statement.table), change.name) && !change.optional) {
      throw Error(sqlstate::kUndefinedObject, "constraint \"{}\" does not exist", change.name);
    }
  }
  if (!changes.empty()) {
    const TableDefinition table = transaction_.Require(statement.table);
    std::vector<catalog::pb::Column> columns = ChangedColumns(table, changes);
    std::ranges::for_each(columns, settle);
    // Each DROP has its own CASCADE or RESTRICT, so the columns go in steps where those differ.
    std::vector<catalog::pb::Column> left = table.columns;
    const sql::ColumnChange* last = nullptr;
    const auto drops = DropsOfColumns(table, changes);
    for (const auto& [id, drop] : drops) {
      if (last && (last->cascade != drop.cascade || last->restricts != drop.restricts)) StageColumns(table, left, last);
      DropPoliciesOn(transaction_, table.name, id, drop.cascade);
      std::erase_if(left, [&](const catalog::pb::Column& column) { return column.id() == id; });
      last = &drop;
    }
    StageColumns(table, columns, last);
    StageWidenedSummaries(transaction_, table.name);
  }
  for (const sql::DeclaredKey& key : statement.new_keys) StageNewKey(tools_, transaction_, statement.table, key);
}

void DefinitionWriter::StageColumns(const TableDefinition& table, const std::vector<catalog::pb::Column>& columns,
                                    const sql::ColumnChange* drop) {
  const bool reaches_views = drop && (drop->cascade || drop->restricts) && drop->dialect == sql::Dialect::kPostgres;
  const auto broken_before = reaches_views ? BrokenViewsOf(table.name) : std::set<catalog::NameKey>();
  const int broken_policies = reaches_views && drop->restricts ? CountBrokenPolicies(table.name) : 0;
  Operation operation = NewOperation(table, "ALTER TABLE");
  operation.mutable_set_columns()->mutable_columns()->Assign(columns.begin(), columns.end());
  transaction_.Stage({operation});
  if (!reaches_views) return;
  transaction_.NoteDependentsRead(table.id);
  if (drop->restricts && CountBrokenPolicies(table.name) > broken_policies)
    throw Error(sqlstate::kDependentObjects, "cannot drop a column that a policy's subquery needs");
  for (const catalog::NameKey& name : BrokenViewsOf(table.name)) {
    const auto view = broken_before.contains(name) ? nullptr : transaction_.Find({name.first, name.second});
    if (view && drop->restricts)
      throw Error(sqlstate::kDependentObjects, "cannot drop a column that view \"{}\" needs", name.second);
    if (view) StageDrop(transaction_, view->definition(), /*cascade=*/true);
  }
}

std::set<catalog::NameKey> DefinitionWriter::BrokenViewsOf(const TableName& table) {
  std::set<catalog::NameKey> broken;
  for (const TableDefinition& view : transaction_.snapshot()->ListObjects(transaction_.snapshot()->now())) {
    const auto is_table = [&](const auto& source) {
      return catalog::KeyOf({source.schema(), source.name()}) == KeyOf(table);
    };
    if (std::ranges::none_of(view.options.sources(), is_table)) continue;
    const std::string text = fmt::format("CREATE VIEW trial AS FROM {}.{}", sql::QuotedName(view.name.schema),
                                         sql::QuotedName(view.name.name));
    const auto bind = [&] {
      engine_.DefineView(std::get<sql::CreateView>(std::get<sql::Definition>(sql::Parse(text).at(0).body).action),
                         context_());
    };
    if (LacksColumn(bind)) broken.insert(KeyOf(view.name));
  }
  return broken;
}

int DefinitionWriter::CountBrokenPolicies(const TableName& table) {
  const auto is_table = [&](const auto* tie) { return catalog::KeyOf({tie->schema(), tie->name()}) == KeyOf(table); };
  int broken = 0;
  for (const TableDefinition& other : transaction_.snapshot()->ListTables(transaction_.snapshot()->now())) {
    if (std::ranges::none_of(catalog::TiesOf(other), is_table)) continue;
    for (const catalog::pb::Policy& policy : other.options.row_security().policies())
      broken += LacksColumn([&] { engine_.BindPolicy(policy, other, context_()); });
  }
  return broken;
}

void DefinitionWriter::Stage(const sql::ChangePolicy& statement) {
  if (statement.if_exists && !transaction_.Find(statement.table)) return;
  const TableDefinition table = transaction_.Require(statement.table);
  transaction_.rights().Require(catalog::pb::ADMIN, table);
  sql::ChangePolicy defined = statement;
  for (auto* condition : catalog::ConditionsOf(defined.policy)) engine_.DefineCondition(*condition, table, context_());
  std::ranges::replace(defined.roles, "", context_().client.user());
  if (defined.is_for_login) defined.roles.push_back(context_().client.login());
  StagePolicyChange(transaction_, table, defined);
}

void DefinitionWriter::Stage(const sql::DropIndex& statement) { StageIndexRemoval(transaction_, statement); }

void DefinitionWriter::Stage(const sql::DeclareDerived& statement) {
  if (!statement.query) return StageDeclarationRemoval(transaction_, statement);
  StageDeclaration(transaction_, statement, engine_.NeedsOf(*statement.query, {}, context_()));
}

void DefinitionWriter::Stage(const sql::Analyze& statement) {
  for (const TableName& table : statement.tables) {
    if (!transaction_.Find(table)) transaction_.Require(table);
  }
}

void DefinitionWriter::Stage(const sql::Rename& statement) {
  const auto found = transaction_.Find(statement.from);
  if (statement.if_exists && !found) return;
  // As in PostgreSQL, ALTER TABLE also renames a view.
  const bool is_view = found && found->definition().kind == catalog::pb::VIEW;
  const TableDefinition object = transaction_.Require(statement.from, is_view ? catalog::pb::VIEW : statement.kind);
  Operation operation = NewOperation(object, "RENAME");
  const bool moves = !statement.to.schema.empty();
  if (moves && catalog::IsTemporary(object.name.schema)) {
    throw Error(sqlstate::kNotSupported, "a temporary table cannot move to another schema");
  }
  if (moves) StageFreeNames(transaction_, object, statement.to.schema, "RENAME");
  operation.mutable_rename()->set_schema(moves ? statement.to.schema : object.name.schema);
  operation.mutable_rename()->set_name(moves ? object.name.name : statement.to.name);
  transaction_.Stage({operation});
}

// The table becomes what AT shows under its name, or else what it was itself under an earlier name.
void DefinitionWriter::Stage(const sql::RestoreTable& statement) {
  const TableDefinition table = transaction_.Require(statement.table);
  const catalog::Version version = Evaluate(statement.to);
  auto source = transaction_.committed().FindTable(table.name, version);
  if (!source && table.id != 0) source = transaction_.committed().FindTableById(table.id, version);
  if (!source)
    throw Error(sqlstate::kUndefinedTable, "table \"{}\" did not exist at version {}", table.name.name, version);
  Operation operation = NewOperation(table, "RESTORE");
  operation.mutable_restore()->set_source_id(source->definition().id);
  operation.mutable_restore()->set_version(version);
  operation.set_passed_checks(catalog::DigestOfChecks(table));
  transaction_.Stage({operation});
  CheckAllRows(tools_, transaction_, table.name);
  StageFreeNames(transaction_, transaction_.Require(table.name), table.name.schema, "RESTORE");
  const bool is_own = source->definition().id == table.id;
  KeepPolicies(transaction_, table.name, &table,
               is_own ? table.options.row_security() : TodaysSecurity(transaction_, source->definition()),
               &source->definition());
}

void DefinitionWriter::Stage(const sql::CloneTable& statement) {
  if (catalog::IsTemporary(statement.table.schema)) StageTemporarySchema(transaction_, statement.table);
  const TableName name = transaction_.NewName(statement.table);
  const auto existing = transaction_.Find(name);
  if (existing && statement.if_not_exists) return;
  const Operation::Clone clone = CloneSource(statement);
  const catalog::pb::RowSecurity of_source =
      statement.at
          ? TodaysSecurity(transaction_,
                           transaction_.committed().FindTableById(clone.source().id(), clone.version())->definition())
          : transaction_.Require(statement.source).options.row_security();
  std::vector<Operation> operations;
  if (existing && statement.or_replace) {
    const TableDefinition replaced = transaction_.Require(name);
    transaction_.rights().Require(catalog::pb::ADMIN, replaced);
    operations.push_back(Drop(replaced));
  }
  *operations.emplace_back(NewOperation({.name = name}, "CLONE")).mutable_clone() = clone;
  operations.back().set_keeps_grants(existing != nullptr);
  // A temporary table's retention of 0 is no choice of its user, and belongs to temporary tables alone.
  if (catalog::IsTemporary(name.schema) != catalog::IsTemporary(clone.source().schema())) {
    Operation::SetOptions& set = *operations.emplace_back(NewOperation({.name = name}, "CLONE")).mutable_set_options();
    set.set_retention(true);
    if (catalog::IsTemporary(name.schema)) set.mutable_options()->set_retention_us(0);
  }
  transaction_.Stage(std::move(operations));
  if (existing) KeepOptions(existing->definition(), transaction_.Require(name));
  KeepPolicies(transaction_, name, existing ? &existing->definition() : nullptr, of_source);
}

// What the replaced table had set outlasts what the clone's source had, but for an order in which its files come.
void DefinitionWriter::KeepOptions(const TableDefinition& replaced, const TableDefinition& clone) {
  sql::OptionList kept = OptionsToKeep(replaced, clone.columns);
  std::erase_if(kept, [&](const auto& option) {
    return option.first == "cluster_by" && (option.second == "" || catalog::HasDeclaredOrder(clone.options));
  });
  if (kept.empty()) return;
  Operation operation = NewOperation(clone, "CLONE");
  *operation.mutable_set_options() = ParseTableOptions(kept, clone.columns);
  transaction_.Stage({operation});
}

Operation::Clone DefinitionWriter::CloneSource(const sql::CloneTable& statement) {
  Operation::Clone clone;
  clone.set_notes_base(true);
  if (!statement.at) {
    const TableDefinition source = transaction_.Require(statement.source);
    transaction_.NoteReads({source.id});
    transaction_.NotePoliciesCopied(source.id);
    *clone.mutable_source() = RefOf(source);
    if (transaction_.Find(source.name)->last_change()) clone.set_version(transaction_.version());
    return clone;
  }
  clone.set_version(Evaluate(*statement.at));
  for (const TableName& name : transaction_.Candidates(statement.source)) {
    if (const auto source = transaction_.committed().FindTable(name, clone.version())) {
      *clone.mutable_source() = RefOf(source->definition());
      return clone;
    }
  }
  throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist at version {}", statement.source.name,
              clone.version());
}

void DefinitionWriter::Stage(const sql::UndropTable& statement) {
  std::vector<catalog::TableId> undropped;
  for (const Operation& staged : transaction_.operations()) {
    if (staged.clone().undrop()) undropped.push_back(staged.clone().source().id());
    if (undropped.empty() || !staged.has_drop_table() || staged.table().id() != 0) continue;
    throw Error(sqlstate::kNotSupported,
                "this transaction may have dropped a table that it undropped; commit it first");
  }
  std::exception_ptr expired;
  for (const TableName& name : transaction_.Candidates(statement.table)) {
    if (statement.table.schema.empty() && catalog::IsTemporary(name.schema)) continue;
    const auto live = transaction_.committed().FindTable(name, transaction_.version());
    if (live && !std::ranges::contains(transaction_.snapshot()->ListObjects(transaction_.snapshot()->now()),
                                       live->definition().id, &TableDefinition::id)) {
      throw Error(sqlstate::kNotSupported, "\"{}\" was dropped by this transaction; ROLLBACK brings it back",
                  name.name);
    }
    std::shared_ptr<const catalog::Table> dropped;
    try {
      dropped = transaction_.committed().FindDropped(name, transaction_.version(), undropped);
    } catch (const Error& error) {
      if (error.code() != sqlstate::kVersionExpired) throw;
      expired = std::current_exception();
    }
    if (!dropped) continue;
    const TableName& last = dropped->definition().name;
    Operation operation = NewOperation({.name = catalog::KeyOf(last) == catalog::KeyOf(name) ? last : name}, "UNDROP");
    *operation.mutable_clone()->mutable_source() = RefOf(dropped->definition());
    operation.mutable_clone()->set_version(dropped->last_change().value_or(0));
    operation.mutable_clone()->set_undrop(true);
    transaction_.Stage({operation});
    StageFreeNames(transaction_, transaction_.Require(name), name.schema, "UNDROP");
    return KeepPolicies(transaction_, name, nullptr, TodaysSecurity(transaction_, dropped->definition()));
  }
  if (expired) std::rethrow_exception(expired);
  throw Error(sqlstate::kUndefinedTable, "there is no dropped table \"{}\"", statement.table.name);
}

void DefinitionWriter::Stage(const sql::CreateTag& statement) {
  transaction_.rights().RequireAdmin("create or drop tags");
  if (statement.if_not_exists && transaction_.snapshot()->tags()->Find(statement.name)) return;
  const auto is_of_tag = [](const Operation& staged) { return staged.has_create_tag() || staged.has_drop_tag(); };
  if (!statement.at && !std::ranges::all_of(transaction_.operations(), is_of_tag)) {
    throw Error(sqlstate::kActiveTransaction,
                "a tag names a committed version, and this transaction has written; commit first, or say AS OF");
  }
  const catalog::Version version = statement.at ? Evaluate(*statement.at) : transaction_.version();
  const catalog::Catalog newest = tools_.services.meta.CopyCatalog();
  if (version > newest.version()) {
    throw Error(sqlstate::kInvalidParameter, "version {} does not exist yet; the current version is {}", version,
                transaction_.version());
  }
  Operation operation;
  operation.set_label("CREATE TAG");
  Operation::CreateTag& create = *operation.mutable_create_tag();
  create.mutable_tag()->set_name(statement.name);
  create.mutable_tag()->set_version(version);
  if (statement.retain) create.mutable_tag()->set_retain_us(statement.retain->count());
  for (const catalog::Tables::Naming& naming : newest.state().tables.Namings()) {
    if (version < naming.from || version >= naming.to || catalog::IsTemporary(naming.name.first)) continue;
    // This throws 72000 with the table's name if the version is no longer whole.
    if (const auto table = transaction_.committed().FindTable({naming.name.first, naming.name.second}, version))
      create.add_table_ids(table->definition().id);
  }
  transaction_.Stage({operation});
}

void DefinitionWriter::Stage(const sql::DropTag& statement) {
  transaction_.rights().RequireAdmin("create or drop tags");
  if (statement.if_exists && !transaction_.snapshot()->tags()->Find(statement.name)) return;
  Operation operation;
  operation.set_label("DROP TAG");
  operation.set_drop_tag(statement.name);
  transaction_.Stage({operation});
}

void DefinitionWriter::Stage(const sql::CreateView& statement) {
  if (catalog::IsTemporary(statement.name.schema)) StageTemporarySchema(transaction_, statement.name);
  const TableName name = transaction_.NewName(statement.name);
  const auto existing = transaction_.Find(name);
  if (existing && statement.if_not_exists) return;
  // Before the query is bound, so that a view cannot come to read itself.
  if (existing && statement.or_replace) transaction_.Stage({Drop(transaction_.Require(name, catalog::pb::VIEW))});
  sql::CreateView decided = statement;
  if (!decided.security_invoker) decided.security_invoker = context_().Setting(sql::kSecurityInvokerSetting) != "off";
  sql::ViewText view = engine_.DefineView(decided, context_());
  if (decided.security_invoker == false) {
    view.options.mutable_lender()->set_name(transaction_.user().name);
    view.options.mutable_lender()->set_id(transaction_.user().id);
  }
  // No other session could read it, so it is temporary too, as in PostgreSQL.
  if (!catalog::IsTemporary(name.schema) &&
      std::ranges::any_of(view.options.sources(), catalog::IsTemporary, &catalog::pb::TableRef::schema)) {
    if (!statement.name.schema.empty() || existing) {
      throw Error("42P16", "the lasting view \"{}\" cannot read a temporary table", catalog::DisplayName(name));
    }
    sql::CreateView temporary = statement;
    temporary.name.schema = catalog::kTemporarySchema;
    return Stage(temporary);
  }
  if (catalog::IsTemporary(name.schema)) view.options.set_retention_us(0);
  view.options.set_is_materialized(statement.is_materialized && !catalog::IsTemporary(name.schema));
  Operation create = Create({.name = name,
                             .columns = std::move(view.columns),
                             .options = std::move(view.options),
                             .kind = catalog::pb::VIEW,
                             .view_query = std::move(view.query)});
  create.set_keeps_grants(existing != nullptr);
  transaction_.Stage({create});
}

void DefinitionWriter::Stage(const sql::DropView& statement) {
  if (statement.if_exists && !ExistsAsWritten(transaction_, statement.name, statement.dialect)) return;
  const TableDefinition view = transaction_.Require(statement.name, catalog::pb::VIEW);
  if (!statement.cascade && statement.dialect == sql::Dialect::kPostgres)
    RequireUnread(transaction_, view, /*only_tied_views=*/!statement.restricts);
  StageDrop(transaction_, view, statement.cascade);
}

void DefinitionWriter::Stage(const sql::CreateFunction& statement) {
  const TableName name = transaction_.NewName(catalog::StoredNameOfFunction(statement.name));
  const bool exists = transaction_.Find(name) != nullptr;
  if (exists) {
    const TableDefinition old = transaction_.Require(name, catalog::pb::FUNCTION);
    if (!HaveSameTypes(old.options.function(), statement.function)) {
      throw Error(sqlstate::kNotSupported,
                  "{} has other parameters, and a name can have only one function; drop it first",
                  catalog::DisplayName(name));
    }
    if (!statement.or_replace) throw Error("42723", "function {} already exists", catalog::DisplayName(name));
    if (old.columns.at(0).type() != statement.result.type())
      throw Error("42P13", "the result of {} cannot change its type; drop it first", catalog::DisplayName(name));
    transaction_.Stage({Drop(old)});  // So its body cannot come to call itself.
  }
  sql::ViewText text = engine_.DefineFunction(statement, context_());
  Operation create = Create({.name = name,
                             .columns = std::move(text.columns),
                             .options = std::move(text.options),
                             .kind = catalog::pb::FUNCTION,
                             .view_query = std::move(text.query)});
  create.set_keeps_grants(exists);
  transaction_.Stage({create});
}

void DefinitionWriter::Stage(const sql::DropFunction& statement) {
  const auto found = transaction_.Find(catalog::StoredNameOfFunction(statement.name));
  if (!found || found->definition().kind != catalog::pb::FUNCTION ||
      (statement.function && !HaveSameTypes(found->definition().options.function(), *statement.function))) {
    if (statement.if_exists) return;
    throw Error(sqlstate::kUndefinedFunction, "function {} does not exist{}", statement.name.name,
                found ? " with these parameters" : "");
  }
  if (!statement.cascade) RequireUnread(transaction_, found->definition(), /*only_tied_views=*/false);
  StageDrop(transaction_, found->definition(), statement.cascade);
}

void DefinitionWriter::Stage(const sql::CreateSchema& statement) {
  if (statement.if_not_exists && transaction_.HasSchema(statement.name)) return;
  transaction_.Stage({Create({.name = catalog::NameOfSchema(statement.name), .kind = catalog::pb::SCHEMA})});
}

void DefinitionWriter::Stage(const sql::DropSchema& statement) {
  const std::string key = Lowercase(statement.name);
  if (key == catalog::kDefaultSchema) throw Error(sqlstate::kNotAllowed, "the schema public cannot be dropped");
  const auto schema = transaction_.Find(catalog::NameOfSchema(statement.name));
  if (statement.if_exists && !ExistsAsWritten(transaction_, catalog::NameOfSchema(statement.name), statement.dialect))
    return;
  if (!schema) throw Error(sqlstate::kUndefinedSchema, "schema \"{}\" does not exist", statement.name);
  StageDrop(transaction_, schema->definition(), statement.cascade, statement.dialect == sql::Dialect::kPostgres);
}

void DefinitionWriter::Stage(const sql::ChangeUser& statement) {
  sql::ChangeUser checked = statement;
  if (checked.change.has_setting()) CheckDefault(engine_, *checked.change.mutable_setting());
  if (checked.valid_until) {
    const Timestamp end = engine_.ParseTimestamp(*checked.valid_until, context_().settings);
    // The catalog's 0 stands for no end, so the start of 1970 becomes the moment before it.
    const int64_t micros = end.time_since_epoch().count();
    checked.change.set_valid_until(end == Timestamp::max() ? 0 : micros == 0 ? -1 : micros);
  }
  StageAccessChange(transaction_, checked);
}

void DefinitionWriter::Stage(const sql::ChangeGrants& statement) { StageAccessChange(transaction_, statement); }
void DefinitionWriter::Stage(const sql::ChangeRoles& statement) { StageAccessChange(transaction_, statement); }

void DefinitionWriter::Stage(const sql::SetComment& statement) {
  if (statement.kind == catalog::pb::SCHEMA && !transaction_.Find(statement.object)) {
    transaction_.NewName(statement.object);
    throw Error(sqlstate::kNotSupported, "the schema public cannot have a comment");
  }
  const auto found = transaction_.Find(statement.object);
  const TableDefinition object = transaction_.Require(
      statement.object, statement.kind.value_or(found ? found->definition().kind : catalog::pb::TABLE));
  Operation operation = NewOperation(object, "COMMENT");
  operation.mutable_set_comment()->set_text(statement.text);
  if (!statement.kind) operation.mutable_set_comment()->set_column_id(IdOfColumn(object, statement.column));
  transaction_.Stage({operation});
}

catalog::Version DefinitionWriter::Evaluate(const sql::PastVersion& version) {
  return engine_.Evaluate(version, tools_.parameters, context_());
}

}  // namespace varve::coordinator
