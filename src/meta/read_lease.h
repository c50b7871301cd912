#pragma once

#include <optional>

#include "meta/effects.h"
#include "meta/format.h"
#include "meta/store_calls.h"
#include "meta/task.h"

// Reads do not ask the store, so replicas that have been replaced could go on answering them. A replica therefore
// answers only under a lease, which it renews by finding no notice against its term. A take-over leaves that notice,
// and begins the next term only once every lease is over.
namespace varve::meta {

class ReadLease {
 public:
  explicit ReadLease(StoreCalls& calls) : calls_(calls) {}

  // A take-over knows only of replicas that have left their witness, so any other gets a lease of seconds.
  void Tick(Clocks clocks, const Term& term, bool has_witness);
  bool Holds(Clocks clocks, const Term& term) const;
  bool WasRenewedWithin(Duration time) const { return granted_ && time_ - granted_->sent < time; }
  bool was_granted() const { return granted_.has_value(); }
  bool IsRevoked(const Term& term) const { return revoked_ == term.number; }

 private:
  struct Look {
    Duration sent;
    bool had_witness = false;
  };

  // A sum of short intervals, so that a wall clock's step back cannot undo a pause that it has counted.
  Duration TimeAt(Clocks clocks) const { return time_ + Elapsed(ticked_, clocks); }
  Task Renew(Look look, Slot term);

  StoreCalls& calls_;
  Clocks ticked_;
  Duration time_{};
  std::optional<Look> granted_;
  std::optional<Slot> revoked_;
  Task renewal_;
};

// A new replica's wait for the leases of those that it replaces. A witness stays in the store until they are over.
class TakeOver {
 public:
  TakeOver(StoreCalls& calls, bool are_declared_stopped, uint64_t seed)
      : calls_(calls), are_declared_stopped_(are_declared_stopped), seed_(seed) {}

  // Stops the renewals of the whole term, or `only` of that replica's earlier processes. Gives nothing until it has,
  // and then the time when a `lease` is surely over.
  std::optional<Instant> End(Instant now, const Term& term, std::optional<size_t> only, Duration lease);
  // Deletes the witnesses, and is false until it has. The log must have been read after End, and be in that term still.
  bool RecordEnd();

 private:
  Task LeaveNotice(Slot term, size_t replica_count);
  Task ReplaceWitnesses(size_t replica);
  Task DeleteWitnesses();

  StoreCalls& calls_;
  const bool are_declared_stopped_;
  const uint64_t seed_;
  std::optional<std::pair<Slot, std::optional<size_t>>> replaced_;
  std::vector<std::string> witnesses_;
  std::optional<Instant> since_;
  bool have_stopped_ = false;
  Task task_;
};

}  // namespace varve::meta
