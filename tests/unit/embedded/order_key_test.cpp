#include "embedded/order_key.h"

#include <duckdb.hpp>

#include <gtest/gtest.h>

#include "embedded/column_type.h"

namespace varve::embedded {
namespace {

using duckdb::LogicalType;
using duckdb::Value;

TEST(OrderKey, KeysAscendWithValuesAndLeadBackToThem) {
  const std::vector<std::pair<std::string, std::vector<const char*>>> cases = {
      {"BOOLEAN", {"false", "true"}},
      {"TINYINT", {"-128", "-1", "0", "1", "127"}},
      {"BIGINT",
       {"-9223372036854775808", "-257", "-256", "-255", "-2", "-1", "0", "255", "256", "9223372036854775807"}},
      {"UBIGINT", {"0", "9223372036854775808", "18446744073709551615"}},
      {"HUGEINT", {"-170141183460469231731687303715884105728", "-1", "170141183460469231731687303715884105727"}},
      {"DECIMAL(4,2)", {"-99.99", "-0.01", "0", "99.99"}},
      {"DECIMAL(38,10)", {"-1e27", "0.0000000001", "1e27"}},
      {"FLOAT", {"-inf", "-1.5", "0", "1e-40", "inf", "nan"}},
      {"DOUBLE", {"-inf", "-1e-320", "0", "1e308", "inf", "nan"}},
      {"DATE", {"-infinity", "1969-12-31", "1970-01-01", "2026-03-01", "infinity"}},
      {"TIMESTAMP", {"-infinity", "1900-01-01", "2026-03-01 00:00:00.000001", "infinity"}},
      {"TIME", {"00:00", "24:00"}},
      {"UUID", {"00000000-0000-0000-0000-000000000000", "80000000-0000-0000-0000-000000000000"}}};
  for (const auto& [type_text, values] : cases) {
    const LogicalType type = ParseType(type_text);
    std::string previous;
    for (const char* text : values) {
      const Value value = Value(text).DefaultCastAs(type);
      const std::string key = OrderKey(value);
      EXPECT_LT(previous, key) << type_text << " " << text;
      EXPECT_EQ(FromOrderKey(key, type).value_or(Value()).ToString(), value.ToString());
      previous = key;
    }
  }
}

TEST(OrderKey, TheStoredFormatIsFixed) {
  EXPECT_EQ(OrderKey(Value::INTEGER(0)), "\x80");
  EXPECT_EQ(OrderKey(Value::INTEGER(258)), "\x82\x01\x02");
  EXPECT_EQ(OrderKey(Value::INTEGER(-2)), "\x7e\xfe");
  EXPECT_EQ(OrderKey(Value::DOUBLE(1)), std::string("\xbf\xf0\0\0\0\0\0\0", 8));
}

TEST(OrderKey, EqualValuesHaveEqualKeys) {
  EXPECT_EQ(OrderKey(Value::TINYINT(-7)), OrderKey(Value::HUGEINT(-7)));
  EXPECT_EQ(OrderKey(Value::UTINYINT(200)), OrderKey(Value::BIGINT(200)));
  EXPECT_EQ(OrderKey(Value::FLOAT(1.5)), OrderKey(Value::DOUBLE(1.5)));
  EXPECT_EQ(OrderKey(Value::DOUBLE(-0.0)), OrderKey(Value::DOUBLE(0)));
  EXPECT_EQ(OrderKey(Value::DOUBLE(-std::nan("1"))), OrderKey(Value::DOUBLE(std::nan(""))));
}

TEST(OrderKey, AKeyOfNoValueGivesNone) {
  EXPECT_FALSE(FromOrderKey(OrderKey(Value::INTEGER(200)), LogicalType::TINYINT));
  EXPECT_FALSE(FromOrderKey(OrderKey(Value::INTEGER(70000)).substr(0, 2), LogicalType::INTEGER));
  EXPECT_FALSE(FromOrderKey("", LogicalType::DOUBLE));
}

TEST(OrderKey, CutBoundsStillEnclose) {
  const std::string text = "a" + std::string(100, '\xff');
  catalog::pb::ColumnStats stats;
  SetBounds(Value::BLOB_RAW(text), Value::BLOB_RAW(text), stats);
  EXPECT_TRUE(stats.inexact());
  EXPECT_EQ(stats.min(), text.substr(0, kMaxBoundBytes));
  EXPECT_EQ(stats.max(), "b");

  SetBounds(Value::BLOB_RAW(text), Value::BLOB_RAW(text.substr(1)), stats);
  EXPECT_FALSE(stats.has_max());

  catalog::pb::ColumnStats unknown;
  SetBounds(Value::INTERVAL(1, 0, 0), Value::INTERVAL(0, 31, 0), unknown);
  EXPECT_FALSE(unknown.has_min() || unknown.has_max());
}

TEST(ColumnType, TextLeadsBackToTheType) {
  for (const char* text : {"numeric(12,2)", "timestamptz", "json", "map(text, json[])", "enum('it''s', 'b')", "int[3]",
                           R"(struct("select" int, "a ""b" struct(c interval)))"}) {
    const LogicalType type = ParseType(text);
    EXPECT_EQ(ParseType(ColumnTypeText(type, "c")), type) << text;
  }
}

}  // namespace
}  // namespace varve::embedded
