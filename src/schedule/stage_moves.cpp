// How a StageGraph copies outputs between workers: to keep spares, to let a worker leave, and to collect small ones.

#include <algorithm>
#include <ranges>

#include "schedule/stage_graph.h"
#include "schedule/thresholds.h"

namespace varve::schedule {
namespace {

using pb::ToWorker;

// A younger query loses little by making its outputs again.
constexpr Duration kAgeForSpares = 2s;
// While no worker is being lost, a stage gets spares once the query has worked a second for so many of its bytes.
// Copying them then costs a few hundredths of what it protects.
constexpr uint64_t kSpareBytesPerWorkSecond = 8 << 20;
// For this long after a loss, another is expected, and every stage gets them.
constexpr Duration kWaryAfterLoss = 10min;
// A move that fails or is overtaken wastes no more than this.
constexpr uint64_t kMostSpareBytesInOneMove = 32 << 20;
// After a worker had no room for spares, or could not fetch them.
constexpr Duration kPauseAfterFailedSpares = 1s;

std::string_view HostOf(const Worker& worker) {
  return std::string_view(worker.address).substr(0, worker.address.rfind(':'));
}

// The first of `owners` from `turn` on that is on another host than `holder`, or else the first other.
WorkerId KeeperOfSpares(const Workers& workers, const Owners& owners, WorkerId holder, uint64_t turn) {
  WorkerId keeper = kNobody;
  for (size_t step = 0; step < owners.size(); ++step) {
    const WorkerId next = owners.InTurn(turn + step);
    if (HostOf(workers.at(next)) != HostOf(workers.at(holder))) return next;
    if (keeper == kNobody && next != holder) keeper = next;
  }
  return keeper;
}

}  // namespace

void StageGraph::PlanMoves(Instant now) {
  next_move_ = now + kPauseBetweenMoves;
  MoveOffLeavingWorkers(now);
  AnnounceMoves();
  KeepSpares(now);
  std::set<WorkerId> busy;
  for (const auto& [id, stage] : stages_) {
    for (const Output& output : stage.outputs) busy.insert({output.holder, output.spare.holder});
  }
  for (const auto& [id, move] : moves_) busy.insert({move.from, move.to});
  // The others have no reason to send heartbeats.
  std::erase_if(awaited_, [&](const auto& entry) { return !busy.contains(entry.first); });
}

bool StageGraph::UseSparesInsteadOf(WorkerId holder) {
  std::vector<Copy> spares;
  bool held_any = false;
  for (auto& [id, stage] : stages_) {
    for (Output& output : stage.outputs) {
      if (output.spare.holder == holder) spares.push_back(std::exchange(output.spare, {}));
      if (output.holder != holder) continue;
      held_any = true;
      if (output.spare.holder != kNobody) Replace(output, std::exchange(output.spare, {}));
    }
  }
  Release(spares);
  return held_any;
}

void StageGraph::Replace(Output& output, Copy copy) {
  moved_originals_.push_back({std::exchange(output.id, copy.id), std::exchange(output.holder, copy.holder)});
  if (output.spare.holder == output.holder) moved_originals_.push_back(std::exchange(output.spare, {}));
}

void StageGraph::MoveOffLeavingWorkers(Instant now) {
  for (const WorkerId holder : awaited_ | std::views::keys) {
    if (workers_.at(holder).draining) UseSparesInsteadOf(holder);
  }
  std::map<WorkerId, std::vector<OutputId>> leaving;
  for (const auto& [id, stage] : stages_) {
    for (const Output& output : stage.outputs) {
      if (workers_.at(output.holder).draining) leaving[output.holder].push_back(output.id);
    }
  }
  for (const auto& [id, move] : moves_) leaving.erase(move.from);

  for (const auto& [from, outputs] : leaving) {
    const Owners heirs(workers_, workers_.at(from).warehouse, kNobody, Avoided());
    std::map<WorkerId, std::vector<OutputId>> shares;
    for (const OutputId output : outputs) shares[heirs.InTurn(output)].push_back(output);
    shares.erase(kNobody);
    for (auto& [to, share] : shares) StartMove({from, to, std::move(share)}, now);
  }
}

std::vector<ScanId> StageGraph::StagesWorthSpares(Instant now) const {
  const bool is_wary = workers_.last_loss && now - *workers_.last_loss < kWaryAfterLoss;
  const auto pays = [&](const Stage& stage) {
    if (now - began_ < kAgeForSpares || stage.request.is_light) return false;
    uint64_t bytes = 0;
    for (const Output& output : stage.outputs) bytes += output.stored_bytes;
    return is_wary || std::cmp_less(bytes / kSpareBytesPerWorkSecond, work_ / 1s);
  };
  std::vector<ScanId> worthy;
  // The newest first. One whose readers have ended counts too, since the planner may add another.
  for (const auto& [id, stage] : stages_ | std::views::reverse) {
    if (stage.request.keeps_spares.value_or(pays(stage))) worthy.push_back(id);
  }
  return worthy;
}

// Each holder gives one move at a time, which leaves most of its link to the stages.
void StageGraph::KeepSpares(Instant now) {
  const std::vector<ScanId> worthy = StagesWorthSpares(now);
  if (worthy.empty()) return;
  std::map<WorkerId, uint64_t> bytes_from;
  for (const auto& [id, move] : moves_) bytes_from[move.from] = kMostSpareBytesInOneMove;
  std::erase_if(spares_resume_, [&](const auto& entry) { return entry.second <= now; });
  std::map<WorkerId, std::vector<OutputId>> lacking;
  for (const ScanId id : worthy) {
    for (const Output& output : stages_.at(id).outputs) {
      if (output.spare.holder != kNobody || spares_resume_.contains(output.holder)) continue;
      if (uint64_t& bytes = bytes_from[output.holder]; bytes < kMostSpareBytesInOneMove) {
        bytes += output.stored_bytes;
        lacking[output.holder].push_back(output.id);
      }
    }
  }
  if (lacking.empty()) return;
  const Owners owners(workers_, stages_.begin()->second.request.warehouse, kNobody, Avoided());
  if (owners.exhausted()) return;
  for (auto& [from, outputs] : lacking) {
    const WorkerId to = KeeperOfSpares(workers_, owners, from, next_keeper_++);
    if (to != kNobody) StartMove({from, to, std::move(outputs), /*makes_spares=*/true}, now);
  }
}

void StageGraph::CollectSmallOutputs(Stage& stage, Instant now) {
  std::map<WorkerId, std::vector<OutputId>> held;
  uint64_t bytes = 0;
  for (const Output& output : stage.outputs) {
    held[output.holder].push_back(output.id);
    bytes += output.stored_bytes;
  }
  const size_t enough = 1 + bytes / kCollectedBytesPerHolder;
  if (stage.collected || held.size() <= std::max(kMostHoldersOfSmallBroadcast, 2 * enough)) return;
  stage.collected = true;
  const Owners collectors(workers_, stage.request.warehouse, kNobody, Avoided());
  size_t turn = 0;
  for (auto& [from, outputs] : held) {
    const WorkerId to = collectors.InTurn(stage.request.query + turn++ % enough);
    if (to != from && to != kNobody) StartMove({from, to, std::move(outputs)}, now);
  }
}

void StageGraph::StartMove(Move move, Instant now) {
  ToWorker message;
  message.set_scan(runner_.NewId());
  message.mutable_adopt()->set_query(stages_.begin()->second.request.query);
  message.mutable_adopt()->set_address(workers_.at(move.from).address);
  message.mutable_adopt()->mutable_ids()->Assign(move.outputs.begin(), move.outputs.end());
  message.mutable_adopt()->set_are_spares(move.makes_spares);
  effects_.Send(move.to, message);
  awaited_.try_emplace(move.to, now);
  moves_[message.scan()] = std::move(move);
}

void StageGraph::OnAdopted(ScanId id, pb::Outputs& copies) {
  const auto entry = moves_.extract(id);
  if (entry.empty()) return;
  const Move& move = entry.mapped();
  changed_ = true;
  std::map<OutputId, OutputId*> copy_of;
  for (auto [original, copy] : std::views::zip(move.outputs, *copies.mutable_ids())) copy_of[original] = &copy;

  for (auto& [each, stage] : stages_) {
    for (Output& output : stage.outputs) {
      if (output.holder != move.from || !copy_of.contains(output.id)) continue;
      if (move.makes_spares && output.spare.holder != kNobody) continue;
      const Copy copy{std::exchange(*copy_of.at(output.id), 0), move.to};
      move.makes_spares ? void(output.spare = copy) : Replace(output, copy);
    }
  }
  if (move.makes_spares && copy_of.size() < move.outputs.size())
    spares_resume_[move.from] = now_ + kPauseAfterFailedSpares;
}

void StageGraph::AnnounceMoves() {
  if (moved_originals_.empty()) return;
  for (const auto& [id, stage] : stages_) {
    Scan* scan = runner_.Find(stage.scan);
    // Without its lost outputs, a broadcast's list would pass for the whole.
    const auto complete = [&](const StageInput& input) { return stages_.at(input.stage).complete; };
    if (scan && std::ranges::all_of(stage.request.inputs, complete)) {
      scan->Relocate(Locations(stage));
    }
  }
  Release(std::exchange(moved_originals_, {}));
}

}  // namespace varve::schedule
