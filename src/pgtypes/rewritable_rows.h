#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "pgtypes/values.h"

namespace varve::pgtypes {

// Appends another form of whole DataRow messages to `out`. Several threads may call it at once.
using Rewriter = std::function<void(std::string_view data_rows, std::string& out)>;

// Rows that can apply a rewriter on the threads that encode them.
class Rewritable {
 public:
  // Before the first row: has Encode append what `rewriter` makes of the messages. False if the caller must do that.
  static bool TryRewriteWith(Rows& rows, const Rewriter& rewriter) {
    auto* rewritable = dynamic_cast<Rewritable*>(&rows);
    return rewritable && rewritable->RewriteWith(rewriter);
  }

 protected:
  ~Rewritable() = default;
  virtual bool RewriteWith(const Rewriter& rewriter) = 0;
};

}  // namespace varve::pgtypes
