#include "catalog/state/draft_conflicts.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/access/policies.h"
#include "catalog/tables/sort_order.h"

namespace varve::catalog {

void DraftConflicts::RequireSameColumns(const TableChange& change) const {
  if (!change.base || change.base->definition().columns_changed <= writer_saw_) return;
  throw Error(sqlstate::kWriteConflict, "the columns of table \"{}\" were changed meanwhile; nothing was committed",
              change.definition.name.name);
}

void DraftConflicts::RequireSamePolicies(const TableChange& change) const {
  if (!base_.is_commit() || !change.base || change.base->last_change() <= writer_saw_) return;
  const auto seen = base_.Past(change.definition.id, writer_saw_);
  const pb::RowSecurity& now = change.base->definition().options.row_security();
  if (AreSame(seen ? seen->definition().options.row_security() : pb::RowSecurity(), now)) return;
  RefuseChangedPolicies(change.definition);
}

void DraftConflicts::RequireUnneeded(const TableChange& change, const pb::Operation::SetColumns& set) const {
  if (!base_.is_commit() || !change.base || change.base->last_change() <= writer_saw_) return;
  const TableDefinition& table = change.definition;
  const auto is_dropped = [&](ColumnId id) {
    return std::ranges::contains(table.columns, id, &pb::Column::id) &&
           !std::ranges::contains(set.columns(), id, &pb::Column::id);
  };
  for (const pb::Policy& policy : table.options.row_security().policies()) {
    if (std::ranges::any_of(policy.old_rows().columns(), is_dropped) ||
        std::ranges::any_of(policy.new_rows().columns(), is_dropped))
      RefuseChangedPolicies(table);
  }
  for (const pb::Key& key : table.options.keys()) {
    const auto is_opened = [&](const pb::Column& column) {
      return !column.not_null() && std::ranges::contains(key.column_ids(), column.id());
    };
    if (key.kind() != pb::Key::PRIMARY || std::ranges::none_of(set.columns(), is_opened)) continue;
    throw Error(sqlstate::kWriteConflict, "table \"{}\" got a primary key meanwhile; nothing was committed",
                table.name.name);
  }
}

// A replacement has the options that its writer saw in the table that it replaces.
void DraftConflicts::RequireSameOptions(const TableChange& replaced) const {
  if (!base_.is_commit() || !replaced.base || replaced.definition.kind != pb::TABLE) return;
  const auto options_of = [](const Table& table) {
    pb::TableOptions options = table.definition().options;
    options.clear_comments();
    options.clear_keys();
    if (options.order_is_chosen()) CopyOrder({}, options);
    options.clear_derived();
    return options.SerializeAsString();
  };
  const auto seen = base_.Past(replaced.definition.id, writer_saw_);
  if (seen && options_of(*seen) == options_of(*replaced.base)) return;
  throw Error(sqlstate::kWriteConflict, "the options of table \"{}\" were changed meanwhile; nothing was committed",
              replaced.definition.name.name);
}

// The writer gives an undropped table the policies that it saw in its last heir, and the grants are those of now.
void DraftConflicts::RequireSameHeir(const Lineage& lineage) const {
  if (!base_.is_commit()) return;
  const Lineage::Member& heir = lineage.holder;
  const auto now = base_.DefinitionAt(heir.id, std::min(base_.version(), heir.fate.dropped - 1));
  if (!now || !now->options.has_row_security() || heir.fate.dropped <= writer_saw_) return;
  const auto seen = base_.DefinitionAt(heir.id, writer_saw_);
  if (!seen || !AreSame(seen->options.row_security(), now->options.row_security())) RefuseChangedPolicies(*now);
}

void DraftConflicts::RequireSameUsers(const pb::Operation& operation) const {
  if (!base_.is_commit()) return;
  const auto users = base_.users();
  if (users->rights_changed() <= writer_saw_) return;
  const auto is_new = [&](const std::string& name) {
    const pb::User* user = users->Find(name);
    return user && user->created() > writer_saw_;
  };
  const auto lacks_a_role = [&](const pb::Policy& policy) {
    return std::ranges::any_of(RolesOf(policy), [&](uint64_t id) { return users->WasDropped(id); });
  };
  if (is_new(operation.change_user().name()) || is_new(operation.change_grant().user()) ||
      is_new(operation.change_role().role()) || is_new(operation.change_role().user()) ||
      std::ranges::any_of(operation.set_row_security().policies(), lacks_a_role)) {
    throw Error(sqlstate::kWriteConflict,
                "a user or role that this write names was dropped or created meanwhile; nothing was committed");
  }
}

}  // namespace varve::catalog
