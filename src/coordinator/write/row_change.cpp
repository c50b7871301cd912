#include "coordinator/write/row_change.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/crypto.h"
#include "catalog/access/policies.h"
#include "catalog/access/policy_use.h"
#include "catalog/stored_places.h"
#include "catalog/tables/checks.h"
#include "coordinator/write/checks.h"
#include "coordinator/write/masking.h"
#include "sql/engine/row_buffer.h"

namespace varve::coordinator {
namespace {

using catalog::LiveFile;
using Reach = sql::ChangeScan::Reach;

// Small files are rewritten together, up to these limits: each rewrite waits for the store.
constexpr int kMostInputs = 64;
constexpr uint64_t kMostJoinedRows = 100'000;

std::set<catalog::FileId> IdsOf(const std::vector<LiveFile>& files) {
  return std::ranges::to<std::set>(files | std::views::transform([](const LiveFile& live) { return live.file.id(); }));
}

bool SameLayout(const catalog::TableDefinition& a, const catalog::TableDefinition& b) {
  return a.id == b.id && a.columns_changed == b.columns_changed && catalog::HaveSameRule(a, b);
}

bool MovesRows(const catalog::TableDefinition& table, const sql::pb::ChangeShape& shape) {
  return std::ranges::any_of(shape.actions(), [&](const sql::pb::ChangeShape::Action& action) {
    return std::ranges::any_of(action.values(), [&](int value) {
      const size_t column = shape.columns(value);
      return column < table.columns.size() &&
             std::ranges::contains(table.options.cluster_by(), table.columns[column].id());
    });
  });
}

struct OthersAreAhead {};

}  // namespace

// One run of the statement's query, and the rewrites that follow from it.
struct RowChange::Pass {
  const sql::Change& statement;
  Transaction& transaction;
  const std::shared_ptr<const catalog::Table> table;
  const std::shared_ptr<sql::ChangeScan> scan = std::make_shared<sql::ChangeScan>(table);
  const FileNames::Ticket ticket;
  std::optional<Rewrites> rewrites;
  std::optional<Masking> masking;
  Piece* updated = nullptr;  // The masked files whose updated rows share files.
  // The rewrite that is being put together.
  exec::pb::WritePlan plan;
  Piece piece;
  uint64_t piece_rows = 0;
};

uint64_t RowChange::Stage(const sql::Change& statement, Transaction& transaction) {
  try {
    return StageOnce(statement, transaction);
  } catch (const OthersAreAhead&) {
    table_ = nullptr;
  }
  place_.AwaitTurn(*context_.cancel);
  rebase_();
  transaction.Require(statement.table);
  return StageOnce(statement, transaction);
}

uint64_t RowChange::StageOnce(const sql::Change& statement, Transaction& transaction) {
  transaction.snapshot()->ExpectRewrites();
  Pass pass{.statement = statement,
            .transaction = transaction,
            .table = transaction.Find(statement.table),
            .ticket = {tools_.services.file_names, transaction.upload()}};
  if (table_) ForgetIfLeaseClosed(transaction.upload());
  if (!CatchUp(pass)) StartOver(pass);
  pin_ = transaction.snapshot();
  table_ = pass.table;
  return StagePieces(pass);
}

void RowChange::ForgetIfLeaseClosed(meta::Upload& upload) {
  const auto is_lost = [lease = catalog::LeaseOf(upload.NewFileId())](const NewFiles& files) {
    return std::ranges::any_of(files, [&](const auto& file) { return catalog::LeaseOf(file.file().id()) != lease; });
  };
  std::erase_if(written_, [&](const auto& entry) { return is_lost(entry.second); });
  if (std::ranges::any_of(pieces_, is_lost, &Piece::outputs)) table_ = nullptr;
}

void RowChange::StartOver(Pass& pass) {
  const std::optional<Timestamp> now = context_.snapshot ? std::optional(context_.now) : std::nullopt;
  context_ = tools_.new_context();
  context_.now = now.value_or(context_.now);
  pieces_.clear();
  keys_ = sql::ChangeScan().keys;
  pass.scan->wants_keys = true;
  Apply(pass);
  reach_ = pass.scan->reach;
  reads_ = pass.scan->reads;
}

bool RowChange::CatchUp(Pass& pass) {
  if (!table_ || reach_ == Reach::kWholeResult || !SameLayout(table_->definition(), pass.table->definition())) {
    return false;
  }
  // Catching up keeps what the policies said at the first snapshot, which the other commit may have changed.
  if (const auto policies = context_.snapshot->policy_use();
      policies && (policies->has_asked_rights || policies->TablesRead().contains(table_->definition().id))) {
    return false;
  }
  const catalog::FileDiff diff = catalog::DiffFiles(table_.get(), pass.table.get());
  const std::set<catalog::FileId> gone = IdsOf(diff.removed);
  if (reach_ == Reach::kJoinedRows) {
    const auto is_gone = [&](const LiveFile& live) { return gone.contains(live.file.id()); };
    return std::ranges::none_of(pieces_,
                                [&](const Piece& piece) { return std::ranges::any_of(piece.inputs, is_gone); }) &&
           !JoinsAnyOf(pass, table_, diff.removed) && !JoinsAnyOf(pass, pass.table, diff.added);
  }

  std::set<catalog::FileId> unexamined = IdsOf(diff.added);
  std::erase_if(pieces_, [&](const Piece& piece) {
    const std::set<catalog::FileId> inputs = IdsOf(piece.inputs);
    if (std::ranges::none_of(inputs, [&](catalog::FileId file) { return gone.contains(file); })) return false;
    unexamined.insert_range(inputs);
    return true;
  });
  pass.scan->only_files = std::move(unexamined);
  Apply(pass);
  return true;
}

bool RowChange::JoinsAnyOf(const Pass& pass, std::shared_ptr<const catalog::Table> table,
                           const std::vector<LiveFile>& files) const {
  if (files.empty()) return false;
  const auto scan = std::make_shared<sql::ChangeScan>(std::move(table), IdsOf(files), /*only_joined_rows=*/true);
  return Run(pass, scan)->NextChunk() != nullptr;
}

std::unique_ptr<sql::Cursor> RowChange::Run(const Pass& pass, std::shared_ptr<sql::ChangeScan> scan) const {
  scan->keys = keys_;
  sql::StatementContext context = context_;
  context.change = std::move(scan);
  return tools_.services.engine.Execute(pass.statement.rows, tools_.parameters, std::move(context));
}

void RowChange::Apply(Pass& pass) {
  std::unique_ptr<sql::Cursor> rows = Run(pass, pass.scan);
  if (!pass.scan->key_columns.empty()) {
    keys_ = exec::ReadKeys(*std::exchange(rows, nullptr), pass.scan->key_columns);
    pass.scan->wants_keys = false;
    rows = Run(pass, pass.scan);
  }
  tables_read_ = rows->TablesRead();
  for (const LiveFile& live : std::views::values(pass.scan->deleted_unread)) {
    pieces_.push_back({.inputs = {live}, .affected_rows = live.file.row_count()});
  }

  const catalog::TableDefinition& table = pass.table->definition();
  pass.plan = RewritePlan(table, MovesRows(table, pass.scan->shape));
  *pass.plan.mutable_shape() = pass.scan->shape;
  pass.rewrites.emplace(*context_.exchange, RewritesAtOnce(tools_.services, tools_.warehouse));
  exec::ChangeReader reader(*rows, *pass.scan);
  while (std::optional<exec::FileChanges> changes = reader.Next()) Add(pass, *std::move(changes));
  Flush(pass);
  if (const std::optional<load::RowSource> inserted = reader.InsertedRows()) {
    const load::WriteTarget target{catalog::AsStored(table),
                                   [&upload = pass.transaction.upload()] { return upload.NewFileId(); }};
    Piece& piece = pieces_.emplace_back();
    piece.outputs = tools_.services.loader.WriteRows(*inserted, target, *context_.cancel);
    for (const catalog::pb::NewFile& file : piece.outputs) piece.affected_rows += file.file().row_count();
  }
  pass.rewrites->Finish();
  const NewFiles updated = pass.masking ? pass.masking->Finish() : NewFiles();
  if (pass.updated) pass.updated->outputs.append_range(updated);
}

void RowChange::Add(Pass& pass, exec::FileChanges changes) {
  const LiveFile& live = pass.scan->scanned.at(catalog::DataId(changes.input.file()));
  if (rebase_ && !place_.Claim(catalog::DataId(live.file))) throw OthersAreAhead();
  if (changes.deleted == (changes.covers_file() ? live.file.row_count() : changes.rows())) {
    pieces_.push_back({.inputs = {live}, .affected_rows = changes.deleted});
    return;
  }
  if (ShouldMask(*pass.table, changes, context_.settings.at(kMasksSetting)))
    return Mask(pass, live, std::move(changes));
  // A file stores _loaded_version for all its rows or for none, and uncommitted rows have none yet.
  const bool joins_others = changes.covers_file() && live.file.birth_version() != 0;
  const uint64_t rows = pass.piece_rows + changes.rows();
  if (!joins_others || rows > kMostJoinedRows || pass.plan.inputs_size() == kMostInputs) Flush(pass);
  pass.piece.inputs.push_back(live);
  pass.piece.affected_rows += changes.deleted + changes.updated;
  pass.piece_rows += changes.rows();
  *pass.plan.add_inputs() = std::move(changes.input);
  if (!joins_others) Flush(pass);
}

void RowChange::Mask(Pass& pass, const LiveFile& live, exec::FileChanges changes) {
  if (!pass.masking) {
    exec::pb::WritePlan plan = RewritePlan(pass.table->definition(), /*sorted=*/true);
    *plan.mutable_namer() = pass.ticket.namer();
    *plan.mutable_shape() = pass.scan->shape;
    pass.masking.emplace(tools_.services.loader, *pass.rewrites, pass.transaction.upload(), pass.table->definition(),
                         std::move(plan), *context_.cancel);
  }
  if (changes.updated != 0 && !pass.updated) pass.updated = &pieces_.emplace_back();
  Piece& piece = changes.updated != 0 ? *pass.updated : pieces_.emplace_back();
  piece.inputs.push_back(live);
  piece.affected_rows += changes.deleted + changes.updated;
  pass.masking->Add(std::move(changes), piece.outputs);
}

void RowChange::Flush(Pass& pass) {
  pass.piece_rows = 0;
  if (pass.plan.inputs().empty()) return;
  Piece& piece = pieces_.emplace_back(std::exchange(pass.piece, {}));
  const std::string digest = Sha256(pass.plan.SerializeAsString());
  if (const auto known = written_.find(digest); known != written_.end()) {
    piece.outputs = known->second;
  } else {
    *pass.plan.mutable_namer() = pass.ticket.namer();
    pass.rewrites->Start(pass.plan, [this, &piece, digest](NewFiles files) {
      piece.outputs = files;
      for (const catalog::pb::NewFile& file : files) {
        if (rebase_) place_.Claim(file.file().id());
      }
      written_[digest] = std::move(files);
    });
  }
  pass.plan.clear_namer();
  pass.plan.clear_inputs();
}

uint64_t RowChange::StagePieces(const Pass& pass) const {
  std::set<catalog::FileId> replaced;
  NewFiles added;
  uint64_t affected_rows = 0;
  uint64_t changed_rows = 0;
  for (const Piece& piece : pieces_) {
    replaced.merge(IdsOf(piece.inputs));
    added.append_range(piece.outputs);
    affected_rows += piece.affected_rows;
    if (!piece.inputs.empty()) changed_rows += piece.affected_rows;
  }
  // Listed anew, because a file that was removed and restored since an earlier pass has another added_version.
  std::vector<LiveFile> removed = pass.table->Prune(reads_);
  std::erase_if(removed, [&](const LiveFile& live) { return !replaced.contains(live.file.id()); });
  if (removed.size() != replaced.size()) throw Error(sqlstate::kInternal, "internal error: a changed file is not live");
  const catalog::TableDefinition& table = pass.table->definition();
  catalog::pb::Operation operation = RewriteOperation(table, pass.statement.verb, removed, added);
  uint64_t removed_rows = 0;
  for (const LiveFile& live : removed) removed_rows += live.file.row_count();
  operation.mutable_rewrite()->set_rows_carried(removed_rows - changed_rows);
  if (operation.label() == "DELETE") {
    operation.set_passed_checks(catalog::DigestOfChecks(table));  // It only carries rows that the table had.
  } else {
    CheckNewFiles(tools_, pass.transaction, table, operation);
  }
  pass.transaction.Stage({operation});
  NoteReadsOfWrite(pass.transaction, tables_read_, table.id, reads_);
  return affected_rows;
}

}  // namespace varve::coordinator
