#include "catalog/blobs.h"

#include <algorithm>
#include <cstdlib>

#include "base/error.h"

namespace varve::catalog {

// From malloc, which gives the exact size. The allocator behind `new` is made for speed, and rounds sizes like these up
// by as much as a quarter.
Blob MakeBlob(std::string_view bytes) {
  char* copy = static_cast<char*>(std::malloc(std::max<size_t>(bytes.size(), 1)));
  VARVE_CHECK(copy != nullptr);
  std::ranges::copy(bytes, copy);
  return {new std::string_view(copy, bytes.size()), [copy](const std::string_view* view) {
            std::free(copy);
            delete view;
          }};
}

}  // namespace varve::catalog
