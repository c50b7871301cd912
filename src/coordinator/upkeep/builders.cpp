#include "coordinator/upkeep/builder.h"

namespace varve::coordinator {

Builders MakeBuilders() {
  Builders builders;

  return builders;
}

}  // namespace varve::coordinator
