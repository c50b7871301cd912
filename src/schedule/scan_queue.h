#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "columns/unit.h"
#include "schedule/messages.pb.h"
#include "schedule/thresholds.h"
#include "schedule/worker_load.h"

namespace varve::schedule {

using LinkId = uint64_t;
using OutputId = uint64_t;

// Each has threads of its own. Those for long scans run at a lower priority, so a short scan never waits for one of
// them to end a unit or a read from the store, and the operating system still gives them a share.
enum class Lane { kShort, kLong };

// A large batch need not keep its place among a worker's messages, so heartbeats and small answers never wait for it.
inline bool MayBeOvertaken(const pb::FromWorker& message) {
  return message.batch().has_parked() || message.batch().output().size() > kLargeBatchBytes;
}

// Far cheaper to copy than the unit itself, which is only made outside the queue's lock.
struct UnitName {
  std::shared_ptr<const catalog::pb::DataFile> file;
  uint32_t row_group = 0;

  columns::Unit ToUnit() const { return columns::UnitOf(*file, row_group); }
};

// Decides which unit a worker's threads scan next, when a batch ends, and what coordinators are told. No I/O and no
// lock.
class ScanQueue {
 public:
  // What the driver keeps for a scan.
  class Attachment {
   public:
    virtual ~Attachment() = default;
    virtual void OnWork(const pb::FileWork& work) = 0;
    // The scan is forgotten; batches still running for it should end soon.
    virtual void OnDropped() = 0;
    // No batch runs, and none has for a while. What can be built again should be freed.
    virtual void OnIdle() {}
    virtual void OnRelocated(const pb::Relocation&) {}
    virtual void OnHolderLost(uint64_t /*holder*/) {}
    virtual bool WasCrowdedOut() const { return false; }
    virtual bool WaitsForMemory() const { return false; }
    // A further turn begins only if each would then have this much scanning left, by the units so far.
    virtual Duration least_work_of_turn() const { return 0s; }
  };

  class Effects {
   public:
    virtual ~Effects() = default;
    virtual void Send(LinkId link, pb::FromWorker message) = 0;
    virtual std::shared_ptr<Attachment> Attach(pb::ToWorker::Assign& first) = 0;
    virtual void Discard(OutputId) {}
    // Ends with a call of Adopted.
    virtual void Adopt(LinkId, uint64_t /*move*/, pb::ToWorker::Adopt) {}
    // Ends with a call of Copied.
    virtual void Copy(pb::ToWorker::Copy, uint64_t /*room_bytes*/) {}
    virtual void Shun(const std::string& /*address*/) {}
    virtual uint64_t FetchBytesPerSecond() { return kAssumedBytesPerSecond; }
    virtual bool ScansHoldMuchMemory() { return false; }
  };

  struct Scan;

  // One thread's work towards one batch.
  struct Turn {
    std::shared_ptr<Scan> scan;
    std::shared_ptr<Attachment> attachment;
    Lane lane = Lane::kShort;
    Instant began;
    bool is_owed = false;    // It comes out of the share of overtaken scans.
    bool overtakes = false;  // It adds to that share.
    Duration setup{};        // Until it took its first unit.
    Duration waited{};
    Instant waits_since;
    std::optional<Instant> unit_began;
    std::vector<uint32_t> units;       // It may begin with some that an earlier turn has left open.
    uint32_t group = 0;                // Of their files.
    std::vector<uint32_t> prefetched;  // The units that it was last told to prefetch.
    size_t units_of_step = 1;          // Its last step covered so many.
    bool stuck = false;
    uint64_t output_bytes = 0;  // So far. Its thread sets this before it asks for a unit.
    int64_t booked_bytes = 0;
    // Quick units come several to a step. These join `units` as it takes them, the last one first.
    std::vector<std::pair<uint32_t, UnitName>> reserved;
    bool has_reserved = false;  // Ever. From then on, only its own thread may look at `units`.

    // Its thread needs no lock for this. Empty when it is time to call NextUnit.
    std::optional<UnitName> NextReserved(Instant now);
    bool has_units() const { return has_reserved || !units.empty(); }
    bool is_short() const;  // Its scan, by now.
    bool is_light() const;  // Its scan's shape, until the scan proves otherwise.
    bool is_heavy() const { return !is_short() && !is_light(); }
    // It is heavy by what it has computed or sent. One that was only slow may have waited for the store.
    // Upkeep never rests: it has a budget of its own, and queries get dearer while it lags.
    bool may_rest() const;
    // It multiplies its rows, or sends more than anybody reads.
    bool seems_runaway() const;
  };

  struct Step {
    UnitName unit;
    std::vector<UnitName> prefetch;
  };

  explicit ScanQueue(Effects& effects, uint64_t partition_bytes = 0, size_t threads = 1, uint64_t copy_bytes = 0)
      : effects_(effects), partition_bytes_(partition_bytes), threads_(threads), copies_(copy_bytes) {}

  void OpenLink(LinkId link, Instant now);
  void CloseLink(LinkId link);
  void Receive(LinkId link, pb::ToWorker message, Instant now);
  // Call every kHeartbeatPeriod while needs_heartbeat(). A scan may become runnable.
  void Heartbeat(Instant now);
  // Gives back all unstarted units, now and whenever more arrive.
  void Drain(Instant now);
  // As in pb::FromWorker::Status.
  void SetStalled(bool stalled, Instant now);

  // Each turn ends with Finish or Fail. If units are left open when the last has, it begins another for those.
  std::optional<Turn> BeginTurn(Lane lane, Instant now);
  // Empty when the batch should end.
  std::optional<Step> NextUnit(Turn& turn, Instant now);
  // NextUnit and Finish do this too.
  void GiveBackReserved(Turn& turn);
  // Whether the scan's next unit could join those of `turn`.
  bool GoesOn(const Turn& turn) const;
  // The units that come soon, each named once.
  std::vector<UnitName> TakePrefetches(Turn& turn);
  // Flags those of the last prefetched units that have no rows. They join a turn without a step of their own.
  void NoteEmpty(const Turn& turn, std::span<const uint8_t> flags);
  // It has been in one unit for `time`, and has used `cpu` there. True if its thread should leave its lane: it ends
  // after that unit, and `turn.lane` says whether it keeps its priority. A scan has one such turn for each thread at
  // most.
  bool IsStuck(Turn& turn, Duration time, Duration cpu);
  // Its thread lends its core meanwhile, so the time does not count against the scan.
  void SetWaiting(Turn& turn, bool waits, Instant now);
  // Whether the window has room for a large output of this turn. Otherwise it must be parked.
  bool MaySendUnasked(Turn& turn, size_t bytes);
  void Finish(Turn& turn, pb::FromWorker::Batch batch, Instant now);
  // `unreadable` as in pb::FromWorker::Failure.
  void Fail(const Turn& turn, const Error& error, std::optional<uint64_t> unreadable = std::nullopt);
  void Adopted(LinkId link, uint64_t move, pb::Outputs copies);
  // As HeldCopies::End and AddWarmed. The next heartbeat tells of it.
  void Copied(uint64_t bytes, Instant now) { copies_.End(bytes, now); }
  void Warmed(placement::Key key, uint64_t bytes, Instant now) { copies_.AddWarmed(key, bytes, now); }

  bool has_scans() const { return !scans_.empty() || has_outputs(); }
  bool needs_heartbeat() const;
  // Kept, or on their way here.
  bool has_outputs() const;
  bool has_runnable(Lane lane) const;
  size_t CountRunnable(Lane lane) const;
  bool idle(Lane lane) const { return turns_.at(lane) == 0 && !has_runnable(lane); }

 private:
  using Key = std::pair<LinkId, uint64_t>;
  using Idleness = std::pair<bool, bool>;  // Of each lane.

  struct Link {
    std::set<OutputId> outputs;
    size_t adoptions = 0;
    // What its coordinator believes. An assignment makes it forget.
    std::optional<Idleness> told;
    uint64_t told_copies = 0;

    bool has_outputs() const { return !outputs.empty() || adoptions > 0; }
  };

  void Assign(Key key, pb::ToWorker::Assign& assign, Instant now);
  void YieldToThief(Scan& scan, const pb::ToWorker::Steal& steal, Instant now);
  void YieldAll(Scan& scan);
  bool ShouldMakeWay(const Turn& turn, Instant now) const;
  void EndTurn(const Turn& turn);
  void SettleShare(const Turn& turn, Duration time);
  void StartOneThatNeedsRoom(Instant now);
  void Drop(Key key);
  void SendFailure(Key key, const Error& error, std::optional<uint64_t> unreadable = std::nullopt,
                   bool was_crowded_out = false);
  Idleness idleness() const { return {idle(Lane::kShort), idle(Lane::kLong)}; }
  bool HasNewsFor(const Link& link) const { return link.told != idleness() || link.told_copies != copies_.edition(); }
  // Without any scan's progress.
  pb::FromWorker::Status TakeStatus(LinkId link, Instant now);
  void SendStatus(LinkId link, Instant now);
  void SendWithStatus(const Scan& scan, pb::FromWorker message, Instant now);

  Effects& effects_;
  const uint64_t partition_bytes_;
  const size_t threads_;
  std::map<LinkId, Link> links_;
  std::map<Key, std::shared_ptr<Scan>> scans_;
  std::map<Lane, size_t> turns_ = {{Lane::kShort, 0}, {Lane::kLong, 0}};
  size_t scans_going_first_ = 0;
  size_t stuck_turns_ = 0;
  size_t waiting_turns_ = 0;
  std::map<Lane, Duration> owed_;  // To the scans that younger ones have overtaken.
  Instant link_free_at_;
  Instant last_batch_;
  Instant last_light_scan_;
  LoadMeter load_;
  HeldCopies copies_;
  bool draining_ = false;
  bool stalled_ = false;
};

}  // namespace varve::schedule
