#include "coordinator/upkeep/claims.h"

#include <ranges>

namespace varve::coordinator {

Definitions DeclaredFor(const catalog::TableDefinition& table) {
  Definitions definitions;
  for (const auto& declared : table.options.derived()) {
    const auto& old = declared.definition();
    const auto columns = old.columns() | std::views::transform(&catalog::pb::Column::id) | std::ranges::to<std::set>();
    definitions.push_back(catalog::DefineDerived(old.kind(), table, columns, old.spec()));
  }
  return definitions;
}

Definitions ChosenFor(const catalog::TableDefinition& table, const catalog::DerivedFiles& registry) {
  Definitions definitions;
  for (const auto& claim : registry.ClaimsOf(table.id)) {
    const auto& definition = registry.sets().at(claim.definition)->definition->stored;
    if (claim.is_chosen && catalog::Fits(definition, table)) definitions.push_back(definition);
  }
  return definitions;
}

catalog::pb::DerivedChange ChangeOfClaims(const catalog::DerivedFiles& registry, catalog::TableId table,
                                          const Definitions& declared, const Definitions& chosen) {
  const auto claim_of = [&](const catalog::pb::DerivedDefinition& definition, bool is_chosen) {
    catalog::pb::DerivedChange::Claim claim;
    claim.set_table_id(table);
    *claim.mutable_definition() = definition;
    claim.set_is_chosen(is_chosen);
    return claim;
  };
  std::map<catalog::DefinitionId, catalog::pb::DerivedChange::Claim> wanted;
  for (const auto& definition : chosen) wanted[catalog::IdOf(definition)] = claim_of(definition, true);
  for (const auto& definition : declared) wanted[catalog::IdOf(definition)] = claim_of(definition, false);
  catalog::pb::DerivedChange change;
  for (const auto& held : registry.ClaimsOf(table)) {
    const auto claim = wanted.find(held.definition);
    if (claim == wanted.end()) {
      *change.add_release() = claim_of(registry.sets().at(held.definition)->definition->stored, held.is_chosen);
    } else if (claim->second.is_chosen() == held.is_chosen) {
      wanted.erase(claim);
    }
  }
  for (auto& claim : wanted | std::views::values) *change.add_claim() = std::move(claim);
  return change;
}

}  // namespace varve::coordinator
