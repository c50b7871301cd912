#include "sql/split/gather.h"

#include <algorithm>

#include "base/error.h"
#include "sql/fused/choice.h"
#include "sql/split/aggregate_export.h"
#include "sql/split/fragment_plan.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;

TableScanData& DrivingScan(LogicalOperator& op) {
  return op.children.empty() ? *AsTableScan(op) : DrivingScan(*op.children[0]);
}

std::string DescribeCounters(const ScanCounters& scan) {
  return fmt::format(
      "  Files: {} counted, {} reused, {} stolen, {} reissued  Bytes: {} from cache, {} from peers, {} from store",
      scan.files_counted, scan.files_reused, scan.files_stolen, scan.files_reissued, scan.bytes_from_cache,
      scan.bytes_from_peers, scan.bytes_from_store);
}

}  // namespace

Gather::Gather(size_t number, duckdb::ClientContext& context, OperatorPtr plan,
               const std::vector<const LogicalOperator*>& placeholders, const std::vector<pb::AggregateExport>& exports)
    : number_(number), operators_(std::move(plan)), placeholders_(placeholders) {
  TableScanData& driving = DrivingScan(*operators_);
  driving.scan.set_driving(true);
  fragment_.files.assign(driving.scan.files().begin(), driving.scan.files().end());
  fragment_.files_pruned = driving.files_pruned;
  file_count_ = fragment_.files.size();
  driving.scan.clear_files();

  encoded_ = EncodePlan(context, *operators_, placeholders);
  for (size_t i = 0; i < exports.size(); ++i) {
    *encoded_.add_exports() = exports[i];
    ExportAggregate(operators_->expressions[i]->Cast<duckdb::BoundAggregateExpression>(), exports[i]);
  }
}

void Gather::Connect(Exchange& exchange) {
  exchange_ = &exchange;
  StartIfReady();
}

void Gather::AddInput(std::string batch) {
  encoded_.add_inputs(std::move(batch));
  StartIfReady();
}

void Gather::StartIfReady() {
  if (!exchange_ || std::cmp_not_equal(encoded_.inputs_size(), placeholders_.size())) return;
  fragment_.plan = encoded_.SerializeAsString();
  stream_ = exchange_->Start(std::move(fragment_));
}

std::optional<std::string> Gather::NextBatch() {
  // Never an empty result: that would be a wrong answer.
  if (!stream_) throw Error(sqlstate::kInternal, "fragment {} was read while it was not running", number_);
  return stream_->Next();
}

void Gather::Close() {
  if (stream_) final_counters_ = stream_->counters();
  stream_.reset();
  exchange_ = nullptr;
}

void Gather::Describe(std::vector<std::string>& lines) const {
  const TableScanData& driving = DrivingScan(*operators_);
  lines.push_back(fmt::format("Fragment {}, on workers: {} of {} files of {}", number_, file_count_,
                              file_count_ + driving.files_pruned, driving.scan.table_name()));
  if (const auto counters = stream_ ? stream_->counters() : final_counters_) {
    lines.push_back(DescribeCounters(*counters));
  }
  lines.push_back(fused::DescribePath(encoded_.fused(), *operators_));
  DescribeTree(*operators_, 1, lines);
}

void Gather::DescribeTree(LogicalOperator& op, size_t depth, std::vector<std::string>& lines) const {
  const bool is_input = std::ranges::contains(placeholders_, &op);
  lines.push_back(std::string(2 * depth, ' ') + (is_input ? "INPUT  from the coordinator" : DescribeOperator(op)));
  for (OperatorPtr& child : op.children) DescribeTree(*child, depth + 1, lines);
}

}  // namespace varve::sql
