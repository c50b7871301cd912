#include "sim/load/worker.h"

#include <cmath>
#include <unordered_set>

#include "schedule/thresholds.h"

namespace varve::sim::load {
namespace {

using schedule::Lane;

constexpr Duration kStoreLatency = 27ms;
constexpr size_t kStoreCores = 1024;
constexpr double kCpuPerExcludedUnit = 10e-6;
constexpr double kCpuPerBatch = 150e-6;
constexpr double kCpuPerByteFromDisk = 0.25e-9;
constexpr size_t kMostPrefetches = 128;

double BytesPerSecond(double mbit) { return mbit * 1e6 / 8; }
uint64_t Megabytes(double count) { return static_cast<uint64_t>(count * 1e6); }

}  // namespace

Site::Site(const Setting& setting)
    : setting(setting),
      row_groups(static_cast<uint32_t>(
          std::ceil(setting.million_rows * 1e6 / static_cast<double>(setting.files) / kRowsPerUnit))),
      rows_per_unit(setting.million_rows * 1e6 / static_cast<double>(setting.files * row_groups)),
      world(setting.seed),
      store(world, "store", kStoreCores, BytesPerSecond(4 * setting.link_mbit)) {
  for (size_t i = 0; i < setting.workers; ++i) {
    workers.push_back(std::make_unique<Worker>(*this, i));
    seeds.push_back(placement::SeedOf(workers.back()->host.process.name()));
  }
  for (catalog::FileId file = 1; file <= setting.files; ++file) {
    for (size_t i = 0; i < workers.size(); ++i) {
      if (placement::RanksWithin(setting.standbys ? 2 : 1, file, seeds[i], seeds)) workers[i]->Preload(file);
    }
  }
}

Connection& Site::Between(Host& from, Host& to, bool for_data) {
  return connections.try_emplace({&from, &to, for_data}, world, from, to, Seconds(setting.round_trip_ms / 2e3))
      .first->second;
}

struct Worker::OpenScan : schedule::ScanQueue::Attachment {
  explicit OpenScan(const Shape& shape) : shape(shape) {}

  void OnWork(const schedule::pb::FileWork& work) override { files[work.file().id()] = work; }
  void OnDropped() override { dropped = true; }

  const Shape& shape;
  std::map<catalog::FileId, schedule::pb::FileWork> files;
  schedule::pb::FromWorker::Batch counters;
  std::optional<Instant> set_up_at;
  std::unordered_set<uint64_t> fetched;
  bool dropped = false;
};

struct Worker::Thread {
  schedule::ScanQueue::Turn turn;
  std::shared_ptr<OpenScan> scan = std::static_pointer_cast<OpenScan>(turn.attachment);
  double cpu = 0;
};

Worker::Worker(Site& site, size_t index)
    : host(site.world, fmt::format("worker-{}-{}", site.setting.seed, index), site.setting.cores,
           BytesPerSecond(site.setting.link_mbit)),
      site_(site),
      world_(site.world),
      index_(index),
      memory_(Megabytes(site.setting.memory_mb)),
      disk_(Megabytes(site.setting.disk_mb)),
      queue_(*this, 0, site.setting.cores, memory_.capacity_bytes() / schedule::kCopyMemoryDivisor) {
  host.slowness = InSeconds(world_.random.Between(1s, Seconds(site.setting.slowest)));
  host.process.Every(schedule::kHeartbeatPeriod, [this] {
    queue_.Heartbeat(world_.now());
    Wake();
  });
}

void Worker::Preload(catalog::FileId file) {
  for (uint32_t row_group = 0; row_group < site_.row_groups; ++row_group) {
    for (const Column column : kColumns)
      disk_.Put(Chunk{file, row_group, column}.key(), site_.ChunkBytes(column), true);
  }
}

void Worker::Accept(schedule::LinkId link, Host& coordinator, Receiver receive) {
  links_[link] = {&site_.Between(host, coordinator, false), std::move(receive)};
  queue_.OpenLink(link, world_.now());
}

void Worker::Receive(schedule::LinkId link, schedule::pb::ToWorker message) {
  queue_.Receive(link, std::move(message), world_.now());
  Wake();
}

// A batch's output is only the decimal number of its bytes.
void Worker::Send(schedule::LinkId link, schedule::pb::FromWorker message) {
  auto& [connection, receive] = links_.at(link);
  const uint64_t bytes = message.ByteSizeLong() + (message.has_batch() ? std::stoull(message.batch().output()) : 0);
  ++site_.counts.messages;
  connection->Send(bytes, [&receive, message = std::move(message)] mutable { receive(std::move(message)); });
}

std::shared_ptr<schedule::ScanQueue::Attachment> Worker::Attach(schedule::pb::ToWorker::Assign& first) {
  ++site_.counts.workers_asked;
  return std::make_shared<OpenScan>(kShapes.at(std::stoull(first.plan())));
}

void Worker::Wake() {
  for (const Lane lane : {Lane::kShort, Lane::kLong}) {
    while (threads_at_work_[lane] < site_.setting.cores) {
      auto turn = queue_.BeginTurn(lane, world_.now());
      if (!turn) break;
      ++threads_at_work_[lane];
      const auto thread = std::make_shared<Thread>(*std::move(turn));
      OpenScan& scan = *thread->scan;
      Prefetch(thread->scan, queue_.TakePrefetches(thread->turn));
      if (!scan.set_up_at) scan.set_up_at = world_.now() + host.Compute(scan.shape.setup_cpu, world_.now());
      host.process.After(std::max(*scan.set_up_at - world_.now(), 1us), [this, thread] { Step(thread); });
    }
  }
}

void Worker::Step(const std::shared_ptr<Thread>& thread) {
  if (const auto unit = thread->turn.NextReserved(world_.now()))
    return ScanUnit(thread, {unit->file->id(), unit->row_group}, 0);
  if (const auto step = queue_.NextUnit(thread->turn, world_.now())) {
    Prefetch(thread->scan, step->prefetch);
    return ScanUnit(thread, {step->unit.file->id(), step->unit.row_group}, 0);
  }
  host.process.After(host.Compute(kCpuPerBatch, world_.now()), [this, thread] {
    auto batch =
        thread->turn.units.empty() ? schedule::pb::FromWorker::Batch() : std::exchange(thread->scan->counters, {});
    batch.set_cpu_us(Seconds(thread->cpu).count());
    batch.set_output(std::to_string(thread->scan->shape.batch_bytes));
    queue_.Finish(thread->turn, std::move(batch), world_.now());
    --threads_at_work_[thread->turn.lane];
    Wake();
  });
}

void Worker::ScanUnit(const std::shared_ptr<Thread>& thread, Chunk unit, size_t columns_read) {
  const Shape& shape = thread->scan->shape;
  const bool reads = site_.Reads(shape, unit.row_group) && !thread->scan->dropped;
  while (reads && columns_read < shape.columns.size()) {
    unit.column = shape.columns[columns_read++];
    auto& counters = thread->scan->counters;
    if (Has(unit) && !thread->scan->fetched.contains(unit.key()))
      counters.set_bytes_from_cache(counters.bytes_from_cache() + site_.StoredBytes(unit.column));
    if (memory_.Use(unit.key())) continue;
    return Read(unit, thread->scan, [=, this] { ScanUnit(thread, unit, columns_read); });
  }
  const double cpu = reads ? shape.cpu_per_row * site_.rows_per_unit : kCpuPerExcludedUnit;
  thread->cpu += cpu;
  host.process.After(host.Compute(cpu, world_.now()), [this, thread] { Step(thread); });
}

void Worker::Prefetch(const std::shared_ptr<OpenScan>& scan, const std::vector<schedule::UnitName>& units) {
  for (const schedule::UnitName& unit : units) {
    if (!site_.Reads(scan->shape, unit.row_group)) continue;
    for (const Column column : scan->shape.columns) {
      const Chunk chunk{unit.file->id(), unit.row_group, column};
      if (fetches_.size() < kMostPrefetches && !Has(chunk)) Fetch(chunk, scan, [] {});
    }
  }
}

void Worker::Read(Chunk chunk, const std::shared_ptr<OpenScan>& scan, Done done) {
  if (memory_.Use(chunk.key())) return done();
  if (!disk_.Use(chunk.key())) return Fetch(chunk, scan, std::move(done));
  const uint64_t size = site_.ChunkBytes(chunk.column);
  const auto bytes = static_cast<double>(size);
  memory_.Put(chunk.key(), size);
  memory_.Use(chunk.key());
  const Duration seek = disk_arm_.Book(Seconds(bytes / 1e6 / site_.setting.disk_mb_per_second), world_.now());
  host.process.After(std::max(seek, host.Compute(bytes * kCpuPerByteFromDisk, world_.now())), std::move(done));
}

void Worker::Fetch(Chunk chunk, const std::shared_ptr<OpenScan>& scan, Done done) {
  std::vector<Done>& waiting = fetches_[chunk.key()];
  waiting.push_back(std::move(done));
  if (waiting.size() > 1) return;
  if (scan) scan->fetched.insert(chunk.key());
  const schedule::pb::FileWork work = scan ? scan->files.at(chunk.file) : schedule::pb::FileWork();
  const bool keeps = work.is_copy() || placement::RanksWithin(2, chunk.file, site_.seeds[index_], site_.seeds);
  const Done got = [=, this] {
    memory_.Put(chunk.key(), site_.ChunkBytes(chunk.column));
    if (keeps) disk_.Put(chunk.key(), site_.ChunkBytes(chunk.column));
    for (const auto fetch = fetches_.extract(chunk.key()); const Done& each : fetch.mapped()) each();
  };
  const size_t owner = work.owner().empty() ? placement::Owner(chunk.file, site_.seeds) : std::stoull(work.owner());
  const Done from_store = [=, this] {
    if (scan) scan->counters.set_bytes_from_store(scan->counters.bytes_from_store() + site_.StoredBytes(chunk.column));
    AskStore(chunk, got);
  };
  if (owner == index_ || work.cold() || world_.now() < peers_[owner].shunned_until) return from_store();
  if (scan) scan->counters.set_bytes_from_peers(scan->counters.bytes_from_peers() + site_.StoredBytes(chunk.column));
  AskPeer(owner, chunk, got, from_store);
}

// What the peer has in memory stands for its hot entries.
void Worker::Copy(schedule::pb::ToWorker::Copy copy, uint64_t room_bytes) {
  Worker& peer = *site_.workers[std::stoull(copy.address())];
  std::vector<Chunk> missing;
  uint64_t bytes = 0;
  for (uint32_t row_group = 0; row_group < site_.row_groups; ++row_group) {
    for (const Column column : kColumns) {
      const Chunk chunk{copy.key(), row_group, column};
      if (!peer.memory_.Has(chunk.key())) continue;
      bytes += site_.ChunkBytes(column);
      if (!Has(chunk)) missing.push_back(chunk);
    }
  }
  if (bytes > room_bytes) return queue_.Copied(0, world_.now());
  Pull(peer, std::move(missing), [=, this] { queue_.Copied(bytes, world_.now()); });
}

void Worker::Pull(Worker& peer, std::vector<Chunk> chunks, Done done) {
  if (chunks.empty() || !peer.host.process.up()) return done();
  const Chunk chunk = chunks.back();
  chunks.pop_back();
  site_.counts.copied_bytes += site_.ChunkBytes(chunk.column);
  site_.Between(peer.host, host, true).Send(site_.ChunkBytes(chunk.column), [=, this, &peer] {
    disk_.Put(chunk.key(), site_.ChunkBytes(chunk.column), true);
    Pull(peer, chunks, done);
  });
}

void Worker::Shun(const std::string& address) {
  peers_[std::stoull(address)].shunned_until = world_.now() + schedule::kShunFor;
}

void Worker::AskPeer(size_t index, Chunk chunk, Done got, Done failed) {
  Worker& peer = *site_.workers[index];
  if (!peer.host.process.up()) return failed();
  const auto ended = std::make_shared<bool>(false);
  rate_.Begin(world_.now());
  site_.Between(host, peer.host, false).Send(64, [=, this, &peer] {
    peer.Read(chunk, nullptr, [=, this, &peer] {
      site_.counts.peer_bytes += site_.ChunkBytes(chunk.column);
      site_.Between(peer.host, host, true).Send(site_.ChunkBytes(chunk.column), [=, this] {
        peers_[index].last_answer = world_.now();
        if (std::exchange(*ended, true)) return;
        rate_.End(site_.StoredBytes(chunk.column), world_.now());
        got();
      });
    });
  });
  AwaitPeer(index, ended, std::move(failed));
}

void Worker::AwaitPeer(size_t index, const std::shared_ptr<bool>& ended, Done failed) {
  host.process.After(schedule::kPeerSilenceLimit, [=, this] {
    if (*ended) return;
    if (world_.now() - peers_[index].last_answer < schedule::kPeerSilenceLimit) return AwaitPeer(index, ended, failed);
    *ended = true;
    rate_.End(0, world_.now());
    Shun(std::to_string(index));
    failed();
  });
}

void Worker::AskStore(Chunk chunk, Done got) {
  const auto bytes = site_.StoredBytes(chunk.column);
  site_.counts.store_bytes += bytes;
  host.process.After(kStoreLatency, [=, this] {
    site_.Between(site_.store, host, true).Send(bytes, [=, this] {
      host.process.After(host.Compute(kConversionPerValue * site_.rows_per_unit, world_.now()), got);
    });
  });
}

}  // namespace varve::sim::load
