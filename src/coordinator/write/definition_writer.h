#pragma once

#include <functional>
#include <vector>

#include "coordinator/transaction/transaction.h"
#include "coordinator/write/write_tools.h"
#include "sql/engine/engine.h"

namespace varve::coordinator {

// Stages the statements that write no file: changes of columns and names, views, schemas, tags, RESTORE, CLONE and
// UNDROP.
class DefinitionWriter {
 public:
  DefinitionWriter(Transaction& transaction, const WriteTools& tools);

  void Stage(const sql::Definition& statement);

 private:
  void Stage(const sql::AlterColumns& statement);
  void Stage(const sql::Rename& statement);
  void Stage(const sql::RestoreTable& statement);
  void Stage(const sql::CloneTable& statement);
  void Stage(const sql::UndropTable& statement);
  void Stage(const sql::CreateView& statement);
  void Stage(const sql::DropView& statement);
  void Stage(const sql::CreateFunction& statement);
  void Stage(const sql::DropFunction& statement);
  void Stage(const sql::CreateSchema& statement);
  void Stage(const sql::DropSchema& statement);
  void Stage(const sql::ChangeUser& statement);
  void Stage(const sql::ChangeGrants& statement);
  void Stage(const sql::ChangeRoles& statement);
  void Stage(const sql::SetComment& statement);
  void Stage(const sql::DropIndex& statement);
  void Stage(const sql::Analyze& statement);
  void Stage(const sql::DeclareDerived& statement);
  void Stage(const sql::ChangePolicy& statement);
  void Stage(const sql::CreateTag& statement);
  void Stage(const sql::DropTag& statement);

  // `drop` is the change that drops those columns that the table loses, or null.
  void StageColumns(const catalog::TableDefinition& table, const std::vector<catalog::pb::Column>& columns,
                    const sql::ColumnChange* drop);
  // The views of a table that the user can see, and that need a column which it lacks.
  std::set<catalog::NameKey> BrokenViewsOf(const catalog::TableName& table);
  // Those whose subqueries need a column that it lacks.
  int CountBrokenPolicies(const catalog::TableName& table);
  catalog::Version Evaluate(const sql::PastVersion& version);
  catalog::pb::Operation::Clone CloneSource(const sql::CloneTable& statement);
  void KeepOptions(const catalog::TableDefinition& replaced, const catalog::TableDefinition& clone);

  Transaction& transaction_;
  const WriteTools& tools_;
  sql::Engine& engine_;
  const std::function<sql::StatementContext()>& context_;
};

}  // namespace varve::coordinator
