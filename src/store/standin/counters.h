#pragma once

#include <string>

#include "store/standin/server.h"

namespace varve::store::standin {

// The answer to "GET /?counters", which FetchCounters reads.
std::string FormatCounters(const Counters& counters);

}  // namespace varve::store::standin
