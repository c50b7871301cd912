#include "coordinator/write/rewrites.h"

#include "base/error.h"
#include "catalog/files/removed_files.h"
#include "catalog/stored_places.h"
#include "coordinator/transaction/operations.h"
#include "exec/executor.h"
#include "schedule/balancer.h"

namespace varve::coordinator {
namespace {

constexpr size_t kMostPlanBytes = 256 << 20;
// Generous, since they only decide when an idle worker repeats a rewrite.
constexpr Duration kTimeToStore = 1s;
constexpr uint64_t kValuesPerMicrosecond = 8;

}  // namespace

void DisownFile(sql::Fragment& fragment) {
  fragment.files[0].clear_mask();
  fragment.files[0].set_id(schedule::kUnownedFile);
}

sql::Fragment FragmentOf(const exec::pb::WritePlan& plan, size_t slices) {
  uint64_t rows = 0;
  for (const exec::pb::RewriteInput& input : plan.inputs()) rows += input.end_row() - input.begin_row();
  rows /= slices;
  sql::Fragment fragment{.plan = exec::WithWriting({}, plan), .files = {plan.inputs(0).file()}};
  if (plan.inputs_size() > 1) DisownFile(fragment);
  fragment.files[0].set_row_groups(1);
  fragment.files[0].set_row_count(rows);
  fragment.batch_time = kTimeToStore + Duration(rows * plan.columns_size() / kValuesPerMicrosecond);
  return fragment;
}

exec::pb::WritePlan PlanOf(const catalog::TableDefinition& table, const FileNames::Ticket& ticket) {
  exec::pb::WritePlan plan;
  *plan.mutable_namer() = ticket.namer();
  for (catalog::pb::Column& column : catalog::AsStored(table).columns) *plan.add_columns() = std::move(column);
  *plan.mutable_options() = table.options;
  return plan;
}

exec::pb::WritePlan RewritePlan(const catalog::TableDefinition& table, bool sorted) {
  exec::pb::WritePlan plan;
  for (catalog::pb::Column& column : catalog::AsStored(table).columns) *plan.add_columns() = std::move(column);
  catalog::pb::Column& loaded_version = *plan.add_columns();
  loaded_version.set_id(catalog::kLoadedVersionColumn);
  loaded_version.set_name(catalog::kLoadedVersionName);
  loaded_version.set_type("BIGINT");
  *plan.mutable_options() = table.options;
  if (!sorted) plan.mutable_options()->clear_cluster_by();
  return plan;
}

catalog::pb::Operation RewriteOperation(const catalog::TableDefinition& table, const char* label,
                                        const std::vector<catalog::LiveFile>& removed, const NewFiles& added) {
  catalog::pb::Operation operation = NewOperation(table, label);
  operation.mutable_rewrite()->mutable_files()->Assign(added.begin(), added.end());
  catalog::NameRemovedFiles(*operation.mutable_rewrite(), removed);
  return operation;
}

exec::pb::Written ParseWritten(const std::string& batch) {
  exec::pb::Written written;
  if (!written.ParseFromString(batch)) throw Error(sqlstate::kCorrupt, "a worker's list of written files is damaged");
  return written;
}

exec::pb::Written AwaitWritten(sql::BatchStream& batches) {
  const std::optional<std::string> batch = batches.Next();
  VARVE_CHECK(batch);
  return ParseWritten(*batch);
}

void Rewrites::Start(const exec::pb::WritePlan& plan, std::function<void(NewFiles)> done) {
  StartForRows(
      plan, [done = std::move(done)](const exec::pb::Written& written) { done({std::from_range, written.files()}); });
}

void Rewrites::StartForRows(const exec::pb::WritePlan& plan, std::function<void(const exec::pb::Written&)> done) {
  while (running_.size() >= most_at_once_ || bytes_ >= kMostPlanBytes) FinishOldest();
  sql::Fragment fragment = FragmentOf(plan);
  const size_t bytes = fragment.plan.size();
  running_.push_back({exchange_.Start(std::move(fragment)), std::move(done), bytes});
  bytes_ += bytes;
}

void Rewrites::Finish() {
  while (!running_.empty()) FinishOldest();
}

void Rewrites::FinishOldest() {
  const Running oldest = std::move(running_.front());
  running_.pop_front();
  bytes_ -= oldest.bytes;
  oldest.done(AwaitWritten(*oldest.batches));
}

}  // namespace varve::coordinator
