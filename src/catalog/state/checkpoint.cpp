#include "catalog/replay/first_families.h"
#include "catalog/state/catalog.h"
#include "catalog/state/earlier_releases.h"
#include "catalog/state/state.h"
#include "catalog/stored_messages.h"

namespace varve::catalog {
namespace {

pb::CheckpointHead Describe(const State& state, BlobNumbers& blobs) {
  pb::CheckpointHead head;
  head.set_slot(state.slot);
  *head.mutable_settings() = state.settings;
  head.mutable_warehouses()->Add(state.warehouses->begin(), state.warehouses->end());
  head.set_warehouse_revision(state.warehouse_revision);
  state.users->Save(*head.mutable_users());
  state.timeline.Save(*head.mutable_timeline());
  state.leases.Save(*head.mutable_leases());
  state.files.Save(*head.mutable_files());
  state.tables.Save(*head.mutable_tables(), blobs);
  head.set_has_agreed_families(state.has_agreed_families);
  head.set_has_more_garbage(state.has_more_garbage);
  state.history.Save(*head.mutable_history(), blobs);
  state.requests.Save(*head.mutable_requests(), blobs);
  state.later_milestones.Save(head, blobs);
  state.batches.Save(head, blobs);
  state.loaded_files.Save(*head.mutable_loaded_files(), blobs);
  state.object_records.Save(head, blobs);
  state.lapsed_objects->Save(*head.mutable_lapsed_objects(), blobs);
  state.clone_origins.Save(head);
  if (!state.tags->empty()) state.tags->Save(*head.mutable_tags());
  state.earlier_tables->Save(head, blobs);
  head.set_has_old_earlier_tables(state.has_old_earlier_tables);
  if (state.old_view_sources) state.old_view_sources->Save(*head.mutable_old_view_sources());
  if (state.derived->revision() > 0) state.derived->Save(*head.mutable_derived());
  return head;
}

}  // namespace

Blobs Catalog::Save() const {
  BlobNumbers blobs;
  blobs.Of(MakeBlob(Serialized(Describe(*state_, blobs))));
  return std::move(blobs).Finish();
}

Catalog Catalog::Load(const Blobs& blobs) {
  pb::CheckpointHead head;
  if (blobs.empty() || !head.ParseFromString(*blobs.back())) {
    throw Error(sqlstate::kCorrupt, "the catalog checkpoint is damaged");
  }
  RequireKnownFields(head);
  Catalog catalog;
  State& state = *catalog.state_;
  state.slot = head.slot();
  state.settings = head.settings();
  state.SetWarehouses({head.warehouses().begin(), head.warehouses().end()});
  state.warehouse_revision = head.warehouse_revision();
  state.users = std::make_shared<Users>(head.users());
  state.timeline = Timeline(head.timeline());
  state.leases = Leases(head.leases());
  state.files = FileFates(head.files());
  state.has_more_garbage = head.has_more_garbage();
  state.history = {head.history(), blobs};
  InferEpochs(*head.mutable_tables(), state.history);
  state.tables =
      Tables(head.tables(), blobs, head.tables().has_successions() ? EarlierCommits() : EarlierCommitsOf(state));
  if (!head.tables().has_successions()) state.tables.set_reused_names(FirstReusedNames(state.tables));
  if (!head.tables().has_families()) state.tables.set_families(FirstFamilies(state.tables, state.timeline.version()));
  state.has_agreed_families = head.has_agreed_families();
  DateGrants(state);
  state.requests = Requests(head.requests(), blobs);
  state.later_milestones = LaterMilestones(head, blobs);
  state.batches = Batches(head.batches(), blobs);
  state.loaded_files = LoadedFiles(head.loaded_files(), blobs);
  state.object_records = ObjectRecords(head, blobs);
  state.lapsed_objects = std::make_shared<LapsedObjects>(head.lapsed_objects(), blobs);
  state.clone_origins = CloneOrigins(head);
  state.tags = std::make_shared<Tags>(head.tags());
  state.earlier_tables = std::make_shared<EarlierTables>(head, blobs);
  state.has_old_earlier_tables = head.has_old_earlier_tables();
  if (head.has_old_view_sources()) state.old_view_sources = std::make_shared<OldViewSources>(head.old_view_sources());
  state.derived = std::make_shared<DerivedFiles>(head.derived());
  return catalog;
}

}  // namespace varve::catalog
