#pragma once

#include <memory>

#include "coordinator/transaction/transaction.h"
#include "coordinator/write/rewrites.h"
#include "coordinator/write/write_tools.h"

namespace varve::coordinator {

// The query of an INSERT or a CREATE TABLE AS on its way into files. Workers write them if they compute the whole
// result; the coordinator writes whatever rows reach it.
class Insertion {
 public:
  // `target` is null for a new table.
  Insertion(const WriteTools& tools, Transaction& transaction, const sql::Query& query,
            std::shared_ptr<const catalog::Table> target, std::vector<std::string> cluster_by);
  ~Insertion();

  std::vector<catalog::pb::Column> columns() const { return rows_->TableColumns(); }
  // Call once.
  NewFiles Write(const catalog::TableDefinition& table);

 private:
  class WritingExchange;

  const WriteTools& tools_;
  meta::Upload& upload_;
  const FileNames::Ticket ticket_;
  std::shared_ptr<const Cancellation> cancel_;
  std::shared_ptr<WritingExchange> exchange_;
  std::unique_ptr<sql::Cursor> rows_;
};

}  // namespace varve::coordinator
