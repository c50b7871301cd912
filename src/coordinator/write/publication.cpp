#include "coordinator/write/publication.h"

#include <algorithm>

#include "catalog/access/policies.h"
#include "catalog/state/state.h"
#include "catalog/tables/definition.h"
#include "coordinator/transaction/operations.h"
#include "coordinator/write/definition_writer.h"
#include "coordinator/write/derived_changes.h"
#include "coordinator/write/insertion.h"
#include "coordinator/write/masking.h"
#include "coordinator/write/policy_changes.h"
#include "coordinator/write/publication_objects.h"
#include "coordinator/write/row_change.h"
#include "coordinator/write/table_options.h"
#include "sql/assigned_columns.h"
#include "sql/engine/row_balance.h"
#include "sql/engine/row_conflicts.h"

namespace varve::coordinator {
namespace {

using catalog::TableDefinition;
using catalog::Version;
using catalog::pb::Column;
using catalog::pb::Operation;
using TablePtr = std::shared_ptr<const catalog::Table>;

constexpr const char* kLabel = "PUBLISH";
constexpr const char* kNotPublishable = "55000";
// A mask tells which rows a removal took, while a rewritten file must be compared whole. Compaction folds it later.
constexpr uint64_t kLeastRowsToMask = 1'000'000;

const Column* FindColumn(const TableDefinition& table, catalog::ColumnId id) {
  const auto column = std::ranges::find(table.columns, id, &Column::id);
  return column == table.columns.end() ? nullptr : &*column;
}

// A column that came and went counts, since files may have values under its ID.
bool HaveSameColumns(const TableDefinition& a, const TableDefinition& b) {
  return a.last_column_id == b.last_column_id && std::ranges::equal(a.columns, b.columns, catalog::SameColumn);
}

// ALTER TABLE never makes earlier files unreadable by the later columns, but RESTORE may.
void RequireReadableAs(const TableDefinition& earlier, const TableDefinition& later) {
  const auto is_readable = [&](const Column& column) {
    const Column* was = FindColumn(earlier, column.id());
    if (!was) return column.id() > earlier.last_column_id;
    return sql::IsWidening(was->type(), column.type()) && (was->keeps_places() || !column.keeps_places());
  };
  const Version epoch = earlier.id == later.id ? earlier.epoch : 0;  // A clone starts its own count.
  if (later.epoch == epoch && std::ranges::all_of(later.columns, is_readable)) return;
  throw Error(kNotPublishable, "RESTORE has given \"{}\" other columns since the clone was made; make a new clone",
              later.name.name);
}

[[noreturn]] void RefuseExpired(const TableDefinition& table, Version version) {
  throw Error(sqlstate::kVersionExpired,
              "version {} of \"{}\" has left retention, so the clone's changes are no longer known; make a new clone",
              version, table.name.name);
}

std::vector<Column> ColumnsOnlyIn(const TableDefinition& table, const TableDefinition& other) {
  std::vector<Column> columns = table.columns;
  std::erase_if(columns, [&](const Column& column) { return FindColumn(other, column.id()); });
  return columns;
}

// The history has a bound, so it may have forgotten the commit, or its statements.
sql::Revision CommittedRevision(const catalog::State& state, Version version, TablePtr before, TablePtr after) {
  sql::Revision revision{.before = std::move(before), .after = std::move(after)};
  const TableDefinition& table = revision.after->definition();
  const auto is_earlier = [&](const catalog::pb::HistoryRecord& row) { return row.version() < version; };
  for (const auto& row : state.history.items() | std::views::drop(state.history.CountLeading(is_earlier))) {
    if (row.version() != version) break;
    if (row.table_id() != table.id) continue;
    revision.removed_rows = row.rows_removed();
    revision.unassigned = sql::UnassignedColumns(row.statement(), table.columns);
    break;
  }
  return revision;
}

// The operations have the texts that the commit's history will have.
std::vector<catalog::ColumnId> UnassignedBy(const Transaction& transaction, const TableDefinition& table) {
  std::string statements;
  for (const Operation& operation : transaction.operations()) {
    if (operation.table().id() == table.id && !operation.statement().empty())
      statements += operation.statement() + "; ";
  }
  return sql::UnassignedColumns(statements, table.columns);
}

// This counts as a commit does. The operations tell only the rows that they add, and the row counts give the rest.
std::optional<uint64_t> RowsRemovedBy(const Transaction& transaction, const catalog::Table& before,
                                      const catalog::Table& after) {
  uint64_t rows = before.row_count();
  for (const Operation& operation : transaction.operations()) {
    if (operation.table().id() != before.definition().id) continue;
    if (operation.has_truncate() || operation.has_restore() || operation.rewrite().same_rows()) return std::nullopt;
    for (const catalog::pb::NewFile& file : catalog::NewFilesOf(operation)) rows += file.file().row_count();
    rows -= operation.rewrite().rows_carried();
  }
  return rows - after.row_count();
}

class Publication {
 public:
  Publication(Transaction& transaction, const WriteTools& tools, const sql::PublishClone& statement)
      : transaction_(transaction),
        tools_(tools),
        table_(transaction.Require(statement.table)),
        clone_(transaction.Require(statement.clone)) {}

  void Stage() {
    RequirePublishable();
    const std::vector<std::pair<TablePtr, TablePtr>> steps = StepsOfClone();
    const TableDefinition& base = steps.front().first->definition();
    RequireReadableAs(base, table_);
    RequireReadableAs(base, clone_);
    if (!HaveSameColumns(base, table_) && !HaveSameColumns(base, clone_)) {
      throw Error(sqlstate::kWriteConflict,
                  "the columns of both \"{}\" and its clone \"{}\" have changed; nothing was published",
                  table_.name.name, clone_.name.name);
    }
    const bool takes_columns = !HaveSameColumns(base, clone_);
    const std::vector<sql::Revision> of_clone = RevisionsOf(clone_, steps.front().first);
    const sql::RowConflicts conflicts(tools_.services.engine, tools_.new_context, steps.front().first,
                                      origin().version());
    RequireNoConflict(conflicts, steps.front().first, of_clone, takes_columns);
    StagePublishedObjects(transaction_, newest_.state(), table_, clone_, origin().version());
    if (takes_columns) StageColumns();
    StageRows(steps, conflicts, of_clone);
    if (takes_columns) StageNullability(/*not_null=*/true);
    Operation mark = NewOperation(clone_, kLabel);
    mark.mutable_mark_published();
    transaction_.Stage({mark});
    // A change that the clone gets meanwhile could never be published.
    transaction_.NoteReads({clone_.id});
  }

 private:
  const catalog::pb::TableOptions::CloneBase& origin() const { return clone_.options.clone_base(); }

  void RequirePublishable() const {
    transaction_.rights().RequireToWrite(kLabel, table_);
    transaction_.rights().Require(catalog::pb::ADMIN, clone_);
    if (table_.options.has_row_rule()) catalog::RefuseUnderPolicies("publish to", table_);
    if (table_.id == 0 || origin().table_id() != table_.id) {
      throw Error(kNotPublishable,
                  "\"{}\" is no clone of today's table \"{}\"; it must have been cloned straight from a committed "
                  "version, and neither may have been replaced or undropped since",
                  clone_.name.name, table_.name.name);
    }
    if (origin().is_published())
      throw Error(kNotPublishable, "\"{}\" has already been published; make a new clone", clone_.name.name);
    if (!transaction_.Find(clone_.name)->last_change()) {
      throw Error(sqlstate::kActiveTransaction, "this transaction has changed \"{}\"; commit before you publish it",
                  clone_.name.name);
    }
  }

  // It stays pinned until the transaction ends.
  TablePtr Past(const TableDefinition& table, Version version) const try {
    TablePtr past = transaction_.committed().FindTableById(table.id, version);
    VARVE_CHECK(past);
    if (past->definition().options.has_row_rule()) catalog::RefuseUnderPolicies("publish to", table);
    return past;
  } catch (const Error& error) {
    if (error.code() != sqlstate::kVersionExpired) throw;
    RefuseExpired(table, version);
  }

  // Gives the clone before and after each stretch between its compactions. The first begins with its source.
  std::vector<std::pair<TablePtr, TablePtr>> StepsOfClone() const {
    const catalog::TableHistory* history = newest_.state().tables.Find(clone_.id);
    if (!history) throw Error(sqlstate::kVersionExpired, "\"{}\" has left retention", clone_.name.name);
    const Version now = transaction_.version();
    TablePtr start = Past(table_, origin().version());
    // The copy must know every version since the first, which a tag does not keep.
    if (history->horizon() > history->created()) RefuseExpired(clone_, history->created());
    const std::vector<catalog::DatedDefinition> definitions = history->Definitions(history->created(), now);
    for (const auto& [earlier, later] : definitions | std::views::pairwise)
      RequireReadableAs(*earlier.definition, *later.definition);
    std::vector<std::pair<TablePtr, TablePtr>> steps;
    for (const Version version : history->VersionsIn(history->created(), now)) {
      if (history->CompactionAt(version))
        steps.emplace_back(std::exchange(start, Past(clone_, version)), Past(clone_, version - 1));
    }
    steps.emplace_back(start, Past(clone_, now));
    return steps;
  }

  // Gives them in their order, for the table or the clone, and with those of this transaction.
  std::vector<sql::Revision> RevisionsOf(const TableDefinition& side, const TablePtr& base) const {
    std::vector<sql::Revision> revisions;
    TablePtr last = Past(side, transaction_.version());
    if (const TablePtr staged = transaction_.Find(side.name); !staged->last_change()) {
      revisions.push_back({last, staged, RowsRemovedBy(transaction_, *last, *staged),
                           UnassignedBy(transaction_, staged->definition())});
    }
    const Version created = newest_.state().tables.Find(side.id)->created();
    while (last != base && last->files().rows_revised > origin().version()) {
      const Version version = last->files().rows_revised;
      last = version == created ? base : Past(side, version - 1);
      revisions.push_back(CommittedRevision(newest_.state(), version, last, Past(side, version)));
    }
    std::erase_if(revisions, [](const sql::Revision& revision) {
      const catalog::FileDiff diff = catalog::DiffFiles(revision.before.get(), revision.after.get());
      return diff.added.empty() && diff.removed.empty();
    });
    std::ranges::reverse(revisions);
    for (const sql::Revision& revision : revisions) {
      RequireReadableAs(base->definition(), revision.after->definition());
      RequireReadableAs(revision.before->definition(), revision.after->definition());
    }
    return revisions;
  }

  // This comes before any column goes or any row is netted, since either may hide what both sides have done.
  void RequireNoConflict(const sql::RowConflicts& conflicts, const TablePtr& base,
                         const std::vector<sql::Revision>& of_clone, bool takes_columns) {
    const TableDefinition& altered = takes_columns ? clone_ : table_;
    const TableDefinition& steady = takes_columns ? table_ : clone_;
    const std::vector<Column> dropped = ColumnsOnlyIn(base->definition(), altered);
    const bool may_conflict = !of_clone.empty() || (takes_columns && !dropped.empty());
    const std::vector<sql::Revision> of_table = may_conflict ? RevisionsOf(table_, base) : std::vector<sql::Revision>();
    const std::vector<sql::Revision>& of_steady = takes_columns ? of_table : of_clone;
    for (const sql::Revision& revision : of_steady) RequireReadableAs(revision.after->definition(), steady);
    if (const auto shared = conflicts.FindChangedByBoth(of_steady, takes_columns ? of_clone : of_table))
      RefuseSharedRows(*shared);
    const TablePtr rows = transaction_.Find(steady.name);
    if (const auto column = conflicts.FindWritten(*rows, of_steady, dropped)) {
      throw Error(
          sqlstate::kWriteConflict,
          "\"{}\" has dropped the column \"{}\", in which \"{}\" has written values since the clone was made; "
          "nothing was published. Change the columns of \"{}\" itself, and repeat any other changes on a new clone",
          altered.name.name, *column, steady.name.name, table_.name.name);
    }
    if (takes_columns && !dropped.empty()) transaction_.NoteReads({table_.id});
    const std::vector<Column> added = ColumnsOnlyIn(altered, base->definition());
    if (const int64_t count = added.empty() ? 0 : conflicts.CountNewRows(*rows); count > 0) {
      for (const Column& column : added) {
        tools_.notices.push_back(fmt::format(
            "the new column \"{}\" has its default in {} row{} that \"{}\" has gained since the clone was made",
            column.name(), count, count == 1 ? "" : "s", steady.name.name));
      }
    }
  }

  [[noreturn]] void RefuseSharedRows(const sql::RowConflicts::SharedRows& shared) const {
    throw Error(sqlstate::kWriteConflict,
                "both \"{}\" and its clone \"{}\" have changed or deleted {} of the same rows, such as the one that "
                "had {}; nothing was published. {}Repeat the changes on a new clone",
                table_.name.name, clone_.name.name, shared.count, shared.example,
                shared.may_be_carried ? "An update gave rows values that rows had before, so the other rows of their "
                                        "load and file count too. "
                                      : "");
  }

  // A column becomes NOT NULL only once the rows have followed.
  void StageColumns() {
    for (const Column& column : table_.columns) {
      if (!FindColumn(clone_, column.id())) DropPoliciesOn(transaction_, table_.name, column.id(), /*cascade=*/false);
    }
    Operation operation = NewOperation(table_, kLabel);
    for (const Column& wanted : clone_.columns) {
      const Column* was = FindColumn(table_, wanted.id());
      (*operation.mutable_set_columns()->add_columns() = wanted).set_not_null(was && was->not_null());
    }
    transaction_.Stage({operation});
    StageWidenedSummaries(transaction_, table_.name);
    StageNullability(/*not_null=*/false);
  }

  void StageNullability(bool not_null) {
    sql::AlterColumns alter{.table = table_.name};
    for (const TableDefinition now = transaction_.Require(table_.name); const Column& wanted : clone_.columns) {
      if (wanted.not_null() != not_null || FindColumn(now, wanted.id())->not_null() == not_null) continue;
      alter.changes.push_back({.verb = sql::ColumnChange::Verb::kSetNotNull, .name = wanted.name(), .to = wanted});
    }
    FoldMasksOverNulls(tools_, transaction_, alter);
    DefinitionWriter(transaction_, tools_).Stage(sql::Definition{.action = std::move(alter)});
  }

  // A row that the clone has changed may have cancelled out against another's new values. It is taken and written back
  // all the same, so that a racing commit, or a later publication, conflicts with it.
  void Condense(sql::RowBalance& balance, const sql::RowConflicts& conflicts,
                const std::vector<sql::Revision>& of_clone) {
    // No commit names these files, so they are given up with the transaction.
    const auto write = [&](const sql::Probe& rows) {
      return Insertion(tools_, transaction_, rows, {}).Write(balance.condensed());
    };
    NewFiles files = write(balance.Condensation());
    balance.Condense(files);
    const uint64_t net = balance.CountRemoved(tools_.services.engine, tools_.new_context());
    uint64_t gross = 0;
    for (const sql::Revision& revision : of_clone) gross += revision.removed_rows.value_or(net + 1);
    if (gross <= net) return;
    files.append_range(
        write(balance.RemovedAndAdded(conflicts.ChangedRows(of_clone, transaction_.Require(table_.name).columns))));
    balance.Condense(files);
  }

  void StageRows(const std::vector<std::pair<TablePtr, TablePtr>>& steps, const sql::RowConflicts& conflicts,
                 const std::vector<sql::Revision>& of_clone) {
    const TablePtr before = transaction_.Find(table_.name);
    sql::RowBalance balance(*before);
    for (const auto& [earlier, later] : steps) balance.Add(*earlier, *later);
    if (balance.has_removals()) {
      Condense(balance, conflicts, of_clone);
      StageRemoval(balance, before->row_count());
    }
    // What the removal has done is owed no more. If it took too many copies of a row, the others are owed back.
    balance.Add(*transaction_.Find(table_.name), *before);
    const NewFiles files = Insertion(tools_, transaction_, balance.Additions(), ClusterKeys(before->definition()))
                               .Write(balance.written());
    int64_t missing = -balance.net_rows();
    for (const catalog::pb::NewFile& file : files) missing += static_cast<int64_t>(file.file().row_count());
    if (missing != 0) {
      throw Error(sqlstate::kWriteConflict,
                  "\"{}\" lacks {} of the rows that its clone \"{}\" has changed or deleted; nothing was published. "
                  "Repeat the changes on a new clone",
                  table_.name.name, missing, clone_.name.name);
    }
    // This is no append, since the rows keep their earlier _loaded_version.
    transaction_.Stage({RewriteOperation(table_, kLabel, {}, files)});
  }

  void StageRemoval(const sql::RowBalance& balance, uint64_t table_rows) {
    auto removal = balance.Removal(tools_.services.engine, tools_.new_context());
    if (!removal) return;
    removal->verb = kLabel;
    WriteTools tools = tools_;
    tools.new_context = [&] {
      sql::StatementContext context = tools_.new_context();
      context.settings[sql::kDialectSetting] = NameOf(sql::Dialect::kDuckDb);
      if (std::string& masks = context.settings[kMasksSetting]; masks == "auto" && table_rows >= kLeastRowsToMask)
        masks = "always";
      context.net_changes = balance.files();
      return context;
    };
    RowChange(tools, nullptr).Stage(*removal, transaction_);
  }

  Transaction& transaction_;
  const WriteTools& tools_;
  const TableDefinition table_;  // Both are as the statement found them.
  const TableDefinition clone_;
  const catalog::Catalog newest_ = tools_.services.meta.CopyCatalog();
};

}  // namespace

void StagePublication(Transaction& transaction, const WriteTools& tools, const sql::PublishClone& statement) {
  Publication(transaction, tools, statement).Stage();
}

}  // namespace varve::coordinator
