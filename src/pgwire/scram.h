#pragma once

#include <optional>
#include <string>
#include <string_view>

// The server's side of SCRAM-SHA-256 (RFC 5802 and 7677).
namespace varve::pgwire {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";
inline constexpr std::string_view kBoundScramMechanism = "SCRAM-SHA-256-PLUS";

// In the form that PostgreSQL stores: SCRAM-SHA-256$iterations:salt$stored key:server key.
std::string MakeScramVerifier(std::string_view password);
bool IsScramVerifier(std::string_view text);

// Matches no password, yet looks like a real one and is the same for the same `seed`, so that a stranger cannot tell
// which users exist.
std::string DecoyVerifier(std::string_view seed);

// Malformed messages throw 08P01.
class ScramExchange {
 public:
  ScramExchange(std::string_view verifier, std::string_view random_bytes);

  // `end_point` is that of the TLS channel, if binding to it was offered; `bound` says that the client chose to.
  std::string Challenge(std::string_view client_first, std::string_view end_point = {}, bool bound = false);
  // The server's final message; empty if the password is wrong.
  std::optional<std::string> Verify(std::string_view client_final) const;

 private:
  std::string iterations_;
  std::string encoded_salt_;
  std::string stored_key_;
  std::string server_key_;
  std::string nonce_;
  std::string binding_;
  std::string transcript_;
};

}  // namespace varve::pgwire
