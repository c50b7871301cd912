#pragma once

#include <cstdint>

namespace varve::coordinator {

// How a table's sort and builds share the cores with queries that lack their results.
enum class Hurry : uint8_t {
  kNone,
  kBesideQueries,
  // The queries want about all cores, and will need far fewer afterwards. So they are served sooner if they wait now.
  kBeforeQueries,
};

}  // namespace varve::coordinator
