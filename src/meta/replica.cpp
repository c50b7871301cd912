#include "meta/replica.h"

#include <fmt/ranges.h>

#include "base/error.h"
#include "base/hash.h"

namespace varve::meta {
namespace {

constexpr Duration kHeartbeatPeriod = 75ms;
// How long work waits for the preferred replica before any other proposes it.
constexpr Duration kPatience = 1s;
constexpr Duration kTakeOverReadingPeriod = 1s;
// The read lease is renewed each second, so these many seconds without a renewal show a lost store. Only the longer one
// is told to the operator, so that a single lost request raises no alarm.
constexpr Duration kStoreSeemsLostAfter = 2s;
constexpr Duration kStoreIsLostAfter = 15s;
// A version is refused up to two rounds and one PUT after its window ends, which is then within two intervals.
constexpr int kRoundsPerInterval = 2;
// A follower answers a round with a hold, which can take a few more rounds to be logged.
constexpr int64_t kMinSilentRounds = 5;
// Replaying the log costs more a byte than loading a checkpoint, so one is due well before the log has its size.
constexpr size_t kCheckpointBytesPerLogByte = 8;

Duration RoundPeriod(const ReplicaConfig& config) { return std::max(config.gc_interval / kRoundsPerInterval, 1us); }

catalog::pb::Settings SettingsOf(const ReplicaConfig& config) {
  catalog::pb::Settings settings;
  settings.set_default_retention_us(config.retention.count());
  settings.set_max_silent_rounds(
      std::clamp<int64_t>(config.lease_timeout / RoundPeriod(config), kMinSilentRounds, UINT32_MAX));
  settings.set_round_period_us(RoundPeriod(config).count());
  settings.set_initial_warehouse_size(config.initial_warehouse_size);
  return settings;
}

catalog::pb::Command& AddCommand(pb::Slot& slot) {
  slot.add_command_ids(0);
  return *slot.mutable_batch()->add_commands();
}

const pb::Submission& CollectCommand() {
  static const pb::Submission submission = [] {
    catalog::pb::Command command;
    command.mutable_collect();
    pb::Submission made;
    made.set_command(command.SerializeAsString());
    return made;
  }();
  return submission;
}

}  // namespace

Replica::Replica(ReplicaConfig config, Effects& effects)
    : Node(config.replicas.size(), config.sizes, effects),
      config_(std::move(config)),
      settings_(SettingsOf(config_)),
      peers_(replica_count(), config_.index),
      round_timer_(RoundPeriod(config_)),
      collector_({config_.gc_interval, config_.sizes.page_keys, MixBits(config_.seed)}, catalog_, calls_, queue_) {}

void Replica::Describe(pb::Message& status) const {
  status.set_replica(config_.index);
  status.set_replica_count(replica_count());
  status.set_clock_id(config_.clock_id);
  slot_clock_.Describe(status);
  // In a full store, there may be no proposal whose stall would tell the others to take over.
  status.set_can_propose(CanPropose() && (!room_.is_full() || (ReachesStore() && room_.can_look_for_room())));
  status.set_store_is_slow(calls_.IsStoreSlow());
  status.set_rounds(catalog_.rounds());
  status.set_since_round_us(round_timer_.SinceLast(clocks_.now).count());
  status.set_read_lease_us(config_.read_lease.count());
  *status.mutable_settings() = settings_;
  peers_.Stamp(clocks_.now, status);
}

void Replica::OnMessage(NodeId from, const pb::Message& message) {
  slot_clock_.NoteOwnClocks();
  if (from < replica_count()) {
    peers_.Heard(clocks_, from, message);
    slot_clock_.HeardReplica(from, message);
    room_.HeardReplica(clocks_.now, message);
  } else {
    followers_[from] = std::max(followers_[from], message.round());
    room_.HeardFollower(message);
  }
  for (const pb::Submission& submission : message.submissions()) queue_.Add(clocks_.now, submission);
}

void Replica::OnDisconnected(NodeId peer) {
  if (peer < replica_count()) peers_.Lost(peer);
  followers_.erase(peer);
}

void Replica::OnTick() {
  queue_.DropOlderThan(clocks_.now - (calls_.IsStoreSlow() ? kSlowStoreTimeout : kRequestTimeout));
  MakeRoom();
  if (!IsActive()) return;
  read_lease_.Tick(clocks_, term_, has_witness_);
  if (clocks_.now >= next_heartbeat_) SendToReplicas(Status());
  // Only what a majority has is acted on. Followers rely on that when they load a checkpoint.
  if (confirmed() < tail_.head() || catalog_.slot() < tail_.head()) return;
  // Also while no slot gets through, since it may lack the room that garbage takes.
  if (MayWrite() && !peers_.HaveBetterProposer(clocks_.now)) collector_.Tick(clocks_.now);
  room_.Tick(clocks_.now, {.can_propose = CanPropose(),
                           .is_preferred = IsPreferred(),
                           .is_proposing = proposer_.running(),
                           .reaches_store = ReachesStore()});
  if (IsPreferred() && IsCheckpointDue()) {
    since_checkpoint_ = {};
    truncator_.Start(stored_log_.Truncate({tail_.head_hash(), term_, catalog_, tail_.ancestry(), slot_clock_.origins()},
                                          config_.seed));
  }
}

void Replica::MakeRoom() {
  const bool awaits_first_write =
      IsActive() ? !may_write_ && peers_.HaveMajority(clocks_.now) : take_over_.is_writing();
  room_.MakeRoomForStart(clocks_.now, awaits_first_write, IsActive() && may_write_);
  if (proposer_.running()) room_.MakeRoomForSlot(clocks_.now, proposal_.began, peers_.LiveCountBefore(clocks_.now));
}

void Replica::Advance() {
  slot_clock_.NoteOwnClocks();
  ApplyNewSlots();
  if (!IsActive()) Join();
  if (!IsActive()) return;
  if (!IsOwnTerm()) throw NotOwnTerm();
  if (read_lease_.has_rival()) {
    throw Error(sqlstate::kNotAllowed, "another process has taken this replica's address over");
  }
  NoteHead(config_.index, tail_.head());
  slot_clock_.Watch(confirmed());
  Announce();
  if (!HasSlotToPropose()) return time_asked_.reset();
  if (!time_asked_) time_asked_ = clocks_.now;
  if (!slot_clock_.KnowsTheTime(*time_asked_)) return;
  time_asked_.reset();
  slot_clock_.is_set_back() ? Propose(slot_clock_.NewSlot(), {}) : Propose(NextSlot(), queue_.Oldest());
}

void Replica::ApplyNewSlots() {
  const Timestamp reading_before = slot_clock_.last_reading();
  if (std::optional<Checkpoint> checkpoint = tail_.TakeCheckpoint()) {
    catalog_ = std::move(checkpoint->catalog);
    term_ = std::move(checkpoint->term);
    previous_read_lease_ = term_.read_lease;
    since_checkpoint_ = {};
    slot_clock_.NoteCheckpoint(catalog_, std::move(checkpoint->clock_origins));
    room_.NoteCheckpoint();
    round_timer_.Restart(clocks_, catalog_.rounds(), false);
  }
  since_checkpoint_.bytes += tail_.unapplied_bytes();
  while (const auto slot = tail_.TakeSlot(tail_.head())) Apply(*slot);
  const Timestamp reading = slot_clock_.last_reading();
  if (IsActive() && reading != reading_before) peers_.NoteAgreed(clocks_.now, reading);
  // Leases count rounds, so one replica's own pace could close them early.
  if (const Duration agreed(catalog_.settings().round_period_us()); agreed > 0s) round_timer_.SetPeriod(agreed);
}

void Replica::Apply(const pb::Slot& slot) {
  const uint64_t rounds = catalog_.rounds();
  const catalog::Version version = catalog_.version();
  catalog_.Apply(slot.number(), slot.batch());
  previous_read_lease_ = term_.read_lease;
  if (!slot.replicas().empty()) {
    term_ = {{std::from_range, slot.replicas()}, slot.read_lease_us() != 0 ? slot.number() : Term::kOfEarlierRelease};
  }
  if (slot.read_lease_us() != 0) term_.read_lease = Duration(slot.read_lease_us());
  term_.longest_read_lease = std::max(term_.longest_read_lease, term_.read_lease);
  for (const uint64_t id : slot.command_ids()) queue_.MarkLogged(id);
  since_checkpoint_.commands += slot.command_ids_size();

  const bool contested = slot.number() == proposal_.number;
  const bool own = contested && slot.proposer_seed() == config_.seed;
  const bool has_round = catalog_.rounds() != rounds;
  slot_clock_.NoteSlot(slot, catalog_.version() != version, contested);
  if (has_round) round_timer_.Restart(clocks_, catalog_.rounds(), own);
  room_.NoteSlot(clocks_.now, slot, has_round, own && IsActive());
  if (contested && !own && IsActive()) HandCommandsTo(slot.proposer());
}

void Replica::Join() {
  if (phase_ == Phase::kNew) ReadLog();
  if (reader_.running() || proposer_.running()) return;
  wait_left_.reset();
  if (!IsOwnTerm()) return BeginTerm();
  if (!read_lease_.has_looked()) return read_lease_.Tick(clocks_, term_, has_witness_);
  if (may_have_predecessor_ || read_lease_.has_rival()) {
    // A process that nobody reaches must not end the one that has the address.
    if (AwaitsCaller() || !HasOutwaited(TakeOver::Scope::kOwnAddress, term_.longest_read_lease)) return;
    read_lease_.Forget();
  }
  phase_ = Phase::kServing;
  slot_clock_.NoteStart();
  round_timer_.Restart(clocks_, catalog_.rounds(), false);
}

void Replica::ReadLog() {
  phase_ = Phase::kReading;
  read_at_ = clocks_.now;
  reader_.Start(stored_log_.ReadToEnd());
}

// The log is read on meanwhile, since the old replicas may add to it, and another of this set may be done earlier.
bool Replica::HasOutwaited(TakeOver::Scope scope, Duration lease) {
  const std::optional<Instant> end = take_over_.End(clocks_.now, term_, scope, lease);
  if (!end) return false;
  if (read_at_ >= *end) return take_over_.RecordEnd();
  wait_left_ = *end - clocks_.now;
  if (clocks_.now >= std::min(*end, read_at_ + kTakeOverReadingPeriod)) ReadLog();
  return false;
}

void Replica::BeginTerm() {
  may_have_predecessor_ = false;
  read_lease_.Forget();
  if (!term_.replicas.empty()) {
    if (!config_.take_over && !term_.IsUpgradedBy(config_.replicas)) throw NotOwnTerm();
    if (!HasOutwaited(TakeOver::Scope::kTerm, std::max(previous_read_lease_, term_.read_lease))) return;
  }
  pb::Slot slot;
  slot.mutable_replicas()->Assign(config_.replicas.begin(), config_.replicas.end());
  slot.set_read_lease_us(config_.read_lease.count());
  Propose(std::move(slot), {});
}

bool Replica::IsOwnTerm() const {
  if (term_.number == Term::kOfEarlierRelease || read_lease_.IsRevoked(term_)) return false;
  return term_.replicas == config_.replicas;
}

Error Replica::NotOwnTerm() const {
  if (term_.replicas == config_.replicas) {
    return Error(sqlstate::kNotAllowed,
                 "other metadata replicas have begun to take this store over; to take it back, stop those and start "
                 "these with --take-over");
  }
  return Error(
      sqlstate::kNotAllowed,
      "this store belongs to the metadata replicas {}, not to {}; to replace them, stop them all and start the "
      "new ones with --take-over",
      fmt::join(term_.replicas, ","), fmt::join(config_.replicas, ","));
}

void Replica::Announce() {
  if (announced_ == tail_.head()) return;
  pb::Message news = Status();
  // The proposer sends the bytes unasked. Whoever misses them fetches them.
  if (proposal_.number == tail_.head()) tail_.CopySlots(tail_.head() - 1, news);
  announced_ = tail_.head();
  SendToReplicas(news);
  for (const auto& [follower, round] : followers_) {
    // Rounds that came before this replica could answer get their answer here.
    if (MayAnswerReads()) news.set_round(round);
    effects_.Send(follower, news);
  }
}

void Replica::SendToReplicas(pb::Message message) {
  room_.PassOn(message);
  next_heartbeat_ = clocks_.now + kHeartbeatPeriod;
  for (NodeId replica = 0; replica < replica_count(); ++replica) {
    if (replica != config_.index) effects_.Send(replica, message);
  }
}

// A replica that is cut off from the others must not go on logging rounds: it would close every lease.
bool Replica::MayWrite() const { return may_write_ && peers_.HaveMajority(clocks_.now); }

bool Replica::ReachesStore() const {
  return read_lease_.WasRenewedWithin(kStoreSeemsLostAfter) || calls_.IsStoreSlow();
}

bool Replica::MissesStore() const { return !read_lease_.WasRenewedWithin(kStoreIsLostAfter) && !calls_.IsStoreSlow(); }

bool Replica::CanPropose() const {
  const bool store_is_stalled = proposer_.running() && clocks_.now - proposal_.began > kPatience;
  return MayWrite() && !store_is_stalled;
}

bool Replica::IsPreferred() const { return CanPropose() && !peers_.HaveBetterProposer(clocks_.now); }

bool Replica::HasSlotToPropose() const {
  if (proposer_.running() || confirmed() < tail_.head() || !CanPropose()) return false;
  // A full store has no room for a slot that only follows up a commit, and a round does that there.
  const Instant follow_up = room_.is_full() ? Instant::max() : slot_clock_.FollowUpDue();
  const Instant due = std::min({room_.RoundDue(), follow_up, queue_.oldest_arrival().value_or(Instant::max())});
  if (!IsPreferred()) return clocks_.now - kPatience >= due;
  return clocks_.now >= due || WantedSettings() || WantedReadLease() || slot_clock_.is_set_back() || room_.HasNews();
}

// It takes a majority to change them, or one replica started with a wrong retention could expire history.
std::optional<catalog::pb::Settings> Replica::WantedSettings() const {
  catalog::pb::Settings agreed = peers_.SettingsOfMajority(clocks_.now, settings_, catalog_.settings());
  if (AreAlike(agreed, catalog_.settings())) return std::nullopt;
  return agreed;
}

std::optional<Duration> Replica::WantedReadLease() const {
  const Duration agreed = peers_.ReadLeaseOfMajority(clocks_.now, config_.read_lease, term_.read_lease);
  return agreed == term_.read_lease ? std::nullopt : std::optional(agreed);
}

pb::Slot Replica::NextSlot() {
  pb::Slot slot = slot_clock_.NewSlot();
  if (const auto wanted = WantedSettings()) *AddCommand(slot).mutable_configure() = *wanted;
  if (const auto wanted = WantedReadLease()) slot.set_read_lease_us(wanted->count());
  // Before the commits, which have not happened yet at the time that the round measures.
  if (clocks_.now >= room_.RoundDue()) *AddCommand(slot).mutable_round() = round_timer_.Make(clocks_);
  for (const catalog::LeaseId lease : room_.SilentLeases()) {
    catalog::pb::Command& command = AddCommand(slot);
    command.set_lease(lease);
    command.mutable_close_lease();
  }
  return slot;
}

void Replica::Propose(pb::Slot slot, std::vector<const pb::Submission*> commands) {
  slot.set_number(tail_.head() + 1);
  slot.set_previous_hash(tail_.head_hash());
  room_.Mark(slot, MostCheckpointBytes());
  // What the slot's holds and closed leases let go then needs no further round.
  if (slot.store_is_full() && slot.has_batch()) commands.push_back(&CollectCommand());
  slot.set_proposer(config_.index);
  slot.set_proposer_seed(config_.seed);
  proposal_ = {.number = slot.number(), .began = clocks_.now};
  auto make_bytes = [this, slot = std::move(slot), commands = EncodeCommands(commands)]() mutable {
    slot_clock_.StampAgain(slot);
    return EncodeSlot(slot, commands);
  };
  proposer_.Start(stored_log_.Propose(proposal_.number, std::move(make_bytes)));
}

// Whoever won the last slot is first to know, and so keeps winning. Commands that only the loser has would starve.
void Replica::HandCommandsTo(NodeId winner) {
  if (winner == config_.index || winner >= replica_count() || !queue_.oldest_arrival()) return;
  pb::Message message = Status();
  for (const pb::Submission* submission : queue_.Oldest()) *message.add_submissions() = *submission;
  effects_.Send(winner, message);
}

// The next checkpoint is taken to have grown by the whole log since the last that this replica saved or loaded.
size_t Replica::MostCheckpointBytes() const { return checkpoints_.bytes() + since_checkpoint_.bytes; }

bool Replica::IsCheckpointDue() const {
  const uint64_t slots = catalog_.slot() - std::min(catalog_.slot(), checkpoints_.slot());
  if (truncator_.running() || slots < config_.sizes.checkpoint_slots) return false;
  if (!room_.HasRoomForCheckpoint(MostCheckpointBytes())) return false;
  return since_checkpoint_.bytes * kCheckpointBytesPerLogByte >= checkpoints_.bytes() ||
         since_checkpoint_.commands >= kMaxCommandsSinceCheckpoint ||
         slots >= kMaxCheckpointGap * config_.sizes.checkpoint_slots;
}

}  // namespace varve::meta
