#pragma once

#include "catalog/state/catalog.h"
#include "catalog/write.pb.h"

// The log bounds what the catalog keeps, but knows nothing of the nodes' memory. So a small coordinator holds to lower
// bounds of its own, before it logs a write.
namespace varve::catalog {

// Throws 54000 if the write adds a definition, loaded objects or a request for which that memory has no room.
void RequireRoomFor(const pb::Write& write, const Catalog& catalog, uint64_t memory_bytes);

}  // namespace varve::catalog
