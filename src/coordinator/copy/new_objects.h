#pragma once

#include "catalog/snapshot.h"
#include "coordinator/services/copy_locations.h"
#include "load/sources/input.h"

// A load's side of its table's record of objects.
namespace varve::coordinator {

// Records all the listed objects.
catalog::pb::ObjectChange RecordOf(const Listing& listing);

// Leaves in `listing` the objects that are to be read, and returns what the commit must record. `record` is null for
// none. It must be older than the listing, or an object that has just arrived would pass for a deleted one.
// Throws 55000 if it has a gap, and so cannot tell what is new.
catalog::pb::ObjectChange ChooseObjects(Listing& listing, const catalog::ObjectRecord* record,
                                        const pgtypes::CopyFormat::Objects& wanted, const load::Notify& notify);

}  // namespace varve::coordinator
