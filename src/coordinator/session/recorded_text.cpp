#include "coordinator/session/recorded_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <set>

#include "base/error.h"
#include "base/text.h"
#include "catalog/names.h"
#include "pgwire/control.h"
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

bool MayCallSetConfig(std::string_view text) {
  for (size_t at = text.find('_', 3); at != std::string_view::npos; at = text.find('_', at + 1)) {
    if (absl::StartsWithIgnoreCase(text.substr(at - 3), "set_config")) return true;
  }
  return false;
}

// The value of a set_config can come from anywhere in its statement, so all constants go but the settings' names.
std::optional<std::string> WithoutConfiguredSecret(std::string_view text, const Settings& settings) {
  using Kind = sql::Token::Kind;
  if (!MayCallSetConfig(text)) return std::nullopt;
  const std::vector<sql::Token> tokens = sql::Tokenize(text);
  std::set<size_t> names;
  bool has_secret = false;
  for (size_t i = 0; i < tokens.size(); ++i) {
    if (!MayCallSetConfig(tokens[i].text)) continue;
    // A string may hold a query.
    has_secret |= tokens[i].kind == Kind::kString;
    if (i + 3 >= tokens.size() || tokens[i + 1].text != "(") continue;
    const bool is_named = tokens[i + 2].kind == Kind::kString && tokens[i + 3].text == ",";
    if (is_named) names.insert(i + 2);
    has_secret |=
        !is_named || MayBeSecret(Lowercase(sql::TokenReader(std::span(tokens).subspan(i + 2), text).Value()), settings);
  }
  if (!has_secret) return std::nullopt;
  std::string kept;
  size_t copied = 0;
  for (size_t i = 0; i < tokens.size(); ++i) {
    if ((tokens[i].kind != Kind::kString && tokens[i].kind != Kind::kNumber) || names.contains(i)) continue;
    if (i > 0 && tokens[i - 1].text == "$") continue;
    const std::string_view constant = absl::StripTrailingAsciiWhitespace(tokens[i].text);
    const auto begin = static_cast<size_t>(constant.data() - text.data());
    kept.append(text.substr(copied, begin - copied)).append("'***'");
    copied = begin + constant.size();
  }
  return kept.append(text.substr(copied));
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
    return WithoutConfiguredSecret(statement.text, settings);
  const std::string& name = user->change.name();
  return fmt::format("{}{}{} SET {} = '***'", definition->tag, name.empty() ? "" : " ", name,
                     user->change.setting().name());
}

std::string TextOfRefused(std::string_view text, const Settings& settings) try {
  // Refusals of queries must stay cheap.
  const std::string_view words = pgwire::AfterLeadingComments(text);
  if (!absl::StartsWithIgnoreCase(words, "set") && !absl::StartsWithIgnoreCase(words, "alter"))
    return WithoutConfiguredSecret(text, settings).value_or(std::string(text));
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
  if (insert || (change && std::string_view(change->verb) == "MERGE"))
    return WithoutRows(TextWithoutSecret(statement, settings).value_or(statement.text));
  return TextWithoutSecret(statement, settings).value_or(statement.text);
}

}  // namespace varve::coordinator
