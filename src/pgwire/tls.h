#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/time.h"

namespace varve::pgwire {

struct TlsFree {
  void operator()(SSL_CTX* context) const;
  void operator()(SSL* session) const;
};
using TlsSession = std::unique_ptr<SSL, TlsFree>;

// The certificate and key with which a server encrypts its clients' connections. Thread-safe.
class TlsIdentity {
 public:
  // A new key, and a certificate that it signs itself.
  TlsIdentity();
  // Both are PEM; the certificate may be followed by its chain. Throws 22023.
  TlsIdentity(const std::filesystem::path& certificate_file, const std::string& key);

  TlsSession NewSession() const;
  TlsSession Accept(int descriptor) const;
  // What SCRAM binds a login to (tls-server-end-point, RFC 5929); empty if the signature names no hash.
  const std::string& end_point() const { return end_point_; }
  Duration TimeLeft() const;

 private:
  std::unique_ptr<SSL_CTX, TlsFree> context_;
  std::string end_point_;
};

// Gives the identity for a new connection, which keeps it. It must not block.
using TlsSource = std::function<std::shared_ptr<const TlsIdentity>()>;

}  // namespace varve::pgwire
