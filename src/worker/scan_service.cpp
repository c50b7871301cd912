#include "worker/scan_service.h"

#include <absl/container/flat_hash_map.h>

#include <bit>

#include "base/cancel_scope.h"
#include "base/crash_log.h"
#include "base/hash.h"
#include "base/memory/budget.h"
#include "base/paced_slices.h"
#include "base/thread_priority.h"
#include "base/waiting.h"
#include "catalog/files/masked_file.h"
#include "schedule/relocation.h"
#include "schedule/thresholds.h"
#include "store/database_id.h"
#include "worker/protocol/services.h"
#include "worker/warmer.h"

namespace varve::worker {
namespace {

constexpr Duration kRefusalAfterCrash = 10min;
constexpr size_t kAdoptionsAtOnce = 8;
// Freeing more takes milliseconds, which short scans should not wait for.
constexpr int64_t kMostBytesFreedAsShort = 16 << 20;

// Unique while the link is open, which is as long as the queue knows it.
schedule::LinkId IdOf(const net::LinkPtr& link) { return std::bit_cast<uintptr_t>(link.get()); }

// The files that a scan has assigned to this worker, each with its owner's address unless that is this worker. Whatever
// else the scan reads is of a joined table. Fetches may outlive their scan.
class Owners {
 public:
  struct Owner {
    std::string address;
    bool cold = false;
    bool is_copy = false;
    uint64_t placement_key = 0;
  };

  void Set(const schedule::pb::FileWork& work) {
    const std::lock_guard lock(mutex_);
    const Owner owner{work.owner(), work.cold(), work.is_copy(), work.placement_key()};
    for (const catalog::FileId file : {work.file().id(), catalog::DataId(work.file())}) owners_[file] = owner;
  }

  std::optional<Owner> Find(catalog::FileId file) {
    const std::lock_guard lock(mutex_);
    return owners_.contains(file) ? std::optional(owners_.at(file)) : std::nullopt;
  }

  // These two are asked for each chunk.
  bool Has(catalog::FileId file) {
    const std::lock_guard lock(mutex_);
    return owners_.contains(file);
  }

  uint64_t PlacementKeyOf(catalog::FileId file) {
    const std::lock_guard lock(mutex_);
    const auto found = owners_.find(file);
    return found == owners_.end() ? 0 : found->second.placement_key;
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<catalog::FileId, Owner> owners_;
};

}  // namespace

class ScanService::OpenScan : public schedule::ScanQueue::Attachment, public std::enable_shared_from_this<OpenScan> {
 public:
  OpenScan(ScanService& service, schedule::pb::ToWorker::Assign& first)
      : service_(service),
        lane_(first.is_long() ? schedule::Lane::kLong : schedule::Lane::kShort),
        plan_(std::move(*first.mutable_plan())),
        all_units_(first.all_units()),
        // Others may have slow units, of which the first should not hold the rest back.
        least_work_(first.is_light() && first.shuffle().partitions().empty() ? schedule::kLeastWorkOfTurn : 0s),
        locations_(first.shuffle().locations()),
        shuffles_(first.has_shuffle() ? service.shuffles_.Open(std::move(*first.mutable_shuffle())) : nullptr) {
    reads_->ask_peer = [owners = owners_, &peers = service.peers_](const cache::ChunkId& chunk) {
      const std::optional<Owners::Owner> owner = owners->Find(chunk.file);
      if (!owner) return peers.ReadJoined(chunk);
      if (owner->address.empty() || (owner->is_copy && owner->placement_key != 0))
        return peers.ReadOwn(owner->placement_key, chunk);
      return owner->cold ? std::nullopt : peers.ReadThrough(owner->address, chunk);
    };
    reads_->is_borrowed = [owners = owners_, &peers = service.peers_](catalog::FileId file) {
      const Owners::Owner owner = owners->Find(file).value_or(Owners::Owner());
      return !owner.address.empty() && !owner.is_copy &&
             !peers.KeepsCopyOf(owner.placement_key != 0 ? owner.placement_key : file);
    };
    reads_->is_joined = [owners = owners_](catalog::FileId file) { return !owners->Has(file); };
    reads_->placement_key_of = std::bind_front(&Owners::PlacementKeyOf, owners_);
    reads_->is_for_statement = !first.is_background();
  }

  void OnWork(const schedule::pb::FileWork& work) override { owners_->Set(work); }
  void OnDropped() override {
    reads_->cancel.Cancel(Error(sqlstate::kCanceled, "the scan has ended"));
    service_.FreeUnlocked(LaneToFreeIn(), shared_from_this());
  }

  void OnIdle() override {
    const std::lock_guard lock(opening_);
    service_.FreeUnlocked(LaneToFreeIn(), std::move(fragment_));
  }

  void OnRelocated(const schedule::pb::Relocation& relocation) override {
    schedule::Apply(relocation, locations_);
    shuffles_->Relocate(locations_);
  }

  void OnHolderLost(uint64_t holder) override { shuffles_->GiveUpOn(holder); }
  bool WaitsForMemory() const override { return account_.is_waiting(); }
  bool WasCrowdedOut() const override { return account_.WasCrowdedOut(); }
  bool is_stage() const { return shuffles_ != nullptr; }
  Duration least_work_of_turn() const override { return least_work_; }
  void RaiseLeastWork(Duration work) { least_work_ = std::max(least_work_.load(), work); }
  bool IsCoveredBy(const schedule::ScanQueue::Turn& turn) const { return turn.units.size() == all_units_; }
  std::optional<uint64_t> unreadable() const { return shuffles_ ? shuffles_->unreadable() : std::nullopt; }

  bool keeps_output() const { return shuffles_ && shuffles_->task().keeps_output(); }

  exec::OpenFragment& Fragment(exec::Executor& executor) {
    const std::lock_guard lock(opening_);
    if (fragment_) return *fragment_;
    // Or each retry and each repeat of the query would end this worker again, and stall all other queries.
    if (HasCrashedLately(plan_name_, kRefusalAfterCrash))
      throw Error(sqlstate::kInternal, "internal error: this query has crashed a worker, which refuses it for now");
    fragment_ = executor.Open(plan_, reads_, shuffles_);
    return *fragment_;
  }

  // What `work` allocates is this scan's, and its waits end with the scan.
  void Charging(const auto& work) const {
    const CancelScope statement({reads_, &reads_->cancel});
    const BlamedWork blamed(plan_name_);
    account_.Charging(work);
  }

  // Under the service's lock.
  TurnPool& pool() { return pool_; }

  void TakeCounters(schedule::pb::FromWorker::Batch& batch) {
    batch.set_bytes_from_cache(reads_->bytes_from_cache.exchange(0));
    batch.set_bytes_from_peers(reads_->bytes_from_peers.exchange(0));
    batch.set_bytes_from_store(reads_->bytes_from_store.exchange(0));
  }

 private:
  schedule::Lane LaneToFreeIn() const {
    return account_.bytes() > kMostBytesFreedAsShort ? schedule::Lane::kLong : lane_;
  }

  ScanService& service_;
  const schedule::Lane lane_;  // Where it began.
  const std::string plan_;
  const uint64_t plan_name_ = HashBytes(plan_);
  const uint32_t all_units_;
  std::atomic<Duration> least_work_;
  exec::pb::InputLocations locations_;
  const std::shared_ptr<exec::ShuffleSession> shuffles_;
  const std::shared_ptr<Owners> owners_ = std::make_shared<Owners>();
  const std::shared_ptr<cache::ReadContext> reads_ = std::make_shared<cache::ReadContext>();
  const memory::Account account_{{reads_, &reads_->cancel}};
  std::mutex opening_;
  std::shared_ptr<exec::OpenFragment> fragment_;
  TurnPool pool_;  // Its tallies use the fragment, which is not idle while it has any.
};

class ScanService::TurnUnits : public columns::UnitSource {
 public:
  TurnUnits(ScanService& service, schedule::ScanQueue::Turn& turn, exec::OpenFragment& fragment, const Parking& parking)
      : service_(service), turn_(turn), fragment_(fragment), parking_(parking) {}

  // Since the first unit, or the last call.
  Duration TakeCpu() {
    if (!counted_cpu_) return 0s;
    const Duration before = std::exchange(*counted_cpu_, ThreadCpuTime());
    return *counted_cpu_ - before;
  }

  void Prefetch(std::span<const schedule::UnitName> names) {
    if (names.empty()) return;
    const auto units = std::ranges::to<std::vector>(names | std::views::transform(&schedule::UnitName::ToUnit));
    are_empty_ = fragment_.FindEmpty(units);
    are_empty_.resize(units.size());
    for (const auto [unit, is_empty] : std::views::zip(units, are_empty_)) {
      if (is_empty == 0) fragment_.Prefetch(unit);
    }
  }

  std::optional<columns::Unit> Next() override {
    if (!counted_cpu_) counted_cpu_ = ThreadCpuTime();
    CpuPacer::GiveWay();
    const memory::WorkingFor shared(memory::kNobody);
    turn_.output_bytes = parking_.output_bytes();
    std::optional<schedule::UnitName> next = turn_.NextReserved(Now());
    if (!next) next = AskQueue();
    return next.transform(&schedule::UnitName::ToUnit);
  }

 private:
  std::optional<schedule::UnitName> AskQueue() {
    std::unique_lock lock(service_.mutex_);
    service_.queue_.NoteEmpty(turn_, are_empty_);
    are_empty_.clear();
    auto step = service_.queue_.NextUnit(turn_, Now());
    service_.WakeThreads();  // The units so far may show that more threads are repaid.
    if (!step) return std::nullopt;
    (turn_.lane == schedule::Lane::kShort ? service_.short_units_ : service_.long_units_).Add(turn_.units_of_step);
    lock.unlock();
    Prefetch(step->prefetch);
    return std::move(step->unit);
  }

  ScanService& service_;
  schedule::ScanQueue::Turn& turn_;
  exec::OpenFragment& fragment_;
  const Parking& parking_;
  std::optional<Duration> counted_cpu_;
  std::vector<uint8_t> are_empty_;  // Of the last prefetched units, until the queue has been told.
};

ScanService::ScanService(net::EventLoop& loop, net::Server& server, exec::Executor& executor, PeerReads& peers,
                         ShuffleService& shuffles, Warmer& warmer, store::ObjectStore& store, size_t threads,
                         uint64_t copy_bytes)
    : loop_(loop),
      executor_(executor),
      peers_(peers),
      shuffles_(shuffles),
      warmer_(warmer),
      store_(store),
      queue_(*this, shuffles.partition_bytes(), threads, copy_bytes),
      turn_width_(1 / static_cast<double>(threads)),
      pacer_(static_cast<double>(threads)),
      adopters_(kAdoptionsAtOnce),
      threads_(mutex_, threads, std::bind_front(&ScanService::Work, this)) {
  net::LinkHandlers handlers;
  handlers.on_open = [this](const net::LinkPtr& link) {
    const std::lock_guard lock(mutex_);
    links_[IdOf(link)] = link;
    queue_.OpenLink(IdOf(link), Now());
  };
  handlers.on_message = [this](const net::LinkPtr& link, std::string bytes) { Receive(link, bytes); };
  handlers.on_close = [this](const net::LinkPtr& link) {
    const std::lock_guard lock(mutex_);
    queue_.CloseLink(IdOf(link));
    links_.erase(IdOf(link));
  };
  server.Serve(kScanService, std::move(handlers));
}

ScanService::~ScanService() {
  stopping_.request_stop();
  const std::lock_guard lock(mutex_);
  for (const auto& [id, link] : links_) queue_.CloseLink(id);
}

void ScanService::Drain(Duration patience, Duration patience_with_outputs, const std::function<bool()>& has_heirs) {
  const Instant began = Now();
  std::unique_lock lock(mutex_);
  queue_.Drain(began);
  while (queue_.has_scans()) {
    const bool has_outputs = queue_.has_outputs() || !queue_.idle(schedule::Lane::kLong);
    if (Now() - began > (has_outputs && has_heirs() ? patience_with_outputs : patience)) return;
    lock.unlock();
    std::this_thread::sleep_for(10ms);
    lock.lock();
  }
}

void ScanService::Send(schedule::LinkId link, schedule::pb::FromWorker message) {
  mutex_.RunAfterwards([to = links_.at(link), message = std::move(message)] {
    std::string bytes = message.SerializeAsString();
    schedule::MayBeOvertaken(message) ? to->SendBehind(std::move(bytes)) : to->Send(std::move(bytes));
  });
}

std::shared_ptr<schedule::ScanQueue::Attachment> ScanService::Attach(schedule::pb::ToWorker::Assign& first) {
  return std::make_shared<OpenScan>(*this, first);
}

void ScanService::Discard(schedule::OutputId output) {
  FreeUnlocked(schedule::Lane::kLong, std::make_shared<exec::ShuffleStore::Output>(shuffles_.store().Take(output)));
}

void ScanService::Adopt(schedule::LinkId link, uint64_t move, schedule::pb::ToWorker::Adopt request) {
  // Holding the link keeps its ID from being used again.
  adopters_.Submit([this, held = links_.at(link), move, request = std::move(request)] {
    schedule::pb::Outputs copies = shuffles_.Adopt(request, stopping_.get_token());
    const std::lock_guard lock(mutex_);
    queue_.Adopted(IdOf(held), move, std::move(copies));
  });
}

void ScanService::Probe(const net::LinkPtr& link, schedule::pb::ToWorker::Probe probe) {
  adopters_.Submit([this, link, probe = std::move(probe)] {
    schedule::pb::FromWorker reply;
    reply.mutable_probed()->set_worker(probe.worker());
    reply.mutable_probed()->set_reached(shuffles_.Reaches(probe.address(), stopping_.get_token()));
    link->Send(reply.SerializeAsString());
  });
}

void ScanService::ProbeStore(const net::LinkPtr& link) {
  adopters_.Submit([this, link] {
    const auto cancel = std::make_shared<Cancellation>();
    const auto end = [cancel] { cancel->Cancel(Error(sqlstate::kCanceled, "the probe has ended")); };
    loop_.After(schedule::kStoreProbeTime, end);
    const std::stop_callback on_stop(stopping_.get_token(), end);
    const CancelScope probe(cancel);
    schedule::pb::FromWorker reply;
    reply.set_reaches_store(store::Answers(store_));
    link->Send(reply.SerializeAsString());
  });
}

void ScanService::Copy(schedule::pb::ToWorker::Copy copy, uint64_t room_bytes) {
  copier_.Submit([this, copy = std::move(copy), room_bytes] {
    const uint64_t bytes = warmer_.Copy(copy.key(), copy.address(), room_bytes, stopping_.get_token());
    const std::lock_guard lock(mutex_);
    queue_.Copied(bytes, Now());
    KeepHeartbeat();
  });
}

bool ScanService::ScansHoldMuchMemory() { return memory::StatementsHoldMuch(); }

void ScanService::NoteWarmed(catalog::FileId file, uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  queue_.Warmed(file, bytes, Now());
  KeepHeartbeat();
}

void ScanService::SetStalled(bool stalled) {
  const std::lock_guard lock(mutex_);
  queue_.SetStalled(stalled, Now());
}

bool ScanService::HasSlowUnit() {
  constexpr Duration kSlowUnit = 2s;
  const std::lock_guard lock(mutex_);
  return threads_.AnyInOneUnitSince(Now() - kSlowUnit);
}

void ScanService::FreeUnlocked(schedule::Lane lane, std::shared_ptr<void> garbage) {
  dropped_[lane].push_back(std::move(garbage));
  threads_.Wake(lane, 1);  // Otherwise the next thread to end its turn finds it.
}

void ScanService::Receive(const net::LinkPtr& link, const std::string& bytes) {
  schedule::pb::ToWorker message;
  if (!message.ParseFromString(bytes)) throw Error(sqlstate::kProtocolViolation, "malformed scan message");
  if (message.has_probe()) return Probe(link, message.probe());
  if (message.has_probe_store()) return ProbeStore(link);
  const std::lock_guard lock(mutex_);
  queue_.Receive(IdOf(link), std::move(message), Now());
  WakeThreads();
  KeepHeartbeat();
}

void ScanService::KeepHeartbeat() {
  if (!queue_.needs_heartbeat() || std::exchange(heartbeat_scheduled_, true)) return;
  loop_.After(schedule::kHeartbeatPeriod, [this] {
    const std::lock_guard lock(mutex_);
    heartbeat_scheduled_ = false;
    queue_.Heartbeat(Now());
    ReplaceStuckThreads();
    KeepHeartbeat();
  });
}

void ScanService::KeepWatch() {
  if (watch_scheduled_ || !threads_.needs_watching()) return;
  watch_scheduled_ = true;
  loop_.After(schedule::kWatchPeriod, [this] {
    const std::lock_guard lock(mutex_);
    watch_scheduled_ = false;
    ReplaceStuckThreads();
    KeepWatch();
  });
}

void ScanService::ReplaceStuckThreads() {
  if (auto ended = threads_.TakeEnded(); !ended.empty())
    FreeUnlocked(schedule::Lane::kLong, std::make_shared<std::list<ScanThreads::Thread>>(std::move(ended)));
  threads_.ReplaceStuck(queue_, Now());
  WakeThreads();
}

// Each thread that begins a turn wakes the next, so a short scan ends before it has woken them all.
void ScanService::WakeThreads() {
  for (const schedule::Lane lane : {schedule::Lane::kShort, schedule::Lane::kLong}) {
    if (threads_.MayWake(lane)) threads_.Wake(lane, queue_.CountRunnable(lane));
  }
}

void ScanService::SetOutput(schedule::ScanQueue::Turn& turn, std::string output, Parking& parking,
                            schedule::pb::FromWorker::Batch& batch) {
  if (static_cast<OpenScan&>(*turn.attachment).keeps_output()) {
    VARVE_CHECK(batch.mutable_kept()->ParseFromString(output));
    return;
  }
  const auto fits_window = [&] {
    const std::lock_guard lock(mutex_);
    return queue_.MaySendUnasked(turn, output.size());
  };
  if (!parking.is_used() && (output.size() <= schedule::kLargeBatchBytes || fits_window())) {
    return batch.set_output(std::move(output));
  }
  parking.Finish(std::move(output), batch);
  if (batch.output().size() > net::kMaxMessageBytes / 2) {
    throw Error("53100", "a worker's disk has no room for {} MB of rows", batch.output().size() >> 20);
  }
}

void ScanService::RunTurn(schedule::ScanQueue::Turn& turn, std::span<const schedule::UnitName> ahead,
                          TurnPool::Work work, schedule::pb::FromWorker::Batch& batch) {
  auto& scan = static_cast<OpenScan&>(*turn.attachment);
  exec::OpenFragment& fragment = scan.Fragment(executor_);
  Parking parking(shuffles_.store());
  TurnUnits units(*this, turn, fragment, parking);
  units.Prefetch(ahead);  // Before the joins are built, so that the two wait for the store together.
  if (!work.tally) work.tally = fragment.NewTally();
  if (!work.tally) {
    SetOutput(turn, fragment.RunInPieces(units, &parking), parking, batch);
    return batch.set_cpu_us(units.TakeCpu().count());
  }
  scan.RaiseLeastWork(fragment.least_work_of_run());
  work.tally->Add(units);
  const auto next_to_absorb = [&] {
    work.cpu += units.TakeCpu();
    const memory::WorkingFor shared(memory::kNobody);
    const std::lock_guard lock(mutex_);
    queue_.GiveBackReserved(turn);
    return scan.pool().End(turn, work, queue_.GoesOn(turn), Now());
  };
  while (std::unique_ptr<exec::Tally> other = next_to_absorb()) work.tally->Absorb(std::move(other));
  if (turn.units.empty()) return;
  SetOutput(turn, work.tally->Finish(scan.IsCoveredBy(turn)), parking, batch);
  batch.set_cpu_us((work.cpu + units.TakeCpu()).count());
  batch.set_elapsed_us(work.earlier_time.count());
}

void ScanService::Work(ScanThreads::Thread& thread, const std::stop_token& stop) {
  const schedule::Lane lane = thread.lane;
  const pid_t id = ThisThread();
  if (lane == schedule::Lane::kShort) {
    Waiting::Observe([this, &thread](bool waits) {
      const memory::WorkingFor shared(memory::kNobody);
      const std::lock_guard lock(mutex_);
      if (stopping_.stop_requested() || !thread.turn) return;
      queue_.SetWaiting(*thread.turn, waits, Now());
      threads_.SetWaiting(thread, waits);
      if (waits) WakeThreads();
    });
  }
  while (true) {
    std::optional<schedule::ScanQueue::Turn>
        turn;  // Outlives the lock: it may be the last to hold the scan's hash tables.
    std::unique_lock lock(mutex_);
    thread.id = id;
    thread.ended = thread.replaced || threads_.RetiresSpare(lane);
    if (thread.ended) return WakeThreads();
    for (;; threads_.Sleep(thread)) {
      if (stop.stop_requested() || stopping_.stop_requested()) return;
      if (threads_.MayBeginTurn(lane)) turn = queue_.BeginTurn(lane, Now());
      if (turn || !dropped_[lane].empty()) break;
    }
    WakeThreads();
    auto dropped = std::exchange(dropped_[lane], {});
    const auto ahead = turn ? queue_.TakePrefetches(*turn) : std::vector<schedule::UnitName>();
    thread.turn = turn ? &*turn : nullptr;
    thread.may_rest = turn && turn->may_rest();
    thread.seems_runaway = turn && turn->seems_runaway();
    const bool is_light = turn && turn->is_short() && turn->is_light();
    if (!is_light) KeepWatch();
    TurnPool::Work earlier = turn ? static_cast<OpenScan&>(*turn->attachment).pool().Begin(*turn) : TurnPool::Work();
    lock.unlock();
    dropped.clear();
    if (!turn) continue;
    auto& scan = static_cast<OpenScan&>(*turn->attachment);
    schedule::pb::FromWorker::Batch batch;
    try {
      CpuPacer::Work work(pacer_, [&](Duration) { return thread.may_rest && IsPacedSlice(thread.seems_runaway); });
      scan.Charging([&] { RunTurn(*turn, ahead, std::move(earlier), batch); });
      // A stage would hold back the heavy stages of its own query.
      if (is_light && !scan.is_stage()) work.NoteLight(turn_width_);
    } catch (...) {
      lock.lock();
      thread.turn = nullptr;
      scan.pool().Drop(*turn);
      // It was stopped just as its run ended.
      for (const schedule::OutputId output : {batch.kept().id(), batch.parked().id()}) {
        if (output != 0) Discard(output);
      }
      queue_.Fail(*turn, CurrentError(), scan.unreadable());
      continue;
    }
    if (!turn->units.empty()) scan.TakeCounters(batch);
    lock.lock();
    thread.turn = nullptr;
    scan.pool().Drop(*turn);
    queue_.Finish(*turn, std::move(batch), Now());
    // This thread looks at its own lane next.
    if (lane == schedule::Lane::kShort && !turn->is_short()) WakeThreads();
  }
}

}  // namespace varve::worker
