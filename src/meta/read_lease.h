#pragma once

#include <optional>

#include "meta/effects.h"
#include "meta/format.h"
#include "meta/other_clocks.h"
#include "meta/store_calls.h"
#include "meta/task.h"

// Reads do not ask the store, so replicas that have been replaced could go on answering them. A replica therefore
// answers only under a lease, which it renews by finding no notice against its term. A take-over leaves that notice,
// and begins the next term only once every lease is over.
//
// Within a term, one process at a time holds each address. A take-over marks the addresses that it takes, since their
// last holders may still run, or start again. Under a marked address, the witness of any other folder is a rival's, and
// a process gets no lease until it has left its own and found none.
namespace varve::meta {

// One process of a replica.
struct Claimant {
  std::vector<std::string> replicas;
  size_t index = 0;
  // Its earlier processes have ended, since they had the folder's lock.
  uint64_t folder_id = 0;
  uint64_t seed = 0;

  std::string Witness() const;
  // Stands for the leases that it waits out. It is of no folder, so that a start after a crash waits too.
  std::string Placeholder() const;
  bool IsRival(std::string_view key) const;
};

class ReadLease {
 public:
  // Each renewal tells `other_clocks` the store's time.
  ReadLease(StoreCalls& calls, const Claimant& self, OtherClocks& other_clocks)
      : calls_(calls), self_(self), other_clocks_(other_clocks) {}

  // A take-over knows only of replicas that have left their witness, so any other gets a lease of seconds.
  void Tick(Clocks clocks, const Term& term, bool has_witness);
  bool Holds(Clocks clocks, const Term& term) const;
  bool WasRenewedWithin(Duration time) const { return granted_ && time_ - granted_->sent < time; }
  bool has_looked() const { return granted_ || has_rival_; }
  bool has_rival() const { return has_rival_; }
  // Whether it has found no rival since it left its witness. Any later one finds that witness.
  bool has_address() const { return granted_ && granted_->had_witness; }
  // What it has found so far.
  void Forget();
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
  const Claimant& self_;
  OtherClocks& other_clocks_;
  Clocks ticked_;
  Duration time_{};
  std::optional<Look> granted_;
  std::optional<Slot> revoked_;
  bool has_rival_ = false;
  Task renewal_;
};

// A new replica's wait for the leases of those that it replaces. A witness stays in the store until they are over.
class TakeOver {
 public:
  enum class Scope { kOwnAddress, kTerm };

  TakeOver(StoreCalls& calls, const Claimant& self, bool are_declared_stopped)
      : calls_(calls), self_(self), are_declared_stopped_(are_declared_stopped) {}

  // Stops the renewals of those processes. Gives nothing until it has, and then the time when a `lease` is surely over.
  std::optional<Instant> End(Instant now, const Term& term, Scope scope, Duration lease);
  // Deletes the witnesses, and is false until it has. The log must have been read after End, and be in that term still.
  bool RecordEnd();
  bool is_writing() const { return task_.running(); }

 private:
  Task LeaveNotice(Term term);
  Task ReplaceWitnesses();
  Task DeleteWitnesses();

  StoreCalls& calls_;
  const Claimant& self_;
  const bool are_declared_stopped_;
  std::optional<std::pair<Slot, Scope>> replaced_;
  std::vector<std::string> witnesses_;
  std::optional<Instant> since_;
  bool have_stopped_ = false;
  Task task_;
};

}  // namespace varve::meta
