#include "sql/parse/keys.h"

#include "base/error.h"
#include "sql/parse/grammar.h"

namespace varve::sql {
namespace {

using catalog::pb::Key;

bool AtKey(TokenReader reader) {
  if (reader.Accept({"constraint"})) reader.Name();
  return reader.AtAnyOf({"check", "foreign", "primary", "references", "unique"});
}

void ReadReference(TokenReader& reader, DeclaredKey& key) {
  reader.Expect({"references"});
  key.referenced = ReadTableName(reader);
  if (reader.At({"("})) key.referenced_columns = ReadEnclosedNames(reader);
  reader.Accept({"match", "simple"});
  while (reader.Accept({"on", "delete"}) || reader.Accept({"on", "update"})) {
    if (!reader.Accept({"no", "action"}) && !reader.Accept({"restrict"})) {
      Unsupported("since keys are not enforced, a foreign key that changes rows");
    }
  }
}

// `column` is empty for a constraint of the table.
DeclaredKey ReadKey(TokenReader& reader, const std::string& column) {
  DeclaredKey key{.name = reader.Accept({"constraint"}) ? reader.Name() : ""};
  if (reader.Accept({"check"})) {
    key.kind = Key::CHECK;
    key.check = ReadCondition(reader);
    if (reader.At({"not", "valid"}) || reader.At({"not", "enforced"}))
      Unsupported("a CHECK that not all rows must pass");
    reader.Accept({"no", "inherit"});
    reader.Accept({"enforced"});
    return key;
  }
  if (reader.Accept({"unique"})) {
    key.kind = Key::UNIQUE;
  } else if (reader.Accept({"foreign", "key"}) || reader.At({"references"})) {
    key.kind = Key::FOREIGN;
  } else {
    reader.Expect({"primary", "key"});
  }
  key.columns = column.empty() ? ReadEnclosedNames(reader) : std::vector{column};
  if (key.kind == Key::FOREIGN) ReadReference(reader, key);
  // These say when the key is checked, and it never is.
  while (reader.Accept({"deferrable"}) || reader.Accept({"not", "deferrable"}) || reader.Accept({"not", "enforced"}) ||
         reader.Accept({"not", "valid"}) || reader.Accept({"initially", "deferred"}) ||
         reader.Accept({"initially", "immediate"})) {
  }
  if (reader.At({"enforced"})) Unsupported("an enforced key");
  return key;
}

}  // namespace

std::string ReadTableElement(TokenReader& reader, std::vector<DeclaredKey>& keys) {
  if (AtKey(reader)) {
    keys.push_back(ReadKey(reader, ""));
    return "";
  }
  const TokenReader start = reader;
  std::string definition;
  do {
    if (AtKey(reader)) {
      keys.push_back(ReadKey(reader, TokenReader(start).Name()));
    } else {
      const TokenReader before = reader;
      reader.Skip();
      definition += TextBetween(before, reader);
    }
  } while (!reader.AtEnd() && !reader.AtAnyOf({",", ")"}));
  return definition;
}

AlterColumns ParseCreateIndex(TokenReader& reader, Key::Kind kind) {
  reader.Accept({"concurrently"});
  DeclaredKey index{.kind = kind, .if_not_exists = reader.Accept({"if", "not", "exists"})};
  if (!reader.At({"on"})) index.name = reader.Name();
  reader.Expect({"on"});
  reader.Accept({"only"});
  const catalog::TableName table = ReadTableName(reader);
  if (reader.Accept({"using"})) reader.Name();
  reader.Expect({"("});
  do {
    if (!reader.At({"("})) index.columns.push_back(reader.Name());
    if (reader.At({"("})) Unsupported("an index on an expression");
    reader.AcceptAnyOf({"asc", "desc"});
    if (reader.Accept({"nulls"}) && !reader.Accept({"first"})) reader.Expect({"last"});
  } while (reader.Accept({","}));
  reader.Expect({")"});
  if (reader.At(Token::Kind::kWord)) Unsupported("CREATE INDEX ... " + reader.Name());
  return {.table = table, .new_keys = {std::move(index)}};
}

}  // namespace varve::sql
