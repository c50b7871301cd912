#include "coordinator/upkeep/builder.h"
#include "coordinator/upkeep/copy_builder.h"
#include "coordinator/upkeep/summary_builder.h"

namespace varve::coordinator {

Builders MakeBuilders() {
  Builders builders;
  builders[catalog::pb::DerivedDefinition::SORTED_COPY] = NewCopyBuilder();
  builders[catalog::pb::DerivedDefinition::SUMMARY] = NewSummaryBuilder();
  return builders;
}

}  // namespace varve::coordinator
