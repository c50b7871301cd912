#include "catalog/state/definition_room.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/limits.h"
#include "catalog/state/state.h"

namespace varve::catalog {

bool KeepsMoreDefinitions(const pb::Write& write) {
  return std::ranges::any_of(write.operations(), [](const pb::Operation& one) {
    return one.has_create_table() || one.has_clone() || one.has_set_columns() || one.has_rename() ||
           one.has_restore() || one.has_set_comment() || one.has_set_key() || one.has_set_derived() ||
           (one.has_set_options() && !one.set_options().retention());
  });
}

void RequireRoomForDefinitions(const Catalog& catalog, uint64_t memory_bytes) {
  const uint64_t most = memory_bytes / 2;
  if (most >= kMaxDefinitionBytes || catalog.state().tables.definition_bytes() <= most) return;
  throw Error(sqlstate::kLimitExceeded,
              "the definitions of tables and views may take {} MB, half of --coordinator-memory, with those of all "
              "retained versions; raise that, or drop a table that was often altered, or set its retention to '0s'",
              most >> 20);
}

}  // namespace varve::catalog
