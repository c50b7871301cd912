#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/access/rights.h"
#include "catalog/names.h"
#include "catalog/state/uncommitted.h"
#include "meta/client.h"
#include "sql/engine/row_buffer.h"

namespace varve::coordinator {

// How many of a transaction's staged changes are to temporary tables.
enum class TemporaryChanges { kNone, kSome, kAll };

// One pinned snapshot and the changes staged on top of it. Destroying it rolls them back.
class Transaction {
 public:
  // A condition that holds for every row of the table that some query could have used.
  using RowsRead = std::function<catalog::Predicate(catalog::TableId)>;

  // How much had been staged at some moment.
  struct Mark {
    int operations = 0;
    size_t buffers = 0;  // Of held rows, with those that have been staged since they were held.
  };

  // What the catalog remembers of a write that has a request_id.
  struct Receipt {
    std::string request_id;
    std::string digest;
    catalog::pb::RequestTrace trace;
    std::string later_milestones;
    std::optional<catalog::pb::RequestBatch> batch;
  };

  Transaction(meta::Client& meta, std::shared_ptr<catalog::Snapshot> base, catalog::Principal user = {});

  catalog::Version version() const { return base_->version(); }
  // With the staged changes.
  const std::shared_ptr<catalog::Snapshot>& snapshot() const { return view_; }
  const std::shared_ptr<catalog::Snapshot>& base() const { return base_; }
  catalog::Snapshot& committed() const { return *base_; }
  // For refusing early. The catalog checks each operation when it is staged, and again at the commit.
  catalog::Rights rights() const { return {base_->users(), user_}; }
  const auto& operations() const { return write_.operations(); }
  TemporaryChanges temporary_changes() const;
  // Those that existed before.
  std::set<catalog::TableId> TablesChanged() const;
  // Whether the lease of some staged files has been closed, so that it can never commit.
  bool HasLostFiles();
  // Whether any of the tables has files that only this transaction keeps.
  bool HasNewFilesIn(const std::vector<catalog::TableId>& tables) const;

  // Where the names that have no schema are looked up, for the statement that is being staged.
  void set_search_path(std::vector<std::string> schemas) { search_path_ = std::move(schemas); }
  // sys.history shows this text for what is staged from now on. It must have no password.
  void set_statement(std::string_view text);
  // What the name may mean, in order.
  std::vector<catalog::TableName> Candidates(const catalog::TableName& name) const;
  // With the staged changes; null if there is no such table or view.
  std::shared_ptr<const catalog::Table> Find(const catalog::TableName& name) const;
  // Throws 42P01, or 42809 for an object of another kind.
  catalog::TableDefinition Require(const catalog::TableName& name,
                                   catalog::pb::ObjectKind kind = catalog::pb::TABLE) const;
  // For a table or view that is to be created. Throws 3F000 if there is no schema for it.
  catalog::TableName NewName(const catalog::TableName& name) const;
  // Whether the search path has pg_temp before any schema that exists.
  bool CreatesInTemporarySchema() const;
  bool HasSchema(const std::string& schema) const;

  void NoteReads(const std::vector<catalog::TableId>& tables);
  // `rows` is asked at the commit, for those of the tables that were also written.
  void NoteReads(const std::vector<catalog::TableId>& tables, const RowsRead& rows);
  // Only the rows that may match were read, so changes to others are no conflict.
  void NoteRead(catalog::TableId table, const catalog::Predicate& rows);
  // A load has passed over the objects in its record, even if it found no others.
  void NoteObjectsRead(catalog::TableId table) { objects_read_.insert(table); }
  // See pb::Write. These pass over a table that the transaction has made.
  void NotePoliciesRead(catalog::TableId table);
  void NotePoliciesCopied(catalog::TableId table);  // A read only if the transaction also changes that table.
  void NoteDependentsRead(catalog::TableId table);
  // The commit gets 40001 if any role or grant has changed since the snapshot.
  void NoteRightsRead() { write_.set_rests_on_rights(true); }
  // All or none: throws if the catalog would refuse them, or 54000 if the transaction would be too large.
  void Stage(std::vector<catalog::pb::Operation> operations);
  meta::Upload& upload();
  // Rows of INSERT ... VALUES that wait for more, by table. They are not in snapshot() until StageHeldRows.
  const std::vector<sql::RowBuffer>& held_rows() const { return held_rows_; }
  // One that no savepoint shares.
  sql::RowBuffer& BufferFor(const catalog::TableDefinition& table);
  // The operation has the rows of the first buffer.
  void StageFirstHeld(catalog::pb::Operation append);
  // Rows from before the mark stay in buffers of their own, and later ones of a table are joined.
  void SetLastSavepoint(const Mark& mark);
  Mark mark() const { return {write_.operations_size(), staged_buffers_.size() + held_rows_.size()}; }
  // Forgets the later writes, but not the later reads: the client has seen their results.
  void RollBackTo(const Mark& mark);
  // After a conflict: starts again from a newer snapshot, with nothing staged or read. Uploaded files can be named
  // again.
  void Rebase(std::shared_ptr<catalog::Snapshot> base);

  // Whether no states of summaries have been prepared for its present operations, nor has that been tried in vain.
  bool LacksStates() const;
  // Its tries have waited so long for their states in all.
  Duration& wait_for_states() { return wait_for_states_; }
  // The commit brings these states, which were prepared for its present operations at that version. After a Rebase it
  // does so only if its operations are the same again.
  void Bring(std::vector<catalog::pb::DerivedPart> states, catalog::Version prepared_at);

  // What a commit that was refused has said of the rows that it read.
  const auto& sent_reads() const { return write_.reads(); }
  // It is known that none of those rows has come or gone up to this version.
  catalog::Version reads_checked_at() const { return std::max(version(), write_.reads_checked_at()); }
  void set_reads_checked_at(catalog::Version version) { write_.set_reads_checked_at(version); }

  // The version that holds the changes, or the pinned one if there were none and there is no request_id to record.
  meta::Committed Commit(const std::string& user, const Receipt& receipt, const Cancellation& cancel);

 private:
  struct Prepared {
    std::vector<catalog::pb::DerivedPart> states;
    catalog::Version at = 0;
    std::string operations;  // They are serialised.
  };

  // What the staged operations on one table tell sys.history.
  struct Texts {
    std::string last;
    size_t bytes = 0;
  };

  std::string SerializedOperations() const;
  void NameWriter();
  void AddStatement(catalog::pb::Operation& operation);
  // Among held_rows_, from the first that no savepoint shares. Their number if there is none.
  size_t FindBuffer(const catalog::TableName& name) const;

  meta::Client& meta_;
  catalog::Principal user_;
  std::shared_ptr<catalog::Snapshot> base_;
  std::shared_ptr<catalog::Snapshot> view_;
  catalog::pb::Write write_;
  size_t write_bytes_ = 0;
  std::string statement_;
  std::map<catalog::NameKey, Texts> texts_;       // Operations on no table have the empty name.
  std::unique_ptr<catalog::Uncommitted> staged_;  // Has the operations of write_, or is null.
  std::vector<sql::RowBuffer> held_rows_;
  std::vector<int> staged_buffers_;  // How many operations there were after each.
  size_t saved_buffers_ = 0;         // Of the last savepoint's mark.
  std::vector<std::string> search_path_ = {catalog::kDefaultSchema};
  std::map<catalog::TableId, catalog::Predicate> rows_read_;  // Each a kOr.
  std::multimap<catalog::TableId, RowsRead> queries_;
  std::set<catalog::TableId> objects_read_;
  std::set<catalog::TableId> policies_read_;
  std::set<catalog::TableId> policies_copied_;
  std::set<catalog::TableId> dependents_read_;
  std::unique_ptr<meta::Upload> upload_;
  std::optional<Prepared> prepared_;
  Duration wait_for_states_{};
};

}  // namespace varve::coordinator
