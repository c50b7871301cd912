#pragma once

#include <expected>
#include <functional>
#include <map>
#include <set>

#include "base/error.h"
#include "base/time.h"
#include "meta/meta.pb.h"

namespace varve::meta {

template <typename Value>
using Callback = std::move_only_function<void(std::expected<Value, Error>)>;

Error OutcomeUnknown(std::string_view cause);

// The commands that a follower wants logged and has not yet seen in the log. Each is sent again and again until its
// callback has had the outcome of its first logged copy, or an error: 40003 if it may be logged yet, else 57P03.
class Submissions {
 public:
  explicit Submissions(uint64_t seed);

  // A commit gets its lease and sequence number here, and waits while there is no lease. `rest` is more of the command,
  // already serialised.
  void Add(Instant send_at, Instant deadline, catalog::pb::Command command, Callback<catalog::pb::Outcome> done,
           std::string rest = "");
  bool empty() const { return waiting_.empty(); }
  bool HasRoomFor(size_t bytes) const;

  // Adds those that are due to be sent.
  void CopyDue(Instant now, uint64_t lease, pb::Message& message);
  bool AnyDue(Instant now) const { return now >= next_due_; }
  void SendAgainSoon();

  void Logged(uint64_t id, const catalog::pb::Outcome& outcome);
  // The follower jumped to a checkpoint, past slots that may hold any of them.
  void SkippedSlots();
  // No copy that was sent under the lease can commit from now on.
  void LeaseClosed();
  void Expire(Instant now);

 private:
  struct Entry {
    catalog::pb::Command command;
    std::string rest;
    Callback<catalog::pb::Outcome> done;
    size_t bytes = 0;
    Instant deadline;
    Instant send_at;
    int sends = 0;
    bool maybe_skipped = false;
  };

  void Renumber();
  void AssignSequence(uint64_t lease, catalog::pb::Command& command);
  void Finish(uint64_t id, std::expected<catalog::pb::Outcome, Error> result);

  std::map<uint64_t, Entry> waiting_;
  size_t bytes_ = 0;
  uint64_t last_id_;
  uint64_t last_sequence_ = 0;
  std::set<uint64_t> awaited_sequences_;
  Instant next_due_ = Instant::max();
};

}  // namespace varve::meta
