#include "pgwire/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "net/accept.h"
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

bool WouldBlock(SSL* session) {
  const int reason = SSL_get_error(session, 0);
  ERR_clear_error();
  return reason == SSL_ERROR_WANT_READ || reason == SSL_ERROR_WANT_WRITE;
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
    throw Error(CodeOfErrno(errno), "cannot open a descriptor: {}", std::system_category().message(errno));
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

Instant Socket::LastArrival() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return Now() - std::chrono::milliseconds(info.tcpi_last_data_recv);
}

bool Socket::HasUnreadBytes() const {
  int count = 0;
  return ioctl(descriptor(), FIONREAD, &count) == 0 && count > 0;
}

static std::optional<boost::asio::ip::address> PeerOf(int descriptor) {
  boost::asio::ip::tcp::endpoint peer;
  socklen_t size = peer.capacity();
  return getpeername(descriptor, peer.data(), &size) == 0 ? std::optional(peer.address()) : std::nullopt;
}

bool Socket::IsFromLoopback() const {
  const auto peer = PeerOf(descriptor());
  return peer && peer->is_loopback();
}

std::string Socket::PeerHost() const {
  const auto peer = PeerOf(descriptor());
  return peer ? peer->to_string() : "";
}

std::optional<bool> Socket::NextIsTls() const {
  char first = 0;
  if (Transferred(recv(descriptor(), &first, 1, MSG_PEEK)) == 0) return std::nullopt;
  return first == SSL3_RT_HANDSHAKE;
}

bool Socket::HasNamedProtocol() const {
  const unsigned char* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(tls_.get(), &name, &size);
  return size > 0;
}

size_t Socket::Read(std::span<char> buffer) {
  if (!tls_) return Transferred(recv(descriptor(), buffer.data(), buffer.size(), 0));
  ERR_clear_error();  // Threads take turns, and others use OpenSSL too.
  size_t total = 0;
  for (size_t count = 0; total < buffer.size(); total += count) {
    if (SSL_read_ex(tls_.get(), buffer.data() + total, buffer.size() - total, &count) == 1) continue;
    if (!WouldBlock(tls_.get()) && total == 0) throw ClientGone();
    break;
  }
  return total;
}

size_t Socket::Write(std::string_view bytes) {
  if (!tls_) return Transferred(send(descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
  ERR_clear_error();
  size_t count = 0;
  if (SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &count) == 1) return count;
  return WouldBlock(tls_.get()) ? 0 : throw ClientGone();
}

void Socket::SayGoodbye() {
  if (!tls_) return;
  SSL_shutdown(tls_.get());
  ERR_clear_error();
}

Listener::Listener(net::Address address) : address_(std::move(address)), descriptor_(Listen(address_)) {}

void Listener::Stop() { shutdown(descriptor(), SHUT_RDWR); }

bool Listener::Accept(absl::FunctionRef<void(Socket)> take) const {
  const auto adopt = [&](int& accepted) { take(Socket(Descriptor(std::exchange(accepted, -1)))); };
  return net::AcceptOne(descriptor(), adopt) == net::AcceptNext::kAtOnce;
}

}  // namespace varve::pgwire
