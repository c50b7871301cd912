#pragma once

#include <deque>
#include <functional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/state/pin_registry.h"
#include "meta/committed.h"
#include "meta/node.h"
#include "meta/read_rounds.h"
#include "meta/room/full_store.h"
#include "meta/silence.h"
#include "meta/submissions.h"

namespace varve::meta {

struct FollowerConfig {
  std::string name;
  size_t replica_count = 0;
  uint64_t seed = 0;  // Random, and new for each process.
  LogSizes sizes;
  // If set, hears of the files that collection has deleted, except in slots that are skipped for a checkpoint.
  std::function<void(std::span<const catalog::FileId>)> on_deleted;
};

// A write as the follower needs it. Whoever commits makes this, so that a large one does not hold up the follower's
// reads.
struct PackedWrite {
  explicit PackedWrite(const catalog::pb::Write& write);

  std::string command;  // Without its lease and sequence numbers.
  std::vector<catalog::FileId> files;
};

// A coordinator's side of the protocol. It applies only slots that a majority of the replicas has, so whatever its
// catalog shows, be it a version or the outcome of a commit, every later read on any coordinator will see too.
//
// Each request's callback runs once, during some input: within kRequestTimeout, or kSlowStoreTimeout while
// AwaitsSlowStore. It must not make another request.
class Follower final : public Node {
 public:
  Follower(FollowerConfig config, catalog::PinRegistry& registry, Effects& effects);

  // Gives a slot to pin, under an open lease, that is at or past every one acknowledged or read before the call.
  void Read(Clocks clocks, Callback<Slot> done);
  // The same, but it does not wait for a lease.
  void ReadUnleased(Clocks clocks, Callback<Slot> done);
  void Commit(Clocks clocks, PackedWrite write, Callback<Committed> done);
  // Gives a slot after which no commit can get a timestamp at or before `time`, and by which the log has any step back
  // that the replicas' clocks took before the call.
  void AwaitTime(Clocks clocks, Timestamp time, Callback<Slot> done);
  void NewFileId(Clocks clocks, Callback<catalog::FileId> done);
  // Lets those of the files that no commit has named be deleted.
  void GiveUp(Clocks clocks, const std::vector<catalog::FileId>& files);
  // Closes the lease, so that collection need not wait for it to time out. No request may follow.
  void Close(Clocks clocks, Callback<catalog::pb::Outcome> done);

  bool IsCutOff() const { return silence_.IsCutOff(); }
  bool IsOutOfReach() const { return silence_.IsOutOfReach(); }
  bool AwaitsSlowStore() const;
  bool IsReadingStore() const { return reader_.running(); }
  Room room() const { return room_; }
  catalog::LeaseId lease() const { return lease_; }
  catalog::LeaseId first_lease() const { return first_lease_; }

 private:
  struct WaitingRead {
    uint64_t round = 0;
    Instant began;
    Callback<Slot> done;
    bool needs_lease = true;
  };

  // From a replica's answer to the latest round.
  struct ReplicaClock {
    uint64_t round = 0;
    Slot head = 0;
    Timestamp lowest;
  };

  bool IsActive() const override { return true; }
  catalog::Catalog CopyCatalog() const override { return registry_.Copy(); }
  void Describe(pb::Message& status) const override;
  void OnMessage(NodeId from, const pb::Message& message) override;
  void OnTick() override;
  void OnConnected(NodeId peer) override;
  void OnDisconnected(NodeId peer) override { silence_.Disconnected(peer); }
  void Advance() override;

  void ApplyConfirmedSlots();
  void NoticeClosedLease();
  void LookForReleasedPins();
  void TendLease();
  Task DeleteUnsentFiles();
  void FinishReads();
  Error WhyReadTimedOut(const WaitingRead& read) const;
  void SendWhatIsDue();
  bool HaveClocksKeptUp(uint64_t round) const;
  void FinishReadsByTime();
  void LogNoOp(Instant send_at, Instant deadline, Timestamp time, Callback<Slot> done);
  // Logs one command of a kind at a time; `busy` is set meanwhile.
  void LogOwn(catalog::pb::Command command, bool& busy, Callback<catalog::pb::Outcome> done);

  const FollowerConfig config_;
  catalog::PinRegistry& registry_;
  Slot applied_ = 0;
  Slot announced_ = 0;

  ReadRounds rounds_;
  Silence silence_;
  uint64_t complete_round_ = 0;
  Instant round_began_;  // The last one.
  std::deque<WaitingRead> reads_;
  bool poll_due_ = false;
  Instant next_idle_poll_;

  std::vector<ReplicaClock> replica_clocks_;
  Timestamp last_reading_;                                       // The last slot's timestamp.
  std::deque<std::pair<Timestamp, WaitingRead>> reads_by_time_;  // Their rounds are complete.

  Submissions submissions_;
  uint64_t slow_round_ = 0;                    // The last in which a replica has said that the store is slow.
  std::map<Instant, uint64_t> recent_rounds_;  // The last that had begun at each recent tick.

  catalog::LeaseId lease_ = 0;  // 0 while none is open.
  catalog::LeaseId first_lease_ = 0;
  uint64_t leases_lost_ = 0;
  uint64_t next_file_number_ = 0;
  std::set<catalog::FileId> uncommitted_files_;
  std::set<catalog::FileId> files_to_give_up_;
  std::set<catalog::FileId> unsent_files_;  // Of those two, the ones that have been in no commit.
  Task deleter_;
  Instant next_look_at_pins_;
  Room room_ = Room::kEnough;
  bool hold_due_ = false;
  bool opening_ = false;
  bool holding_ = false;
  bool giving_up_ = false;
  bool closed_ = false;
  std::map<uint32_t, NodeId> link_of_replica_;  // By the index that it gives itself.
};

}  // namespace varve::meta
