#include "worker/handover/offers.h"

#include <algorithm>
#include <thread>

#include "schedule/thresholds.h"
#include "worker/handover/calls.h"

namespace varve::worker {
namespace {

using placement::WarehouseView;
using placement::WorkerSet;
using placement::pb::Member;

// A pass over a large cache's index takes at most one part in so many of the time.
constexpr int kRestOverListing = 50;
constexpr Duration kAskHeirsEvery = 50ms;
// Past this, as while the disk hangs, further offers are dropped.
constexpr size_t kMostWaitingMoves = 1'000'000;

// A large group changes a little with every load, and offering it names all of its entries.
bool IsMuchTheSame(Shelf::Tally before, Shelf::Tally now) {
  constexpr uint64_t kLargeBytes = 8 << 20;
  constexpr uint64_t kSlackDivisor = 32;
  const uint64_t slack = before.bytes < kLargeBytes ? 0 : before.bytes / kSlackDivisor;
  const auto [fewer, more] = std::minmax(before.bytes, now.bytes);
  return before.bits_of_uses == now.bits_of_uses && more - fewer <= slack;
}

}  // namespace

bool OfferInbox::Add(const std::string& holder, const pb::Entries& offer) {
  const std::lock_guard lock(mutex_);
  if (!offer.entries().empty() && holder != Move::kOwnDisk && moves_.size() < kMostWaitingMoves) {
    for (const pb::Entry& entry : offer.entries()) moves_.push_back({holder, entry});
    waiting_.insert(holder);
    has_moves_.notify_one();
  }
  return waiting_.contains(holder) || taken_.contains(holder);
}

std::vector<Move> OfferInbox::Take(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  taken_.clear();
  has_moves_.wait(lock, stop, [this] { return !moves_.empty(); });
  if (stop.stop_requested()) return {};
  taken_.swap(waiting_);
  return std::exchange(moves_, {});
}

void Offers::Leave() {
  const Instant began = Now();
  const Instant deadline = began + schedule::kLongestLeave;
  const std::string& self = neighbours_.self();
  shelf_.Close();
  const auto shrunk = [&](const WarehouseView& view) {
    return !view.staying.Has(self) && view.staying.members().size() <= view.wanted;
  };
  neighbours_.Await(shrunk, began + schedule::kWaitForOtherLeavers);
  // Again if the heirs have changed meanwhile. They pull only what they lack.
  for (WorkerSet served; Now() < deadline;) {
    WorkerSet heirs = neighbours_.view()->staying.Without(self);
    if (heirs.members().empty() || std::ranges::equal(heirs.seeds(), served.seeds())) break;
    Requests requests = Deal(shelf_.List([](placement::Key, cache::Heat) { return true; }), heirs, false);
    for (; !requests.empty() && Now() < deadline; std::this_thread::sleep_for(kAskHeirsEvery)) {
      for (const auto& [heir, reply] : Send(requests)) {
        requests[heir].mutable_offer()->Clear();
        if (!reply || !reply->is_pulling()) requests.erase(heir);
      }
    }
    served = std::move(heirs);
  }
  spdlog::info("handed over its cache in {} ms", (Now() - began) / 1ms);
}

void Offers::KeepStandbysUntil(const std::stop_token& stop) {
  for (Duration rest = schedule::kStandbyPeriod;;) {
    const Neighbours::View view = neighbours_.Await([](const auto&) { return false; }, Now() + rest, stop);
    if (stop.stop_requested()) return;
    const WorkerSet heirs = view->serving.Without(neighbours_.self());
    const Instant began = Now();
    shelf_.RenewStandbys();
    // While workers come or go, the link has better things to do, and the runners-up are about to change.
    const bool is_settled = view->draining() == 0 && view->serving.members().size() == view->listed;
    std::vector<pb::Entry> entries = is_settled ? DueStandbys(*view, heirs) : std::vector<pb::Entry>();
    rest = std::max(schedule::kStandbyPeriod, kRestOverListing * (Now() - began));
    const Replies replies = Send(Deal(std::move(entries), heirs, /*is_standby=*/true));
    std::erase_if(offered_, [&](const auto& key) {
      const auto reply = replies.find(key.second.heir);
      return reply != replies.end() && !reply->second;
    });
  }
}

Offers::Requests Offers::Deal(std::vector<pb::Entry> entries, const WorkerSet& heirs, bool is_standby) const {
  const Neighbours::View view = neighbours_.view();
  const auto self = std::ranges::find(view->serving.members(), neighbours_.self(), &Member::name);
  Requests requests;
  if (self == view->serving.members().end()) return requests;
  for (pb::Entry& entry : entries) {
    pb::HandoverRequest& request = requests[heirs.OwnerOf(KeyOf(entry))->address()];
    *request.mutable_offer()->add_entries() = std::move(entry);
  }
  for (pb::HandoverRequest& request : requests | std::views::values) {
    request.set_holder(self->address());
    request.set_is_standby(is_standby);
  }
  return requests;
}

Offers::Replies Offers::Send(const Requests& requests) {
  std::map<std::string, HandoverCall> calls;
  for (const auto& [heir, request] : requests) calls.try_emplace(heir, caller_, heir, request);
  Replies replies;
  for (auto& [heir, call] : calls) replies[heir] = call.Await();
  return replies;
}

std::vector<pb::Entry> Offers::DueStandbys(const WarehouseView& view, const WorkerSet& heirs) {
  if (heirs.members().empty()) return {};
  const auto deserves_one = [](placement::Key, cache::Heat heat) {
    return heat.uses >= schedule::kUsesForStandby && !heat.joined;
  };
  // A key is offered again once it has more to offer, or its hottest entry has twice the uses.
  std::map<placement::Key, Shelf::Tally> due = shelf_.TallyByKey(deserves_one);

  const Instant now = Now();
  std::erase_if(offered_, [&](const auto& entry) { return now - entry.second.at > kOfferAgainAfter; });
  std::erase_if(due, [&](const auto& entry) {
    const auto& [key, content] = entry;
    const Member& heir = *heirs.OwnerOf(key);
    if (view.serving.OwnerOf(key)->name() != neighbours_.self()) return true;
    Offered& offered = offered_[key];
    if (offered.heir_incarnation == heir.incarnation() && IsMuchTheSame(offered.content, content)) return true;
    offered = {heir.address(), heir.incarnation(), content, now};
    return false;
  });
  if (due.empty()) return {};
  return shelf_.List(
      [&](placement::Key key, cache::Heat heat) { return deserves_one(key, heat) && due.contains(key); });
}

}  // namespace varve::worker
