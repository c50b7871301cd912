// Statements about users, grants and the defaults of settings.

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/error.h"
#include "base/text.h"
#include "sql/parse/grammar.h"

namespace varve::sql {
namespace {

using catalog::pb::Grant;
using catalog::pb::Level;
using catalog::pb::UserChange;
using enum catalog::pb::Action;
using enum catalog::pb::Level;

// SET or RESET, as a session writes it.
catalog::pb::SettingDefault ParseSettingDefault(TokenReader& reader) {
  if (!reader.AtAnyOf({"set", "reset"})) Unsupported("ALTER DATABASE other than SET and RESET");
  const StatementBody body = ParseSessionStatement(reader).value();
  if (!std::holds_alternative<Set>(body))
    throw Error(sqlstate::kNotSupported, "a default must name its setting, such as default_transaction_isolation");
  const Set& set = std::get<Set>(body);
  if (set.local) throw Error(sqlstate::kSyntaxError, "a default cannot be local to a transaction");
  catalog::pb::SettingDefault setting;
  if (set.value || set.name != "all") setting.set_name(set.name);
  if (set.value) setting.set_value(*set.value);
  return setting;
}

// The database's defaults are those of a user without a name.
ChangeUser ParseAlterDatabase(TokenReader& reader) {
  TargetName(reader.Name(), "", "");
  ChangeUser statement;
  statement.change.set_verb(UserChange::ALTER);
  *statement.change.mutable_setting() = ParseSettingDefault(reader);
  return statement;
}

std::string ReadQuoted(TokenReader& reader, std::string_view what) {
  if (!reader.At(Token::Kind::kString)) throw Error(sqlstate::kSyntaxError, "write the {} in single quotes", what);
  return reader.Value();
}

ChangeUser ParseUser(TokenReader& reader, UserChange::Verb verb, bool is_role = false) {
  ChangeUser statement;
  statement.optional =
      verb == UserChange::CREATE ? reader.Accept({"if", "not", "exists"}) : reader.Accept({"if", "exists"});
  statement.change.set_verb(verb);
  statement.change.set_name(reader.FoldedName());
  if (verb == UserChange::DROP || (is_role && verb == UserChange::CREATE && reader.AtEnd())) return statement;
  if (verb == UserChange::ALTER && reader.AtAnyOf({"set", "reset"})) {
    *statement.change.mutable_setting() = ParseSettingDefault(reader);
    return statement;
  }
  reader.Accept({"with"});
  do {
    if (reader.Accept({"password"}) || reader.Accept({"encrypted", "password"})) {
      statement.password = ReadQuoted(reader, "password");
    } else if (reader.AcceptAnyOf({"admin", "superuser"})) {
      statement.change.set_admin(true);
    } else if (reader.AcceptAnyOf({"noadmin", "nosuperuser"})) {
      statement.change.set_admin(false);
    } else if (reader.Accept({"nologin"})) {
      statement.change.set_can_log_in(false);
    } else if (reader.Accept({"login"})) {
      statement.change.set_can_log_in(true);
    } else if (reader.Accept({"valid", "until"})) {
      statement.valid_until = ReadQuoted(reader, "time");
    } else if (reader.Accept({"sso", "group"})) {
      statement.change.set_sso_group(reader.Accept({"null"}) ? "" : ReadQuoted(reader, "group"));
    } else if (reader.Accept({"sso"})) {
      statement.change.set_sso_subject("");
    } else if (!reader.Accept({"inherit"})) {
      throw Error(
          sqlstate::kSyntaxError,
          "a user takes PASSWORD '...', SSO, SSO GROUP '...', VALID UNTIL '...', LOGIN, NOLOGIN, ADMIN or NOADMIN");
    }
  } while (!reader.AtEnd());
  if (statement.password && statement.change.has_sso_subject())
    throw Error(sqlstate::kSyntaxError, "a user has either a PASSWORD or SSO");
  if (verb == UserChange::CREATE && !is_role && !statement.change.has_can_log_in()) {
    if (!statement.password && !statement.change.has_sso_subject())
      throw Error(sqlstate::kSyntaxError, "a user needs a PASSWORD, or SSO");
    statement.change.set_can_log_in(true);
  }
  return statement;
}

std::vector<std::string> ReadUsers(TokenReader& reader) {
  std::vector<std::string> names;
  do names.push_back(reader.FoldedName());
  while (reader.Accept({","}));
  return names;
}

// Reads nothing unless the statement names roles instead of a level.
std::optional<ChangeRoles> ParseRoles(TokenReader& statement, bool revoke) {
  TokenReader reader = statement;
  ChangeRoles change{revoke, ReadUsers(reader)};
  if (!reader.Accept({revoke ? "from" : "to"})) return std::nullopt;
  change.users = ReadUsers(reader);
  statement = reader;
  return change;
}

// Unless the word is itself the name of a table or of its schema.
bool AcceptKind(TokenReader& reader, std::string_view word) {
  TokenReader after = reader;
  return after.Accept({word}) && !after.AtAnyOf({".", ",", "to", "from"}) && reader.Accept({word});
}

catalog::TableName ReadObject(TokenReader& reader, const ChangeGrants& statement) {
  if (statement.scope == Grant::TABLE && !statement.all_tables) return ReadTableName(reader);
  if (statement.scope == Grant::LOCATION) {
    if (!reader.At(Token::Kind::kString)) throw Error(sqlstate::kSyntaxError, "write the location in single quotes");
    return {"", reader.Value()};
  }
  const std::string name = reader.Name();
  if (statement.scope == Grant::DATABASE) TargetName(name, "", "");
  return {"", Lowercase(name)};
}

void ReadObjects(TokenReader& reader, ChangeGrants& statement) {
  if (AcceptKind(reader, "schema")) {
    statement.scope = Grant::SCHEMA;
  } else if (AcceptKind(reader, "warehouse")) {
    statement.scope = Grant::WAREHOUSE;
  } else if (AcceptKind(reader, "database")) {
    statement.scope = Grant::DATABASE;
  } else if (AcceptKind(reader, "location")) {
    statement.scope = Grant::LOCATION;
  } else if (reader.Accept({"all", "tables", "in", "schema"})) {
    statement.all_tables = true;
  } else if (reader.At({"all"})) {
    Unsupported("a grant on all of a schema's objects other than its tables");
  } else if (!reader.Accept({"table"})) {
    AcceptKind(reader, "view");
  }
  do statement.objects.push_back(ReadObject(reader, statement));
  while (reader.Accept({","}));
}

// Gives a privilege's name in capitals, and takes its columns.
std::string ReadPrivilege(TokenReader& reader, ChangeGrants& statement, bool is_first) {
  std::string name = absl::AsciiStrToUpper(reader.Name());
  if (name == "ALL") reader.Accept({"privileges"});
  if ((name == "READ" || name == "WRITE") && reader.Accept({"files"})) name += " FILES";
  if (!reader.At({"("})) return name;
  statement.columns = ReadEnclosedNames(reader);
  const bool only_reads = name == "SELECT" || name == "READ" || (name == "ALL" && statement.revoke);
  if (!only_reads || !is_first || reader.At({","})) Unsupported("on columns, more than SELECT");
  return name;
}

// What a privilege stands for on one kind of object. Without a level or actions, it is one that everyone has.
struct Privilege {
  Grant::Scope scope;
  std::string_view name;
  Level level = NONE;
  uint32_t actions = 0;
};

// Whatever is not listed is refused. A name that PostgreSQL has for that kind of object gives no more than it does
// there, so none gives ADMIN, which lifts row policies, and none on a schema opens a table.
constexpr Privilege kPrivileges[] = {
    {Grant::TABLE, "SELECT", READ},
    {Grant::TABLE, "INSERT", NONE, INSERT},
    {Grant::TABLE, "UPDATE", NONE, UPDATE},
    {Grant::TABLE, "DELETE", NONE, DELETE},
    {Grant::TABLE, "TRUNCATE", NONE, TRUNCATE},
    {Grant::TABLE, "ALL", READ, ALL_ACTIONS},
    {Grant::TABLE, "READ", READ},
    {Grant::TABLE, "WRITE", WRITE},
    {Grant::TABLE, "ADMIN", ADMIN},

    {Grant::SCHEMA, "USAGE"},
    {Grant::SCHEMA, "CREATE", NONE, CREATE_IN},
    {Grant::SCHEMA, "ALL", NONE, CREATE_IN},
    {Grant::SCHEMA, "SELECT", READ},
    {Grant::SCHEMA, "READ", READ},
    {Grant::SCHEMA, "WRITE", WRITE},
    {Grant::SCHEMA, "ADMIN", ADMIN},

    {Grant::DATABASE, "CONNECT"},
    {Grant::DATABASE, "TEMP"},
    {Grant::DATABASE, "TEMPORARY"},
    {Grant::DATABASE, "CREATE", WRITE},
    {Grant::DATABASE, "ALL", WRITE},

    {Grant::WAREHOUSE, "SELECT", READ},
    {Grant::WAREHOUSE, "READ", READ},
    {Grant::WAREHOUSE, "WRITE", WRITE},
    {Grant::WAREHOUSE, "ADMIN", ADMIN},
    {Grant::WAREHOUSE, "ALL", ADMIN},

    {Grant::LOCATION, "READ FILES", NONE, READ_FILES},
    {Grant::LOCATION, "WRITE FILES", NONE, WRITE_FILES},
    {Grant::LOCATION, "ALL", NONE, READ_FILES | WRITE_FILES},
};

Privilege FindPrivilege(Grant::Scope scope, std::string_view name) {
  std::vector<std::string_view> known;
  for (const Privilege& privilege : kPrivileges) {
    if (privilege.scope != scope) continue;
    if (privilege.name == name) return privilege;
    known.push_back(privilege.name);
  }
  throw Error(sqlstate::kNotSupported, "{} is no privilege on a {} here, which takes {}", name,
              Lowercase(Grant::Scope_Name(scope)), fmt::join(known, ", "));
}

void AddToGrant(const Privilege& privilege, ChangeGrants& statement) {
  statement.level = std::max(statement.level, privilege.level);
  statement.actions |= privilege.actions;
}

// A revocation takes its level and those above it, so READ stands for everything.
void AddToRevocation(const Privilege& privilege, ChangeGrants& statement) {
  const bool is_all = privilege.name == "ALL";
  const bool is_of_database = privilege.scope == Grant::DATABASE;
  if ((privilege.level == NONE && privilege.actions == 0) || (is_all && is_of_database)) {
    throw Error(sqlstate::kNotSupported, "every user has USAGE, CONNECT and TEMPORARY; {}",
                is_of_database ? "revoke CREATE, or shut the user out with ALTER USER ... NOLOGIN"
                               : "REVOKE ALL ON SCHEMA takes a user's grants on the schema and on its tables");
  }
  const bool takes_everything = is_of_database || (is_all && privilege.scope != Grant::LOCATION);
  const Level level = takes_everything ? READ : privilege.level;
  if (level != NONE) statement.level = statement.level == NONE ? level : std::min(statement.level, level);
  if (!takes_everything) statement.actions |= privilege.actions;
  statement.ends_usage |= is_all && privilege.scope == Grant::SCHEMA;
}

ChangeGrants ParseGrants(TokenReader& reader, bool revoke) {
  ChangeGrants statement{.revoke = revoke};
  std::vector<std::string> names;
  do names.push_back(ReadPrivilege(reader, statement, names.empty()));
  while (reader.Accept({","}));
  if (reader.At({"option", "for"})) Unsupported("GRANT OPTION FOR, or ADMIN OPTION FOR");
  reader.Expect({"on"});
  ReadObjects(reader, statement);
  for (const std::string& name : names)
    (revoke ? AddToRevocation : AddToGrant)(FindPrivilege(statement.scope, name), statement);
  reader.Expect({revoke ? "from" : "to"});
  statement.users = ReadUsers(reader);
  if (statement.scope != Grant::TABLE && !statement.columns.empty()) Unsupported("columns of anything but a table");
  return statement;
}

}  // namespace

std::optional<Definition> ParseAccessStatement(TokenReader& reader) {
  if (reader.Accept({"create", "user"})) return {{"CREATE USER", ParseUser(reader, UserChange::CREATE)}};
  if (reader.Accept({"alter", "user"})) return {{"ALTER USER", ParseUser(reader, UserChange::ALTER)}};
  if (reader.Accept({"alter", "database"})) return {{"ALTER DATABASE", ParseAlterDatabase(reader)}};
  if (reader.At({"alter", "default", "privileges"})) {
    throw Error(sqlstate::kNotSupported, "write GRANT ... ON SCHEMA, which covers all its tables, present and future");
  }
  if (reader.Accept({"drop", "user"})) return {{"DROP USER", ParseUser(reader, UserChange::DROP)}};
  if (reader.Accept({"create", "role"})) return {{"CREATE ROLE", ParseUser(reader, UserChange::CREATE, true)}};
  if (reader.Accept({"alter", "role"})) return {{"ALTER ROLE", ParseUser(reader, UserChange::ALTER, true)}};
  if (reader.Accept({"drop", "role"})) return {{"DROP ROLE", ParseUser(reader, UserChange::DROP, true)}};
  if (const bool revoke = reader.Accept({"revoke"}); revoke || reader.Accept({"grant"})) {
    if (auto roles = ParseRoles(reader, revoke)) return {{revoke ? "REVOKE ROLE" : "GRANT ROLE", *std::move(roles)}};
    return {{revoke ? "REVOKE" : "GRANT", ParseGrants(reader, revoke)}};
  }
  return std::nullopt;
}

std::string WithoutPassword(std::string_view text, const StatementBody& body) {
  const auto* definition = std::get_if<Definition>(&body);
  const auto* user = definition ? std::get_if<ChangeUser>(&definition->action) : nullptr;
  if (!user || !user->password) return std::string(text);
  const char* role = !user->change.has_admin() ? "" : user->change.admin() ? " ADMIN" : " NOADMIN";
  return fmt::format("{} {} PASSWORD '***'{}", definition->tag, user->change.name(), role);
}

}  // namespace varve::sql
