#include "net/sockets.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/cancel_after.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/steady_timer.hpp>
#include <expected>
#include <vector>

#include "base/error.h"
#include "net/accept.h"
#include "net/spawn.h"

namespace varve::net {
namespace {

using asio::ip::tcp;
using boost::system::error_code;
using Attempt = std::expected<Socket, error_code>;

constexpr Duration kConnectTimeout = 3s;
constexpr Duration kFreshAttemptPeriod = 200ms;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr std::chrono::seconds kKeepAliveIdle = 3s;
constexpr std::chrono::seconds kKeepAlivePeriod = 1s;
constexpr std::chrono::milliseconds kSilentHostLimit = 6s;

// What waits in a socket can no longer be overtaken, and it would take megabytes.
constexpr int kMostUnsentBytes = 256 << 10;

int NewDescriptor(const tcp& protocol) {
  const int descriptor = socket(protocol.family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) throw boost::system::system_error(errno, boost::system::system_category());
  return descriptor;
}

void Tune(Socket& socket) {
  const auto set = [&](int level, int option, int value) {
    setsockopt(socket.native_handle(), level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMostUnsentBytes);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdle.count());
  set(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAlivePeriod.count());
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, kSilentHostLimit.count());
}

asio::awaitable<std::vector<tcp::endpoint>> Resolve(Address address) {
  std::vector<tcp::endpoint> endpoints;
  error_code not_numeric;
  const auto ip = asio::ip::make_address(address.host, not_numeric);
  if (not_numeric) {
    tcp::resolver resolver(co_await asio::this_coro::executor);
    const auto entries = co_await resolver.async_resolve(address.host, std::to_string(address.port));
    endpoints.assign(entries.begin(), entries.end());
  } else {
    endpoints.emplace_back(ip, address.port);
  }
  co_return endpoints;
}

asio::awaitable<Attempt> Try(tcp::endpoint endpoint, Duration timeout) {
  Socket socket(co_await asio::this_coro::executor, endpoint.protocol(), NewDescriptor(endpoint.protocol()));
  const auto [error] = co_await socket.async_connect(endpoint, asio::cancel_after(timeout, asio::as_tuple));
  if (error) co_return std::unexpected(error == asio::error::operation_aborted ? asio::error::timed_out : error);
  Tune(socket);
  co_return socket;
}

// The kernel repeats a lost SYN after one second, then two. Fresh attempts beside the patient one notice sooner that a
// partition has healed, while the patient one still serves a long round trip.
asio::awaitable<Attempt> TryAfresh(tcp::endpoint endpoint) {
  co_await Sleep(kFreshAttemptPeriod);
  while (true) {
    Attempt attempt = co_await Try(endpoint, kFreshAttemptPeriod);
    if (attempt || attempt.error() != asio::error::timed_out) co_return attempt;
  }
}

asio::awaitable<void> KeepAccepting(std::shared_ptr<Acceptor> acceptor, std::function<void(int&)> take) {
  while (true) {
    const AcceptNext next = AcceptOne(acceptor->native_handle(), take);
    if (next == AcceptNext::kAtOnce) continue;
    if (next == AcceptNext::kWhenReadable) {
      const auto [error] = co_await acceptor->async_wait(Acceptor::wait_read, asio::as_tuple);
      if (!error) continue;
    }
    co_await Sleep(kAcceptRetryDelay);
  }
}

}  // namespace

Acceptor Listen(asio::io_context& context, const Address& address) try {
  const tcp::endpoint endpoint =
      *tcp::resolver(context).resolve(address.host, std::to_string(address.port), tcp::resolver::passive).begin();
  Acceptor acceptor(context, endpoint.protocol(), NewDescriptor(endpoint.protocol()));
  acceptor.set_option(Acceptor::reuse_address(true));
  acceptor.bind(endpoint);
  acceptor.listen(std::numeric_limits<int>::max());
  acceptor.non_blocking(true);
  return acceptor;
} catch (const boost::system::system_error& error) {
  throw Error(sqlstate::kConnectionFailure, "cannot listen on {}: {}", address.ToString(), error.code().message());
}

void AcceptAll(std::shared_ptr<Acceptor> acceptor, std::function<void(Socket)> take,
               std::function<asio::io_context&()> choose_loop) {
  const auto own_loop = acceptor->get_executor();
  auto adopt = [own_loop, protocol = acceptor->local_endpoint().protocol(), take = std::move(take),
                choose_loop = std::move(choose_loop)](int& descriptor) {
    Socket socket(choose_loop ? choose_loop().get_executor() : own_loop, protocol, descriptor);
    descriptor = -1;
    Tune(socket);
    take(std::move(socket));
  };
  Spawn(own_loop, KeepAccepting(std::move(acceptor), std::move(adopt)));
}

asio::awaitable<Socket> Connect(Address address) {
  using asio::experimental::awaitable_operators::operator||;
  error_code failure;
  try {
    for (const tcp::endpoint& endpoint : co_await Resolve(address)) {
      auto first = co_await (Try(endpoint, kConnectTimeout) || TryAfresh(endpoint));
      Attempt attempt = std::visit([](Attempt& either) { return std::move(either); }, first);
      if (attempt) co_return std::move(*attempt);
      failure = attempt.error();
    }
  } catch (const boost::system::system_error& error) {
    failure = error.code();
  } catch (const asio::multiple_exceptions&) {
    failure = asio::error::no_descriptors;  // Nothing else makes both attempts throw.
  }
  throw Error(sqlstate::kConnectionFailure, "{}", failure.message());
}

asio::awaitable<void> Sleep(Duration duration) {
  asio::steady_timer timer(co_await asio::this_coro::executor, duration);
  co_await timer.async_wait();
}

}  // namespace varve::net
