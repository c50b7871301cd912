#include "coordinator/node.h"

#include "coordinator/scan/owner_warmer.h"
#include "coordinator/session.h"
#include "pgwire/server.h"
#include "placement/new_member.h"

namespace varve::coordinator {

struct Node::State : pgwire::Backend {
  State(const NodeOptions& options, const std::shared_ptr<store::ObjectStore>& store)
      : scratch(EmptiedDir(options.dir / "scratch")),
        verifier(pgwire::MakeScramVerifier(options.admin_password)),
        meta({options.name, options.replicas, options.secret}, store),
        engine({scratch / "query", options.memory_bytes / 2}),
        warmer(options.secret),
        loader({scratch / "load", options.memory_bytes / 2, options.load_threads,
                std::bind_front(&OwnerWarmer::Warm, &warmer)},
               store),
        dispatcher(loop, options.secret),
        cluster(options.name, options.secret, queries, meta),
        services{meta, engine, loader, dispatcher, queries, cluster, scratch / "copy"} {}

  // Sessions end first, since their scans need the loop.
  ~State() override {
    clients.reset();
    loop.Stop();
  }

  std::optional<std::string> FindVerifier(const std::string& user) override {
    return user == kAdminUser ? std::optional(verifier) : std::nullopt;
  }

  std::unique_ptr<pgwire::Session> OpenSession(pgwire::Login login) override {
    return std::make_unique<Session>(services, login);
  }

  const std::filesystem::path scratch;
  const std::string verifier;
  net::EventLoop loop;
  meta::Client meta;
  sql::Engine engine;
  OwnerWarmer warmer;
  exec::Loader loader;
  Dispatcher dispatcher;
  QueryLog queries;
  ClusterView cluster;
  const Services services;

  std::optional<net::Server> server;
  std::optional<placement::DirectoryClient> directory;
  std::optional<pgwire::Server> clients;
};

Node::Node(NodeOptions options, std::shared_ptr<store::ObjectStore> store)
    : state_(std::make_unique<State>(options, store)) {
  State& state = *state_;
  state.server.emplace(state.loop, options.listen, options.secret);
  state.cluster.Serve(*state.server);
  state.directory.emplace(state.loop, options.replicas, options.secret,
                          [&state](std::shared_ptr<const placement::Roster> roster) {
                            state.dispatcher.OnRoster(*roster);
                            state.warmer.OnRoster(roster);
                            state.cluster.OnRoster(std::move(roster));
                          });
  state.directory->Announce(placement::NewMember(placement::pb::Member::COORDINATOR, options.name,
                                                 state.server->address(), options.advertised_host));
  state.loop.Every(QueryLog::kSweepPeriod, [&state] { state.queries.Sweep(); });
  state.clients.emplace(pgwire::ServerOptions{.listen = options.sql_listen, .idle_pin_limit = options.idle_pin_limit},
                        state);
}

Node::~Node() = default;

}  // namespace varve::coordinator
