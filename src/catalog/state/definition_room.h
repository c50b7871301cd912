#pragma once

#include "catalog/state/catalog.h"
#include "catalog/write.pb.h"

// The log bounds the definitions that are kept, but knows nothing of the nodes' memory. So a small coordinator holds to
// a lower bound of its own, before it logs a write.
namespace varve::catalog {

// Dropping a table and setting its retention make room, so they do not count.
bool KeepsMoreDefinitions(const pb::Write& write);

// Throws 54000 if they take half of that memory already.
void RequireRoomForDefinitions(const Catalog& catalog, uint64_t memory_bytes);

}  // namespace varve::catalog
