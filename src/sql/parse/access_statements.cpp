// Statements about users, grants and the defaults of settings.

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
  const Set set = std::get<Set>(ParseSessionStatement(reader).value());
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
      statement.change.set_verifier("");
    } else if (!reader.AcceptAnyOf({"login", "inherit"})) {
      throw Error(sqlstate::kSyntaxError, "a user takes PASSWORD '...', NOLOGIN, ADMIN or NOADMIN");
    }
  } while (!reader.AtEnd());
  if (statement.change.has_verifier() && statement.password)
    throw Error(sqlstate::kSyntaxError, "NOLOGIN takes no PASSWORD");
  if (verb == UserChange::CREATE && !is_role && !statement.password)
    throw Error(sqlstate::kSyntaxError, "a user needs a PASSWORD");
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

ChangeGrants ParseGrants(TokenReader& reader, bool revoke) {
  ChangeGrants statement{.revoke = revoke};
  if (reader.AcceptAnyOf({"read", "select"})) {
    statement.level = catalog::pb::READ;
    if (reader.At({"("})) statement.columns = ReadEnclosedNames(reader);
  } else if (reader.Accept({"write"})) {
    statement.level = catalog::pb::WRITE;
  } else if (reader.Accept({"admin"})) {
    statement.level = catalog::pb::ADMIN;
  } else if (reader.Accept({"all", "privileges"}) || reader.Accept({"all"})) {
    statement.level = revoke ? catalog::pb::READ : catalog::pb::ADMIN;
  }
  if (statement.level == catalog::pb::NONE || !reader.Accept({"on"})) {
    throw Error(sqlstate::kNotSupported, "name one level to grant or revoke: READ, WRITE, ADMIN or ALL");
  }
  if (reader.Accept({"schema"})) {
    statement.scope = Grant::SCHEMA;
  } else if (reader.Accept({"warehouse"})) {
    statement.scope = Grant::WAREHOUSE;
  } else if (reader.At({"all", "tables"})) {
    throw Error(sqlstate::kNotSupported, "write ON SCHEMA, which covers all its tables, present and future");
  } else {
    reader.AcceptAnyOf({"table", "view"});
  }
  do {
    statement.objects.push_back(statement.scope == Grant::TABLE ? ReadTableName(reader)
                                                                : catalog::TableName{"", Lowercase(reader.Name())});
  } while (reader.Accept({","}));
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
