#include "sql/bind/source_columns.h"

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
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/subqueryref.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>
#include <duckdb/planner/view_scope.hpp>
#include <duckdb/storage/table_storage_info.hpp>

#include <absl/strings/match.h>

#include "base/text.h"
#include "embedded/column_type.h"
#include "sql/hidden_columns.h"
#include "sql/logical/statement_state.h"
#include "sql/table_scan.h"

namespace varve::sql {
namespace {

using absl::EqualsIgnoreCase;
using duckdb::CatalogEntry;
using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::make_uniq;
using duckdb::unique_ptr;

// A column that is gone keeps its place as a call of error() with this, since the view may not need it.
constexpr std::string_view kGone = "a view reads column";
constexpr std::string_view kOtherFields = "whose fields have changed";
// The binder makes the whole row of an entry with this tag fail likewise, in PostgreSQL's dialect.
constexpr const char* kOutdatedRowTag = "outdated row";
constexpr const char* kFieldCheck = "varve_same_fields";
// In StatementState::tables, that of the entries which stand in for changed sources.
constexpr const char* kStandInSchema = "";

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
              std::string_view name_today, const std::vector<SourceColumn>& today, bool is_view) {
  // Of its old type, or the columns after a spread struct would move.
  const auto gone = [&](std::string_view why) {
    return Gone{GoneMessage(column, source, why), embedded::ParseType(column.type())};
  };
  const auto found =
      std::ranges::find_if(today, [&](const SourceColumn& one) { return EqualsIgnoreCase(one.name, name_today); });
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

std::vector<SourceColumn> ColumnsOfSource(CatalogEntry& entry) {
  std::vector<SourceColumn> columns;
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

bool IsCalled(const CatalogEntry& entry, const std::string& schema, const std::string& name) {
  return EqualsIgnoreCase(entry.name, name) && EqualsIgnoreCase(entry.ParentSchema().name, schema);
}

CatalogEntry& WithColumnsOf(const catalog::pb::ViewSource& source, const catalog::pb::TableRef& tie,
                            CatalogEntry& found, ClientContext& connection) {
  const std::vector<SourceColumn> today = ColumnsOfSource(found);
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

void NoteColumn(catalog::pb::ViewSource& source, const SourceColumn& column, bool spreads_structs) {
  catalog::pb::ViewSource::Column& noted = *source.add_columns();
  noted.set_name(column.name);
  noted.set_type(column.type.ToString());
  if (spreads_structs) noted.set_fields(FieldsOf(column.type));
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
