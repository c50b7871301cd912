#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/statement.h"
#include "sql/syntax/tokens.h"

namespace varve::sql {

using StatementBody = decltype(Statement::body);

// Each reads the start of a statement, as far as it understands it, or reads nothing if the statement is not its kind.
std::optional<StatementBody> ParseSessionStatement(TokenReader& reader);
std::optional<StatementBody> ParseObjectStatement(TokenReader& reader);
std::optional<Definition> ParseDefinition(TokenReader& reader);
std::optional<Definition> ParseAccessStatement(TokenReader& reader);
std::optional<Definition> ParseFunctionStatement(TokenReader& reader);
std::optional<Definition> ParsePolicyStatement(TokenReader& reader);

// The text that may be shown and kept.
std::string WithoutPassword(std::string_view text, const StatementBody& body);

// By DuckDB's parser: a query, an INSERT, or a CREATE TABLE without options.
StatementBody ParseByDuckDb(std::string_view text, Dialect dialect);
// The SELECT of a COPY ... TO.
Query ParseExported(std::string_view text, Dialect dialect, const pgtypes::CopyFormat& format);
// As the default of a column of the constant's own type, so that it is cast only once, to the column that gets it.
catalog::pb::Column ParseDefault(std::string_view constant, Dialect dialect);
// Reads the rest of the statement, which must be a query.
Query ParseQuery(TokenReader& reader);

// Of a table that a statement creates or changes. `database` and `schema` may be empty; an empty schema stays so.
catalog::TableName TargetName(const std::string& database, const std::string& schema, std::string name);
catalog::TableName ReadTableName(TokenReader& reader);
catalog::TableName ReadTableToRemove(TokenReader& reader);
// Whether the views that read a dropped table go with it.
bool ReadCascade(TokenReader& reader);
bool AtRestrict(const TokenReader& reader);
// Of a table or view that is declared TEMPORARY.
catalog::TableName TemporaryName(const std::string& schema, std::string name);
std::string_view TextBetween(const TokenReader& earlier, const TokenReader& later);
OptionList ReadEnclosedOptions(TokenReader& reader);
// It is in parentheses, and gets only its text and dialect.
catalog::pb::Policy::Condition ReadCondition(TokenReader& reader);
std::vector<std::string> ReadEnclosedNames(TokenReader& reader);

}  // namespace varve::sql
