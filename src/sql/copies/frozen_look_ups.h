#pragma once

#include "sql/copies/copy_index.h"
#include "sql/derived/copy_order.h"
#include "sql/derived/derived_rights.h"

namespace varve::sql {

// Gives the columns of other tables whose values ordered this part of the sorted copy, as its build found them.
inline LookedUpColumns FrozenLookUpsOf(const catalog::DerivedSet& copy, const catalog::DerivedPart& part) {
  const pb::CopyFacts& facts = FactsOfCopy(part);
  LookedUpColumns columns;
  for (const pb::CopyFacts::LookedUp& column : facts.looked_up()) {
    columns.insert({.table = {column.schema(), column.table()},
                    .frozen = {{facts.looked_up_at(), column.table_id(), column.epoch(), column.column_id()}}});
  }
  if (facts.looked_up_at() != 0) return columns;
  // Nobody can tell what those names meant when an earlier release built it.
  for (const pb::Attribute& attribute : copy.definition->Decoded(SpecOfCopy).order()) {
    for (const pb::Attribute::LookUp& step : attribute.look_ups())
      columns.insert({.table = catalog::KeyOf({step.schema(), step.table()}), .frozen = LookedUpColumn::Frozen()});
  }
  return columns;
}

}  // namespace varve::sql
