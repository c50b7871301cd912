#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "pgwire/backend.h"
#include "pgwire/inbox.h"
#include "pgwire/outbox.h"
#include "pgwire/scram.h"

namespace varve::pgwire {

// A connection from its first byte until it has proved who it is, or has asked to cancel another. Does no I/O.
class Handshake {
 public:
  // Once the output has gone, the connection is encrypted and the handshake goes on.
  struct StartTls {};
  using Result = std::variant<Login, CancelKey, StartTls>;

  struct Encryption {
    bool offered = false;
    bool required = false;
    std::string end_point;  // As TlsIdentity gives it.
  };

  // `decoy_secret` is the same for all connections of a server; `random_bytes` are new for each.
  Handshake(Backend& backend, std::string decoy_secret, std::string random_bytes, Encryption encryption)
      : backend_(backend),
        encryption_(std::move(encryption)),
        decoy_secret_(std::move(decoy_secret)),
        random_bytes_(std::move(random_bytes)) {}

  // For a client that begins with TLS, without asking.
  void NoteEncrypted() { encrypted_ = true; }
  // Empty while it needs more input. Whatever it throws ends the connection.
  std::optional<Result> Advance(Inbox& in, Outbox& out);

 private:
  std::optional<Result> OnFirstPacket(std::string_view packet, const Inbox& in, Outbox& out);
  std::string_view end_point() const { return encrypted_ ? encryption_.end_point : std::string_view(); }
  void OnToken(std::string_view body, Outbox& out);
  void OnSaslStart(std::string_view body, Outbox& out);
  void OnSaslProof(std::string_view body, Outbox& out);

  Backend& backend_;
  Encryption encryption_;
  bool encrypted_ = false;
  std::string decoy_secret_;
  std::string random_bytes_;
  int encryption_requests_ = 0;
  std::optional<Login> login_;
  bool awaits_token_ = false;
  std::optional<ScramExchange> scram_;
};

}  // namespace varve::pgwire
