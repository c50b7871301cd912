// Statements about row policies.

#include "base/error.h"
#include "sql/parse/grammar.h"

namespace varve::sql {
namespace {

using catalog::pb::Policy;
using Verb = ChangePolicy::Verb;

Policy::Command ReadCommand(TokenReader& reader) {
  if (reader.Accept({"select"})) return Policy::SELECT;
  if (reader.Accept({"insert"})) return Policy::INSERT;
  if (reader.Accept({"update"})) return Policy::UPDATE;
  if (reader.Accept({"delete"})) return Policy::DELETE;
  reader.Expect({"all"});
  return Policy::ALL;
}

ChangePolicy ParsePolicy(TokenReader& reader, Verb verb) {
  ChangePolicy change{verb, verb == Verb::kDrop && reader.Accept({"if", "exists"})};
  change.policy.set_name(reader.FoldedName());
  reader.Expect({"on"});
  change.table = ReadTableName(reader);
  if (verb == Verb::kDrop) {
    ReadCascade(reader);
    return change;
  }
  if (verb == Verb::kAlter && reader.Accept({"rename", "to"})) {
    change.new_name = reader.FoldedName();
    return change;
  }
  if (verb == Verb::kCreate) {
    change.policy.set_is_restrictive(!reader.Accept({"as", "permissive"}) && reader.Accept({"as", "restrictive"}));
    if (reader.Accept({"for"})) change.policy.set_command(ReadCommand(reader));
  }
  if (reader.Accept({"to"})) {
    do {
      if (reader.Accept({"session_user"})) {
        change.is_for_login = true;
      } else {
        change.roles.push_back(reader.AcceptAnyOf({"current_user", "current_role"}) ? "" : reader.FoldedName());
      }
    } while (reader.Accept({","}));
  }
  if (reader.Accept({"using"})) *change.policy.mutable_old_rows() = ReadCondition(reader);
  if (reader.Accept({"with", "check"})) *change.policy.mutable_new_rows() = ReadCondition(reader);
  return change;
}

// Reads nothing unless the statement turns a table's policies on or off.
std::optional<Definition> ParseRowSecurity(TokenReader& statement) {
  TokenReader reader = statement;
  if (!reader.Accept({"alter", "table"})) return std::nullopt;
  ChangePolicy change{.if_exists = reader.Accept({"if", "exists"})};
  reader.Accept({"only"});
  change.table = ReadTableName(reader);
  if (reader.At({"force", "row"})) Unsupported("FORCE ROW LEVEL SECURITY");
  change.verb = reader.At({"enable"}) ? Verb::kEnable : Verb::kDisable;
  if (!reader.AcceptAnyOf({"enable", "disable"}) || !reader.Accept({"row", "level", "security"})) return std::nullopt;
  statement = reader;
  return {{"ALTER TABLE", std::move(change)}};
}

}  // namespace

Policy::Condition ReadCondition(TokenReader& reader) {
  reader.Expect({"("});
  const TokenReader start = reader;
  while (!reader.At({")"})) reader.Skip();
  Policy::Condition condition;
  condition.set_text(TextBetween(start, reader));
  condition.set_is_postgres(reader.dialect() == Dialect::kPostgres);
  reader.Expect({")"});
  return condition;
}

std::optional<Definition> ParsePolicyStatement(TokenReader& reader) {
  if (reader.Accept({"create", "policy"})) return {{"CREATE POLICY", ParsePolicy(reader, Verb::kCreate)}};
  if (reader.Accept({"alter", "policy"})) return {{"ALTER POLICY", ParsePolicy(reader, Verb::kAlter)}};
  if (reader.Accept({"drop", "policy"})) return {{"DROP POLICY", ParsePolicy(reader, Verb::kDrop)}};
  return ParseRowSecurity(reader);
}

}  // namespace varve::sql
