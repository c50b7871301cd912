#include "catalog/catalog.h"
#include "catalog/records.h"
#include "catalog/state.h"

namespace varve::catalog {
namespace {

pb::CheckpointHead Describe(const State& state) {
  pb::CheckpointHead head;
  head.set_slot(state.slot);
  *head.mutable_settings() = state.settings;
  head.mutable_warehouses()->Add(state.warehouses->begin(), state.warehouses->end());
  head.set_warehouse_revision(state.warehouse_revision);
  state.users->Save(*head.mutable_users());
  state.timeline.Save(*head.mutable_timeline());
  state.leases.Save(*head.mutable_leases());
  state.files.Save(*head.mutable_files());
  state.tables.Describe(*head.mutable_tables());
  for (const auto& row : state.history.items()) *head.add_history() = row;
  for (const auto& request : state.requests.oldest_first().items()) *head.add_requests() = request;
  return head;
}

}  // namespace

std::string Catalog::Save() const {
  RecordWriter writer;
  writer.Write(Describe(*state_));
  state_->tables.SaveSegments(writer);
  return std::move(writer).Finish();
}

Catalog Catalog::Load(std::string_view checkpoint) {
  RecordReader reader(checkpoint);
  pb::CheckpointHead head;
  reader.Read(head);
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
  state.tables = Tables(head.tables(), reader);
  for (auto& row : *head.mutable_history()) state.history.Push(std::move(row));
  for (auto& request : *head.mutable_requests()) state.requests.Remember(std::move(request));
  return catalog;
}

}  // namespace varve::catalog
