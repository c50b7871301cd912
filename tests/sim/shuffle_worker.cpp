// How a simulated worker runs stages, and serves and adopts their outputs.

#include <ranges>

#include "sim/scan_worker.h"

namespace varve::sim {

std::shared_ptr<const ShuffleRows> ScanWorker::Fetch(const std::string& address, schedule::OutputId output) const {
  const ScanWorker& holder = *board_.workers.at(address);
  const bool reachable = &holder == this || (reaches_peers && holder.reaches_peers);
  if (!reachable || !holder.process.up() || holder.process.paused() || !holder.outputs.contains(output)) return nullptr;
  return holder.outputs.at(output);
}

void ScanWorker::Adopt(schedule::LinkId link, uint64_t move, schedule::pb::ToWorker::Adopt request) {
  process.After(world_.random.Between(0s, 100ms), [=, this] {
    schedule::pb::Outputs copies;
    for (const schedule::OutputId id : request.ids()) {
      const auto output = Fetch(request.address(), id);
      if (!output) break;
      outputs[++board_.last_number] = output;
      copies.add_ids(board_.last_number);
    }
    queue_->Adopted(link, move, std::move(copies));
  });
}

std::optional<uint64_t> ScanWorker::ReadInput(const OpenScan& scan, int input, const exec::pb::Partition& part,
                                              ShuffleRows& into) const {
  const auto& listed = scan.task.locations().inputs(input);
  const bool divided = part.pieces() > 0 && std::cmp_equal(part.divided_input(), input);
  for (int i = 0; i < listed.ids_size(); ++i) {
    if (divided && i % part.pieces() != part.piece()) continue;
    const auto& holder = scan.task.locations().holders(static_cast<int>(listed.holders(i)));
    const auto output = Fetch(holder.address(), listed.ids(i));
    if (!output) return holder.worker();
    into.rows.insert(output->rows.lower_bound(part.first_bucket()), output->rows.lower_bound(part.end_bucket()));
    into.AddLineage(output->lineage);
    into.mixed |= output->mixed;
  }
  return std::nullopt;
}

std::optional<uint64_t> ScanWorker::RunUnit(Thread& thread, const columns::Unit& unit) {
  OpenScan& scan = thread.scan();
  const ShufflePlan& plan = *scan.plan;
  exec::pb::Partition all;
  all.set_end_bucket(scan.task.buckets());
  ShuffleRows result = scan.broadcasts.value_or(ShuffleRows());
  ShuffleRows driving;
  for (const auto& [input, whole_rows] : std::views::enumerate(plan.whole_rows)) {
    if (whole_rows == SIZE_MAX || scan.broadcasts) continue;
    if (const auto holder = ReadInput(scan, static_cast<int>(input), all, result)) return holder;
    if (std::exchange(result.rows, {}).size() != whole_rows) throw Breach("a run saw only part of a broadcast");
  }
  scan.broadcasts = result;
  for (const auto& [input, whole_rows] : std::views::enumerate(plan.whole_rows)) {
    if (whole_rows != SIZE_MAX) continue;
    const exec::pb::Partition& part = scan.task.partitions(static_cast<int>(unit.row_group));
    if (const auto holder = ReadInput(scan, static_cast<int>(input), part, result)) return holder;
    if (input == 0) driving.rows = result.rows;
  }
  if (scan.task.partitions().empty()) driving.rows.emplace(0, ShuffleRows::Row(unit.file.id(), unit.row_group));

  for (const ShuffleRows::Row& row : driving.rows | std::views::values) {
    thread.rows.rows.emplace(world_.random.Chance(plan.skew) ? 7 : world_.random.Below(scan.task.buckets()), row);
  }
  thread.rows.AddLineage(result.lineage);
  thread.rows.lineage[{plan.stage, thread.turn.units.back()}] = ++board_.last_number;
  thread.rows.mixed |= result.mixed;
  return std::nullopt;
}

void ScanWorker::StepStage(const std::shared_ptr<Thread>& thread, const columns::Unit& unit, Instant give_up) {
  const std::optional<uint64_t> unreadable = RunUnit(*thread, unit);
  if (!unreadable) return thread->scan().task.partitions().empty() ? Step(thread) : Finish(*thread);
  if (world_.now() < give_up && !thread->scan().dropped) {
    busy_until = std::max(busy_until, world_.now() + 100ms);
    return process.After(100ms, [=, this] { StepStage(thread, unit, give_up); });
  }
  queue_->Fail(thread->turn, Error(sqlstate::kUnavailable, "no input"), unreadable);
  FreeThread();
}

void ScanWorker::SetStageOutput(Thread& thread, schedule::pb::FromWorker::Batch& batch) {
  const OpenScan& scan = thread.scan();
  const auto rows = std::make_shared<const ShuffleRows>(std::move(thread.rows));
  if (!scan.task.keeps_output()) {
    batch.set_output(std::to_string(board_.results.size()) + std::string(padding_bytes, ' '));
    board_.results.push_back(rows);
    return;
  }
  batch.clear_output();
  if (rows->rows.empty()) return;
  exec::pb::KeptOutput& kept = *batch.mutable_kept();
  kept.set_id(++board_.last_number);
  kept.set_rows(rows->rows.size());
  kept.set_stored_bytes(kept.rows() * scan.plan->row_bytes);
  kept.mutable_bucket_bytes()->resize(static_cast<int>(scan.task.buckets()), 0);
  for (const uint32_t bucket : rows->rows | std::views::keys) {
    (*kept.mutable_bucket_bytes())[static_cast<int>(bucket)] += scan.plan->row_bytes;
  }
  outputs[kept.id()] = rows;
}

}  // namespace varve::sim
