#include <duckdb/common/string_util.hpp>
#include <duckdb/parser/parser.hpp>

#include <algorithm>

#include "base/bounded_map.h"
#include "base/memory/budget.h"
#include "base/text.h"
#include "catalog/names.h"
#include "embedded/instance.h"
#include "sql/parse/grammar.h"
#include "sql/parse/later_statements.h"
#include "sql/parse/past_spellings.h"
#include "sql/search_path.h"
#include "sql/statement.h"
#include "sql/syntax/parsed_query.h"

namespace varve::sql {
namespace {

// Of parsed queries, by an estimate.
constexpr size_t kRememberedBytes = 16 << 20;
constexpr size_t kLargestRemembered = 512 << 10;
constexpr size_t kBytesPerToken = 200;
constexpr size_t kCopiesOfText = 5;

constexpr size_t kMaxTextBytes = 16 << 20;
constexpr size_t kMaxTreeTokens = 2'000'000;

// Whether the option that was just named is on.
bool ReadExplainFlag(TokenReader& reader) {
  if (reader.AcceptAnyOf({"false", "off"})) return false;
  reader.AcceptAnyOf({"true", "on"});
  return true;
}

Explain ParseExplain(TokenReader& reader) {
  Explain explain{.analyze = reader.AcceptAnyOf({"analyze", "analyse"})};
  TokenReader options = reader;
  const TokenReader::Phrase known = {"analyse", "analyze", "buffers", "costs", "format", "timing", "verbose"};
  if (options.Accept({"("}) && options.AtAnyOf(known)) {
    do {
      if (options.AcceptAnyOf({"analyze", "analyse"})) {
        explain.analyze = ReadExplainFlag(options);
      } else if (!options.Accept({"format", "text"})) {
        Unsupported("the EXPLAIN option " + options.Name());
      }
    } while (options.Accept({","}));
    options.Expect({")"});
    reader = options;
  }
  if (reader.At({"verbose"})) Unsupported("the EXPLAIN option VERBOSE");
  explain.query = ParseQuery(reader);
  return explain;
}

// Statements of PostgreSQL and of other warehouses that DuckDB's parser would call bad syntax.
void RefuseKnownStatements(TokenReader reader) {
  if (reader.AtAnyOf({"cluster", "comment", "do", "listen", "lock", "notify", "refresh", "reindex", "undrop"})) {
    Unsupported(duckdb::StringUtil::Upper(reader.Name()));
  }
  if (reader.AtAnyOf({"alter", "create", "discard", "drop"})) {
    const std::string verb = reader.Name();
    reader.Accept({"or", "replace"});
    Unsupported(duckdb::StringUtil::Upper(verb + " " + reader.Name()));
  }
}

// DuckDB's tree holds a copy of a whole WITH list for each query in that list, so a short text can take any amount of
// memory. This counts tokens as often as they will be copied.
size_t CheckTreeSize(TokenReader reader) {
  struct Group {
    bool is_named_query = false;
    size_t tokens = 0;
    size_t named_queries = 0;
    size_t named_tokens = 0;
  };
  std::vector<Group> open(1);
  size_t total = 0;
  while (!reader.AtEnd() && total <= kMaxTreeTokens) {
    size_t added = 1;
    if (reader.Accept({"as", "("}) || reader.Accept({"materialized", "("})) {
      open.push_back({.is_named_query = true});
    } else if (reader.Accept({"("})) {
      open.emplace_back();
    } else if (open.size() > 1 && reader.Accept({")"})) {
      const Group inner = open.back();
      open.pop_back();
      Group& outer = open.back();
      outer.tokens += inner.tokens;
      if (inner.is_named_query) {
        added += outer.named_tokens + inner.tokens * (++outer.named_queries + 1);
        outer.named_tokens += inner.tokens;
      }
    } else {
      reader.Skip();
    }
    open.back().tokens += added;
    total += added;
  }
  if (total > kMaxTreeTokens) {
    throw Error(sqlstate::kTooComplex, "the statement is too large, or has too many WITH queries");
  }
  return total;
}

StatementBody ParseBody(TokenReader reader) {
  std::optional<StatementBody> body = ParseSessionStatement(reader);
  if (!body) body = ParsePolicyStatement(reader);
  if (!body) body = ParseFunctionStatement(reader);
  if (!body) body = ParseDefinition(reader);
  if (!body) body = ParseAccessStatement(reader);
  if (!body) body = ParseObjectStatement(reader);
  if (!body && reader.Accept({"explain"})) body = ParseExplain(reader);
  if (body) {
    reader.ExpectEnd();
    return *std::move(body);
  }
  RefuseKnownStatements(reader);
  return ParseByDuckDb(reader.Rest(), reader.dialect());
}

StatementBody ParseRespelled(const std::string& text, Dialect dialect) {
  const std::vector<Token> tokens = Tokenize(text);
  return ParseBody({tokens, text, dialect});
}

// Adds the size of their trees to `tree_tokens`.
std::vector<Statement> ParseAll(std::string_view text, Dialect dialect, size_t& tree_tokens) {
  const std::vector<Token> tokens = Tokenize(text);
  std::vector<Statement> statements;
  for (std::span rest(tokens); !rest.empty();) {
    const size_t count = std::ranges::find(rest, ";", &Token::text) - rest.begin();
    const bool closed = count < rest.size();
    if (count > 0) {
      const std::string_view own(rest.front().text.begin(), closed ? rest[count].text.begin() : text.end());
      const TokenReader reader(rest.first(count), own, dialect);
      tree_tokens += CheckTreeSize(reader);
      const std::optional<std::string> respelled = WithPlainAtClauses(rest.first(count), own);
      StatementBody body = respelled ? ParseRespelled(*respelled, dialect) : ParseBody(reader);
      statements.push_back({WithoutPassword(own, body), std::move(body), dialect});
      // The rest may be valid only in the new dialect. It is read again if the session has another by then.
      const auto* set = std::get_if<Set>(&statements.back().body);
      if (set && set->name == kDialectSetting && set->value) dialect = DialectNamed(Lowercase(*set->value));
    }
    rest = rest.subspan(closed ? count + 1 : count);
  }
  return statements;
}

// Queries with the same key differ only in comments and in constants that are compared.
std::string KeyOf(const QueryShape& shape, Dialect dialect) {
  QueryShape::ConditionSet closed;
  for (size_t i = 0; i < shape.conditions().size(); ++i) closed[i] = shape.conditions()[i].has_parameters;
  return fmt::format("{}:{}", NameOf(dialect), shape.Text(closed));
}

// What such queries have in common.
ParsedQuery FactsOf(const ParsedQuery& query) {
  return {.dialect = query.dialect,
          .parameter_count = query.parameter_count,
          .skipped_parameters = query.skipped_parameters,
          .version_parameters = query.version_parameters,
          .cast_parameters = query.cast_parameters,
          .cast_arrays = query.cast_arrays};
}

Statement Unparsed(std::string_view text, QueryShape shape, const ParsedQuery& alike) {
  const auto query = std::make_shared<ParsedQuery>(FactsOf(alike));
  query->text = shape.OwnPartOf(text);
  query->shape = std::move(shape);
  return {query->text, Query{.parsed = query, .may_scan = true}, query->dialect};
}

}  // namespace

catalog::TableName TargetName(const std::string& database, const std::string& schema, std::string name) {
  if (!database.empty() && Lowercase(database) != kDatabaseName) {
    throw Error("3D000", "database \"{}\" does not exist", database);
  }
  if (Lowercase(schema) == catalog::kTemporarySchema && !name.empty())
    return {catalog::kTemporarySchema, std::move(name)};
  if (IsReservedSchema(schema)) throw Error(sqlstate::kNotAllowed, "the schema {} is reserved and read-only", schema);
  return {schema, std::move(name)};
}

std::string TextAfterStatements(const std::string& text, size_t count) {
  std::string plain;
  if (!duckdb::Parser::StripUnicodeSpaces(text, plain)) plain = text;
  for (bool is_in_statement = false; const Token& token : Tokenize(plain)) {
    if (!is_in_statement && token.text != ";" && count-- == 0) return plain.substr(token.text.data() - plain.data());
    is_in_statement = token.text != ";";
  }
  return "";
}

std::vector<Statement> Parse(std::string_view text, Dialect dialect) {
  if (text.size() > kMaxTextBytes) {
    throw Error(sqlstate::kLimitExceeded, "SQL text of {} bytes is past the limit of {}", text.size(), kMaxTextBytes);
  }
  // A query whose plan or result is kept needs no tree.
  static BoundedMap<std::string, ParsedQuery> shapes(kRememberedBytes);
  std::optional<QueryShape> shape = QueryShape::Of(text);
  const std::string shape_key = shape ? KeyOf(*shape, dialect) : "";
  if (const auto alike = shapes.Find(shape_key); shape && alike) return {Unparsed(text, *std::move(shape), *alike)};

  // Drivers repeat long queries of the catalogs.
  static BoundedMap<std::string, Statement> queries(kRememberedBytes);
  const std::string key = fmt::format("{}:{}", NameOf(dialect), text);
  if (const auto known = queries.Find(key)) return {*known};

  size_t tree_tokens = 0;
  std::vector<Statement> statements;
  const auto parse = [&] {
    statements = embedded::IntoDuckDb([&] {
      std::string plain;
      return ParseAll(duckdb::Parser::StripUnicodeSpaces(std::string(text), plain) ? plain : text, dialect,
                      tree_tokens);
    });
  };
  // DuckDB copies parts of the tree, so its size is not known from the text.
  if (memory::CurrentOwner() == memory::kNobody) {
    memory::Account(std::make_shared<Cancellation>()).Charging(parse);
  } else {
    parse();
  }
  const Query* query = statements.size() == 1 ? std::get_if<Query>(&statements[0].body) : nullptr;
  const size_t bytes = kBytesPerToken * tree_tokens + kCopiesOfText * text.size();
  // The text of a query that was respelled is of no use to DuckDB's parser.
  if (query && shape && query->parsed->shape && query->parsed->text == statements[0].text) {
    shapes.Insert(shape_key, std::make_shared<ParsedQuery>(FactsOf(*query->parsed)),
                  sizeof(ParsedQuery) + 2 * shape_key.size());
  } else if (query && bytes <= kLargestRemembered) {
    queries.Insert(key, std::make_shared<Statement>(statements[0]), bytes);
  }
  return statements;
}

}  // namespace varve::sql
