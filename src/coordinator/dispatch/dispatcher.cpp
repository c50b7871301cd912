#include "coordinator/dispatch/dispatcher.h"

#include <condition_variable>
#include <deque>

#include "base/memory/budget.h"
#include "base/metrics.h"
#include "coordinator/dispatch/result_spool.h"
#include "schedule/batch_size.h"
#include "schedule/failure.h"
#include "schedule/thresholds.h"
#include "worker/protocol/services.h"

namespace varve::coordinator {
namespace {

// On disk, for results that are held back. Each may take a quarter of what the others leave.
constexpr uint64_t kMostSpooledBytes = uint64_t{32} << 30;
// Of a scan's buffer, for the part of such a result that stays in memory.
constexpr uint64_t kHeldInMemoryDivisor = 8;
constexpr size_t kFetchesAtOnce = 8;
constexpr Duration kLongestHitch = 5s;
// Freeing the list of a scan with more would hold up every other query.
constexpr size_t kMostFilesFreedOnLoop = 10'000;
// While so little waits for a scan's reader, a batch is credited at once and need not wake the reader before the next
// tick. Otherwise each worker's few rows would cost four switches between threads.
constexpr size_t kMostUnannouncedBytes = 64 << 10;

struct Delivery {
  schedule::WorkerId worker = schedule::kNobody;
  uint32_t group = 0;
  schedule::UnitId first_unit = 0;
  size_t uncredited_bytes = 0;
  std::string output;
  std::unique_ptr<Pieces> pieces;  // In its place.
};

}  // namespace

// Bounded by the workers' windows, and kMostUnannouncedBytes.
struct Dispatcher::Inbox {
  ~Inbox() { DropBatches(); }

  void NoteTaken(const Delivery& batch) {
    waiting_bytes -= batch.output.size();
    if (watcher.on_output_taken) watcher.on_output_taken(batch.output.size());
  }
  void DropBatches() {
    for (const Delivery& batch : std::exchange(batches, {})) NoteTaken(batch);
  }
  void Count(schedule::ScanId scan, const sql::ScanCounters& totals) const {
    if (watcher.on_counters) watcher.on_counters(scan, totals);
  }

  const memory::Owner owner = memory::CurrentOwner();
  Watcher watcher;
  std::string warehouse;
  bool is_stage = false;
  bool shuffled = false;
  // On the loop only.
  bool has_delivered = false;
  bool owes_wake_up = false;

  std::mutex mutex;
  std::condition_variable_any changed;
  std::deque<Delivery> batches;
  size_t waiting_bytes = 0;
  bool held = false;
  bool retracted = false;  // Batches that were taken no longer count.
  sql::ScanCounters counters;
  sql::ShuffleSize size;
  bool ended = false;
  std::optional<Error> error;
};

// Starts a scan, and stops it on destruction.
class Dispatcher::Handle {
 public:
  Handle(Dispatcher& dispatcher, schedule::ScanRequest request, std::shared_ptr<const Cancellation> cancel,
         Watcher watcher);
  Handle(const Handle&) = delete;

  ~Handle() {
    const std::lock_guard lock(inbox->mutex);
    const bool is_large = files_->size() > kMostFilesFreedOnLoop;
    if (inbox->ended && !inbox->is_stage && !is_large) return;
    dispatcher.loop_.Post([&dispatcher = dispatcher, id = id, is_large, files = std::move(files_)] mutable {
      dispatcher.scheduler_.Stop(id, Now());
      dispatcher.inboxes_.erase(id);
      if (is_large) dispatcher.fetchers_.Submit([files = std::move(files)] mutable { files.reset(); });
    });
  }

  // Returns with the inbox locked, once it has ended or `ready`. Throws if the scan has failed.
  std::unique_lock<std::mutex> Await(auto ready) const {
    std::unique_lock lock(inbox->mutex);
    inbox->changed.wait(lock, cancel_->token(), [&] { return inbox->ended || ready(); });
    cancel_->ThrowIfCanceled();
    if (inbox->error) throw Error(*inbox->error);
    return lock;
  }

  sql::ScanCounters counters() const {
    const std::lock_guard lock(inbox->mutex);
    return inbox->counters;
  }

  Dispatcher& dispatcher;
  const schedule::ScanId id;
  const std::shared_ptr<Inbox> inbox = std::make_shared<Inbox>();

 private:
  const std::shared_ptr<const Cancellation> cancel_;
  const std::vector<sql::ShuffleInput> inputs_;  // In case their output must be read, or made, again.
  std::shared_ptr<const schedule::ScanFiles> files_;
};

class Dispatcher::Shuffle : public sql::Shuffle {
 public:
  Shuffle(Dispatcher& dispatcher, schedule::ScanRequest request, std::shared_ptr<const Cancellation> cancel,
          Watcher watcher)
      : scan(dispatcher, std::move(request), std::move(cancel), std::move(watcher)) {}

  sql::ShuffleSize Wait() override {
    const auto lock = scan.Await([] { return false; });
    return scan.inbox->size;
  }
  sql::ScanCounters counters() const override { return scan.counters(); }

  const Handle scan;
};

Dispatcher::Handle::Handle(Dispatcher& dispatcher, schedule::ScanRequest request,
                           std::shared_ptr<const Cancellation> cancel, Watcher watcher)
    : dispatcher(dispatcher),
      id(++dispatcher.last_scan_),
      cancel_(std::move(cancel)),
      inputs_(std::exchange(request.fragment.inputs, {})) {
  for (const sql::ShuffleInput& input : inputs_) {
    request.inputs.push_back({dynamic_cast<Shuffle&>(*input.shuffle).scan.id, input.whole, input.divisible});
  }
  request.NumberUnits();
  files_ = request.files;
  inbox->watcher = std::move(watcher);
  inbox->is_stage = inbox->held = request.query != 0;
  inbox->shuffled = request.shuffled;
  inbox->warehouse = request.warehouse;
  dispatcher.loop_.Post([&dispatcher, id = id, inbox = inbox, request = std::move(request)] mutable {
    dispatcher.inboxes_[id] = inbox;
    dispatcher.scanned_warehouses_.insert(inbox->warehouse);
    dispatcher.scheduler_.Start(id, std::move(request), Now());
    dispatcher.KeepTicking();
  });
}

class Dispatcher::Stream : public sql::BatchStream {
 public:
  Stream(Dispatcher& dispatcher, schedule::ScanRequest request, std::shared_ptr<const Cancellation> cancel,
         Watcher watcher, std::unique_ptr<ResultSpool> spool)
      : ordered_(request.fragment.ordered),
        spool_(std::move(spool)),
        scan_(dispatcher, std::move(request), std::move(cancel), std::move(watcher)) {}

  std::optional<std::string> Next() override { return spool_ ? NextOfStage() : NextOfScan(); }
  uint32_t last_group() const override { return last_group_; }
  sql::ScanCounters counters() const override { return scan_.counters(); }

 private:
  std::optional<std::string> NextOfScan() {
    while (true) {
      if (std::optional<std::string> piece = pieces_ ? pieces_->Next() : std::nullopt) return piece;
      pieces_.reset();
      const auto lock = scan_.Await([&] { return !scan_.inbox->batches.empty(); });
      if (scan_.inbox->batches.empty()) return std::nullopt;
      Delivery batch = Take();
      if (!batch.pieces) return std::move(batch.output);
      pieces_ = std::move(batch.pieces);
    }
  }

  // The reader's own thread writes the spool, so a slow disk holds up no other query.
  std::optional<std::string> NextOfStage() {
    Inbox& inbox = *scan_.inbox;
    while (true) {
      if (std::optional<std::string> batch = let_go_ ? spool_->Pop() : std::nullopt) return batch;
      auto lock = scan_.Await([&] { return !inbox.batches.empty() || inbox.retracted || let_go_ == inbox.held; });
      if (let_go_ && inbox.batches.empty()) {
        if (!spool_->empty()) throw Error(sqlstate::kInternal, "a sorted result has a gap");
        return std::nullopt;
      }
      const bool retracted = std::exchange(inbox.retracted, false);
      let_go_ = !inbox.held;
      std::optional<Delivery> batch = inbox.batches.empty() ? std::nullopt : std::optional(Take());
      lock.unlock();
      if (retracted) spool_->Clear();
      if (!batch) continue;
      const auto place = ordered_ ? std::optional<uint64_t>(batch->first_unit) : std::nullopt;
      batch->pieces ? spool_->Add(place, std::move(batch->pieces)) : spool_->Add(place, std::move(batch->output));
    }
  }

  // Needs the lock.
  Delivery Take() {
    Inbox& inbox = *scan_.inbox;
    Delivery batch = std::move(inbox.batches.front());
    inbox.batches.pop_front();
    inbox.NoteTaken(batch);
    last_group_ = batch.group;
    if (inbox.ended || (batch.uncredited_bytes == 0 && !inbox.is_stage)) return batch;
    Dispatcher& dispatcher = scan_.dispatcher;
    dispatcher.loop_.Post([&dispatcher, id = scan_.id, worker = batch.worker, bytes = batch.uncredited_bytes] {
      dispatcher.scheduler_.Consumed(id, worker, bytes, Now());
    });
    return batch;
  }

  const bool ordered_;
  const std::unique_ptr<ResultSpool> spool_;  // Of a stage.
  const Handle scan_;
  std::unique_ptr<Pieces> pieces_;  // Of the batch that is being read.
  bool let_go_ = false;
  uint32_t last_group_ = 0;
};

Dispatcher::Dispatcher(net::EventLoop& loop, std::string secret, ScratchPool* folders, uint64_t parked_memory_bytes)
    : loop_(loop),
      secret_(std::move(secret)),
      parked_(secret_, folders, parked_memory_bytes, spooled_bytes_),
      fetchers_(ThreadPool::ForTransfers(kFetchesAtOnce)) {}

Dispatcher::~Dispatcher() {
  for (auto& [output, fetch] : fetches_) fetch.stop.request_stop();
}

void Dispatcher::OnRoster(const placement::Roster& roster) {
  std::map<std::string, const placement::pb::Member*> listed;
  for (const placement::pb::Member& member : roster.members) {
    if (member.role() == placement::pb::Member::WORKER) listed[member.name()] = &member;
  }
  for (auto next = connections_.begin(); next != connections_.end();) {
    auto& [name, connection] = *next;
    if (listed.contains(name) && listed.at(name)->incarnation() == connection.member.incarnation()) {
      ++next;
      continue;
    }
    Disconnected(connection);
    next = connections_.erase(next);
  }
  for (const auto& [name, member] : listed) {
    const auto [entry, is_new] = connections_.try_emplace(name, *member);
    Connection& connection = entry->second;
    connection.member.set_state(member->state());
    if (is_new) Connect(connection);
    if (connection.id != schedule::kNobody) scheduler_.SetWarming(connection.id, connection.warming());
  }
}

std::set<std::string> Dispatcher::TakeScannedWarehouses() {
  for (const auto& [scan, inbox] : inboxes_) scanned_warehouses_.insert(inbox->warehouse);
  return std::exchange(scanned_warehouses_, {});
}

std::vector<std::string> Dispatcher::FindUnusableWorkers() {
  std::vector<std::string> names;
  for (auto& [name, connection] : connections_) {
    if (connection.id != schedule::kNobody && !scheduler_.IsStalled(connection.id)) {
      connection.unusable_since.reset();
    } else if (!connection.unusable_since) {
      connection.unusable_since = Now();
    } else if (Now() - *connection.unusable_since > kLongestHitch) {
      names.push_back(name);
    }
  }
  return names;
}

void Dispatcher::NoteColdScans(const schedule::pb::FromWorker::Status& status) {
  for (const auto& progress : status.progress()) {
    const auto inbox = progress.is_cold() ? inboxes_.find(progress.scan()) : inboxes_.end();
    if (inbox != inboxes_.end() && inbox->second->watcher.on_cold) inbox->second->watcher.on_cold();
  }
}

void Dispatcher::Connect(Connection& connection) {
  const placement::pb::Member& member = connection.member;
  net::LinkHandlers handlers;
  handlers.on_open = [this, &connection, &member](const net::LinkPtr& link) {
    connection.id = ++last_worker_;
    links_[connection.id] = link;
    scheduler_.AddWorker(connection.id, {member.name(), member.warehouse(), member.address(), member.threads()}, Now());
    scheduler_.SetWarming(connection.id, connection.warming());
  };
  handlers.on_message = [this, &connection](const net::LinkPtr&, std::string bytes) {
    schedule::pb::FromWorker message;
    if (!message.ParseFromString(bytes)) throw Error(sqlstate::kProtocolViolation, "malformed scan message");
    NoteColdScans(message.status());
    if (message.batch().has_parked()) return FetchParked(connection, std::move(message));
    scheduler_.Receive(connection.id, std::move(message), Now());
  };
  handlers.on_close = [this, &connection](const net::LinkPtr&) { Disconnected(connection); };
  connection.peer = std::make_unique<net::Peer>(loop_, net::Address::Parse(member.address()), secret_,
                                                worker::kScanService, std::move(handlers));
}

// The scheduler sees the batch only once all of it is here, so the worker's loss still costs nothing but its units.
void Dispatcher::FetchParked(const Connection& connection, schedule::pb::FromWorker message) {
  Fetch& fetch = fetches_[{connection.id, message.batch().parked().id()}];
  fetch.scan = message.scan();
  if (!scheduler_.Runs(fetch.scan)) fetch.stop.request_stop();
  const net::Address address = net::Address::Parse(connection.member.address());
  fetchers_.Submit(
      [this, worker = connection.id, address, message = std::move(message), stop = fetch.stop.get_token()] mutable {
        std::expected<std::unique_ptr<Pieces>, Error> output;
        try {
          if (!stop.stop_requested()) output = parked_.Fetch(address, message.batch().parked(), stop);
        } catch (...) {
          output = std::unexpected(CurrentError());
        }
        const std::lock_guard lock(fetched_mutex_);
        fetched_.emplace_back(worker, std::move(message), std::move(output));
        loop_.Post([this] { OnFetched(); });
      });
}

void Dispatcher::OnFetched() {
  std::unique_lock lock(fetched_mutex_);
  auto [worker, message, output] = std::move(fetched_.front());
  fetched_.pop_front();
  lock.unlock();
  const uint64_t id = message.batch().parked().id();
  fetches_.erase({worker, id});
  if (!links_.contains(worker)) return;
  schedule::pb::ToWorker reply;
  reply.mutable_release()->add_ids(id);
  Send(worker, reply);
  if (output && !*output) return;
  if (output) {
    arriving_ = std::move(*output);
  } else {
    // As if the worker had failed, which then has forgotten the scan.
    reply.set_scan(message.scan());
    reply.mutable_stop();
    Send(worker, reply);
    *message.mutable_failure() = schedule::ToFailure(output.error());
  }
  scheduler_.Receive(worker, std::move(message), Now());
  arriving_.reset();
}

void Dispatcher::StopNeedlessFetches() {
  for (auto& [output, fetch] : fetches_) {
    if (!scheduler_.Runs(fetch.scan) || !links_.contains(output.first)) fetch.stop.request_stop();
  }
}

void Dispatcher::Disconnected(Connection& connection) {
  const schedule::WorkerId id = std::exchange(connection.id, schedule::kNobody);
  if (links_.erase(id) > 0) scheduler_.RemoveWorker(id, Now());
}

std::unique_ptr<sql::BatchStream> Dispatcher::Start(schedule::ScanRequest request,
                                                    std::shared_ptr<const Cancellation> cancel, Watcher watcher,
                                                    ScratchPool* folders) {
  std::unique_ptr<ResultSpool> spool;
  if (request.query != 0) {
    spool = std::make_unique<ResultSpool>(*folders, request.buffer_bytes / kHeldInMemoryDivisor, spooled_bytes_);
    request.hold_bytes = (kMostSpooledBytes - std::min<uint64_t>(spooled_bytes_, kMostSpooledBytes)) / 4;
  }
  return std::make_unique<Stream>(*this, std::move(request), std::move(cancel), std::move(watcher), std::move(spool));
}

std::shared_ptr<sql::Shuffle> Dispatcher::StartShuffle(schedule::ScanRequest request,
                                                       std::shared_ptr<const Cancellation> cancel, Watcher watcher) {
  request.shuffled = true;
  return std::make_shared<Shuffle>(*this, std::move(request), std::move(cancel), std::move(watcher));
}

void Dispatcher::Cancel(uint64_t query) {
  loop_.Post([this, query] { scheduler_.Cancel(query); });
}

bool Dispatcher::HasFinished(const sql::Shuffle& shuffle) {
  Inbox& inbox = *dynamic_cast<const Shuffle&>(shuffle).scan.inbox;
  const std::lock_guard lock(inbox.mutex);
  return inbox.ended && !inbox.error;
}

void Dispatcher::KeepTicking() {
  if (!scheduler_.has_scans() || std::exchange(tick_scheduled_, true)) return;
  loop_.After(schedule::kTickPeriod, [this] {
    tick_scheduled_ = false;
    scheduler_.Tick(Now());
    StopNeedlessFetches();
    for (const auto& [scan, inbox] : inboxes_) {
      if (std::exchange(inbox->owes_wake_up, false)) inbox->changed.notify_one();
    }
    KeepTicking();
  });
}

void Dispatcher::Send(schedule::WorkerId worker, const schedule::pb::ToWorker& message) {
  static metrics::Counter asked("workers_asked_total", "How often a worker was given a part of a scan");
  if (message.assign().has_plan()) asked.Add();
  if (!message.has_stop()) {
    SendHeldStops(worker);
    return links_.at(worker)->Send(message.SerializeAsString());
  }
  held_stops_[worker].push_back(message.SerializeAsString());
  if (std::exchange(stops_scheduled_, true)) return;
  loop_.After(schedule::kLongestHeldStop, [this] {
    stops_scheduled_ = false;
    while (!held_stops_.empty()) SendHeldStops(held_stops_.begin()->first);
  });
}

void Dispatcher::SendHeldStops(schedule::WorkerId worker) {
  const auto stops = held_stops_.extract(worker);
  if (stops.empty() || !links_.contains(worker)) return;
  for (std::string& stop : stops.mapped()) links_.at(worker)->Send(std::move(stop));
}

void Dispatcher::Deliver(schedule::ScanId scan, schedule::WorkerId worker, schedule::pb::FromWorker::Batch& batch,
                         const sql::ScanCounters& counters) {
  Inbox& inbox = *inboxes_.at(scan);
  inbox.Count(scan, counters);
  if (arriving_ && inbox.watcher.on_output_taken) inbox.watcher.on_output_taken(batch.parked().bytes());
  if (inbox.watcher.on_batch) inbox.watcher.on_batch(Duration(batch.cpu_us()));
  const size_t bytes = schedule::OutputBytes(batch);
  bool is_small = false;
  {
    const std::lock_guard lock(inbox.mutex);
    inbox.counters = counters;
    if (inbox.shuffled) return;
    memory::Assign(batch.output(), inbox.owner);
    is_small = !inbox.is_stage && !arriving_ && inbox.waiting_bytes + bytes <= kMostUnannouncedBytes;
    inbox.waiting_bytes += batch.output().size();
    inbox.batches.emplace_back(worker, batch.group(), batch.units(0), is_small ? 0 : bytes,
                               std::move(*batch.mutable_output()), std::move(arriving_));
  }
  if (!is_small) return inbox.changed.notify_one();
  inbox.owes_wake_up = true;
  // The first rows may be all that the reader wants. If they were the last too, End has woken it by then.
  loop_.Post([this, scan, worker, bytes, is_first = !std::exchange(inbox.has_delivered, true)] {
    scheduler_.Consumed(scan, worker, bytes, Now());
    if (is_first && inboxes_.contains(scan)) inboxes_.at(scan)->changed.notify_one();
  });
}

void Dispatcher::End(schedule::ScanId scan, std::optional<Error> error, const sql::ScanCounters& counters) {
  const std::shared_ptr<Inbox> inbox = inboxes_.at(scan);
  if (!inbox->is_stage) inboxes_.erase(scan);
  inbox->Count(scan, counters);
  {
    const std::lock_guard lock(inbox->mutex);
    inbox->ended = true;
    inbox->held = false;
    inbox->error = std::move(error);
    inbox->counters = counters;
  }
  inbox->changed.notify_all();
}

void Dispatcher::LetGo(schedule::ScanId stage) {
  Inbox& inbox = *inboxes_.at(stage);
  const std::lock_guard lock(inbox.mutex);
  inbox.held = false;
  inbox.changed.notify_one();
}

void Dispatcher::Retract(schedule::ScanId stage) {
  Inbox& inbox = *inboxes_.at(stage);
  const std::lock_guard lock(inbox.mutex);
  VARVE_CHECK(inbox.held);
  inbox.DropBatches();
  inbox.retracted = true;
  inbox.changed.notify_one();
}

void Dispatcher::NoteSize(schedule::ScanId stage, sql::ShuffleSize size) {
  Inbox& inbox = *inboxes_.at(stage);
  const std::lock_guard lock(inbox.mutex);
  inbox.size = size;
}

}  // namespace varve::coordinator
