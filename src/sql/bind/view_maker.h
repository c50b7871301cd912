#pragma once

#include <optional>

#include "catalog/access/users.h"
#include "catalog/snapshot.h"

namespace varve::sql {

// Gives the user who made a materialized view. Releases up to 0.5.0 did not record her.
std::optional<catalog::Principal> MakerOf(const catalog::TableDefinition& view);

}  // namespace varve::sql
