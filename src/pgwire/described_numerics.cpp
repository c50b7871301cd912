#include "pgwire/described_numerics.h"

#include <absl/hash/hash.h>

#include "pgtypes/echoed_numeric.h"

namespace varve::pgwire {
namespace {

size_t HashOf(const Prepared& prepared, size_t index) { return absl::HashOf(prepared.statement.value().text, index); }

}  // namespace

void DescribedNumerics::Note(const Prepared& prepared) {
  const std::vector<pgtypes::TypeOid>& told = prepared.promised.value().parameters;
  for (size_t i = 0; prepared.statement && i < told.size() && hashes_.size() < kMostHashes; ++i) {
    const bool is_open = i >= prepared.declared_types.size() || pgtypes::oid::IsOpen(prepared.declared_types[i]);
    if (is_open && told[i] == pgtypes::oid::kNumeric) hashes_.insert(HashOf(prepared, i));
  }
}

void DescribedNumerics::MarkEchoes(const Prepared& prepared, std::span<pgtypes::Parameter> parameters) const {
  for (size_t i = 0; prepared.statement && !hashes_.empty() && i < parameters.size(); ++i) {
    if (!pgtypes::MayBeEchoedNumeric(parameters[i])) continue;
    if (hashes_.size() == kMostHashes || hashes_.contains(HashOf(prepared, i)))
      parameters[i].described = pgtypes::oid::kNumeric;
  }
}

}  // namespace varve::pgwire
