// Statements on tables and warehouses that DuckDB's parser lacks, or reads only to ignore parts of them.

#include <algorithm>

#include "base/error.h"
#include "base/text.h"
#include "sql/parse/grammar.h"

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
    if (reader.AtAnyOf({"(", "*"})) Unsupported(fmt::format("a list as the value of option \"{}\"", name));
    AddOption(options, std::move(name), alone ? "true" : reader.Value());
  } while (reader.Accept({","}));
  return options;
}

OptionList ReadEnclosedOptions(TokenReader& reader) {
  reader.Expect({"("});
  OptionList options = ReadOptions(reader);
  reader.Expect({")"});
  return options;
}

// We read the outline and the options, and DuckDB the columns or the query. `text` is the whole statement.
CreateTable ParseCreateTable(TokenReader& reader, std::string_view text) {
  reader.Accept({"if", "not", "exists"});
  ReadTableName(reader);
  if (reader.At({"(", "like"})) Unsupported("CREATE TABLE ... LIKE");
  if (reader.At({"("})) reader.Skip();

  std::string plain(text.substr(0, text.size() - reader.Rest().size()));
  OptionList options = reader.Accept({"with"}) ? ReadEnclosedOptions(reader) : OptionList();
  if (reader.AtAnyOf({"inherits", "on", "partition", "tablespace", "using", "without"})) {
    Unsupported("CREATE TABLE ... " + reader.Name());
  }
  if (!reader.At({"as"})) reader.ExpectEnd();
  plain += reader.Rest();
  reader = TokenReader({}, {});

  auto create = std::get<CreateTable>(ParseByKernel(plain));
  create.options = std::move(options);
  return create;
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

CopyIn ParseCopy(TokenReader& reader) {
  constexpr std::string_view kOtherCopy = "COPY other than FROM STDIN";
  if (reader.At({"("}) || reader.At({"from", "database"})) Unsupported(kOtherCopy);
  CopyIn copy{.table = ReadTableName(reader)};
  if (reader.At({"("})) copy.columns = ReadEnclosedNames(reader);
  if (!reader.AtAnyOf({"from", "to"})) reader.Fail();
  if (!reader.Accept({"from", "stdin"})) Unsupported(kOtherCopy);
  reader.Accept({"with"});
  copy.options = reader.At({"("}) ? ReadEnclosedOptions(reader) : ReadOldCopyOptions(reader);
  if (reader.At({"where"})) Unsupported("COPY ... WHERE");
  return copy;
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

// A view finds its tables when it is read, and so stands in the way of nothing:
// CASCADE and RESTRICT both hold.
catalog::TableName ReadTableToRemove(TokenReader& reader) {
  catalog::TableName table = ReadTableName(reader);
  if (reader.At({","})) Unsupported("removing several tables in one statement");
  reader.AcceptAnyOf({"cascade", "restrict"});
  return table;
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
  const std::string_view text = reader.Rest();
  if (reader.Accept({"create", "table"}) || reader.Accept({"create", "or", "replace", "table"})) {
    return ParseCreateTable(reader, text);
  }
  if (reader.Accept({"alter", "table"})) return ParseAlterTable(reader);
  if (reader.Accept({"drop", "table"})) {
    const bool if_exists = reader.Accept({"if", "exists"});
    return DropTable{ReadTableToRemove(reader), if_exists};
  }
  if (reader.Accept({"truncate", "table"}) || reader.Accept({"truncate"})) return Truncate{ReadTableToRemove(reader)};
  if (reader.Accept({"copy"})) return ParseCopy(reader);
  if (reader.Accept({"create", "warehouse"})) return ParseWarehouse(reader, kCreate);
  if (reader.Accept({"alter", "warehouse"})) return ParseWarehouse(reader, kAlter);
  if (reader.Accept({"drop", "warehouse"})) return ParseWarehouse(reader, kDrop);
  return std::nullopt;
}

}  // namespace varve::sql
