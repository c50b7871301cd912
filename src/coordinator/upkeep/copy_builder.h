#pragma once

#include <memory>

#include "coordinator/upkeep/builder.h"

namespace varve::coordinator {

std::unique_ptr<Builder> NewCopyBuilder();

}  // namespace varve::coordinator
