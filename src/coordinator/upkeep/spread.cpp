#include "coordinator/upkeep/spread.h"

#include <cmath>
#include <map>
#include <ranges>

namespace varve::coordinator {

Spread SpreadOfSizes(std::span<const double> sizes) {
  Spread spread;
  double rows = 0;
  for (const auto pair : sizes | std::views::chunk(2)) rows += spread.emplace_back(pair[0], pair[1]).share;
  for (LikeClasses& like : spread) like.share /= rows;
  return spread;
}

Spread Crossed(const Spread& one, const Spread& other) {
  std::map<int, LikeClasses> by_size;
  for (const auto& [a, b] : std::views::cartesian_product(one, other)) {
    LikeClasses& like = by_size[std::ilogb(a.share * b.share / (a.count * b.count))];
    like.count += a.count * b.count;
    like.share += a.share * b.share;
  }
  return {std::from_range, by_size | std::views::values};
}

double ClassesMet(const Spread& spread, double rows) {
  double met = 0;
  for (const LikeClasses& like : spread) met -= like.count * std::expm1(-rows * like.share / like.count);
  return met;
}

}  // namespace varve::coordinator
