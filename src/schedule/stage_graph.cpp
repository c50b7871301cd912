#include "schedule/stage_graph.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "schedule/batch_size.h"
#include "schedule/partitions.h"
#include "schedule/thresholds.h"

namespace varve::schedule {
namespace {

using pb::FromWorker;
using pb::ToWorker;

Error RestartError() {
  return {sql::kRestartStatement, "a worker was lost with rows that this statement had already used; run it again"};
}

}  // namespace

void StageGraph::Add(ScanId id, ScanRequest request, Instant now) {
  if (buckets_ == 0) {
    buckets_ = BucketCount(Owners(workers_, request.warehouse).threads());
    began_ = now;
  }
  Stage& stage = stages_[id];
  stage.request = std::move(request);
  if (stage.request.shuffled) stage.bucket_bytes.resize(buckets_);
  changed_ = true;
  if (stage.request.attempt < attempt_) Fail(id, RestartError());
}

void StageGraph::Remove(ScanId id) {
  Discard(stages_.at(id));
  stages_.erase(id);
  if (stages_.empty()) AnnounceMoves();
}

void StageGraph::Cancel() {
  for (const auto& [id, stage] : stages_) Fail(id, Error(sqlstate::kCanceled, "the statement was canceled"));
}

void StageGraph::Consumed(ScanId id, WorkerId worker, size_t bytes, Instant now) {
  if (Scan* scan = runner_.Find(stages_.at(id).scan)) scan->Consumed(worker, bytes, now);
}

void StageGraph::Deliver(ScanId scan, WorkerId worker, FromWorker::Batch& batch, const sql::ScanCounters& counters) {
  const ScanId id = stage_of_scan_.at(scan);
  Stage& stage = stages_.at(id);
  stage.done.Insert(batch.units());
  work_ += Duration(batch.elapsed_us());
  units_done_ += batch.units_size();
  if (units_done_ > most_units_done_) {
    most_units_done_ = units_done_;
    setbacks_.clear();
  }
  if (const exec::pb::KeptOutput& kept = batch.kept(); kept.id() != 0) {
    stage.outputs.push_back(
        {kept.id(), worker, {batch.units().begin(), batch.units().end()}, kept.rows(), kept.stored_bytes()});
    std::ranges::transform(stage.bucket_bytes, kept.bucket_bytes(), stage.bucket_bytes.begin(), std::plus());
    stage.earlier.shuffled_bytes += kept.stored_bytes();
    stage.earlier.spilled_bytes += kept.spilled_bytes();
    awaited_.try_emplace(worker, now_);
    batch.clear_kept();
  }
  Count(stage, counters);
  stage.held_bytes += OutputBytes(batch);
  effects_.Deliver(id, worker, batch, stage.counters);
  if (stage.request.shuffled || stage.escaped || stage.held_bytes <= stage.request.hold_bytes) return;
  Escape(stage);
  effects_.LetGo(id);
}

void StageGraph::End(ScanId scan, std::optional<Error> error, const sql::ScanCounters& counters) {
  const ScanId id = stage_of_scan_.extract(scan).mapped();
  Stage& stage = stages_.at(id);
  stage.scan = 0;
  Count(stage, counters);
  stage.earlier = stage.counters;
  changed_ = true;
  if (error && error->code() == sqlstate::kOutOfMemory && !stage.partitions.empty() && !stage.escaped &&
      stage.fineness < kMostFineness) {
    stage.fineness *= kFinerBy;
    return TakeBack(id, stage);
  }
  if (error) return Fail(id, *error);

  const size_t units = stage.partitions.size() + stage.request.files->unit_count();
  stage.complete = stage.done.size() == units;
  if (!stage.complete || std::exchange(stage.ended, true)) return;
  if (!stage.request.shuffled) Escape(stage);
  sql::ShuffleSize size{.bytes = std::reduce(stage.bucket_bytes.begin(), stage.bucket_bytes.end())};
  for (const Output& output : stage.outputs) size.rows += output.rows;
  if (stage.request.shuffled) effects_.NoteSize(id, size);
  effects_.End(id, std::nullopt, stage.counters);
}

void StageGraph::Count(Stage& stage, const sql::ScanCounters& scan) {
  using Counters = sql::ScanCounters;
  const bool has_files = stage.partitions.empty();
  stage.counters = stage.earlier;
  for (const auto field : {&Counters::files_total, &Counters::files_pruned, &Counters::files_counted}) {
    stage.counters.*field = has_files ? scan.*field : 0;
  }
  for (const auto field : {&Counters::files_stolen, &Counters::files_reissued}) {
    stage.counters.*field += has_files ? scan.*field : 0;
  }
  for (const auto field : {&Counters::bytes_from_cache, &Counters::bytes_from_peers, &Counters::bytes_from_store,
                           &Counters::units_wasted, &Counters::output_bytes, &Counters::worker_us}) {
    stage.counters.*field += scan.*field;
  }
}

void StageGraph::Escape(Stage& stage) {
  if (std::exchange(stage.escaped, true)) return;
  for (const StageInput& input : stage.request.inputs) Escape(stages_.at(input.stage));
}

void StageGraph::Advance(Instant now) {
  now_ = now;
  while (std::exchange(changed_, false)) changed_ |= !RunWhatIsNeeded(now);
}

bool StageGraph::RunWhatIsNeeded(Instant now) {
  std::set<ScanId> needed;
  for (auto& [id, stage] : stages_ | std::views::reverse) {
    if (!stage.ended) needed.insert(id);
    if (stage.complete || stage.error || stage.scan != 0) needed.erase(id);
    if (!needed.contains(id)) continue;
    if (stage.lost_output) {
      stage.escaped ? RestartStatement() : DiscardDownstream(id);
      return false;
    }
    for (const StageInput& input : stage.request.inputs) {
      needed.insert(input.stage);
      if (const std::optional<Error>& error = stages_.at(input.stage).error) {
        Fail(id, *error);
        return false;
      }
    }
  }
  for (const ScanId id : needed) {
    Stage& stage = stages_.at(id);
    const auto complete = [&](const StageInput& input) { return stages_.at(input.stage).complete; };
    if (std::ranges::all_of(stage.request.inputs, complete)) Launch(id, stage, now);
  }
  return true;
}

void StageGraph::Launch(ScanId id, Stage& stage, Instant now) {
  uint64_t input_bytes = 0;
  std::set<WorkerId> holders;
  for (const StageInput& input : stage.request.inputs) {
    Stage& source = stages_.at(input.stage);
    if (input.whole) CollectSmallOutputs(source, now);
    const bool are_moving = !std::ranges::all_of(moves_ | std::views::values, &Move::makes_spares);
    if (source.collected && are_moving && stage.done.empty()) return;
    input_bytes += std::reduce(source.bucket_bytes.begin(), source.bucket_bytes.end());
    stage.request.is_long |= source.request.is_long;
    if (!input.whole) holders.insert_range(source.outputs | std::views::transform(&Output::holder));
  }
  stage.request.is_long |= input_bytes > kLongInputBytes * std::max<size_t>(holders.size(), 1);
  if (stage.partitions.empty()) ChoosePartitions(stage);

  StageRun run{.done = stage.done};
  run.task.set_query(stage.request.query);
  run.task.set_buckets(buckets_);
  run.task.set_keeps_output(stage.request.shuffled);
  *run.task.mutable_locations() = Locations(stage);
  run.task.mutable_partitions()->Assign(stage.partitions.begin(), stage.partitions.end());
  run.batch_time = Duration(1s) * input_bytes / std::max<size_t>(stage.partitions.size(), 1) / kSlowBytesPerSecond;
  run.avoided = Avoided();
  ScanRequest request = stage.request;
  if (!stage.partitions.empty()) {
    request.fragment.files.emplace_back().set_row_groups(stage.partitions.size());
    request.NumberUnits();
  }
  stage.scan = runner_.NewId();
  stage_of_scan_[stage.scan] = id;
  runner_.Launch(stage.scan, std::move(request), std::move(run), *this, now);
}

void StageGraph::ChoosePartitions(Stage& stage) const {
  std::vector<PartitionedInput> inputs;
  std::set<WorkerId> holders;
  for (const auto& [position, input] : std::views::enumerate(stage.request.inputs)) {
    if (input.whole) continue;
    const Stage& source = stages_.at(input.stage);
    const bool divisible = input.divisible && !stage.request.fragment.ordered;
    inputs.push_back({static_cast<uint32_t>(position), source.bucket_bytes, divisible ? source.outputs.size() : 1});
    for (const Output& output : source.outputs) holders.insert(output.holder);
  }
  if (stage.request.fragment.single_run) stage.partitions.emplace_back();
  if (inputs.empty()) return;
  PartitionSupply supply{.threads = std::max<size_t>(Owners(workers_, stage.request.warehouse).threads(), 1),
                         .holders = holders.size(),
                         .most_bytes = UINT32_MAX,
                         .fineness = stage.fineness,
                         .writes = stage.request.fragment.batch_time > 0s};
  supply.sorts = supply.writes && stage.request.fragment.ordered;
  supply.least_count = stage.request.least_partitions;
  supply.is_derived = stage.request.fragment.is_background;
  for (const WorkerId holder : holders) {
    supply.most_bytes = std::min(supply.most_bytes, workers_.at(holder).partition_bytes);
    supply.utilization += workers_.at(holder).Utilization(now_) / static_cast<double>(holders.size());
  }
  stage.partitions = PlanPartitions(inputs, supply);
}

exec::pb::InputLocations StageGraph::Locations(const Stage& stage) const {
  exec::pb::InputLocations locations;
  std::map<WorkerId, uint32_t> positions;
  for (const StageInput& input : stage.request.inputs) {
    exec::pb::InputLocations::Outputs& listed = *locations.add_inputs();
    for (const Output& output : stages_.at(input.stage).outputs) {
      const auto [position, is_new] = positions.try_emplace(output.holder, positions.size());
      listed.add_ids(output.id);
      listed.add_holders(position->second);
      if (!is_new) continue;
      exec::pb::InputLocations::Holder& holder = *locations.add_holders();
      holder.set_worker(output.holder);
      holder.set_address(workers_.at(output.holder).address);
    }
  }
  return locations;
}

void StageGraph::Halt(Stage& stage) {
  changed_ = true;
  if (stage.scan == 0) return;
  stage_of_scan_.erase(stage.scan);
  runner_.Halt(std::exchange(stage.scan, 0));
  const sql::ScanCounters earlier = std::exchange(stage.earlier, stage.counters);
  stage.earlier.units_redone = earlier.units_redone;
}

void StageGraph::Fail(ScanId id, const Error& error) {
  Stage& stage = stages_.at(id);
  stage.error = error;
  Discard(stage);
  if (!std::exchange(stage.ended, true)) effects_.End(id, error, stage.counters);
}

void StageGraph::FailAll(const Error& error) {
  for (auto& [id, stage] : stages_) {
    if (!stage.ended) Fail(id, error);
  }
}

void StageGraph::RestartStatement() {
  ++attempt_;
  FailAll(RestartError());
  for (auto& [id, stage] : stages_) {
    stage.escaped = false;
    // Left until they are needed, they could escape again first, and so on for ever.
    if (stage.lost_output) DiscardDownstream(id);
  }
}

void StageGraph::DiscardDownstream(ScanId id) {
  std::set<ScanId> changing = {id};
  stages_.at(id).lost_output = false;
  for (auto& [next, stage] : stages_) {
    const auto changes = [&](const StageInput& input) { return changing.contains(input.stage); };
    if (std::ranges::none_of(stage.request.inputs, changes)) continue;
    changing.insert(next);
    TakeBack(next, stage);
  }
}

void StageGraph::TakeBack(ScanId id, Stage& stage) {
  stage.earlier.units_redone += stage.done.size();
  Discard(stage);
  if (!stage.request.shuffled && !stage.ended) effects_.Retract(id);
}

void StageGraph::Discard(Stage& stage) {
  Halt(stage);
  Free(std::exchange(stage.outputs, {}));
  units_done_ -= std::exchange(stage.done, {}).size();
  std::ranges::fill(stage.bucket_bytes, 0);
  stage.partitions.clear();
  stage.held_bytes = 0;
  stage.complete = stage.collected = false;
}

void StageGraph::Free(const std::vector<Output>& outputs) {
  std::vector<Copy> copies;
  for (const Output& output : outputs) copies.insert(copies.end(), {{output.id, output.holder}, output.spare});
  Release(copies);
}

void StageGraph::Release(const std::vector<Copy>& copies) {
  std::map<WorkerId, ToWorker> messages;
  for (const Copy& copy : copies) messages[copy.holder].mutable_release()->add_ids(copy.id);
  for (const auto& [holder, message] : messages) {
    if (workers_.contains(holder)) effects_.Send(holder, message);
  }
}

bool StageGraph::LoseOutputsOf(WorkerId holder) {
  awaited_.erase(holder);
  const bool held_any = UseSparesInsteadOf(holder);
  changed_ |= std::erase_if(moves_, [&](const auto& entry) {
                return entry.second.from == holder || entry.second.to == holder;
              }) > 0;
  for (auto& [id, stage] : stages_) {
    const auto held =
        std::ranges::stable_partition(stage.outputs, [&](auto& output) { return output.holder != holder; });
    // A scan that has delivered has read its broadcasts, and may finish without them unless they are large.
    const auto stops = [&](const StageInput& input) {
      return !stages_.at(input.stage).complete && (!input.whole || stage.done.empty() || !held.empty());
    };
    if (std::ranges::any_of(stage.request.inputs, stops)) Halt(stage);
    if (held.empty()) continue;
    const std::vector<Output> lost(std::from_range, held);
    stage.outputs.erase(held.begin(), held.end());
    Free(lost);
    for (const Output& output : lost) {
      stage.done.Erase(output.units);
      units_done_ -= output.units.size();
      stage.earlier.units_redone += output.units.size();
    }
    stage.complete = false;
    stage.lost_output = changed_ = true;
  }
  // Readers must know of the spares before they give up on the holder.
  AnnounceMoves();
  for (const auto& [id, stage] : stages_) {
    if (Scan* scan = runner_.Find(stage.scan); scan && !stage.request.inputs.empty()) scan->GiveUpOn(holder);
  }
  return held_any;
}

void StageGraph::OnWorkerLost(WorkerId id, const Worker& lost) {
  if (LoseOutputsOf(id) && !lost.draining) NoteSetback(lost.name);
}

void StageGraph::OnUnreadable(ScanId scan, WorkerId reader, WorkerId holder) {
  if (!stage_of_scan_.contains(scan)) return;
  Halt(stages_.at(stage_of_scan_.at(scan)));
  // If its outputs are known to be lost, that explains it. Otherwise either end may be at fault.
  if (!awaited_.contains(holder)) return;
  LoseOutputsOf(holder);
  workers_.cuts.Note({reader, workers_.at(reader).address}, {holder, workers_.at(holder).address});
  // A probe gets through to a worker whose disk damages rows, so each query keeps a count too.
  // Only one of them at a time, so that some worker remains: alone, it needs no other.
  if (!avoided_.contains(holder) && !avoided_.contains(reader)) {
    if (++failed_reads_[holder] >= kMostFailedReads) {
      avoided_.insert(holder);
    } else if (reader != holder && ++failed_reads_[reader] >= kMostFailedReads) {
      avoided_.insert(reader);
    }
  }
  if (!workers_.at(holder).draining) NoteSetback(workers_.at(holder).name);
}

std::set<WorkerId> StageGraph::Avoided() const {
  std::set<WorkerId> avoided = workers_.cuts.Avoided();
  avoided.insert_range(avoided_);
  return avoided;
}

void StageGraph::NoteSetback(const std::string& worker) {
  if (++setbacks_[worker] <= kMostLossesOfOneWorker) return;
  FailAll(Error(sqlstate::kUnavailable, "{} lost its part of this query {} times", worker, setbacks_[worker]));
}

void StageGraph::Tick(Instant now) {
  const bool is_long = std::ranges::any_of(stages_, [](const auto& stage) { return stage.second.request.is_long; });
  const Duration patience = (is_long ? kPatienceWithHolder : kSilenceLimit) * (1 << std::min(silences_, 5));
  for (const auto& [id, since] : auto(awaited_)) {
    const Worker& worker = workers_.at(id);
    if (!worker.silent || now - std::max(worker.last_heard, since) < patience) continue;
    ++silences_;
    workers_.last_loss = now;
    LoseOutputsOf(id);
  }
  if (now >= next_move_) PlanMoves(now);
}

}  // namespace varve::schedule
