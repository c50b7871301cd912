// Statements about users and grants.

#include <fmt/format.h>

#include "base/error.h"
#include "base/text.h"
#include "sql/parse/grammar.h"

namespace varve::sql {
namespace {

using catalog::pb::Grant;
using catalog::pb::UserChange;

ChangeUser ParseUser(TokenReader& reader, UserChange::Verb verb) {
  ChangeUser statement;
  statement.optional =
      verb == UserChange::CREATE ? reader.Accept({"if", "not", "exists"}) : reader.Accept({"if", "exists"});
  statement.change.set_verb(verb);
  statement.change.set_name(reader.FoldedName());
  if (verb == UserChange::DROP) return statement;
  reader.Accept({"with"});
  do {
    if (reader.Accept({"password"}) || reader.Accept({"encrypted", "password"})) {
      if (!reader.At(Token::Kind::kString)) throw Error(sqlstate::kSyntaxError, "write the password in single quotes");
      statement.password = reader.Value();
    } else if (reader.AcceptAnyOf({"admin", "superuser"})) {
      statement.change.set_admin(true);
    } else if (reader.AcceptAnyOf({"noadmin", "nosuperuser"})) {
      statement.change.set_admin(false);
    } else if (!reader.Accept({"login"})) {
      throw Error(sqlstate::kSyntaxError, "a user takes PASSWORD '...', ADMIN or NOADMIN");
    }
  } while (!reader.AtEnd());
  if (verb == UserChange::CREATE && !statement.password) throw Error(sqlstate::kSyntaxError, "a user needs a PASSWORD");
  return statement;
}

ChangeGrants ParseGrants(TokenReader& reader, bool revoke) {
  ChangeGrants statement{.revoke = revoke};
  if (reader.AcceptAnyOf({"read", "select"})) {
    statement.level = catalog::pb::READ;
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
  do {
    statement.users.push_back(reader.FoldedName());
  } while (reader.Accept({","}));
  return statement;
}

}  // namespace

std::optional<Definition> ParseAccessStatement(TokenReader& reader) {
  if (reader.Accept({"create", "user"})) return {{"CREATE USER", ParseUser(reader, UserChange::CREATE)}};
  if (reader.Accept({"alter", "user"})) return {{"ALTER USER", ParseUser(reader, UserChange::ALTER)}};
  if (reader.Accept({"drop", "user"})) return {{"DROP USER", ParseUser(reader, UserChange::DROP)}};
  if (reader.Accept({"grant"})) return {{"GRANT", ParseGrants(reader, false)}};
  if (reader.Accept({"revoke"})) return {{"REVOKE", ParseGrants(reader, true)}};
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
