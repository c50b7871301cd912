// Statements about functions of LANGUAGE sql.

#include <algorithm>

#include "base/error.h"
#include "catalog/names.h"
#include "sql/parse/grammar.h"

namespace varve::sql {
namespace {

using catalog::pb::Column;

constexpr int kMaxParameters = 100;

// As in PostgreSQL, a length or precision says nothing of a parameter or a result.
Column ParseType(std::string_view text, Dialect dialect) {
  const Column declared =
      std::get<CreateTable>(ParseByDuckDb(fmt::format("CREATE TABLE t (c {}\n)", text), dialect)).columns.at(0);
  const bool is_decimal = declared.type().starts_with("DECIMAL") && declared.type().ends_with(')');
  if (declared.is_padded() || declared.not_null() || (!is_decimal && declared.type().contains("DECIMAL")))
    Unsupported(fmt::format("in a function, the type {}", text));
  Column plain;
  const bool is_coarse = declared.type() == "TIMESTAMP_S" || declared.type() == "TIMESTAMP_MS";
  plain.set_type(is_coarse ? "TIMESTAMP" : is_decimal ? "DECIMAL(38,9)" : declared.type());
  return plain;
}

std::string_view ReadUpTo(TokenReader& reader, TokenReader::Phrase ends) {
  const TokenReader start = reader;
  do reader.Skip();
  while (!reader.AtEnd() && !reader.AtAnyOf(ends));
  return TextBetween(start, reader);
}

Column ReadParameter(TokenReader& reader) {
  if (reader.AtAnyOf({"inout", "out", "variadic"})) Unsupported("a parameter that is OUT, INOUT or VARIADIC");
  reader.Accept({"in"});
  TokenReader named = reader;
  const TokenReader::Phrase ends = {",", ")", "default", "="};
  const std::string_view whole = ReadUpTo(reader, ends);
  if (reader.AtAnyOf({"default", "="})) Unsupported("a parameter with a default");
  // Only a trial tells "double precision" from a name and its type.
  try {
    return ParseType(whole, reader.dialect());
  } catch (const std::exception&) {
    const std::string name = named.Name();
    if (named.AtAnyOf({",", ")", "(", "["})) throw;
    Column parameter = ParseType(ReadUpTo(named, ends), reader.dialect());
    parameter.set_name(name);
    return parameter;
  }
}

catalog::pb::Function ReadParameters(TokenReader& reader) {
  catalog::pb::Function function;
  reader.Expect({"("});
  while (!reader.Accept({")"})) {
    if (!function.parameters().empty()) reader.Expect({","});
    Column parameter = ReadParameter(reader);
    if (!parameter.name().empty() && std::ranges::contains(function.parameters(), parameter.name(), &Column::name))
      throw Error("42P13", "the parameter \"{}\" is given more than once", parameter.name());
    *function.add_parameters() = std::move(parameter);
    if (function.parameters_size() > kMaxParameters)
      throw Error("54023", "a function may have at most {} parameters", kMaxParameters);
  }
  return function;
}

catalog::TableName ReadFunctionName(TokenReader& reader) {
  catalog::TableName name = ReadTableName(reader);
  if (catalog::IsTemporary(name.schema)) Unsupported("a temporary function");
  return name;
}

std::string WithoutLastSemicolon(std::string body) {
  const std::vector<Token> tokens = Tokenize(body);
  if (!tokens.empty() && tokens.back().text == ";") body.resize(tokens.back().text.data() - body.data());
  return body;
}

// Returns whether the clause was LANGUAGE or RETURN, one of which a function must have.
bool ReadClauseOf(CreateFunction& create, TokenReader& reader) {
  if (reader.Accept({"language"})) {
    if (const std::string language = reader.Value(); Lowercase(language) != "sql") Unsupported("LANGUAGE " + language);
    return true;
  }
  if (reader.Accept({"return"})) {
    create.body = fmt::format("SELECT {}", reader.Rest());
    reader = TokenReader({}, {});
    return true;
  }
  if (reader.Accept({"as"})) {
    if (!reader.At(Token::Kind::kString)) reader.Fail();
    create.body = WithoutLastSemicolon(reader.Value());
  } else if (reader.AtAnyOf({"immutable", "stable", "volatile"})) {
    create.function.set_volatility(reader.FoldedName().substr(0, 1));
  } else if (reader.Accept({"strict"}) || reader.Accept({"returns", "null", "on", "null", "input"})) {
    create.function.set_is_strict(true);
  } else if (reader.AcceptAnyOf({"cost", "parallel"})) {
    reader.Value();
  } else if (!reader.Accept({"called", "on", "null", "input"}) && !reader.Accept({"security", "invoker"}) &&
             !reader.Accept({"not", "leakproof"})) {
    Unsupported(fmt::format("CREATE FUNCTION ... {:.40}", reader.Rest()));
  }
  return false;
}

CreateFunction ParseCreateFunction(TokenReader& reader, bool or_replace) {
  CreateFunction create{.name = ReadFunctionName(reader), .or_replace = or_replace, .dialect = reader.dialect()};
  create.function = ReadParameters(reader);
  create.function.set_volatility("v");
  reader.Expect({"returns"});
  if (reader.AtAnyOf({"record", "setof", "table", "trigger", "void"})) Unsupported("RETURNS " + reader.Name());
  create.result =
      ParseType(ReadUpTo(reader, {"as",        "begin",  "called",   "cost",    "external", "immutable", "language",
                                  "leakproof", "not",    "parallel", "return",  "returns",  "rows",      "security",
                                  "set",       "stable", "strict",   "support", "volatile", "window"}),
                create.dialect);
  bool has_language = false;
  while (!reader.AtEnd()) has_language |= ReadClauseOf(create, reader);
  if (!has_language || create.body.empty()) throw Error("42P13", "a function needs LANGUAGE sql, and a body after AS");
  return create;
}

DropFunction ParseDropFunction(TokenReader& reader) {
  DropFunction drop{.if_exists = reader.Accept({"if", "exists"}), .name = ReadFunctionName(reader)};
  if (reader.At({"("})) drop.function = ReadParameters(reader);
  if (reader.At({","})) Unsupported("removing several functions in one statement");
  drop.cascade = reader.At({"cascade"});
  reader.AcceptAnyOf({"cascade", "restrict"});
  return drop;
}

// Reads nothing unless the statement grants or revokes something on functions.
std::optional<Definition> ParseGrantOnFunctions(TokenReader& statement) {
  TokenReader reader = statement;
  const bool revokes = reader.Accept({"revoke"});
  if ((!revokes && !reader.Accept({"grant"})) || !reader.AcceptAnyOf({"all", "execute"})) return std::nullopt;
  reader.Accept({"privileges"});
  const bool is_of_all = reader.Accept({"on", "all", "functions", "in", "schema"});
  if (!is_of_all && (!reader.Accept({"on", "function"}) || reader.AtAnyOf({".", ",", "to", "from"})))
    return std::nullopt;
  if (revokes) throw Error(sqlstate::kNotSupported, "every user may call a function, which reads no table");
  ReadUpTo(reader, {"to"});
  reader.Expect({"to"});
  do reader.Name();
  while (reader.Accept({","}));
  statement = reader;
  return {{"GRANT", ChangeGrants{}}};
}

}  // namespace

std::optional<Definition> ParseFunctionStatement(TokenReader& reader) {
  const bool or_replace = reader.Accept({"create", "or", "replace", "function"});
  if (or_replace || reader.Accept({"create", "function"}))
    return {{"CREATE FUNCTION", ParseCreateFunction(reader, or_replace)}};
  if (reader.Accept({"drop", "function"})) return {{"DROP FUNCTION", ParseDropFunction(reader)}};
  return ParseGrantOnFunctions(reader);
}

}  // namespace varve::sql
