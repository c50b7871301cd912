#include "catalog/state/draft.h"

#include <algorithm>
#include <deque>
#include <map>

#include "base/error.h"
#include "catalog/access/access_draft.h"
#include "catalog/access/policies.h"
#include "catalog/files/object_record.h"
#include "catalog/limits.h"
#include "catalog/names.h"
#include "catalog/tables/column_trail.h"
#include "catalog/tables/definition.h"
#include "catalog/tables/lineage.h"
#include "catalog/tables/sort_order.h"
#include "catalog/tables/view_ties.h"
#include "catalog/tables/warehouses.h"

namespace varve::catalog {
namespace {

void AddLabel(std::vector<std::string>& labels, const std::string& label) {
  if (!std::ranges::contains(labels, label)) labels.push_back(label);
}

TableName NameOf(const std::string& schema, const std::string& name) {
  return {schema.empty() ? kDefaultSchema : schema, name};
}

TableName NameOf(const pb::TableRef& table) { return NameOf(table.schema(), table.name()); }

}  // namespace

class Drafter {
 public:
  Drafter(const DraftBase& base, const pb::Write& write)
      : base_(base),
        writer_saw_(write.base_version()),
        version_(base.version() + 1),
        rules_(base.is_commit() ? write.rules() : kRules),
        lineages_([&base](TableId id) { return base.FateOf(id); }),
        draft_{.warehouses = base.Warehouses()},
        access_(base.users(), write, version_, rules_) {}

  void Add(const pb::Operation& operation) {
    if (!operation.keeps_grants()) UntieLastDropped();
    is_last_dropped_tied_ = false;
    access_.Authorize(operation);
    if (operation.has_change_user()) {
      access_.ChangeUser(operation.change_user());
    } else if (operation.has_change_role()) {
      access_.ChangeRole(operation.change_role());
    } else if (operation.has_change_grant()) {
      Grant(operation.change_grant(), operation.table());
    } else if (ChangeWarehouses(draft_.warehouses, operation)) {
      draft_.changes_warehouses = true;
      if (operation.has_drop_warehouse()) access_.OnDropped(OnWarehouse(operation.drop_warehouse().name()));
    } else {
      return AddLabel(Apply(operation).labels, operation.label());
    }
    AddLabel(draft_.labels, operation.label());
  }

  // Put off in case a replacement comes next, which saves a transaction from listing all objects.
  void UntieLastDropped() {
    if (!std::exchange(is_last_dropped_tied_, false)) return;
    const TableDefinition& dropped = last_dropped_->definition;
    of_last_dropped_ = Retie(ViewTies::Live(dropped.name), ViewTies::Dropped(dropped.id));
  }

  Draft Finish() && {
    for (TableChange& change : changes_) {
      if (change.base && !HaveSameSources(change.definition, change.base->definition())) {
        change.redefined = true;
        if (change.labels.empty())
          change.labels.emplace_back(IsTied(change.definition) ? "ALTER VIEW" : "ALTER POLICY");
      }
      const bool leaves_no_trace = change.labels.empty() || (change.dropped && !change.base);
      if (!leaves_no_trace) draft_.tables.push_back(std::move(change));
    }
    draft_.users = std::move(access_).Finish();
    return std::move(draft_);
  }

 private:
  TableChange& Apply(const pb::Operation& operation) {
    const TableName name = NameOf(operation.table());
    if (operation.has_create_table() || operation.has_clone()) {
      TableChange& created = operation.has_clone() ? Clone(name, operation.clone(), operation.keeps_grants())
                                                   : Create(NewDefinition(name, operation.create_table()));
      const bool inherits = !operation.has_clone() || IsTemporary(operation.clone().source().schema());
      if (rules_ > 0 && operation.keeps_grants() && inherits && last_dropped_) RequireSameOptions(*last_dropped_);
      if (operation.keeps_grants() && last_dropped_) RequireSamePolicies(*last_dropped_);
      access_.OnCreated(created, operation.keeps_grants() ? last_dropped_ : nullptr);
      if (operation.keeps_grants() && last_dropped_) objects_of_replaced_ = ObjectsOf(*last_dropped_);
      if (operation.keeps_grants())
        ties_.Point(std::exchange(of_last_dropped_, {}), ViewTies::Live(created.definition.name));
      return created;
    }
    TableChange& change = Existing(operation.table());
    if (!IsPastTemporary(change.definition)) access_.Authorize(operation, change.definition);
    const bool names_columns = operation.set_comment().column_id() != 0 || operation.set_options().cluster_by() ||
                               operation.has_set_key() || operation.has_set_derived() ||
                               operation.has_set_row_security();
    if (rules_ > 0 && names_columns) RequireSameColumns(change);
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

  // Only the repeat of the request that dropped it finds one, and its grants may have gone to its replacement.
  bool IsPastTemporary(const TableDefinition& table) const {
    if (base_.is_commit() || table.id == 0 || !IsTemporary(table.name.schema)) return false;
    const std::optional<Fate> fate = base_.FateOf(table.id);
    return fate && fate->dropped != kNever;
  }

  void Grant(const pb::GrantChange& change, const pb::TableRef& table) {
    const pb::Grant& object = change.grant();
    if (object.scope() == pb::Grant::TABLE || object.scope() == pb::Grant::COLUMN) {
      if (change.revoke() && table.name().empty()) return RevokeOnDropped(change);
      TableChange& granted = Existing(table);
      access_.rights().Require(pb::ADMIN, granted.definition);
      if (rules_ > 0 && object.scope() == pb::Grant::COLUMN) RequireSameColumns(granted);
      return access_.Grant(change, granted);
    }
    access_.rights().Require(pb::ADMIN, object);
    if (object.scope() == pb::Grant::SCHEMA) {
      SchemaSpelling(object.name());
    } else if (object.scope() == pb::Grant::WAREHOUSE &&
               !std::ranges::contains(draft_.warehouses, object.name(), &pb::Warehouse::name)) {
      throw Error(sqlstate::kUndefinedObject, "warehouse \"{}\" does not exist", object.name());
    }
    access_.Grant(change, object);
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

  void RestoreTable(TableChange& change, const pb::Operation::Restore& restore) {
    const auto source = Past(restore.source_id(), restore.version());
    RequireOnSource(pb::READ, source->definition());
    RequireSamePolicies(change);
    const bool is_foreign = source->definition().id != change.definition.id;
    const Version epoch = change.definition.epoch;
    RestoreTies(change.definition, source->definition(), restore.version());
    change.Restore(source->files());
    if (const auto past = base_.ObjectsOf(source->definition()); past || ObjectsOf(change)) {
      recorder().Restore(ObjectsToChange(change), past ? past->At(restore.version()) : ObjectRecord());
    }
    RestoreColumns(change, source->definition());
    if (!is_foreign && change.definition.epoch == epoch) return;
    access_.OnColumnsReplaced(change);
    if (is_foreign || rules_ > 0) RestoreOptionsOfColumns(change, source->definition());
  }

  // A view gets back the columns that it had then. A younger one finds those of a replaced table by name.
  void RestoreTies(const TableDefinition& table, const TableDefinition& past, Version at) {
    for (const auto& [view, place] : ColumnTiesTo(table)) {
      pb::TableRef& tie = *TiesOf(*view)[place];
      const auto then = view->id != 0 && IsTied(*view) ? base_.Past(view->id, at) : nullptr;
      const pb::TableRef* old = then ? &then->definition().options.sources(place) : nullptr;
      if (old && KeyOf(NameOf(*old)) == KeyOf(past.name)) {
        *tie.mutable_columns() = old->columns();
      } else if (NumberingOf(past) == NumberingOf(table)) {
        FollowColumns(tie, table.columns, past.columns);
      }
    }
  }

  void AlterColumns(TableChange& change, const pb::Operation::SetColumns& set) {
    const std::vector<pb::Column> before = change.definition.columns;
    SetColumns(change, set);
    const auto is_kept = [](const pb::Column& a, const pb::Column& b) {
      return a.id() == b.id() && a.name() == b.name();
    };
    if (std::ranges::equal(before, change.definition.columns, is_kept)) return;
    for (const auto& [view, place] : ColumnTiesTo(change.definition)) {
      FollowColumns(*TiesOf(*view)[place], before, change.definition.columns);
    }
  }

  // The views that are tied to its columns, each with its place among their sources.
  std::vector<std::pair<TableDefinition*, int>> ColumnTiesTo(const TableDefinition& table) {
    const pb::TableRef live = ViewTies::Live(table.name);
    for (const TableName& view : base_.ViewsTiedTo(live)) Find(view);
    std::vector<std::pair<TableDefinition*, int>> ties;
    for (TableChange& view : changes_) {
      if (view.dropped) continue;
      for (const auto [place, source] : TiesOf(view.definition) | std::views::enumerate) {
        if (source->columns().empty() || ViewTies::KeyFor(*source) != ViewTies::KeyFor(live)) continue;
        ties.emplace_back(&view.definition, place);
      }
    }
    return ties;
  }

  void ChangeTable(TableChange& change, const pb::Operation& operation) {
    const Version born = base_.is_commit() ? version_ : 0;
    if (operation.has_append() || operation.has_rewrite() || operation.has_set_columns()) RequireSameColumns(change);
    if (operation.has_append()) change.Append(operation.append().files(), born);
    change.fingerprints.append_range(operation.append().fingerprints());
    if (operation.append().has_objects()) RecordObjects(change, operation.append().objects());
    if (operation.has_truncate()) change.Truncate();
    if (operation.has_set_options()) SetOptions(change, operation.set_options());
    if (operation.has_set_columns()) AlterColumns(change, operation.set_columns());
    if (operation.has_set_key()) SetKey(change, operation.set_key());
    if (operation.has_set_derived()) SetDerived(change, operation.set_derived());
    if (operation.has_set_row_security()) SetRowSecurity(change, operation.set_row_security());
    if (operation.has_rewrite()) {
      change.Rewrite(operation.rewrite(), writer_saw_, born,
                     [&](Version at) { return base_.CompactionAt(change.definition.id, at); });
    }
    if (operation.has_restore()) RestoreTable(change, operation.restore());
  }

  std::shared_ptr<const ObjectRecord> ObjectsOf(const TableChange& change) const {
    return change.objects || !change.base ? change.objects : base_.ObjectsOf(change.base->definition());
  }

  ObjectRecord& ObjectsToChange(TableChange& change) const {
    const auto before = ObjectsOf(change);
    const auto copy = std::make_shared<ObjectRecord>(before ? *before : ObjectRecord());
    change.objects = copy;
    return *copy;
  }

  ObjectRecorder& recorder() {
    return recorder_ ? *recorder_ : recorder_.emplace(base_.CountRecordedObjects(), version_);
  }

  void RecordObjects(TableChange& change, const pb::ObjectChange& objects) {
    // No load gives an empty change. It comes with the rows of CREATE OR REPLACE ... AS.
    if (objects.ByteSizeLong() == 0) {
      change.objects = objects_of_replaced_;
      return;
    }
    // Another load may have taken one of them before it was deleted and forgotten.
    const auto committed = change.base ? base_.ObjectsOf(change.base->definition()) : nullptr;
    if (objects.must_be_new() && committed && base_.is_commit() && committed->last_forgot() > writer_saw_) {
      throw Error(sqlstate::kWriteConflict, "table \"{}\" forgot some objects meanwhile; nothing was committed",
                  change.definition.name.name);
    }
    recorder().Load(ObjectsToChange(change), objects);
  }

  void SetRowSecurity(TableChange& change, const pb::RowSecurity& security) {
    RequireSamePolicies(change);
    CheckRowSecurity(security);
    change.definition.options.clear_row_security();
    if (security.ByteSizeLong() > 0) *change.definition.options.mutable_row_security() = security;
    change.redefined = true;
    if (base_.is_commit()) CheckSources(change.definition);
    ties_ = {};  // Some were in the old policies.
    for (TableChange& known : changes_) ties_.Add(known.definition);
  }

  void RequireSamePolicies(const TableChange& change) const {
    if (!base_.is_commit() || !change.base || change.base->last_change() <= writer_saw_) return;
    const auto seen = base_.Past(change.definition.id, writer_saw_);
    const pb::RowSecurity& now = change.base->definition().options.row_security();
    if (AreSame(seen ? seen->definition().options.row_security() : pb::RowSecurity(), now)) return;
    RefuseChangedPolicies(change.definition);
  }

  void RequireSameColumns(const TableChange& change) const {
    if (!change.base || change.base->definition().columns_changed <= writer_saw_) return;
    throw Error(sqlstate::kWriteConflict, "the columns of table \"{}\" were changed meanwhile; nothing was committed",
                change.definition.name.name);
  }

  // A replacement has the options that its writer saw in the table that it replaces.
  void RequireSameOptions(const TableChange& replaced) const {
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

  // The change is left out of the draft unless it gets a label.
  TableChange* Find(const TableName& name) {
    const auto [known, is_new] = named_.try_emplace(KeyOf(name));
    if (auto table = is_new ? base_.Current(name) : nullptr) {
      known->second = &changes_.emplace_back(std::move(table), version_);
      ties_.Add(known->second->definition);
    }
    return known->second;
  }

  TableChange& Existing(const pb::TableRef& table) {
    const TableName name = NameOf(table);
    TableChange* change = Find(name);
    if (!change) {
      SchemaSpelling(name.schema);
      throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist", DisplayName(name));
    }
    if (change->definition.id != table.id()) {
      throw Error(sqlstate::kWriteConflict, "\"{}\" was dropped and created again meanwhile", DisplayName(name));
    }
    return *change;
  }

  std::shared_ptr<const Table> Past(TableId id, Version at) const {
    auto table = base_.Past(id, at);
    if (!table) throw Error(sqlstate::kVersionExpired, "version {} of the table has left retention", at);
    RequireKind(table->definition(), pb::TABLE);
    return table;
  }

  std::string SchemaSpelling(const std::string& schema) {
    if (Lowercase(schema) == kDefaultSchema) return kDefaultSchema;
    if (const TableChange* found = Find(NameOfSchema(schema))) return found->definition.name.schema;
    throw Error(sqlstate::kUndefinedSchema, "schema \"{}\" does not exist", schema);
  }

  // Checks that an object may take the name.
  TableName FreeName(TableName name, pb::ObjectKind kind) {
    CheckName(name, kind);
    if (kind != pb::SCHEMA) name.schema = SchemaSpelling(name.schema);
    const TableChange* other = Find(name);
    if (kind == pb::SCHEMA && (other || Lowercase(name.schema) == kDefaultSchema)) {
      throw Error(sqlstate::kDuplicateSchema, "schema \"{}\" already exists", name.schema);
    }
    if (!other) return name;
    throw Error(sqlstate::kDuplicateTable, "{} \"{}\" already exists", KindName(other->definition.kind),
                DisplayName(name));
  }

  TableChange& Create(TableDefinition definition) {
    definition.name = FreeName(definition.name, definition.kind);
    TableChange& change = changes_.emplace_back(nullptr, version_);
    named_[KeyOf(definition.name)] = &change;
    change.definition = std::move(definition);
    if (base_.is_commit()) CheckSources(change.definition);
    ties_.Add(change.definition);
    return change;
  }

  // Another write may have renamed or dropped one since the view's query was bound.
  void CheckSources(TableDefinition& view) {
    for (pb::TableRef* tie : TiesOf(view)) {
      pb::TableRef& source = *tie;
      if (source.id() != 0) continue;
      const TableChange* holder = Find(NameOf(source));
      // It may also be built in, and then the view does not ask for it.
      if (!holder) source = ViewTies::Dropped(0);
      if (!holder || !holder->base || holder->base->last_change() <= writer_saw_) continue;
      if (!source.columns().empty()) RequireSameColumns(*holder);
      const auto seen = base_.Past(holder->definition.id, writer_saw_);
      if (seen && KeyOf(seen->definition().name) == KeyOf(holder->base->definition().name)) continue;
      throw Error(sqlstate::kWriteConflict, "another table took the name \"{}\" meanwhile; nothing was committed",
                  source.name());
    }
  }

  ViewTies::Sources Retie(const pb::TableRef& from, const pb::TableRef& to) {
    for (const TableName& view : base_.ViewsTiedTo(from)) Find(view);
    ViewTies::Sources sources = ties_.Take(from);
    ties_.Point(sources, to);
    return sources;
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
    const TableChange* own = past ? nullptr : replaces_source ? before_drop_.get() : &Existing(clone.source());
    TableDefinition definition = past ? past->definition() : own->definition;
    RequireKind(definition, pb::TABLE);
    RequireOnSource(clone.undrop() ? pb::ADMIN : pb::READ, definition);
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
    change.objects = past ? base_.ObjectsOf(past->definition()) : ObjectsOf(*own);
    if (past && change.objects) change.objects = std::make_shared<ObjectRecord>(change.objects->At(clone.version()));
    if (clone.undrop()) {
      change.undrops = clone.source().id();
      Retie(ViewTies::Dropped(change.undrops), ViewTies::Live(change.definition.name));
      const Lineage* lineage = lineages_.Of(change.undrops);
      access_.OnUndropped(change, lineage ? lineage->holder.id : change.undrops, lineage ? lineage->dropped : kNever);
    }
    return change;
  }

  void Drop(TableChange& change) {
    if (change.definition.kind == pb::SCHEMA) {
      RequireEmpty(change.definition.name.schema);
      access_.OnDropped(OnSchema(change.definition.name.schema));
    }
    named_[KeyOf(change.definition.name)] = nullptr;
    if (rules_ > 1) before_drop_ = std::make_shared<TableChange>(change);
    change.Truncate();
    change.dropped = true;
    change.undrops = 0;
    last_dropped_ = &change;
    is_last_dropped_tied_ = change.definition.kind != pb::SCHEMA;
    of_last_dropped_.clear();
  }

  // Listed once, since one write may drop thousands of schemas.
  const std::multimap<std::string, TableName>& NamesBySchema() {
    if (names_by_schema_) return *names_by_schema_;
    const auto names = std::make_shared<std::multimap<std::string, TableName>>();
    for (const TableName& name : base_.Names()) names->emplace_hint(names->end(), Lowercase(name.schema), name);
    return *(names_by_schema_ = names);
  }

  void RequireEmpty(const std::string& schema) {
    const std::string key = Lowercase(schema);
    for (auto [entry, end] = NamesBySchema().equal_range(key); entry != end; ++entry) Find(entry->second);
    for (const auto& [name, change] : std::ranges::subrange(named_.upper_bound({key, ""}), named_.end())) {
      if (name.first != key) return;
      if (!change) continue;
      throw Error(sqlstate::kDependentObjects, "schema \"{}\" still holds \"{}\"; drop that first, or add CASCADE",
                  schema, change->definition.name.name);
    }
  }

  void Rename(TableChange& change, const TableName& name) {
    named_[KeyOf(change.definition.name)] = nullptr;
    const TableName before = std::exchange(change.definition.name, FreeName(name, change.definition.kind));
    named_[KeyOf(name)] = &change;
    Retie(ViewTies::Live(before), ViewTies::Live(change.definition.name));
    change.redefined = true;
  }

  const DraftBase& base_;
  const Version writer_saw_;
  const Version version_;
  const uint32_t rules_;
  Lineages lineages_;
  Draft draft_;
  AccessDraft access_;
  std::optional<ObjectRecorder> recorder_;
  std::deque<TableChange> changes_;
  std::map<NameKey, TableChange*> named_;  // Null for a name that is known to be free.
  const TableChange* last_dropped_ = nullptr;
  std::shared_ptr<const TableChange> before_drop_;  // That one, for a clone that replaces its own source.
  std::shared_ptr<const std::multimap<std::string, TableName>> names_by_schema_;
  std::shared_ptr<const ObjectRecord> objects_of_replaced_;
  ViewTies ties_;
  bool is_last_dropped_tied_ = false;
  ViewTies::Sources of_last_dropped_;  // Its replacement takes these over.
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

// The copy's named_ and ties_ point into the original, but Finish does not use them.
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
