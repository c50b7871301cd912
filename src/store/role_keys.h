#pragma once

#include <string>

#include "base/time.h"
#include "store/s3_client.h"

// Temporary keys of a role. Each call asks only the address that it is given, once, and throws 58030 if that fails.
namespace varve::store {

struct RoleKeys {
  Credentials keys;
  Timestamp expires_at;
};

// From a host's metadata service, by IMDSv2.
RoleKeys FetchInstanceKeys(const std::string& service);
// From a token service, by AssumeRoleWithWebIdentity.
RoleKeys FetchWebIdentityKeys(const std::string& service, const std::string& role, const std::string& token);

}  // namespace varve::store
