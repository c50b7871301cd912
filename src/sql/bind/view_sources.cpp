#include "sql/bind/view_sources.h"

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/view_catalog_entry.hpp>
#include <duckdb/optimizer/cte_inlining.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/remove_unused_columns.hpp>
#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/expression/columnref_expression.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/parsed_data/create_table_info.hpp>
#include <duckdb/parser/parsed_data/create_view_info.hpp>
#include <duckdb/parser/postgres_dialect.hpp>
#include <duckdb/parser/qualified_name.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/subqueryref.hpp>
#include <duckdb/parser/written_values.hpp>
#include <duckdb/planner/earlier_view.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_binder.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>
#include <duckdb/planner/postgres_names.hpp>
#include <duckdb/storage/table_storage_info.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "base/text.h"
#include "catalog/access/users.h"
#include "catalog/tables/old_view_sources.h"
#include "catalog/tables/view_ties.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "embedded/zoned_call.h"
#include "sql/bind/fixed_literals.h"
#include "sql/bind/snapshot_schema.h"
#include "sql/bind/stars.h"
#include "sql/bind/untied_sources.h"
#include "sql/dialect/old_views.h"
#include "sql/hidden_columns.h"
#include "sql/logical/statement_state.h"
#include "sql/search_path.h"
#include "sql/statement.h"
#include "sql/syntax/quoted_name.h"
#include "sql/table_scan.h"

namespace varve::sql {
namespace {

using absl::EqualsIgnoreCase;
using duckdb::CatalogEntry;
using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::make_uniq;
using duckdb::unique_ptr;
using At = duckdb::optional_ptr<duckdb::BoundAtClause>;

// A column that is gone keeps its place as a call of error() with this, since the view may not need it.
constexpr std::string_view kGone = "a view reads column";
constexpr std::string_view kOtherFields = "whose fields have changed";
// The binder makes the whole row of an entry with this tag fail likewise, in PostgreSQL's dialect.
constexpr const char* kOutdatedRowTag = "outdated row";
constexpr const char* kFieldCheck = "varve_same_fields";
// In StatementState::tables, that of the entries which stand in for changed sources.
constexpr const char* kStandInSchema = "";

struct Column {
  std::string name;
  LogicalType type;
};

std::vector<Column> ColumnsOf(CatalogEntry& entry) {
  std::vector<Column> columns;
  if (const auto* view = dynamic_cast<duckdb::ViewCatalogEntry*>(&entry)) {
    for (size_t i = 0; i < view->types.size(); ++i) {
      columns.push_back({i < view->aliases.size() ? view->aliases[i] : view->names[i], view->types[i]});
    }
    return columns;
  }
  for (const duckdb::ColumnDefinition& column : entry.Cast<duckdb::TableCatalogEntry>().GetColumns().Logical()) {
    columns.push_back({column.Name(), column.Type()});
  }
  return columns;
}

std::string FieldsOf(const LogicalType& type) {
  using duckdb::LogicalTypeId;
  if (type.id() == LogicalTypeId::ARRAY) return FieldsOf(duckdb::ArrayType::GetChildType(type));
  if (type.InternalType() == duckdb::PhysicalType::LIST) return FieldsOf(duckdb::ListType::GetChildType(type));
  std::string fields;
  if (type.id() != LogicalTypeId::STRUCT) return fields;
  for (const auto& [name, child] : duckdb::StructType::GetChildTypes(type)) {
    fields += fmt::format("{:?}({})", Lowercase(name), FieldsOf(child));
  }
  return fields;
}

// The present counts as later than any version that AT can name.
catalog::Version VersionRead(ClientContext& connection, At at) {
  const StatementContext& context = StatementState::Find(connection)->context;
  if (!at) return context.as_of.value_or(context.snapshot->version() + 1);
  return embedded::FromDuckDb([&] {
    return VersionOf(EqualsIgnoreCase(at->Unit(), "timestamp"), at->GetValue(), connection, *context.snapshot);
  });
}

struct Gone {
  bool operator==(const Gone&) const = default;

  std::string message;
  LogicalType type;
};

// A source's column among today's.
using Place = std::variant<size_t, Gone>;

std::string GoneMessage(const catalog::pb::ViewSource::Column& column, const catalog::pb::ViewSource& source,
                        std::string_view why) {
  return fmt::format("{} \"{}\" of \"{}\", {}", kGone, column.name(), source.name(), why);
}

// The types that a view lists are those of its creation, so its fields are checked once it is bound.
Place PlaceOf(const catalog::pb::ViewSource::Column& column, const catalog::pb::ViewSource& source,
              std::string_view name_today, const std::vector<Column>& today, bool is_view) {
  // Of its old type, or the columns after a spread struct would move.
  const auto gone = [&](std::string_view why) {
    return Gone{GoneMessage(column, source, why), embedded::ParseType(column.type())};
  };
  const auto found =
      std::ranges::find_if(today, [&](const Column& one) { return EqualsIgnoreCase(one.name, name_today); });
  if (name_today.empty()) return gone("which was dropped; create the view again");
  if (found == today.end()) return gone("which does not exist");
  if (!is_view && !column.fields().empty() && column.fields() != FieldsOf(found->type)) return gone(kOtherFields);
  return static_cast<size_t>(found - today.begin());
}

unique_ptr<duckdb::ParsedExpression> Failure(const Gone& gone) {
  duckdb::vector<unique_ptr<duckdb::ParsedExpression>> arguments;
  arguments.push_back(make_uniq<duckdb::ConstantExpression>(gone.message));
  auto call = make_uniq<duckdb::FunctionExpression>("error", std::move(arguments));
  // Without a type, a function of it would be folded to NULL.
  return make_uniq<duckdb::CastExpression>(gone.type, std::move(call));
}

// Gives the first argument, a column, if that has the fields of the second, its failure.
unique_ptr<duckdb::Expression> BindFieldCheck(duckdb::FunctionBindExpressionInput& input) {
  auto& arguments = input.children;
  return std::move(arguments[FieldsOf(arguments[0]->return_type) == FieldsOf(arguments[1]->return_type) ? 0 : 1]);
}

unique_ptr<duckdb::ParsedExpression> WithFieldsOf(const catalog::pb::ViewSource::Column& column,
                                                  const catalog::pb::ViewSource& source, const std::string& name) {
  auto value = make_uniq<duckdb::ColumnRefExpression>(name);
  if (column.fields().empty()) return value;
  duckdb::vector<unique_ptr<duckdb::ParsedExpression>> arguments;
  arguments.push_back(std::move(value));
  arguments.push_back(Failure({GoneMessage(column, source, kOtherFields), embedded::ParseType(column.type())}));
  return make_uniq<duckdb::FunctionExpression>(kFieldCheck, std::move(arguments));
}

class RearrangedTable : public duckdb::TableCatalogEntry {
 public:
  RearrangedTable(TableCatalogEntry& table, duckdb::SchemaCatalogEntry& parent, duckdb::CreateTableInfo& info,
                  std::vector<Place> places)
      : TableCatalogEntry(table.catalog, parent, info), table_(table), places_(std::move(places)) {}

  const TableCatalogEntry& table() const { return table_; }

  unique_ptr<duckdb::BaseStatistics> GetStatistics(ClientContext&, duckdb::column_t) override { return nullptr; }
  duckdb::TableStorageInfo GetStorageInfo(ClientContext&) override { return {}; }
  duckdb::virtual_column_map_t GetVirtualColumns() const override { return table_.GetVirtualColumns(); }
  duckdb::vector<duckdb::column_t> GetRowIdColumns() const override { return table_.GetRowIdColumns(); }

  duckdb::TableFunction GetScanFunction(ClientContext& connection, unique_ptr<duckdb::FunctionData>& data) override {
    duckdb::TableFunction function = table_.GetScanFunction(connection, data);
    auto& bound = data->Cast<TableScanData>();
    bound.entry = this;
    const auto today = std::move(*bound.scan.mutable_columns());
    bound.scan.clear_columns();
    for (const Place& place : places_) {
      const size_t* position = std::get_if<size_t>(&place);
      // No plan reads the column behind a generated one.
      *bound.scan.add_columns() = position ? today[static_cast<int>(*position)] : HiddenColumn(kRowColumn);
    }
    return function;
  }

 private:
  TableCatalogEntry& table_;
  const std::vector<Place> places_;
};

class RearrangedView : public duckdb::ViewCatalogEntry, public duckdb::ScopedView {
 public:
  RearrangedView(ViewCatalogEntry& view, duckdb::SchemaCatalogEntry& parent, duckdb::CreateViewInfo& info)
      : ViewCatalogEntry(view.catalog, parent, info), view_(dynamic_cast<ScopedView&>(view)) {}

  bool HasTypes() const override { return false; }
  unique_ptr<duckdb::ViewScope> Enter(ClientContext& connection) override { return view_.Enter(connection); }

 private:
  ScopedView& view_;
};

std::unique_ptr<CatalogEntry> Rearranged(duckdb::TableCatalogEntry& table, duckdb::SchemaCatalogEntry& parent,
                                         const catalog::pb::ViewSource& source, std::vector<Place> places) {
  duckdb::CreateTableInfo info(parent, source.name());
  for (const auto& [column, place] : std::views::zip(source.columns(), places)) {
    if (const size_t* position = std::get_if<size_t>(&place)) {
      duckdb::ColumnDefinition shown = table.GetColumn(duckdb::LogicalIndex(*position)).Copy();
      shown.SetName(column.name());
      info.columns.AddColumn(std::move(shown));
    } else {
      info.columns.AddColumn(
          {column.name(), LogicalType::BIGINT, Failure(std::get<Gone>(place)), duckdb::TableColumnType::GENERATED});
    }
  }
  return std::make_unique<RearrangedTable>(table, parent, info, std::move(places));
}

std::unique_ptr<CatalogEntry> Rearranged(duckdb::ViewCatalogEntry& view, duckdb::SchemaCatalogEntry& parent,
                                         const catalog::pb::ViewSource& source, const std::vector<Place>& places) {
  duckdb::CreateViewInfo info(parent, source.name());
  auto whole = make_uniq<duckdb::SubqueryRef>(
      duckdb::unique_ptr_cast<duckdb::SQLStatement, duckdb::SelectStatement>(view.GetQuery().Copy()), view.name);
  whole->column_name_alias = view.names;
  auto select = make_uniq<duckdb::SelectNode>();
  select->from_table = std::move(whole);
  for (const auto& [column, place] : std::views::zip(source.columns(), places)) {
    const size_t* position = std::get_if<size_t>(&place);
    select->select_list.push_back(position ? WithFieldsOf(column, source, view.names[*position])
                                           : Failure(std::get<Gone>(place)));
    info.names.push_back(column.name());
    info.types.push_back(position ? view.types[*position] : std::get<Gone>(place).type);
  }
  info.aliases = info.names;
  info.query = make_uniq<duckdb::SelectStatement>();
  info.query->node = std::move(select);
  return std::make_unique<RearrangedView>(view, parent, info);
}

bool IsCalled(const CatalogEntry& entry, const std::string& schema, const std::string& name) {
  return EqualsIgnoreCase(entry.name, name) && EqualsIgnoreCase(entry.ParentSchema().name, schema);
}

// Also under the source's name, by which the query may qualify columns. Those that `tie` lacks are found by name.
CatalogEntry& WithColumnsOf(const catalog::pb::ViewSource& source, const catalog::pb::TableRef& tie,
                            CatalogEntry& found, ClientContext& connection) {
  const std::vector<Column> today = ColumnsOf(found);
  auto* view = dynamic_cast<duckdb::ViewCatalogEntry*>(&found);
  std::vector<Place> places;
  bool has_same_row = std::cmp_equal(today.size(), source.columns_size());
  bool is_same = IsCalled(found, source.schema(), source.name());
  for (const catalog::pb::ViewSource::Column& column : source.columns()) {
    const int index = static_cast<int>(places.size());
    const std::string& name = index < tie.columns_size() ? tie.columns(index) : column.name();
    places.push_back(PlaceOf(column, source, name, today, view != nullptr));
    has_same_row = has_same_row && name == column.name() && places.back() == Place(places.size() - 1);
    is_same = is_same && (!view || column.fields().empty());
  }
  if (is_same && has_same_row) return found;

  // The same entry each time, since that is how DuckDB notices a view that reads itself.
  const std::string key =
      fmt::format("{} {:?} {}", fmt::ptr(&found), tie.SerializeAsString(), source.SerializeAsString());
  auto& entry = StatementState::Find(connection)->tables[{kStandInSchema, key, 0}];
  if (entry) return *entry;
  auto& parent = IsCalled(found, source.schema(), found.name)
                     ? found.ParentSchema()
                     : found.ParentCatalog().GetSchema(connection, source.schema());
  entry = view ? Rearranged(*view, parent, source, places)
               : Rearranged(found.Cast<duckdb::TableCatalogEntry>(), parent, source, std::move(places));
  if (!has_same_row) {
    entry->tags[kOutdatedRowTag] =
        fmt::format("{}s of \"{}\" as a whole row, and they have changed; create the view again", kGone, found.name);
  }
  return *entry;
}

void NoteColumn(catalog::pb::ViewSource& source, const Column& column, bool spreads_structs) {
  catalog::pb::ViewSource::Column& noted = *source.add_columns();
  noted.set_name(column.name);
  noted.set_type(column.type.ToString());
  if (spreads_structs) noted.set_fields(FieldsOf(column.type));
}

bool MaySpreadStructs(duckdb::Parser& parser) {
  return std::ranges::any_of(parser.statements, [](const auto& statement) {
    auto* query = dynamic_cast<duckdb::SelectStatement*>(statement.get());
    return query && Stars(*query).may_spread_structs;
  });
}

// The table that a literal names as a regclass. Empty for any other operand, and for an OID. Outside policies, a cast
// that only tries is to_regclass, which looks its name up at each read, as in PostgreSQL.
std::optional<catalog::TableName> TableNamedBy(ClientContext& connection, const duckdb::Expression& operand,
                                               const LogicalType& target, bool tries) {
  if (!target.HasAlias() || target.GetAlias() != "regclass") return std::nullopt;
  const auto* literal = dynamic_cast<const duckdb::BoundConstantExpression*>(&operand);
  if (!literal || !IsWrittenText(operand) || (tries && !StatementState::Find(connection)->evaluates_policies))
    return std::nullopt;
  const duckdb::Value& text = literal->value;
  if (text.IsNull() || std::ranges::all_of(text.ToString(), absl::ascii_isdigit)) return std::nullopt;
  const auto name = duckdb::QualifiedName::Parse(text.ToString());
  return catalog::TableName{name.schema, name.name};
}

// The one that a policy's constant names as a regnamespace. Null for any other operand, and for what is built in.
std::shared_ptr<const catalog::Table> SchemaNamedBy(ClientContext& connection, const duckdb::Expression& operand,
                                                    const LogicalType& target) {
  const StatementState& state = *StatementState::Find(connection);
  const auto written =
      state.evaluates_policies ? ConstantNameOf("regnamespace", connection, operand, target) : std::nullopt;
  if (!written) return nullptr;
  catalog::Snapshot& snapshot = *state.context.snapshot;
  const std::string name = written->starts_with('"') ? duckdb::QualifiedName::Parse(*written).name : *written;
  return embedded::FromDuckDb([&] { return snapshot.FindTable(catalog::NameOfSchema(name), snapshot.now()); });
}

void Qualify(duckdb::Expression& literal, const catalog::TableName& table) {
  literal.Cast<duckdb::BoundConstantExpression>().value = QuotedName(table.schema) + "." + QuotedName(table.name);
}

class SourcesShown : public duckdb::ViewScope,
                     public duckdb::EarlierView,
                     public duckdb::EarlierScopes,
                     public duckdb::LiteralScope {
 public:
  SourcesShown(ClientContext& connection, Dialect dialect, bool has_standard_names)
      : EarlierView{!has_standard_names}, connection_(connection), dialect_(dialect == Dialect::kPostgres) {}

  // Empty if the search path decides.
  virtual std::string SchemaAt(const std::string& name, catalog::Version at) const = 0;

  std::string SchemaOf(const std::string& name, At at) final {
    const catalog::Version version = VersionRead(connection_, at);
    return embedded::FromDuckDb([&] { return SchemaAt(name, version); });
  }

  void BeforeCast(unique_ptr<duckdb::Expression>& literal, const LogicalType& target, bool tries) final {
    const StatementState& state = *StatementState::Find(connection_);
    ShowEachName(connection_, *this, literal, target, tries);
    // As in PostgreSQL, all but a view's quoted times follow its reader's zone. A policy that reads it has its own.
    if (DependsOnZone(target) && IsWrittenText(*literal)) {
      if (time_zone_ && literal->return_type != target) ReadInZone(connection_, *time_zone_, literal, target);
    } else if (auto name = TableNamedBy(connection_, *literal, target, tries)) {
      if (name->schema.empty()) name->schema = SchemaOf(name->name, nullptr);
      if (!name->schema.empty()) Qualify(*literal, embedded::FromDuckDb([&] { return NameInCatalog(*name, nullptr); }));
    } else if (const auto role = ConstantNameOf("regrole", connection_, *literal, target);
               role && state.evaluates_policies && roles_.contains(*role)) {
      embedded::FromDuckDb([&] {
        if (!state.context.snapshot->users()->WasDropped(roles_.at(*role))) return;
        throw Error(sqlstate::kUndefinedObject, "a row policy names the role \"{}\", which was dropped", *role);
      });
    } else if (const auto schema = schemas_.empty() ? nullptr : SchemaNamedBy(connection_, *literal, target)) {
      embedded::FromDuckDb([&] { RequireSameSchema(schema->definition(), *state.context.snapshot); });
    }
  }

 protected:
  ClientContext& connection_;
  std::optional<std::string> time_zone_;
  std::map<std::string, uint64_t> roles_;
  std::map<std::string, catalog::Version> schemas_;  // As in ViewSources.

 private:
  void RequireSameSchema(const catalog::TableDefinition& schema, catalog::Snapshot& snapshot) const {
    const auto named = schemas_.find(Lowercase(schema.name.schema));
    const auto fate = snapshot.FateOf(schema.id, snapshot.version());
    if (named == schemas_.end() || (fate ? fate->created : snapshot.version() + 1) <= named->second) return;
    throw Error(sqlstate::kUndefinedSchema, "a row policy names the schema \"{}\", which was dropped",
                schema.name.schema);
  }

  duckdb::PostgresDialect dialect_;
};

class RecordedSources : public SourcesShown {
 public:
  RecordedSources(ClientContext& connection, const catalog::pb::ViewSources& sources,
                  const catalog::pb::TableOptions& options, Dialect dialect, catalog::TableId view)
      : SourcesShown(connection, dialect, sources.has_standard_names()), view_(view), all_(sources) {
    keeps_earlier_scopes = !sources.has_time_zone();
    if (sources.has_time_zone()) time_zone_ = sources.time_zone();
    for (const catalog::pb::ViewSources::Role& role : sources.roles()) roles_[role.written()] = role.id();
    for (const auto& schema : sources.schemas()) schemas_[schema.name()] = schema.made_by();
    for (const auto& [source, tie] : std::views::zip(sources.sources(), options.sources())) {
      if (source.is_tied()) ties_[&source] = &tie;
    }
  }

  bool HasTiedSourceIn(const std::string& schema) const {
    return std::ranges::any_of(ties_, [&](const auto& tie) { return EqualsIgnoreCase(tie.first->schema(), schema); });
  }

  catalog::TableName NameInCatalog(const catalog::TableName& written, At at) const {
    if (ties_.empty()) return written;
    const catalog::pb::ViewSource* source =
        Nearest(VersionRead(connection_, at), [&](const catalog::pb::ViewSource& one) {
          return !one.columns().empty() && catalog::KeyOf({one.schema(), one.name()}) == catalog::KeyOf(written);
        });
    if (!ties_.contains(source)) return written;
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
    if (tie == ties_.end() && !at) RequireSourceKeptName(connection_, found, view_);
    if (source == nullptr) return found;
    return WithColumnsOf(*source, tie != ties_.end() ? *tie->second : catalog::pb::TableRef::default_instance(), found,
                         connection_);
  }

 private:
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
    for (const catalog::pb::ViewSource& source : all_.sources()) {
      if (fits(source) && (best == nullptr || distance(source) < distance(*best))) best = &source;
    }
    return best;
  }

  const catalog::TableId view_;
  const catalog::pb::ViewSources& all_;
  std::map<const catalog::pb::ViewSource*, const catalog::pb::TableRef*> ties_;
};

class InferredSources : public SourcesShown {
 public:
  InferredSources(ClientContext& connection, OldView view)
      : SourcesShown(connection, Dialect::kDuckDb, false),
        view_(std::move(view)),
        known_(StatementState::Find(connection)->context.snapshot->old_view_sources()),
        created_(known_ ? known_->CreationOf(view_.id) : std::nullopt) {}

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
    if (!at) RequireSourceKeptName(connection_, found, view_.id);
    // A version before the view's own is one that its query names, and is as it was.
    const catalog::Version version = VersionRead(connection_, at);
    if (!created_ || found.internal || version < *created_) return found;
    // Earlier releases let the fields of structs change.
    const bool holds_fields = view_.spreads_structs && !known_->PrecedesUpgrade(version);
    // The types that an old view lists may have been stale at the upgrade, so its own sources are checked instead.
    const bool delegates = holds_fields && IsOldView(found);
    source_holds_fields_ = delegates && std::ranges::any_of(ColumnsOf(found), [](const Column& column) {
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

struct GoneColumnFinder : duckdb::LogicalOperatorVisitor {
  unique_ptr<duckdb::Expression> VisitReplace(duckdb::BoundFunctionExpression& call,
                                              unique_ptr<duckdb::Expression>*) override {
    if (call.function.name != "error") return nullptr;
    const auto* argument = dynamic_cast<duckdb::BoundConstantExpression*>(call.children[0].get());
    if (argument == nullptr || !argument->value.ToString().starts_with(kGone)) return nullptr;
    message = argument->value.ToString();
    if (!replaces) return nullptr;
    return make_uniq<duckdb::BoundConstantExpression>(duckdb::Value(call.return_type));
  }

  bool replaces = false;  // With NULL.
  std::optional<std::string> message;
};

// A WITH table that is computed once keeps all its columns.
void PreferInlining(duckdb::LogicalOperator& op) {
  if (auto* table = dynamic_cast<duckdb::LogicalMaterializedCTE*>(&op)) {
    table->materialize = duckdb::CTEMaterialize::CTE_MATERIALIZE_NEVER;
  }
  for (const auto& child : op.children) PreferInlining(*child);
}

std::optional<std::string> GoneColumnIn(duckdb::LogicalOperator& plan) {
  GoneColumnFinder finder;
  finder.VisitOperator(plan);
  return finder.message;
}

}  // namespace

CatalogEntry& SourceRecorder::Present(CatalogEntry& found, bool qualified, At at) {
  catalog::pb::ViewSource source;
  source.set_schema(found.ParentSchema().name);
  source.set_name(found.name);
  source.set_unqualified(!qualified);
  source.set_version(VersionRead(connection_, at));
  // What is built in changes only with a release.
  if (!found.internal && source.schema() != kSystemSchema) {
    for (const Column& column : ColumnsOf(found)) NoteColumn(source, column, /*spreads_structs=*/true);
  }
  if (found.type == duckdb::CatalogType::VIEW_ENTRY) {
    unbound_view_ = std::move(source);
  } else {
    Note(source);
  }
  return found;
}

void SourceRecorder::ViewIsBound(const duckdb::vector<LogicalType>& types) {
  if (!unbound_view_) return;
  for (auto [column, type] : std::views::zip(*unbound_view_->mutable_columns(), types)) {
    if (column.fields() == FieldsOf(type)) continue;
    column.set_type(duckdb::ExpressionBinder::ExchangeNullType(type).ToString());
    column.set_fields(FieldsOf(type));
  }
  Note(*std::exchange(unbound_view_, std::nullopt));
}

void SourceRecorder::Parse(duckdb::Parser& parser, const std::string& text) {
  ViewScope::Parse(parser, text);
  spreads_structs_ |= MaySpreadStructs(parser);
}

// A table that is named as a regclass is a source like one that is read, and so is kept in the same way.
void SourceRecorder::BeforeCast(unique_ptr<duckdb::Expression>& literal, const LogicalType& target, bool tries) {
  const StatementState& state = *StatementState::Find(connection_);
  ShowEachName(connection_, *this, literal, target, tries);
  if (const auto role = ConstantNameOf("regrole", connection_, *literal, target)) {
    const auto users = state.context.snapshot->users();
    const catalog::pb::User* known = users->Find(*role);
    if (known == nullptr) known = users->Find(Lowercase(duckdb::QualifiedName::Parse(*role).name));
    if (known == nullptr) return;
    catalog::pb::ViewSources::Role& noted = *found_.add_roles();
    noted.set_written(*role);
    noted.set_id(known->id());
  }
  if (const auto schema = SchemaNamedBy(connection_, *literal, target)) {
    catalog::pb::ViewSources::Schema& noted = *found_.add_schemas();
    noted.set_name(Lowercase(schema->definition().name.schema));
    if (schema->definition().id != 0) noted.set_made_by(state.context.snapshot->version());
  }
  const auto written = TableNamedBy(connection_, *literal, target, tries);
  if (!written) return;
  const bool is_qualified = !written->schema.empty();
  std::vector<std::string> schemas = SearchPathOf(state.context.settings, state.context.client);
  if (is_qualified) schemas.assign(1, written->schema);
  for (const std::string& schema : schemas) {
    const auto table = embedded::FromDuckDb(
        [&] { return state.context.snapshot->FindTable({schema, written->name}, state.default_version()); });
    if (!table || written->name.empty()) continue;
    catalog::pb::ViewSource source;
    source.set_schema(table->definition().name.schema);
    source.set_name(table->definition().name.name);
    source.set_unqualified(!is_qualified);
    source.set_version(VersionRead(connection_, nullptr));
    for (const catalog::pb::Column& column : table->definition().columns)
      NoteColumn(source, {column.name(), embedded::ParseType(column.type())}, /*spreads_structs=*/true);
    Qualify(*literal, table->definition().name);
    return Note(source);
  }
}

void SourceRecorder::Finish(const std::string& text) {
  // current_user is bound to a constant, which looks like a written name.
  const std::string maker = StatementState::Find(connection_)->context.client.user();
  const auto is_unwritten = [&, lower = Lowercase(text)](const std::string& name) {
    return !lower.contains(Lowercase(EqualsIgnoreCase(name, maker) ? duckdb::Value(maker).ToSQLString()
                                                                   : absl::StrReplaceAll(name, {{"'", "''"}})));
  };
  using Found = catalog::pb::ViewSources;
  auto& roles = *found_.mutable_roles();
  roles.erase(std::ranges::remove_if(roles, is_unwritten, &Found::Role::written).begin(), roles.end());
  auto& schemas = *found_.mutable_schemas();
  schemas.erase(std::ranges::remove_if(schemas, is_unwritten, &Found::Schema::name).begin(), schemas.end());
  found_.set_time_zone(embedded::TimeZoneOf(connection_));
  if (spreads_structs_) return;
  for (catalog::pb::ViewSource& source : *found_.mutable_sources()) {
    for (catalog::pb::ViewSource::Column& column : *source.mutable_columns()) column.clear_fields();
  }
}

void SourceRecorder::Note(const catalog::pb::ViewSource& source) {
  const auto bytes = [](const catalog::pb::ViewSource& one) { return one.SerializeAsString(); };
  if (!std::ranges::contains(found_.sources(), bytes(source), bytes)) *found_.add_sources() = source;
}

unique_ptr<duckdb::ViewScope> ShowSources(ClientContext& connection, const catalog::pb::ViewSources& sources,
                                          const catalog::pb::TableOptions& options, Dialect dialect,
                                          catalog::TableId view) {
  return make_uniq<RecordedSources>(connection, sources, options, dialect, view);
}

unique_ptr<duckdb::ViewScope> ShowSources(ClientContext& connection, OldView view) {
  const auto* reader = dynamic_cast<InferredSources*>(duckdb::ViewScope::Current());
  view.spreads_structs |= reader != nullptr && reader->source_holds_fields();
  return make_uniq<InferredSources>(connection, std::move(view));
}

bool IsBindingOldView() { return dynamic_cast<InferredSources*>(duckdb::ViewScope::Current()) != nullptr; }

catalog::TableName NameInCatalog(const catalog::TableName& written, At at) {
  const auto* view = dynamic_cast<RecordedSources*>(duckdb::ViewScope::Current());
  return view ? view->NameInCatalog(written, at) : written;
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

void NoteFound(const catalog::TableName& table, bool qualified, catalog::Version at) {
  auto* recorder = dynamic_cast<SourceRecorder*>(duckdb::ViewScope::Current());
  if (recorder == nullptr) return;
  catalog::pb::ViewSource source;
  source.set_schema(table.schema);
  source.set_name(table.name);
  source.set_unqualified(!qualified);
  source.set_version(at);
  recorder->Note(source);
}

const duckdb::TableCatalogEntry* TableBehind(const duckdb::TableCatalogEntry* entry) {
  const auto* rearranged = dynamic_cast<const RearrangedTable*>(entry);
  return rearranged ? &rearranged->table() : entry;
}

duckdb::ScalarFunction FieldCheckFunction() {
  duckdb::ScalarFunction check(kFieldCheck, {LogicalType::ANY, LogicalType::ANY}, LogicalType::VARCHAR, nullptr);
  check.bind_expression = BindFieldCheck;
  check.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  return check;
}

void RequireViewsColumns(const BoundQuery& query) {
  ClientContext& connection = query.binder->context;
  const auto& entries = StatementState::Find(connection)->tables;
  if (entries.empty() || std::get<0>(entries.begin()->first) != kStandInSchema || !GoneColumnIn(*query.plan)) return;
  auto needed = query.plan->Copy(connection);
  PreferInlining(*needed);
  duckdb::Optimizer optimizer(*query.binder, connection);
  needed = duckdb::CTEInlining(optimizer).Optimize(std::move(needed));
  duckdb::RemoveUnusedColumns(*query.binder, connection, /*is_root=*/true).VisitOperator(*needed);
  if (const auto message = GoneColumnIn(*needed)) throw Error(sqlstate::kUndefinedColumn, "{}", *message);
  GoneColumnFinder unneeded;
  unneeded.replaces = true;
  unneeded.VisitOperator(*query.plan);
}

}  // namespace varve::sql
