#include "worker/handover/handover.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "worker/handover/calls.h"

namespace varve::worker {
namespace {

using placement::WarehouseView;
using placement::WorkerSet;

// About a thirtieth of a core at either end.
constexpr uint64_t kStandbyBytesPerThreadSecond = 16 << 20;
// One group leaves room for the copies of others.
constexpr uint64_t kGroupRoomDivisor = 2;

}  // namespace

uint64_t Handover::Copy(placement::Key key, const std::string& peer, uint64_t room_bytes, const std::stop_token& stop) {
  pb::HandoverRequest request;
  request.mutable_list()->set_key(key);
  const pb::Entries listed = HandoverCall(caller_, peer, request).Await().value_or(pb::Entries());
  std::vector<Move> wanted;
  for (const pb::Entry& entry : listed.entries()) wanted.push_back({peer, entry});
  DropUnused(wanted);
  if (placement::IsGroup(key)) return CopyHottest(std::move(wanted), room_bytes, stop);
  uint64_t bytes = 0;
  std::vector<Move> missing;
  for (const Move& move : wanted) {
    bytes += move.entry.size();
    if (shelf_.Wants(move.entry)) missing.push_back(move);
  }
  if (bytes > room_bytes || shelf_.ChooseSpare(missing).size() < missing.size()) return 0;
  shelf_.LoadPresent(wanted, stop);
  Run({Direction::kPull, Now() + schedule::kLongestJoin, stop}, MoveQueue(std::move(missing)));
  // The peer may have converted or evicted a few meanwhile.
  const auto arrived = std::ranges::count_if(wanted, [&](const Move& move) { return shelf_.Has(move.entry); });
  return 10 * arrived >= 9 * std::ssize(wanted) ? bytes : 0;
}

// A busy group must get further holders however large it is. They fetch the rest from its files' owners when asked.
uint64_t Handover::CopyHottest(std::vector<Move> wanted, uint64_t room_bytes, const std::stop_token& stop) {
  wanted = ChooseMoves(std::move(wanted), {.for_hot = room_bytes / kGroupRoomDivisor});
  uint64_t bytes = 1;
  for (const Move& move : wanted) bytes += DiskBytesOf(move.entry);
  shelf_.LoadPresent(wanted, stop);
  Run({Direction::kPull, Now() + schedule::kLongestJoin, stop}, MoveQueue(shelf_.ChooseSpare(std::move(wanted))));
  return bytes;
}

void Handover::Leave() {
  const Instant began = Now();
  const Instant deadline = began + schedule::kLongestLeave;
  const std::string& self = neighbours_.self();
  shelf_.Close();
  const auto shrunk = [&](const WarehouseView& view) {
    return !view.staying.Has(self) && view.staying.members().size() <= view.wanted;
  };
  neighbours_.Await(shrunk, began + schedule::kWaitForOtherLeavers);
  uint64_t bytes = 0;
  // Again if the heirs have changed meanwhile. They decline what they have.
  for (WorkerSet served; Now() < deadline;) {
    WorkerSet heirs = neighbours_.view()->staying.Without(self);
    if (heirs.members().empty() || std::ranges::equal(heirs.seeds(), served.seeds())) break;
    bytes += Offer(shelf_.List([](catalog::FileId, cache::Heat) { return true; }), heirs, false, deadline).bytes;
    served = std::move(heirs);
  }
  spdlog::info("handed over {} KB in {} ms", bytes >> 10, (Now() - began) / 1ms);
}

Handover::Outcome Handover::Offer(std::vector<pb::Entry> entries, const WorkerSet& heirs, bool is_standby,
                                  Instant deadline, const std::stop_token& stop) {
  std::map<std::string, pb::HandoverRequest> offers;
  for (pb::Entry& entry : entries) {
    pb::HandoverRequest& offer = offers[heirs.OwnerOf(KeyOf(entry))->address()];
    offer.set_is_standby(is_standby);
    *offer.mutable_offer()->add_entries() = std::move(entry);
  }
  std::map<std::string, HandoverCall> calls;
  for (const auto& [heir, offer] : offers) calls.try_emplace(heir, caller_, heir, offer);
  std::vector<Move> moves;
  std::set<std::string> silent;
  for (auto& [heir, call] : calls) {
    std::optional<pb::Entries> wanted = call.Await();
    if (!wanted) {
      silent.insert(heir);
      continue;
    }
    for (pb::Entry& entry : *wanted->mutable_entries()) moves.push_back({heir, std::move(entry)});
  }
  std::ranges::stable_sort(moves, Hotter, &Move::entry);
  const Urgency urgency = is_standby ? Urgency::kLeisurely : Urgency::kNowIfInUse;
  Outcome outcome = Run({Direction::kGive, deadline, stop, urgency}, MoveQueue(std::move(moves)));
  outcome.unfinished.merge(silent);
  return outcome;
}

Handover::Outcome Handover::Run(const Transfer& transfer, MoveQueue moves) {
  struct UnderWay {
    std::string peer;
    uint64_t bytes;
    Instant sent;
    HandoverCall call;
    pb::Entries asked;
  };
  const bool pulls = transfer.direction == Direction::kPull;
  const Duration patience =
      transfer.urgency == Urgency::kInLulls ? HandoverCall::kNewcomersPatience : HandoverCall::kPatience;
  std::deque<UnderWay> under_way;
  TransferWindow window;
  Instant rest_until;
  Outcome outcome;
  while (Now() < transfer.deadline && !transfer.stop.stop_requested()) {
    // Replies that lay waiting through a rest would pass for a slow link.
    const bool may_send = window.HasRoom() && (under_way.empty() || Now() >= rest_until);
    if (std::optional<MoveQueue::Batch> batch = may_send ? moves.Next(transfer.is_wanted) : std::nullopt) {
      pb::HandoverRequest request;
      request.set_yields(transfer.urgency == Urgency::kNowIfInUse ? !IsInUse(batch->entries.entries(0))
                                                                  : transfer.urgency != Urgency::kNow);
      if (transfer.urgency == Urgency::kLeisurely) {
        std::this_thread::sleep_until(rest_until);
        rest_until = Now() + Duration(1s) * batch->bytes / (threads_ * kStandbyBytesPerThreadSecond);
      }
      *(pulls ? request.mutable_pull() : request.mutable_give()) = std::move(batch->entries);
      if (!pulls) shelf_.TakeOut(*request.mutable_give());
      window.Sent(batch->bytes);
      under_way.push_back(
          {batch->peer, batch->bytes, Now(), HandoverCall(caller_, batch->peer, request, patience), request.pull()});
      continue;
    }
    if (under_way.empty()) break;
    UnderWay oldest = std::move(under_way.front());
    under_way.pop_front();
    const std::optional<pb::Entries> reply = oldest.call.Await();
    window.Answered(oldest.bytes, Now() - oldest.sent - Duration(reply ? reply->busy_us() : 0));
    if (!reply) {
      moves.GiveUp(oldest.peer);
      outcome.unfinished.insert(oldest.peer);
      continue;
    }
    outcome.bytes += pulls ? shelf_.PutIn(*reply) : oldest.bytes;
    if (transfer.on_pulled) transfer.on_pulled(oldest.asked);
  }
  outcome.unfinished.insert_range(moves.peers());
  return outcome;
}

}  // namespace varve::worker
