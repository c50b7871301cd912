#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "catalog/snapshot.h"
#include "coordinator/services/file_names.h"
#include "exec/write/write_plan.pb.h"
#include "sql/exchange.h"

namespace varve::coordinator {

using NewFiles = std::vector<catalog::pb::NewFile>;

// A plan that writes new rows, still without their source.
exec::pb::WritePlan PlanOf(const catalog::TableDefinition& table, const FileNames::Ticket& ticket);

// A plan, still without inputs, that keeps each row's _loaded_version.
exec::pb::WritePlan RewritePlan(const catalog::TableDefinition& table, bool sorted);

// The operation that replaces `removed` by `added`.
catalog::pb::Operation RewriteOperation(const catalog::TableDefinition& table, const char* label,
                                        const std::vector<catalog::LiveFile>& removed, const NewFiles& added);

// Of a plan with inputs, that takes one of so many slices of their keys. With a single input it goes to its owner.
sql::Fragment FragmentOf(const exec::pb::WritePlan& plan, size_t slices = 1);
// Lets any worker take such a fragment.
void DisownFile(sql::Fragment& fragment);

// Throws XX001 unless `batch` is the output of a fragment that writes.
exec::pb::Written ParseWritten(const std::string& batch);
// Of a fragment with one unit.
exec::pb::Written AwaitWritten(sql::BatchStream& batches);

// Has workers run plans with inputs, several at a time. Each is a scan of one unit, so its files are those of the one
// batch that the ledger accepts. For one thread.
class Rewrites {
 public:
  Rewrites(sql::Exchange& exchange, size_t most_at_once) : exchange_(exchange), most_at_once_(most_at_once) {}

  // May first wait for earlier plans. `done` is called on this thread, in the order of the plans.
  void Start(const exec::pb::WritePlan& plan, std::function<void(NewFiles)> done);
  // The same, for a plan that may give rows back.
  void StartForRows(const exec::pb::WritePlan& plan, std::function<void(const exec::pb::Written&)> done);
  void Finish();

 private:
  struct Running {
    std::unique_ptr<sql::BatchStream> batches;
    std::function<void(const exec::pb::Written&)> done;
    size_t bytes = 0;
  };

  void FinishOldest();

  sql::Exchange& exchange_;
  const size_t most_at_once_;
  std::deque<Running> running_;
  size_t bytes_ = 0;
};

}  // namespace varve::coordinator
