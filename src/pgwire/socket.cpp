#include "pgwire/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <memory>
#include <system_error>

namespace varve::pgwire {
namespace {

// A host that vanishes without a word is noticed after about two minutes.
constexpr int kKeepAliveIdleSeconds = 60;
constexpr int kKeepAliveIntervalSeconds = 10;
constexpr int kKeepAliveProbes = 6;

std::string LastSystemError() { return std::system_category().message(errno); }

void SetOption(const Descriptor& socket, int level, int option, int value) {
  setsockopt(socket.number(), level, option, &value, sizeof value);
}

size_t Transferred(ssize_t count) {
  if (count > 0) return count;
  if (count < 0 && errno == EAGAIN) return 0;
  throw ClientGone();
}

Descriptor Listen(const net::Address& address) {
  const auto failure = [&](std::string_view cause) {
    return Error(sqlstate::kIoError, "cannot listen on {}: {}", address.ToString(), cause);
  };
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int status = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found)) {
    throw failure(gai_strerror(status));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  Descriptor listener(socket(found->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  SetOption(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  // The kernel lowers the backlog to the most that it allows.
  if (bind(listener.number(), found->ai_addr, found->ai_addrlen) != 0 || listen(listener.number(), INT32_MAX) != 0) {
    throw failure(LastSystemError());
  }
  return listener;
}

}  // namespace

Descriptor::Descriptor(int number) : number_(number) {
  if (number < 0) throw Error(sqlstate::kIoError, "cannot open a descriptor: {}", LastSystemError());
}

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

Socket::Socket(Descriptor descriptor) : descriptor_(std::move(descriptor)) {
  SetOption(descriptor_, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(descriptor_, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(descriptor_, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  SetOption(descriptor_, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
  SetOption(descriptor_, IPPROTO_TCP, TCP_KEEPCNT, kKeepAliveProbes);
}

size_t Socket::Read(std::span<char> buffer) { return Transferred(recv(descriptor(), buffer.data(), buffer.size(), 0)); }

size_t Socket::Write(std::string_view bytes) {
  return Transferred(send(descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

Listener::Listener(net::Address address) : address_(std::move(address)), descriptor_(Listen(address_)) {
  sockaddr_in6 bound{};  // The port has the same place in both families.
  socklen_t size = sizeof bound;
  VARVE_CHECK(getsockname(descriptor(), reinterpret_cast<sockaddr*>(&bound), &size) == 0);
  address_.port = ntohs(bound.sin6_port);
}

std::optional<Socket> Listener::Accept() {
  const int accepted = accept4(descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (accepted < 0) return std::nullopt;
  return Socket(Descriptor(accepted));
}

}  // namespace varve::pgwire
