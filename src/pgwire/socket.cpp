#include "pgwire/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "net/sockets.h"

namespace varve::pgwire {
namespace {

// A host that vanishes without a word is noticed after about two minutes.
constexpr int kKeepAliveIdleSeconds = 60;
constexpr int kKeepAliveIntervalSeconds = 10;
constexpr int kKeepAliveProbes = 6;

void SetOption(const Descriptor& socket, int level, int option, int value) {
  setsockopt(socket.number(), level, option, &value, sizeof value);
}

size_t Transferred(ssize_t count) {
  if (count > 0) return count;
  if (count < 0 && errno == EAGAIN) return 0;
  throw ClientGone();
}

// Notes the port that was bound in `address`.
Descriptor Listen(net::Address& address) {
  boost::asio::io_context context;
  net::Acceptor acceptor = net::Listen(context, address);
  address.port = acceptor.local_endpoint().port();
  return Descriptor(acceptor.release());
}

}  // namespace

Descriptor::Descriptor(int number) : number_(number) {
  if (number < 0)
    throw Error(sqlstate::kIoError, "cannot open a descriptor: {}", std::system_category().message(errno));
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

Listener::Listener(net::Address address) : address_(std::move(address)), descriptor_(Listen(address_)) {}

std::optional<Socket> Listener::Accept() {
  const int accepted = accept4(descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (accepted < 0) return std::nullopt;
  return Socket(Descriptor(accepted));
}

}  // namespace varve::pgwire
