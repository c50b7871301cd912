#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/transaction/transaction.h"
#include "coordinator/write/rewrites.h"
#include "coordinator/write/write_tools.h"
#include "exec/write/change_reader.h"

namespace varve::coordinator {

// One DELETE, UPDATE or MERGE: finds the affected rows with a query, and masks them or has workers rewrite their files.
class RowChange {
 public:
  // A statement that is its own transaction may take turns with other writers of its files. It then calls `rebase`, to
  // put its transaction on the newest snapshot.
  RowChange(const WriteTools& tools, std::function<void()> rebase) : tools_(tools), rebase_(std::move(rebase)) {}

  // Returns the number of rows affected. Called again after a conflict, with the same transaction on a newer snapshot,
  // it keeps what still holds and catches up on the rest.
  uint64_t Stage(const sql::Change& statement, Transaction& transaction);
  // Whether any change to its table makes it start over. True too if it has not been used.
  bool starts_over() const { return reach_ == sql::ChangeScan::Reach::kWholeResult; }

 private:
  // Files that are replaced together, or a range of one file's rows.
  struct Piece {
    std::vector<catalog::LiveFile> inputs;
    NewFiles outputs;
    uint64_t affected_rows = 0;
  };
  struct Pass;

  uint64_t StageOnce(const sql::Change& statement, Transaction& transaction);
  void ForgetIfLeaseClosed(meta::Upload& upload);
  void StartOver(Pass& pass);
  bool CatchUp(Pass& pass);
  bool JoinsAnyOf(const Pass& pass, std::shared_ptr<const catalog::Table> table,
                  const std::vector<catalog::LiveFile>& files) const;
  std::unique_ptr<sql::Cursor> Run(const Pass& pass, std::shared_ptr<sql::ChangeScan> scan) const;
  void Apply(Pass& pass);
  void Add(Pass& pass, exec::FileChanges changes);
  void Mask(Pass& pass, const catalog::LiveFile& live, exec::FileChanges changes);
  void Flush(Pass& pass);
  uint64_t StagePieces(const Pass& pass) const;

  const WriteTools& tools_;
  const std::function<void()> rebase_;
  RewriteQueues::Place place_{tools_.services.rewrite_queues};
  sql::StatementContext context_;  // Other tables are read at its snapshot.
  std::shared_ptr<catalog::Snapshot> pin_;
  std::shared_ptr<const catalog::Table> table_;  // As of `pin_`; the pieces are the statement's effect on it.
  sql::ChangeScan::Reach reach_ = sql::ChangeScan::Reach::kWholeResult;
  catalog::Predicate keys_;  // As in ChangeScan.
  catalog::Predicate reads_;
  std::vector<catalog::TableId> tables_read_;
  std::list<Piece> pieces_;
  std::map<std::string, NewFiles> written_;  // By the digest of their plan.
};

}  // namespace varve::coordinator
