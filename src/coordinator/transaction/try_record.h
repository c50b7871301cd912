#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/write.pb.h"

namespace varve::coordinator {

// What a try has met on its way: the places at which a repeat may be stopped, and the writes that failed. Its commit
// stores them. ROLLBACK TO does not erase them, since an exact repeat comes the same way.
class TryRecord {
 public:
  // A point in the writes that the transaction has kept so far.
  struct Place {
    size_t writes = 0;
    uint64_t milestone = 0;
  };

  // The trace has the milestones of so many first writes. Those of later ones may be forgotten sooner.
  static constexpr size_t kFirstWrites = 32;

  // What is stored for a milestone whose writes were taken back.
  static uint64_t Undone(uint64_t milestone);
  static bool IsAmong(std::string_view later_milestones, Place place);

  TryRecord() = default;
  explicit TryRecord(std::string id) : id_(std::move(id)) {}
  const std::string& id() const { return id_; }

  void NoteWrite(Place after);
  void NoteQuery(Place place);
  void RollBackTo(size_t writes);

  // `attempt` is a hash of the write and its place.
  void NoteFailure(uint64_t attempt, std::string_view code);
  // If this attempt failed in `first`, notes that it does so again and gives the SQLSTATE.
  std::optional<std::string> RepeatFailure(uint64_t attempt, const catalog::pb::RequestTrace& first);
  // The SQLSTATE of the first failure that the first try did not have.
  std::optional<std::string> FailureUnlike(const catalog::pb::RequestTrace& first) const;

  // The commit's digest stands for the milestone `last`.
  void StoreIn(catalog::pb::RequestTrace& trace, uint64_t last) const;
  std::string LaterMilestones() const;

 private:
  uint64_t KeyOfFailure(uint64_t attempt) const;

  std::string id_;
  std::vector<uint64_t> after_writes_;  // A repeat's driver may have a query there that this try's did not need.
  std::vector<Place> at_queries_;
  std::vector<catalog::pb::RequestTrace::Failure> failures_;
};

}  // namespace varve::coordinator
