#include "store/standin/server.h"

#include <spdlog/spdlog.h>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>

#include <algorithm>
#include <csignal>
#include <vector>

#include "base/error.h"
#include "net/event_loop.h"
#include "store/standin/connection.h"

namespace varve::store::standin {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr size_t kMaxLoops = 4;
// Each connection has one task at most, which bounds the pool's queue.
constexpr size_t kMaxDiskThreads = 64;
constexpr Duration kPauseAfterFailedAccept = 50ms;

tcp::acceptor Listen(asio::io_context& context, const net::Address& address) try {
  return {context, tcp::resolver(context).resolve(address.host, std::to_string(address.port)).begin()->endpoint()};
} catch (const boost::system::system_error& error) {
  throw Error(sqlstate::kIoError, "cannot listen on {}: {}", address.ToString(), error.code().message());
}

// sendfile(2) has no flag to suppress the signal.
void BlockSigpipeOnThisThread() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

struct Server::State {
  explicit State(Options given)
      : options(std::move(given)), faults(options.latency, options.error_rate), api(options.dir) {
    if (options.credentials.secret_key.empty()) {
      throw Error(sqlstate::kInvalidParameter, "the stand-in store needs a secret key");
    }
    tcp::acceptor acceptor = Listen(accepting.context(), options.listen);
    options.listen.port = acceptor.local_endpoint().port();
    for (net::EventLoop& loop : loops) loop.Post(BlockSigpipeOnThisThread);
    asio::co_spawn(accepting.context(), Accept(std::move(acceptor)), asio::detached);
  }

  ~State() {
    accepting.Stop();
    for (net::EventLoop& loop : loops) loop.Stop();
  }

  asio::awaitable<void> Accept(tcp::acceptor acceptor) {
    for (size_t turn = 0;; ++turn) {
      const asio::any_io_executor executor = loops[turn % loops.size()].context().get_executor();
      tcp::socket socket(executor);
      boost::system::error_code error;
      co_await acceptor.async_accept(socket, asio::redirect_error(error));
      if (error) {
        spdlog::warn("the stand-in store cannot accept a connection: {}", error.message());
        asio::steady_timer pause(acceptor.get_executor(), kPauseAfterFailedAccept);
        co_await pause.async_wait();
        continue;
      }
      const Service service{options.credentials, api, faults, disk};
      asio::co_spawn(executor, ServeConnection(std::move(socket), service), asio::detached);
    }
  }

  // Each member is used by those below it.
  Options options;
  Faults faults;
  Api api;
  std::vector<net::EventLoop> loops{std::min(UsableCpus(), kMaxLoops)};
  ThreadPool disk{kMaxDiskThreads};
  net::EventLoop accepting;
};

Server::Server(Options options) : state_(std::make_unique<State>(std::move(options))) {}
Server::~Server() = default;

const net::Address& Server::address() const { return state_->options.listen; }
void Server::InjectOnce(Fault fault) { state_->faults.InjectOnce(fault); }

}  // namespace varve::store::standin
