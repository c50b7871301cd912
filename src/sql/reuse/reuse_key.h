#pragma once

#include <span>
#include <string>
#include <string_view>

#include "pgtypes/values.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {

// The name under which a statement's result, plan or signature is kept. It holds the text, the parameters, every
// setting that the statement can see, and the facts about its client that it has read so far. What the statement
// learns from its snapshot is not in it: TableReads records that.
class ReuseKey {
 public:
  // `statement` must outlive it.
  ReuseKey(const StatementState& statement, std::string_view text, std::span<const pgtypes::Parameter> parameters = {});

  const std::string& digest() const { return digest_; }
  // Whether the statement has gone by nothing but this key and its snapshot. Callers must ask once their work is done,
  // and keep nothing otherwise.
  bool CoversAllInputs() const {
    return statement_->stability.stable && statement_->context.client.read_so_far().size() == client_facts_;
  }

 private:
  const StatementState* statement_;
  size_t client_facts_;
  std::string digest_;
};

}  // namespace varve::sql
