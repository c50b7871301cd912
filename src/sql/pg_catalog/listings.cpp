// varve_catalog(name): the rows from which the catalogs' views are made.

#include <duckdb/main/extension/extension_loader.hpp>

#include <generator>

#include "embedded/column_default.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "pgtypes/oids.h"
#include "pgtypes/types.h"
#include "sql/bind/snapshot_schema.h"
#include "sql/pg_catalog/objects.h"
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
    co_yield Row{Number(oid), table.name.name, Number(relation.schema), stored ? "r" : "v",
                 Number(table.columns.size())};
  }
}

Rows Columns(ClientContext* connection) {
  for (const auto& [oid, relation] : Objects::Of(*connection).relations) {
    for (int64_t number = 0; const catalog::pb::Column& column : relation.definition->columns) {
      pgtypes::ResultColumn described = pgtypes::DescribeColumn(column.name(), embedded::ParseType(column.type()));
      if (column.max_characters() != 0) {
        described.type = column.is_padded() ? pgtypes::oid::kBpchar : pgtypes::oid::kVarchar;
        described.modifier = static_cast<int32_t>(column.max_characters() + pgtypes::kModifierBias);
      }
      co_yield Row{Number(oid),
                   column.name(),
                   Number(++number),
                   Number(described.type),
                   Number(described.modifier),
                   Value::BOOLEAN(column.not_null()),
                   column.has_default_value() ? Value(embedded::DefaultValue(column).ToSQLString()) : Value()};
    }
  }
}

Rows Types(ClientContext*) {
  for (const pgtypes::PgType& type : pgtypes::PgTypes()) {
    co_yield Row{Number(type.oid), type.name,         Number(type.length), std::string(1, type.category),
                 Number(0),        Number(type.array)};
    co_yield Row{Number(type.array), std::string("_") + type.name, Number(-1), "A", Number(type.oid), Number(0)};
  }
}

Rows Roles(ClientContext* connection) {
  const Objects& objects = Objects::Of(*connection);
  const auto users = objects.state.context.snapshot->users();
  for (const auto& [oid, role] : objects.roles) {
    co_yield Row{Number(oid), role.name, Value::BOOLEAN(objects.RightsOf(oid).is_admin()),
                 Value::BOOLEAN(role.id == 0 || !users->Require(role.name).verifier().empty())};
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
  constexpr Oid kClassCatalog = 1259;
  constexpr Oid kSchemaCatalog = 2615;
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
  for (const auto& [name, value] : all) co_yield Row{name, value};
}

// Those of sys.queries, which holds only what the user may see.
Rows Statements(ClientContext* connection) {
  for (const SystemTable& table : StatementState::Find(*connection)->context.system_tables) {
    if (table.name != "queries") continue;
    for (const TextRow& cells : table.rows()) {
      Row row;
      for (const char* name : {"pid", "user_name", "state", "started_at", "sql"}) {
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
      {"relations", Relations, "STRUCT(oid oid, name text, namespace oid, kind text, width int2)"},
      {"columns", Columns,
       "STRUCT(relation oid, name text, number int2, typid oid, modifier int4, not_null bool, "
       "default_sql text)"},
      {"types", Types, "STRUCT(oid oid, name text, length int2, category text, element oid, array_type oid)"},
      {"roles", Roles, "STRUCT(oid oid, name text, is_admin bool, can_log_in bool)"},
      {"memberships", Memberships, "STRUCT(roleid oid, member oid)"},
      {"comments", Comments, "STRUCT(objoid oid, classoid oid, objsubid int4, description text)"},
      {"statements", Statements, "STRUCT(pid int4, user_name text, state text, started_at timestamptz, sql text)"},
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

void InstallListings(ClientContext& connection) {
  duckdb::ExtensionLoader(*connection.db, kDatabaseName)
      .RegisterFunction(duckdb::TableFunction("varve_catalog", {LogicalType::VARCHAR}, Scan, Bind, Start));
}

}  // namespace varve::sql::pg
