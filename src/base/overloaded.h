#pragma once

namespace varve {

// A visitor for std::visit, made of lambdas.
template <typename... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};

}  // namespace varve
