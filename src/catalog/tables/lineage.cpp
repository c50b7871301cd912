#include "catalog/tables/lineage.h"

#include <ranges>
#include <vector>

namespace varve::catalog {

const Lineage* Lineages::Of(TableId table) {
  std::vector<Lineage::Member> chain;
  TableId next = table;
  while (next != 0 && !known_.contains(next)) {
    std::optional<Fate> fate = find_(next);
    if (!fate) break;
    chain.push_back({next, *std::move(fate)});
    next = chain.back().fate.heir;
  }
  const auto known = known_.find(next);
  const Lineage* heir = known == known_.end() ? nullptr : &known->second;
  for (const Lineage::Member& member : chain | std::views::reverse) {
    const bool passed_grants_on = heir && !member.fate.heir_is_guess;
    const Lineage lineage{member.fate.created, member.fate.dropped, passed_grants_on ? heir->holder : member,
                          heir ? heir->last : member};
    heir = &(known_[member.id] = lineage);
  }
  return heir;
}

}  // namespace varve::catalog
