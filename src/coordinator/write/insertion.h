#pragma once

#include <memory>
#include <optional>

#include "coordinator/transaction/transaction.h"
#include "coordinator/write/rewrites.h"
#include "coordinator/write/write_tools.h"
#include "sql/summary/probe.h"

namespace varve::coordinator {

// Has the fragment that gives a query's result write it, and keeps the files of its accepted batches. Rows that are not
// written so still reach the query's cursor.
class WritingExchange : public sql::Exchange {
 public:
  explicit WritingExchange(std::shared_ptr<sql::Exchange> workers) : workers_(std::move(workers)) {}
  // Puts one in front of the context's exchange. `cluster_by` names the result's columns that the files are sorted by.
  static std::shared_ptr<WritingExchange> Into(sql::StatementContext& context, std::vector<std::string> cluster_by,
                                               size_t workers);

  std::unique_ptr<sql::BatchStream> Start(sql::Fragment fragment) override;
  std::shared_ptr<sql::Shuffle> StartShuffle(sql::Fragment fragment) override;
  void Restart() override;

  std::optional<exec::pb::WritePlan> plan;  // To be set before the cursor is read.
  NewFiles files;

 private:
  class Stream;

  const std::shared_ptr<sql::Exchange> workers_;
};

// The query of an INSERT or a CREATE TABLE AS on its way into files. Workers write them if they compute the whole
// result; the coordinator writes whatever rows reach it.
class Insertion {
 public:
  // `target` is null for a new table.
  Insertion(const WriteTools& tools, Transaction& transaction, const sql::Query& query,
            std::shared_ptr<const catalog::Table> target, std::vector<std::string> cluster_by);
  // This writes the rows of given files, and so reads no table.
  Insertion(const WriteTools& tools, Transaction& transaction, const sql::Probe& query,
            std::vector<std::string> cluster_by);
  ~Insertion();

  std::vector<catalog::pb::Column> columns() const { return rows_->TableColumns(); }
  // Call once.
  NewFiles Write(const catalog::TableDefinition& table);

 private:
  sql::StatementContext WritingContext(std::vector<std::string> cluster_by);

  const WriteTools& tools_;
  meta::Upload& upload_;
  const FileNames::Ticket ticket_;
  std::shared_ptr<const Cancellation> cancel_;
  std::shared_ptr<WritingExchange> exchange_;
  std::unique_ptr<sql::Cursor> rows_;
};

}  // namespace varve::coordinator
