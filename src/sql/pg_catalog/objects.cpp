#include "sql/pg_catalog/objects.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/view_catalog_entry.hpp>
#include <duckdb/catalog/catalog_search_path.hpp>
#include <duckdb/common/types/hash.hpp>
#include <duckdb/main/client_data.hpp>
#include <duckdb/parser/qualified_name.hpp>

#include "base/text.h"
#include "catalog/access/policy_use.h"
#include "catalog/names.h"
#include "catalog/tables/functions.h"
#include "embedded/column_type.h"
#include "pgtypes/oids.h"
#include "pgtypes/open_number.h"
#include "pgtypes/types.h"
#include "sql/bind/snapshot_schema.h"
#include "sql/bind/table_entries.h"
#include "sql/pg_catalog/policy_call.h"
#include "sql/search_path.h"
#include "sql/statement.h"
#include "sql/syntax/quoted_name.h"

namespace varve::sql::pg {
namespace {

constexpr Oid kAdminOid = 10;
constexpr Oid kRuleCatalog = 2618;
constexpr Oid kFirstBuiltInOid = 12'000;
constexpr Oid kFirstUncommittedOid = 400'000'000;
constexpr Oid kFirstKeyOid = 2 * kFirstUncommittedOid + 1'000'000;
constexpr Oid kKeyOids = 100'000'000;
constexpr Oid kFirstFunctionOid = 10'000;

// What the open transaction created has no ID yet, so its name stands in.
Oid OidOf(const catalog::TableDefinition& object) {
  if (object.id != 0) return kFirstTableOid + object.id;
  const std::string name = Lowercase(object.name.schema + "." + object.name.name);
  return kFirstUncommittedOid + (duckdb::Hash(name.data(), name.size()) % kFirstUncommittedOid);
}

template <typename T>
Oid AddAtFreeOid(std::map<Oid, T>& objects, Oid oid, const T& object) {
  while (!objects.emplace(oid, object).second) ++oid;
  return oid;
}

template <typename Map>
std::optional<Oid> Lookup(const Map& oids, const typename Map::key_type& key) {
  const auto found = oids.find(key);
  return found == oids.end() ? std::nullopt : std::optional(found->second);
}

void AddColumn(catalog::TableDefinition& table, const std::string& name, const std::string& type) {
  catalog::pb::Column& column = table.columns.emplace_back();
  column.set_name(name);
  column.set_type(type);
}

// Empty unless the table has them all.
std::vector<int16_t> PlacesOf(const catalog::TableDefinition& table, auto&& wanted, auto projection) {
  std::vector<int16_t> places;
  for (const auto& each : wanted) {
    const auto column = std::ranges::find(table.columns, each, projection);
    if (column == table.columns.end()) return {};
    places.push_back(static_cast<int16_t>(column - table.columns.begin() + 1));
  }
  return places;
}

}  // namespace

const Objects& Objects::Of(duckdb::ClientContext& connection) {
  if (const Objects* of_policy = ObjectsOfPolicyCall()) return *of_policy;
  StatementState& state = *StatementState::Find(connection);
  if (!state.pg_objects)
    state.pg_objects =
        std::make_shared<const Objects>(connection, state.evaluates_policies ? Asker::kPolicy : Asker::kUser);
  return *state.pg_objects;
}

Objects::Objects(duckdb::ClientContext& connection, Asker asker)
    : state(*StatementState::Find(connection)),
      schemas{
          {11, kCatalogSchema}, {2200, catalog::kDefaultSchema}, {11'000, kInformationSchema}, {11'001, kSystemSchema}},
      asker_(asker) {
  // A revocation applies to the next statement. RowTests sees to that for all that needs no row.
  if (const auto use = asker == Asker::kRowOfPolicy ? Unrecorded(state.context.snapshot)->policy_use() : nullptr) {
    use->has_asked_rights = true;
    if (const std::shared_ptr<const catalog::Users> newer = use->newer_users) users_ = newer;
  }
  for (const catalog::TableDefinition& object : ListObjects(state)) {
    if (object.kind == catalog::pb::SCHEMA) AddAtFreeOid(schemas, OidOf(object), object.name.schema);
  }
  for (const auto& [oid, name] : schemas) schema_oids_[name] = oid;
  // A table may keep a version at which its schema has expired.
  for (const catalog::TableDefinition& object : ListObjects(state)) {
    const std::string& schema = object.name.schema;
    if (!schema_oids_.contains(schema))
      schema_oids_[schema] = AddAtFreeOid(schemas, OidOf({.name = catalog::NameOfSchema(schema)}), schema);
  }
  for (const auto& entry : duckdb::ClientData::Get(connection).catalog_search_path->GetSetPaths()) {
    if (const auto oid = Lookup(schema_oids_, entry.schema)) search_path.push_back(schemas.at(*oid));
  }
  AddBuiltIn(connection);
  AddStored();
  AddKeys();
  AddRoles();
}

void Objects::AddBuiltIn(duckdb::ClientContext& connection) {
  for (const char* schema : {kCatalogSchema, kInformationSchema}) {
    duckdb::Catalog::GetSystemCatalog(connection)
        .GetSchema(connection, schema)
        .Scan(connection, duckdb::CatalogType::VIEW_ENTRY, [&](duckdb::CatalogEntry& entry) {
          const auto& view = entry.Cast<duckdb::ViewCatalogEntry>();
          auto& table = built_in_.emplace_back(catalog::TableDefinition{.name = {schema, view.name}});
          for (size_t i = 0; i < view.names.size(); ++i) AddColumn(table, view.names[i], view.types[i].ToString());
        });
  }
  for (const SystemTable& system : state.context.system_tables()) {
    auto& table = built_in_.emplace_back(catalog::TableDefinition{.name = {kSystemSchema, system.name}});
    for (const auto& [name, type] : system.columns) AddColumn(table, name, type);
  }
  static const std::map<std::string, Oid> fixed = {
      {"pg_class", kClassCatalog}, {"pg_namespace", kSchemaCatalog}, {"pg_rewrite", kRuleCatalog}};
  for (const auto& table : built_in_) {
    AddRelation(Lookup(fixed, table.name.name).value_or(kFirstBuiltInOid + relations.size()), table, true);
  }
}

void Objects::AddStored() {
  for (const catalog::TableDefinition& object : ListObjects(state)) {
    if (catalog::IsTableOrView(object)) AddRelation(OidOf(object), object, false);
  }
}

void Objects::AddKeys() {
  for (const auto& [oid, relation] : relations) {
    const catalog::TableDefinition& table = *relation.definition;
    for (const catalog::pb::Key& declared : table.options.keys()) {
      Key key{&declared, oid, PlacesOf(table, declared.column_ids(), &catalog::pb::Column::id)};
      if (declared.has_referenced()) {
        key.referenced = FindRelation(declared.referenced().schema(), declared.referenced().name()).value_or(0);
        if (key.referenced == 0) continue;
        key.referenced_columns = PlacesOf(*relations.at(key.referenced).definition,
                                          declared.referenced_columns() | std::views::transform(Lowercase),
                                          [](const catalog::pb::Column& column) { return Lowercase(column.name()); });
        if (key.referenced_columns.empty()) continue;
      }
      const std::string name = fmt::format("{} {}", oid, declared.name());
      if (!key.columns.empty() || declared.has_check())
        AddAtFreeOid(keys, kFirstKeyOid + (duckdb::Hash(name.data(), name.size()) % kKeyOids), key);
    }
  }
  for (const auto& [oid, key] : keys) {
    if (key.referenced == 0 && !key.declared->has_check()) AddIndex(oid, key);
  }
}

void Objects::AddIndex(Oid oid, const Key& key) {
  const Relation& table = relations.at(key.table);
  catalog::TableDefinition& index = indexes_.emplace_back();
  index.id = table.definition->id;
  index.name = {table.definition->name.schema, key.declared->name()};
  for (const int16_t place : key.columns) {
    const catalog::pb::Column& column = table.definition->columns.at(place - 1);
    AddColumn(index, column.name(), column.type());
  }
  relations.emplace(oid, Relation{.schema = table.schema, .definition = &index, .is_index = true});
  relation_oids_.emplace(catalog::KeyOf(index.name), oid);
}

void Objects::AddRelation(Oid oid, const catalog::TableDefinition& definition, bool built_in) {
  const Relation relation{schema_oids_.at(definition.name.schema), &definition, built_in};
  relation_oids_[{Lowercase(definition.name.schema), Lowercase(definition.name.name)}] =
      AddAtFreeOid(relations, oid, relation);
}

// As in sys.users, only administrators and policies see other users than one's roles. The built-in one is no secret,
// and owns everything.
void Objects::AddRoles() {
  roles[kAdminOid] = {catalog::kAdminUser};
  const catalog::pb::User* asking = users_->Find(state.context.client.user());
  const bool sees_all =
      is_for_policy() || (asking ? asking->admin() : state.context.client.user() == catalog::kAdminUser);
  std::vector<const catalog::pb::User*> seen;
  if (sees_all) seen = users_->All();
  if (!sees_all && asking) seen.append_range(users_->WithRoles(*asking) | std::views::keys);
  for (const catalog::pb::User* user : seen) {
    if (user->id() != 0) roles[kFirstRoleOid + user->id()] = {user->name(), user->id()};
  }
  for (const auto& [oid, role] : roles) role_oids_[role.name] = oid;
}

std::optional<Oid> Objects::FindSchema(const std::string& name) const {
  const auto parsed = duckdb::QualifiedName::Parse(name);
  return parsed.schema.empty() ? Lookup(schema_oids_, parsed.name) : std::nullopt;
}

std::optional<Oid> Objects::FindRelation(const std::string& name) const {
  const auto parsed = duckdb::QualifiedName::Parse(name);
  if (!parsed.catalog.empty() && Lowercase(parsed.catalog) != kDatabaseName) return std::nullopt;
  // The names that a policy has recorded come with their schemas. No other may depend on its reader's session.
  if (is_for_policy() && (parsed.schema.empty() || Lowercase(parsed.schema) == catalog::kTemporarySchema)) {
    if (const auto built_in = FindRelation(kCatalogSchema, parsed.name)) return built_in;
    throw Error("42P09",
                "a row policy has not recorded which table \"{}\" is; give it a condition that names the schema", name);
  }
  return FindRelation(parsed.schema, parsed.name);
}

std::optional<Oid> Objects::FindRelation(const std::string& schema, const std::string& name) const {
  if (Lowercase(schema) == catalog::kTemporarySchema) {
    return Lookup(relation_oids_, {TemporarySchemaOf(state.context.settings), Lowercase(name)});
  }
  if (!schema.empty()) return Lookup(relation_oids_, {Lowercase(schema), Lowercase(name)});
  for (const std::string& candidate : search_path) {
    if (const auto found = FindRelation(candidate, name)) return found;
  }
  return FindRelation(kCatalogSchema, name);
}

std::optional<Oid> Objects::FindRole(const std::string& name) const {
  return Lookup(role_oids_, name).or_else([&] { return Lookup(role_oids_, FoldedName(name)); });
}

bool Objects::IsVisible(const Relation& relation) const {
  const auto found = FindRelation("", relation.definition->name.name);
  return found && relations.at(*found).definition == relation.definition;
}

std::string Objects::NameOf(const Relation& relation) const {
  const std::string name = QuotedName(relation.definition->name.name);
  return IsVisible(relation) ? name : QuotedName(schemas.at(relation.schema)) + "." + name;
}

std::shared_ptr<const catalog::Table> Objects::StoredTable(Oid relation) const {
  const auto found = relations.find(relation);
  if (found == relations.end() || found->second.built_in || found->second.is_index) return nullptr;
  const catalog::TableDefinition& table = *found->second.definition;
  if (table.kind != catalog::pb::TABLE) return nullptr;
  auto stored = state.context.snapshot->FindTable(table.name, state.default_version());
  return stored && stored->definition().options.has_row_rule() ? nullptr : stored;
}

catalog::Rights Objects::RightsOf(Oid role) const {
  if (!roles.contains(role)) throw Error(sqlstate::kUndefinedObject, "role {} does not exist", role);
  return {users_, roles.at(role)};
}

std::string FunctionStem(std::string_view type) {
  const bool is_joined =
      type.starts_with("float") || type.ends_with("char") ||
      std::ranges::contains(std::array{"bool", "bytea", "int2", "int4", "int8", "name", "oid", "text"}, type);
  return fmt::format("{}{}", type, is_joined ? "" : "_");
}

const std::map<Oid, std::string>& TypeFunctions() {
  static const auto functions = [] {
    std::vector<std::string> stems = {"array_", "domain_", "enum_", "multirange_", "range_", "record_"};
    for (const pgtypes::PgType& type : pgtypes::PgTypes()) stems.push_back(FunctionStem(type.name));
    std::map<Oid, std::string> names;
    for (const std::string& stem : stems) {
      for (const char* ending : {"in", "out", "recv", "send"})
        names.emplace(kFirstFunctionOid + names.size(), stem + ending);
    }
    return names;
  }();
  return functions;
}

std::optional<Oid> FindType(const std::string& name) {
  std::string plain = Lowercase(name);
  std::erase(plain, '"');
  if (const std::string prefix = std::string(kCatalogSchema) + "."; plain.starts_with(prefix)) {
    plain.erase(0, prefix.size());
  }
  for (const pgtypes::PgType& type : pgtypes::PgTypes()) {
    if (plain == type.name || plain == type.sql_name) return type.oid;
    if (plain == fmt::format("_{}", type.name) || plain == fmt::format("{}[]", type.name) ||
        plain == fmt::format("{}[]", type.sql_name)) {
      return type.array;
    }
  }
  try {
    const duckdb::LogicalType type = embedded::ParseType(plain);
    embedded::ColumnTypeText(type, name);  // Refuses unknown names.
    return pgtypes::OidOf(type);
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::optional<std::string> FormatType(Oid type, int64_t modifier) {
  if (type == pgtypes::oid::kUnknown) return "unknown";
  if (type == pgtypes::kOpenNumber) return pgtypes::kNameOfOpenNumber;
  for (const pgtypes::PgType& known : pgtypes::PgTypes()) {
    if (type != known.oid && type != known.array) continue;
    std::string text = known.oid == pgtypes::oid::kChar ? "\"char\"" : known.sql_name;
    const int64_t size = modifier - pgtypes::kModifierBias;
    if (size >= 0 && known.oid == pgtypes::oid::kNumeric) text += fmt::format("({},{})", size >> 16, size & UINT16_MAX);
    if (size >= 0 && (known.oid == pgtypes::oid::kVarchar || known.oid == pgtypes::oid::kBpchar))
      text += fmt::format("({})", size);
    if (modifier >= 0 && text.starts_with("time")) text.insert(text.find(' '), fmt::format("({})", modifier));
    return type == known.oid ? text : text + "[]";
  }
  return std::nullopt;
}

}  // namespace varve::sql::pg
