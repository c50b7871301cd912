#pragma once

#include <functional>
#include <span>
#include <string>

#include "pgtypes/values.h"

namespace varve::pgtypes {

struct Cells;

// Appends the first `rows` to `out` in another form than DataRow messages. Several threads may call it at once.
using Rewriter = std::function<void(std::span<Cells> columns, size_t rows, std::string& out)>;

// Rows that can apply a rewriter on the threads that encode them.
class Rewritable {
 public:
  // Before the first row: has Encode append what `rewriter` makes of the cells. False if the caller must do that.
  static bool TryRewriteWith(Rows& rows, const Rewriter& rewriter) {
    auto* rewritable = dynamic_cast<Rewritable*>(&rows);
    return rewritable && rewritable->RewriteWith(rewriter);
  }

 protected:
  ~Rewritable() = default;
  virtual bool RewriteWith(const Rewriter& rewriter) = 0;
};

}  // namespace varve::pgtypes
