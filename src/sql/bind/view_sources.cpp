#include "sql/bind/view_sources.h"

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/catalog/catalog_search_path.hpp>
#include <duckdb/parser/postgres_dialect.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/parser/written_values.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/earlier_view.hpp>
#include <duckdb/planner/postgres_names.hpp>

#include <absl/strings/match.h>

#include "catalog/tables/functions.h"
#include "catalog/tables/old_view_sources.h"
#include "catalog/tables/view_ties.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "sql/bind/fixed_literals.h"
#include "sql/bind/named_objects.h"
#include "sql/bind/snapshot_schema.h"
#include "sql/bind/source_columns.h"
#include "sql/dialect/old_views.h"
#include "sql/logical/statement_state.h"
#include "sql/search_path.h"
#include "sql/statement.h"
#include "sql/syntax/stars.h"

namespace varve::sql {
namespace {

using absl::EqualsIgnoreCase;
using duckdb::CatalogEntry;
using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::make_uniq;
using duckdb::unique_ptr;
using At = duckdb::optional_ptr<duckdb::BoundAtClause>;

class SourcesShown : public duckdb::ViewScope,
                     public duckdb::EarlierView,
                     public duckdb::EarlierScopes,
                     public duckdb::LiteralScope {
 public:
  SourcesShown(ClientContext& connection, const StoredText& stored, Dialect dialect)
      : EarlierView{!stored.found.has_standard_names()},
        connection_(connection),
        stored_(stored),
        dialect_(dialect == Dialect::kPostgres) {}

  // Empty if the search path decides.
  virtual std::string SchemaAt(const std::string& name, catalog::Version at) const = 0;
  virtual bool IsTied(const catalog::TableName& /*written*/) const { return false; }

  const StoredText& stored() const { return stored_; }

  std::string SchemaOf(const std::string& name, At at) final {
    const catalog::Version version = VersionRead(connection_, at);
    return embedded::FromDuckDb([&] { return SchemaAt(name, version); });
  }

  void BeforeCast(unique_ptr<duckdb::Expression>& literal, const LogicalType& target, bool tries) final {
    ShowEachName(connection_, *this, literal, target, tries);
    // As in PostgreSQL, all but a view's quoted times follow its reader's zone. A policy that reads it has its own.
    if (DependsOnZone(target) && IsWrittenText(*literal)) {
      if (stored_.found.has_time_zone() && literal->return_type != target)
        ReadInZone(connection_, stored_.found.time_zone(), literal, target);
      return;
    }
    const NameCast cast{*literal, target, tries};
    auto table = TableNamedBy(connection_, cast);
    if (!table) return RequireSameObject(connection_, cast, stored_);
    if (table->schema.empty()) table->schema = SchemaOf(table->name, nullptr);
    if (table->schema.empty()) return;
    if (!IsTied(*table)) RequireSameObject(connection_, cast, stored_, table->schema);
    Qualify(*literal, embedded::FromDuckDb([&] { return NameInCatalog(*table, nullptr); }));
  }

 protected:
  ClientContext& connection_;
  const StoredText stored_;

 private:
  duckdb::PostgresDialect dialect_;
};

class RecordedSources : public SourcesShown {
 public:
  RecordedSources(ClientContext& connection, const StoredText& stored, const catalog::pb::TableOptions& options,
                  Dialect dialect)
      : SourcesShown(connection, stored, dialect), lender_(options.has_lender() ? &options.lender() : nullptr) {
    keeps_earlier_scopes = !stored.found.has_time_zone();
    for (const auto& [source, tie] : std::views::zip(stored.found.sources(), options.sources())) {
      if (source.is_tied()) ties_[&source] = &tie;
    }
  }

  const catalog::pb::UserRef* lender() const { return lender_; }

  bool HasTiedSourceIn(const std::string& schema) const {
    return std::ranges::any_of(ties_, [&](const auto& tie) { return EqualsIgnoreCase(tie.first->schema(), schema); });
  }

  bool IsTied(const catalog::TableName& written) const override { return TiedSource(written, nullptr) != nullptr; }

  catalog::TableName NameInCatalog(const catalog::TableName& written, At at) const {
    const catalog::pb::ViewSource* source = TiedSource(written, at);
    if (source == nullptr) return written;
    if (!catalog::IsDropped(*ties_.at(source))) return NameOf(*source);
    throw Error(sqlstate::kUndefinedTable,
                "a view reads \"{}\", which was dropped; undrop that, or create the view again",
                catalog::DisplayName(written));
  }

  std::string SchemaAt(const std::string& name, catalog::Version at) const override {
    const catalog::pb::ViewSource* source = Nearest(at, [&](const catalog::pb::ViewSource& one) {
      return one.unqualified() && EqualsIgnoreCase(one.name(), name);
    });
    return source ? source->schema() : "";
  }

  CatalogEntry& Present(CatalogEntry& found, bool, At at) override {
    const catalog::pb::ViewSource* source =
        Nearest(VersionRead(connection_, at), [&](const catalog::pb::ViewSource& one) {
          const auto [schema, name] = NameOf(one);
          return !one.columns().empty() && IsCalled(found, schema, name);
        });
    const auto tie = ties_.find(source);
    if (tie == ties_.end() && !at) RequireSameSource(connection_, found, stored_);
    if (source == nullptr) return found;
    return WithColumnsOf(*source, tie != ties_.end() ? *tie->second : catalog::pb::TableRef::default_instance(), found,
                         connection_);
  }

 private:
  const catalog::pb::ViewSource* TiedSource(const catalog::TableName& written, At at) const {
    if (ties_.empty()) return nullptr;
    const catalog::pb::ViewSource* source =
        Nearest(VersionRead(connection_, at), [&](const catalog::pb::ViewSource& one) {
          return !one.columns().empty() && catalog::KeyOf({one.schema(), one.name()}) == catalog::KeyOf(written);
        });
    return ties_.contains(source) ? source : nullptr;
  }

  catalog::TableName NameOf(const catalog::pb::ViewSource& source) const {
    const auto tie = ties_.find(&source);
    if (tie == ties_.end()) return {source.schema(), source.name()};
    return {tie->second->schema(), tie->second->name()};
  }

  // A query may read one table at several versions. This is the last not after `at`, or else the first.
  const catalog::pb::ViewSource* Nearest(catalog::Version at,
                                         const std::function<bool(const catalog::pb::ViewSource&)>& fits) const {
    const auto distance = [at](const catalog::pb::ViewSource& source) {
      return std::pair(source.version() > at, std::max(source.version(), at) - std::min(source.version(), at));
    };
    const catalog::pb::ViewSource* best = nullptr;
    for (const catalog::pb::ViewSource& source : stored_.found.sources()) {
      if (fits(source) && (best == nullptr || distance(source) < distance(*best))) best = &source;
    }
    return best;
  }

  const catalog::pb::UserRef* const lender_;
  std::map<const catalog::pb::ViewSource*, const catalog::pb::TableRef*> ties_;
};

class InferredSources : public SourcesShown {
 public:
  InferredSources(ClientContext& connection, const StoredText& stored, OldView view)
      : SourcesShown(connection, stored, Dialect::kDuckDb),
        view_(std::move(view)),
        known_(StatementState::Find(connection)->context.snapshot->old_view_sources()),
        created_(known_ ? known_->CreationOf(stored.view) : std::nullopt) {}

  // Its maker's search path is unknown, so any choice among several schemas could read the wrong table.
  std::string SchemaAt(const std::string& name, catalog::Version at) const override {
    const std::set<std::string> schemas =
        created_ ? known_->SchemasWith(name, std::min(at, *created_)) : std::set<std::string>();
    if (schemas.size() <= 1) return schemas.empty() ? "" : *schemas.begin();
    throw Error("42P09",
                "view \"{}\" is of an earlier release, which did not record which schema's \"{}\" it reads; replace it",
                catalog::DisplayName(view_.name), name);
  }

  CatalogEntry& Present(CatalogEntry& found, bool, At at) override {
    source_holds_fields_ = false;
    if (!at) RequireSameSource(connection_, found, stored_);
    // A version before the view's own is one that its query names, and is as it was.
    const catalog::Version version = VersionRead(connection_, at);
    if (!created_ || found.internal || version < *created_) return found;
    // Earlier releases let the fields of structs change.
    const bool holds_fields = view_.spreads_structs && !known_->PrecedesUpgrade(version);
    // The types that an old view lists may have been stale at the upgrade, so its own sources are checked instead.
    const bool delegates = holds_fields && IsOldView(found);
    source_holds_fields_ = delegates && std::ranges::any_of(ColumnsOfSource(found), [](const SourceColumn& column) {
                             return !FieldsOf(column.type).empty();
                           });
    catalog::pb::ViewSource source;
    source.set_schema(found.ParentSchema().name);
    source.set_name(found.name);
    for (const catalog::pb::Column& column :
         known_->ColumnsOf({found.ParentSchema().name, found.name}, *created_, version)) {
      NoteColumn(source, {column.name(), embedded::ParseType(column.type())}, holds_fields && !delegates);
    }
    return source.columns().empty() ? found : WithColumnsOf(source, {}, found, connection_);
  }

  void Parse(duckdb::Parser& parser, const std::string& text) override {
    const duckdb::PostgresSpellings spellings(!view_.is_of_first_release);
    const duckdb::InexactLiterals literals(true);
    parser.ParseQuery(text);
    view_.spreads_structs |= MaySpreadStructs(parser);
    for (const auto& statement : parser.statements) {
      if (auto* query = dynamic_cast<duckdb::SelectStatement*>(statement.get())) {
        KeepOldReading(*query, view_.is_of_first_release);
      }
    }
  }

  // Whether the view that was last presented must keep the fields that its structs had at the upgrade.
  bool source_holds_fields() const { return source_holds_fields_; }

 private:
  bool IsOldView(CatalogEntry& entry) const {
    auto* view = dynamic_cast<duckdb::ScopedView*>(&entry);
    if (view == nullptr) return false;
    const auto scope = view->Enter(connection_);
    const auto* inferred = dynamic_cast<const InferredSources*>(scope.get());
    return inferred != nullptr && inferred->created_.has_value();
  }

  OldView view_;
  bool source_holds_fields_ = false;
  const std::shared_ptr<const catalog::OldViewSources> known_;
  const std::optional<catalog::Version> created_;
};

}  // namespace

unique_ptr<duckdb::ViewScope> ShowSources(ClientContext& connection, const StoredText& stored,
                                          const catalog::pb::TableOptions& options, Dialect dialect) {
  return make_uniq<RecordedSources>(connection, stored, options, dialect);
}

unique_ptr<duckdb::ViewScope> ShowSources(ClientContext& connection, const StoredText& stored, OldView view) {
  const auto* reader = dynamic_cast<InferredSources*>(duckdb::ViewScope::Current());
  view.spreads_structs |= reader != nullptr && reader->source_holds_fields();
  return make_uniq<InferredSources>(connection, stored, std::move(view));
}

bool IsBindingOldView() { return dynamic_cast<InferredSources*>(duckdb::ViewScope::Current()) != nullptr; }

catalog::TableName NameInCatalog(const catalog::TableName& written, At at) {
  const auto* view = dynamic_cast<RecordedSources*>(duckdb::ViewScope::Current());
  return view ? view->NameInCatalog(written, at) : written;
}

const catalog::pb::UserRef* CurrentLender() {
  const auto* view = dynamic_cast<RecordedSources*>(duckdb::ViewScope::Current());
  return view ? view->lender() : nullptr;
}

bool IsRecordedSource(const catalog::TableName& written) {
  const auto* view = dynamic_cast<RecordedSources*>(duckdb::ViewScope::Current());
  return view != nullptr && std::ranges::any_of(view->stored().found.sources(), [&](const auto& source) {
           return catalog::KeyOf({source.schema(), source.name()}) == catalog::KeyOf(written);
         });
}

void LetFindFunctions(duckdb::Binder& binder) {
  const auto* shown = dynamic_cast<SourcesShown*>(duckdb::ViewScope::Current());
  const auto is_function = [](const auto& source) { return source.name().ends_with(catalog::kEndOfFunctionName); };
  if (shown != nullptr && std::ranges::any_of(shown->stored().found.sources(), is_function))
    binder.EntryRetriever().SetSearchPath({{kDatabaseName, catalog::kDefaultSchema}});
}

std::optional<catalog::TableName> FunctionMeant(const catalog::TableName& stored) {
  const auto* shown = dynamic_cast<SourcesShown*>(duckdb::ViewScope::Current());
  if (shown == nullptr) return stored;
  for (const catalog::pb::ViewSource& source : shown->stored().found.sources()) {
    if (EqualsIgnoreCase(source.name(), stored.name)) return NameInCatalog({source.schema(), source.name()}, nullptr);
  }
  return std::nullopt;
}

bool IsBindingView() {
  const auto* shown = dynamic_cast<SourcesShown*>(duckdb::ViewScope::Current());
  return shown != nullptr && shown->stored().view != 0;
}

bool IsSchemaOfTiedSource(const std::string& schema) {
  const auto* view = dynamic_cast<RecordedSources*>(duckdb::ViewScope::Current());
  return view != nullptr && view->HasTiedSourceIn(schema);
}

std::vector<std::string> SchemasToTry(ClientContext& connection, const std::string& table, catalog::Version at) {
  const auto* shown = dynamic_cast<SourcesShown*>(duckdb::ViewScope::Current());
  if (const std::string schema = shown ? shown->SchemaAt(table, at) : ""; !schema.empty()) return {schema};
  const StatementContext& context = StatementState::Find(connection)->context;
  return SearchPathOf(context.settings, context.client);
}

catalog::Version VersionRead(ClientContext& connection, At at) {
  const StatementContext& context = StatementState::Find(connection)->context;
  if (!at) return context.as_of.value_or(context.snapshot->version() + 1);
  return embedded::FromDuckDb([&] {
    return VersionOf(EqualsIgnoreCase(at->Unit(), "timestamp"), at->GetValue(), connection, *context.snapshot);
  });
}

bool MaySpreadStructs(duckdb::Parser& parser) {
  return std::ranges::any_of(parser.statements, [](const auto& statement) {
    auto* query = dynamic_cast<duckdb::SelectStatement*>(statement.get());
    return query && Stars(*query).may_spread_structs;
  });
}

}  // namespace varve::sql
