#include "sql/dialect/pending_default.h"

#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/postgres_spellings.hpp>

#include "base/error.h"
#include "embedded/column_type.h"
#include "sql/dialect/text_lengths.h"

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;
using Id = duckdb::LogicalTypeId;

constexpr std::string_view kPendingMark = "/* pending */ ";

std::string CastOf(const std::string& operand, const LogicalType& type) {
  // The value would depend on the zone of the session that adds a row.
  if (type.id() == Id::TIMESTAMP_TZ || type.id() == Id::TIME_TZ) {
    throw Error(sqlstate::kNotSupported, "a default cannot have a time zone");
  }
  std::string name = type.ToString();
  if (const embedded::TextLength length = LengthOf(type)) {
    name = length.is_padded ? "bpchar" : "varchar";
    if (length.characters != UINT32_MAX) name += fmt::format("({})", length.characters);
  } else if (duckdb::PostgresSpellings::IsOpenNumeric(type)) {
    name = "numeric";
  } else if (type.id() == Id::FLOAT) {
    name = "real";
  } else if (type.id() == Id::BLOB) {
    name = "bytea";
  } else if (type.id() == Id::BIT) {
    name = "varbit";
  }
  return fmt::format("CAST({} AS {})", operand, name);
}

// DuckDB's ToString would be read back with other types.
std::string SqlOf(const duckdb::ParsedExpression& constant) {
  if (const auto* cast = dynamic_cast<const duckdb::CastExpression*>(&constant)) {
    return CastOf(SqlOf(*cast->child), cast->cast_type);
  }
  const duckdb::Value& value = constant.Cast<duckdb::ConstantExpression>().value;
  return value.type().id() == Id::DOUBLE ? fmt::to_string(value.GetValue<double>()) : value.ToSQLString();
}

}  // namespace

bool SetPendingDefault(catalog::pb::Column& column, const duckdb::ParsedExpression& constant) {
  const auto* bare = dynamic_cast<const duckdb::ConstantExpression*>(&constant);
  if (bare && bare->value.type().IsIntegral()) return false;
  column.set_default_expression(std::string(kPendingMark) + SqlOf(constant));
  return true;
}

bool HasPendingDefault(const catalog::pb::Column& column) {
  return column.default_expression().starts_with(kPendingMark);
}

std::string QueryOfPendingDefault(const catalog::pb::Column& column) {
  const LogicalType type = embedded::ParseType(column.type());
  if (column.keeps_places()) {
    // It keeps the places that it was written with, but must fit the column as any value must.
    return fmt::format("SELECT CASE WHEN {} IS NOT NULL THEN CAST({} AS numeric) END",
                       CastOf(column.default_expression(), type), column.default_expression());
  }
  // A real may be widened, and then gets the digits that were written.
  return "SELECT " + CastOf(column.default_expression(), type == LogicalType::FLOAT ? LogicalType::DOUBLE : type);
}

}  // namespace varve::sql::dialect
