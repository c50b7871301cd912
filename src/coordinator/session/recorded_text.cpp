#include "coordinator/session/recorded_text.h"

#include <absl/strings/match.h>

#include "base/error.h"
#include "catalog/names.h"
#include "sql/engine/row_buffer.h"
#include "sql/syntax/tokens.h"

namespace varve::coordinator {
namespace {

bool MayBeSecret(const std::string& setting, Settings trial) try {
  if (setting.contains("password") || setting.contains("secret")) return true;
  trial.Set(setting, std::nullopt);
  return false;
} catch (const Error& error) {
  return error.code() == sqlstate::kUndefinedObject;
}

std::string WithoutRows(std::string_view text) {
  const std::vector<sql::Token> tokens = sql::Tokenize(text);
  std::string kept;
  std::string_view uncopied = text;
  for (sql::TokenReader reader(tokens, text); !reader.AtEnd();) {
    if (!reader.At({"values", "("})) {
      if (!reader.Accept({"("})) reader.Skip();
      continue;
    }
    reader.Skip();
    kept.append(uncopied.substr(0, uncopied.size() - reader.Rest().size())).append("...");
    do reader.Skip();
    while (reader.At({",", "("}) && reader.Accept({","}));
    if (reader.AtEnd()) return kept;
    uncopied = reader.Rest();
    if (!reader.At({")"})) kept += ' ';
  }
  return kept.append(uncopied);
}

}  // namespace

std::optional<std::string> TextWithoutSecret(const sql::Statement& statement, const Settings& settings) {
  if (const auto* set = std::get_if<sql::Set>(&statement.body); set && set->value && MayBeSecret(set->name, settings))
    return fmt::format("SET {}{} = '***'", set->local ? "LOCAL " : "", set->name);
  const auto* definition = std::get_if<sql::Definition>(&statement.body);
  const auto* user = definition ? std::get_if<sql::ChangeUser>(&definition->action) : nullptr;
  if (!user || !user->change.setting().has_value() || !MayBeSecret(user->change.setting().name(), settings))
    return std::nullopt;
  const std::string& name = user->change.name();
  return fmt::format("{}{}{} SET {} = '***'", definition->tag, name.empty() ? "" : " ", name,
                     user->change.setting().name());
}

std::string TextOfRefused(std::string_view text, const Settings& settings) try {
  // Refusals of queries must stay cheap.
  if (!absl::StartsWithIgnoreCase(text, "set") && !absl::StartsWithIgnoreCase(text, "alter")) return std::string(text);
  const sql::Statement statement = sql::Parse(text, settings.dialect()).at(0);
  return TextWithoutSecret(statement, settings).value_or(statement.text);
} catch (const Error&) {
  return std::string(text.substr(0, text.find_first_of("'$")));
}

std::string TextOfCommit(const sql::Statement& statement, const Settings& settings) {
  const auto* insert = std::get_if<sql::Insert>(&statement.body);
  // The usual kind may be very long, and need not be read again.
  if (insert && sql::InsertsOnlyValues(*insert))
    return fmt::format("INSERT INTO {} VALUES ...", catalog::DisplayName(insert->table));
  const auto* change = std::get_if<sql::Change>(&statement.body);
  if (insert || (change && std::string_view(change->verb) == "MERGE")) return WithoutRows(statement.text);
  return TextWithoutSecret(statement, settings).value_or(statement.text);
}

}  // namespace varve::coordinator
