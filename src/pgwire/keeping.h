#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "pgwire/portal.h"

// All that a connection keeps between statements takes a share of the node's KeptMemory, unless it is small and
// unnamed.
namespace varve::pgwire {

// For what is named. They throw 53200 if there is no room, except for a statement's tree, which is then dropped.
// A connection that keeps few `connection_bytes` may go on when others are refused.
void KeepWithinMemory(Prepared& prepared, std::string text, int64_t tree_bytes, size_t connection_bytes);
void KeepWithinMemory(Portal& portal, size_t connection_bytes);

// These say whether there is room to keep it. A tree without room can be parsed again afterwards.
bool KeepUnnamedTree(Prepared& prepared, std::string text, int64_t tree_bytes);
bool KeepUnnamedText(Prepared& prepared);
bool KeepUnnamed(Portal& portal);

// For an unnamed statement and portal, either null, that have no share but that their client may still want.
// Empty if there is no room.
std::optional<KeptMemory::Share> KeepUnfinished(const Prepared* prepared, const Portal* portal);

}  // namespace varve::pgwire
