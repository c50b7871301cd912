#include "worker/warmer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/cancel_scope.h"
#include "base/thread_priority.h"
#include "cache/entry_name.h"

namespace varve::worker {
namespace {

using placement::WarehouseView;
using placement::pb::Member;
using scan::pb::HotFile;

// One group leaves room for the copies of others.
constexpr uint64_t kGroupRoomDivisor = 2;
// A shorter filling ends within the burst that any queue takes, so the others need not hear of it.
constexpr Duration kShortFilling = 1s;
// The pause between notes doubles from the first to the second.
constexpr Duration kFirstNoteAfter = 30s;
constexpr Duration kNotePeriod = 2min;
constexpr Duration kCoolingPeriod = 30min;
constexpr Duration kPatienceForLastNote = 2s;
constexpr Duration kRetiringPeriod = 10s;
constexpr Duration kPatienceWithCoordinators = 1s;
constexpr Duration kRetryPause = 50ms;

void Attempt(std::string_view what, const auto& step) try { step(); } catch (const std::exception& error) {
  spdlog::info("cannot {}: {}", what, error.what());
}

std::vector<Move> MovesFrom(const std::string& peer, std::optional<pb::Entries> listed) {
  std::vector<Move> moves;
  if (!listed) return moves;
  for (pb::Entry& entry : *listed->mutable_entries()) moves.push_back({peer, std::move(entry)});
  return moves;
}

}  // namespace

Warmer::Warmer(Shelf& shelf, Neighbours& neighbours, net::Caller& caller, Preparer& preparer, scan::HeatMap& heat,
               HotNotes notes, size_t threads)
    : shelf_(shelf),
      neighbours_(neighbours),
      caller_(caller),
      preparer_(preparer),
      heat_(heat),
      notes_(std::move(notes)),
      threads_(threads) {}

void Warmer::Reach(Goal goal) {
  std::vector<Move> moves = std::move(goal.chosen);
  moves.append_range(shelf_.Present(goal.listed));
  std::ranges::stable_sort(moves, Hotter, &Move::entry);
  if (goal.pull.on_warm) GroupByFile(moves);
  // Every query waits for its joined tables, so no key is warm before they are.
  const auto own = std::ranges::find_if(moves, [](const Move& move) { return !move.entry.joined(); });
  goal.pull.threads = threads_;
  PullOptions silently = goal.pull;
  silently.on_warm = nullptr;
  uint64_t bytes = Pull(shelf_, caller_, {moves.begin(), own}, silently);
  moves.erase(moves.begin(), own);
  bytes += Pull(shelf_, caller_, std::move(moves), goal.pull);
  if (goal.pull.stop.stop_requested()) return;
  if (goal.on_pulled) goal.on_pulled(bytes);
  if (goal.wants_noted) FollowNotes(goal.wants_noted, goal.note_writers, goal.pull.stop);
}

void Warmer::FollowNotes(const PartFilter& wanted, const std::vector<std::string>& writers,
                         const std::stop_token& stop) {
  const Instant began = Now();
  std::vector<HotFile> noted;
  Attempt("read what was hot", [&] {
    const auto cancel = std::make_shared<Cancellation>();
    const std::stop_callback on_stop(stop, [&] { cancel->Cancel(Error(sqlstate::kCanceled, "warming has ended")); });
    const CancelScope scope(cancel);
    noted = notes_.Read(wanted, writers);
  });
  FileSet files;
  for (const HotFile& part : noted) files.insert(part.file().id());
  const FileSet retired = RetiredAmong(files);
  std::erase_if(noted, [&](const HotFile& part) { return retired.contains(part.file().id()); });
  for (const HotFile& part : noted) {
    if (Owns(scan::KeyOf(part))) heat_.Inherit(part);
  }
  bool has_told = false;
  const absl::Cleanup take_back = [&] {
    if (has_told) hooks_.on_ready(/*fills_cache=*/false);
  };
  const auto in_turn = [&](const HotFile& part) {
    if (!wanted(part)) return false;
    if (Now() - began > kShortFilling && !std::exchange(has_told, true)) hooks_.on_ready(/*fills_cache=*/true);
    return true;
  };
  preparer_.PrepareNoted(noted, in_turn, stop);
}

void Warmer::Start(Hooks hooks) {
  hooks_ = std::move(hooks);
  helpers_.emplace_back([this](const std::stop_token& stop) { InheritUntil(stop); });
  helpers_.emplace_back([this](const std::stop_token& stop) { TakeStandbysUntil(stop); });
  helpers_.emplace_back([this](const std::stop_token& stop) {
    RunBehindQueries();
    Attempt("offer standbys", [&] { offers_.KeepStandbysUntil(stop); });
  });
  helpers_.emplace_back([this](const std::stop_token& stop) { Attempt("retire files", [&] { RetireUntil(stop); }); });
  keeper_ = std::jthread([this](const std::stop_token& give_up) {
    const auto cancel = std::make_shared<Cancellation>();
    const std::stop_callback on_giving_up(give_up, [&] {
      stopping_.request_stop();
      cancel->Cancel(Error(sqlstate::kShutdown, "the worker is stopping"));
    });
    const CancelScope scope(cancel);
    try {
      Join(stopping_.get_token());
    } catch (const std::exception& error) {
      spdlog::warn("cannot warm the cache: {}", error.what());
      if (!stopping_.stop_requested()) hooks_.on_ready(/*fills_cache=*/false);
    }
    Attempt("keep the cache warm", [&] { KeepUp(stopping_.get_token()); });
    kept_.set_value();
  });
}

void Warmer::Stop() {
  if (!stopping_.request_stop() || !keeper_.joinable()) return;
  for (std::jthread& helper : helpers_) helper.request_stop();
  kept_.get_future().wait_for(kPatienceForLastNote);
  keeper_ = {};
}

// It is ready once it is as warm as its peers. What none of them has is best fetched once, by its owner.
void Warmer::Join(const std::stop_token& stop) {
  const Instant began = Now();
  const std::string& self = neighbours_.self();
  const auto is_listed = [&](const WarehouseView& view) { return view.staying.Has(self) && !view.serving.Has(self); };
  neighbours_.SetPredecessors(neighbours_.Await(is_listed, began + schedule::kWaitToBeListed, stop)->serving);
  const auto is_complete = [](const WarehouseView& view) { return view.staying.members().size() >= view.wanted; };
  const auto may_ask = [&](const WarehouseView& view) { return view.serving.members().empty() || is_complete(view); };
  const Neighbours::View view = neighbours_.Await(may_ask, Now() + schedule::kWaitForOthers, stop);
  std::vector<Move> listed = AskPeers(*view);
  DropUnused(listed);
  DropRetired(listed);
  std::vector<Move> chosen = shelf_.Choose(listed, 1);
  DropWhatIsNotWorthWaitingFor(chosen, shelf_.disk_bytes(), view->serving.members().size(), view->wanted);
  const auto become_ready = [&](uint64_t pulled_bytes) {
    TellOldOwners(listed);
    hooks_.on_ready(/*fills_cache=*/false);
    spdlog::info("warmed with {} KB in {} ms", pulled_bytes >> 10, (Now() - began) / 1ms);
    // The first to start would own every key.
    known_ = neighbours_.Await(is_complete, Now() + schedule::kWaitForAllResumed, stop);
  };
  Reach({.listed = listed,
         .chosen = std::move(chosen),
         .pull = {.stop = stop, .patience = HandoverCall::kNewcomersPatience, .on_warm = hooks_.on_warm},
         .on_pulled = become_ready,
         .wants_noted = [this](const HotFile& part) { return part.joined() || Owns(scan::KeyOf(part)); }});
}

void Warmer::KeepUp(const std::stop_token& stop) {
  Duration pause = kFirstNoteAfter;
  for (Instant next_note = Now() + pause, next_cooling = Now() + kCoolingPeriod; !stop.stop_requested();) {
    const auto differs = [&](const WarehouseView& view) {
      return !std::ranges::equal(view.serving.seeds(), known_->serving.seeds());
    };
    const Neighbours::View before = std::exchange(known_, neighbours_.Await(differs, next_note, stop));
    const auto has_gone = [&](auto worker) { return !std::ranges::contains(known_->serving.seeds(), worker); };
    const auto is_orphan = [&](const HotFile& part) {
      const placement::Key key = scan::KeyOf(part);
      return has_gone(placement::SeedOf(before->serving.OwnerOf(key)->name())) && Owns(key);
    };
    // Every worker does this, so reading all notes would cost the square of their number for each that goes.
    std::vector<std::string> gone;
    for (const Member& member : before->serving.members()) {
      if (has_gone(placement::SeedOf(member.name()))) gone.push_back(member.name());
    }
    if (!gone.empty() && known_->wanted > 0) {
      Attempt("fetch what a lost worker had",
              [&] { Reach({.pull = {.stop = stop}, .wants_noted = is_orphan, .note_writers = std::move(gone)}); });
    }
    if (Now() < next_note) continue;
    WriteNote();
    pause = std::min(2 * pause, kNotePeriod);
    next_note = Now() + pause;
    if (Now() < next_cooling) continue;
    heat_.Cool();
    next_cooling = Now() + kCoolingPeriod;
  }
  WriteNote();
}

bool Warmer::TakeOffer(const pb::HandoverRequest& request) {
  return (request.is_standby() ? standbys_ : inheritance_).Add(request.holder(), request.offer());
}

void Warmer::InheritUntil(const std::stop_token& stop) {
  for (std::vector<Move> offered; !(offered = inheritance_.Take(stop)).empty();) {
    Attempt("take over a cache", [&] {
      const auto holders = std::ranges::to<std::set>(offered | std::views::transform(&Move::peer));
      const size_t turns = neighbours_.view()->draining() / holders.size();
      DropRetired(offered);
      std::vector<Move> chosen = shelf_.Choose(offered, turns);
      Reach({std::move(offered), std::move(chosen), {.stop = stop}});
    });
  }
}

void Warmer::TakeStandbysUntil(const std::stop_token& stop) {
  RunBehindQueries();
  for (std::vector<Move> offered; !(offered = standbys_.Take(stop)).empty();) {
    Attempt("take standbys", [&] {
      Reach({.chosen = shelf_.ChooseSpare(std::move(offered)),
             .pull = {.stop = stop, .are_standbys = true},
             .on_pulled = [this](uint64_t bytes) { standby_bytes_.Add(bytes); }});
    });
  }
}

uint64_t Warmer::Copy(placement::Key key, const std::string& peer, uint64_t room_bytes, const std::stop_token& stop) {
  pb::HandoverRequest request;
  request.mutable_list()->set_key(key);
  std::vector<Move> listed = MovesFrom(peer, HandoverCall(caller_, peer, request).Await());
  DropUnused(listed);
  // A busy group must get further holders however large it is. They fetch the rest when it is asked for.
  if (placement::IsGroup(key)) {
    listed = ChooseMoves(std::move(listed), {.for_hot = room_bytes / kGroupRoomDivisor});
    uint64_t bytes = 1;
    for (const Move& move : listed) bytes += DiskBytesOf(move.entry);
    Reach({listed, shelf_.ChooseSpare(listed), {.stop = stop}});
    return bytes;
  }
  uint64_t bytes = 0;
  std::vector<Move> missing;
  for (const Move& move : listed) {
    bytes += move.entry.size();
    if (shelf_.Wants(move.entry)) missing.push_back(move);
  }
  if (bytes > room_bytes || shelf_.ChooseSpare(missing).size() < missing.size()) return 0;
  Reach({listed, std::move(missing), {.stop = stop}});
  // The peer may have converted or evicted a few meanwhile.
  const auto arrived = std::ranges::count_if(listed, [&](const Move& move) { return shelf_.Has(move.entry); });
  return 10 * arrived >= 9 * std::ssize(listed) ? bytes : 0;
}

// After a restart of everything, the coordinators are starting too.
FileSet Warmer::RetiredAmong(const FileSet& files) {
  pb::FileIds list;
  list.mutable_ids()->Assign(files.begin(), files.end());
  const Instant deadline = Now() + kPatienceWithCoordinators;
  for (; !files.empty() && Now() < deadline && !stopping_.stop_requested(); std::this_thread::sleep_for(kRetryPause)) {
    const std::optional<std::string> coordinator = neighbours_.AnyCoordinator();
    if (!coordinator) continue;
    try {
      const std::string reply = TakeReply(caller_.Call(net::Address::Parse(*coordinator), kRetiredFilesService,
                                                       list.SerializeAsString(), kPatienceWithCoordinators));
      return list.ParseFromString(reply) ? FileSet(list.ids().begin(), list.ids().end()) : FileSet();
    } catch (const Error& error) {
      spdlog::debug("cannot ask which files are retired: {}", error.what());
    }
  }
  return {};
}

void Warmer::DropRetired(std::vector<Move>& moves) {
  const auto file_of = [](const Move& move) { return cache::FileOfEntry(move.entry.name()).value_or(0); };
  FileSet files;
  for (const Move& move : moves) files.insert(file_of(move));
  const FileSet retired = RetiredAmong(files);
  std::erase_if(moves, [&](const Move& move) { return retired.contains(file_of(move)); });
}

void Warmer::RetireUntil(const std::stop_token& stop) {
  while (true) {
    neighbours_.Await([](const auto&) { return false; }, Now() + kRetiringPeriod, stop);
    if (stop.stop_requested()) return;
    const FileSet retired = RetiredAmong(shelf_.TakeIdleFiles());
    shelf_.Retire(retired);
    for (const catalog::FileId file : retired) heat_.Forget(file);
    retired_files_.Add(retired.size());
  }
}

std::vector<Move> Warmer::AskPeers(const WarehouseView& view) {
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
  for (size_t i = 0; i < sources.size(); ++i) moves.append_range(MovesFrom(sources[i].address(), calls[i].Await()));
  return moves;
}

// Hashing alone would give a newcomer up to three times its share, until copies had been made.
void Warmer::TellOldOwners(std::span<const Move> moves) {
  const Neighbours::View view = neighbours_.view();
  std::map<std::string, pb::HandoverRequest> requests;
  std::map<placement::Key, pb::HandoverRequest::File*> told;
  // Each peer's list has its hottest first.
  for (const Move& move : moves) {
    const placement::Key key = KeyOf(move.entry);
    const Member* owner = view->serving.OwnerOf(key);
    if (move.entry.joined() || owner == nullptr || owner->address() != move.peer) continue;
    pb::HandoverRequest::File*& file = told[key];
    if (file == nullptr) file = requests[move.peer].mutable_keep()->add_files();
    file->set_id(key);
    file->set_hot_bytes(file->hot_bytes() + move.entry.size());
  }
  std::vector<HandoverCall> calls;
  calls.reserve(requests.size());
  for (const auto& [owner, request] : requests) calls.emplace_back(caller_, owner, request);
  for (HandoverCall& call : calls) call.Await();
}

bool Warmer::Owns(placement::Key key) const {
  const Neighbours::View view = neighbours_.view();
  const Member* owner = view->staying.OwnerOf(key);
  return owner != nullptr && owner->name() == neighbours_.self();
}

void Warmer::WriteNote() {
  const uint64_t edition = heat_.edition();
  if (edition == noted_edition_) return;
  Attempt("note what is hot", [&] {
    if (auto files = heat_.HotFiles(); !files.empty()) notes_.Write(neighbours_.self(), std::move(files));
    noted_edition_ = edition;
  });
}

}  // namespace varve::worker
