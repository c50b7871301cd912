#include "worker/node.h"

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "base/metrics.h"
#include "base/take_reply.h"
#include "base/text.h"
#include "placement/directory_client.h"
#include "placement/new_member.h"
#include "store/database_id.h"
#include "store/guarded_store.h"
#include "worker/cache_audit.h"
#include "worker/cache_keeper.h"
#include "worker/disk_watch.h"
#include "worker/handover/owner_warmer.h"
#include "worker/memory.h"
#include "worker/protocol/services.h"
#include "worker/scan_service.h"
#include "worker/warmer.h"

namespace varve::worker {
namespace {

constexpr Duration kDrainPatience = 3s;
// With the cache's handover, this stays within the time that a supervisor allows.
constexpr Duration kShuffleDrainPatience = 30s;
constexpr Duration kRetryPause = 250ms;
constexpr Duration kRosterPoll = 10ms;
constexpr Duration kFileNameTimeout = 20s;

exec::WorkerWrites Writes(const NodeOptions& options, std::shared_ptr<store::ObjectStore> store, net::Caller& caller,
                          OwnerWarmer& owners, cache::DiskCache& cache) {
  return {.loader = {.scratch_dir = options.dir / "scratch" / "write",
                     .memory_bytes = MemoryShares(options.memory_bytes, options.threads).writes,
                     .threads = options.threads,
                     .on_file = std::bind_front(&OwnerWarmer::Warm, &owners)},
          .store = std::move(store),
          .new_file_id =
              [&caller](const exec::pb::FileNamer& namer) {
                const net::Address coordinator = net::Address::Parse(namer.address());
                return std::stoull(TakeReply(
                    caller.Call(coordinator, kFileNameService, std::to_string(namer.ticket()), kFileNameTimeout)));
              },
          .open_bucket = options.open_bucket,
          .borrow_memory = [&cache] { return cache.LendMemory(); }};
}

// All that needs to know which database the cache belongs to.
struct Work {
  Work(const NodeOptions& options, std::string database, const std::shared_ptr<store::ObjectStore>& store,
       store::ObjectStore& guarded_store, net::EventLoop& loop, net::Server& server, Neighbours& neighbours,
       OwnerWarmer& owners)
      : memory(options.memory_bytes, options.threads),
        caller(options.secret),
        peers(caller, neighbours,
              [this](std::string_view name, const cache::EntryBlocks& blocks) {
                return reader.cache().Unpack(name, blocks);
              }),
        reader({.dir = options.dir / "cache",
                .capacity_bytes = options.cache_bytes,
                .memory_bytes = memory.chunks,
                .spare_memory = varve::memory::SpareBytes,
                .scope = database},
               store),
        audit(reader.cache(), *store),
        keeper(reader.cache(), audit, options.memory_bytes),
        shelf(reader.cache(),
              {.on_new_file = std::bind_front(&Preparer::PrepareNew, &preparer),
               .on_handed_over = [this](placement::Key key, uint64_t bytes) { scans.NoteWarmed(key, bytes); },
               .on_offer = std::bind_front(&Warmer::TakeOffer, &warmer)}),
        executor({EmptiedDir(options.dir / "scratch") / "spill", memory.operators,
                  Writes(options, store, caller, owners, reader.cache())},
                 reader),
        preparer(executor.residence(), peers, options.threads, options.cache_bytes),
        warmer(shelf, neighbours, caller, preparer, executor.residence().heat(),
               {guarded_store, std::move(database), options.warehouse}, options.threads),
        shuffles(server, options.secret, {options.dir / "scratch" / "shuffle", memory.shuffles}, memory.partition),
        scans(loop, server, executor, peers, shuffles, warmer, *store, options.threads,
              memory.chunks / schedule::kCopyMemoryDivisor),
        disk(options.dir) {
    ServeChunks(server, reader, peers);
    server.ServeCalls(kHandoverService, std::bind_front(&Shelf::Answer, &shelf));
    server.ServeCalls(kDeletedFilesService, std::bind_front(&CacheKeeper::OnDeletedFiles, &keeper));
    server.ServeCalls(kUsageService, [this](const std::string&) {
      schedule::pb::Usage usage;
      usage.set_cache_bytes(reader.cache().disk_bytes());
      return usage.SerializeAsString();
    });
  }

  const MemoryShares memory;
  net::Caller caller;
  PeerReads peers;
  cache::ChunkReader reader;
  CacheAudit audit;
  CacheKeeper keeper;
  Shelf shelf;
  exec::Executor executor;
  Preparer preparer;
  Warmer warmer;
  ShuffleService shuffles;
  ScanService scans;
  DiskWatch disk;
  metrics::Gauge cache_bytes{"cache_bytes", "What the disk cache holds.",
                             [this] { return reader.cache().disk_bytes(); }};
};

// Repeats `step` for as long as it throws a Fault. False if the node stops first.
template <typename Fault>
bool Persist(std::string_view what, const std::stop_token& stop, const std::function<void()>& step) {
  while (!stop.stop_requested()) {
    try {
      step();
      return true;
    } catch (const Fault& error) {
      spdlog::warn("waiting for {}: {}", what, error.what());
      std::this_thread::sleep_for(kRetryPause);
    }
  }
  return false;
}

}  // namespace

struct Node::State {
  State(const NodeOptions& options, std::shared_ptr<store::ObjectStore> store)
      : guarded_store(store::Guarded(store, [this, store] { RequireOwn(*store); })),
        server(std::in_place, loop, options.listen, options.secret),
        neighbours(options.name, options.warehouse),
        owners(options.secret),
        directory(loop, options.replicas, options.secret,
                  [this](const auto& roster) {
                    neighbours.OnRoster(*roster);
                    owners.OnRoster(roster);
                    has_roster = true;
                  },
                  {std::move(store), options.on_foreign_store,
                   std::bind_front(&store::CachedDatabase::RequireIn, &database)}),
        self(placement::NewMember(placement::pb::Member::WORKER, options.name, server->address(),
                                  options.advertised_host)) {
    self.set_warehouse(options.warehouse);
    self.set_threads(options.threads);
    self.set_operator_bytes(MemoryShares(options.memory_bytes, options.threads).operators);
  }

  // The server's calls use the work.
  ~State() {
    starter = {};
    if (work) work->warmer.Stop();
    loop.Stop();
    server.reset();
  }

  void RequireOwn(store::ObjectStore& store) {
    if (!has_roster) throw Error(sqlstate::kUnavailable, "no replica has vouched for this worker's store yet");
    database.RequireIn(store);
  }

  void Announce(placement::pb::Member::State state) {
    self.set_state(announced = state);
    directory.Announce(self);
  }

  store::CachedDatabase database;
  std::atomic<bool> has_roster = false;  // Which only a replica with this node's store sends.
  const std::shared_ptr<store::ObjectStore> guarded_store;
  net::EventLoop loop;
  std::optional<net::Server> server;
  Neighbours neighbours;
  OwnerWarmer owners;
  placement::DirectoryClient directory;
  placement::pb::Member self;
  std::optional<Work> work;
  std::atomic<bool> working = false;
  std::atomic<placement::pb::Member::State> announced = placement::pb::Member::WARMING;
  std::jthread starter;
};

Node::Node(NodeOptions options, std::shared_ptr<store::ObjectStore> store)
    : state_(std::make_unique<State>(options, store)) {
  state_->starter = std::jthread([&state = *state_, options, store](const std::stop_token& stop) {
    try {
      bool is_named = false;
      if (!Persist<Error>("the store", stop, [&] { is_named = store::HasDatabaseId(*store); })) return;
      // Until a replica vouches for it, the store may be awaiting a restore, or belong to an earlier release.
      for (; !is_named && !state.has_roster; std::this_thread::sleep_for(kRosterPoll)) {
        if (stop.stop_requested()) return;
      }
      std::string database;
      if (!Persist<Error>("the store", stop, [&] { database = state.database.Adopt(*store); })) return;
      const auto set_up = [&] {
        state.work.emplace(options, database, store, *state.guarded_store, state.loop, *state.server, state.neighbours,
                           state.owners);
      };
      // It makes its folders before it serves anything, so it can begin again.
      if (!Persist<std::filesystem::filesystem_error>("the disk", stop, set_up)) return;
      state.loop.Every(DiskWatch::kPeriod, [&work = *state.work] {
        work.scans.SetStalled(work.disk.Hangs([&] { return work.scans.HasSlowUnit(); }));
      });
      state.working = true;
      state.Announce(placement::pb::Member::WARMING);
      const auto on_ready = [&state](bool fills_cache) {
        state.self.set_fills_cache(fills_cache);
        state.Announce(placement::pb::Member::READY);
      };
      state.work->warmer.Start({[&state](placement::Key key) { state.work->scans.NoteWarmed(key, 0); }, on_ready});
    } catch (const std::exception& error) {
      spdlog::critical("this worker cannot start: {}", error.what());
      std::_Exit(EXIT_FAILURE);
    }
  });
}

Node::~Node() = default;

void Node::Drain() {
  if (!state_->working) return;
  state_->starter = {};
  state_->work->warmer.Stop();
  // A draining worker serves its files until it has handed them over, which one that is still cold must not begin.
  if (state_->announced == placement::pb::Member::READY) {
    state_->Announce(placement::pb::Member::DRAINING);
    state_->work->warmer.Leave();
  }
  state_->work->scans.Drain(kDrainPatience, kShuffleDrainPatience, [&neighbours = state_->neighbours] {
    return !neighbours.view()->staying.Without(neighbours.self()).members().empty();
  });
}

std::string Node::Trouble() const {
  if (!state_->working) return "waiting for the store, the replicas or the disk";
  const placement::pb::Member::State state = state_->announced;
  return state == placement::pb::Member::READY ? "" : Lowercase(placement::pb::Member::State_Name(state));
}

net::Address Node::address() const { return state_->server->address(); }

}  // namespace varve::worker
