#pragma once

#include <deque>
#include <map>

#include "placement/rendezvous.h"
#include "schedule/scan_queue.h"
#include "schedule/stealing.h"
#include "sim/load/hardware.h"
#include "sim/load/setting.h"

namespace varve::sim::load {

class Worker;

// What all hosts share. File IDs count from 1, oldest first, and a worker's address is its index.
struct Site {
  explicit Site(const Setting& setting);

  Connection& Between(Host& from, Host& to, bool for_data);
  uint64_t ChunkBytes(Column column) const { return static_cast<uint64_t>(rows_per_unit * kColumnBytes[column]); }
  uint64_t StoredBytes(Column column) const {
    return static_cast<uint64_t>(rows_per_unit * kColumnBytes[column] * kParquetShare);
  }
  bool Reads(const Shape& shape, uint32_t row_group) const { return !shape.one_store || row_group == 0; }

  const Setting setting;
  const uint32_t row_groups;
  const double rows_per_unit;
  World world;
  std::vector<std::unique_ptr<Worker>> workers;
  std::vector<placement::WorkerSeed> seeds;
  Host store;
  std::map<std::tuple<const Host*, const Host*, bool>, Connection> connections;  // Only looked up.

  struct Counts {
    uint64_t peer_bytes = 0;
    uint64_t store_bytes = 0;
    uint64_t copied_bytes = 0;
    uint64_t messages = 0;
    uint64_t workers_asked = 0;
  } counts;
};

// The shipped ScanQueue on a host, with models of the threads, the cache and the reads from peers and the store.
class Worker : schedule::ScanQueue::Effects {
 public:
  using Receiver = std::function<void(schedule::pb::FromWorker)>;

  Worker(Site& site, size_t index);

  void Accept(schedule::LinkId link, Host& coordinator, Receiver receive);
  void Receive(schedule::LinkId link, schedule::pb::ToWorker message);
  void Preload(catalog::FileId file);
  uint64_t memory_bytes() const { return memory_.bytes(); }

  Host host;

 private:
  struct OpenScan;
  struct Thread;
  struct Chunk {
    uint64_t key() const { return file << 24 | row_group << 4 | column; }

    catalog::FileId file;
    uint32_t row_group;
    Column column;
  };
  struct Peer {
    Instant last_answer;
    Instant shunned_until;
  };
  using Done = std::function<void()>;

  void Send(schedule::LinkId link, schedule::pb::FromWorker message) override;
  std::shared_ptr<schedule::ScanQueue::Attachment> Attach(schedule::pb::ToWorker::Assign& first) override;
  void Copy(schedule::pb::ToWorker::Copy copy, uint64_t room_bytes) override;
  void Shun(const std::string& address) override;
  uint64_t FetchBytesPerSecond() override { return rate_.BytesPerSecond(world_.now()); }

  void Wake();
  void Step(const std::shared_ptr<Thread>& thread);
  void ScanUnit(const std::shared_ptr<Thread>& thread, Chunk unit, size_t columns_read);
  void Prefetch(const std::shared_ptr<OpenScan>& scan, const std::vector<schedule::UnitName>& units);

  bool Has(Chunk chunk) const { return memory_.Has(chunk.key()) || disk_.Has(chunk.key()); }
  // Brings it into memory. `scan` is null if a peer asks.
  void Read(Chunk chunk, const std::shared_ptr<OpenScan>& scan, Done done);
  void Fetch(Chunk chunk, const std::shared_ptr<OpenScan>& scan, Done done);
  void AskPeer(size_t index, Chunk chunk, Done got, Done failed);
  void AwaitPeer(size_t index, const std::shared_ptr<bool>& ended, Done failed);
  void Pull(Worker& peer, std::vector<Chunk> chunks, Done done);
  void AskStore(Chunk chunk, Done got);

  Site& site_;
  World& world_;
  const size_t index_;
  Tier memory_;
  Tier disk_;
  Resource disk_arm_;
  schedule::ScanQueue queue_;
  std::map<schedule::LinkId, std::pair<Connection*, Receiver>> links_;
  std::map<schedule::Lane, size_t> threads_at_work_;
  std::unordered_map<uint64_t, std::vector<Done>> fetches_;
  std::map<size_t, Peer> peers_;
  schedule::FetchRate rate_;
};

}  // namespace varve::sim::load
