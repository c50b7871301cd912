#pragma once

#include "base/error.h"
#include "catalog/state/catalog.h"
#include "catalog/write.pb.h"
#include "meta/meta.pb.h"
#include "store/object_store.h"

// What may be written while the store is full. The room of its reserve (reserve.h) is all that the log has, and only
// the log can free more. So whatever else can wait stands back, by one of these.
namespace varve::meta {

// The reserve is spent in shares. Each serves its own purpose and those below it, so nothing can use up the room of
// what matters more. The log says which share is in use. The last two are for administrators alone.
enum class Room {
  kEnough,
  kForTheLog,        // Reads by time, and changes to users, policies and warehouses.
  kForExpiry,        // Rounds that free no file.
  kForDrops,         // Those that free nothing yet, and whatever undoes a drop.
  kForEndingAccess,  // Changes to users that add no right.
  kForFreeing,       // What lets files go at once, and the steps that lead there.
};

void SetRoom(pb::Slot& slot, Room room);
Room RoomAfter(const pb::Slot& slot);

Error StoreIsFull();

bool ChangesOnlyUsers(const catalog::pb::Write& write);

bool GoesOnInFullStore(const catalog::pb::Write& write, const catalog::Catalog& catalog, Room room);

// For a process that does not follow the log. The reserve is missing from before the log calls the store full.
bool HasRoomToSpare(store::ObjectStore& store);

}  // namespace varve::meta
