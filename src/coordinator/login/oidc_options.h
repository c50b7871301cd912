#pragma once

#include <string>

namespace varve::coordinator {

struct OidcOptions {
  std::string issuer;  // Without one, there is no single sign-on.
  std::string audience;
  std::string user_claim = "email";
  std::string groups_claim = "groups";
};

}  // namespace varve::coordinator
