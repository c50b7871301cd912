#include "store/standin/server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include <algorithm>
#include <csignal>
#include <vector>

#include "base/error.h"
#include "net/event_loop.h"
#include "net/sockets.h"
#include "store/standin/connection.h"

namespace varve::store::standin {
namespace {

namespace asio = boost::asio;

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
    net::Acceptor acceptor = net::Listen(loops[0].context(), options.listen);
    options.listen.port = acceptor.local_endpoint().port();
    std::signal(SIGPIPE, SIG_IGN);  // sendfile(2) has no flag to suppress it.
    asio::co_spawn(loops[0].context(), Accept(std::move(acceptor)), asio::detached);
  }

  ~State() {
    for (net::EventLoop& loop : loops) loop.Stop();
  }

  // Deals the connections out to the loops.
  asio::awaitable<void> Accept(net::Acceptor acceptor) {
    const auto protocol = acceptor.local_endpoint().protocol();
    for (size_t turn = 0;; ++turn) {
      net::Socket accepted = co_await net::Accept(acceptor);
      asio::io_context& context = loops[turn % loops.size()].context();
      const Service service{options.credentials, api, faults, disk};
      asio::co_spawn(context, ServeConnection({context, protocol, accepted.release()}, service), asio::detached);
    }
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
