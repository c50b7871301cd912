#pragma once

#include "catalog/state/catalog.h"

namespace varve::meta {

// Says when a full store is to get a round. A store may give each slot whole blocks, so no room lasts a log that is
// written for nothing. So a round is first tried on a copy of the catalog, and is due only if it would do something.
class SparingRounds {
 public:
  // `is_room_scarce` says that the reserve's share for expiry is used up. A round must then free files, or follow a
  // commit. Those files may be tiny, so each pause is twice the last, until the next commit.
  void Note(const catalog::pb::Batch& batch, bool is_room_scarce);
  void Tick(Instant now, const catalog::Catalog& catalog, Duration since_last_round);
  Instant due() const { return due_; }

 private:
  bool WouldDoSomething(const catalog::Catalog& catalog, Duration elapsed) const;

  bool is_room_scarce_ = false;
  int doublings_ = 0;
  bool needs_stamp_ = true;  // What a commit replaces ages only from the next round. Users have no past to age.
  Instant next_trial_;
  Instant due_ = Instant::max();
};

// Whether the lease's logged hold keeps files that `fresh` lets go. No round asks for that in a full store.
bool LetsFilesGo(const catalog::Catalog& catalog, catalog::LeaseId lease, const catalog::pb::Hold& fresh);

}  // namespace varve::meta
