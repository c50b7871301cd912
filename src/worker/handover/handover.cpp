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

// In the order of their first moves, and without joined tables.
std::vector<pb::HandoverRequest::File> FilesOf(std::span<const Move> moves) {
  std::vector<pb::HandoverRequest::File> files;
  std::map<catalog::FileId, size_t> places;
  for (const Move& move : moves) {
    if (move.entry.joined()) continue;
    const auto [place, is_new] = places.try_emplace(FileOf(move.entry), files.size());
    if (is_new) files.emplace_back().set_id(place->first);
    files[place->second].set_hot_bytes(files[place->second].hot_bytes() + move.entry.size());
  }
  return files;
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
  std::vector<Move> moves = AskWhatToPull(*view);
  DropUnused(moves);
  LoadPresent(moves, stop);
  moves = shelf_.Choose(std::move(moves), 1);
  GroupByFile(moves);
  const std::vector<pb::HandoverRequest::File> files = FilesOf(moves);
  std::map<catalog::FileId, size_t> missing;
  for (const Move& move : moves) ++missing[FileOf(move.entry)];
  const auto on_pulled = [&](const pb::Entries& pulled) {
    for (const pb::Entry& entry : pulled.entries()) {
      if (--missing[FileOf(entry)] == 0 && !entry.joined()) on_warm(FileOf(entry));
    }
  };
  const uint64_t bytes = Run({Direction::kPull, began + schedule::kLongestJoin, stop, Urgency::kInLulls, on_pulled},
                             MoveQueue(std::move(moves)));
  if (!stop.stop_requested()) TellOldOwners(files);
  spdlog::info("warmed with {} KB in {} ms", bytes >> 10, (Now() - began) / 1ms);
}

void Handover::LoadPresent(std::span<const Move> moves, const std::stop_token& stop) {
  for (const Move& move : moves) {
    if (stop.stop_requested() || !shelf_.Load(move.entry)) return;
  }
}

// Hashing alone would give a newcomer up to three times its share, until copies had been made.
void Handover::TellOldOwners(std::span<const pb::HandoverRequest::File> files) {
  const Neighbours::View view = neighbours_.view();
  std::map<std::string, pb::HandoverRequest> requests;
  for (const pb::HandoverRequest::File& file : files) {
    if (const Member* owner = view->serving.OwnerOf(file.id()))
      *requests[owner->address()].mutable_keep()->add_files() = file;
  }
  std::vector<HandoverCall> calls;
  calls.reserve(requests.size());
  for (const auto& [owner, request] : requests) calls.emplace_back(caller_, owner, request);
  for (HandoverCall& call : calls) call.Await();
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
    calls.emplace_back(caller_, sources[i].address(), request, HandoverCall::kNewcomersPatience);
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
  std::vector<Move> wanted;
  for (const pb::Entry& entry : listed.entries()) wanted.push_back({peer, entry});
  DropUnused(wanted);
  uint64_t bytes = 0;
  std::vector<Move> missing;
  for (const Move& move : wanted) {
    bytes += move.entry.size();
    if (shelf_.Wants(move.entry)) missing.push_back(move);
  }
  if (bytes > room_bytes || shelf_.ChooseSpare(missing).size() < missing.size()) return 0;
  LoadPresent(wanted, stop);
  Run({Direction::kPull, Now() + schedule::kLongestJoin, stop}, MoveQueue(std::move(missing)));
  // The peer may have converted or evicted a few meanwhile.
  const auto arrived = std::ranges::count_if(wanted, [&](const Move& move) { return shelf_.Has(move.entry); });
  return 10 * arrived >= 9 * std::ssize(wanted) ? bytes : 0;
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
  const Urgency urgency = is_standby ? Urgency::kLeisurely : Urgency::kNowIfInUse;
  return Run({Direction::kGive, deadline, stop, urgency}, MoveQueue(std::move(moves)));
}

uint64_t Handover::Run(const Transfer& transfer, MoveQueue moves) {
  struct UnderWay {
    std::string peer;
    uint64_t bytes;
    Instant sent;
    HandoverCall call;
  };
  const bool pulls = transfer.direction == Direction::kPull;
  const bool rests = transfer.urgency == Urgency::kLeisurely;
  const Duration patience =
      transfer.urgency == Urgency::kInLulls ? HandoverCall::kNewcomersPatience : HandoverCall::kPatience;
  std::deque<UnderWay> under_way;
  TransferWindow window;
  uint64_t moved = 0;
  while (Now() < transfer.deadline && !transfer.stop.stop_requested()) {
    const bool may_send = rests ? under_way.empty() : window.HasRoom();
    if (std::optional<MoveQueue::Batch> batch = may_send ? moves.Next() : std::nullopt) {
      pb::HandoverRequest request;
      request.set_yields(transfer.urgency == Urgency::kNowIfInUse ? !IsInUse(batch->entries.entries(0))
                                                                  : transfer.urgency != Urgency::kNow);
      if (rests) shelf_.AwaitLull();
      *(pulls ? request.mutable_pull() : request.mutable_give()) = std::move(batch->entries);
      if (!pulls) shelf_.TakeOut(*request.mutable_give());
      window.Sent(batch->bytes);
      under_way.push_back({batch->peer, batch->bytes, Now(), HandoverCall(caller_, batch->peer, request, patience)});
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
    if (rests) std::this_thread::sleep_for(schedule::kStandbyRestFactor * std::min(took, schedule::kTransferDelay));
  }
  return moved;
}

}  // namespace varve::worker
