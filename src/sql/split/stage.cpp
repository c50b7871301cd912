#include "sql/split/stage.h"

#include <fmt/ranges.h>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "sql/aggregates/aggregate_export.h"
#include "sql/aggregates/mobility.h"
#include "sql/aggregates/partial_aggregate.h"
#include "sql/estimates/estimates.h"
#include "sql/estimates/key_filter.h"
#include "sql/estimates/skimmed_scan.h"
#include "sql/fragment/fragment_plan.h"
#include "sql/kernels/choice.h"
#include "sql/logical/join_sides.h"
#include "sql/prune/placement_groups.h"
#include "sql/prune/pruning.h"
#include "sql/short_cuts.h"
#include "sql/split/leaves.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

LogicalOperator& LeftmostLeaf(LogicalOperator& op) { return op.children.empty() ? op : LeftmostLeaf(*op.children[0]); }

// Whether the results of `op` over the pieces of one child's rows serve as well as its result over all of them.
bool TakesPiecesOf(LogicalOperator& op, size_t child) {
  switch (op.type) {
    case LogicalOperatorType::LOGICAL_PROJECTION:
    case LogicalOperatorType::LOGICAL_FILTER:
    case LogicalOperatorType::LOGICAL_UNNEST:
    case LogicalOperatorType::LOGICAL_TOP_N:  // Workers only ever run the first half of these two.
    case LogicalOperatorType::LOGICAL_LIMIT:
      return true;
    case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
      return !op.expressions.empty() && std::ranges::all_of(op.expressions, [](const ExpressionPtr& call) {
        const auto* half = dynamic_cast<const AggregateHalf*>(call.get());
        return half && !half->merged_column && !half->IsDistinct();
      });
    default:
      return DistributesOver(op, child);
  }
}

bool IsDivisible(LogicalOperator& op, const LogicalOperator& leaf) {
  if (&op == &leaf) return true;
  for (size_t child = 0; child < op.children.size(); ++child) {
    if (TakesPiecesOf(op, child) && IsDivisible(*op.children[child], leaf)) return true;
  }
  return false;
}

bool KeepsGreatestRows(LogicalOperator& op) {
  return op.type == LogicalOperatorType::LOGICAL_TOP_N &&
         op.Cast<duckdb::LogicalTopN>().orders[0].type == duckdb::OrderType::DESCENDING;
}

std::string DescribeCounters(const ScanCounters& scan) {
  return fmt::format(
      "  Files: {} counted, {} reused, {} stolen, {} reissued  Bytes: {} from cache, {} from peers, {} from store, {} "
      "gathered, {} shuffled, {} spilled  Workers' time: {:.3f} ms",
      scan.files_counted, scan.files_reused, scan.files_stolen, scan.files_reissued, scan.bytes_from_cache,
      scan.bytes_from_peers, scan.bytes_from_store, scan.output_bytes, scan.shuffled_bytes, scan.spilled_bytes,
      static_cast<double>(scan.worker_us) / 1000);
}

}  // namespace

Stage::Stage(size_t number, duckdb::ClientContext& context, OperatorPtr plan, Output output, Exchange* exchange,
             std::optional<pb::Folding> folding)
    : number_(number),
      plan_(std::move(plan)),
      output_(output),
      folding_(std::move(folding)),
      may_fuse_(kernels::IsAllowed(context)) {
  plan_->ResolveOperatorTypes();
  StartBranches(plan_, context, exchange);
}

// Each branch of a union is a projection with the union's own bindings, so it can take the union's place for a moment.
void Stage::StartBranches(OperatorPtr& from, duckdb::ClientContext& context, Exchange* exchange) {
  if (from->children.empty()) return StartFragment(context, exchange);
  if (from->type != LogicalOperatorType::LOGICAL_UNION) return StartBranches(from->children[0], context, exchange);
  OperatorPtr both = std::move(from);
  for (OperatorPtr& branch : both->children) {
    from = std::move(branch);
    StartBranches(from, context, exchange);
    branch = std::move(from);
  }
  from = std::move(both);
}

void Stage::StartFragment(duckdb::ClientContext& context, Exchange* exchange) {
  Branch& branch = branches_.emplace_back();
  Fragment fragment;
  TableScanData* driving = AsTableScan(LeftmostLeaf(*plan_));
  for (LogicalOperator* op = plan_.get(); !op->children.empty(); op = op->children[0].get()) {
    for (OperatorPtr& side : op->children | std::views::drop(1)) ListFiles(*side);
  }
  if (driving) {
    if (exchange) ListFiles(LeftmostLeaf(*plan_));
    driving->scan.set_driving(true);
    fragment.files.assign(driving->scan.files().begin(), driving->scan.files().end());
    // Times and serial numbers grow from file to file, so the last files' rows rule out the other files.
    if (KeepsGreatestRows(*plan_)) std::ranges::reverse(fragment.files);
    fragment.files_pruned = driving->files_pruned;
    if (fragment.files_pruned > 0) NoteTaken("pruning");
    fragment.place = PlaceOf(*driving);
    driving->scan.clear_files();
    const uint64_t files = driving->unlisted ? driving->unlisted->files : fragment.files.size();
    branch.source =
        fmt::format("{} of {} files of {}", files, files + fragment.files_pruned, driving->scan.table_name());
  } else {
    fragment.single_run = dynamic_cast<LogicalComputed*>(&LeftmostLeaf(*plan_)) != nullptr;
    branch.source = fragment.single_run ? "once" : "by partition";
  }
  if (!exchange) return;

  ForEachOperator(*plan_, [this](LogicalOperator& op) {
    TableScanData* data = AsTableScan(op);
    has_other_files_ |= data != nullptr && !data->conditions;
    // Only a scan of all the table's own files has its content.
    if (data != nullptr && (data->scan.driving() || data->files_pruned > 0 || !data->conditions))
      data->scan.clear_content();
  });
  const bool routed = output_ == Output::kShuffled;
  pb::FragmentPlan encoded = EncodePlan(context, *plan_);
  bool filters_by_keys = false;
  int next_note = 0;
  ForEachOperator(*plan_, [&](LogicalOperator& op) {
    pb::OperatorNote& note = *encoded.mutable_notes(next_note++);
    filters_by_keys |= note.key_filter();
    if (const auto* computed = dynamic_cast<LogicalComputed*>(&op)) {
      note.set_input(encoded.inputs_size());
      encoded.add_inputs(computed->ToBatch(context));
    } else if (const auto* leaf = dynamic_cast<LogicalShuffled*>(&op)) {
      for (const Branch& source : leaf->stage().branches_) {
        pb::ShuffleRead& read = note.has_shuffle() ? *note.add_further_shuffles() : *note.mutable_shuffle();
        read.set_input(fragment.inputs.size());
        read.set_whole(leaf->whole);
        read.mutable_columns()->Assign(leaf->positions().begin(), leaf->positions().end());
        const bool divisible = !leaf->whole && leaf->stage().branches_.size() == 1 && IsDivisible(*plan_, op);
        fragment.inputs.push_back({.shuffle = source.shuffle, .whole = leaf->whole, .divisible = divisible});
      }
    }
  });
  fragment.gives_result =
      (output_ == Output::kResult || output_ == Output::kRanges) && (driving || fragment.driven_by_partitions());
  branch.is_held = !routed && !fragment.inputs.empty();
  fragment.ordered = output_ == Output::kOrdered || output_ == Output::kRanges;
  encoded.set_routed(routed);
  if (folding_) *encoded.mutable_folding() = *folding_;
  encoded.set_keeps_file_order(driving && driving->table && driving->table->definition().options.has_period());
  encoded.set_driven_by_partitions(!driving);
  encoded.set_groups_partitions(!driving && GroupsWithKernels());
  encoded.set_reusable(!routed && fragment.inputs.empty() && !filters_by_keys && AttemptsAgree(*plan_));
  // Its batch may hold only the groups that this query's files chose.
  if (encoded.has_whole_scan() || encoded.has_leader_lists()) encoded.set_reusable(false);
  if (SkimsFiles(*plan_, fragment.files.size())) encoded.set_reusable(false);
  fragment.plan = encoded.SerializeAsString();
  if (routed) {
    branch.shuffle = exchange->StartShuffle(std::move(fragment));
  } else if (auto* inspecting = dynamic_cast<InspectingExchange*>(exchange)) {
    branch.stream = inspecting->StartInspected(std::move(fragment), *plan_);
  } else {
    branch.stream = exchange->Start(std::move(fragment));
  }
}

size_t Stage::ReadAhead(size_t bytes) {
  size_t read = 0;
  while (std::optional<std::string> batch = read <= bytes ? NextOfStreams() : std::nullopt) {
    read += read_ahead_.emplace_back(std::move(*batch)).size();
  }
  return read;
}

bool Stage::GroupsWithKernels() const { return may_fuse_ && kernels::ChooseGrouping(*plan_).pipeline; }

std::optional<std::string> Stage::NextBatch() {
  if (read_ahead_.empty()) return NextOfStreams();
  std::string batch = std::move(read_ahead_.front());
  read_ahead_.pop_front();
  return batch;
}

std::optional<std::string> Stage::NextOfStreams() {
  for (; read_branches_ < branches_.size(); ++read_branches_) {
    Branch& branch = branches_[read_branches_];
    // Never an empty result: that would be a wrong answer.
    if (!branch.stream) throw Error(sqlstate::kInternal, "fragment {} was read while it was not running", number_);
    branch.is_held = false;
    std::optional<std::string> batch = branch.first.valid() ? branch.first.get() : branch.stream->Next();
    if (!batch) continue;
    gathered_bytes_ += batch->size();
    if (proved_large()) throw Error(kRestartStatement, "the statement must start again to shuffle its groups");
    return batch;
  }
  if (!elapsed_) elapsed_ = Now() - started_;
  return std::nullopt;
}

void Stage::AwaitHeldOutput() {
  for (Branch& branch : branches_) {
    if (!branch.stream || !std::exchange(branch.is_held, false)) continue;
    std::promise<std::optional<std::string>> first;
    try {
      first.set_value(branch.stream->Next());
    } catch (const Error& error) {
      if (error.code() == kRestartStatement) throw;
      first.set_exception(std::current_exception());  // A LIMIT may never come to it.
    }
    branch.first = first.get_future();
  }
}

ShuffleSize Stage::WaitForSize() {
  if (size_) return *size_;
  if (!branches_[0].shuffle) return {.rows = plan_->estimated_cardinality, .bytes = EstimateResultBytes(*plan_)};
  ShuffleSize total;
  for (const Branch& branch : branches_) {
    const ShuffleSize size = branch.shuffle->Wait();
    total.rows += size.rows;
    total.bytes += size.bytes;
  }
  elapsed_ = Now() - started_;
  return size_.emplace(total);
}

void Stage::Close() {
  is_closed_ = true;
  for (Branch& branch : branches_) {
    if (branch.stream) branch.final_counters = branch.stream->counters();
    branch.stream.reset();
    branch.shuffle.reset();
  }
}

void Stage::Describe(std::vector<std::string>& lines) const {
  const auto sources = std::views::transform(branches_, &Branch::source);
  const char* output = output_ == Output::kShuffled ? "; shuffled" : output_ == Output::kOrdered ? "; in order" : "";
  if (const auto* partial = dynamic_cast<const PartialAggregate*>(plan_.get()); partial && partial->leader_lists)
    output = "; leading groups";
  lines.push_back(fmt::format("Fragment {}, on workers: {}{}", number_, fmt::join(sources, ", "), output));
  if (elapsed_) {
    const double milliseconds = std::chrono::duration<double, std::milli>(*elapsed_).count();
    lines.push_back(
        fmt::format("{}  Time: {:.3f} ms", size_ ? fmt::format("  Rows: {}", size_->rows) : "", milliseconds));
  }
  for (const Branch& branch : branches_) {
    const auto counters = branch.stream    ? branch.stream->counters()
                          : branch.shuffle ? branch.shuffle->counters()
                                           : branch.final_counters;
    if (counters) lines.push_back(DescribeCounters(*counters));
  }
  if (AsTableScan(LeftmostLeaf(*plan_))) {
    lines.push_back(kernels::DescribePath(may_fuse_, *plan_));
  } else if (GroupsWithKernels()) {
    lines.emplace_back("  Path: general, with fused groups");
  }
  DescribeTree(*plan_, lines);
}

}  // namespace varve::sql
