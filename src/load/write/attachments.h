#pragma once

#include <string>
#include <string_view>

#include "catalog/snapshot.h"
#include "store/object_store.h"

// An attachment is an object among the table files that holds any bytes, and is only ever read whole.
namespace varve::load {

// Returns what names and checks it.
catalog::pb::DataFile PutAttachment(store::ObjectStore& store, catalog::FileId id, std::string_view bytes);
// Throws XX001 if it is damaged.
std::string GetAttachment(store::ObjectStore& store, const catalog::pb::DataFile& attachment);

}  // namespace varve::load
