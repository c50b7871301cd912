#include "sql/summary/states.h"

#include "sql/summary/definitions.h"

namespace varve::sql {

using catalog::DerivedPart;

bool IsReadable(const DerivedPart& part) { return part.stored.has_state() && FactsOf(part).build_id() != 0; }

const DerivedPart* ServingState(const catalog::DerivedSet& set, const catalog::Table& table,
                                const catalog::FindLookedUp& find) {
  return catalog::FurthestState(set, [&](const DerivedPart& state) {
    return catalog::Serves(state.stored.state(), table, find) && IsReadable(state);
  });
}

const DerivedPart* LatestState(const catalog::DerivedSet& set, catalog::TableId table) {
  return catalog::FurthestState(
      set, [&](const DerivedPart& state) { return state.stored.state().table_id() == table && IsReadable(state); });
}

}  // namespace varve::sql
