#pragma once

#include <algorithm>
#include <cmath>

#include "catalog/names.h"
#include "sql/derived/attribute.pb.h"
#include "sql/derived/derived_use.h"

namespace varve::sql {

// Of a table that gives a copy its order. The coordinator must hold and filter its columns.
inline constexpr uint64_t kMostLookedUpRows = 1 << 22;

inline pb::CopySpec SpecOfCopy(const catalog::pb::DerivedDefinition& definition) {
  pb::CopySpec spec;
  VARVE_CHECK(spec.ParseFromString(definition.spec()));
  return spec;
}

// Only this one of a copy's sort keys has an index.
inline const pb::Attribute& LeadOfCopy(const catalog::DerivedSet& set) {
  return set.definition->Decoded(SpecOfCopy).order(0);
}

// Of its table's rows. Those are the latest ones.
inline double ShareOfCopy(const catalog::pb::DerivedDefinition& definition) {
  return std::ldexp(1, -static_cast<int>(SpecOfCopy(definition).halvings()));
}

inline bool HasCopySortedBy(const DerivedUse& derived, const catalog::TableDefinition& table,
                            const catalog::TableName& dimension) {
  return std::ranges::any_of(derived.SetsFor(table, catalog::pb::DerivedDefinition::SORTED_COPY), [&](const auto* set) {
    const auto& steps = LeadOfCopy(*set).look_ups();
    return !steps.empty() && catalog::KeyOf({steps[0].schema(), steps[0].table()}) == catalog::KeyOf(dimension);
  });
}

}  // namespace varve::sql
