#include "worker/handover/join.h"

#include <spdlog/spdlog.h>

#include <future>

#include "worker/handover/calls.h"

namespace varve::worker {
namespace {

using placement::WarehouseView;
using placement::pb::Member;
using Source = JoinProgress::Source;

// One thread takes in about 150 MB/s.
constexpr size_t kMostPullingThreads = 8;
// The store's bytes cost the old owners nothing, but they cost money, so a quick join does without them.
constexpr Duration kAskStoreAfter = 3s;
// By then the warehouse gains more from the worker's cores than it loses by a rare miss.
constexpr Duration kNearlyWarmWillDoAfter = 10s;

// In the order of their first moves.
std::vector<pb::HandoverRequest::File> FilesOf(std::span<const Move> moves) {
  std::vector<pb::HandoverRequest::File> files;
  std::map<catalog::FileId, size_t> places;
  for (const Move& move : moves) {
    const auto [place, is_new] = places.try_emplace(KeyOf(move.entry), files.size());
    if (is_new) files.emplace_back().set_id(place->first);
    files[place->second].set_hot_bytes(files[place->second].hot_bytes() + move.entry.size());
  }
  return files;
}

}  // namespace

void Join::Run() {
  const std::string& self = neighbours_.self();
  const auto listed = [&](const WarehouseView& view) { return view.staying.Has(self) && !view.serving.Has(self); };
  neighbours_.SetPredecessors(neighbours_.Await(listed, began_ + schedule::kWaitToBeListed, stop_)->serving);
  const auto complete = [](const WarehouseView& view) {
    return view.serving.members().empty() || view.staying.members().size() >= view.wanted;
  };
  std::vector<Move> hot = AskWhatToPull(*neighbours_.Await(complete, Now() + schedule::kWaitForOthers, stop_));
  DropUnused(hot);
  std::vector<Move> moves = shelf_.Choose(hot, 1);
  GroupByFile(moves);
  const auto own = std::ranges::find_if(moves, [](const Move& move) { return !move.entry.joined(); });
  Pull({moves.begin(), own});
  moves.erase(moves.begin(), own);
  files_ = FilesOf(moves);
  progress_ = JoinProgress(hot, moves);
  // One that has come back with its disk is better at once than its stand-ins.
  if (progress_.is_nearly_warm()) BecomeReady();
  shelf_.LoadPresent(hot, stop_);
  GetFiles(moves);
  if (progress_.is_nearly_warm()) BecomeReady();
  // The store has no orders of rows, and its last files were cut short.
  if (fetched_files_ > 0) Pull(shelf_.Choose(std::move(moves), 1));
  BecomeReady();
  spdlog::info("warmed with {} KB in {} ms, and {} files from the store", pulled_bytes_ >> 10, (Now() - began_) / 1ms,
               fetched_files_.load());
}

void Join::Pull(std::vector<Move> moves, bool counts) {
  Handover::Transfer transfer{Handover::Direction::kPull, began_ + schedule::kLongestJoin, stop_,
                              Handover::Urgency::kInLulls};
  if (counts) {
    transfer.is_wanted = [this](const pb::Entry& entry) { return Claim(KeyOf(entry), Source::kPeers); };
    transfer.on_pulled = [this](const pb::Entries& pulled) {
      for (const pb::Entry& entry : pulled.entries()) {
        std::unique_lock lock(mutex_);
        if (!progress_.NotePulled(entry)) continue;
        lock.unlock();
        NoteWarm(KeyOf(entry));
      }
    };
  }
  pulled_bytes_ += handover_.Run(transfer, MoveQueue(std::move(moves))).bytes;
}

// If the system refuses a thread, std::async leaves its work to this one.
void Join::GetFiles(const std::vector<Move>& moves) {
  if (moves.empty()) return;
  std::vector<std::vector<Move>> shares(std::min({threads_, kMostPullingThreads, files_.size()}));
  const auto same_file = [](const Move& a, const Move& b) { return KeyOf(a.entry) == KeyOf(b.entry); };
  for (size_t turn = 0; const auto& of_file : moves | std::views::chunk_by(same_file))
    shares[turn++ % shares.size()].append_range(of_file);
  std::vector<std::future<void>> pulls;
  pulls.reserve(shares.size());
  for (std::vector<Move>& share : shares) pulls.push_back(std::async([&] { Pull(std::move(share), /*counts=*/true); }));
  const std::stop_source pulls_ended;
  std::future<void> fetches = std::async([&] { FetchFromStore(pulls_ended.get_token()); });
  for (std::future<void>& pull : pulls) pull.get();
  pulls_ended.request_stop();
  fetches.get();
}

// A silent store must not hold the worker back, so the fetches end with the pulls.
void Join::FetchFromStore(const std::stop_token& pulls_ended) {
  neighbours_.Await([](const WarehouseView&) { return false; }, Now() + kAskStoreAfter, pulls_ended);
  if (pulls_ended.stop_requested()) return;
  const auto claim = [this](catalog::FileId file) { return Claim(file, Source::kStore) && ++fetched_files_ > 0; };
  hooks_.fetch(claim, pulls_ended, [this](catalog::FileId file) {
    std::unique_lock lock(mutex_);
    progress_.NoteFetched(file);
    lock.unlock();
    NoteWarm(file);
  });
}

bool Join::Claim(catalog::FileId file, Source source) {
  const std::lock_guard lock(mutex_);
  return progress_.Claim(file, source);
}

void Join::NoteWarm(catalog::FileId file) {
  if (is_ready_) return;
  hooks_.on_warm(file);
  std::unique_lock lock(mutex_);
  if (!progress_.is_nearly_warm() || Now() - began_ < kNearlyWarmWillDoAfter) return;
  lock.unlock();
  BecomeReady();
}

void Join::BecomeReady() {
  if (stop_.stop_requested() || is_ready_.exchange(true)) return;
  TellOldOwners(files_);
  hooks_.on_ready();
}

// Hashing alone would give a newcomer up to three times its share, until copies had been made.
void Join::TellOldOwners(std::span<const pb::HandoverRequest::File> files) {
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

std::vector<Move> Join::AskWhatToPull(const WarehouseView& view) {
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

}  // namespace varve::worker
