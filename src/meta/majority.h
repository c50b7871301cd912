#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <ranges>
#include <vector>

namespace varve::meta {

constexpr size_t Majority(size_t replica_count) { return replica_count / 2 + 1; }

// The highest value that a majority has reached, given one element for each replica.
template <std::ranges::sized_range Replicas, typename Projection = std::identity>
auto ReachedByMajority(const Replicas& replicas, Projection value_of = {}) {
  auto values = replicas | std::views::transform(value_of) | std::ranges::to<std::vector>();
  const auto middle = values.begin() + (Majority(values.size()) - 1);
  std::ranges::nth_element(values, middle, std::greater());
  return *middle;
}

}  // namespace varve::meta
