#pragma once

#include <memory>

#include "columns/column.h"

namespace varve::exec::kernels {

// Its items start unset, so that the threads that fill it touch its pages. It has a column's slack.
template <typename T>
std::shared_ptr<T[]> NewLargeArray(size_t count) {
  return {static_cast<T*>(operator new(count * sizeof(T) + columns::kSlackBytes)),
          [](void* items) { operator delete(items); }};
}

}  // namespace varve::exec::kernels
