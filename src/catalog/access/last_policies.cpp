#include "catalog/access/last_policies.h"

#include <algorithm>
#include <optional>

#include "catalog/access/policies.h"
#include "catalog/tables/column_origins.h"

namespace varve::catalog {
namespace {

// Ties follow what happens to their sources, which does not change the policy.
pb::Policy WithoutTies(pb::Policy policy) {
  for (pb::Policy::Condition* condition : ConditionsOf(policy)) condition->clear_sources();
  return policy;
}

bool Has(const pb::RowSecurity& security, const pb::Policy& policy) {
  const auto named = std::ranges::find(security.policies(), policy.name(), &pb::Policy::name);
  return named != security.policies().end() && AreSame(WithoutTies(*named), WithoutTies(policy));
}

bool LacksColumn(const pb::Policy& policy) {
  return std::ranges::contains(policy.old_rows().columns(), 0U) ||
         std::ranges::contains(policy.new_rows().columns(), 0U);
}

// For the columns of the last committed definition. Empty unless the transaction may have tightened it.
std::optional<pb::RowSecurity> TightenedSecurity(const TableDefinition& committed, const TableDefinition& at_drop) {
  if (!at_drop.options.row_security().is_enabled()) return std::nullopt;
  const pb::RowSecurity& before = committed.options.row_security();
  pb::RowSecurity after = WithColumns(at_drop.options.row_security(), SameColumns(at_drop, committed));
  const auto is_new = [&](const pb::Policy& policy) { return !Has(before, policy); };
  const auto is_withdrawn = [&](const pb::Policy& policy) { return !policy.is_restrictive() && !Has(after, policy); };
  if (before.is_enabled() && std::ranges::none_of(after.policies(), is_new) &&
      std::ranges::none_of(before.policies(), is_withdrawn))
    return std::nullopt;
  if (std::ranges::any_of(after.policies(), LacksColumn)) after.clear_policies();
  return after;
}

}  // namespace

void KeepLastPolicies(Tables& tables, const TableChange& change, Version version) {
  const TableId id = change.base ? change.definition.id : change.succeeds;
  const TableHistory* table = change.dropped ? tables.Find(id) : nullptr;
  if (!table || !table->remains() || table->heir() != 0) return;
  if (auto security = TightenedSecurity(*table->remains()->definition, change.definition))
    tables.ReplaceRowSecurity(id, *std::move(security), version);
}

}  // namespace varve::catalog
