#pragma once

#include <cstdint>

#include "coordinator/login/tokens.h"
#include "meta/client.h"

namespace varve::coordinator {

// Makes the catalog agree with a token: its user exists, and has just those of the mapped roles that its groups give.
// Returns that user's ID. Throws 28P01 if the name is another's, or if no group gives a role.
uint64_t SignOn(meta::Client& meta, const Identity& identity);

}  // namespace varve::coordinator
