#pragma once

#include "coordinator/upkeep/choice.h"

namespace varve::coordinator {

// One for each column in which the samples seek a few of very many values: a `required` one, or one that could be
// built.
std::vector<Situation::Index> PossibleIndexes(const catalog::Table& table, std::span<const Sample> samples,
                                              const Definitions& required);

}  // namespace varve::coordinator
