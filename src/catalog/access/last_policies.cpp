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

// For the columns of the last committed definition. Empty unless the transaction may have tightened it. `of_next` is
// that of the table which has its name now: a policy that a rebuild gives again is not withdrawn, and that table's
// counts too.
std::optional<pb::RowSecurity> TightenedSecurity(const TableDefinition& committed, const TableDefinition& at_drop,
                                                 const pb::RowSecurity& of_next) {
  if (!at_drop.options.row_security().is_enabled()) return std::nullopt;
  const pb::RowSecurity& before = committed.options.row_security();
  pb::RowSecurity after = WithColumns(at_drop.options.row_security(), SameColumns(at_drop, committed));
  const auto is_new = [&](const pb::Policy& policy) { return !Has(before, policy); };
  const auto is_withdrawn = [&](const pb::Policy& policy) {
    const bool is_given_again =
        of_next.is_enabled() && std::ranges::contains(of_next.policies(), policy.name(), &pb::Policy::name);
    return !policy.is_restrictive() && !Has(after, policy) && !is_given_again;
  };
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
  const TableDefinition& committed = *table->remains()->definition;
  const TableHistory* next = tables.HolderOf(committed.name, version);
  const pb::RowSecurity of_next = next ? next->At(version)->definition().options.row_security() : pb::RowSecurity();
  if (auto security = TightenedSecurity(committed, change.definition, of_next))
    tables.ReplaceRowSecurity(id, *std::move(security), version);
}

}  // namespace varve::catalog
