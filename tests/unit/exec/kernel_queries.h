#pragma once

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <random>
#include <string>
#include <vector>

// Tables whose columns take every encoding, and random dashboard queries over them.
namespace varve::testing {

inline constexpr const char* kFusedTables = R"(
  CREATE MACRO pick(i, salt, n) AS (hash(i * 64 + salt) % n)::BIGINT;
  CREATE MACRO maybe(i, salt, value) AS CASE WHEN pick(i, salt, 7) > 0 THEN value END;
  CREATE TABLE f AS SELECT i AS id, (i // 5000)::INTEGER AS same, (i // 40 % 90)::SMALLINT AS run,
    CASE WHEN i // 100 % 5 > 0 THEN i // 70 % 60 END AS null_run, (pick(i, 1, 7) - 3)::TINYINT AS tiny,
    maybe(i, 2, pick(i, 3, 320)::INTEGER) AS item, pick(i, 4, 70000)::INTEGER AS wide, pick(i, 5, 50) * 1000003 AS sparse,
    maybe(i, 6, pick(i, 7, 40) * 5 - 50) AS stepped,
    maybe(i, 8, [-9223372036854775808, 9223372036854775807, 0, 1, -1][pick(i, 9, 5) + 1]::BIGINT) AS extreme,
    (pick(i, 10, 1000) * 1000000000000)::BIGINT AS large,
    CASE WHEN i < 9000 THEN pick(i, 11, 9) ELSE 18446744073709551615 - pick(i, 11, 9) END::UBIGINT AS huge,
    maybe(i, 12, (pick(i, 13, 200000) / 100 - 300)::DECIMAL(12, 2)) AS price, (pick(i, 14, 11) / 100)::DECIMAL(4, 2) AS rate,
    (CASE WHEN i % 9001 = 9000 THEN 1e25 ELSE pick(i, 15, 999) / 8 END)::DECIMAL(38, 3) AS big_price,
    maybe(i, 16, pick(i, 17, 400) / 4) AS weight, (pick(i, 41, 90) / 4 - 5)::REAL AS light,
    maybe(i, 42, ['nan', '-nan', 'inf', '-inf', '0', '2', '-0.5'][pick(i, 43, 7) + 1]::DOUBLE) AS odd,
    maybe(i, 18, pick(i, 19, 2) = 0) AS flag,
    DATE '2024-12-20' + (i // 300)::INTEGER AS day,
    maybe(i, 20, TIMESTAMP '1969-12-30' + to_microseconds(pick(i, 21, 400000000000))) AS old,
    CASE WHEN i = 7000 THEN 'infinity' ELSE TIMESTAMP '2025-03-28' + to_seconds(pick(i, 22, 400000)) END AS stamp,
    (TIMESTAMP '2025-03-28' + to_seconds(pick(i, 23, 400000)))::TIMESTAMPTZ AS zoned,
    maybe(i, 24, ['', 'web', 'store', 'a rather long channel name', '7'][pick(i, 25, 3 + i // 6000) + 1]) AS channel,
    maybe(i, 44, 'note ' || pick(i, 26, 9000 + i * 9) || repeat('x', i % 7)) AS note, maybe(i, 27, 'c' || pick(i, 28, 45)) AS code,
    CASE WHEN i >= 5000 THEN i % 3 END AS late
    FROM range(17000) t(i);
  CREATE TABLE items AS SELECT i::INTEGER AS id, maybe(i, 30, 'kind ' || pick(i, 31, 6)) AS text, 'item ' || i AS name,
    maybe(i, 32, pick(i, 33, 12)) AS number FROM range(300) t(i);
  CREATE TABLE shuffled AS SELECT maybe(i, 34, i * 7 % 331 - 20) AS id, 'kind ' || i // 100 AS text, 'x' || i AS name,
    i // 50 AS number FROM range(200) t(i);
  CREATE TABLE twins AS SELECT maybe(i, 35, pick(i, 36, 60))::SMALLINT AS id, 'kind ' || pick(i, 37, 3) AS text,
    'c' || pick(i, 38, 30) AS name, pick(i, 39, 7) - 3 AS number FROM range(90) t(i);
  CREATE TABLE sparse AS SELECT i * 1000003 AS id, maybe(i, 40, 'kind ' || i % 4) AS text, 'c' || i AS name,
    i % 9 AS number FROM range(40) t(i);
  CREATE TABLE gaps AS SELECT (i * 37 % 257 - 9)::INTEGER AS id, maybe(i, 45, 'kind ' || i // 40) AS text,
    maybe(i, 46, 'note ' || i) AS name, maybe(i, 47, i // 130 * 6 + i % 2 * 3) AS number FROM range(180) t(i);
  CREATE TABLE crowd AS SELECT (i * 7919 % 20011)::INTEGER AS id, maybe(i, 48, 'kind ' || pick(i, 49, 5)) AS text,
    'c' || i AS name, maybe(i, 50, pick(i, 51, 600)) AS number FROM range(16500) t(i);
  CREATE TABLE nobody AS FROM items LIMIT 0;
)";

class FusedQueries {
 public:
  explicit FusedQueries(uint64_t seed) : random_(seed) {}

  std::string Next() {
    integers_ = {"f.same", "f.run",    "f.null_run", "f.tiny",  "f.item", "f.wide",
                 "f.id",   "f.sparse", "f.stepped",  "f.large", "f.late"};
    texts_ = {"f.channel", "f.note", "f.code"};
    std::string from = "f";
    for (int join = Below(4); join > 0; --join) from += Join(fmt::format("d{}", join));
    std::vector<std::string> filters = {"true"};
    for (int i = Below(3); i > 0; --i) filters.push_back(Condition(2));
    std::vector<std::string> columns;
    for (int i = Below(4); i > 0; --i) columns.push_back(Key());
    const bool lists_rows = !columns.empty() && Below(10) == 0;
    if (lists_rows) filters.emplace_back("f.wide % 16 = 0");
    for (int i = lists_rows ? 0 : 1 + Below(4); i > 0; --i) columns.push_back(Aggregate());
    // These keep the top of the fragment on the general path.
    if (Below(12) == 0) filters.emplace_back("f.id + length(" + Text() + ") + random() >= 0");
    const std::string top = lists_rows && Below(2) == 0 ? " ORDER BY ALL LIMIT 40" : "";
    return fmt::format("SELECT {}{} FROM {} WHERE {}{}", lists_rows && Below(2) == 0 ? "DISTINCT " : "",
                       fmt::join(columns, ", "), from, fmt::join(filters, " AND "), lists_rows ? top : " GROUP BY ALL");
  }

 private:
  int Below(size_t limit) { return static_cast<int>(random_() % limit); }
  std::string OneOf(const std::vector<std::string>& choices) { return choices[Below(choices.size())]; }
  std::string Integer() { return OneOf(integers_); }
  std::string Text() { return OneOf(texts_); }
  std::string Table() {
    return Below(25) == 0 ? "nobody" : OneOf({"items", "items", "shuffled", "twins", "sparse", "gaps", "crowd"});
  }

  std::string Side() {
    switch (Below(9)) {
      case 0:
      case 1:
        return fmt::format("(FROM {} WHERE {})", Table(),
                           OneOf({"text = 'kind 1'", "number > 3", "name LIKE '%1%'", "text IS NULL", "id > number * 9",
                                  "number IN (0, 1, 2, 5, 7, 11)", "id BETWEEN 20 AND 40"}));
      case 2:
        return fmt::format("(SELECT a.id, b.text, a.name, b.number FROM {} a {} JOIN {} b ON a.number = b.id)", Table(),
                           OneOf({"", "LEFT"}), Table());
      case 3:
        return fmt::format("(SELECT id, min(text) AS text, 'c1' AS name, count(*) AS number FROM {} GROUP BY id)",
                           Table());
      default:
        return Table();
    }
  }

  std::string Join(const std::string& alias) {
    const std::string kind = OneOf({"", "", "", "LEFT", "LEFT", "SEMI", "ANTI"});
    const std::string condition =
        OneOf({Integer() + " = $.id", integers_.back() + " = $.id", integers_.back() + " = $.id", "f.item = $.id",
               "f.run = $.id", "f.sparse = $.id", "f.code = $.name", Integer() + " IS NOT DISTINCT FROM $.id",
               "f.run = $.id AND f.tiny = $.number", "f.wide % 100 = $.id", "f.code = $.name AND f.null_run = $.id",
               "f.item = $.id AND f.tiny < $.number", "f.wide = $.id", "f.wide // 9 = $.id", "f.note = $.name"});
    const std::string side = Side();
    if (kind.empty() || kind == "LEFT") {
      integers_.insert(integers_.end(), 4, alias + ".number");
      texts_.insert(texts_.end(), {alias + ".text", alias + ".text", alias + ".name"});
    }
    return fmt::format(" {} JOIN {} {} ON {}", kind, side, alias, duckdb::StringUtil::Replace(condition, "$", alias));
  }

  std::string Number(int depth) {
    switch (Below(depth == 0 ? 4 : 10)) {
      case 0:
        return OneOf({"f.price", "f.price", "f.rate", "f.big_price", "f.weight", "f.weight", "f.light", "f.odd",
                      "f.huge", "f.extreme"});
      case 1:
        return Below(2) == 0 ? Integer() : OneOf({"1", "100", "0.5", "-7", "NULL::INTEGER"});
      case 2:
      case 3:
        return Integer();
      case 4:
      case 5:
        return fmt::format("({} {} {})", Number(depth - 1), OneOf({"+", "-", "*"}), Number(depth - 1));
      case 6:
        return fmt::format("CASE WHEN {} THEN {} {} END", Condition(depth - 1), Number(depth - 1),
                           Below(2) == 0 ? "" : "ELSE " + Number(depth - 1));
      case 7:
        return fmt::format("coalesce({}, {})", Number(depth - 1), Number(depth - 1));
      case 8:
        return fmt::format("{}({} AS {})", OneOf({"CAST", "TRY_CAST", "TRY_CAST"}), Number(depth - 1),
                           OneOf({"SMALLINT", "BIGINT", "DECIMAL(9, 3)", "HUGEINT", "DOUBLE", "UINTEGER"}));
      default:
        return OneOf({"length(" + Text() + ")", "(" + Integer() + " // 7)", "(" + Number(0) + " / 4)",
                      "f.flag::INTEGER", "hour(f.old)", "date_diff('hour', f.old, f.stamp)",
                      OneOf({"abs", "floor", "round", "-"}) + "(" + Number(depth - 1) + ")",
                      OneOf({"least", "greatest"}) + "(" + Number(depth - 1) + ", " + Number(0) + ")",
                      "CASE WHEN f.channel = '7' THEN f.channel::INTEGER * f.tiny ELSE 0 END"});
    }
  }

  std::string Condition(int depth) {
    const std::string comparison = OneOf({"=", "<>", "<", "<=", ">", ">=", ">="});
    if (depth == 2 && Below(8) == 0) {
      return fmt::format("{} EXISTS (FROM {} e WHERE e.id = {})", OneOf({"", "NOT"}), Side(), Integer());
    }
    if (depth == 2 && Below(12) == 0) {
      return fmt::format("{} {} (SELECT avg(number) FROM {})", Number(0), comparison, Side());
    }
    switch (Below(depth == 0 ? 7 : 11)) {
      case 0:
      case 1:
        return fmt::format("{} {} {}", Number(0), comparison, OneOf({"0", "2", "33", "151", "9000", "-10"}));
      case 2:
        return fmt::format("{} {} BETWEEN {} AND {}", Number(0), OneOf({"", "NOT"}), Below(20) - 5, Below(300));
      case 3:
        return fmt::format("{} {} IN ({})", Integer(), OneOf({"", "NOT"}),
                           OneOf({"1, 5", "3, 70000, 1000003, 5000000000000", "0, 2, 3, 5, 10, 45, 299",
                                  "1, 2, 3, 4, 5, NULL", "SELECT id FROM " + Side()}));
      case 4:
        return Text() +
               OneOf({" = 'web'", " <> 'kind 1'", " LIKE '%1%'", " LIKE '%1n%'", " NOT LIKE '%e 12%'", " < 'kind 3'",
                      " >= 'note 5'", " <= 'c2'", " > ''", " LIKE 'note 1%'", " ILIKE '%E_1%x'", " IS NULL",
                      " IN ('', 'c1', 'c2', 'store', 'kind 2', 'note 5')", " IS DISTINCT FROM 'c7'"});
      case 5:
        return Number(0) + OneOf({" IS NULL", " IS NOT NULL", " % 3 = 1"});
      case 6:
        return OneOf({"f.flag", "f.day >= DATE '2025-01-15'", "month(f.day) = 1", "f.old < TIMESTAMP '1970-01-01'",
                      "f.stamp::DATE = DATE '2025-03-30'", "strftime(f.old, '%Y') = '1970'", "hour(f.zoned) > 20",
                      "coalesce(day(f.old), 1) = 1", "hour(f.old) IN (3, 4)", "f.extreme > -9223372036854775808"});
      case 7:
        return fmt::format("{} {} {}", Number(depth - 1), comparison, Number(depth - 1));
      case 8:
        return fmt::format("NOT ({})", Condition(depth - 1));
      default:
        return fmt::format("({} {} {})", Condition(depth - 1), OneOf({"AND", "OR", "OR"}), Condition(depth - 1));
    }
  }

  std::string Key() {
    switch (Below(8)) {
      case 0:
      case 1:
        return Integer();
      case 2:
      case 3:
        return Text();
      case 4:
        return duckdb::StringUtil::Replace(
            OneOf({"date_trunc('hour', $)", "date_trunc('week', $)", "$::DATE", "minute($)", "dayofweek($)",
                   "second($)", "strftime($, '%m-%-d %H')", "time_bucket(INTERVAL 7 MINUTE, $)",
                   "hour($) * 100 + day($)"}),
            "$", OneOf({"f.old", "f.stamp", "f.zoned", "(f.zoned AT TIME ZONE 'Europe/Lisbon')"}));
      case 5:
        return OneOf({"f.day", "f.flag", "floor((f.weight - 30) / 7) * 7", "least(round(f.odd), f.tiny)",
                      "upper(" + Text() + ")", Text() + " || " + Text(), "left(" + Text() + ", 6)",
                      "coalesce(" + Text() + ", " + Text() + ", f.tiny::TEXT)",
                      "CASE WHEN " + Condition(1) + " THEN " + Text() + " ELSE f.day::TEXT END",
                      "CASE WHEN " + Condition(1) + " THEN 'yes' WHEN " + Condition(0) + " THEN 'no' END"});
      case 6:
        return "(" + Condition(1) + ")";
      default:
        return "f.tiny + " + Number(1);
    }
  }

  // Floating-point extremes of both signs would cancel, and leave a sum that depends wholly on its order.
  std::string Summand(int depth) {
    while (true) {
      std::string number = Number(depth);
      const auto has = [&](const char* part) { return number.contains(part); };
      if (!has("extreme") || std::ranges::none_of(std::array{"weight", "light", "odd", "DOUBLE", " / "}, has))
        return number;
    }
  }

  std::string Aggregate() {
    const std::string call =
        OneOf({"count(*)", "sum(" + Summand(2) + ")", "sum(" + Summand(1) + ")", "sum(f.price)",
               "avg(" + Summand(1) + ")", "count(" + Number(1) + ")", "count(" + Text() + ")", "min(" + Number(1) + ")",
               "max(" + Number(0) + ")", OneOf({"max(" + Text() + ")", "min(f.old)", "max(f.day)", "bool_or(f.flag)"}),
               "count(DISTINCT " + (Below(2) == 0 ? Text() : Integer()) + ")", "count_if(" + Condition(1) + ")",
               OneOf({"median(" + Number(1) + ")", "quantile_disc(" + Number(0) + ", 0.25)",
                      "bool_and(" + Condition(1) + ")", "var_pop(f.price)", "corr(f.price, " + Integer() + " % 100)",
                      "arg_max(f.wide, f.id)", "arg_min(f.day, f.id / 3)"})});
    return Below(5) == 0 ? call + " FILTER (" + Condition(1) + ")" : call;
  }

  std::mt19937_64 random_;
  std::vector<std::string> integers_;
  std::vector<std::string> texts_;
};

}  // namespace varve::testing
