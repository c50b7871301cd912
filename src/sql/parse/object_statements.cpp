// Statements on tables and warehouses that DuckDB's parser lacks, or reads only to ignore parts of them.

#include <duckdb/parser/keyword_helper.hpp>

#include <fmt/ranges.h>

#include <algorithm>

#include <absl/strings/numbers.h>

#include "base/error.h"
#include "base/text.h"
#include "catalog/limits.h"
#include "catalog/names.h"
#include "sql/parse/grammar.h"
#include "sql/parse/keys.h"

namespace varve::sql {
namespace {

void AddOption(OptionList& options, std::string name, std::optional<std::string> value) {
  if (std::ranges::contains(options, name, &OptionList::value_type::first)) {
    throw Error(sqlstate::kSyntaxError, "option \"{}\" is given more than once", name);
  }
  options.emplace_back(std::move(name), std::move(value));
}

// name [=] value, ... A name alone means true.
OptionList ReadOptions(TokenReader& reader) {
  OptionList options;
  do {
    std::string name = Lowercase(reader.Name());
    const bool alone = !reader.Accept({"="}) && (reader.AtEnd() || reader.AtAnyOf({",", ")"}));
    if (name == "partition_by" && reader.At({"("})) {
      // No name holds a zero byte.
      AddOption(options, name, fmt::to_string(fmt::join(ReadEnclosedNames(reader), std::string(1, '\0'))));
      continue;
    }
    if (reader.AtAnyOf({"(", "*"})) Unsupported(fmt::format("a list as the value of option \"{}\"", name));
    AddOption(options, std::move(name), alone ? "true" : reader.Value());
  } while (reader.Accept({","}));
  return options;
}

catalog::pb::TableOptions::OnCommit ReadCommitAction(TokenReader& reader) {
  if (reader.Accept({"drop"})) return catalog::pb::TableOptions::DROP;
  if (reader.Accept({"delete", "rows"})) return catalog::pb::TableOptions::DELETE_ROWS;
  reader.Expect({"preserve", "rows"});
  return catalog::pb::TableOptions::PRESERVE_ROWS;
}

// We read the outline, the keys and the options, and DuckDB the columns or the query. `plain` is the statement up to
// TABLE.
CreateTable ParseCreateTable(TokenReader& reader, std::string plain) {
  const TokenReader start = reader;
  reader.Accept({"if", "not", "exists"});
  ReadTableName(reader);
  plain += TextBetween(start, reader);
  std::vector<DeclaredKey> keys;
  std::optional<catalog::TableName> like;
  bool likes_defaults = false;
  if (reader.Accept({"(", "like"})) {
    like = ReadTableName(reader);
    likes_defaults = reader.Accept({"including", "defaults"});
    if (!reader.Accept({")"})) Unsupported("LIKE with more than INCLUDING DEFAULTS");
    plain += "(placeholder INT)";
  } else if (reader.Accept({"("})) {
    std::vector<std::string> columns;
    while (!reader.Accept({")"})) {
      columns.push_back(ReadTableElement(reader, keys));
      if (!reader.At({")"})) reader.Expect({","});
    }
    std::erase(columns, "");
    plain += fmt::format("({})", fmt::join(columns, ","));
  }
  OptionList options = reader.Accept({"with"}) ? ReadEnclosedOptions(reader) : OptionList();
  const auto on_commit = reader.Accept({"on", "commit"}) ? std::optional(ReadCommitAction(reader)) : std::nullopt;
  if (reader.AtAnyOf({"inherits", "partition", "tablespace", "using", "without"})) {
    Unsupported("CREATE TABLE ... " + reader.Name());
  }
  if (!reader.At({"as"})) reader.ExpectEnd();
  plain += reader.Rest();

  auto create = std::get<CreateTable>(ParseByDuckDb(plain, reader.dialect()));
  reader = TokenReader({}, {});
  if (on_commit && !catalog::IsTemporary(create.table.schema)) {
    throw Error("42P16", "ON COMMIT is only for temporary tables");
  }
  create.options = std::move(options);
  create.keys = std::move(keys);
  create.like = std::move(like);
  create.likes_defaults = likes_defaults;
  create.on_commit = on_commit.value_or(create.on_commit);
  return create;
}

// As DuckDB takes it. UNLOGGED allows a table to lose its rows, and ours never do.
const char* ReadPersistence(TokenReader& reader) {
  if (reader.Accept({"unlogged"})) return "";
  TokenReader temporary = reader;
  temporary.AcceptAnyOf({"global", "local"});
  if (!temporary.AcceptAnyOf({"temp", "temporary"}) || temporary.At({"."})) return "";
  reader = temporary;
  return "TEMP";
}

// Reads nothing unless the statement is a SELECT ... INTO.
std::optional<CreateTable> ParseSelectInto(TokenReader& statement) {
  if (!statement.AtAnyOf({"select", "with"})) return std::nullopt;
  TokenReader reader = statement;
  // After AS or a dot, INTO is a name.
  while (!reader.AtEnd() && !reader.AtAnyOf({"from", "insert", "into"}) && !reader.At({"merge", "into"})) {
    if (!reader.AcceptAnyOf({"as", "."}) || !reader.AtEnd()) reader.Skip();
  }
  const std::string_view columns = TextBetween(statement, reader);
  if (!reader.Accept({"into"})) return std::nullopt;
  const char* persistence = ReadPersistence(reader);
  reader.Accept({"table"});
  const TokenReader name = reader;
  ReadTableName(reader);
  statement = TokenReader({}, {});
  return std::get<CreateTable>(ParseByDuckDb(
      fmt::format("CREATE {} TABLE {}\nAS {} {}", persistence, TextBetween(name, reader), columns, reader.Rest()),
      reader.dialect()));
}

SetTableOptions ParseAlterTable(TokenReader& reader) {
  if (reader.At({"if", "exists"})) Unsupported("IF EXISTS with table options");
  SetTableOptions alter{.table = ReadTableName(reader)};
  if (reader.Accept({"reset"})) {
    for (const std::string& name : ReadEnclosedNames(reader)) AddOption(alter.options, Lowercase(name), std::nullopt);
    return alter;
  }
  reader.Expect({"set"});
  alter.options = ReadEnclosedOptions(reader);
  return alter;
}

// CSV HEADER DELIMITER [AS] ';' and so on, as psql's users still write it.
OptionList ReadOldCopyOptions(TokenReader& reader) {
  OptionList options;
  while (!reader.AtEnd()) {
    if (reader.AtAnyOf({"force", "where"})) Unsupported("COPY ... " + reader.Name());
    if (reader.AtAnyOf({"binary", "csv"})) {
      AddOption(options, "format", reader.FoldedName());
    } else if (reader.At({"header"})) {
      AddOption(options, reader.FoldedName(), "true");
    } else {
      std::string name = reader.FoldedName();
      reader.Accept({"as"});
      AddOption(options, std::move(name), reader.Value());
    }
  }
  return options;
}

OptionList ReadCopyOptions(TokenReader& reader) {
  reader.Accept({"with"});
  OptionList options = reader.At({"("}) ? ReadEnclosedOptions(reader) : ReadOldCopyOptions(reader);
  if (reader.At({"where"})) Unsupported("COPY ... WHERE");
  return options;
}

bool Lacks(const OptionList& options, const char* name) {
  return !std::ranges::contains(options, name, &OptionList::value_type::first);
}

bool NeedsFolder(const pgtypes::CopyFormat& format) {
  return format.kind == pgtypes::CopyFormat::Kind::kIceberg || !format.partition_by.empty();
}

pgtypes::CopyFormat ReadFormatForClient(TokenReader& reader) {
  pgtypes::CopyFormat format = pgtypes::ParseCopyFormat(ReadCopyOptions(reader), pgtypes::CopyEnd::kToClient);
  if (NeedsFolder(format)) Unsupported("COPY TO STDOUT with FORMAT iceberg or PARTITION_BY");
  return format;
}

// Without FORMAT, the defaults are those that COPY FROM reads by a file's name.
pgtypes::CopyFormat ReadExportFormat(TokenReader& reader) {
  using enum pgtypes::CopyFormat::Kind;
  const std::string location = reader.Value();
  if (!location.starts_with("s3://")) Unsupported("COPY TO other than STDOUT and 's3://...'");
  const bool csv_name = location.ends_with(".csv");
  OptionList options = ReadCopyOptions(reader);
  if (Lacks(options, "format")) {
    options.emplace_back("format", csv_name ? "csv" : "parquet");
    if (csv_name && Lacks(options, "header")) options.emplace_back("header", "true");
  }
  pgtypes::CopyFormat format = pgtypes::ParseCopyFormat(options, pgtypes::CopyEnd::kToClient);
  if (format.kind != kCsv && format.kind != kParquet && format.kind != kIceberg) {
    Unsupported("an export other than Parquet, CSV and Iceberg");
  }
  if (NeedsFolder(format) && !location.ends_with('/')) {
    throw Error(sqlstate::kInvalidParameter, "this export makes a folder, so end its location with /");
  }
  const char* ending = format.kind == kCsv ? ".csv" : ".parquet";
  if (!location.ends_with('/') && !location.ends_with(ending)) {
    throw Error(sqlstate::kInvalidParameter, "end the location with {} for one file, or with / for a folder", ending);
  }
  return format;
}

CopyIn ParseCopyIn(TokenReader& reader) {
  CopyIn copy{.table = ReadTableName(reader)};
  if (reader.At({"("})) copy.columns = ReadEnclosedNames(reader);
  reader.Expect({"from"});
  if (!reader.Accept({"stdin"})) copy.location = reader.Value();
  if (copy.location && !copy.location->starts_with("s3://")) Unsupported("COPY FROM other than STDIN and 's3://...'");
  OptionList options = ReadCopyOptions(reader);
  const std::string source = copy.location.value_or("");
  if ((source.ends_with(".metadata.json") || source.ends_with(".metadata.json.gz")) && Lacks(options, "format")) {
    options.emplace_back("format", "iceberg");
  }
  copy.format =
      pgtypes::ParseCopyFormat(options, copy.location ? pgtypes::CopyEnd::kFromStore : pgtypes::CopyEnd::kFromClient);
  if (copy.format.rejects_table.empty()) return copy;
  const std::vector<Token> tokens = Tokenize(copy.format.rejects_table);
  TokenReader name(tokens, copy.format.rejects_table, reader.dialect());
  copy.rejects_table = ReadTableName(name);
  name.ExpectEnd();
  return copy;
}

// Brings each partition's rows together, so that one file is open at a time. `source` is at the table or the query.
std::string SortedByPartition(const std::string& query, const std::vector<std::string>& columns, TokenReader source) {
  std::vector<std::string> keys;
  keys.reserve(columns.size() + 1);
  for (const std::string& column : columns) keys.push_back(duckdb::KeywordHelper::WriteQuoted(column, '"'));
  while (!source.AtEnd() && !source.At({"order", "by"})) {
    if (!source.AcceptAnyOf({"(", ")"})) source.Skip();
  }
  if (!source.AtEnd()) keys.emplace_back("row_number() OVER ()");
  return fmt::format("SELECT * FROM ({}\n) AS exported ORDER BY {}", query, fmt::join(keys, ", "));
}

StatementBody ParseCopy(TokenReader& reader) {
  if (reader.At({"from", "database"})) Unsupported("COPY FROM DATABASE");
  const TokenReader start = reader;
  std::string query;
  if (reader.At({"("})) {
    reader.Skip();
    query = TextBetween(start, reader);
  } else {
    do reader.Name();
    while (reader.Accept({"."}));
    const std::string_view table = TextBetween(start, reader);
    std::vector<std::string> columns = reader.At({"("}) ? ReadEnclosedNames(reader) : std::vector<std::string>();
    if (reader.At({"from"})) return ParseCopyIn(reader = start);
    for (std::string& column : columns) column = duckdb::KeywordHelper::WriteQuoted(column, '"');
    if (columns.empty()) columns = {"*"};
    query = fmt::format("SELECT {} FROM {}", fmt::join(columns, ", "), table);
  }
  reader.Expect({"to"});
  if (reader.At({"program"})) Unsupported("COPY TO PROGRAM");
  pgtypes::CopyFormat format = reader.Accept({"stdout"}) ? ReadFormatForClient(reader) : ReadExportFormat(reader);
  if (!format.partition_by.empty()) query = SortedByPartition(query, format.partition_by, start);
  return CopyOut{ParseExported(query, reader.dialect(), format), std::move(format)};
}

WarehouseChange ParseWarehouse(TokenReader& reader, WarehouseChange::Verb verb) {
  using enum WarehouseChange::Verb;
  if (reader.At({"if", "exists"}) || reader.At({"if", "not"})) Unsupported("IF [NOT] EXISTS for a warehouse");
  WarehouseChange change{.verb = verb, .name = reader.FoldedName()};
  if (verb == kAlter) reader.Expect({"set"});
  if (verb == kAlter || (verb == kCreate && !reader.AtEnd())) {
    if (verb == kCreate) reader.Accept({"with"});
    change.options = reader.At({"("}) ? ReadEnclosedOptions(reader) : ReadOptions(reader);
  }
  return change;
}

Vacuum ParseVacuum(TokenReader& reader) {
  const auto refusal = [] {
    return Error(sqlstate::kSyntaxError, "write VACUUM table RETAIN n HOURS [DRY RUN], with one table and whole hours");
  };
  if (reader.At({"("})) throw refusal();
  Vacuum vacuum{ReadTableName(reader)};
  uint32_t hours = 0;
  if (!reader.Accept({"retain"}) || !reader.At(Token::Kind::kNumber) || !absl::SimpleAtoi(reader.Value(), &hours) ||
      !reader.AcceptAnyOf({"hour", "hours"}))
    throw refusal();
  vacuum.retained = std::min<std::chrono::hours>(std::chrono::hours(hours),
                                                 std::chrono::floor<std::chrono::hours>(catalog::kMaxRetention));
  vacuum.is_dry_run = reader.Accept({"dry", "run"});
  return vacuum;
}

}  // namespace

catalog::TableName ReadTableName(TokenReader& reader) {
  std::string database;
  std::string schema;
  std::string name = reader.Name();
  while (database.empty() && reader.Accept({"."})) {
    database = std::exchange(schema, std::exchange(name, reader.Name()));
  }
  return TargetName(database, schema, std::move(name));
}

catalog::TableName TemporaryName(const std::string& schema, std::string name) {
  if (!schema.empty() && Lowercase(schema) != catalog::kTemporarySchema) {
    throw Error("42P16", "a temporary table or view cannot be in the schema {}", schema);
  }
  return {catalog::kTemporarySchema, std::move(name)};
}

std::string_view TextBetween(const TokenReader& earlier, const TokenReader& later) {
  return earlier.Rest().substr(0, earlier.Rest().size() - later.Rest().size());
}

// In DuckDB, a view finds its tables when it is read, and so depends on none.
bool AtRestrict(const TokenReader& reader) { return reader.At({"restrict"}) && reader.dialect() == Dialect::kPostgres; }

bool ReadCascade(TokenReader& reader) {
  return !reader.Accept({"restrict"}) && reader.Accept({"cascade"}) && reader.dialect() == Dialect::kPostgres;
}

catalog::TableName ReadTableToRemove(TokenReader& reader) {
  catalog::TableName table = ReadTableName(reader);
  if (reader.At({","})) Unsupported("removing several tables in one statement");
  return table;
}

OptionList ReadEnclosedOptions(TokenReader& reader) {
  reader.Expect({"("});
  OptionList options = ReadOptions(reader);
  reader.Expect({")"});
  return options;
}

std::vector<std::string> ReadEnclosedNames(TokenReader& reader) {
  std::vector<std::string> names;
  reader.Expect({"("});
  do {
    names.push_back(reader.Name());
  } while (reader.Accept({","}));
  reader.Expect({")"});
  return names;
}

std::optional<StatementBody> ParseObjectStatement(TokenReader& reader) {
  using enum WarehouseChange::Verb;
  if (auto create = ParseSelectInto(reader)) return *std::move(create);
  if (TokenReader create = reader; create.Accept({"create"})) {
    const char* replace = create.Accept({"or", "replace"}) ? "OR REPLACE" : "";
    const std::string start = fmt::format("CREATE {} {} TABLE ", replace, ReadPersistence(create));
    if (create.Accept({"table"})) return ParseCreateTable(reader = create, start);
  }
  if (reader.Accept({"alter", "table"})) return ParseAlterTable(reader);
  if (reader.Accept({"drop", "table"})) {
    const bool if_exists = reader.Accept({"if", "exists"});
    return DropTable{ReadTableToRemove(reader), if_exists, AtRestrict(reader), ReadCascade(reader), reader.dialect()};
  }
  if (reader.Accept({"truncate", "table"}) || reader.Accept({"truncate"})) {
    const catalog::TableName table = ReadTableToRemove(reader);
    if (reader.AcceptAnyOf({"continue", "restart"})) reader.Expect({"identity"});  // No table has a sequence.
    return Truncate{table, ReadCascade(reader)};
  }
  if (reader.Accept({"optimize", "table"}) || reader.Accept({"optimize"})) return Optimize{ReadTableName(reader)};
  if (reader.Accept({"vacuum"})) return ParseVacuum(reader);
  if (reader.Accept({"copy"})) return ParseCopy(reader);
  if (reader.Accept({"create", "warehouse"})) return ParseWarehouse(reader, kCreate);
  if (reader.Accept({"alter", "warehouse"})) return ParseWarehouse(reader, kAlter);
  if (reader.Accept({"drop", "warehouse"})) return ParseWarehouse(reader, kDrop);
  return std::nullopt;
}

}  // namespace varve::sql
