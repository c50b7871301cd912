#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "base/cause.h"
#include "base/time.h"
#include "net/address.h"
#include "pgwire/tls.h"

namespace varve::pgwire {

inline Error ClientGone() {
  return Error(sqlstate::kConnectionFailure, "the client has gone away").Because(Cause::kClientGone);
}

// Closes its file descriptor.
class Descriptor {
 public:
  // Takes the result of a system call, and throws 58030 if that failed.
  explicit Descriptor(int number);
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  ~Descriptor();

  int number() const { return number_; }

 private:
  int number_;
};

// A TCP connection that never blocks. Both calls return 0 where they would, and throw 08006 once the client is gone.
class Socket {
 public:
  explicit Socket(Descriptor descriptor);

  bool IsFromLoopback() const;
  // It is empty if the client has gone.
  std::string PeerHost() const;
  // When the last bytes reached this host, whether or not we were running. From any thread.
  Instant LastArrival() const;
  // Any thread may ask this too.
  bool HasUnreadBytes() const;
  // From here on, the calls also carry out the TLS handshake. SIGPIPE must be ignored.
  void StartTls(const TlsIdentity& identity) { tls_ = identity.Accept(descriptor()); }
  // Whether the unread bytes start a TLS handshake. Empty if there are none yet.
  std::optional<bool> NextIsTls() const;
  // Whether the client has named our protocol in its TLS handshake (ALPN).
  bool HasNamedProtocol() const;
  // Short of filling `buffer`, it gives all that has arrived.
  size_t Read(std::span<char> buffer);
  size_t Write(std::string_view bytes);
  // Tells a client with TLS that nothing more will come. Otherwise it takes the connection's end for a fault.
  void SayGoodbye();
  int descriptor() const { return descriptor_.number(); }

 private:
  Descriptor descriptor_;
  TlsSession tls_;
};

class Listener {
 public:
  explicit Listener(net::Address address);

  // By the rule of net::AcceptOne. False if nobody is waiting, or if the process is out of descriptors.
  bool Accept(absl::FunctionRef<void(Socket)> take) const;
  // Clients are refused from now on.
  void Stop();
  // With the port that was bound.
  const net::Address& address() const { return address_; }
  int descriptor() const { return descriptor_.number(); }

 private:
  net::Address address_;
  Descriptor descriptor_;
};

}  // namespace varve::pgwire
