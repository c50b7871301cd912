#pragma once

#include "coordinator/copy/load_history.h"
#include "coordinator/services/copy_locations.h"
#include "load/sources/input.h"

// A load's side of its table's record of objects.
namespace varve::coordinator {

// Records all the listed objects.
catalog::pb::ObjectChange RecordOf(const Listing& listing);

// Once the objects with these URLs have been read.
catalog::pb::ObjectChange WithDigests(catalog::pb::ObjectChange change, std::span<const std::string> names,
                                      std::span<const uint64_t> fingerprints);

// Leaves in `listing` the objects that are to be read, and returns what the commit must record. `history` must be older
// than the listing, or an object that has just arrived would pass for a deleted one. Throws 55000 if ONLY_NEW cannot
// tell whether the table has had an object's rows.
catalog::pb::ObjectChange ChooseObjects(Listing& listing, const LoadHistory& history,
                                        const pgtypes::CopyFormat::Objects& wanted, const Cancellation& cancel,
                                        const load::Notify& notify);

}  // namespace varve::coordinator
