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
#include "coordinator/write/row_change.h"
#include "coordinator/write/table_options.h"
#include "sql/engine/row_balance.h"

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
    ambiguous_by_ = ColumnThatToldRowsApart(base, takes_columns ? clone_ : table_);
    if (takes_columns) StageColumns();
    StageObjects();
    StageRows(steps);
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
    const catalog::Catalog newest = tools_.services.meta.CopyCatalog();
    const catalog::TableHistory* history = newest.state().tables.Find(clone_.id);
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

  // Rows that differed only in a dropped column are now equal. If both sides have taken one of those, nothing shows
  // whether it was the same. This gives such a column, if the table has had more than loads since the clone was made.
  std::optional<std::string> ColumnThatToldRowsApart(const TableDefinition& base, const TableDefinition& result) const {
    const TablePtr table = transaction_.Find(table_.name);
    if (table->files().committed && table->files().rows_revised <= origin().version()) return std::nullopt;
    for (const Column& column : base.columns) {
      if (!FindColumn(result, column.id())) return column.name();
    }
    return std::nullopt;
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

  void StageObjects() {
    const auto of_clone = transaction_.committed().ObjectsOf(clone_);
    if (!of_clone) return;
    const auto of_table = transaction_.committed().ObjectsOf(table_);
    const catalog::ObjectRecord base = of_table ? of_table->At(origin().version()) : catalog::ObjectRecord();
    Operation operation = NewOperation(table_, kLabel);
    catalog::pb::ObjectChange& objects = *operation.mutable_append()->mutable_objects();
    objects.set_untaken_since(origin().version());
    for (const catalog::ObjectRecord::Entry& entry : base.WayTo(*of_clone)) {
      if (!entry.is_had()) continue;
      for (const uint64_t part : {entry.name[0], entry.name[1], entry.tag}) objects.add_taken(part);
      objects.add_digests(entry.digest);
    }
    if (!objects.taken().empty()) transaction_.Stage({operation});
  }

  void StageRows(const std::vector<std::pair<TablePtr, TablePtr>>& steps) {
    const TablePtr before = transaction_.Find(table_.name);
    sql::RowBalance balance(*before);
    for (const auto& [earlier, later] : steps) balance.Add(*earlier, *later);
    if (balance.has_removals()) {
      // No commit names these files, so they are given up with the transaction.
      balance.Condense(Insertion(tools_, transaction_, balance.Condensation(), {}).Write(balance.condensed()));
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
                  "both \"{}\" and its clone \"{}\" have changed or deleted {} of the same rows, such as the one that "
                  "had {}; nothing was published",
                  table_.name.name, clone_.name.name, missing,
                  balance.DescribeRemoved(tools_.services.engine, tools_.new_context()));
    }
    // This is no append, since the rows keep their earlier _loaded_version.
    transaction_.Stage({RewriteOperation(table_, kLabel, {}, files)});
  }

  void StageRemoval(const sql::RowBalance& balance, uint64_t table_rows) {
    auto removal = balance.Removal(tools_.services.engine, tools_.new_context());
    if (!removal) return;
    if (ambiguous_by_) {
      throw Error(
          sqlstate::kWriteConflict,
          "both \"{}\" and its clone \"{}\" have changed or deleted rows, and without the dropped column \"{}\" "
          "nothing shows whether they are the same; nothing was published",
          table_.name.name, clone_.name.name, *ambiguous_by_);
    }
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
  std::optional<std::string> ambiguous_by_;
};

}  // namespace

void StagePublication(Transaction& transaction, const WriteTools& tools, const sql::PublishClone& statement) {
  Publication(transaction, tools, statement).Stage();
}

}  // namespace varve::coordinator
