#pragma once

#include <optional>
#include <string>
#include <string_view>

// The server's side of SCRAM-SHA-256 (RFC 5802 and 7677), without channel binding.
namespace varve::pgwire {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";

// Matches no password, yet looks like a real one and is the same for the same `seed`, so that a stranger cannot tell
// which users exist.
std::string DecoyVerifier(std::string_view seed);

// Malformed messages throw 08P01.
class ScramExchange {
 public:
  ScramExchange(std::string_view verifier, std::string_view random_bytes);

  std::string Challenge(std::string_view client_first);
  // The server's final message; empty if the password is wrong.
  std::optional<std::string> Verify(std::string_view client_final) const;

 private:
  std::string iterations_;
  std::string encoded_salt_;
  std::string stored_key_;
  std::string server_key_;
  std::string nonce_;
  std::string binding_header_;
  std::string transcript_;
};

}  // namespace varve::pgwire
