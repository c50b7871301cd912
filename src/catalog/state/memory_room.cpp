#include "catalog/state/memory_room.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/limits.h"
#include "catalog/state/state.h"

namespace varve::catalog {
namespace {

// Dropping a table and setting its retention make room, so they do not count.
bool KeepsMoreDefinitions(const pb::Write& write) {
  return std::ranges::any_of(write.operations(), [](const pb::Operation& one) {
    return one.has_create_table() || one.has_clone() || one.has_set_columns() || one.has_rename() ||
           one.has_restore() || one.has_set_comment() || one.has_set_key() || one.has_set_derived() ||
           (one.has_set_options() && !one.set_options().retention());
  });
}

void RequireRoomForDefinitions(const Catalog& catalog, uint64_t memory_bytes) {
  const uint64_t most = memory_bytes / 2;
  if (most >= kMaxDefinitionBytes || catalog.state().tables.definition_bytes() <= most) return;
  throw Error(sqlstate::kLimitExceeded,
              "the definitions of tables and views may take {} MB, half of --coordinator-memory, with those of all "
              "retained versions; raise that, or drop a table that was often altered, or set its retention to '0s'",
              most >> 20);
}

// For those of loaded objects, and likewise for those of requests.
uint64_t RoomForRecords(uint64_t memory_bytes) {
  constexpr uint64_t kBytesOfIdleNode = 128 << 20;
  constexpr uint64_t kSmallestNode = 192 << 20;
  // Objects' records are copied when they are merged, and a request's ID is in the history too.
  constexpr uint64_t kCopies = 3;
  return (std::max(memory_bytes, kSmallestNode) - kBytesOfIdleNode) / kCopies;
}

int64_t CountNewObjects(const pb::Write& write) {
  int64_t count = 0;
  for (const pb::Operation& one : write.operations()) {
    count += one.append().objects().taken_size() / 3 - one.append().objects().forgotten_size() / 2;
  }
  return count;
}

void RequireRoomForObjects(const Catalog& catalog, int64_t count, uint64_t memory_bytes) {
  const uint64_t most = RoomForRecords(memory_bytes) / sizeof(ObjectRecord::Entry);
  if (most >= ObjectRecords::kMostEntries || catalog.state().object_records.Counted().present() + count <= most) return;
  throw Error(sqlstate::kLimitExceeded,
              "--coordinator-memory has room to remember {} loaded objects, and these would be more; nothing was "
              "loaded. Raise that, or delete old objects and COPY their pattern with FORGET_DELETED, or drop a table",
              most);
}

void RequireRoomForRequest(const Catalog& catalog, const std::string& id, uint64_t memory_bytes) {
  const Requests& requests = catalog.state().requests;
  if (requests.bytes() <= RoomForRecords(memory_bytes) || requests.Find(id)) return;
  throw Error(sqlstate::kLimitExceeded,
              "--coordinator-memory has room for {} MB of a week's request IDs; raise that, or write without one",
              RoomForRecords(memory_bytes) >> 20);
}

}  // namespace

void RequireRoomFor(const pb::Write& write, const Catalog& catalog, uint64_t memory_bytes) {
  if (KeepsMoreDefinitions(write)) RequireRoomForDefinitions(catalog, memory_bytes);
  if (const int64_t count = CountNewObjects(write); count > 0) RequireRoomForObjects(catalog, count, memory_bytes);
  if (!write.request_id().empty()) RequireRoomForRequest(catalog, write.request_id(), memory_bytes);
}

}  // namespace varve::catalog
