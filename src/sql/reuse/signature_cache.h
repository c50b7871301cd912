#pragma once

#include "base/bounded_map.h"
#include "sql/parameters/signature.h"
#include "sql/reuse/table_reads.h"
#include "sql/run/workspace.h"

namespace varve::sql {

// Spares a statement with parameters the binding that finds their types. Thread-safe.
class SignatureCache {
 public:
  explicit SignatureCache(size_t capacity_bytes) : known_(capacity_bytes) {}

  // Like InferSignature.
  Signature Infer(Workspace& workspace, const ParsedQuery& query, std::span<const pgtypes::TypeOid> declared);

 private:
  struct Known {
    TableReads reads;
    Signature signature;
  };

  BoundedMap<std::string, Known> known_;
};

}  // namespace varve::sql
