#include "worker/node.h"

#include "base/files.h"
#include "placement/directory_client.h"
#include "placement/new_member.h"
#include "worker/scan_service.h"
#include "worker/services.h"

namespace varve::worker {
namespace {

constexpr Duration kDrainPatience = 3s;

}  // namespace

struct Node::State {
  State(const NodeOptions& options, std::shared_ptr<store::ObjectStore> store)
      : server(std::in_place, loop, options.listen, options.secret),
        peers(options.secret),
        reader({options.dir / "cache", options.cache_bytes}, std::move(store)),
        executor({EmptiedDir(options.dir / "scratch"), options.memory_bytes}, reader),
        scans(loop, *server, executor, peers, options.threads),
        directory(loop, options.replicas, options.secret) {}

  // The server's calls use the reader, and the reader's fetches use the peers.
  ~State() {
    loop.Stop();
    server.reset();
  }

  net::EventLoop loop;
  std::optional<net::Server> server;
  PeerReads peers;
  cache::ChunkReader reader;
  exec::Executor executor;
  ScanService scans;
  placement::DirectoryClient directory;
  placement::pb::Member self;
};

Node::Node(NodeOptions options, std::shared_ptr<store::ObjectStore> store)
    : state_(std::make_unique<State>(options, std::move(store))) {
  ServeChunks(*state_->server, state_->reader);
  state_->server->ServeCalls(kUsageService, [&reader = state_->reader](const std::string&) {
    pb::Usage usage;
    usage.set_cache_bytes(reader.cached_bytes());
    return usage.SerializeAsString();
  });

  state_->self = placement::NewMember(placement::pb::Member::WORKER, options.name, address(), options.advertised_host);
  state_->self.set_warehouse(options.warehouse);
  state_->self.set_threads(options.threads);
  state_->directory.Announce(state_->self);
}

Node::~Node() = default;

void Node::Drain() {
  state_->self.set_state(placement::pb::Member::DRAINING);
  state_->directory.Announce(state_->self);
  state_->scans.Drain(kDrainPatience);
}

net::Address Node::address() const { return state_->server->address(); }

}  // namespace varve::worker
