#pragma once

#include <memory>
#include <utility>

#include "catalog/access/users.h"

namespace varve::catalog {

// A snapshot whose VersionAt can give a version after its own is also this, so that its reader's rights keep up.
class NewestUsers {
 public:
  virtual ~NewestUsers() = default;
  // Gives a version that is as new as any that VersionAt has given, and its users.
  virtual std::pair<Version, std::shared_ptr<const Users>> Newest() = 0;
};

}  // namespace varve::catalog
