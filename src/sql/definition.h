#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "catalog/snapshot.h"
#include "sql/dialect.h"

// The statements that change nothing but the catalog. A name that was written without a schema has an empty one.
namespace varve::sql {

struct ParsedQuery;

// Anything that DuckDB evaluates to rows.
struct Query {
  std::shared_ptr<const ParsedQuery> parsed;
  bool may_scan = false;       // By its text alone: it names tables, and none of the system's.
  bool asks_catalogs = false;  // It reads only pg_catalog and information_schema.
};

// A catalog::pb::Key, by names. Those that were left out are empty.
struct DeclaredKey {
  std::string name;
  catalog::pb::Key::Kind kind = catalog::pb::Key::PRIMARY;
  std::vector<std::string> columns;
  catalog::TableName referenced;
  std::vector<std::string> referenced_columns;
  bool if_not_exists = false;
  catalog::pb::Policy::Condition check;  // It has only its text and dialect.
};

struct ColumnChange {
  enum class Verb { kAdd, kDrop, kRename, kSetType, kSetNotNull, kSetDefault, kDropKey };
  Verb verb = Verb::kAdd;
  bool optional = false;  // IF EXISTS, or IF NOT EXISTS.
  std::string name;
  catalog::pb::Column to;  // The new column, or the one property that changes.
  Dialect dialect = Dialect::kDuckDb;
  bool cascade = false;    // The views and policies that need a dropped column go too.
  bool restricts = false;  // It says RESTRICT, so no view may need that column.
};

struct AlterColumns {
  catalog::TableName table;
  bool if_exists = false;
  std::vector<ColumnChange> changes;
  std::vector<DeclaredKey> new_keys;  // Added after the changes.
};

struct DropIndex {
  bool if_exists = false;
  catalog::TableName name;
};

// CREATE SORTED COPY or CREATE SUMMARY, or without a query their DROP.
struct DeclareDerived {
  catalog::pb::DerivedDefinition::Kind kind = catalog::pb::DerivedDefinition::SORTED_COPY;
  bool optional = false;  // IF EXISTS, or IF NOT EXISTS.
  catalog::TableName name;
  std::optional<Query> query;
};

// ANALYZE, or VACUUM without RETAIN. Statistics and compaction need no asking, so it only checks the names.
struct Analyze {
  std::vector<catalog::TableName> tables;
};

struct Rename {
  catalog::TableName from;
  catalog::pb::ObjectKind kind = catalog::pb::TABLE;
  bool if_exists = false;
  catalog::TableName to;  // The part that is empty stays.
};

// Unless it is by time, its value is a version's number or a tag's name.
struct PastVersion {
  bool by_time = false;
  Query value;
};

struct RestoreTable {
  catalog::TableName table;
  PastVersion to;
};

struct CloneTable {
  catalog::TableName table;
  catalog::TableName source;
  std::optional<PastVersion> at;
  bool if_not_exists = false;
  bool or_replace = false;
};

struct UndropTable {
  catalog::TableName table;
};

// ALTER TABLE table PUBLISH clone
struct PublishClone {
  catalog::TableName table;
  catalog::TableName clone;
};

struct CreateTag {
  std::string name;
  bool if_not_exists = false;
  std::optional<PastVersion> at;
  std::optional<Duration> retain;
};

struct DropTag {
  bool if_exists = false;
  std::string name;
};

struct CreateView {
  catalog::TableName name;
  std::vector<std::string> column_names;  // These replace the first columns' own.
  Query query;
  bool if_not_exists = false;
  bool or_replace = false;
  bool is_materialized = false;
  std::optional<bool> security_invoker;  // If it is empty, the setting of that name decides.
};

struct DropView {
  bool if_exists = false;
  catalog::TableName name;
  bool restricts = false;
  bool cascade = false;
  Dialect dialect = Dialect::kDuckDb;
};

struct CreateFunction {
  catalog::TableName name;
  bool or_replace = false;
  Dialect dialect = Dialect::kDuckDb;
  catalog::pb::Function function;
  catalog::pb::Column result;  // It has only a type.
  std::string body;
};

struct DropFunction {
  bool if_exists = false;
  catalog::TableName name;
  std::optional<catalog::pb::Function> function;  // It has only the parameters, if those were written.
  bool cascade = false;
};

struct CreateSchema {
  std::string name;
  bool if_not_exists = false;
};

struct DropSchema {
  bool if_exists = false;
  std::string name;
  bool cascade = false;
  Dialect dialect = Dialect::kDuckDb;
};

struct ChangeUser {
  bool optional = false;  // IF EXISTS, or IF NOT EXISTS.
  catalog::pb::UserChange change;
  std::optional<std::string> password;
  std::optional<std::string> valid_until;  // It is read in the time zone of the session.
};

struct ChangeGrants {
  bool revoke = false;
  catalog::pb::Level level = catalog::pb::NONE;
  catalog::pb::Grant::Scope scope = catalog::pb::Grant::TABLE;
  std::vector<catalog::TableName> objects;  // Anything but a table has only `name`.
  std::vector<std::string> users;
  std::vector<std::string> columns;  // Of each table, if only those are meant.
  uint32_t actions = 0;              // With neither these nor a level, it grants what everyone has, such as USAGE.
  bool all_tables = false;           // The objects are schemas, and stand for the tables and views now in them.
  bool ends_usage = false;           // It is REVOKE ALL ON SCHEMA, which in PostgreSQL closes the schema's tables too.
};

struct ChangeRoles {
  bool revoke = false;
  std::vector<std::string> roles;
  std::vector<std::string> users;
};

// What ALTER POLICY leaves out stays as it is.
struct ChangePolicy {
  enum class Verb { kCreate, kAlter, kDrop, kEnable, kDisable };
  Verb verb = Verb::kCreate;
  bool if_exists = false;
  catalog::TableName table;
  catalog::pb::Policy policy;      // Its conditions have only their text and dialect.
  std::vector<std::string> roles;  // An empty name is CURRENT_USER.
  std::string new_name;
  bool is_for_login = false;  // SESSION_USER is among the roles too.
};

struct SetComment {
  catalog::TableName object;
  std::optional<catalog::pb::ObjectKind> kind;  // Empty for a column.
  std::string column;
  std::string text;
};

struct Definition {
  std::string tag;
  std::variant<AlterColumns, Rename, RestoreTable, CloneTable, UndropTable, CreateView, DropView, CreateSchema,
               DropSchema, ChangeUser, ChangeGrants, ChangeRoles, SetComment, DropIndex, Analyze, DeclareDerived,
               ChangePolicy, PublishClone, CreateTag, DropTag, CreateFunction, DropFunction>
      action;

  // The query whose parameters are the statement's, if there is one.
  const Query* query() const {
    if (const auto* restore = std::get_if<RestoreTable>(&action)) return &restore->to.value;
    if (const auto* tag = std::get_if<CreateTag>(&action); tag && tag->at) return &tag->at->value;
    const auto* clone = std::get_if<CloneTable>(&action);
    return clone && clone->at ? &clone->at->value : nullptr;
  }
};

// A view as the catalog keeps it.
struct ViewText {
  std::string query;  // Means the same under any search_path, and after a column is added to one of its tables.
  std::vector<catalog::pb::Column> columns;
  catalog::pb::TableOptions options;  // The longest retention of its tables, so that its past lasts as theirs does.
};

// Whether files and statistics of a column of type `from` can stand for one of type `to` as they are.
bool IsWidening(const std::string& from, const std::string& to);

// Keeps the values of its defaults.
void SetColumnType(catalog::pb::Column& column, const std::string& type);
// For a column that is added: the rows that lack it have its default of now.
void SetAbsentToDefault(catalog::pb::Column& column);
// To that of `source`, cast. Throws 22P02.
void SetColumnDefault(catalog::pb::Column& column, const catalog::pb::Column& source);

}  // namespace varve::sql
