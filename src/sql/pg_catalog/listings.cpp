// varve_catalog(name): the rows from which the catalogs' views are made.

#include <duckdb/main/extension/extension_loader.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <generator>

#include "base/text.h"
#include "catalog/tables/view_ties.h"
#include "embedded/column_default.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "pgtypes/dimensions.h"
#include "pgtypes/oids.h"
#include "pgtypes/open_number.h"
#include "pgtypes/types.h"
#include "sql/bind/snapshot_schema.h"
#include "sql/dialect/text_lengths.h"
#include "sql/followed_settings.h"
#include "sql/pg_catalog/objects.h"
#include "sql/pg_catalog/oid_columns.h"
#include "sql/setting_names.h"
#include "sql/statement.h"

namespace varve::sql::pg {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::Value;
using Row = std::vector<Value>;
using Rows = std::generator<Row, void, std::allocator<Row>>;  // GCC warns wrongly about the default allocator.

Value Number(int64_t number) { return Value::BIGINT(number); }

Rows Schemas(ClientContext* connection) {
  for (const auto& [oid, name] : Objects::Of(*connection).schemas) co_yield Row{Number(oid), name};
}

Rows Relations(ClientContext* connection) {
  for (const auto& [oid, relation] : Objects::Of(*connection).relations) {
    const catalog::TableDefinition& table = *relation.definition;
    const bool stored = !relation.built_in && table.kind == catalog::pb::TABLE;
    const char* kind = stored ? "r" : table.options.is_materialized() ? "m" : "v";
    const bool has_index = !std::ranges::all_of(table.options.keys(), &catalog::pb::Key::has_referenced);
    co_yield Row{Number(oid),
                 table.name.name,
                 Number(relation.schema),
                 relation.is_index ? "i" : kind,
                 Number(table.columns.size()),
                 Value::BOOLEAN(has_index),
                 Value::BOOLEAN(table.options.row_security().is_enabled())};
  }
}

Value DefaultText(const catalog::pb::Column& column) {
  if (column.has_default_value()) return embedded::DefaultValue(column).ToSQLString();
  return column.default_expression().empty() ? Value() : column.default_expression();
}

Rows Columns(ClientContext* connection) {
  const bool is_postgres =
      Objects::Of(*connection).state.context.Setting(kDialectSetting) == NameOf(Dialect::kPostgres);
  for (const auto& [oid, relation] : Objects::Of(*connection).relations) {
    for (int64_t number = 0; const catalog::pb::Column& column : relation.definition->columns) {
      const LogicalType type = embedded::ParseType(column.type());
      auto described = pgtypes::DescribeColumn(column.name(), is_postgres ? pgtypes::WithDimensions(type) : type);
      if (const auto length = embedded::TextLength::Of(column)) {
        described.type = dialect::OidOfText(length, type);
        if (length.is_limited()) described.modifier = static_cast<int32_t>(length.characters + pgtypes::kModifierBias);
      }
      if (type == LogicalType::TIMESTAMP_S) described.modifier = 0;
      if (type == LogicalType::TIMESTAMP_MS) described.modifier = 3;
      if (column.has_time_places()) described.modifier = static_cast<int32_t>(column.time_places());
      co_yield Row{Number(oid),
                   column.name(),
                   Number(++number),
                   Number(described.type),
                   Number(described.modifier),
                   Value::BOOLEAN(column.not_null()),
                   DefaultText(column)};
    }
  }
}

// A view with itself and, if it is tied, with its sources. Tools expect it to go with those through a rename and a
// drop.
Rows Dependencies(ClientContext* connection) {
  const Objects& objects = Objects::Of(*connection);
  for (const auto& [oid, relation] : objects.relations) {
    if (relation.definition->kind != catalog::pb::VIEW) continue;
    std::set<Oid> sources = {oid};
    for (const catalog::pb::TableRef& source : relation.definition->options.sources()) {
      if (!catalog::IsTied(*relation.definition) || source.id() != 0) continue;
      sources.insert(objects.FindRelation(source.schema(), source.name()).value_or(oid));
    }
    for (const Oid source : sources) co_yield Row{Number(oid), Number(source)};
  }
}

Rows Types(ClientContext*) {
  for (const pgtypes::PgType& type : pgtypes::PgTypes()) {
    co_yield Row{Number(type.oid),
                 type.name,
                 Number(type.length),
                 std::string(1, type.category),
                 Number(0),
                 Number(type.array),
                 FunctionStem(type.name),
                 Number(0),
                 "b"};
    co_yield Row{Number(type.array),
                 std::string("_") + type.name,
                 Number(-1),
                 "A",
                 Number(type.oid),
                 Number(0),
                 "array_",
                 Number(0),
                 "b"};
  }
  co_yield Row{Number(pgtypes::kOpenNumber), pgtypes::kNameOfOpenNumber,     Number(-1), "N", Number(0), Number(0),
               FunctionStem("numeric"),      Number(pgtypes::oid::kNumeric), "d"};
}

Rows Functions(ClientContext*) {
  for (const auto& [oid, name] : TypeFunctions()) co_yield Row{Number(oid), name};
}

Value Places(const std::vector<int16_t>& places) {
  duckdb::vector<Value> values;
  std::ranges::transform(places, std::back_inserter(values), Value::SMALLINT);
  return places.empty() ? Value() : Value::LIST(LogicalType::SMALLINT, std::move(values));
}

Rows Keys(ClientContext* connection) {
  const Objects& objects = Objects::Of(*connection);
  for (const auto& [oid, key] : objects.keys) {
    const Relation& table = objects.relations.at(key.table);
    co_yield Row{Number(oid),
                 key.declared->name(),
                 catalog::pb::Key::Kind_Name(key.declared->kind()),
                 Number(table.schema),
                 table.definition->name.schema,
                 Number(key.table),
                 table.definition->name.name,
                 Places(key.columns),
                 Number(key.referenced),
                 Places(key.referenced_columns)};
  }
}

Rows Policies(ClientContext* connection) {
  for (const auto& [oid, relation] : Objects::Of(*connection).relations) {
    for (const catalog::pb::Policy& policy : relation.definition->options.row_security().policies()) {
      duckdb::vector<Value> roles;
      for (const uint64_t id : policy.role_ids()) roles.push_back(Number(id == 0 ? 0 : kFirstRoleOid + id));
      Row row{Number(oid),
              policy.name(),
              catalog::pb::Policy::Command_Name(policy.command()),
              Value::BOOLEAN(!policy.is_restrictive()),
              Value::LIST(LogicalType::BIGINT, std::move(roles)),
              policy.has_old_rows() ? Value(policy.old_rows().text()) : Value(),
              policy.has_new_rows() ? Value(policy.new_rows().text()) : Value()};
      co_yield std::move(row);
    }
  }
}

Value PrivilegesOf(const catalog::pb::Grant& grant) {
  duckdb::vector<Value> names;
  if (grant.level() != catalog::pb::NONE) names.emplace_back("SELECT");
  const bool writes = grant.level() >= catalog::pb::WRITE;
  names.append_range(catalog::NamesOfActions(catalog::pb::ALL_ACTIONS & (writes ? ~0U : grant.actions())));
  return Value::LIST(LogicalType::VARCHAR, std::move(names));
}

// The grants on each table and on its schema. Whoever may revoke them sees them all, and counts as their grantor, since
// dbt revokes only those that its user gave. Others see their own.
Rows Grants(ClientContext* connection) {
  const Objects& objects = Objects::Of(*connection);
  const auto users = objects.state.context.snapshot->users();
  const std::string asking = objects.state.context.client.user();
  const catalog::Rights rights = objects.RightsOf(objects.FindRole(asking).value_or(0));
  using Object = std::pair<catalog::TableId, std::string>;
  using Granted = std::pair<const catalog::pb::User*, const catalog::pb::Grant*>;
  std::multimap<Object, Granted> grants;
  for (const catalog::pb::User* user : users->All()) {
    for (const catalog::pb::Grant& grant : user->grants()) {
      if (grant.scope() > catalog::pb::Grant::SCHEMA) continue;
      grants.emplace(Object(grant.table_id(), grant.name()), std::pair(user, &grant));
    }
  }
  for (const auto& [oid, relation] : objects.relations) {
    if (relation.built_in || relation.is_index) continue;
    const catalog::TableDefinition& table = *relation.definition;
    const bool administers = rights.OnTableIn(table.name.schema, table.id) == catalog::pb::ADMIN;
    std::vector<Granted> held;
    for (const Object& object : {Object(table.id, ""), Object(0, Lowercase(table.name.schema))}) {
      for (auto [entry, end] = grants.equal_range(object); entry != end; ++entry) held.push_back(entry->second);
    }
    const auto staged = catalog::NewGrantsOn(table);
    for (const auto& [name, grant] : staged) {
      if (grant.scope() == catalog::pb::Grant::TABLE) held.emplace_back(&users->Require(name), &grant);
    }
    for (const auto& [user, grant] : held) {
      if (!administers && !rights.HasRole(user->name())) continue;
      Row row{Number(oid), administers ? asking : catalog::kAdminUser, user->id() == 0 ? "PUBLIC" : user->name(),
              PrivilegesOf(*grant), Value::BOOLEAN(grant->level() == catalog::pb::ADMIN)};
      co_yield std::move(row);
    }
  }
}

Rows Roles(ClientContext* connection) {
  const Objects& objects = Objects::Of(*connection);
  const auto users = objects.state.context.snapshot->users();
  for (const auto& [oid, role] : objects.roles) {
    co_yield Row{Number(oid), role.name, Value::BOOLEAN(objects.RightsOf(oid).is_admin()),
                 Value::BOOLEAN(role.id == 0 || catalog::CanLogIn(users->Require(role.name)))};
  }
}

Rows Memberships(ClientContext* connection) {
  const Objects& objects = Objects::Of(*connection);
  const auto users = objects.state.context.snapshot->users();
  for (const auto& [oid, member] : objects.roles) {
    if (member.id == 0) continue;
    for (const catalog::pb::Membership& membership : users->Require(member.name).roles()) {
      co_yield Row{Number(kFirstRoleOid + users->Require(membership.role()).id()), Number(oid)};
    }
  }
}

Rows Comments(ClientContext* connection) {
  const Objects& objects = Objects::Of(*connection);
  for (const auto& [oid, relation] : objects.relations) {
    const std::vector<catalog::pb::Column>& columns = relation.definition->columns;
    for (const catalog::pb::Comment& comment : relation.definition->options.comments()) {
      const auto column = std::ranges::find(columns, comment.column_id(), &catalog::pb::Column::id);
      if (comment.column_id() != 0 && column == columns.end()) continue;
      co_yield Row{Number(oid), Number(kClassCatalog),
                   Number(column == columns.end() ? 0 : column - columns.begin() + 1), comment.text()};
    }
  }
  for (const catalog::TableDefinition& schema : ListObjects(objects.state)) {
    if (schema.kind != catalog::pb::SCHEMA || schema.options.comments().empty()) continue;
    const auto named =
        std::ranges::find(objects.schemas, schema.name.schema, [](const auto& entry) { return entry.second; });
    co_yield Row{Number(named->first), Number(kSchemaCatalog), Number(0), schema.options.comments(0).text()};
  }
}

Rows Settings(ClientContext* connection) {
  const StatementContext& context = StatementState::Find(*connection)->context;
  SettingValues all = context.settings;
  all.insert_range(context.client.AllSettings());
  const bool is_postgres = context.Setting(kDialectSetting) == NameOf(Dialect::kPostgres);
  for (const auto& [name, value] : all) co_yield Row{is_postgres ? WithCapitals(name) : name, value};
}

// Those of sys.queries, which holds only what the user may see.
Rows Statements(ClientContext* connection) {
  for (const SystemTable& table : StatementState::Find(*connection)->context.system_tables()) {
    if (table.name != "queries") continue;
    for (const TextRow& cells : table.rows()) {
      Row row;
      for (const char* name : {"pid", "user_name", "state", "started_at", "sql", "application_name"}) {
        const auto place = std::ranges::find(table.columns, name, &decltype(table.columns)::value_type::first);
        const auto& cell = cells.at(place - table.columns.begin());
        row.push_back(cell ? Value(*cell) : Value());
      }
      co_yield std::move(row);
    }
  }
}

struct Listing {
  std::string name;
  Rows (*rows)(ClientContext*);
  const char* type;  // Of a row.
};

const std::vector<Listing>& Listings() {
  static const std::vector<Listing> listings = {
      {"schemas", Schemas, "STRUCT(oid oid, name text)"},
      {"relations", Relations,
       "STRUCT(oid oid, name text, namespace oid, kind text, width int2, has_index bool, has_rules bool)"},
      {"columns", Columns,
       "STRUCT(relation oid, name text, number int2, typid oid, modifier int4, not_null bool, "
       "default_sql text)"},
      {"dependencies", Dependencies, "STRUCT(reader oid, source oid)"},
      {"types", Types,
       "STRUCT(oid oid, name text, length int2, category text, element oid, array_type oid, stem text, base oid, "
       "typtype text)"},
      {"functions", Functions, "STRUCT(oid oid, name text)"},
      {"keys", Keys,
       "STRUCT(oid oid, name text, kind text, namespace oid, schema_name text, relation oid, table_name text, places "
       "int2[], referenced oid, referenced_places int2[])"},
      {"policies", Policies,
       "STRUCT(relation oid, name text, command text, permissive bool, roles oid[], old_rows text, new_rows text)"},
      {"grants", Grants, "STRUCT(relation oid, grantor text, grantee text, privileges text[], may_grant bool)"},
      {"roles", Roles, "STRUCT(oid oid, name text, is_admin bool, can_log_in bool)"},
      {"memberships", Memberships, "STRUCT(roleid oid, member oid)"},
      {"comments", Comments, "STRUCT(objoid oid, classoid oid, objsubid int4, description text)"},
      {"statements", Statements,
       "STRUCT(pid int4, user_name text, state text, started_at timestamptz, sql text, application text)"},
      {"settings", Settings, "STRUCT(name text, setting text)"},
  };
  return listings;
}

struct Choice : duckdb::TableFunctionData {
  explicit Choice(const Listing& chosen) : listing(chosen) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<Choice>(listing); }

  const Listing& listing;
};

struct Progress : duckdb::GlobalTableFunctionState {
  explicit Progress(Rows all) : rows(std::move(all)), next(rows.begin()) {}

  Rows rows;
  std::ranges::iterator_t<Rows> next;
};

duckdb::unique_ptr<duckdb::FunctionData> Bind(ClientContext&, duckdb::TableFunctionBindInput& input,
                                              duckdb::vector<LogicalType>& types, duckdb::vector<std::string>& names) {
  const auto listing = std::ranges::find(Listings(), input.inputs.at(0).ToString(), &Listing::name);
  if (listing == Listings().end())
    embedded::ThrowThroughDuckDb(Error(sqlstate::kInvalidParameter, "there is no such listing"));
  if (listing->name == "settings") SettingsWatch::Note({.lists_all = true});
  const LogicalType row = embedded::ParseType(listing->type);
  for (const auto& [name, type] : duckdb::StructType::GetChildTypes(row)) {
    names.push_back(name);
    types.push_back(type);
  }
  return duckdb::make_uniq<Choice>(*listing);
}

duckdb::unique_ptr<duckdb::GlobalTableFunctionState> Start(ClientContext& connection,
                                                           duckdb::TableFunctionInitInput& input) {
  return embedded::FromDuckDb(
      [&] { return duckdb::make_uniq<Progress>(input.bind_data->Cast<Choice>().listing.rows(&connection)); });
}

void Scan(ClientContext&, duckdb::TableFunctionInput& input, duckdb::DataChunk& out) {
  auto& progress = input.global_state->Cast<Progress>();
  size_t count = 0;
  for (; count < STANDARD_VECTOR_SIZE && progress.next != progress.rows.end(); ++count) {
    const Row row = *progress.next;
    for (size_t column = 0; column < row.size(); ++column) out.SetValue(column, count, row[column]);
    embedded::FromDuckDb([&] { ++progress.next; });
  }
  out.SetCardinality(count);
}

}  // namespace

CatalogValue ValueInListing(const duckdb::FunctionData* scan, const std::string& column) {
  const auto* choice = dynamic_cast<const Choice*>(scan);
  if (choice == nullptr) return CatalogValue::kOther;
  // asyncpg knows a domain only if this comes as a byte.
  if (column == "typtype") return CatalogValue::kByte;
  // In PostgreSQL, only a setting's name is a text.
  if (column.ends_with("name") && choice->listing.name != "settings") return CatalogValue::kName;
  const std::vector<std::string_view> fields = absl::StrSplit(choice->listing.type, absl::ByAnyChar("(,)"));
  const bool is_oid = std::ranges::any_of(
      fields, [&](std::string_view field) { return absl::StripAsciiWhitespace(field) == column + " oid"; });
  return is_oid ? CatalogValue::kOid : CatalogValue::kOther;
}

void InstallListings(ClientContext& connection) {
  duckdb::ExtensionLoader(*connection.db, kDatabaseName)
      .RegisterFunction(duckdb::TableFunction("varve_catalog", {LogicalType::VARCHAR}, Scan, Bind, Start));
}

}  // namespace varve::sql::pg
