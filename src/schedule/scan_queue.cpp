#include "schedule/scan_queue.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <ranges>

#include "catalog/files/masked_file.h"
#include "schedule/batch_size.h"
#include "schedule/failure.h"
#include "schedule/thresholds.h"

namespace varve::schedule {
namespace {

// A tile's units take microseconds, so a turn takes as many at once as it can scan in this time.
constexpr Duration kLongestStep = 1ms;
constexpr size_t kMostReservedUnits = 32;

}  // namespace

struct ScanQueue::Scan {
  struct Waiting {
    UnitName name;
    uint32_t file_group = 0;
    bool prefetched = false;
    bool is_empty = false;
  };

  Key key;
  std::shared_ptr<Attachment> attachment;
  absl::btree_map<uint32_t, Waiting> unstarted;
  uint32_t prefetched_until = 0;
  int64_t credit_bytes = 0;
  int64_t booked_bytes = 0;  // Of that, by turns that are about to finish.
  Lane lane = Lane::kShort;
  bool is_light = false;
  bool is_on_trial = false;  // Of an unknown shape, beside light ones, and until its first turn ends.
  bool is_background = false;
  bool goes_first = false;
  bool reads_partitions = false;
  bool had_long_unit = false;
  bool needs_room = false;
  bool dropped = false;
  size_t turns = 0;
  size_t stuck_turns = 0;
  size_t waiting_turns = 0;
  const ScanQueue* queue = nullptr;
  uint64_t output_bytes = 0;
  uint64_t kept_bytes = 0;
  uint32_t open_units = 0;
  int64_t idle_heartbeats = 0;

  Instant last_begun;
  Instant last_served;
  Duration service{};
  Duration running_time{};
  Duration computing_time{};
  // Since the queue last ran dry.
  Instant busy_since;
  Instant first_unit_at;
  size_t units_started = 0;
  // A running mean, or how long the latest has taken so far.
  std::chrono::nanoseconds unit_time{};
  size_t empty_units = 0;  // That it counts.
  Instant last_unit_at;

  void Report(pb::FromWorker::Status& status, Instant now) const {
    Duration wait = turns == 0 ? now - busy_since : 0s;
    if (units_started > 0) wait = (now - first_unit_at) * unstarted.size() / units_started;
    auto& progress = *status.add_progress();
    progress.set_scan(key.second);
    progress.set_open_units(open_units);
    progress.set_unstarted_units(unstarted.size());
    progress.set_wait_us(unstarted.empty() ? 0 : wait.count());
    progress.set_has_begun(units_started > 0 || turns > 0);
    progress.set_is_cold(is_cold());
  }
  bool is_cold() const { return turns > 0 && waiting_turns == turns && !reads_partitions; }
  bool runnable() const {
    if (turns == 0 && open_units > 0) return true;
    if (turns > 0 && unit_time * unstarted.size() < attachment->least_work_of_turn() * (turns + 1)) return false;
    const size_t threads = queue->threads_;
    const bool may_be_runaway = stuck_turns > 0 || service == 0s;
    if (turns > 0 && may_be_runaway && queue->stuck_turns_ >= kManyStuckTurnsPerThread * threads) return false;
    // Spare threads are for other scans: this one's units are being fetched already, and a further turn would only
    // wait.
    const bool may_be_cold = waiting_turns > 0 || (turns > 0 && unit_time == 0s);
    const size_t most_turns = (reads_partitions ? kPartitionTurnsPerThread : 1) * threads;
    if (may_be_cold && lane == Lane::kShort && queue->waiting_turns_ >= most_turns) return false;
    if (is_on_trial && lane == Lane::kShort && 2 * turns >= threads) return false;
    // One that has changed lanes still has turns in the other, and must not hold the threads and output of both.
    const bool changed_lanes = stuck_turns > 0 || output_bytes >= kLongOutputBytes;
    return !unstarted.empty() && credit_bytes > 0 && !needs_room && (!changed_lanes || turns < threads);
  }
  // Upkeep is light only if queries suffer until it ends. Then it stays so, and none overtakes it.
  bool is_hurried() const { return is_background && is_light; }
  // Until then it keeps its place, however many batches it sends. Afterwards it is owed a share if it is overtaken.
  bool had_a_slice() const { return service >= kShortestSlice; }
  // The scan that has had least goes next, however many others have waited longer.
  std::pair<Duration, Instant> due() const {
    const Duration setback = had_a_slice() && !is_hurried() ? std::min(service, kLongestSetback) : Duration();
    return {setback + turns * kLongestSlice, last_served};
  }

  pb::FromWorker NewMessage() const {
    pb::FromWorker message;
    message.set_scan(key.second);
    return message;
  }
};

std::optional<UnitName> ScanQueue::Turn::NextReserved(Instant now) {
  if (reserved.empty() || now - *unit_began >= 2 * kLongestStep) return std::nullopt;
  units.push_back(reserved.back().first);
  UnitName next = std::move(reserved.back().second);
  reserved.pop_back();
  return next;
}

bool ScanQueue::Turn::seems_runaway() const { return scan->had_long_unit || scan->output_bytes >= kLongInputBytes; }
bool ScanQueue::Turn::is_short() const { return scan->lane == Lane::kShort; }
bool ScanQueue::Turn::is_light() const { return scan->is_light; }

bool ScanQueue::Turn::may_rest() const {
  return is_heavy() && !scan->is_background &&
         (scan->had_long_unit || scan->computing_time >= kLightCpu || scan->output_bytes >= kLongInputBytes);
}

void ScanQueue::OpenLink(LinkId link, Instant now) {
  links_[link] = {};
  SendStatus(link, now);
}

void ScanQueue::CloseLink(LinkId link) {
  for (const OutputId output : links_[link].outputs) effects_.Discard(output);
  links_.erase(link);
  for (auto next = scans_.lower_bound({link, 0}); next != scans_.end() && next->first.first == link;) {
    Drop((next++)->first);
  }
}

void ScanQueue::Receive(LinkId link, pb::ToWorker message, Instant now) {
  const Key key{link, message.scan()};
  const auto found = scans_.find(key);
  if (message.has_ping()) {
    SendStatus(link, now);
  } else if (message.has_assign()) {
    Assign(key, *message.mutable_assign(), now);
  } else if (message.has_release()) {
    for (const OutputId output : message.release().ids()) {
      if (links_.at(link).outputs.erase(output) > 0) effects_.Discard(output);
    }
  } else if (message.has_adopt()) {
    ++links_.at(link).adoptions;
    effects_.Adopt(link, message.scan(), std::move(*message.mutable_adopt()));
  } else if (message.has_copy()) {
    if (copies_.Begin(message.copy().key(), now)) effects_.Copy(std::move(*message.mutable_copy()), copies_.room());
  } else if (found == scans_.end()) {
    return;  // It failed here, which the coordinator is about to learn.
  } else if (message.has_steal()) {
    YieldToThief(*found->second, message.steal(), now);
  } else if (message.has_revoke()) {
    for (const uint32_t unit : message.revoke().units()) found->second->unstarted.erase(unit);
  } else if (message.has_credit_bytes()) {
    found->second->credit_bytes += message.credit_bytes();
  } else if (message.has_relocate()) {
    found->second->attachment->OnRelocated(message.relocate());
  } else if (message.has_lost_holder()) {
    found->second->attachment->OnHolderLost(message.lost_holder());
  } else if (message.has_stop()) {
    Drop(key);
  }
}

void ScanQueue::Assign(Key key, pb::ToWorker::Assign& assign, Instant now) {
  if (assign.has_plan()) {
    Drop(key);
    if (scans_.size() >= kMostScans) {
      return SendFailure(key, Error(sqlstate::kOverloaded, "a worker has {} scans open", kMostScans));
    }
    const bool reads_partitions = !assign.shuffle().partitions().empty();
    scans_[key] =
        std::make_shared<Scan>(Scan{.key = key,
                                    .attachment = effects_.Attach(assign),
                                    .credit_bytes = static_cast<int64_t>(assign.window_bytes()),
                                    .lane = assign.is_long() || assign.needs_room() ? Lane::kLong : Lane::kShort,
                                    .is_light = assign.is_light(),
                                    .is_on_trial = !assign.is_light() && now - last_light_scan_ < kLightScansAround,
                                    .is_background = assign.is_background(),
                                    .goes_first = assign.goes_first(),
                                    .reads_partitions = reads_partitions,
                                    .needs_room = assign.needs_room(),
                                    .queue = this,
                                    .last_served = now});
    scans_going_first_ += assign.goes_first() ? 1 : 0;
  }
  if (!scans_.contains(key)) return;
  Scan& scan = *scans_.at(key);
  if (scan.is_light && !assign.has_shuffle()) last_light_scan_ = now;
  links_.at(key.first).told.reset();
  for (const std::string& address : assign.silent()) effects_.Shun(address);
  if (scan.unstarted.empty()) {
    scan.busy_since = now;
    scan.units_started = 0;
  }
  scan.prefetched_until = 0;
  for (pb::FileWork& work : *assign.mutable_work()) {
    scan.attachment->OnWork(work);
    if (work.is_copy())
      copies_.NoteUse(work.placement_key() != 0 ? work.placement_key() : catalog::DataId(work.file()), now);
    const auto file = std::make_shared<const catalog::pb::DataFile>(std::move(*work.mutable_file()));
    for (const uint32_t row_group : work.row_groups()) {
      scan.unstarted[work.first_unit() + row_group] = {{file, row_group}, work.group()};
    }
  }
  if (draining_) YieldAll(scan);
}

void ScanQueue::YieldToThief(Scan& scan, const pb::ToWorker::Steal& steal, Instant now) {
  pb::FromWorker reply = scan.NewMessage();
  pb::Units& yielded = *reply.mutable_yielded();
  // Fewer may be left than the coordinator knew.
  size_t share = steal.most();
  if (scan.units_started > 0 && steal.share() != pb::ToWorker::Steal::REST)
    share = steal.share() == pb::ToWorker::Steal::WHOLE ? 0 : std::min(share, (scan.unstarted.size() + 1) / 2);
  for (const uint32_t unit : steal.units()) {
    if (std::cmp_less(yielded.units_size(), share) && scan.unstarted.erase(unit) > 0) yielded.add_units(unit);
  }
  link_free_at_ = std::max(link_free_at_, now) + Duration(steal.unit_link_us()) * yielded.units_size();
  SendWithStatus(scan, std::move(reply), now);
}

void ScanQueue::YieldAll(Scan& scan) {
  if (scan.unstarted.empty()) return;
  pb::FromWorker message = scan.NewMessage();
  for (const auto& [unit, waiting] : scan.unstarted) message.mutable_yielded()->add_units(unit);
  scan.unstarted.clear();
  effects_.Send(scan.key.first, std::move(message));
}

void ScanQueue::StartOneThatNeedsRoom(Instant now) {
  Scan* oldest = nullptr;
  for (const auto& [key, scan] : scans_) {
    if (scan->needs_room && (!oldest || scan->last_served < oldest->last_served)) oldest = scan.get();
  }
  if (oldest && (now - oldest->last_served >= kPatienceForRoom || !effects_.ScansHoldMuchMemory()))
    oldest->needs_room = false;
}

void ScanQueue::Heartbeat(Instant now) {
  StartOneThatNeedsRoom(now);
  copies_.Expire(now);
  for (const auto& [key, scan] : scans_) {
    if (scan->turns > 0 && scan->units_started > 0)
      scan->unit_time = std::max<std::chrono::nanoseconds>(scan->unit_time, now - scan->last_unit_at);
    if (scan->turns > 0 || scan->runnable()) continue;
    if (++scan->idle_heartbeats == kIdleAfter / kHeartbeatPeriod) scan->attachment->OnIdle();
  }
  for (const auto& [id, link] : links_) {
    const auto scan = scans_.lower_bound({id, 0});
    const bool has_scans = scan != scans_.end() && scan->first.first == id;
    if (has_scans || link.has_outputs() || HasNewsFor(link)) SendStatus(id, now);
  }
}

void ScanQueue::Drain(Instant now) {
  draining_ = true;
  for (const LinkId link : links_ | std::views::keys) SendStatus(link, now);
  for (const auto& [key, scan] : scans_) YieldAll(*scan);
}

void ScanQueue::SetStalled(bool stalled, Instant now) {
  if (std::exchange(stalled_, stalled) == stalled) return;
  for (const LinkId link : links_ | std::views::keys) SendStatus(link, now);
}

bool ScanQueue::needs_heartbeat() const {
  return has_scans() || std::ranges::any_of(links_, [&](const auto& link) { return HasNewsFor(link.second); });
}

bool ScanQueue::has_outputs() const { return std::ranges::any_of(links_ | std::views::values, &Link::has_outputs); }

bool ScanQueue::has_runnable(Lane lane) const {
  return std::ranges::any_of(scans_ | std::views::values,
                             [&](const auto& scan) { return scan->lane == lane && scan->runnable(); });
}

size_t ScanQueue::CountRunnable(Lane lane) const {
  return std::ranges::count_if(scans_ | std::views::values,
                               [&](const auto& scan) { return scan->lane == lane && scan->runnable(); });
}

std::optional<ScanQueue::Turn> ScanQueue::BeginTurn(Lane lane, Instant now) {
  std::shared_ptr<Scan> next;
  std::shared_ptr<Scan> overtaken;
  for (const auto& [key, scan] : scans_) {
    if (scan->lane != lane || !scan->runnable()) continue;
    if (!next || scan->due() < next->due()) next = scan;
    if (scan->had_a_slice() && (!overtaken || scan->last_begun < overtaken->last_begun)) overtaken = scan;
  }
  if (!next) return std::nullopt;
  const bool is_owed = overtaken && overtaken != next && owed_[lane] >= kShortestSlice;
  if (is_owed) {
    next = overtaken;
    owed_[lane] -= kShortestSlice;
  }
  next->idle_heartbeats = 0;
  next->last_begun = now;
  ++next->turns;
  ++turns_[lane];
  return Turn{.scan = next,
              .attachment = next->attachment,
              .lane = lane,
              .began = now,
              .is_owed = is_owed,
              .overtakes = overtaken && overtaken != next};
}

void ScanQueue::SettleShare(const Turn& turn, Duration time) {
  Duration& owed = owed_[turn.lane];
  if (turn.overtakes) owed += time / kOvertakingPerOwedTime;
  if (turn.is_owed) owed -= time - kShortestSlice;
  const Duration bound = static_cast<int64_t>(threads_) * kLongestSlice;
  owed = std::clamp(owed, -bound, bound / kOvertakingPerOwedTime);
}

std::optional<ScanQueue::Step> ScanQueue::NextUnit(Turn& turn, Instant now) {
  Scan& scan = *turn.scan;
  GiveBackReserved(turn);
  size_t most_units = 0;
  if (const std::optional<Instant> began = std::exchange(turn.unit_began, now)) {
    // The time of a few units with rows says little of many without.
    const size_t weight = scan.unit_time == 0s && scan.empty_units == 0 ? 0 : 3 + scan.empty_units;
    scan.unit_time = (weight * scan.unit_time + (now - *began)) / (weight + turn.units_of_step);
    scan.empty_units += turn.units_of_step - 1;
    // It leaves enough for the other turns to end when it does.
    if (now > *began && !scan.reads_partitions)
      most_units = std::min<size_t>(turn.units_of_step * kLongestStep / (now - *began),
                                    scan.unstarted.size() / (scan.turns + 1));
  }
  if (scans_going_first_ > 0 && !scan.is_background &&
      scan.service + (now - turn.began - turn.waited) >= kServiceBesideUpkeep)
    scan.lane = Lane::kLong;
  if (scan.unstarted.empty() || (!turn.units.empty() && ShouldMakeWay(turn, now))) return std::nullopt;
  auto first = scan.unstarted.begin();
  if (!turn.units.empty() && first->second.file_group != turn.group) return std::nullopt;
  if (turn.units.empty()) turn.setup = now - turn.began;
  turn.group = first->second.file_group;
  if (scan.units_started == 0) scan.first_unit_at = now;
  scan.last_unit_at = now;
  turn.units_of_step = 0;
  const auto open = [&] {
    first = scan.unstarted.erase(first);
    ++turn.units_of_step;
    ++scan.open_units;
    ++scan.units_started;
  };
  const auto take = [&] {
    turn.units.push_back(first->first);
    open();
  };
  const auto may_join = [&](auto unit) {
    return unit != scan.unstarted.end() && unit->second.file_group == turn.group;
  };
  while (first->second.is_empty && may_join(std::next(first))) take();
  Step step{.unit = std::move(first->second.name)};
  for (take(); may_join(first);) {
    if (first->second.is_empty) {
      take();
      continue;
    }
    if (turn.units_of_step >= most_units || turn.reserved.size() == kMostReservedUnits || !first->second.prefetched)
      break;
    turn.reserved.emplace_back(first->first, std::move(first->second.name));
    turn.has_reserved = true;
    open();
  }
  std::ranges::reverse(turn.reserved);
  step.prefetch = TakePrefetches(turn);
  return step;
}

void ScanQueue::GiveBackReserved(Turn& turn) {
  if (turn.reserved.empty()) return;
  Scan& scan = *turn.scan;
  for (auto& [unit, name] : turn.reserved) {
    if (!scan.dropped) scan.unstarted[unit] = {.name = std::move(name), .file_group = turn.group, .prefetched = true};
  }
  turn.units_of_step -= turn.reserved.size();
  scan.open_units -= turn.reserved.size();
  scan.units_started -= std::min(scan.units_started, turn.reserved.size());
  turn.reserved.clear();
  if (draining_) YieldAll(scan);
}

bool ScanQueue::GoesOn(const Turn& turn) const {
  const Scan& scan = *turn.scan;
  return !scan.unstarted.empty() && scan.credit_bytes > 0 && scan.unstarted.begin()->second.file_group == turn.group;
}

std::vector<UnitName> ScanQueue::TakePrefetches(Turn& turn) {
  std::vector<UnitName> units;
  Scan& scan = *turn.scan;
  turn.prefetched.clear();
  auto next = scan.unstarted.lower_bound(scan.prefetched_until);
  for (size_t place = next - scan.unstarted.begin(); next != scan.unstarted.end() && place < kPrefetchUnits;
       ++next, ++place) {
    Scan::Waiting& waiting = next->second;
    if (!waiting.prefetched) turn.prefetched.push_back(next->first);
    if (!std::exchange(waiting.prefetched, true)) units.push_back(waiting.name);
    scan.prefetched_until = next->first + 1;
  }
  return units;
}

void ScanQueue::NoteEmpty(const Turn& turn, std::span<const uint8_t> flags) {
  for (const auto [unit, flag] : std::views::zip(turn.prefetched, flags)) {
    const auto waiting = turn.scan->unstarted.find(unit);
    if (waiting != turn.scan->unstarted.end()) waiting->second.is_empty = flag != 0;
  }
}

bool ScanQueue::ShouldMakeWay(const Turn& turn, Instant now) const {
  const Duration elapsed = now - turn.began;
  if (turn.stuck || turn.lane != turn.scan->lane) return true;
  // Only a batch can show that the scan sends too much to be short.
  if (turn.lane == Lane::kShort && !turn.scan->is_hurried() &&
      turn.scan->output_bytes + turn.output_bytes >= kLongOutputBytes)
    return true;
  if (elapsed < kShortestSlice) return false;
  // Joins that spill are built again in every turn.
  if (turn.lane == Lane::kLong && elapsed < kSliceOverSetup * turn.setup) return false;
  if (elapsed >= kLongestSlice) return true;
  return std::ranges::any_of(scans_ | std::views::values, [&](const auto& other) {
    return other->lane == turn.lane && other->runnable() && other->turns == 0 &&
           other->service < turn.scan->service + elapsed - kShortestSlice / 2;
  });
}

bool ScanQueue::IsStuck(Turn& turn, Duration time, Duration cpu) {
  Scan& scan = *turn.scan;
  if (cpu >= kLongService && !scan.is_hurried()) scan.is_light = false;
  scan.had_long_unit |= cpu >= kRunawayShortUnit;
  const Duration long_unit = scan.is_on_trial ? kLongUnitOnTrial : kLongUnit;
  if (!scan.is_light && (cpu >= long_unit || turn.attachment->WaitsForMemory())) scan.lane = Lane::kLong;
  // A heavy scan's other turns may be waiting for this one, and use no CPU at all.
  const bool is_stuck = turn.lane == Lane::kLong ? time >= kRunawayUnit
                                                 : cpu >= kLongLightUnit || (turn.is_heavy() && time >= kWatchPeriod);
  if (!is_stuck) return turn.stuck;
  if (!std::exchange(turn.stuck, true)) {
    ++scan.stuck_turns;
    ++stuck_turns_;
  }
  --turns_[turn.lane];
  ++turns_[turn.lane = scan.lane];
  return true;
}

void ScanQueue::SetWaiting(Turn& turn, bool waits, Instant now) {
  if (waits) {
    ++turn.scan->waiting_turns;
    ++waiting_turns_;
    turn.waits_since = now;
  } else {
    --turn.scan->waiting_turns;
    --waiting_turns_;
    turn.waited += now - turn.waits_since;
  }
}

bool ScanQueue::MaySendUnasked(Turn& turn, size_t bytes) {
  Scan& scan = *turn.scan;
  if (std::cmp_greater(bytes, scan.credit_bytes - scan.booked_bytes)) return false;
  scan.booked_bytes += turn.booked_bytes = static_cast<int64_t>(bytes);
  return true;
}

void ScanQueue::EndTurn(const Turn& turn) {
  --turns_[turn.lane];
  if (!turn.stuck) return;
  --turn.scan->stuck_turns;
  --stuck_turns_;
}

void ScanQueue::Finish(Turn& turn, pb::FromWorker::Batch batch, Instant now) {
  Scan& scan = *turn.scan;
  GiveBackReserved(turn);
  EndTurn(turn);
  --scan.turns;
  scan.is_on_trial = false;
  // Finishing a large tally also takes long, but unlike a runaway's unit it ends.
  if (scan.stuck_turns == 0 && now - turn.began < kLongHold) scan.had_long_unit = false;
  scan.booked_bytes -= turn.booked_bytes;
  scan.open_units -= turn.units.size();
  const Duration time = now - turn.began - turn.waited;
  SettleShare(turn, time);
  scan.service += time;
  scan.running_time += time / (scan.turns + 1);
  scan.computing_time += Duration(batch.cpu_us()) / std::max(scan.turns + 1, threads_);
  scan.output_bytes += OutputBytes(batch);
  scan.kept_bytes += batch.kept().stored_bytes();
  if (scan.computing_time >= kLongService && !scan.is_hurried()) scan.is_light = false;
  if (scan.running_time >= (scan.is_light ? kLongHold : kLongService) || scan.output_bytes >= kLongOutputBytes ||
      scan.kept_bytes >= kLongInputBytes) {
    if (!scan.is_hurried()) scan.lane = Lane::kLong;
  }
  if (scan.had_a_slice()) scan.last_served = now;
  last_batch_ = now;
  // Copies do not help a worker that waits for the network.
  const bool fetched = batch.bytes_from_peers() + batch.bytes_from_store() > batch.bytes_from_cache();
  if (turn.lane == Lane::kShort && !fetched) load_.Add(now - turn.began, turn.units.size(), now);
  const OutputId kept = batch.has_parked() ? batch.parked().id() : batch.kept().id();
  if (scan.dropped || turn.units.empty()) {
    if (kept != 0) effects_.Discard(kept);
  } else {
    if (kept != 0) links_.at(scan.key.first).outputs.insert(kept);
    scan.credit_bytes -= static_cast<int64_t>(OutputBytes(batch));
    batch.mutable_units()->Assign(turn.units.begin(), turn.units.end());
    batch.set_group(turn.group);
    batch.set_setup_us(turn.setup.count());
    batch.set_elapsed_us(batch.elapsed_us() + (now - turn.began).count());
    pb::FromWorker message = scan.NewMessage();
    *message.mutable_batch() = std::move(batch);
    SendWithStatus(scan, std::move(message), now);
  }
}

void ScanQueue::Fail(const Turn& turn, const Error& error, std::optional<uint64_t> unreadable) {
  EndTurn(turn);
  if (!turn.scan->dropped) {
    const bool was_crowded_out = error.code() == sqlstate::kOutOfMemory && turn.attachment->WasCrowdedOut();
    SendFailure(turn.scan->key, error, unreadable, was_crowded_out);
    Drop(turn.scan->key);
  }
}

void ScanQueue::Adopted(LinkId link, uint64_t move, pb::Outputs copies) {
  if (!links_.contains(link)) {
    for (const OutputId copy : copies.ids()) effects_.Discard(copy);
    return;
  }
  --links_.at(link).adoptions;
  links_.at(link).outputs.insert(copies.ids().begin(), copies.ids().end());
  pb::FromWorker message;
  message.set_scan(move);
  *message.mutable_adopted() = std::move(copies);
  effects_.Send(link, std::move(message));
}

void ScanQueue::Drop(Key key) {
  const auto entry = scans_.extract(key);
  if (entry.empty()) return;
  scans_going_first_ -= entry.mapped()->goes_first ? 1 : 0;
  entry.mapped()->dropped = true;
  entry.mapped()->unstarted.clear();
  entry.mapped()->attachment->OnDropped();
}

void ScanQueue::SendFailure(Key key, const Error& error, std::optional<uint64_t> unreadable, bool was_crowded_out) {
  pb::FromWorker message;
  message.set_scan(key.second);
  *message.mutable_failure() = ToFailure(error);
  if (unreadable) message.mutable_failure()->set_unreadable(*unreadable);
  message.mutable_failure()->set_was_crowded_out(was_crowded_out);
  effects_.Send(key.first, std::move(message));
}

pb::FromWorker::Status ScanQueue::TakeStatus(LinkId link, Instant now) {
  const Idleness idle = links_.at(link).told.emplace(idleness());
  pb::FromWorker::Status status;
  status.set_idle(idle.first);
  status.set_has_long_work(!idle.second);
  status.set_draining(draining_);
  status.set_stalled(stalled_);
  status.set_partition_bytes(partition_bytes_);
  status.set_fetch_bytes_per_second(effects_.FetchBytesPerSecond());
  status.set_link_booked_us(std::max(link_free_at_ - now, 0us).count());
  status.set_quiet_us((now - last_batch_).count());
  status.set_busy_threads(static_cast<float>(load_.BusyThreads(now)));
  status.set_unit_us(static_cast<float>(load_.unit_us()));
  for (const auto& [key, scan] : scans_) {
    if (scan->lane != Lane::kShort || scan->credit_bytes <= 0) continue;
    status.set_waiting_units(status.waiting_units() + scan->unstarted.size() + scan->open_units);
  }
  if (std::exchange(links_.at(link).told_copies, copies_.edition()) != copies_.edition())
    *status.mutable_copies() = copies_.Describe();
  return status;
}

void ScanQueue::SendStatus(LinkId link, Instant now) {
  pb::FromWorker message;
  *message.mutable_status() = TakeStatus(link, now);
  for (auto next = scans_.lower_bound({link, 0}); next != scans_.end() && next->first.first == link; ++next) {
    const Scan& scan = *next->second;
    if (scan.open_units > 0 || scan.waiting_turns > 0 || scan.runnable()) scan.Report(*message.mutable_status(), now);
  }
  effects_.Send(link, std::move(message));
}

void ScanQueue::SendWithStatus(const Scan& scan, pb::FromWorker message, Instant now) {
  const LinkId link = scan.key.first;
  // It would bring old news.
  if (MayBeOvertaken(message)) effects_.Send(link, std::exchange(message, {}));
  *message.mutable_status() = TakeStatus(link, now);
  scan.Report(*message.mutable_status(), now);
  effects_.Send(link, std::move(message));
}

}  // namespace varve::schedule
