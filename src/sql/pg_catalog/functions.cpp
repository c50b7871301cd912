// The types that name objects, such as regclass, and the functions that look objects up.

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/common/operator/cast_operators.hpp>
#include <duckdb/function/cast/cast_function_set.hpp>
#include <duckdb/parser/parsed_data/create_scalar_function_info.hpp>
#include <duckdb/parser/parsed_data/create_type_info.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/literal_scope.hpp>
#include <duckdb/planner/view_scope.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/text.h"
#include "catalog/names.h"
#include "embedded/instance.h"
#include "sql/bind/views.h"
#include "sql/pg_catalog/objects.h"
#include "sql/pg_catalog/pg_catalog.h"
#include "sql/pg_catalog/policy_call.h"
#include "sql/search_path.h"
#include "sql/syntax/quoted_name.h"
#include "sql/syntax/tokens.h"

namespace varve::sql::pg {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::Value;
using Name = std::optional<std::string>;

template <typename T>
const T* Lookup(const std::map<Oid, T>& objects, Oid oid) {
  const auto found = objects.find(oid);
  return found == objects.end() ? nullptr : &found->second;
}

Name NameOfRelation(ClientContext& connection, Oid oid) {
  const Objects& objects = Objects::Of(connection);
  const Relation* relation = Lookup(objects.relations, oid);
  return relation ? Name(objects.NameOf(*relation)) : std::nullopt;
}

Name NameOfSchema(ClientContext& connection, Oid oid) {
  const std::string* name = Lookup(Objects::Of(connection).schemas, oid);
  return name ? Name(QuotedName(*name)) : std::nullopt;
}

Name NameOfRole(ClientContext& connection, Oid oid) {
  const catalog::Principal* role = Lookup(Objects::Of(connection).roles, oid);
  return role ? Name(QuotedName(role->name)) : std::nullopt;
}

Name NameOfFunction(ClientContext&, Oid oid) {
  const std::string* name = Lookup(TypeFunctions(), oid);
  return name ? Name(*name) : std::nullopt;
}

std::optional<Oid> FindFunction(ClientContext&, const std::string& name) {
  if (name == "-") return 0;
  for (const auto& [oid, known] : TypeFunctions()) {
    if (name == known || name == fmt::format("{}.{}", kCatalogSchema, known)) return oid;
  }
  return std::nullopt;
}

template <std::optional<Oid> (Objects::*kFind)(const std::string&) const>
std::optional<Oid> Find(ClientContext& connection, const std::string& name) {
  return (Objects::Of(connection).*kFind)(name);
}

// A type whose values are OIDs, written and shown as names.
struct Reference {
  LogicalType type() const {
    LogicalType aliased = LogicalType::BIGINT;
    aliased.SetAlias(type_name);
    return aliased;
  }

  const char* type_name;
  const char* noun;
  std::string_view missing_code;
  std::optional<Oid> (*find)(ClientContext&, const std::string&);
  Name (*name)(ClientContext&, Oid);
};

constexpr Reference kClass{"regclass", "relation", sqlstate::kUndefinedTable, Find<&Objects::FindRelation>,
                           NameOfRelation};
constexpr Reference kSchema{"regnamespace", "schema", sqlstate::kUndefinedSchema, Find<&Objects::FindSchema>,
                            NameOfSchema};
constexpr Reference kRole{"regrole", "role", sqlstate::kUndefinedObject, Find<&Objects::FindRole>, NameOfRole};
constexpr Reference kType{"regtype", "type", sqlstate::kUndefinedObject,
                          [](ClientContext&, const std::string& name) { return FindType(name); },
                          [](ClientContext&, Oid oid) { return FormatType(oid, -1); }};
constexpr Reference kFunction{"regproc", "function", "42883", FindFunction, NameOfFunction};
constexpr std::array kReferences = {kClass, kSchema, kRole, kType, kFunction};

struct CastData : duckdb::BoundCastData {
  CastData(ClientContext& asking, const Reference& kind) : connection(asking), reference(kind) {}
  duckdb::unique_ptr<BoundCastData> Copy() const override { return duckdb::make_uniq<CastData>(connection, reference); }

  // Empty if the text names nothing.
  std::optional<Value> Cast(const Value& value) const {
    Oid oid = 0;
    if (value.type().id() == LogicalType::BIGINT) {
      oid = duckdb::BigIntValue::Get(value);
      return reference.name(connection, oid).value_or(oid == 0 ? "-" : std::to_string(oid));
    }
    const std::string& text = duckdb::StringValue::Get(value);
    if (!absl::SimpleAtoi(text, &oid)) return reference.find(connection, text).transform(Value::BIGINT);
    if (reference.find != kRole.find && reference.find != kSchema.find) return Value::BIGINT(oid);
    // Digits may be a user's name. A policy never takes them for an OID, which would be another role's.
    const std::optional<Oid> named = reference.find(connection, text);
    return named || Objects::Of(connection).is_for_policy() ? named.transform(Value::BIGINT) : Value::BIGINT(oid);
  }

  ClientContext& connection;
  const Reference& reference;
};

bool CastNames(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t count,
               duckdb::CastParameters& parameters) {
  const auto& data = parameters.cast_data->Cast<CastData>();
  bool all_found = true;
  for (size_t row = 0; row < count; ++row) {
    const Value value = source.GetValue(row);
    const std::optional<Value> cast = value.IsNull() ? Value() : embedded::FromDuckDb([&] { return data.Cast(value); });
    if (!cast) {
      const Error missing(data.reference.missing_code, "{} \"{}\" does not exist", data.reference.noun,
                          value.ToString());
      if (!parameters.error_message) embedded::ThrowThroughDuckDb(missing);
      *parameters.error_message = missing.what();
      all_found = false;
    }
    result.SetValue(row, cast.value_or(Value()));
  }
  if (count == 1) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
  return all_found;
}

duckdb::BoundCastInfo BindNameCast(duckdb::BindCastInput& input, const LogicalType& source, const LogicalType& target) {
  if (!input.context) return duckdb::DefaultCasts::GetDefaultCastFunction(input, source, target);
  // It may be folded into a constant, after which nothing would show that the answer depends on the catalog.
  if (StatementState* state = StatementState::Find(*input.context)) state->stability.stable = false;
  const std::string name = (source.HasAlias() ? source : target).GetAlias();
  const Reference& reference = *std::ranges::find(kReferences, name, &Reference::type_name);
  return {CastNames, duckdb::make_uniq<CastData>(*input.context, reference)};
}

void AddType(ClientContext& connection, const std::string& name, const LogicalType& type) {
  duckdb::CreateTypeInfo info(name, type);
  info.internal = true;
  duckdb::Catalog::GetSystemCatalog(connection)
      .CreateType(duckdb::CatalogTransaction::GetSystemTransaction(*connection.db), info);
}

void AddReference(ClientContext& connection, const LogicalType& type) {
  constexpr int64_t kImplicit = 200;
  AddType(connection, type.GetAlias(), type);
  auto& casts = duckdb::CastFunctionSet::Get(connection);
  casts.RegisterCastFunction(LogicalType::VARCHAR, type, BindNameCast, kImplicit);
  casts.RegisterCastFunction(type, LogicalType::VARCHAR, BindNameCast);
  const auto as_number = duckdb::DefaultCasts::GetDefaultCastFunction;
  casts.RegisterCastFunction(type, LogicalType::BIGINT, as_number, kImplicit);
  for (const auto number : {LogicalType::SMALLINT, LogicalType::INTEGER, LogicalType::UINTEGER, LogicalType::BIGINT}) {
    casts.RegisterCastFunction(number, type, as_number, kImplicit);
  }
}

// One row's call of a function. No argument is NULL.
struct Call {
  const Objects& objects() const { return Objects::Of(connection); }
  Oid oid(size_t index) const { return duckdb::BigIntValue::Get(arguments.at(index)); }
  std::string text(size_t index) const { return arguments.at(index).ToString(); }
  const Relation* relation(size_t index) const { return Lookup(objects().relations, oid(index)); }

  ClientContext& connection;
  std::vector<Value> arguments;
};

// A view or policy takes a name in to_regrole and its like as it does one in a cast.
duckdb::unique_ptr<duckdb::FunctionData> ShowName(ClientContext&, duckdb::ScalarFunction& function,
                                                  duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
  if (auto* scope = dynamic_cast<duckdb::LiteralScope*>(duckdb::ViewScope::Current()))
    scope->BeforeCast(arguments.at(0), function.return_type, /*try_cast=*/true);
  return nullptr;
}

void Register(ClientContext& connection, const duckdb::ScalarFunction& function) {
  duckdb::CreateScalarFunctionInfo info(function);
  info.on_conflict = duckdb::OnCreateConflict::REPLACE_ON_CONFLICT;
  duckdb::Catalog::GetSystemCatalog(connection)
      .CreateFunction(duckdb::CatalogTransaction::GetSystemTransaction(*connection.db), info);
}

duckdb::ScalarFunction IsInPolicyFunction() {
  duckdb::ScalarFunction function("varve_is_in_policy", {}, LogicalType::BOOLEAN, nullptr);
  function.bind_expression = [](duckdb::FunctionBindExpressionInput& input) -> ExpressionPtr {
    return duckdb::make_uniq<duckdb::BoundConstantExpression>(
        Value::BOOLEAN(StatementState::Find(input.context) && StatementState::Find(input.context)->evaluates_policies));
  };
  return function;
}

void AddFunction(ClientContext& connection, const std::string& name, duckdb::vector<LogicalType> parameters,
                 const LogicalType& type, const std::function<Value(const Call&)>& body) {
  const auto run = [body](duckdb::DataChunk& input, duckdb::ExpressionState& state, duckdb::Vector& result) {
    for (size_t row = 0; row < input.size(); ++row) {
      Call call{state.GetContext()};
      for (const duckdb::Vector& column : input.data) call.arguments.push_back(column.GetValue(row));
      const bool has_null = std::ranges::any_of(call.arguments, &Value::IsNull);
      result.SetValue(row, has_null ? Value() : embedded::FromDuckDb([&] { return body(call); }));
    }
  };
  duckdb::ScalarFunction function(name, std::move(parameters), type, run);
  if (type.HasAlias()) function.bind = ShowName;
  // This keeps it from the optimiser and the workers, and its answers from being reused.
  function.stability = duckdb::FunctionStability::VOLATILE;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  Register(connection, function);
}

// Whether `held` meets any of a list such as 'SELECT, INSERT'. Whoever sees an object may use it.
Value Allows(catalog::pb::Level held, const std::string& privileges, uint32_t actions = 0) {
  using catalog::pb::Level;
  static const std::map<std::string, Level, std::less<>> levels = {
      {"usage", Level{}},       {"connect", Level{}},         {"temp", Level{}},
      {"temporary", Level{}},   {"select", Level::READ},      {"insert", Level::WRITE},
      {"update", Level::WRITE}, {"delete", Level::WRITE},     {"truncate", Level::WRITE},
      {"create", Level::WRITE}, {"references", Level::ADMIN}, {"trigger", Level::ADMIN}};
  bool allowed = false;
  for (std::string_view name : absl::StrSplit(Lowercase(privileges), ',')) {
    name = absl::StripAsciiWhitespace(name);
    const bool to_grant = absl::ConsumeSuffix(&name, " with grant option");
    const auto needed = levels.find(name);
    if (needed == levels.end()) throw Error(sqlstate::kInvalidParameter, "unknown privilege \"{}\"", name);
    allowed |= held >= (to_grant ? Level::ADMIN : needed->second);
    allowed |= !to_grant && std::ranges::contains(catalog::NamesOfActions(actions), name, Lowercase);
  }
  return Value::BOOLEAN(allowed);
}

Value TablePrivilege(const Call& call) {
  const Relation* relation = call.relation(1);
  if (!relation) return Value();
  if (relation->built_in) return Allows(catalog::pb::READ, call.text(2));
  const catalog::pb::Grant held = call.objects().RightsOf(call.oid(0)).Held(*relation->definition);
  return Allows(held.level(), call.text(2), held.actions());
}

// The column is given by its name or number, or is empty for any.
Value ColumnPrivilege(const Call& call) {
  const Relation* relation = call.relation(1);
  Value on_table = TablePrivilege(call);
  if (!relation || on_table.GetValue<bool>() || relation->built_in) return on_table;
  const catalog::Rights rights = call.objects().RightsOf(call.oid(0));
  const std::string wanted = Lowercase(call.text(3));
  for (const auto& [place, column] : relation->definition->columns | std::views::enumerate) {
    const bool is_meant = wanted.empty() || wanted == Lowercase(column.name()) || wanted == std::to_string(place + 1);
    if (is_meant && rights.Held(*relation->definition, column.id()).level() != catalog::pb::NONE)
      return Allows(catalog::pb::READ, call.text(2));
  }
  return on_table;
}

Value HasRole(const Call& call) {
  const catalog::Principal* role = Lookup(call.objects().roles, call.oid(1));
  const catalog::Rights rights = call.objects().RightsOf(call.oid(0));
  return Value::BOOLEAN(rights.is_admin() || (role && rights.HasRole(role->name)));
}

Value SchemaPrivilege(const Call& call) {
  const std::string* schema = Lookup(call.objects().schemas, call.oid(1));
  if (!schema) return Value();
  const catalog::Rights rights = call.objects().RightsOf(call.oid(0));
  return Allows(rights.On(catalog::OnSchema(*schema)), call.text(2),
                rights.MayCreateIn(*schema) ? catalog::pb::CREATE_IN : catalog::pb::NO_ACTION);
}

Value TableSize(const Call& call) {
  if (!call.relation(0)) return Value();
  int64_t bytes = 0;
  if (const auto table = call.objects().StoredTable(call.oid(0))) {
    for (const catalog::LiveFile& live : table->Prune({})) bytes += live.file.bytes();
  }
  return Value::BIGINT(bytes);
}

Value RowCount(const Call& call) {
  const auto table = call.objects().StoredTable(call.oid(0));
  return Value::BIGINT(table ? static_cast<int64_t>(table->row_count()) : -1);
}

Value IsVisible(const Call& call) {
  return call.relation(0) ? Value::BOOLEAN(call.objects().IsVisible(*call.relation(0))) : Value();
}

Value ViewQuery(const Call& call) {
  const Relation* view = call.relation(0);
  return view && view->definition->kind == catalog::pb::VIEW ? Value(QueryOfView(*view->definition)) : Value();
}

Value ConstraintDefinition(const Call& call) {
  const Key* key = Lookup(call.objects().keys, call.oid(0));
  return key ? Value(ConstraintText(call.objects(), *key)) : Value();
}

// The whole statement for column 0.
Value IndexDefinition(const Call& call) {
  const Relation* index = call.relation(0);
  if (!index || !index->is_index) return Value();
  const size_t column = call.oid(1);
  if (column == 0) return IndexText(call.objects(), call.objects().keys.at(call.oid(0)));
  return column <= index->definition->columns.size() ? QuotedName(index->definition->columns[column - 1].name()) : "";
}

Value SplitName(const Call& call) {
  const std::string text = call.text(0);
  const std::vector<Token> tokens = Tokenize(text);
  TokenReader reader(tokens, text);
  duckdb::vector<Value> parts;
  do parts.emplace_back(reader.FoldedName());
  while (reader.Accept({"."}));
  if (duckdb::BooleanValue::Get(call.arguments.at(1))) reader.ExpectEnd();
  return Value::LIST(LogicalType::VARCHAR, std::move(parts));
}

Value UserName(const Call& call) {
  const catalog::Principal* role = Lookup(call.objects().roles, call.oid(0));
  return role ? role->name : fmt::format("unknown (OID={})", call.oid(0));
}

Value CurrentSchemas(const Call& call) {
  duckdb::vector<Value> names;
  if (duckdb::BooleanValue::Get(call.arguments.at(0))) names.emplace_back(kCatalogSchema);
  for (const std::string& name : call.objects().search_path) {
    if (!catalog::IsTemporary(name)) names.emplace_back(name);
  }
  return Value::LIST(LogicalType::VARCHAR, std::move(names));
}

// Drivers call it to make sure of a setting. A query cannot reach its session to change one.
Value ConfirmSetting(const Call& call) {
  const auto value = StatementState::Find(call.connection)->context.Setting(Lowercase(call.text(0)));
  if (value == call.text(1)) return *value;
  if (value && Lowercase(call.text(0)) == kSearchPathSetting &&
      ParseSearchPath(*value) == ParseSearchPath(call.text(1)))
    return *value;
  throw Error(sqlstate::kNotSupported, "set_config cannot change {}; use SET", call.text(0));
}

}  // namespace

void InstallFunctions(ClientContext& connection) {
  const LogicalType text = LogicalType::VARCHAR;
  const LogicalType number = LogicalType::BIGINT;
  const LogicalType flag = LogicalType::BOOLEAN;
  const auto add = std::bind_front(AddFunction, std::ref(connection));
  using Types = duckdb::vector<LogicalType>;

  AddType(connection, "name", text);
  LogicalType vector = text;
  vector.SetAlias("int2vector");  // psqlODBC crashes if one arrives as plain text.
  AddType(connection, vector.GetAlias(), vector);
  duckdb::CastFunctionSet::Get(connection).RegisterCastFunction(vector, text, duckdb::DefaultCasts::ReinterpretCast, 1);
  for (const Reference& reference : kReferences) {
    AddReference(connection, reference.type());
    add(std::string("to_") + reference.type_name, Types{text}, reference.type(), [&reference](const Call& call) {
      return CastData(call.connection, reference).Cast(call.text(0)).value_or(Value());
    });
  }
  Register(connection, IsInPolicyFunction());
  Register(connection, PolicyCallFunction());
  add("current_schemas", Types{flag}, LogicalType::LIST(text), CurrentSchemas);
  add("pg_get_userbyid", Types{number}, text, UserName);
  add("pg_table_is_visible", Types{number}, flag, IsVisible);
  add("pg_table_size", Types{kClass.type()}, number, TableSize);
  add("quote_ident", Types{text}, text, [](const Call& call) { return Value(QuotedName(call.text(0))); });
  add("set_config", Types{text, text, flag}, text, ConfirmSetting);
  // Macros give these their optional arguments.
  add("varve_format_type", Types{number, number}, text,
      [](const Call& call) { return Value(FormatType(call.oid(0), call.oid(1)).value_or("???")); });
  add("varve_column_privilege", Types{kRole.type(), kClass.type(), text, text}, flag, ColumnPrivilege);
  add("varve_constraint_text", Types{number}, text, ConstraintDefinition);
  add("varve_database_privilege", Types{kRole.type(), text}, flag, [](const Call& call) {
    return Allows(call.objects().RightsOf(call.oid(0)).On(catalog::OnDatabase()), call.text(1));
  });
  add("varve_index_text", Types{kClass.type(), number}, text, IndexDefinition);
  add("varve_split_name", Types{text, flag}, LogicalType::LIST(text), SplitName);
  add("varve_is_member", Types{kRole.type(), kRole.type()}, flag, HasRole);
  add("varve_row_count", Types{number}, number, RowCount);
  add("varve_schema_privilege", Types{kRole.type(), kSchema.type(), text}, flag, SchemaPrivilege);
  add("varve_table_privilege", Types{kRole.type(), kClass.type(), text}, flag, TablePrivilege);
  add("varve_view_query", Types{kClass.type()}, text, ViewQuery);
}

}  // namespace varve::sql::pg
