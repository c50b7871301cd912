#pragma once

#include <span>
#include <vector>

namespace varve::coordinator {

// How a table's rows spread over the classes of a key.
struct LikeClasses {
  double count = 0;
  double share = 0;  // Of the rows, in all of them together.
};
using Spread = std::vector<LikeClasses>;

// From pairs of a number of classes and their rows.
Spread SpreadOfSizes(std::span<const double> sizes);
// Over the pairs of classes of two independent keys.
Spread Crossed(const Spread& one, const Spread& other);
// How many classes occur in so many rows.
double ClassesMet(const Spread& spread, double rows);

}  // namespace varve::coordinator
