#pragma once

#include <functional>
#include <memory>
#include <string>

#include "coordinator/transaction/transaction.h"
#include "coordinator/write/copy_spool.h"
#include "coordinator/write/row_change.h"
#include "load/loader.h"
#include "load/support/rejects.h"
#include "sql/statement.h"

namespace varve::coordinator {

// Turns one writing statement into files in the store and operations staged in its transaction.
// Each Stage returns the number of rows written.
class StatementWriter {
 public:
  // `spool` is for COPY only.
  StatementWriter(Transaction& transaction, const WriteTools& tools, RowChange& change, CopySpool* spool,
                  const Cancellation& cancel);

  uint64_t Stage(const sql::CreateTable& statement);
  uint64_t Stage(const sql::DropTable& statement);
  uint64_t Stage(const sql::Truncate& statement);
  uint64_t Stage(const sql::Insert& statement);
  uint64_t Stage(const sql::Change& statement);
  uint64_t Stage(const sql::SetTableOptions& statement);
  uint64_t Stage(const sql::CopyIn& statement);
  uint64_t Stage(const sql::WarehouseChange& statement);
  uint64_t Stage(const sql::Definition& statement);

 private:
  std::optional<catalog::TableDefinition> Find(const catalog::TableName& name) const;
  // `label` is that of the operation, if a part of WRITE may be enough for it.
  catalog::TableDefinition Require(const catalog::TableName& name, std::string_view label = "") const;
  // With the defaults that this statement gives.
  catalog::TableDefinition RequireToLoad(const catalog::TableName& name) const;
  // Creates it if it is missing.
  catalog::TableDefinition RequireRejectsTable(const catalog::TableName& name);
  catalog::pb::Operation AppendRejects(const catalog::TableDefinition& table, std::span<const load::Reject> rejects);
  uint64_t Hold(const catalog::TableDefinition& table, const sql::Query& values);

  Transaction& transaction_;
  load::Loader& loader_;
  const WriteTools& tools_;
  RowChange& change_;
  CopySpool* const spool_;
  const Cancellation& cancel_;
};

template <typename Body>
concept WritingStatement = requires(StatementWriter writer, const Body& body) { writer.Stage(body); };

// Creates the session's own schema, unless it exists, for a table that is to be temporary.
void StageTemporarySchema(Transaction& transaction, const catalog::TableName& table);

// Writes them as files. It is due before the transaction reads, or writes anything but more values. Those that cannot
// be written stay held.
void StageHeldRows(Transaction& transaction, load::Loader& loader, const Cancellation& cancel);

// Drops or empties the temporary tables whose ON COMMIT says so. It is the last thing to be staged.
void StageCommitActions(Transaction& transaction);

// The command tag of a writing statement that wrote `rows` rows.
std::string WriteTag(const sql::Statement& statement, uint64_t rows);

}  // namespace varve::coordinator
