#include "catalog/span_column.h"

#include <fmt/format.h>

#include "base/hash.h"

namespace varve::catalog {

std::string SpanPrefixOf(const pb::TableOptions& order) {
  uint64_t hash = MixBits(uint64_t{order.period().column_id()} << 32 | order.period().days());
  for (const catalog::ColumnId key : order.cluster_by()) hash = MixBits(hash + key);
  return fmt::format("{:08x}", hash >> 32);
}

// A file without a span has no bounds there, and so may match any range.
Predicate MayBeUnsorted(const pb::TableOptions& order) {
  const std::string prefix = SpanPrefixOf(order);
  return {.kind = Predicate::Kind::kOr,
          .children = {{.kind = Predicate::Kind::kRange, .column = kSpanColumn, .upper = {{prefix}}},
                       {.kind = Predicate::Kind::kRange, .column = kSpanColumn, .lower = {{prefix + '~'}}}}};
}

}  // namespace varve::catalog
