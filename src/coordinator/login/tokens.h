#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "coordinator/login/issuer_keys.h"
#include "coordinator/login/oidc_options.h"

namespace varve::coordinator {

// What a token has proved.
struct Identity {
  std::string user;
  std::string subject;  // With its issuer, since it is unique only there.
  std::vector<std::string> groups;
};

inline Error RefusedToken(std::string_view why) {
  return {sqlstate::kInvalidPassword, "the token is refused: {}", why};
}

// Checks the OpenID Connect tokens of one issuer. Thread-safe.
class TokenChecker {
 public:
  // Throws 22023 for options that would be unsafe.
  explicit TokenChecker(OidcOptions options);

  // Throws 28P01, or 57P03 while the issuer is away. No error quotes the token, which may be a mistyped password.
  Identity Check(const std::string& token);

 private:
  const OidcOptions options_;
  IssuerKeys keys_;
};

}  // namespace varve::coordinator
