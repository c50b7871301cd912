#include "store/standin/server.h"

#include <algorithm>
#include <csignal>
#include <vector>

#include "base/error.h"
#include "net/event_loop.h"
#include "net/sockets.h"
#include "net/spawn.h"
#include "store/standin/connection.h"

namespace varve::store::standin {
namespace {

constexpr size_t kMaxLoops = 4;
// Each connection has one task at most, which bounds the pool's queue.
constexpr size_t kMaxDiskThreads = 64;

}  // namespace

struct Server::State {
  explicit State(Options given)
      : options(std::move(given)), faults(options.latency, options.error_rate), api(options.dir) {
    if (options.credentials.secret_key.empty()) {
      throw Error(sqlstate::kInvalidParameter, "the stand-in store needs a secret key");
    }
    const auto acceptor = std::make_shared<net::Acceptor>(net::Listen(loops[0].context(), options.listen));
    options.listen.port = acceptor->local_endpoint().port();
    std::signal(SIGPIPE, SIG_IGN);  // sendfile(2) has no flag to suppress it.
    const auto serve = [this](net::Socket socket) {
      const auto loop = socket.get_executor();
      net::Spawn(loop, ServeConnection(std::move(socket), {options.credentials, api, faults, disk}));
    };
    net::AcceptAll(acceptor, serve,
                   [this, turn = size_t{0}]() mutable -> auto& { return loops[turn++ % loops.size()].context(); });
  }

  ~State() {
    for (net::EventLoop& loop : loops) loop.Stop();
  }

  // Each member is used by those below it.
  Options options;
  Faults faults;
  Api api;
  std::vector<net::EventLoop> loops{std::min(UsableCpus(), kMaxLoops)};
  ThreadPool disk{kMaxDiskThreads};
};

Server::Server(Options options) : state_(std::make_unique<State>(std::move(options))) {}
Server::~Server() = default;

const net::Address& Server::address() const { return state_->options.listen; }
void Server::InjectOnce(Fault fault) { state_->faults.InjectOnce(fault); }

}  // namespace varve::store::standin
