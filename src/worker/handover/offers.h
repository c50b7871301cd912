#pragma once

#include <condition_variable>
#include <map>
#include <set>
#include <stop_token>
#include <string>

#include "net/caller.h"
#include "worker/handover/neighbours.h"
#include "worker/handover/shelf.h"

// Only a holder knows what is hot in its cache, so it tells the workers that will need it. They pull what they want.
namespace varve::worker {

// The offers that a worker has got, and has yet to work through. Thread-safe, with one taker.
class OfferInbox {
 public:
  // Gives whether anything of that holder's waits or is being pulled.
  bool Add(const std::string& holder, const pb::Entries& offer);
  // Waits for offers, and is empty only after a stop. Those that it gave before count as done.
  std::vector<Move> Take(const std::stop_token& stop);

 private:
  std::mutex mutex_;
  std::condition_variable_any has_moves_;
  std::vector<Move> moves_;
  std::set<std::string> waiting_;
  std::set<std::string> taken_;
};

// Offers this worker's entries to others.
class Offers {
 public:
  Offers(Shelf& shelf, const Neighbours& neighbours, net::Caller& caller)
      : shelf_(shelf), neighbours_(neighbours), caller_(caller) {}

  // Once listed as draining: offers all entries to their next owners, and waits a bounded time until they have them.
  void Leave();
  // Offers the hot entries of this worker's keys to their runners-up, which is where its queries go the moment that it
  // is lost. They keep them on their disks, as standbys.
  void KeepStandbysUntil(const std::stop_token& stop);

 private:
  struct Offered {
    std::string heir;
    uint64_t heir_incarnation = 0;
    Shelf::Tally content;
    Instant at;
  };
  // These two are by the heirs' addresses.
  using Requests = std::map<std::string, pb::HandoverRequest>;
  using Replies = std::map<std::string, std::optional<pb::Entries>>;

  // Gives each entry to its key's owner among `heirs`.
  Requests Deal(std::vector<pb::Entry> entries, const placement::WorkerSet& heirs, bool is_standby) const;
  Replies Send(const Requests& requests);
  // Those of the keys that have not been offered as they are now, to the runner-up that they have now.
  std::vector<pb::Entry> DueStandbys(const placement::WarehouseView& view, const placement::WorkerSet& heirs);

  Shelf& shelf_;
  const Neighbours& neighbours_;
  net::Caller& caller_;
  std::map<placement::Key, Offered> offered_;
};

}  // namespace varve::worker
