#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "meta/collector.h"
#include "meta/node.h"
#include "meta/peers.h"
#include "meta/read_lease.h"
#include "meta/room/room_keeper.h"
#include "meta/round_timer.h"
#include "meta/slot_clock.h"

namespace varve::meta {

struct ReplicaConfig {
  std::vector<std::string> replicas;
  size_t index = 0;
  bool take_over = false;
  bool old_replicas_stopped = false;
  Duration retention;
  Duration gc_interval;
  Duration lease_timeout;
  Duration read_lease;
  uint32_t initial_warehouse_size = 1;
  uint64_t seed = 0;       // Random, and new for each process.
  uint64_t folder_id = 0;  // See Claimant.
  uint64_t clock_id = 0;   // The same for all processes of this replica whose monotonic clock is the same.
  LogSizes sizes;
  std::filesystem::path idle_note_file;  // See IdleNote. It may be empty.
};

// One metadata replica. It remembers how far the log goes, so that readers need not ask the store. The first live one
// also proposes slots, collects garbage and truncates the log; when several think they are first, the store decides.
//
// This class joins the replica set, and decides who proposes what. SlotClock dates the slots, and RoomKeeper deals with
// a full store.
class Replica final : public Node {
 public:
  Replica(ReplicaConfig config, Effects& effects);

  // Whether it has read the log to its end and found itself in the recorded replica set.
  bool IsActive() const override { return phase_ == Phase::kServing; }
  const catalog::Catalog& catalog() const { return catalog_; }
  const Term& term() const { return term_; }
  // Whether the store has answered none of its reads for many seconds, although it asks in every one.
  bool MissesStore() const;
  // It is set while it waits for the read leases of the replicas that it replaces.
  std::optional<Duration> wait_left() const { return wait_left_; }
  // Whether it would take its address from a rival, but no node has come to it yet.
  bool AwaitsCaller() const { return read_lease_.has_rival() && !config_.take_over && !is_reached_; }
  void NoteReached() { is_reached_ = true; }
  std::string Witness() const { return self_.Witness(); }
  // Until then, others must not count on its witness.
  bool has_address() const { return read_lease_.has_address(); }
  // The witness must then stay in the store until this replica answers no more.
  void NoteWitness() { has_witness_ = true; }
  // Without this it only answers reads, and passes slots on.
  void set_may_write(bool may_write) { may_write_ = may_write; }
  void set_store_checks(StoreCalls::Checks checks) { calls_.set_checks(std::move(checks)); }

 private:
  enum class Phase { kNew, kReading, kServing };

  bool MayAnswerReads() const override { return read_lease_.Holds(clocks_, term_); }
  // Its successor need not have a slot that it takes later.
  bool MayTakeSlots() const override { return MayAnswerReads(); }
  catalog::Catalog CopyCatalog() const override { return catalog_; }
  void Describe(pb::Message& status) const override;
  void OnMessage(NodeId from, const pb::Message& message) override;
  void OnTick() override;
  void OnDisconnected(NodeId peer) override;
  void Advance() override;

  void MakeRoom();
  void ApplyNewSlots();
  void Apply(const pb::Slot& slot);
  void Join();
  void ReadLog();
  bool HasOutwaited(TakeOver::Scope scope, Duration lease);
  void BeginTerm();
  bool IsOwnTerm() const;
  Error NotOwnTerm() const;
  void Announce();
  void SendToReplicas(pb::Message message);

  bool MayWrite() const;
  bool ReachesStore() const;
  bool CanPropose() const;
  bool IsPreferred() const;
  bool HasSlotToPropose() const;
  // If they are not those of the log.
  std::optional<catalog::pb::Settings> WantedSettings() const;
  std::optional<Duration> WantedReadLease() const;
  pb::Slot NextSlot();
  void Propose(pb::Slot slot, std::vector<const pb::Submission*> commands);
  void HandCommandsTo(NodeId winner);
  size_t MostCheckpointBytes() const;
  bool IsCheckpointDue() const;

  const ReplicaConfig config_;
  const catalog::pb::Settings settings_;
  Phase phase_ = Phase::kNew;
  bool may_write_ = true;
  bool has_witness_ = false;
  bool is_reached_ = false;
  std::optional<Instant> time_asked_;  // Since when a slot has waited only for its timestamp.
  catalog::Catalog catalog_;
  Term term_;
  // Before the last slot. A majority has every slot but that one, so it holds no longer lease than this or the term's.
  Duration previous_read_lease_{};
  struct {
    size_t bytes = 0;
    size_t commands = 0;
  } since_checkpoint_;

  Peers peers_;
  SlotClock slot_clock_{config_.clock_id, clocks_, peers_};
  std::map<NodeId, uint64_t> followers_;  // With the last read round of each.
  Instant next_heartbeat_;
  Slot announced_ = 0;

  CommandQueue queue_;
  RoundTimer round_timer_;
  // The last proposal.
  struct {
    Slot number = 0;
    Instant began;
  } proposal_;

  const Claimant self_{config_.replicas, config_.index, config_.folder_id, config_.seed};
  ReadLease read_lease_{calls_, self_, slot_clock_.other_clocks()};
  TakeOver take_over_{calls_, self_, config_.old_replicas_stopped};
  // In the term that it joins, and under its own address.
  bool may_have_predecessor_ = config_.take_over;
  std::optional<Duration> wait_left_;
  Instant read_at_;
  RoomKeeper room_{{config_.sizes.reserve_bytes, config_.idle_note_file}, calls_, catalog_, round_timer_};
  Collector collector_;
  Task proposer_;
  Task truncator_;
};

}  // namespace varve::meta
