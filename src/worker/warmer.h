#pragma once

#include <functional>
#include <future>
#include <stop_token>
#include <thread>

#include "base/metrics.h"
#include "worker/handover/offers.h"
#include "worker/handover/pull.h"
#include "worker/hot_notes.h"
#include "worker/preparer.h"

namespace varve::worker {

// Brings into this worker's cache what its queries will need, before they do.
//
// One routine, Reach, does that at a start, at another worker's leaving or loss, for a copy and for standbys. It goes
// hottest first. It takes the entries that peers list, from this worker's disk or else from those peers. Then it takes
// what the notes name besides, which may have to come from the store. A failure costs only warmth. Thread-safe. See
// journal/warming.md.
class Warmer {
 public:
  // The rest of the worker.
  struct Hooks {
    // Before the worker is ready, queries may already use this key here. It is called on any thread.
    std::function<void(placement::Key)> on_warm;
    // The worker should own its keys from now on. It is called again whenever the argument changes.
    std::function<void(bool fills_cache)> on_ready;
  };

  Warmer(Shelf& shelf, Neighbours& neighbours, net::Caller& caller, Preparer& preparer, scan::HeatMap& heat,
         HotNotes notes, size_t threads);

  // Call it once the worker has announced that it is warming. From then on it also keeps the worker's note.
  void Start(Hooks hooks);
  // Ends that, after a last note unless the store is slow. No hook is called afterwards.
  void Stop();
  // Once stopped, and listed as draining.
  void Leave() { offers_.Leave(); }

  // As Shelf::Hooks::on_offer.
  bool TakeOffer(const pb::HandoverRequest& request);
  // Pulls a file's hot entries from `peer`, and gives their bytes: 0 if they do not all come, or exceed `room_bytes`.
  // For a placement group, the hottest entries that fit will do.
  uint64_t Copy(placement::Key key, const std::string& peer, uint64_t room_bytes, const std::stop_token& stop);

 private:
  using PartFilter = HotNotes::Filter;

  struct Goal {
    std::vector<Move> listed;  // What peers hold, and this worker should too.
    std::vector<Move> chosen;  // Those of them that it lacks and has room for.
    PullOptions pull;
    std::function<void(uint64_t pulled_bytes)> on_pulled;
    PartFilter wants_noted;                 // If it is empty, the notes are not read.
    std::vector<std::string> note_writers;  // If it names any workers, only their notes are.
  };

  void Reach(Goal goal);
  void FollowNotes(const PartFilter& wanted, const std::vector<std::string>& writers, const std::stop_token& stop);

  // These are the occasions for it.
  void Join(const std::stop_token& stop);
  void KeepUp(const std::stop_token& stop);
  void InheritUntil(const std::stop_token& stop);
  void TakeStandbysUntil(const std::stop_token& stop);

  // A file that a rewrite has replaced stays hot by its uses for long, so coordinators are asked which have been. These
  // give none and drop none if no coordinator answers.
  FileSet RetiredAmong(const FileSet& files);
  void DropRetired(std::vector<Move>& moves);
  void RetireUntil(const std::stop_token& stop);

  std::vector<Move> AskPeers(const placement::WarehouseView& view);
  void TellOldOwners(std::span<const Move> moves);
  bool Owns(placement::Key key) const;
  void WriteNote();

  Shelf& shelf_;
  Neighbours& neighbours_;
  net::Caller& caller_;
  Preparer& preparer_;
  scan::HeatMap& heat_;
  const HotNotes notes_;
  const size_t threads_;
  Hooks hooks_;
  Offers offers_{shelf_, neighbours_, caller_};
  OfferInbox inheritance_;
  OfferInbox standbys_;
  Neighbours::View known_ = neighbours_.view();  // The keeper has dealt with every loss up to this.
  uint64_t noted_edition_ = 0;
  metrics::Counter standby_bytes_{"standby_bytes_total",
                                  "Hot data of other workers that was copied to this one's disk."};
  metrics::Counter retired_files_{"retired_files_total", "Replaced files that gave up their place in the cache."};
  std::stop_source stopping_;
  std::promise<void> kept_;
  // The threads come last, since they use the rest.
  std::vector<std::jthread> helpers_;
  std::jthread keeper_;
};

}  // namespace varve::worker
