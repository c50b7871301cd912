#pragma once

#include <boost/asio/ssl/stream.hpp>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>

#include "net/sockets.h"

namespace varve::net {

enum class Side { kClient, kServer };

// A connection's bytes, in the clear or encrypted. For its loop's thread. Failures throw boost::system::system_error.
class Channel {
 public:
  explicit Channel(Socket socket) : socket_(std::move(socket)) {}
  Channel(const Channel&) = delete;

  // TLS 1.3 from here on. It succeeds only if the other side has the same `key`.
  asio::awaitable<void> Encrypt(Side side, std::string key);

  asio::awaitable<size_t> ReadSome(std::span<char> buffer);
  asio::awaitable<void> Read(std::span<char> buffer);
  asio::awaitable<void> Write(std::string_view bytes);
  // For any thread, while no Write is under way. It gives how much of the two the system took without a wait, which is
  // nothing if the channel is encrypted or has failed.
  size_t WriteAtOnce(std::string_view first, std::string_view second);
  // While it is on, only full packets leave. Otherwise each TLS record of 16 KB is a packet of its own.
  void Cork(bool on);
  // Fails whatever waits.
  void Close();

  bool encrypted() const { return tls_ != nullptr; }
  Address RemoteAddress() const;
  Socket::executor_type executor() { return socket_.get_executor(); }

 private:
  std::mutex closing_;  // Without it, WriteAtOnce might use a descriptor that has become another's.
  Socket socket_;
  std::unique_ptr<asio::ssl::stream<Socket&>> tls_;
};

using ChannelPtr = std::shared_ptr<Channel>;

// Only the operations that wait on a channel own it, so that none outlives its loop.
inline void CloseIfAlive(const std::weak_ptr<Channel>& channel) {
  if (const ChannelPtr alive = channel.lock()) alive->Close();
}

}  // namespace varve::net
