#pragma once

#include "base/error.h"
#include "catalog/state/catalog.h"
#include "catalog/write.pb.h"
#include "meta/meta.pb.h"
#include "store/object_store.h"

// What may be written while the store is full. The room of its reserve (reserve.h) is all that the log has, and only
// the log can free more. So whatever else can wait stands back, by one of these.
namespace varve::meta {

enum class Room {
  kEnough,
  kForTheLog,   // The reserve's large object is released.
  kScarce,      // Its room is used up too.
  kForFreeing,  // And so is that of half the small ones.
};

Room RoomAfter(const pb::Slot& slot);

Error StoreIsFull();

// Whether files may become garbage by this write, at once or when their retention ends.
bool MayFreeRoom(const catalog::pb::Write& write);

// Of a write without new files. Besides freeing room, people must stay able to undo a drop, to end others' access, and
// to read. Those give way as the room runs out.
bool GoesOnInFullStore(const catalog::pb::Write& write, const catalog::Catalog& catalog, Room room);

// For a process that does not follow the log. The reserve is missing from before the log calls the store full.
bool HasRoomToSpare(store::ObjectStore& store);

}  // namespace varve::meta
