#include "meta/replica.h"

#include <fmt/ranges.h>

#include "base/error.h"
#include "base/hash.h"
#include "catalog/tables/timeline.h"
#include "meta/room/full_store.h"

namespace varve::meta {
namespace {

constexpr Duration kHeartbeatPeriod = 75ms;
// How long work waits for the preferred replica before any other proposes it.
constexpr Duration kPatience = 1s;
constexpr Duration kTakeOverReadingPeriod = 1s;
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
  status.set_clock_us(clocks_.wall.time_since_epoch().count());
  const Timestamp redated = clocks_.wall - SinceLastReading();
  const Timestamp own = redated + catalog::kClockTolerance < last_reading_ ? redated : clocks_.wall;
  status.set_lowest_clock_us(std::min(own, set_back_to_.value_or(own)).time_since_epoch().count());
  status.set_clock_id(config_.clock_id);
  // In a full store, there may be no proposal whose stall would tell the others to take over.
  status.set_can_propose(CanPropose() && (!IsStoreFull() || ReachesStore()));
  status.set_store_is_slow(calls_.IsStoreSlow());
  if (IsStoreFull() && IsActive()) {
    status.set_rounds(catalog_.rounds());
    status.set_since_round_us(round_timer_.SinceLast(clocks_.now).count());
  }
  status.set_read_lease_us(config_.read_lease.count());
  *status.mutable_settings() = settings_;
  peers_.Stamp(clocks_.now, status);
}

void Replica::OnMessage(NodeId from, const pb::Message& message) {
  other_clocks_.NoteOwn(clocks_);
  if (from < replica_count()) {
    peers_.Heard(clocks_, from, message);
    other_clocks_.NoteReplica(from, {message.clock_id(), Duration(message.sent_us()), peers_.MadeAfter(from)});
    lease_watch_.HeardReplica(message);
    round_timer_.NoteOthers(clocks_.now, message.rounds(), Duration(message.since_round_us()));
  } else {
    followers_[from] = std::max(followers_[from], message.round());
    // One that cannot follow the log would answer no round.
    if (IsStoreFull() && message.head() >= last_round_slot_) lease_watch_.HeardFollower(message);
  }
  for (const pb::Submission& submission : message.submissions()) queue_.Add(clocks_.now, submission);
}

void Replica::OnDisconnected(NodeId peer) {
  if (peer < replica_count()) peers_.Lost(peer);
  followers_.erase(peer);
}

void Replica::OnTick() {
  queue_.DropOlderThan(clocks_.now - (calls_.IsStoreSlow() ? kSlowStoreTimeout : kRequestTimeout));
  ReleaseReserveIfStuck();
  if (!IsActive()) return;
  read_lease_.Tick(clocks_, term_, has_witness_);
  if (clocks_.now >= next_heartbeat_) SendToReplicas(Status());
  // Only what a majority has is acted on. Followers rely on that when they load a checkpoint.
  if (confirmed() < tail_.head() || catalog_.slot() < tail_.head()) return;
  // Also while no slot gets through, since it may lack the room that garbage takes.
  if (MayWrite() && !peers_.HaveBetterProposer(clocks_.now)) collector_.Tick(clocks_.now);
  if (IsStoreFull() && CanPropose()) {
    idle_note_.Tick(clocks_.now, catalog_, round_timer_, IsPreferred());
    sparing_rounds_.Tick(clocks_.now, catalog_, round_timer_.SinceLast(clocks_.now));
    if (ReachesStore()) lease_watch_.Tick(catalog_);
  }
  if (!IsPreferred()) return;
  // Room may be added at any time, and the next slot may be far off.
  if (IsStoreFull() && !proposer_.running() && clocks_.now >= next_look_for_room_) {
    next_look_for_room_ = clocks_.now + std::max<Duration>(RoundPeriod(config_), kPatience);
    reserve_.Restore(clocks_.now);
  }
  if (IsCheckpointDue()) {
    since_checkpoint_ = {};
    truncator_.Start(
        stored_log_.Truncate({tail_.head_hash(), term_, catalog_, tail_.ancestry(), clock_origins_}, config_.seed));
  }
}

// A starting replica must write before it proposes anything: its witness, its probes, or the notice of a take-over.
void Replica::ReleaseReserveIfStuck() {
  const bool awaits_first_write =
      IsActive() ? !may_write_ && peers_.HaveMajority(clocks_.now) : take_over_.is_writing();
  if (!awaits_first_write) first_write_due_.reset();
  if (awaits_first_write && !first_write_due_) first_write_due_ = clocks_.now;
  if (owes_reserve_ && IsActive() && may_write_) {
    reserve_.Restore(clocks_.now);
    owes_reserve_ = !reserve_.found();
  }
  const std::optional<Instant> since = proposer_.running() ? proposal_.began : first_write_due_;
  // All replicas are soon stuck on the same slot. The first releases for all, unless it too fails to.
  const int64_t turn = awaits_first_write ? 1 : 1 + peers_.LiveCountBefore(clocks_.now);
  if (!since || clocks_.now - *since <= turn * reserve_.StuckAfter()) return;
  // A full store seems slow whenever a seal has waited for room.
  if (calls_.IsStoreSlow() && !IsStoreFull()) return;
  owes_reserve_ |= awaits_first_write;
  if (!IsActive() || awaits_first_write || read_lease_.WasRenewedWithin(Reserve::kStuckAfter)) {
    reserve_.Release(clocks_.now);
  }
}

void Replica::Advance() {
  other_clocks_.NoteOwn(clocks_);
  ApplyNewSlots();
  if (!IsActive()) Join();
  if (!IsActive()) return;
  if (!IsOwnTerm()) throw NotOwnTerm();
  if (read_lease_.has_rival()) {
    throw Error(sqlstate::kNotAllowed, "another process has taken this replica's address over");
  }
  WatchClock();
  Announce();
  if (!HasSlotToPropose()) return time_asked_.reset();
  if (!time_asked_) time_asked_ = clocks_.now;
  if (!KnowsTheTime(*time_asked_)) return;
  time_asked_.reset();
  if (!set_back_to_) return Propose(NextSlot(), queue_.Oldest());
  pb::Slot step;
  step.mutable_batch()->set_timestamp_us(set_back_to_->time_since_epoch().count());
  *step.mutable_clock_origins() = other_clocks_.Origins(peers_.MedianClock(clocks_));
  Propose(std::move(step), {});
}

void Replica::ApplyNewSlots() {
  const Timestamp reading_before = last_reading_;
  if (std::optional<Checkpoint> checkpoint = tail_.TakeCheckpoint()) {
    catalog_ = std::move(checkpoint->catalog);
    term_ = std::move(checkpoint->term);
    previous_read_lease_ = term_.read_lease;
    last_reading_ = catalog_.time();
    clock_origins_ = std::move(checkpoint->clock_origins);
    set_back_to_.reset();
    since_checkpoint_ = {};
    sparing_rounds_ = {};
    round_timer_.Restart(clocks_, catalog_.rounds(), false);
  }
  since_checkpoint_.bytes += tail_.unapplied_bytes();
  while (const auto slot = tail_.TakeSlot(tail_.head())) Apply(*slot);
  if (IsActive() && last_reading_ != reading_before) peers_.NoteAgreed(clocks_.now, last_reading_);
  // Leases count rounds, so one replica's own pace could close them early.
  if (const Duration agreed(catalog_.settings().round_period_us()); agreed > 0s) round_timer_.SetPeriod(agreed);
}

void Replica::Apply(const pb::Slot& slot) {
  const uint64_t rounds = catalog_.rounds();
  sparing_rounds_.Note(slot.batch(), RoomAfter(slot) > Room::kForExpiry);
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
  if (slot.has_batch()) {
    last_reading_ = Timestamp(Duration(slot.batch().timestamp_us()));
    clock_origins_ = slot.clock_origins();
  }
  // A slot that this replica was proposing may be from before the step.
  if (!contested || last_reading_ - catalog::kClockTolerance <= set_back_to_) set_back_to_.reset();
  if (catalog_.rounds() != rounds) {
    round_timer_.Restart(clocks_, catalog_.rounds(), own);
    last_round_slot_ = slot.number();
  }
  reserve_.NoteLogged(RoomAfter(slot));
  log_only_grows_ = slot.log_only_grows();
  if (!IsStoreFull()) lease_watch_ = {};
  if (!own) reserve_.Doubt();
  if (own && IsActive()) reserve_.Restore(clocks_.now);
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
  peers_.NoteAgreed(clocks_.now, last_reading_);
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

Duration Replica::SinceLastReading() const {
  return std::max(other_clocks_.Expected(clock_origins_), last_reading_) - last_reading_;
}

// The log must learn which times come twice, even if it has nothing else to record, or cannot until they have passed.
void Replica::WatchClock() {
  if (!peers_.HaveMajority(clocks_.now)) return doubted_.reset();
  const Duration since = SinceLastReading();
  peers_.NoteAgreed(clocks_.now, last_reading_ + since);
  const Timestamp least = set_back_to_.value_or(last_reading_) + since - catalog::kClockTolerance;
  if (peers_.MedianClock(clocks_) >= least) return doubted_.reset();
  // Old heartbeats may show clocks that were behind in turn, and never together.
  if (!doubted_) doubted_ = clocks_.now;
  if (peers_.LatestMedian(clocks_, *doubted_) < least) set_back_to_ = peers_.MedianClock(clocks_) - since;
}

bool Replica::KnowsTheTime(Instant asked) const {
  if (!peers_.KnowTheTime(clocks_, asked)) return false;
  // Late heartbeats look like a step too, so the slot waits until WatchClock is sure.
  const Timestamp when_asked = last_reading_ + std::max<Duration>(SinceLastReading() - (clocks_.now - asked), 0s);
  return set_back_to_ || peers_.MedianClock(clocks_) + catalog::kClockTolerance >= when_asked;
}

void Replica::Announce() {
  if (announced_ == tail_.head()) return;
  pb::Message news = Status();
  // The proposer sends the bytes unasked. Whoever misses them fetches them.
  if (proposal_.number == tail_.head()) tail_.CopySlots(tail_.head() - 1, news);
  announced_ = tail_.head();
  NoteHead(config_.index, announced_);
  SendToReplicas(news);
  for (const auto& [follower, round] : followers_) {
    // Rounds that came before this replica could answer get their answer here.
    if (MayAnswerReads()) news.set_round(round);
    effects_.Send(follower, news);
  }
}

void Replica::SendToReplicas(pb::Message message) {
  lease_watch_.PassOn(message);
  next_heartbeat_ = clocks_.now + kHeartbeatPeriod;
  for (NodeId replica = 0; replica < replica_count(); ++replica) {
    if (replica != config_.index) effects_.Send(replica, message);
  }
}

// A replica that is cut off from the others must not go on logging rounds: it would close every lease.
bool Replica::MayWrite() const { return may_write_ && peers_.HaveMajority(clocks_.now); }

bool Replica::ReachesStore() const {
  return read_lease_.WasRenewedWithin(Reserve::kStuckAfter) || calls_.IsStoreSlow();
}

bool Replica::CanPropose() const {
  const bool store_is_stalled = proposer_.running() && clocks_.now - proposal_.began > kPatience;
  return MayWrite() && !store_is_stalled;
}

bool Replica::IsPreferred() const { return CanPropose() && !peers_.HaveBetterProposer(clocks_.now); }

Instant Replica::RoundDue() const { return IsStoreFull() ? sparing_rounds_.due() : round_timer_.due(); }

bool Replica::HasSlotToPropose() const {
  if (proposer_.running() || confirmed() < tail_.head() || !CanPropose()) return false;
  const Instant due = std::min(RoundDue(), queue_.oldest_arrival().value_or(Instant::max()));
  // Slots would otherwise use up the released room before one says that the store is full.
  if (!IsPreferred() || reserve_.IsInDoubt()) return clocks_.now - kPatience >= due;
  return clocks_.now >= due || WantedSettings() || WantedReadLease() || set_back_to_ ||
         reserve_.found().value_or(reserve_.logged()) != reserve_.logged() || !lease_watch_.Silent(catalog_).empty();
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

void Replica::Stamp(pb::Slot& slot) const {
  // Never lower, or several small drops would add up to a step that WatchClock has not seen.
  const Timestamp reading = std::max(peers_.MedianClock(clocks_), last_reading_);
  slot.mutable_batch()->set_timestamp_us(reading.time_since_epoch().count());
  *slot.mutable_clock_origins() = other_clocks_.Origins(reading);
}

// Reads do not see a slot while the store refuses it, so each try gets the time that a new slot would. Whichever try
// wins was stamped before it was sent. While the clocks are in doubt, the last stamp stays.
void Replica::StampAgain(pb::Slot& slot) {
  other_clocks_.NoteOwn(clocks_);
  if (slot.has_batch() && !set_back_to_ && peers_.HaveMajority(clocks_.now) && KnowsTheTime(clocks_.now)) Stamp(slot);
}

pb::Slot Replica::NextSlot() {
  pb::Slot slot;
  Stamp(slot);
  if (const auto wanted = WantedSettings()) *AddCommand(slot).mutable_configure() = *wanted;
  if (const auto wanted = WantedReadLease()) slot.set_read_lease_us(wanted->count());
  // Before the commits, which have not happened yet at the time that the round measures.
  if (clocks_.now >= RoundDue()) *AddCommand(slot).mutable_round() = round_timer_.Make(clocks_);
  for (const catalog::LeaseId lease : lease_watch_.Silent(catalog_)) {
    catalog::pb::Command& command = AddCommand(slot);
    command.set_lease(lease);
    command.mutable_close_lease();
  }
  return slot;
}

void Replica::Propose(pb::Slot slot, std::vector<const pb::Submission*> commands) {
  slot.set_number(tail_.head() + 1);
  slot.set_previous_hash(tail_.head_hash());
  // A replica that has just become the proposer has yet to find out, and goes by the log meanwhile.
  SetRoom(slot, reserve_.found().value_or(reserve_.logged()));
  slot.set_log_only_grows(slot.store_is_full() && LacksRoomForCheckpoint());
  // What the slot's holds and closed leases let go then needs no further round.
  if (slot.store_is_full() && slot.has_batch()) commands.push_back(&CollectCommand());
  slot.set_proposer(config_.index);
  slot.set_proposer_seed(config_.seed);
  proposal_ = {.number = slot.number(), .began = clocks_.now};
  auto make_bytes = [this, slot = std::move(slot), commands = EncodeCommands(commands)]() mutable {
    StampAgain(slot);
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

// The next checkpoint is taken to have grown by the whole log since the last that this replica saved or loaded. It may
// use a quarter of the room, since earlier ones are deleted late. Once the log says that it does not fit, that holds
// until the store has room again.
bool Replica::LacksRoomForCheckpoint() const {
  return log_only_grows_ || 4 * (checkpoints_.bytes() + since_checkpoint_.bytes) > config_.sizes.reserve_bytes;
}

bool Replica::IsCheckpointDue() const {
  const uint64_t slots = catalog_.slot() - std::min(catalog_.slot(), checkpoints_.slot());
  if (truncator_.running() || slots < config_.sizes.checkpoint_slots) return false;
  if (IsStoreFull() && LacksRoomForCheckpoint()) return false;
  return since_checkpoint_.bytes * kCheckpointBytesPerLogByte >= checkpoints_.bytes() ||
         since_checkpoint_.commands >= kMaxCommandsSinceCheckpoint ||
         slots >= kMaxCheckpointGap * config_.sizes.checkpoint_slots;
}

}  // namespace varve::meta
