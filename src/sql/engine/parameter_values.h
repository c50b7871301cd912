#pragma once

#include <optional>
#include <span>

#include "sql/dialect/typed_text.h"
#include "sql/parameters/signature.h"
#include "sql/reuse/signature_cache.h"

namespace varve::sql {

struct ReadValues {
  // If there is none, no client was promised one, and binding with the values will tell whether the query is wrong.
  std::optional<Signature> signature;
  ParameterValues values;
  dialect::TextParameters texts;
};

// Settles each parameter's type: the declared one, or that of its use. Never rounds a value.
ReadValues ReadParameters(SignatureCache& signatures, Workspace& workspace, const ParsedQuery& query,
                          std::span<const pgtypes::Parameter> parameters);

// The types that a client is told. `declared` may be shorter than the query's parameters.
std::vector<pgtypes::TypeOid> DescribeParameters(const Signature& signature,
                                                 std::span<const pgtypes::TypeOid> declared);

}  // namespace varve::sql
