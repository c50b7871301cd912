#include "worker/node.h"

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "placement/directory_client.h"
#include "placement/new_member.h"
#include "store/database_id.h"
#include "worker/scan_service.h"
#include "worker/services.h"

namespace varve::worker {
namespace {

constexpr Duration kDrainPatience = 3s;
constexpr Duration kStorePause = 250ms;
// Of the worker's memory, for chunks that were verified and are kept in RAM.
constexpr uint64_t kChunkMemoryDivisor = 4;

// All that needs to know which database the cache belongs to.
struct Work {
  Work(const NodeOptions& options, std::string database, std::shared_ptr<store::ObjectStore> store,
       net::EventLoop& loop, net::Server& server)
      : peers(options.secret),
        reader({.dir = options.dir / "cache",
                .capacity_bytes = options.cache_bytes,
                .memory_bytes = options.memory_bytes / kChunkMemoryDivisor,
                .scope = std::move(database)},
               std::move(store)),
        executor(
            {EmptiedDir(options.dir / "scratch"), options.memory_bytes - options.memory_bytes / kChunkMemoryDivisor},
            reader),
        scans(loop, server, executor, peers, options.threads) {
    ServeChunks(server, reader);
    server.ServeCalls(kUsageService, [this](const std::string&) {
      pb::Usage usage;
      usage.set_cache_bytes(reader.cached_bytes());
      return usage.SerializeAsString();
    });
  }

  PeerReads peers;
  cache::ChunkReader reader;
  exec::Executor executor;
  ScanService scans;
};

std::optional<std::string> AwaitDatabase(store::ObjectStore& store, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    try {
      return store::DatabaseId(store);
    } catch (const Error& error) {
      spdlog::warn("waiting for the store: {}", error.what());
      std::this_thread::sleep_for(kStorePause);
    }
  }
  return std::nullopt;
}

}  // namespace

struct Node::State {
  explicit State(const NodeOptions& options)
      : server(std::in_place, loop, options.listen, options.secret),
        directory(loop, options.replicas, options.secret),
        self(placement::NewMember(placement::pb::Member::WORKER, options.name, server->address(),
                                  options.advertised_host)) {
    self.set_warehouse(options.warehouse);
    self.set_threads(options.threads);
  }

  // The server's calls use the work.
  ~State() {
    starter = {};
    loop.Stop();
    server.reset();
  }

  net::EventLoop loop;
  std::optional<net::Server> server;
  placement::DirectoryClient directory;
  placement::pb::Member self;
  std::optional<Work> work;
  std::atomic<bool> working = false;
  std::jthread starter;
};

Node::Node(NodeOptions options, std::shared_ptr<store::ObjectStore> store) : state_(std::make_unique<State>(options)) {
  state_->starter = std::jthread([&state = *state_, options, store](const std::stop_token& stop) {
    const std::optional<std::string> database = AwaitDatabase(*store, stop);
    if (!database) return;
    state.work.emplace(options, *database, store, state.loop, *state.server);
    state.directory.Announce(state.self);
    state.working = true;
  });
}

Node::~Node() = default;

void Node::Drain() {
  if (!state_->working) return;
  state_->self.set_state(placement::pb::Member::DRAINING);
  state_->directory.Announce(state_->self);
  state_->work->scans.Drain(kDrainPatience);
}

net::Address Node::address() const { return state_->server->address(); }

}  // namespace varve::worker
