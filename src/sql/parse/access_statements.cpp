// Statements about users, grants and the defaults of settings.

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/error.h"
#include "base/text.h"
#include "sql/parse/grammar.h"

namespace varve::sql {
namespace {

using catalog::pb::Grant;
using catalog::pb::UserChange;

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
      if (!reader.At(Token::Kind::kString)) throw Error(sqlstate::kSyntaxError, "write the password in single quotes");
      statement.password = reader.Value();
    } else if (reader.AcceptAnyOf({"admin", "superuser"})) {
      statement.change.set_admin(true);
    } else if (reader.AcceptAnyOf({"noadmin", "nosuperuser"})) {
      statement.change.set_admin(false);
    } else if (reader.Accept({"nologin"})) {
      statement.change.set_can_log_in(false);
    } else if (reader.Accept({"login"})) {
      statement.change.set_can_log_in(true);
    } else if (!reader.Accept({"inherit"})) {
      throw Error(sqlstate::kSyntaxError, "a user takes PASSWORD '...', LOGIN, NOLOGIN, ADMIN or NOADMIN");
    }
  } while (!reader.AtEnd());
  if (verb == UserChange::CREATE && !is_role && !statement.change.has_can_log_in()) {
    if (!statement.password) throw Error(sqlstate::kSyntaxError, "a user needs a PASSWORD");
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

void ReadObjects(TokenReader& reader, ChangeGrants& statement) {
  if (AcceptKind(reader, "schema")) {
    statement.scope = Grant::SCHEMA;
  } else if (AcceptKind(reader, "warehouse")) {
    statement.scope = Grant::WAREHOUSE;
  } else if (reader.Accept({"all", "tables", "in", "schema"})) {
    statement.all_tables = true;
  } else if (reader.At({"all"}) || reader.At({"database", kDatabaseName})) {
    Unsupported("that grant on anything but tables, schemas and warehouses");
  } else if (!reader.Accept({"table"})) {
    AcceptKind(reader, "view");
  }
  const bool names_tables = statement.scope == Grant::TABLE && !statement.all_tables;
  do {
    statement.objects.push_back(names_tables ? ReadTableName(reader)
                                             : catalog::TableName{"", Lowercase(reader.Name())});
  } while (reader.Accept({","}));
}

// What a list of privileges names besides a level and actions.
struct OtherPrivileges {
  bool usage = false;
  bool of_database = false;
  bool create = false;
};

void ReadPrivilege(TokenReader& reader, ChangeGrants& statement, OtherPrivileges& others) {
  const std::string word = absl::AsciiStrToUpper(reader.Name());
  catalog::pb::Level level = catalog::pb::NONE;
  if (catalog::pb::Action action{}; catalog::pb::Action_Parse(word, &action) && !word.contains('_')) {
    statement.actions |= action;
  } else if (word == "USAGE") {
    others.usage = true;
  } else if (word == "CONNECT" || word == "TEMP" || word == "TEMPORARY") {
    others.of_database = true;
  } else if (word == "CREATE") {
    others.create = true;
  } else if (word == "ALL") {
    reader.Accept({"privileges"});
    level = statement.revoke ? catalog::pb::READ : catalog::pb::ADMIN;
  } else if (!catalog::pb::Level_Parse(word == "SELECT" ? "READ" : word, &level) || level == catalog::pb::NONE) {
    throw Error(sqlstate::kNotSupported, "{} is no privilege here; the levels are READ, WRITE and ADMIN", word);
  }
  if (reader.At({"("})) {
    const bool is_first = statement.level == catalog::pb::NONE && statement.actions == 0;
    statement.columns = ReadEnclosedNames(reader);
    if (level != catalog::pb::READ || !is_first || reader.At({","})) Unsupported("on columns, more than SELECT");
  }
  if (level == catalog::pb::NONE) return;
  const bool takes_lower = statement.revoke && statement.level != catalog::pb::NONE;
  statement.level = takes_lower ? std::min(statement.level, level) : std::max(statement.level, level);
}

ChangeGrants ParseGrants(TokenReader& reader, bool revoke) {
  ChangeGrants statement{.revoke = revoke};
  OtherPrivileges others;
  do ReadPrivilege(reader, statement, others);
  while (reader.Accept({","}));
  if (revoke && (others.usage || others.of_database)) {
    throw Error(sqlstate::kNotSupported, "every user has USAGE, CONNECT and TEMPORARY; revoke READ instead");
  }
  reader.Expect({"on"});
  if (others.create && !reader.At({"database"}))
    throw Error(sqlstate::kNotSupported, "CREATE is a privilege on the database; on a schema, grant WRITE");
  if (others.of_database || others.create) {
    reader.Expect({"database"});
    if (statement.level != catalog::pb::NONE || statement.actions != 0) Unsupported("that grant on a database");
    TargetName(reader.Name(), "", "");
    if (others.create)
      statement = {revoke, revoke ? catalog::pb::READ : catalog::pb::WRITE, Grant::DATABASE, {{"", kDatabaseName}}};
  } else {
    ReadObjects(reader, statement);
  }
  if (statement.scope != Grant::TABLE && statement.actions != 0) Unsupported("a part of WRITE on anything but tables");
  if (statement.scope != Grant::SCHEMA && others.usage) Unsupported("USAGE on anything but a schema");
  reader.Expect({revoke ? "from" : "to"});
  statement.users = ReadUsers(reader);
  if (statement.scope != Grant::TABLE && !statement.columns.empty())
    Unsupported("a grant on columns of a schema or warehouse");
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
