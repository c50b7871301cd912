#include "sql/reuse/signature_cache.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include "sql/reuse/reuse_key.h"

namespace varve::sql {
namespace {

constexpr size_t kBytesPerColumn = 128;

}  // namespace

Signature SignatureCache::Infer(Workspace& workspace, const ParsedQuery& query,
                                std::span<const pgtypes::TypeOid> declared) {
  StatementState& state = workspace.state();
  StatementContext& context = state.context;
  // Other statements are put together from more than their text.
  if (!query.is_select() || !query.pivots.empty()) {
    return InferSignature(workspace.connection(), query, declared);
  }
  const ReuseKey key(state, fmt::format("{} {}", declared, query.plain_text()));
  if (const auto known = known_.Find(key.digest()); known && known->reads.HoldAt(*context.snapshot))
    return known->signature;

  const auto recording =
      std::make_shared<RecordingSnapshot>(context.snapshot, context.as_of.has_value(), state.stability.shows_bounds);
  const absl::Cleanup restore = [&, own = std::exchange(context.snapshot, recording)] { context.snapshot = own; };
  Signature signature = InferSignature(workspace.connection(), query, declared);
  if (const std::optional<TableReads>& reads = recording->reads(); reads && key.CoversAllInputs()) {
    size_t bytes = reads->bytes() + kBytesPerColumn * (1 + signature.parameters.size());
    for (const std::string& name : signature.names) bytes += kBytesPerColumn + name.size();
    known_.Insert(key.digest(), std::make_shared<Known>(*reads, signature), bytes);
  }
  return signature;
}

}  // namespace varve::sql
