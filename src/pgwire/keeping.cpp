#include "pgwire/keeping.h"

namespace varve::pgwire {
namespace {

constexpr int64_t kBytesPerEntry = 512;
constexpr size_t kLittle = 256 << 10;
constexpr int64_t kSmallUnnamed = 32 << 10;
constexpr int64_t kPartsForUnfinished = 4;
// An estimate, since the measure misses a tree that the parser had remembered.
constexpr int64_t kTreeOverText = 40;

constinit KeptMemory kept_named;
constinit KeptMemory kept_trees;
constinit KeptMemory kept_unnamed;
constinit KeptMemory kept_unnamed_texts;  // Apart, since only these cannot be made again.
constinit KeptMemory kept_unfinished;

KeptMemory::Share TakeForNamed(int64_t bytes, size_t connection_bytes, std::string_view things) {
  bytes += kBytesPerEntry;
  KeptMemory::Share share = kept_named.Take(bytes, connection_bytes + bytes <= kLittle ? 3 : 2);
  if (!share) throw Error(sqlstate::kOutOfMemory, "this coordinator keeps too many {}; close some", things);
  return share;
}

bool TakeForUnnamed(KeptMemory& memory, int64_t bytes, KeptMemory::Share& share) {
  if (!share && bytes > kSmallUnnamed) share = memory.Take(bytes);
  return share || bytes <= kSmallUnnamed;
}

int64_t BytesHeldBy(const Portal& portal) {
  const Prepared& prepared = *portal.prepared;
  const int64_t tree =
      prepared.tree_share || !prepared.statement ? 0 : kTreeOverText * std::ssize(prepared.statement->text);
  return static_cast<int64_t>(portal.bytes()) + tree;
}

int64_t BytesWithoutShare(const Prepared& prepared) {
  if (prepared.tree_share) return 0;
  const size_t text = prepared.text_share ? 0 : prepared.bytes();
  return static_cast<int64_t>(text) + (prepared.statement ? std::max<int64_t>(prepared.tree_bytes, 0) : 0);
}

}  // namespace

void KeepWithinMemory(Prepared& prepared, std::string text, int64_t tree_bytes, size_t connection_bytes) {
  prepared.text_share = TakeForNamed(std::ssize(text), connection_bytes, "prepared statements");
  prepared.tree_share = kept_trees.Take(std::max(tree_bytes, kTreeOverText * std::ssize(text)));
  if (prepared.tree_share || !prepared.statement) return;
  prepared.text = std::move(text);
  prepared.statement.reset();
}

void KeepWithinMemory(Portal& portal, size_t connection_bytes) {
  constexpr std::string_view kThings = "cursors and portals";
  portal.share = TakeForNamed(static_cast<int64_t>(portal.bytes()), connection_bytes, kThings);
  // One portal's tree is no more than any running statement has. Further ones count as measured, and each tree once.
  Prepared& prepared = *portal.prepared;
  if (connection_bytes == 0 || prepared.tree_share || prepared.tree_bytes <= 0) return;
  portal.tree_share = prepared.portals_tree_share.lock();
  if (!portal.tree_share) portal.tree_share = TakeForNamed(prepared.tree_bytes, connection_bytes, kThings);
  prepared.portals_tree_share = portal.tree_share;
}

bool KeepUnnamedTree(Prepared& prepared, std::string text, int64_t tree_bytes) {
  const int64_t bytes = std::max(tree_bytes, kTreeOverText * std::ssize(text));
  if (!prepared.statement || TakeForUnnamed(kept_unnamed, bytes, prepared.tree_share)) return true;
  prepared.text = std::move(text);
  return false;
}

bool KeepUnnamedText(Prepared& prepared) {
  return !prepared.text || TakeForUnnamed(kept_unnamed_texts, std::ssize(*prepared.text), prepared.text_share);
}

bool KeepUnnamed(Portal& portal) { return TakeForUnnamed(kept_unnamed, BytesHeldBy(portal), portal.share); }

std::optional<KeptMemory::Share> KeepUnfinished(const Prepared* prepared, const Portal* portal) {
  int64_t bytes = prepared ? BytesWithoutShare(*prepared) : 0;
  if (portal && !portal->share) {
    bytes += static_cast<int64_t>(portal->bytes() - portal->prepared->bytes());
    if (portal->prepared.get() != prepared) bytes += BytesWithoutShare(*portal->prepared);
  }
  if (bytes <= kSmallUnnamed) return KeptMemory::Share();
  const int64_t parts = std::cmp_less_equal(bytes, kLittle) ? kPartsForUnfinished + 1 : kPartsForUnfinished;
  // One alone always has room, since it is no more than any running statement has.
  KeptMemory::Share share = kept_unfinished.Take(std::min(bytes, KeptMemory::BytesOf(parts)), parts);
  return share ? std::optional(std::move(share)) : std::nullopt;
}

}  // namespace varve::pgwire
