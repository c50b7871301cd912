#pragma once

#include <duckdb/main/client_context.hpp>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "catalog/access/rights.h"
#include "sql/logical/statement_state.h"
#include "sql/pg_catalog/definitions/definitions.h"

namespace varve::sql::pg {

using Oid = int64_t;

// Of pg_class and pg_namespace, as in PostgreSQL.
inline constexpr Oid kClassCatalog = 1259;
inline constexpr Oid kSchemaCatalog = 2615;
inline constexpr Oid kFirstRoleOid = 100'000;

struct Relation {
  Oid schema = 0;
  const catalog::TableDefinition* definition = nullptr;
  bool built_in = false;
  bool is_index = false;  // Its key has the same OID. It has its table's ID, and no files.
};

// A declared key, of which the user may see every column.
struct Key {
  const catalog::pb::Key* declared = nullptr;
  Oid table = 0;
  std::vector<int16_t> columns;  // By their places, from 1.
  Oid referenced = 0;
  std::vector<int16_t> referenced_columns;
};

// What one statement may see, under OIDs that last from one statement to the next.
class Objects {
 public:
  enum class Asker { kUser, kPolicy, kRowOfPolicy };

  // Made at the statement's first use.
  static const Objects& Of(duckdb::ClientContext& connection);
  Objects(duckdb::ClientContext& connection, Asker asker);

  bool is_for_policy() const { return asker_ != Asker::kUser; }
  // Names are as in SQL: perhaps quoted, and in any letter case.
  std::optional<Oid> FindSchema(const std::string& name) const;
  std::optional<Oid> FindRelation(const std::string& name) const;
  std::optional<Oid> FindRole(const std::string& name) const;
  // By names as they are stored.
  std::optional<Oid> FindRelation(const std::string& schema, const std::string& name) const;
  // Whether its name finds it without a schema.
  bool IsVisible(const Relation& relation) const;
  // As in SQL, with its schema if it needs that.
  std::string NameOf(const Relation& relation) const;
  // Null unless it is a table with files, all of whose rows the user may see.
  std::shared_ptr<const catalog::Table> StoredTable(Oid relation) const;
  // Throws 42704.
  catalog::Rights RightsOf(Oid role) const;

  StatementState& state;
  std::map<Oid, std::string> schemas;
  std::map<Oid, Relation> relations;
  std::map<Oid, Key> keys;
  std::map<Oid, catalog::Principal> roles;
  std::vector<std::string> search_path;  // Those of its schemas that exist.

 private:
  void AddBuiltIn(duckdb::ClientContext& connection);
  void AddStored();
  void AddKeys();
  void AddIndex(Oid oid, const Key& key);
  void AddRoles();
  void AddRelation(Oid oid, const catalog::TableDefinition& definition, bool built_in);

  const Asker asker_;
  std::shared_ptr<const catalog::Users> users_ = state.context.snapshot->users();
  std::map<std::string, Oid> role_oids_;
  std::deque<catalog::TableDefinition> built_in_;
  std::deque<catalog::TableDefinition> indexes_;
  duckdb::case_insensitive_map_t<Oid> schema_oids_;
  std::map<std::pair<std::string, std::string>, Oid> relation_oids_;  // By lowercase schema and name.
};

// Any spelling of a type that PostgreSQL or DuckDB has.
std::optional<Oid> FindType(const std::string& name);
// As in SQL, such as "numeric(12,2)[]".
std::optional<std::string> FormatType(Oid type, int64_t modifier);

// The functions that read and write the types, such as int4recv. Drivers tell types apart by their names.
const std::map<Oid, std::string>& TypeFunctions();
// Of a type's four: that without "in", "out", "recv" or "send".
std::string FunctionStem(std::string_view type);

// As pg_get_constraintdef and pg_get_indexdef give them.
std::string ConstraintText(const Objects& objects, const Key& key);
std::string IndexText(const Objects& objects, const Key& key);

// The parts of InstallPgCatalog.
void InstallFunctions(duckdb::ClientContext& connection);
void InstallListings(duckdb::ClientContext& connection);

}  // namespace varve::sql::pg
