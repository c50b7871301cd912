// Statements that only change the catalog: columns, names, views, schemas, and the repairs.

#include <absl/strings/numbers.h>
#include <duckdb/parser/keyword_helper.hpp>

#include <algorithm>
#include <array>
#include <set>

#include "base/error.h"
#include "base/text.h"
#include "base/units.h"
#include "catalog/limits.h"
#include "catalog/tables/definition.h"
#include "sql/parse/grammar.h"
#include "sql/parse/keys.h"
#include "sql/parse/past_spellings.h"
#include "sql/setting_names.h"
#include "sql/syntax/parsed_query.h"

namespace varve::sql {
namespace {

using catalog::pb::ObjectKind;

// The text up to the next comma, closing parenthesis or one of `ends`, outside any parentheses.
std::string_view ReadClause(TokenReader& reader, TokenReader::Phrase ends = {}) {
  const TokenReader start = reader;
  do {
    reader.Skip();
  } while (!reader.AtEnd() && !reader.AtAnyOf({",", ")"}) && !reader.AtAnyOf(ends));
  return TextBetween(start, reader);
}

// As CREATE TABLE reads it, so that the same types and clauses are accepted and refused.
catalog::pb::Column ParseColumn(std::string_view definition, Dialect dialect) {
  return std::get<CreateTable>(ParseByDuckDb(fmt::format("CREATE TABLE t ({}\n)", definition), dialect)).columns.at(0);
}

// Whether what follows USING says only what happens without it.
bool ReadsPlainCast(TokenReader& reader, const ColumnChange& change) try {
  if (reader.Name() != change.name) return false;
  if (!reader.Accept({"::"})) return reader.AtEnd() || reader.AtAnyOf({",", ")"});
  return catalog::SameColumn(ParseColumn(fmt::format("c {}", ReadClause(reader)), reader.dialect()), change.to);
} catch (const std::exception&) {
  return false;
}

ColumnChange ParseAlterColumn(TokenReader& reader) {
  ColumnChange change{.name = reader.Name()};
  const bool drops = reader.Accept({"drop", "not", "null"});
  if (drops || reader.Accept({"set", "not", "null"})) {
    change.verb = ColumnChange::Verb::kSetNotNull;
    change.to.set_not_null(!drops);
    return change;
  }
  if (const bool sets = reader.Accept({"set", "default"}); sets || reader.Accept({"drop", "default"})) {
    change.verb = ColumnChange::Verb::kSetDefault;
    if (sets) change.to = ParseDefault(ReadClause(reader), reader.dialect());
    return change;
  }
  if (reader.AtEnd()) reader.Fail();
  if (!reader.Accept({"type"}) && !reader.Accept({"set", "data", "type"}) && !reader.Accept({"set", "type"})) {
    Unsupported("ALTER COLUMN other than TYPE, DEFAULT and NOT NULL");
  }
  change.verb = ColumnChange::Verb::kSetType;
  change.to = ParseColumn(fmt::format("c {}", ReadClause(reader, {"using", "not", "null"})), reader.dialect());
  if (!reader.Accept({"using"})) return change;
  const bool is_enclosed = reader.Accept({"("});  // That is how knex writes it.
  if (!ReadsPlainCast(reader, change) || (is_enclosed && !reader.Accept({")"})))
    Unsupported("USING with more than column::type");
  return change;
}

ColumnChange ParseColumnChange(TokenReader& reader) {
  using enum ColumnChange::Verb;
  if (!reader.At(Token::Kind::kWord)) reader.Fail();
  const std::string verb = reader.FoldedName();
  const bool of_key = !reader.Accept({"column"}) && reader.Accept({"constraint"});
  if (of_key && verb != "drop") Unsupported("changing a constraint other than by ADD and DROP");
  if (verb == "alter") return ParseAlterColumn(reader);
  ColumnChange change;
  if (verb == "drop") {
    change = {.verb = of_key ? kDropKey : kDrop,
              .optional = reader.Accept({"if", "exists"}),
              .name = reader.Name(),
              .dialect = reader.dialect(),
              .cascade = reader.At({"cascade"}),
              .restricts = AtRestrict(reader)};
    reader.AcceptAnyOf({"cascade", "restrict"});
  } else if (verb == "rename") {
    change = {.verb = kRename, .name = reader.Name()};
    reader.Expect({"to"});
    change.to.set_name(reader.Name());
  } else {
    Unsupported("ALTER TABLE ... " + verb);
  }
  return change;
}

void ReadAddition(TokenReader& reader, AlterColumns& alter) {
  reader.Accept({"column"});
  const bool optional = reader.Accept({"if", "not", "exists"});
  const size_t keys_before = alter.new_keys.size();
  const std::string definition = ReadTableElement(reader, alter.new_keys);
  if (optional && alter.new_keys.size() > keys_before) Unsupported("IF NOT EXISTS with a key");
  if (definition.empty()) return;
  const catalog::pb::Column column = ParseColumn(definition, reader.dialect());
  alter.changes.push_back({ColumnChange::Verb::kAdd, optional, column.name(), column});
}

// PostgreSQL does all drops first, then changes types, and then does the rest. It would refuse a rename among other
// parts, and a change to a column that the statement adds, so those keep their written order.
void OrderAsInPostgres(std::vector<ColumnChange>& changes) {
  using enum ColumnChange::Verb;
  if (std::ranges::contains(changes, kRename, &ColumnChange::verb)) return;
  std::set<std::string> added;
  for (const ColumnChange& change : changes) {
    if (change.verb == kAdd) added.insert(change.name);
  }
  std::ranges::stable_sort(changes, {}, [&](const ColumnChange& change) {
    if (change.verb == kDrop || change.verb == kDropKey) return 0;
    if (added.contains(change.name)) return 2;
    if (change.verb == kSetType) return 1;
    const bool sets = change.to.not_null() || change.to.has_default_value() || !change.to.default_expression().empty();
    return sets ? 2 : 0;
  });
}

Definition ParseAlter(TokenReader& reader, ObjectKind kind) {
  const bool if_exists = reader.Accept({"if", "exists"});
  reader.Accept({"only"});
  const catalog::TableName name = ReadTableName(reader);
  const char* tag = kind == catalog::pb::VIEW ? "ALTER VIEW" : "ALTER TABLE";
  if (reader.Accept({"rename", "to"})) return {tag, Rename{name, kind, if_exists, {"", reader.Name()}}};
  if (reader.Accept({"set", "schema"})) return {tag, Rename{name, kind, if_exists, TargetName("", reader.Name(), "")}};
  if (kind == catalog::pb::TABLE && reader.Accept({"publish"})) {
    if (if_exists) Unsupported("IF EXISTS with PUBLISH");
    return {tag, PublishClone{name, ReadTableName(reader)}};
  }
  if (kind == catalog::pb::VIEW && !reader.AtEnd()) Unsupported("ALTER VIEW other than RENAME TO and SET SCHEMA");
  AlterColumns alter{name, if_exists};
  do {
    if (reader.Accept({"add"})) {
      ReadAddition(reader, alter);
    } else {
      alter.changes.push_back(ParseColumnChange(reader));
    }
  } while (reader.Accept({","}));
  if (reader.dialect() == Dialect::kPostgres) OrderAsInPostgres(alter.changes);
  return {tag, std::move(alter)};
}

// VERSION, TIMESTAMP or TAG comes first. `link` may stand between that and the value.
PastVersion ReadPastVersion(TokenReader& reader, TokenReader::Phrase link) {
  const bool by_time = reader.Accept({"timestamp"});
  const bool by_tag = !by_time && reader.Accept({"tag"});
  if (!by_time && !by_tag) reader.Expect({"version"});
  if (!reader.Accept(link) && *link.begin() == "=>") reader.Fail();
  std::string value;
  if (by_tag && (reader.At(Token::Kind::kWord) || reader.At(Token::Kind::kQuotedName))) {
    value = duckdb::KeywordHelper::WriteQuoted(reader.Name());
  } else {
    value = ReadClause(reader, {"retain"});
  }
  if (by_tag) value = TagExpression(value);
  return {by_time, std::get<Query>(ParseByDuckDb(fmt::format("SELECT ({}\n)", value), reader.dialect()))};
}

std::string ReadTagName(TokenReader& reader) {
  return reader.At(Token::Kind::kString) ? reader.Value() : reader.Name();
}

Duration ReadTagRetention(TokenReader& reader) {
  static constexpr std::array<std::pair<std::string_view, Duration>, 4> kUnits = {
      {{"days", 24h}, {"hours", 1h}, {"minutes", 1min}, {"seconds", 1s}}};
  int64_t count = 0;
  const bool has_count = reader.At(Token::Kind::kNumber) && absl::SimpleAtoi(reader.Value(), &count);
  for (const auto& [plural, length] : kUnits) {
    if (!has_count || !reader.AcceptAnyOf({plural, plural.substr(0, plural.size() - 1)})) continue;
    if (count > 0 && count <= catalog::kMaxRetention / length) return count * length;
    throw Error(sqlstate::kInvalidParameter, "a tag may be retained from 1 second to {} days",
                catalog::kMaxRetention / 24h);
  }
  throw Error(sqlstate::kSyntaxError, "write RETAIN n DAYS, with a whole number, or HOURS, MINUTES or SECONDS");
}

CreateTag ParseCreateTag(TokenReader& reader) {
  CreateTag tag;
  tag.if_not_exists = reader.Accept({"if", "not", "exists"});
  tag.name = ReadTagName(reader);
  if (reader.Accept({"as", "of"})) tag.at = ReadPastVersion(reader, {"as", "of"});
  if (reader.Accept({"retain"})) tag.retain = ReadTagRetention(reader);
  return tag;
}

RestoreTable ParseRestore(TokenReader& reader) {
  reader.Accept({"table"});
  RestoreTable restore{.table = ReadTableName(reader)};
  reader.Expect({"to"});
  restore.to = ReadPastVersion(reader, {"as", "of"});
  return restore;
}

// Reads nothing unless the statement is a CREATE TABLE ... CLONE.
std::optional<CloneTable> ParseClone(TokenReader& statement) {
  TokenReader reader = statement;
  CloneTable clone{.or_replace = reader.Accept({"create", "or", "replace", "table"})};
  if (!clone.or_replace && !reader.Accept({"create", "table"})) return std::nullopt;
  clone.if_not_exists = !clone.or_replace && reader.Accept({"if", "not", "exists"});
  clone.table = ReadTableName(reader);
  if (!reader.Accept({"clone"})) return std::nullopt;
  clone.source = ReadTableName(reader);
  if (reader.Accept({"at", "("})) {
    clone.at = ReadPastVersion(reader, {"=>"});
    reader.Expect({")"});
  }
  statement = reader;
  return clone;
}

// A materialized view is always current, so it cannot be left empty.
bool AtDataClause(TokenReader reader) {
  const bool has_none = reader.Accept({"with", "no", "data"});
  if (has_none && reader.AtEnd()) Unsupported("WITH NO DATA for a materialized view");
  return reader.Accept({"with", "data"}) && reader.AtEnd();
}

Query ParseQueryWithData(TokenReader& reader) {
  const TokenReader start = reader;
  while (!reader.AtEnd() && !AtDataClause(reader)) reader.Skip();
  const std::string_view text = TextBetween(start, reader);
  reader.Accept({"with", "data"});
  const std::vector<Token> tokens = Tokenize(text);
  TokenReader query(tokens, text, reader.dialect());
  return ParseQuery(query);
}

Analyze ParseRefresh(TokenReader& reader) {
  reader.Accept({"concurrently"});
  Analyze refresh{{ReadTableName(reader)}};
  if (AtDataClause(reader)) reader.Expect({"with", "data"});
  return refresh;
}

// A view that lends grants is always a barrier, and the reader of any other may read all its tables' rows.
void ReadViewOptions(TokenReader& reader, CreateView& view) {
  for (const auto& [name, value] : ReadEnclosedOptions(reader)) {
    if (name != kSecurityInvokerSetting && name != "security_barrier") Unsupported("the view option " + name);
    const bool is_on = ParseSwitch(name, value.value_or(""));
    if (name == kSecurityInvokerSetting) view.security_invoker = is_on;
  }
}

// Reads nothing unless the statement is a CREATE VIEW.
std::optional<CreateView> ParseCreateView(TokenReader& reader) {
  TokenReader start = reader;
  if (!start.Accept({"create"})) return std::nullopt;
  const bool or_replace = start.Accept({"or", "replace"});
  const bool is_temporary = start.AcceptAnyOf({"temp", "temporary"});
  const bool is_materialized = !is_temporary && start.Accept({"materialized"});
  if (!start.Accept({"view"})) return std::nullopt;
  reader = start;
  CreateView view{.if_not_exists = !or_replace && reader.Accept({"if", "not", "exists"}), .or_replace = or_replace};
  view.name = ReadTableName(reader);
  if (is_temporary) view.name = TemporaryName(view.name.schema, view.name.name);
  if (reader.At({"("})) view.column_names = ReadEnclosedNames(reader);
  if (reader.Accept({"with"})) ReadViewOptions(reader, view);
  reader.Expect({"as"});
  view.is_materialized = is_materialized;
  view.query = is_materialized ? ParseQueryWithData(reader) : ParseQuery(reader);
  if (view.query.parsed->parameter_count > 0) Unsupported("a parameter in a view");
  if (!view.query.parsed->pivots.empty()) Unsupported("in a view, a PIVOT without an IN list");
  return view;
}

std::string ReadSchemaName(TokenReader& reader) {
  std::string name = reader.Name();
  if (reader.Accept({"."})) return TargetName(name, reader.Name(), "").schema;
  return TargetName("", name, "").schema;
}

CreateSchema ParseCreateSchema(TokenReader& reader) {
  const bool if_not_exists = reader.Accept({"if", "not", "exists"});
  CreateSchema create{reader.At({"authorization"}) ? "" : ReadSchemaName(reader), if_not_exists};
  if (reader.At({"authorization"})) Unsupported("CREATE SCHEMA ... AUTHORIZATION");
  return create;
}

DropSchema ParseDropSchema(TokenReader& reader) {
  DropSchema drop{
      .if_exists = reader.Accept({"if", "exists"}), .name = ReadSchemaName(reader), .dialect = reader.dialect()};
  if (reader.At({","})) Unsupported("removing several schemas in one statement");
  drop.cascade = reader.Accept({"cascade"});
  if (!drop.cascade) reader.Accept({"restrict"});
  return drop;
}

SetComment ParseComment(TokenReader& reader) {
  SetComment comment;
  if (reader.Accept({"schema"})) {
    comment = {catalog::NameOfSchema(ReadSchemaName(reader)), catalog::pb::SCHEMA};
  } else if (reader.Accept({"column"})) {
    std::vector<std::string> parts(2);
    do parts.push_back(reader.Name());
    while (parts.size() < 6 && reader.Accept({"."}));
    if (parts.size() < 4) throw Error(sqlstate::kSyntaxError, "write the column's table before it");
    const auto last = parts.rbegin();
    comment = {.object = TargetName(last[3], last[2], last[1]), .column = last[0]};
  } else {
    if (reader.At({"materialized", "view"})) reader.Skip();
    comment.kind = reader.At({"view"}) ? catalog::pb::VIEW : catalog::pb::TABLE;
    if (!reader.AcceptAnyOf({"table", "view"})) Unsupported("COMMENT ON " + reader.Name());
    comment.object = ReadTableName(reader);
  }
  reader.Expect({"is"});
  if (reader.Accept({"null"})) return comment;
  if (!reader.At(Token::Kind::kString)) reader.Fail();
  comment.text = reader.Value();
  return comment;
}

DropIndex ParseDropIndex(TokenReader& reader) {
  reader.Accept({"concurrently"});
  DropIndex drop{reader.Accept({"if", "exists"}), ReadTableToRemove(reader)};
  ReadCascade(reader);
  return drop;
}

// Reads nothing unless the statement creates or drops a sorted copy or a summary.
std::optional<Definition> ParseDerived(TokenReader& statement) {
  using catalog::pb::DerivedDefinition;
  TokenReader reader = statement;
  const bool creates = reader.Accept({"create"});
  if (!creates && !reader.Accept({"drop"})) return std::nullopt;
  const bool is_summary = reader.Accept({"summary"});
  if (!is_summary && !reader.Accept({"sorted", "copy"})) return std::nullopt;
  DeclareDerived derived{is_summary ? DerivedDefinition::SUMMARY : DerivedDefinition::SORTED_COPY,
                         creates ? reader.Accept({"if", "not", "exists"}) : reader.Accept({"if", "exists"}),
                         ReadTableName(reader)};
  if (creates) {
    reader.Expect({"as"});
    derived.query = ParseQuery(reader);
  }
  statement = reader;
  return {
      {fmt::format("{} {}", creates ? "CREATE" : "DROP", is_summary ? "SUMMARY" : "SORTED COPY"), std::move(derived)}};
}

Analyze ParseAnalyze(TokenReader& reader) {
  if (reader.At({"("})) reader.Skip();
  while (reader.AcceptAnyOf({"analyse", "analyze", "freeze", "full", "verbose"})) {
  }
  Analyze analyze;
  if (reader.AtEnd()) return analyze;
  do {
    analyze.tables.push_back(ReadTableName(reader));
    if (reader.At({"("})) ReadEnclosedNames(reader);
  } while (reader.Accept({","}));
  return analyze;
}

// With RETAIN, it is a statement of another kind.
bool AtExpiry(TokenReader reader) {
  reader.Expect({"vacuum"});
  ParseAnalyze(reader);
  return reader.AtAnyOf({"retain", "dry"});
}

// SET (...) and RESET (...) are statements of another kind.
bool AtOptions(TokenReader reader) {
  reader.Expect({"alter", "table"});
  reader.Accept({"if", "exists"});
  ReadTableName(reader);
  return reader.At({"set", "("}) || reader.At({"reset"});
}

}  // namespace

std::optional<Definition> ParseDefinition(TokenReader& reader) {
  if (reader.At({"alter", "table"}) && AtOptions(reader)) return std::nullopt;
  if (reader.Accept({"alter", "table"})) return ParseAlter(reader, catalog::pb::TABLE);
  if (reader.Accept({"alter", "view"}) || reader.Accept({"alter", "materialized", "view"}))
    return ParseAlter(reader, catalog::pb::VIEW);
  if (reader.Accept({"comment", "on"})) return {{"COMMENT", ParseComment(reader)}};
  if (reader.Accept({"restore"})) return {{"RESTORE", ParseRestore(reader)}};
  if (reader.Accept({"undrop", "table"})) return {{"UNDROP TABLE", UndropTable{ReadTableName(reader)}}};
  if (reader.Accept({"create", "tag"})) return {{"CREATE TAG", ParseCreateTag(reader)}};
  if (reader.Accept({"drop", "tag"}))
    return {{"DROP TAG", DropTag{reader.Accept({"if", "exists"}), ReadTagName(reader)}}};
  if (auto derived = ParseDerived(reader)) return derived;
  if (auto clone = ParseClone(reader)) return {{"CREATE TABLE", *std::move(clone)}};
  if (auto view = ParseCreateView(reader)) return {{"CREATE VIEW", *std::move(view)}};
  if (reader.Accept({"refresh", "materialized", "view"})) return {{"REFRESH MATERIALIZED VIEW", ParseRefresh(reader)}};
  if (reader.Accept({"drop", "view"}) || reader.Accept({"drop", "materialized", "view"})) {
    return {{"DROP VIEW", DropView{reader.Accept({"if", "exists"}), ReadTableToRemove(reader), AtRestrict(reader),
                                   ReadCascade(reader), reader.dialect()}}};
  }
  if (const bool unique = reader.Accept({"create", "unique", "index"}); unique || reader.Accept({"create", "index"})) {
    return {
        {"CREATE INDEX", ParseCreateIndex(reader, unique ? catalog::pb::Key::UNIQUE_INDEX : catalog::pb::Key::INDEX)}};
  }
  if (reader.Accept({"drop", "index"})) return {{"DROP INDEX", ParseDropIndex(reader)}};
  if (reader.AcceptAnyOf({"analyse", "analyze"})) return {{"ANALYZE", ParseAnalyze(reader)}};
  if (reader.At({"vacuum"}) && AtExpiry(reader)) return std::nullopt;
  if (reader.Accept({"vacuum"})) return {{"VACUUM", ParseAnalyze(reader)}};
  if (reader.Accept({"create", "schema"})) return {{"CREATE SCHEMA", ParseCreateSchema(reader)}};
  if (reader.Accept({"drop", "schema"})) return {{"DROP SCHEMA", ParseDropSchema(reader)}};
  return std::nullopt;
}

}  // namespace varve::sql
