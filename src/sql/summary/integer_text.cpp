#include "sql/summary/integer_text.h"

#include <fmt/ranges.h>

#include "sql/kernels/pipeline.h"
#include "sql/summary/hashes.h"

namespace varve::sql {

using duckdb::LogicalType;

bool IsIntegerOrDate(const LogicalType& type) {
  return type == LogicalType::DATE || (type.IsIntegral() && kernels::IsNarrowInteger(type));
}

bool IsTimestamp(const LogicalType& type) {
  return type == LogicalType::TIMESTAMP || type == LogicalType::TIMESTAMP_TZ;
}

std::string IntegerText(const std::string& value, const LogicalType& type) {
  const std::string integer = IsTimestamp(type) ? fmt::format("CASE WHEN isfinite({0}) THEN epoch_us({0}) END", value)
                              : type == LogicalType::DATE
                                  ? fmt::format("CASE WHEN isfinite({0}) THEN {0} - DATE '1970-01-01' END", value)
                                  : value;
  return fmt::format("coalesce(({})::BIGINT, '{}'::BIGINT)", integer, kNoInteger);
}

std::string CodeText(const std::string& value, const LogicalType& type) {
  if (IsIntegerOrDate(type)) return IntegerText(value, type);
  // DuckDB gives one hash to all wide numbers whose halves are equal, such as 0 and -1.
  const bool is_wide = type.IsNumeric() && duckdb::GetTypeIdSize(type.InternalType()) > sizeof(int64_t);
  return SelectorText(is_wide ? value + "::VARCHAR" : value);
}

std::string MemberDigestText(const std::string& value, const LogicalType& type) {
  std::string digest = DigestText(fmt::format("coalesce('=' || {}::VARCHAR, '')", value));
  if (!IsIntegerOrDate(type)) return digest;
  return fmt::format("CASE WHEN {} = '{}'::BIGINT THEN {} ELSE 0::UHUGEINT END", IntegerText(value, type), kNoInteger,
                     digest);
}

std::string LiteralText(int64_t integer, const LogicalType& type) {
  if (IsTimestamp(type))
    return fmt::format("make_timestamp({}::BIGINT)::{}", fmt::format("({})", integer), type.ToString());
  return type == LogicalType::DATE ? fmt::format("(DATE '1970-01-01' + ({}))", integer) : fmt::format("({})", integer);
}

std::string AmongText(const std::string& value, const LogicalType& type, std::span<const int64_t> codes) {
  constexpr size_t kMostConstants = 64;
  if (!IsIntegerOrDate(type)) return AmongText(CodeText(value, type), LogicalType::BIGINT, codes);
  const auto literal = [&](int64_t code) { return LiteralText(code, type); };
  if (codes.size() <= kMostConstants)
    return fmt::format("{} IN ({})", value, fmt::join(codes | std::views::transform(literal), ", "));
  // Thousands of constants take longer to plan than the query takes to run. The range lets statistics skip files.
  const bool is_date = type == LogicalType::DATE;
  return fmt::format("({0} BETWEEN {1} AND {2} AND {0} IN (SELECT {3}unnest('[{4}]'::{5}[])))", value,
                     literal(codes.front()), literal(codes.back()), is_date ? "DATE '1970-01-01' + " : "",
                     fmt::join(codes, ","), is_date ? "INTEGER" : "BIGINT");
}

}  // namespace varve::sql
