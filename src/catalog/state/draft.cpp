#include "catalog/state/draft.h"

#include <algorithm>

#include "base/error.h"
#include "base/text.h"
#include "catalog/access/access_draft.h"
#include "catalog/access/policies.h"
#include "catalog/limits.h"
#include "catalog/names.h"
#include "catalog/state/draft_conflicts.h"
#include "catalog/state/draft_tables.h"
#include "catalog/state/expiry.h"
#include "catalog/state/object_draft.h"
#include "catalog/state/tie_draft.h"
#include "catalog/tables/column_origins.h"
#include "catalog/tables/column_trail.h"
#include "catalog/tables/definition.h"
#include "catalog/tables/lineage.h"
#include "catalog/tables/warehouses.h"

namespace varve::catalog {
namespace {

void AddLabel(std::vector<std::string>& labels, const std::string& label) {
  if (!std::ranges::contains(labels, label)) labels.push_back(label);
}

void AddStatement(std::string& statements, const std::string& statement) {
  if (statement.empty() || statements.size() > kMaxHistoryStatementBytes) return;
  statements.append(statements.empty() ? "" : "; ").append(statement);
}

}  // namespace

class Drafter {
 public:
  Drafter(const DraftBase& base, const pb::Write& write)
      : base_(base),
        writer_(write.user_name()),
        writer_saw_(write.base_version()),
        version_(base.version() + 1),
        rules_(base.is_commit() ? write.rules() : kRules),
        lineages_([&base](TableId id) { return base.FateOf(id); }),
        draft_{.warehouses = base.Warehouses()},
        access_(base.users(), write, version_, rules_) {}

  void Add(const pb::Operation& operation) {
    ties_.BeforeOperation(operation);
    access_.Authorize(operation);
    if (rules_ > 3) conflicts_.RequireSameUsers(operation);
    if (operation.has_change_user()) {
      if (rules_ > 3 && operation.change_user().verb() == pb::UserChange::DROP) {
        RequireUnnamed(operation.change_user());
        RevokeOnNewTables(operation.change_user().name());
      }
      access_.ChangeUser(operation.change_user());
    } else if (operation.has_change_role()) {
      access_.ChangeRole(operation.change_role());
    } else if (operation.has_change_grant()) {
      Grant(operation.change_grant(), operation.table());
    } else if (ChangeWarehouses(draft_.warehouses, operation)) {
      draft_.changes_warehouses = true;
      if (operation.has_drop_warehouse()) access_.OnDropped(OnWarehouse(operation.drop_warehouse().name()));
    } else if (operation.has_create_tag()) {
      pb::Tag tag = operation.create_tag().tag();
      tag.set_user_name(writer_);
      TagsToChange().Create(std::move(tag));
    } else if (operation.has_drop_tag()) {
      TagsToChange().Drop(operation.drop_tag());
    } else {
      TableChange& change = Apply(operation);
      AddStatement(change.statements, operation.statement());
      return AddLabel(change.labels, operation.label());
    }
    AddStatement(draft_.statements, operation.statement());
    AddLabel(draft_.labels, operation.label());
  }

  void UntieLastDropped() { ties_.UntieLastDropped(); }

  Draft Finish() && {
    objects_.Finish(draft_);
    for (TableChange& change : tables_.changes()) {
      if (change.base && !HaveSameSources(change.definition, change.base->definition())) {
        change.redefined = true;
        if (change.labels.empty())
          change.labels.emplace_back(IsTied(change.definition) ? "ALTER VIEW" : "ALTER POLICY");
      }
      const bool leaves_no_trace = change.labels.empty() || (change.dropped && !change.base);
      if (leaves_no_trace && change.succeeds != 0) draft_.passing_heirs.push_back(change);
      if (!leaves_no_trace) draft_.tables.push_back(std::move(change));
    }
    draft_.users = std::move(access_).Finish();
    return std::move(draft_);
  }

 private:
  Tags& TagsToChange() { return draft_.tags ? *draft_.tags : draft_.tags.emplace(*base_.tags()); }

  TableChange& Apply(const pb::Operation& operation) {
    const TableName name = NameOf(operation.table());
    if (operation.has_create_table() || operation.has_clone()) {
      TableChange& created = operation.has_clone() ? Clone(name, operation.clone(), operation.keeps_grants())
                                                   : Create(NewDefinition(name, operation.create_table()));
      const bool inherits = rules_ > 3 || !operation.has_clone() || IsTemporary(operation.clone().source().schema());
      if (rules_ > 0 && operation.keeps_grants() && inherits && last_dropped_)
        conflicts_.RequireSameOptions(*last_dropped_);
      if (operation.keeps_grants() && last_dropped_) conflicts_.RequireSamePolicies(*last_dropped_);
      if (Replaces(operation, name)) Continue(*last_dropped_, created.definition);
      access_.OnCreated(created, operation.keeps_grants() ? last_dropped_ : nullptr);
      objects_.OnCreated(created, operation);
      if (operation.keeps_grants() && last_dropped_ && !operation.has_clone())
        objects_.OnReplaced(created, *last_dropped_);
      if (operation.keeps_grants() && last_dropped_)
        ties_.OnLastDroppedReplaced(last_dropped_->definition, created.definition);
      return created;
    }
    TableChange& change = tables_.Existing(operation.table());
    if (!IsPastTemporary(change.definition)) access_.Authorize(operation, change.definition);
    const bool names_columns = operation.set_comment().column_id() != 0 || operation.set_options().cluster_by() ||
                               operation.has_set_key() || operation.has_set_derived() ||
                               operation.has_set_row_security();
    if (rules_ > 0 && names_columns) conflicts_.RequireSameColumns(change);
    if (operation.has_drop_table()) {
      Drop(change);
    } else if (operation.has_set_comment()) {
      SetComment(change, operation.set_comment());
    } else if (operation.has_rename()) {
      Rename(change, NameOf(operation.rename().schema(), operation.rename().name()));
    } else {
      RequireKind(change.definition, pb::TABLE);
      ChangeTable(change, operation);
    }
    return change;
  }

  // Release 0.1.0 logged a replacement as a plain drop and creation.
  bool Replaces(const pb::Operation& creation, const TableName& name) const {
    if (!last_dropped_ || creation.clone().undrop()) return false;
    return creation.keeps_grants() || (rules_ == 0 && KeyOf(last_dropped_->definition.name) == KeyOf(name));
  }

  void Continue(const TableChange& replaced, TableDefinition& heir) const {
    RequireColumnsOfPolicies(replaced);
    heir.inherited = Inherit(replaced.definition, Namesakes(replaced.definition, heir), version_);
  }

  // The writer has moved the policies to other column IDs by the columns that it saw.
  void RequireColumnsOfPolicies(const TableChange& change) const {
    if (rules_ > 3 && change.definition.options.has_row_security()) conflicts_.RequireSameColumns(change);
  }

  void RequireUnnamed(const pb::UserChange& drop) {
    const pb::User* role = access_.current().Find(drop.name());
    if (!role || role->id() == 0) return;
    if (!std::exchange(has_found_policies_, true)) {
      for (const TableName& name : base_.TablesWithPolicies()) tables_.Find(name);
    }
    for (const TableChange& table : tables_.changes()) {
      for (const pb::Policy& policy : table.definition.options.row_security().policies()) {
        if (!table.dropped && RolesOf(policy).contains(role->id()))
          RefuseToDropRole(role->name(), policy, table.definition);
      }
    }
  }

  // Their grants go by name until the commit, so a new namesake would get them.
  void RevokeOnNewTables(const std::string& user) {
    for (TableChange& table : tables_.changes())
      std::erase_if(table.grants, [&](const auto& entry) { return entry.first.first == user; });
  }

  // Only the repeat of the request that dropped it finds one, and its grants may have gone to its replacement.
  bool IsPastTemporary(const TableDefinition& table) const {
    if (base_.is_commit() || table.id == 0 || !IsTemporary(table.name.schema)) return false;
    const std::optional<Fate> fate = base_.FateOf(table.id);
    return fate && fate->dropped != kNever;
  }

  void Grant(const pb::GrantChange& change, const pb::TableRef& table) {
    const pb::Grant& object = change.grant();
    if (object.scope() == pb::Grant::TABLE || object.scope() == pb::Grant::COLUMN) {
      if (change.revoke() && table.name().empty())
        return rules_ > 7 && object.table_id() == 0 ? RevokeOnAllTables(change) : RevokeOnDropped(change);
      TableChange& granted = tables_.Existing(table);
      access_.rights().Require(pb::ADMIN, granted.definition);
      if (rules_ > 0 && object.scope() == pb::Grant::COLUMN) conflicts_.RequireSameColumns(granted);
      return access_.Grant(change, granted);
    }
    access_.rights().Require(pb::ADMIN, object);
    if (object.scope() == pb::Grant::SCHEMA) {
      tables_.SchemaSpelling(object.name());
    } else if (object.scope() == pb::Grant::WAREHOUSE &&
               !std::ranges::contains(draft_.warehouses, object.name(), &pb::Warehouse::name)) {
      throw Error(sqlstate::kUndefinedObject, "warehouse \"{}\" does not exist", object.name());
    }
    access_.Grant(change, object);
    if (rules_ > 7 && change.revoke() && object.scope() == pb::Grant::LOCATION) RevokeBelowFolder(change);
  }

  // It returns a copy, since a revocation changes the user's record.
  std::vector<pb::Grant> GrantsOf(const std::string& user) const {
    return {std::from_range, access_.current().Require(user).grants()};
  }

  void RevokeBelowFolder(const pb::GrantChange& change) {
    for (const pb::Grant& held : GrantsOf(change.user())) {
      if (held.scope() == pb::Grant::LOCATION && held.name().starts_with(change.grant().name()))
        access_.Grant(change, held);
    }
  }

  // The grant's name is that of a schema. The tables are found only now, so that the revocation neither misses nor
  // conflicts with what has committed since its writer's snapshot. The writer names those that were dropped before.
  void RevokeOnAllTables(const pb::GrantChange& change) {
    const auto is_in_schema = [&](const TableName& name) { return Lowercase(name.schema) == change.grant().name(); };
    std::map<TableId, const TableChange*> drafted;
    for (TableChange& table : tables_.changes()) {
      if (table.definition.id != 0) {
        drafted[table.definition.id] = &table;
      } else if (!table.dropped && table.definition.kind != pb::SCHEMA && is_in_schema(table.definition.name)) {
        access_.Grant(change, table);
      }
    }
    for (const pb::Grant& held : GrantsOf(change.user())) {
      const TableId id = held.table_id();
      if (id == 0 || (held.scope() == pb::Grant::COLUMN && change.grant().level() != pb::READ)) continue;
      const std::optional<Fate> fate = base_.FateOf(id);
      if (!fate || fate->dropped <= writer_saw_) continue;
      const TableChange* own = drafted.contains(id) ? drafted.at(id) : nullptr;
      const TableDefinition table{.id = id, .name = own ? own->definition.name : fate->name};
      if (!is_in_schema(table.name)) continue;
      // Replicas may differ in the dropped tables that they still know, so those must refuse nothing.
      const bool is_dropped = fate->dropped != kNever || (own && own->dropped);
      if (is_dropped && access_.rights().OnTableIn(table.name.schema, id) < pb::ADMIN) continue;
      access_.rights().Require(pb::ADMIN, table);
      access_.Grant(change, held);
    }
  }

  void RevokeOnDropped(const pb::GrantChange& change) {
    const Lineage* lineage = lineages_.Of(change.grant().table_id());
    if (!lineage) return;
    if (lineage->holder.id != change.grant().table_id()) {
      throw Error(sqlstate::kWriteConflict, "table \"{}\" was brought back meanwhile", lineage->holder.fate.name.name);
    }
    access_.rights().Require(pb::ADMIN, {.id = lineage->holder.id, .name = lineage->holder.fate.name});
    access_.Grant(change, change.grant());
  }

  // Replicas may guess heirs differently, so a guess counts only when the write is staged.
  void RequireOnSource(pb::Level level, const TableDefinition& source) {
    if (source.options.has_row_rule()) RefuseUnderPolicies("clone or restore", source);
    const Lineage* lineage = lineages_.Of(source.id);
    const Rights& rights = access_.rights();
    if (!lineage) return rights.Require(level, source);
    const pb::Level held = base_.is_commit() ? rights.OnTableIn(lineage->holder.fate.name.schema, lineage->holder.id)
                                             : rights.On(*lineage);
    if (held < level) rights.Refuse(level, source);
  }

  // Whether UNDROPs alone have made `change` of that table, and it still has the column IDs of `past`. Each starts at
  // epoch 0 with the IDs of the last definition.
  bool IsUndroppedSince(const TableChange& change, const TableDefinition& past) const {
    // RESTORE goes by names if no column is shared.
    if (rules_ < 6 || change.definition.epoch != 0 || SameColumns(change.definition, past).empty()) return false;
    TableId id = past.id;
    for (Version epoch = past.epoch;; epoch = 0) {
      const std::optional<Fate> fate = base_.FateOf(id);
      if (!fate || !fate->remains || fate->remains->definition->epoch != epoch) return false;
      if (id == change.undrops || (fate->heir_is_undrop && fate->heir == change.definition.id)) return true;
      if (!fate->heir_is_undrop) return false;
      id = fate->heir;
    }
  }

  void RestoreTable(TableChange& change, const pb::Operation::Restore& restore) {
    const auto source = Past(restore.source_id(), restore.version());
    RequireOnSource(pb::READ, source->definition());
    conflicts_.RequireSamePolicies(change);
    if (source->definition().id != change.definition.id) RequireColumnsOfPolicies(change);
    const bool is_undropped = IsUndroppedSince(change, source->definition());
    const bool is_foreign = source->definition().id != change.definition.id && !is_undropped;
    const Version epoch = change.definition.epoch;
    ties_.BeforeRestore(change.definition, source->definition(), restore.version());
    change.Restore(source->files());
    objects_.Restore(change, source->definition(), restore.version());
    change.definition.inherited = InheritRestored(change.definition, source->definition(), version_);
    const std::vector<pb::Column> before = change.definition.columns;
    RestoreColumns(change, source->definition());
    if (is_undropped) {
      change.definition.epoch = epoch;
      // No column returns with its grants: REVOKE knows only the names that this table's own ID has committed.
      const auto has = [](const auto& all, ColumnId id) { return std::ranges::contains(all, id, &pb::Column::id); };
      access_.EndColumnGrants(change,
                              [&](ColumnId id) { return has(change.definition.columns, id) && !has(before, id); });
    }
    if (!is_foreign && change.definition.epoch == epoch) {
      if (rules_ > 3) RestoreOptionsOfReturnedColumns(change, before, source->definition());
      return;
    }
    access_.OnColumnsReplaced(change);
    if (is_foreign || rules_ > 0) RestoreOptionsOfColumns(change, source->definition());
  }

  void AlterColumns(TableChange& change, const pb::Operation::SetColumns& set) {
    if (rules_ > 5) conflicts_.RequireUnneeded(change, set);
    const TableDefinition before = change.definition;
    SetColumns(change, set);
    ties_.OnColumnsChanged(change.definition, before);
  }

  void ChangeTable(TableChange& change, const pb::Operation& operation) {
    const Version born = base_.is_commit() ? version_ : 0;
    if (operation.has_append() || operation.has_rewrite() || operation.has_set_columns())
      conflicts_.RequireSameColumns(change);
    objects_.Record(change, operation);
    if (operation.has_append()) change.Append(operation.append().files(), born);
    change.fingerprints.append_range(operation.append().fingerprints());
    if (operation.has_truncate()) change.Truncate();
    if (operation.has_set_options()) SetOptions(change, operation.set_options());
    if (operation.has_set_columns()) AlterColumns(change, operation.set_columns());
    if (operation.has_set_key()) SetKey(change, operation.set_key());
    if (operation.has_set_derived()) SetDerived(change, operation.set_derived());
    if (operation.has_set_row_security()) SetRowSecurity(change, operation.set_row_security());
    change.opens_rows = (change.opens_rows || operation.opens_rows()) && !operation.set_row_security().is_enabled();
    if (operation.has_rewrite()) {
      change.Rewrite(operation.rewrite(), writer_saw_, born,
                     [&](Version at) { return base_.CompactionAt(change.definition.id, at); });
    }
    if (operation.has_restore()) RestoreTable(change, operation.restore());
    if (operation.has_mark_published()) MarkPublished(change);
  }

  static void MarkPublished(TableChange& clone) {
    pb::TableOptions::CloneBase& base = *clone.definition.options.mutable_clone_base();
    if (base.is_published()) {
      throw Error(sqlstate::kWriteConflict, "\"{}\" was published meanwhile; nothing was committed",
                  clone.definition.name.name);
    }
    base.set_is_published(true);
    clone.redefined = true;
  }

  void SetRowSecurity(TableChange& change, pb::RowSecurity security) {
    conflicts_.RequireSamePolicies(change);
    CheckRowSecurity(security);
    // A staged date would be copied by the transaction's next statement, and the commit's may be later.
    if (base_.is_commit()) DateNewConditions(security, version_);
    change.definition.options.clear_row_security();
    if (security.ByteSizeLong() > 0) *change.definition.options.mutable_row_security() = security;
    change.redefined = true;
    ties_.OnPoliciesChanged(change.definition);
  }

  std::shared_ptr<const Table> Past(TableId id, Version at) const {
    auto table = base_.Past(id, at);
    if (!table) throw Error(sqlstate::kVersionExpired, "version {} of the table has left retention", at);
    RequireKind(table->definition(), pb::TABLE);
    return table;
  }

  TableChange& Create(TableDefinition definition) {
    TableChange& change = tables_.Create(std::move(definition));
    ties_.OnCreated(change.definition);
    return change;
  }

  // The writer may go on to rewrite a clone's files, and a new table has no compactions to undo.
  TableFiles FilesAsSeen(const TableChange& change) const {
    if (rules_ < 2 || !change.base) return change.files;
    const auto find = [&](Version at) { return base_.CompactionAt(change.definition.id, at); };
    return rules_ > 2 ? change.WithoutCompactions(writer_saw_, find) : change.WithoutLastCompactions(writer_saw_, find);
  }

  TableChange& Clone(const TableName& name, const pb::Operation::Clone& clone, bool replaces) {
    const auto past = clone.has_version() ? Past(clone.source().id(), clone.version()) : nullptr;
    const bool replaces_source = replaces && before_drop_ && KeyOf(NameOf(clone.source())) == KeyOf(name);
    const TableChange* own = past ? nullptr : replaces_source ? before_drop_.get() : &tables_.Existing(clone.source());
    TableDefinition definition = past ? past->definition() : own->definition;
    RequireKind(definition, pb::TABLE);
    RequireOnSource(clone.undrop() ? pb::ADMIN : pb::READ, definition);
    if (rules_ > 6 && !clone.undrop()) NoteClonedFrom(definition.name, definition.options);
    definition.options.clear_clone_base();
    if (clone.notes_base() && past) {
      definition.options.mutable_clone_base()->set_table_id(clone.source().id());
      definition.options.mutable_clone_base()->set_version(clone.version());
    }
    definition.inherited = clone.undrop() ? InheritAll(definition) : nullptr;
    definition.id = 0;
    definition.epoch = 0;
    definition.name = name;
    definition.columns_changed = 0;
    definition.options.clear_on_commit();
    if (!clone.undrop()) definition.options.clear_keys();  // Their names are taken.
    if (!clone.undrop()) definition.options.clear_derived();
    // The writer adds today's, which that version may lack.
    if (!clone.undrop()) definition.options.clear_row_security();
    TableChange& change = Create(std::move(definition));
    change.Restore(past ? past->files() : FilesAsSeen(*own));
    if (past) {
      objects_.OnClonedFromPast(change, past->definition(), clone.version());
    } else {
      change.objects = objects_.Of(*own);
    }
    if (clone.undrop()) {
      change.undrops = clone.source().id();
      ties_.OnUndropped(change.undrops, change.definition.name);
      const Lineage* lineage = lineages_.Of(change.undrops);
      if (lineage && rules_ > 3) conflicts_.RequireSameHeir(*lineage);
      access_.OnUndropped(change, lineage ? lineage->holder.id : change.undrops, lineage ? lineage->dropped : kNever);
    }
    return change;
  }

  void Drop(TableChange& change) {
    if (change.definition.kind == pb::SCHEMA) {
      tables_.RequireEmpty(change.definition.name.schema);
      access_.OnDropped(OnSchema(change.definition.name.schema));
    }
    objects_.OnDropping(change);
    tables_.ReleaseName(change);
    if (rules_ > 1) before_drop_ = std::make_shared<TableChange>(change);
    change.Truncate();
    change.dropped = true;
    change.undrops = 0;
    last_dropped_ = &change;
    ties_.OnDropped(change);
  }

  void Rename(TableChange& change, const TableName& name) {
    const TableName before = change.definition.name;
    tables_.Rename(change, name);
    objects_.OnRenamed(change, before);
    ties_.OnRenamed(before, change.definition.name);
    change.redefined = change.is_renamed = true;
  }

  const DraftBase& base_;
  const std::string writer_;
  const Version writer_saw_;
  const Version version_;
  const uint32_t rules_;
  Lineages lineages_;
  Draft draft_;
  AccessDraft access_;
  DraftTables tables_{base_};
  ObjectDraft objects_{base_, tables_, writer_saw_, rules_};
  TieDraft ties_{base_, tables_, writer_saw_, rules_};
  const DraftConflicts conflicts_{base_, writer_saw_};
  const TableChange* last_dropped_ = nullptr;
  std::shared_ptr<const TableChange> before_drop_;  // That one, for a clone that replaces its own source.
  bool has_found_policies_ = false;                 // Every table with policies is among tables_.
};

GrowingDraft::GrowingDraft(const pb::Write& write, const DraftBase& base)
    : drafter_(std::make_unique<Drafter>(base, write)) {
  for (const pb::Operation& operation : write.operations()) Add(operation);
}

GrowingDraft::~GrowingDraft() = default;

void GrowingDraft::Add(const pb::Operation& operation) {
  if (operation.kind_case() == pb::Operation::KIND_NOT_SET) {
    throw Error(sqlstate::kNotSupported, "the write has an operation of no known kind");
  }
  drafter_->Add(operation);
}

// The copy's names and ties point into the original, which Finish at most reads.
Draft GrowingDraft::SoFar() const {
  drafter_->UntieLastDropped();
  return Drafter(*drafter_).Finish();
}

Draft GrowingDraft::Finish() && {
  drafter_->UntieLastDropped();
  return std::move(*drafter_).Finish();
}

Draft MakeDraft(const pb::Write& write, const DraftBase& base) { return GrowingDraft(write, base).Finish(); }

}  // namespace varve::catalog
