#include "meta/room/full_store.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/access/rights.h"
#include "catalog/limits.h"
#include "catalog/names.h"
#include "catalog/snapshot.h"
#include "catalog/state/state.h"
#include "meta/format.h"
#include "store/outage.h"

namespace varve::meta {
namespace {

using catalog::pb::Operation;

constexpr uint32_t kFirstShare = std::to_underlying(Room::kForTheLog);
// A slot that does not fit holds up all later ones.
constexpr size_t kLargestLateWrite = size_t{512} << 10;

bool Frees(const Operation& operation) {
  const bool removes_files = !operation.rewrite().removed_ids().empty() || !operation.rewrite().removed().empty();
  return operation.has_drop_table() || operation.has_truncate() || removes_files ||
         operation.set_options().retention() || operation.has_drop_tag();
}

// A job may repeat such a statement for ever.
bool IsIdle(const Operation& operation, const catalog::Catalog& catalog) {
  if (!operation.has_truncate()) return operation.has_rewrite() && !Frees(operation);
  const catalog::TableHistory* history = catalog.state().tables.Find(operation.table().id());
  const auto table = history ? history->At(catalog.version()) : nullptr;
  return table && table->row_count() == 0;
}

bool DropsDerived(const Operation& operation) {
  return operation.has_set_derived() && !operation.set_derived().has_definition();
}

// Any table can be freed by these steps alone: bring it back if it is dropped, end its retention, and drop it.
bool LeadsToRoom(const Operation& operation, const catalog::Catalog& catalog) {
  if (operation.clone().undrop() || operation.set_options().retention() || DropsDerived(operation) ||
      operation.has_drop_tag())
    return true;
  const catalog::TableHistory* history = catalog.state().tables.Find(operation.table().id());
  const auto table = history ? history->At(catalog.version()) : nullptr;
  return Frees(operation) && table && table->row_count() > 0 &&
         history->Retention(Duration(catalog.settings().default_retention_us())) == 0s;
}

// A dropped table's schema may be gone, or its name taken.
bool FreesOrUndoes(const Operation& operation) {
  return Frees(operation) || DropsDerived(operation) || operation.clone().undrop() || operation.has_restore() ||
         operation.has_rename() || operation.create_table().kind() == catalog::pb::SCHEMA;
}

bool IsOfUsers(const Operation& operation) {
  return operation.has_change_user() || operation.has_change_grant() || operation.has_change_role();
}

bool GoesOn(const Operation& operation) {
  // That counts the time until a lost coordinator's temporary tables go.
  const bool notes_absence = operation.has_set_comment() && operation.table().name().empty() &&
                             catalog::IsTemporary(operation.table().schema());
  const bool is_of_warehouse =
      operation.has_create_warehouse() || operation.has_alter_warehouse() || operation.has_drop_warehouse();
  return FreesOrUndoes(operation) || notes_absence || IsOfUsers(operation) || operation.has_set_row_security() ||
         is_of_warehouse;
}

std::shared_ptr<const catalog::Users> UsersAfter(const catalog::pb::Write& write, catalog::Catalog copy) {
  catalog::pb::Batch batch;
  catalog::pb::Command& command = *batch.add_commands();
  command.mutable_open_lease();
  command.set_lease(copy.Apply(copy.slot() + 1, batch).front().lease());
  command.mutable_commit()->set_sequence(1);
  *command.mutable_commit()->mutable_write() = write;
  command.mutable_commit()->mutable_write()->set_rules(catalog::kRules);
  copy.Apply(copy.slot() + 1, batch);
  return copy.users();
}

size_t CountRights(const catalog::Users& users) {
  size_t count = 0;
  for (const catalog::pb::User* user : users.Unordered()) count += 1 + user->grants_size() + user->roles_size();
  return count;
}

// A job that keeps granting and revoking soon has nothing left that passes.
bool MayEndAccess(const catalog::pb::Write& write, const catalog::Catalog& catalog) {
  if (!ChangesOnlyUsers(write)) return false;
  const auto after = UsersAfter(write, catalog);
  const auto has_changed = [&](const catalog::pb::User* user) {
    const catalog::pb::User* later = after->Find(user->name());
    return !later || later->SerializeAsString() != user->SerializeAsString();
  };
  return CountRights(*after) <= CountRights(*catalog.users()) &&
         std::ranges::any_of(catalog.users()->Unordered(), has_changed);
}

bool DropsDerivedFiles(const catalog::pb::Write& write) {
  return !write.derived().release().empty() || !write.derived().drop_parts().empty();
}

}  // namespace

void SetRoom(pb::Slot& slot, Room room) {
  slot.set_store_is_full(room != Room::kEnough);
  if (slot.store_is_full()) slot.set_used_shares(std::to_underlying(room) - kFirstShare);
}

Room RoomAfter(const pb::Slot& slot) {
  if (!slot.store_is_full()) return Room::kEnough;
  return std::min(static_cast<Room>(kFirstShare + slot.used_shares()), Room::kForFreeing);
}

Error StoreIsFull() { return store::Full("; add room, or set tables' retention to 0 and then drop them"); }

bool ChangesOnlyUsers(const catalog::pb::Write& write) {
  return !write.operations().empty() && std::ranges::all_of(write.operations(), IsOfUsers);
}

// Every operation must, since a replacement is a drop too. But those that change nothing may come along.
bool GoesOnInFullStore(const catalog::pb::Write& write, const catalog::Catalog& catalog, Room room) {
  // Otherwise any user's job could spend the room that it takes to stop her, or to free the store.
  if (room > Room::kForDrops && !catalog::Rights(catalog.users(), {write.user_name(), write.user_id()}).is_admin())
    return false;
  // A write with files began before the store was full, and needs room only for its slot.
  if (!catalog::NewFileIds(write).empty()) return room <= Room::kForTheLog && write.ByteSizeLong() <= kLargestLateWrite;
  if (write.operations().empty()) return DropsDerivedFiles(write) || write.has_expiry();
  auto changes = write.operations() | std::views::filter([&](const Operation& one) { return !IsIdle(one, catalog); });
  if (changes.empty()) return false;
  if (room <= Room::kForTheLog) return std::ranges::all_of(changes, GoesOn);
  if (!std::ranges::all_of(changes, FreesOrUndoes))
    return room <= Room::kForEndingAccess && MayEndAccess(write, catalog);
  return room <= Room::kForDrops ||
         std::ranges::any_of(changes, [&](const Operation& one) { return LeadsToRoom(one, catalog); });
}

bool HasRoomToSpare(store::ObjectStore& store) {
  return std::ranges::contains(store.List(kReserveKey, "", 1), kReserveKey, &store::ObjectInfo::key);
}

}  // namespace varve::meta
