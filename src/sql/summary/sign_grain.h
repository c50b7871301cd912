#pragma once

#include <cstdint>
#include <optional>

namespace duckdb {
class ClientContext;
class Expression;
}  // namespace duckdb

// The two coarsest grains. With them, `customer IS NULL` or `discount > 0` does not take a cell for each value.
namespace varve::sql {

inline constexpr uint32_t kSignGrain = UINT32_MAX - 1;  // The classes are NULL, negative, zero and positive.
inline constexpr uint32_t kNullGrain = UINT32_MAX;      // The classes are NULL and the rest.

// A test of one column that gives one result for a whole class.
struct SignUse {
  uint32_t grain = 0;
  bool passes_one_class = false;
};
std::optional<SignUse> AsSignUse(duckdb::ClientContext& connection, const duckdb::Expression& test);

}  // namespace varve::sql
