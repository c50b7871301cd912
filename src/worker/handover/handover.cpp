#include "worker/handover/handover.h"

#include <spdlog/spdlog.h>

#include "cache/entry_name.h"
#include "worker/handover/calls.h"

namespace varve::worker {
namespace {

using placement::WarehouseView;
using placement::WorkerSet;
using placement::pb::Member;

constexpr Duration kLongestJoin = 30s;
constexpr Duration kLongestLeave = 20s;
// For the others of the same resize to be listed. Without them, entries would go to a worker that does not keep them.
constexpr Duration kWaitForOthers = 500ms;
constexpr Duration kWaitForOtherLeavers = 1s;
// Every worker has the joined tables, so a few are asked.
constexpr size_t kSourcesOfJoined = 8;

bool Has(const WorkerSet& workers, const std::string& name) {
  return std::ranges::contains(workers.members(), name, &Member::name);
}

}  // namespace

void Handover::Join(const std::stop_token& stop) {
  const Instant began = Now();
  const std::string& self = neighbours_.self();
  const auto listed = [&](const WarehouseView& view) { return Has(view.staying, self) && !Has(view.serving, self); };
  neighbours_.SetPredecessors(neighbours_.Await(listed, began + kLongestJoin, stop)->serving);
  const auto complete = [](const WarehouseView& view) {
    return view.serving.members().empty() || view.staying.members().size() >= view.wanted;
  };
  const Neighbours::View view = neighbours_.Await(complete, Now() + kWaitForOthers, stop);
  const uint64_t bytes = Pull(MoveQueue(shelf_.Choose(AskWhatToPull(*view), 1)), began + kLongestJoin, stop);
  spdlog::info("warmed with {} KB in {} ms", bytes >> 10, (Now() - began) / 1ms);
}

std::vector<Move> Handover::AskWhatToPull(const WarehouseView& view) {
  const std::span<const Member> sources = view.serving.members();
  const placement::WorkerSeed self = placement::SeedOf(neighbours_.self());
  pb::HandoverRequest request;
  request.mutable_list()->set_heir(self);
  request.mutable_list()->mutable_workers()->Assign(view.staying.seeds().begin(), view.staying.seeds().end());
  std::vector<HandoverCall> calls;
  for (size_t i = 0; i < sources.size(); ++i) {
    request.mutable_list()->set_joined((self + i) % sources.size() < kSourcesOfJoined);
    calls.emplace_back(caller_, sources[i].address(), request);
  }
  std::vector<Move> moves;
  for (size_t i = 0; i < sources.size(); ++i) {
    pb::Entries listed = calls[i].Await().value_or(pb::Entries());
    for (pb::Entry& entry : *listed.mutable_entries()) moves.push_back({sources[i].address(), std::move(entry)});
  }
  return moves;
}

uint64_t Handover::Pull(MoveQueue moves, Instant deadline, const std::stop_token& stop) {
  uint64_t bytes = 0;
  while (Now() < deadline && !stop.stop_requested()) {
    std::optional<MoveQueue::Batch> batch = moves.Next();
    if (!batch) break;
    pb::HandoverRequest request;
    *request.mutable_pull() = std::move(batch->entries);
    if (const auto entries = HandoverCall(caller_, batch->peer, request).Await()) {
      bytes += shelf_.PutIn(*entries);
    } else {
      moves.GiveUp(batch->peer);
    }
  }
  return bytes;
}

void Handover::Leave() {
  const Instant began = Now();
  const Instant deadline = began + kLongestLeave;
  const std::string& self = neighbours_.self();
  shelf_.Close();
  const auto shrunk = [&](const WarehouseView& view) {
    return !Has(view.staying, self) && view.staying.members().size() <= view.wanted;
  };
  neighbours_.Await(shrunk, began + kWaitForOtherLeavers);
  uint64_t bytes = 0;
  // Again if the heirs have changed meanwhile. They decline what they have.
  for (WorkerSet served; Now() < deadline;) {
    WorkerSet heirs;
    for (const Neighbours::View view = neighbours_.view(); const Member& member : view->staying.members()) {
      if (member.name() != self) heirs.Add(member);
    }
    if (heirs.members().empty() || std::ranges::equal(heirs.seeds(), served.seeds())) break;
    bytes += Give(MoveQueue(AskWhatToGive(heirs)), deadline);
    served = std::move(heirs);
  }
  spdlog::info("handed over {} KB in {} ms", bytes >> 10, (Now() - began) / 1ms);
}

std::vector<Move> Handover::AskWhatToGive(const WorkerSet& heirs) {
  std::map<std::string, pb::HandoverRequest> offers;
  for (pb::Entry& entry : shelf_.List([](catalog::FileId, cache::Heat) { return true; })) {
    const std::string& heir = heirs.OwnerOf(cache::FileOfEntry(entry.name()).value_or(0))->address();
    *offers[heir].mutable_offer()->add_entries() = std::move(entry);
  }
  std::map<std::string, HandoverCall> calls;
  for (const auto& [heir, offer] : offers) calls.try_emplace(heir, caller_, heir, offer);
  std::vector<Move> moves;
  for (auto& [heir, call] : calls) {
    pb::Entries wanted = call.Await().value_or(pb::Entries());
    for (pb::Entry& entry : *wanted.mutable_entries()) moves.push_back({heir, std::move(entry)});
  }
  return moves;
}

uint64_t Handover::Give(MoveQueue moves, Instant deadline) {
  uint64_t bytes = 0;
  while (Now() < deadline) {
    std::optional<MoveQueue::Batch> batch = moves.Next();
    if (!batch) break;
    pb::HandoverRequest request;
    *request.mutable_give() = std::move(batch->entries);
    const uint64_t batch_bytes = shelf_.TakeOut(*request.mutable_give());
    if (HandoverCall(caller_, batch->peer, request).Await()) {
      bytes += batch_bytes;
    } else {
      moves.GiveUp(batch->peer);
    }
  }
  return bytes;
}

}  // namespace varve::worker
