#include "net/channel.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <boost/asio/use_awaitable.hpp>

#include "base/error.h"

namespace varve::net {
namespace {

constexpr const char* kKeyIdentity = "varve";

// Where a connection keeps its key for the two callbacks.
int KeySlot() {
  static const int slot = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return slot;
}

unsigned GiveServerKey(SSL* ssl, const char* /*identity*/, unsigned char* out, unsigned room) {
  const auto& key = *static_cast<const std::string*>(SSL_get_ex_data(ssl, KeySlot()));
  return key.copy(reinterpret_cast<char*>(out), room);
}

unsigned GiveClientKey(SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_room, unsigned char* out,
                       unsigned room) {
  OPENSSL_strlcpy(identity, kKeyIdentity, identity_room);
  return GiveServerKey(ssl, identity, out, room);
}

asio::ssl::context MakeContext() {
  asio::ssl::context context(asio::ssl::context::tlsv13);
  SSL_CTX* native = context.native_handle();
  VARVE_CHECK(SSL_CTX_set_ciphersuites(native, "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_set_num_tickets(native, 0);
  SSL_CTX_set_psk_client_callback(native, GiveClientKey);
  SSL_CTX_set_psk_server_callback(native, GiveServerKey);
  return context;
}

}  // namespace

asio::awaitable<void> Channel::Encrypt(Side side, std::string key) {
  static asio::ssl::context context = MakeContext();
  tls_ = std::make_unique<asio::ssl::stream<Socket&>>(socket_, context);
  // The client trusts no certificate and the server has none, so nothing can stand in for the key.
  if (side == Side::kClient) tls_->set_verify_mode(asio::ssl::verify_peer);
  SSL_set_ex_data(tls_->native_handle(), KeySlot(), &key);
  co_await tls_->async_handshake(side == Side::kClient ? asio::ssl::stream_base::client
                                                       : asio::ssl::stream_base::server);
}

asio::awaitable<size_t> Channel::ReadSome(std::span<char> buffer) {
  const asio::mutable_buffer target(buffer.data(), buffer.size());
  return tls_ ? tls_->async_read_some(target, asio::use_awaitable)
              : socket_.async_read_some(target, asio::use_awaitable);
}

// Asio's own read and write loops would move 64 KiB per system call.
asio::awaitable<void> Channel::Read(std::span<char> buffer) {
  while (!buffer.empty()) buffer = buffer.subspan(co_await ReadSome(buffer));
}

asio::awaitable<void> Channel::Write(std::string_view bytes) {
  while (!bytes.empty()) {
    const asio::const_buffer source(bytes.data(), bytes.size());
    auto writing = tls_ ? tls_->async_write_some(source, asio::use_awaitable)
                        : socket_.async_write_some(source, asio::use_awaitable);
    bytes.remove_prefix(co_await std::move(writing));
  }
}

size_t Channel::WriteAtOnce(std::string_view first, std::string_view second) {
  if (tls_) return 0;
  std::array parts{iovec{const_cast<char*>(first.data()), first.size()},
                   iovec{const_cast<char*>(second.data()), second.size()}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const std::lock_guard lock(closing_);
  return std::max<ssize_t>(sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL), 0);
}

void Channel::Cork(bool on) {
  const int value = on ? 1 : 0;
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_CORK, &value, sizeof value);
}

void Channel::Close() {
  const std::lock_guard lock(closing_);
  boost::system::error_code ignored;
  std::ignore = socket_.close(ignored);
}

Address Channel::RemoteAddress() const {
  boost::system::error_code already_closed;
  const auto endpoint = socket_.remote_endpoint(already_closed);
  return {.host = endpoint.address().to_string(), .port = endpoint.port()};
}

}  // namespace varve::net
