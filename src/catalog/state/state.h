#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "catalog/access/users.h"
#include "catalog/derived/derived_files.h"
#include "catalog/files/file_fates.h"
#include "catalog/files/lapsed_objects.h"
#include "catalog/files/loaded_files.h"
#include "catalog/files/object_record.h"
#include "catalog/replay/earlier_tables.h"
#include "catalog/replay/expired_room.h"
#include "catalog/state/batches.h"
#include "catalog/state/later_milestones.h"
#include "catalog/state/requests.h"
#include "catalog/tables/clone_origins.h"
#include "catalog/tables/leases.h"
#include "catalog/tables/old_view_sources.h"
#include "catalog/tables/tables.h"
#include "catalog/tables/tags.h"
#include "catalog/tables/timeline.h"

namespace varve::catalog {

// The inside of a Catalog.
struct State {
  Slot slot = 0;
  pb::Settings settings;
  std::shared_ptr<const std::vector<pb::Warehouse>> warehouses = std::make_shared<std::vector<pb::Warehouse>>();
  uint64_t warehouse_revision = 0;
  std::shared_ptr<const Users> users = std::make_shared<Users>();
  Timeline timeline;
  Leases leases;
  FileFates files;
  Tables tables;
  std::shared_ptr<const Tags> tags = std::make_shared<Tags>();
  bool has_agreed_families = false;  // A lease of rules 7 or later has been opened.
  ExpiredRoom expired_room;
  std::shared_ptr<const DerivedFiles> derived = std::make_shared<DerivedFiles>();
  bool has_more_garbage = false;  // The last step of collection stopped at its bound.
  PackedQueue<pb::HistoryRecord> history;
  Requests requests;
  LaterMilestones later_milestones;
  Batches batches;
  LoadedFiles loaded_files;
  ObjectRecords object_records;
  std::shared_ptr<const LapsedObjects> lapsed_objects = std::make_shared<LapsedObjects>();
  CloneOrigins clone_origins;
  std::shared_ptr<const EarlierTables> earlier_tables = std::make_shared<EarlierTables>();
  bool has_old_earlier_tables = false;                     // Those that left their names under 0.3.0 have been added.
  std::shared_ptr<const OldViewSources> old_view_sources;  // Null until this release opens its first lease.

  void SetWarehouses(std::vector<pb::Warehouse> changed) {
    warehouses = std::make_shared<std::vector<pb::Warehouse>>(std::move(changed));
    ++warehouse_revision;
  }
};

}  // namespace varve::catalog
