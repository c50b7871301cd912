#pragma once

#include <duckdb/common/string_util.hpp>

#include <string>
#include <vector>

// Calls of the functions that have kernels, with operands near their corners.
namespace varve::testing {

// Only the last row group has values that a kernel must decline.
inline constexpr const char* kOperandTable = R"(
  CREATE TABLE o AS SELECT i AS id, maybe(i, 1, pick(i, 2, 4001) - 2000)::INTEGER AS signed, pick(i, 3, 250)::UTINYINT AS small,
    (CASE WHEN i < 6000 THEN 1::BIGINT << 40 ELSE 1::BIGINT << 62 END) - pick(i, 4, 1000000000000) * (1 + i // 6000 * 9000000) AS long,
    maybe(i, 5, (signed * 0.005)::DECIMAL(9, 3)) AS exact, (long * 0.01)::DECIMAL(28, 2) AS wide,
    maybe(i, 6, CASE WHEN i > 6000 AND i % 9 = 0 THEN ['nan', 'inf', '-inf', '1e300', '4503599627370497'][1 + i % 5]::DOUBLE
      WHEN i % 50 = 0 THEN ['-0', '0.49999999999999994', '-0.3', '1.005'][1 + i // 50 % 4]::DOUBLE
      ELSE (pick(i, 7, 4001) - 2000) / [8, 1000][1 + i % 2] END) AS double,
    maybe(i, 8, (pick(i, 9, 4001) - 2000) / [8, 7][1 + i % 2])::REAL AS float,
    maybe(i, 10, CASE WHEN i = 6500 THEN 'infinity' ELSE TIMESTAMP '1969-12-25' + to_microseconds(pick(i, 11, 2000000000000)) END) AS early,
    maybe(i, 12, TIMESTAMP '1969-12-29' + to_seconds(pick(i, 13, 300) * 43200)) AS late,
    maybe(i, 14, TIMESTAMP '2025-03-25' + to_microseconds(pick(i, 15, 900000000000)))::TIMESTAMPTZ AS zoned,
    (TIMESTAMP '2025-03-20' + to_seconds(pick(i, 16, 900) * 1800))::TIMESTAMPTZ AS zoned_too,
    maybe(i, 17, DATE '1968-11-01' + pick(i, 18, 900)::INTEGER) AS day, DATE '1970-02-01' - pick(i, 19, 99)::INTEGER AS day_too,
    maybe(i, 20, ['', 'Ab', 'ab,', 'é_ü,KISS', 'a%b,,ab', 'xAB€b', CASE WHEN i > 6000 THEN 'İ,Kiſs' ELSE 'b' END][1 + pick(i, 21, 7)]) AS word,
    word || pick(i, 22, 200) AS coded, CASE WHEN i % 3 = 0 THEN i || word ELSE word || i END AS plain
    FROM range(7000) t(i);
)";

inline std::vector<std::string> FunctionCalls() {
  std::vector<std::string> calls;
  const auto add = [&](const std::vector<std::string>& forms, const std::vector<std::string>& operands) {
    for (const std::string& form : forms) {
      for (const std::string& operand : operands) calls.push_back(duckdb::StringUtil::Replace(form, "$", operand));
    }
  };
  add({"floor($)", "ceil($)", "trunc($)", "round($)", "round($, 2)", "trunc($, 1)", "abs($)", "-$", "sqrt(abs($))",
       "TRY_CAST($ AS SMALLINT)", "TRY_CAST($ AS BIGINT)", "TRY_CAST($ AS DECIMAL(9, 1))", "TRY_CAST($ AS REAL)",
       "$::DOUBLE", "$ * float - $ / 3::REAL", "least($, signed)", "greatest($, double, -0::DOUBLE)", "$ <= double",
       "(floor($ / 4) * 4)::TEXT"},
      {"signed", "exact", "wide", "double", "float"});
  add({"$ // 7", "$ % 7", "$ // -7", "$ % 0"}, {"signed", "small", "long"});
  add({"$::DATE + small", "epoch($)", "epoch_ms($)", "epoch_us($)", "$ + INTERVAL '2 days -90 minutes'",
       "$ - INTERVAL 5 HOUR", "($ - INTERVAL 90 MINUTE)::DATE", "date_trunc('week', $ + INTERVAL '1 month 1 day')",
       "$::TIMESTAMP::TIME", "$::TIMESTAMPTZ", "$::DATE - day"},
      {"early", "late", "zoned", "zoned_too"});
  add({"date_diff('millisecond', $)", "date_diff('second', $)", "date_diff('hour', $)", "date_diff('day', $)",
       "date_diff('week', $)", "date_diff('quarter', $)", "date_diff('month', $)", "date_diff('year', $)"},
      {"early, late", "zoned, zoned_too", "zoned_too, zoned", "day, day_too"});
  add({"$", "epoch($)", "$ > INTERVAL '1 day -12 hours'", "$ <= INTERVAL '-36 hours'", "$ = INTERVAL 48 HOUR"},
      {"late - TIMESTAMP '1970-01-20'", "zoned - zoned_too", "zoned_too - zoned",
       "zoned_too - TIMESTAMPTZ '2025-03-28'"});
  add({"$ - signed", "$ + INTERVAL 30 HOUR", "$::TIMESTAMP", "$::TIMESTAMPTZ"}, {"day"});
  add({"$ LIKE '%b%b%'",
       "$ NOT LIKE 'a_b%'",
       "$ LIKE '%B_b%'",
       "$ LIKE '_\\_%'",
       "$ LIKE '%ü,____'",
       "$ LIKE '%b'",
       "$ ILIKE '%kis%'",
       "$ NOT ILIKE 'AB%1'",
       "$ ILIKE '%É%'",
       "lower($) LIKE 'i,%'",
       "upper($) LIKE '%ISS%'",
       "lower($) LIKE '%AB%'",
       "contains($, '%b')",
       "left($, 2)",
       "right($, 3)",
       "substr($, 2, 3)",
       "substr($, 4)",
       "substr($, 1, 1) IN ('a', 'é')",
       "split_part($, ',', 1)",
       "split_part($, ',', 3)",
       "split_part($, 'b,', 1)",
       "coalesce(string_split($, ',')[1], '')",
       "$ || (signed > 0)",
       "CASE WHEN double > 0 THEN $ ELSE 'no' END"},
      {"word", "coded", "plain"});
  return calls;
}

}  // namespace varve::testing
