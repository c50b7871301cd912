#include "meta/follower.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "catalog/limits.h"
#include "catalog/stored_messages.h"
#include "catalog/tables/timeline.h"
#include "meta/majority.h"
#include "meta/room/full_store.h"
#include "meta/room/sparing_rounds.h"

namespace varve::meta {
namespace {

using catalog::pb::Command;
using catalog::pb::Outcome;

// Reads that arrive while this many rounds are under way share the next one.
constexpr uint64_t kMaxRoundsInFlight = 2;
// So do those that arrive while a younger one is. A round costs the nodes a tenth of what a short query does.
constexpr Duration kYoungRound = 3ms;
// A time this little ahead of the log's clock is waited for: the client's "now" may come from a faster clock.
constexpr Duration kMaxClockLead = 1s;
// By then the replicas' heartbeats have told each other of a step of their clocks.
constexpr Duration kStepSpreadsIn = 500ms;
constexpr size_t kMaxFilesGivenUpAtOnce = 65536;

}  // namespace

PackedWrite::PackedWrite(const catalog::pb::Write& write) : files(catalog::NewFileIds(write)) {
  Command commit;
  *commit.mutable_commit()->mutable_write() = write;
  commit.mutable_commit()->mutable_write()->set_rules(catalog::kRules);
  command = catalog::Serialized(commit);
}

Follower::Follower(FollowerConfig config, catalog::PinRegistry& registry, Effects& effects)
    : Node(config.replica_count, config.sizes, effects),
      config_(std::move(config)),
      registry_(registry),
      rounds_(replica_count()),
      silence_(replica_count()),
      replica_clocks_(replica_count()),
      submissions_(config_.seed) {}

void Follower::Read(Clocks clocks, Callback<Slot> done) {
  clocks_ = clocks;
  // A round that is already under way may have been answered before the last acknowledgement.
  reads_.push_back({rounds_.last_begun() + 1, clocks.now, std::move(done)});
  Advance();
}

void Follower::ReadUnleased(Clocks clocks, Callback<Slot> done) {
  clocks_ = clocks;
  reads_.push_back({rounds_.last_begun() + 1, clocks.now, std::move(done), false});
  Advance();
}

void Follower::Commit(Clocks clocks, PackedWrite write, Callback<Committed> done) {
  clocks_ = clocks;
  const size_t bytes = write.command.size();
  if (bytes > kMaxCommandBytes) {
    return done(std::unexpected(Error(sqlstate::kLimitExceeded,
                                      "the commit has {} MB of metadata, and the limit is {} MB; commit fewer files",
                                      bytes >> 20, kMaxCommandBytes >> 20)));
  }
  if (!submissions_.HasRoomFor(bytes)) {
    return done(std::unexpected(Error(sqlstate::kOverloaded, "too many commits are waiting; nothing was committed")));
  }
  // The log may not know yet, and they may be deleted.
  if (std::ranges::any_of(write.files, [this](catalog::FileId file) { return files_to_give_up_.contains(file); })) {
    return done(std::unexpected(Error(sqlstate::kWriteConflict, "the write's files were given up; run it again")));
  }
  for (const catalog::FileId file : write.files) unsent_files_.erase(file);
  auto finish = [this, files = std::move(write.files),
                 done = std::move(done)](std::expected<Outcome, Error> outcome) mutable {
    if (!outcome) return done(std::unexpected(outcome.error()));
    if (!outcome->error_code().empty()) {
      return done(std::unexpected(Error(outcome->error_code(), "{}", outcome->error_message())));
    }
    if (!outcome->repeated()) {
      for (const catalog::FileId file : files) uncommitted_files_.erase(file);
    }
    done(Committed{outcome->version(), outcome->repeated()});
  };
  Command command;
  command.mutable_commit();
  submissions_.Add(clocks.now, clocks.now + kRequestTimeout, std::move(command), std::move(finish),
                   std::move(write.command));
  Advance();
}

void Follower::AwaitTime(Clocks clocks, Timestamp time, Callback<Slot> done) {
  ReadUnleased(clocks, [this, time, read = WaitingRead{rounds_.last_begun() + 1, clocks.now, std::move(done)}](
                           const std::expected<Slot, Error>& slot) mutable {
    if (!slot) return read.done(slot);
    reads_by_time_.emplace_back(time, std::move(read));
  });
}

// If a majority's clocks were set back, then any majority has one of them.
bool Follower::HaveClocksKeptUp(uint64_t round) const {
  const size_t sound = std::ranges::count_if(replica_clocks_, [&](const ReplicaClock& clock) {
    return clock.round >= round && clock.head <= applied_ && clock.lowest + catalog::kClockTolerance >= last_reading_;
  });
  return sound >= Majority(replica_count());
}

// Where the replicas' answers leave a step of their clocks possible, a new slot tells.
void Follower::FinishReadsByTime() {
  for (; !reads_by_time_.empty(); reads_by_time_.pop_front()) {
    auto& [time, read] = reads_by_time_.front();
    const bool have_kept_up = HaveClocksKeptUp(read.round);
    if (!have_kept_up && clocks_.now < read.began + kStepSpreadsIn) return;
    if (have_kept_up && registry_.time() >= time) {
      read.done(applied_);
    } else if (room_ > Room::kForTheLog) {
      read.done(std::unexpected(StoreIsFull()));
    } else {
      LogNoOp(clocks_.now, read.began + kRequestTimeout, time, std::move(read.done));
    }
  }
}

void Follower::LogNoOp(Instant send_at, Instant deadline, Timestamp time, Callback<Slot> done) {
  // After the clocks step back, the log's time stands still ahead of them, and a time just past it is far off.
  const bool is_last = send_at >= deadline - kRequestTimeout + kMaxClockLead;
  auto finish = [this, deadline, time, is_last, done = std::move(done)](std::expected<Outcome, Error> outcome) mutable {
    if (!outcome) return done(std::unexpected(outcome.error()));
    const Timestamp logged = registry_.time();
    if (logged >= time) return done(applied_);
    if (is_last || time > logged + kMaxClockLead) {
      return done(std::unexpected(
          Error(sqlstate::kInvalidParameter, "that time is in the future: it is now {:%F %T} UTC", logged)));
    }
    LogNoOp(clocks_.now + (time - logged), deadline, time, std::move(done));
  };
  submissions_.Add(send_at, deadline, Command(), std::move(finish));
}

void Follower::NewFileId(Clocks clocks, Callback<catalog::FileId> done) {
  // The read waits for a lease, and finds out if it has been closed.
  Read(clocks, [this, done = std::move(done)](std::expected<Slot, Error> slot) mutable {
    if (!slot) return done(std::unexpected(slot.error()));
    if (room_ != Room::kEnough) return done(std::unexpected(StoreIsFull()));
    const catalog::FileId file = catalog::MakeFileId(lease_, next_file_number_++);
    uncommitted_files_.insert(file);
    unsent_files_.insert(file);
    done(file);
  });
}

void Follower::GiveUp(Clocks clocks, const std::vector<catalog::FileId>& files) {
  clocks_ = clocks;
  for (const catalog::FileId file : files) {
    if (uncommitted_files_.erase(file) != 0) files_to_give_up_.insert(file);
  }
  Advance();
}

void Follower::Close(Clocks clocks, Callback<Outcome> done) {
  clocks_ = clocks;
  closed_ = true;
  if (lease_ == 0) return done(Outcome());
  Command command;
  command.set_lease(lease_);
  command.mutable_close_lease();
  submissions_.Add(clocks.now, clocks.now + kRequestTimeout, std::move(command), std::move(done));
  Advance();
}

void Follower::Describe(pb::Message& status) const {
  if (lease_ != 0) status.add_live_leases(lease_);
}

void Follower::OnMessage(NodeId from, const pb::Message& message) {
  // Every later statement gets these two errors, and may succeed on another coordinator.
  if (message.replica_count() != replica_count()) {
    throw Error(sqlstate::kUnavailable, "this coordinator was given {} metadata replicas, but there are {}",
                replica_count(), message.replica_count());
  }
  if (link_of_replica_.try_emplace(message.replica(), from).first->second != from) {
    throw Error(sqlstate::kUnavailable, "two of this coordinator's addresses lead to metadata replica {}",
                message.replica());
  }
  silence_.Heard(from);
  registry_.NoteTimeSinceRound(message.rounds(), Duration(message.since_round_us()));
  if (message.store_is_slow()) slow_round_ = std::max(slow_round_, message.round());
  if (message.round() != 0) rounds_.Answered(from, message.round(), message.head());
  if (message.round() < replica_clocks_[from].round) return;
  replica_clocks_[from] = {message.round(), message.head(), Timestamp(Duration(message.lowest_clock_us()))};
}

// A message may be late, so it counts from when its round began.
bool Follower::AwaitsSlowStore() const {
  return !recent_rounds_.empty() && slow_round_ > recent_rounds_.begin()->second && !IsOutOfReach();
}

void Follower::OnTick() {
  recent_rounds_[clocks_.now] = rounds_.last_begun();
  recent_rounds_.erase(recent_rounds_.begin(), recent_rounds_.lower_bound(clocks_.now - kCutOffAfter));
  poll_due_ = !reads_.empty() || !submissions_.empty() || clocks_.now >= next_idle_poll_;
  // Whatever the next tick would find overdue ends now, with another tick to spare for its way to the client.
  constexpr Duration kEarly = 2 * kFollowerTick;
  submissions_.Expire(clocks_.now + kEarly - (AwaitsSlowStore() ? kSlowStoreTimeout - kRequestTimeout : 0s));
  silence_.Tick();
  if (room_ != Room::kEnough && !holding_ && clocks_.now >= next_look_at_pins_) LookForReleasedPins();
  const Duration timeout = IsCutOff() ? kCutOffReadTimeout : kRequestTimeout - kEarly;
  while (!reads_.empty() && clocks_.now >= reads_.front().began + timeout) {
    reads_.front().done(std::unexpected(WhyReadTimedOut(reads_.front())));
    reads_.pop_front();
  }
}

Error Follower::WhyReadTimedOut(const WaitingRead& read) const {
  if (reader_.running())
    return Error(sqlstate::kUnavailable, "this coordinator is still reading the catalog from the store");
  if (read.round > complete_round_ && !IsOutOfReach()) {
    return Error(sqlstate::kUnavailable,
                 "a majority of the metadata replicas cannot vouch for the newest version, as when the store has been "
                 "away for longer than their --read-lease");
  }
  if (read.round > complete_round_) {
    return Error(sqlstate::kUnavailable, "a majority of the metadata replicas did not answer in time");
  }
  return Error(sqlstate::kUnavailable, "this coordinator could not open its lease: the store did not answer in time");
}

void Follower::OnConnected(NodeId peer) {
  silence_.Connected(peer);
  poll_due_ = true;
  submissions_.SendAgainSoon();
}

void Follower::Advance() {
  ApplyConfirmedSlots();
  TendLease();
  FinishReads();
  FinishReadsByTime();
  SendWhatIsDue();
}

void Follower::ApplyConfirmedSlots() {
  if (std::optional<Checkpoint> checkpoint = tail_.TakeCheckpoint()) {
    applied_ = checkpoint->catalog.slot();
    registry_.Reset(std::move(checkpoint->catalog));
    last_reading_ = registry_.time();
    submissions_.SkippedSlots();
    hold_due_ = true;
    NoticeClosedLease();
  }
  while (const auto slot = tail_.TakeSlot(confirmed())) {
    const std::vector<Outcome> outcomes = registry_.Apply(slot->number(), slot->batch());
    applied_ = slot->number();
    if (slot->has_batch()) last_reading_ = Timestamp(Duration(slot->batch().timestamp_us()));
    room_ = RoomAfter(*slot);
    for (int i = 0; i < slot->command_ids_size(); ++i) submissions_.Logged(slot->command_ids(i), outcomes.at(i));
    hold_due_ |= std::ranges::any_of(slot->batch().commands(), &Command::has_round);
    for (const Command& command : slot->batch().commands()) {
      if (command.has_forget() && config_.on_deleted) config_.on_deleted(command.forget().ids());
    }
    NoticeClosedLease();
  }
}

void Follower::NoticeClosedLease() {
  if (lease_ == 0 || registry_.IsOpen(lease_)) return;
  lease_ = 0;
  ++leases_lost_;
  // The sweep takes all that a closed lease left behind.
  uncommitted_files_.clear();
  files_to_give_up_.clear();
  unsent_files_.clear();
  submissions_.LeaseClosed();
}

void Follower::LookForReleasedPins() {
  const catalog::pb::Hold fresh = registry_.MakeHold(applied_);
  registry_.Inspect([&](const catalog::Catalog& catalog) {
    hold_due_ |= LetsFilesGo(catalog, lease_, fresh);
    next_look_at_pins_ = clocks_.now + Duration(catalog.settings().round_period_us());
  });
}

void Follower::TendLease() {
  if (closed_) return;
  if (lease_ == 0 && !opening_) {
    Command command;
    command.mutable_open_lease()->set_token(MixBits(config_.seed + leases_lost_));
    command.mutable_open_lease()->set_holder(config_.name);
    command.mutable_open_lease()->set_rules(catalog::kRules);
    catalog::pb::SettingDefault& dialect = *command.mutable_open_lease()->add_first_defaults();
    dialect.set_name("dialect");
    dialect.set_value("postgres");
    LogOwn(std::move(command), opening_, [this](std::expected<Outcome, Error> outcome) {
      if (!outcome) return;
      if (!outcome->error_code().empty()) throw Error(outcome->error_code(), "{}", outcome->error_message());
      lease_ = outcome->lease();
      if (first_lease_ == 0) first_lease_ = lease_;
      next_file_number_ = catalog::FirstFileNumber(MixBits(config_.seed + lease_));
      hold_due_ = true;  // It pins again what the running queries read.
      submissions_.SendAgainSoon();
    });
  }
  if (lease_ != 0 && hold_due_ && !holding_) {
    hold_due_ = false;
    Command command;
    *command.mutable_hold() = registry_.MakeHold(applied_);
    LogOwn(std::move(command), holding_, [this](std::expected<Outcome, Error> outcome) { hold_due_ |= !outcome; });
  }
  if (!files_to_give_up_.empty() && !giving_up_) {
    const auto files = files_to_give_up_ | std::views::take(kMaxFilesGivenUpAtOnce) | std::ranges::to<std::vector>();
    Command command;
    command.mutable_give_up()->mutable_ids()->Assign(files.begin(), files.end());
    LogOwn(std::move(command), giving_up_, [this, files](std::expected<Outcome, Error> outcome) {
      if (!outcome) {
        if (!deleter_.running()) deleter_.Start(DeleteUnsentFiles());
        return;
      }
      for (const catalog::FileId file : files) {
        files_to_give_up_.erase(file);
        unsent_files_.erase(file);
      }
    });
  }
}

// They may be what has filled the store, so that the log has no room to let the sweep take them. They are given up all
// the same, for a PUT that lands late.
Task Follower::DeleteUnsentFiles() {
  std::vector<std::string> keys;
  for (const catalog::FileId file : files_to_give_up_) {
    if (unsent_files_.erase(file) != 0) keys.push_back(catalog::DataKey(file));
  }
  if (!keys.empty()) co_await calls_.Delete(std::move(keys));
}

void Follower::LogOwn(Command command, bool& busy, Callback<Outcome> done) {
  busy = true;
  command.set_lease(lease_);
  submissions_.Add(clocks_.now, clocks_.now + kRequestTimeout, std::move(command),
                   [&busy, done = std::move(done)](std::expected<Outcome, Error> outcome) mutable {
                     busy = false;
                     done(std::move(outcome));
                   });
}

void Follower::FinishReads() {
  if (reads_.empty() && !poll_due_) return;
  complete_round_ = rounds_.Complete(applied_);
  while (!reads_.empty() && (lease_ != 0 || !reads_.front().needs_lease) && reads_.front().round <= complete_round_) {
    reads_.front().done(applied_);
    reads_.pop_front();
  }
}

void Follower::SendWhatIsDue() {
  const uint64_t most_in_flight = clocks_.now - round_began_ < kYoungRound ? 1 : kMaxRoundsInFlight;
  const bool round_due = poll_due_ || (!reads_.empty() && reads_.back().round > rounds_.last_begun() &&
                                       rounds_.last_begun() < complete_round_ + most_in_flight);
  // A read may be waiting for a slot that only a minority has. Replicas that hear of it here fetch it from here.
  const bool write_back_due = !reads_.empty() && tail_.head() > std::max(confirmed(), announced_);
  if (!round_due && !write_back_due && !submissions_.AnyDue(clocks_.now)) return;

  pb::Message message = Status();
  if (submissions_.AnyDue(clocks_.now)) submissions_.CopyDue(clocks_.now, lease_, message);
  if (round_due) {
    message.set_round(rounds_.Begin());
    round_began_ = clocks_.now;
    silence_.Asked();
    poll_due_ = false;
    next_idle_poll_ = clocks_.now + kIdlePollPeriod;
  }
  announced_ = tail_.head();
  for (NodeId replica = 0; replica < replica_count(); ++replica) effects_.Send(replica, message);
}

}  // namespace varve::meta
