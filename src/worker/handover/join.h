#pragma once

#include <functional>
#include <mutex>
#include <stop_token>

#include "worker/handover/handover.h"

namespace varve::worker {

// One worker's way into its warehouse. It pulls the entries of joined tables, and then gets the hot ones of the files
// that it will own, hottest first: from their old owners and, if that takes long, from the store too.
class Join {
 public:
  using OfFile = std::function<void(catalog::FileId)>;
  // The rest of the worker. They are called on any thread, but only during Run.
  struct Hooks {
    OfFile on_warm;
    // It should own its files from now on. This is called once, unless Run is stopped first.
    std::function<void()> on_ready;
    // As Warmth::FetchNoted.
    std::function<void(const std::function<bool(catalog::FileId)>&, const std::stop_token&, const OfFile&)> fetch;
  };

  Join(Shelf& shelf, Neighbours& neighbours, Handover& handover, net::Caller& caller, size_t threads, Hooks hooks,
       std::stop_token stop)
      : shelf_(shelf),
        neighbours_(neighbours),
        handover_(handover),
        caller_(caller),
        threads_(threads),
        hooks_(std::move(hooks)),
        stop_(std::move(stop)) {}

  // Call it once the worker has announced that it is warming. It blocks for a bounded time.
  void Run();

 private:
  std::vector<Move> AskWhatToPull(const placement::WarehouseView& view);
  void Pull(std::vector<Move> moves, bool counts = false);
  void GetFiles(const std::vector<Move>& moves);
  void FetchFromStore(const std::stop_token& pulls_ended);
  bool Claim(catalog::FileId file, JoinProgress::Source source);
  void NoteWarm(catalog::FileId file);
  void BecomeReady();
  void TellOldOwners(std::span<const pb::HandoverRequest::File> files);

  Shelf& shelf_;
  Neighbours& neighbours_;
  Handover& handover_;
  net::Caller& caller_;
  const size_t threads_;
  const Hooks hooks_;
  const std::stop_token stop_;
  const Instant began_ = Now();

  std::vector<pb::HandoverRequest::File> files_;  // Those that it lacked, hottest first.
  std::atomic<uint64_t> pulled_bytes_ = 0;
  std::atomic<size_t> fetched_files_ = 0;
  std::atomic<bool> is_ready_ = false;
  std::mutex mutex_;
  JoinProgress progress_{{}, {}};
};

}  // namespace varve::worker
