#include "worker/handover/handover.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "cache/entry_name.h"
#include "worker/handover/calls.h"

namespace varve::worker {
namespace {

using placement::WarehouseView;
using placement::WorkerSet;
using placement::pb::Member;

catalog::FileId FileOf(const pb::Entry& entry) { return cache::FileOfEntry(entry.name()).value_or(0); }

bool Has(const WorkerSet& workers, const std::string& name) {
  return std::ranges::contains(workers.members(), name, &Member::name);
}

}  // namespace

void Handover::Join(const OnWarm& on_warm, const std::stop_token& stop) {
  const Instant began = Now();
  const std::string& self = neighbours_.self();
  const auto listed = [&](const WarehouseView& view) { return Has(view.staying, self) && !Has(view.serving, self); };
  neighbours_.SetPredecessors(neighbours_.Await(listed, began + schedule::kWaitToBeListed, stop)->serving);
  const auto complete = [](const WarehouseView& view) {
    return view.serving.members().empty() || view.staying.members().size() >= view.wanted;
  };
  const Neighbours::View view = neighbours_.Await(complete, Now() + schedule::kWaitForOthers, stop);
  std::vector<Move> moves = shelf_.Choose(AskWhatToPull(*view), 1);
  GroupByFile(moves);
  std::map<catalog::FileId, size_t> missing;
  for (const Move& move : moves) ++missing[FileOf(move.entry)];
  const auto on_pulled = [&](const pb::Entries& pulled) {
    for (const pb::Entry& entry : pulled.entries()) {
      if (--missing[FileOf(entry)] == 0 && !entry.joined()) on_warm(FileOf(entry));
    }
  };
  const uint64_t bytes =
      Run({Direction::kPull, began + schedule::kLongestJoin, stop, false, on_pulled}, MoveQueue(std::move(moves)));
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
    request.mutable_list()->set_joined((self + i) % sources.size() < schedule::kSourcesOfJoined);
    calls.emplace_back(caller_, sources[i].address(), request);
  }
  std::vector<Move> moves;
  for (size_t i = 0; i < sources.size(); ++i) {
    pb::Entries listed = calls[i].Await().value_or(pb::Entries());
    for (pb::Entry& entry : *listed.mutable_entries()) moves.push_back({sources[i].address(), std::move(entry)});
  }
  return moves;
}

uint64_t Handover::Copy(catalog::FileId file, const std::string& peer, uint64_t room_bytes,
                        const std::stop_token& stop) {
  pb::HandoverRequest request;
  request.mutable_list()->set_file(file);
  const pb::Entries listed = HandoverCall(caller_, peer, request).Await().value_or(pb::Entries());
  uint64_t bytes = 0;
  std::vector<Move> missing;
  for (const pb::Entry& entry : listed.entries()) {
    bytes += entry.size();
    if (!shelf_.Has(entry)) missing.push_back({peer, entry});
  }
  if (bytes > room_bytes || shelf_.ChooseSpare(missing).size() < missing.size()) return 0;
  Run({Direction::kPull, Now() + schedule::kLongestJoin, stop}, MoveQueue(std::move(missing)));
  // The peer may have converted or evicted a few meanwhile.
  const auto arrived =
      std::ranges::count_if(listed.entries(), [&](const pb::Entry& entry) { return shelf_.Has(entry); });
  return 10 * arrived >= 9 * ptrdiff_t{listed.entries_size()} ? bytes : 0;
}

void Handover::Leave() {
  const Instant began = Now();
  const Instant deadline = began + schedule::kLongestLeave;
  const std::string& self = neighbours_.self();
  shelf_.Close();
  const auto shrunk = [&](const WarehouseView& view) {
    return !Has(view.staying, self) && view.staying.members().size() <= view.wanted;
  };
  neighbours_.Await(shrunk, began + schedule::kWaitForOtherLeavers);
  uint64_t bytes = 0;
  // Again if the heirs have changed meanwhile. They decline what they have.
  for (WorkerSet served; Now() < deadline;) {
    WorkerSet heirs = neighbours_.view()->staying.Without(self);
    if (heirs.members().empty() || std::ranges::equal(heirs.seeds(), served.seeds())) break;
    bytes += Offer(shelf_.List([](catalog::FileId, cache::Heat) { return true; }), heirs, false, deadline);
    served = std::move(heirs);
  }
  spdlog::info("handed over {} KB in {} ms", bytes >> 10, (Now() - began) / 1ms);
}

uint64_t Handover::Offer(std::vector<pb::Entry> entries, const WorkerSet& heirs, bool is_standby, Instant deadline,
                         const std::stop_token& stop) {
  std::map<std::string, pb::HandoverRequest> offers;
  for (pb::Entry& entry : entries) {
    pb::HandoverRequest& offer = offers[heirs.OwnerOf(FileOf(entry))->address()];
    offer.set_is_standby(is_standby);
    *offer.mutable_offer()->add_entries() = std::move(entry);
  }
  std::map<std::string, HandoverCall> calls;
  for (const auto& [heir, offer] : offers) calls.try_emplace(heir, caller_, heir, offer);
  std::vector<Move> moves;
  for (auto& [heir, call] : calls) {
    pb::Entries wanted = call.Await().value_or(pb::Entries());
    for (pb::Entry& entry : *wanted.mutable_entries()) moves.push_back({heir, std::move(entry)});
  }
  std::ranges::stable_sort(moves, Hotter, &Move::entry);
  return Run({Direction::kGive, deadline, stop, is_standby}, MoveQueue(std::move(moves)));
}

uint64_t Handover::Run(const Transfer& transfer, MoveQueue moves) {
  struct UnderWay {
    std::string peer;
    uint64_t bytes;
    Instant sent;
    HandoverCall call;
  };
  const bool pulls = transfer.direction == Direction::kPull;
  std::deque<UnderWay> under_way;
  TransferWindow window;
  uint64_t moved = 0;
  while (Now() < transfer.deadline && !transfer.stop.stop_requested()) {
    const bool may_send = transfer.rests ? under_way.empty() : window.HasRoom();
    if (std::optional<MoveQueue::Batch> batch = may_send ? moves.Next() : std::nullopt) {
      pb::HandoverRequest request;
      *(pulls ? request.mutable_pull() : request.mutable_give()) = std::move(batch->entries);
      if (!pulls) shelf_.TakeOut(*request.mutable_give());
      window.Sent(batch->bytes);
      under_way.push_back({batch->peer, batch->bytes, Now(), HandoverCall(caller_, batch->peer, request)});
      continue;
    }
    if (under_way.empty()) break;
    UnderWay oldest = std::move(under_way.front());
    under_way.pop_front();
    const std::optional<pb::Entries> reply = oldest.call.Await();
    const Duration took = Now() - oldest.sent;
    window.Answered(oldest.bytes, took);
    if (!reply) {
      moves.GiveUp(oldest.peer);
      continue;
    }
    moved += pulls ? shelf_.PutIn(*reply) : oldest.bytes;
    if (transfer.on_pulled) transfer.on_pulled(*reply);
    if (transfer.rests)
      std::this_thread::sleep_for(schedule::kStandbyRestFactor * std::min(took, schedule::kTransferDelay));
  }
  return moved;
}

}  // namespace varve::worker
