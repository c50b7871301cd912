#include "pgtypes/oids.h"
#include "unit/sql/engine_fixture.h"

namespace varve::sql {
namespace {

class ParametersTest : public EngineFixture {
 protected:
  using Types = std::vector<pgtypes::TypeOid>;

  ParametersTest() { Create("create table t (id int, day date, price decimal(12,2), name text)"); }

  static Types TypesOf(const std::vector<pgtypes::ResultColumn>& columns) {
    Types types(columns.size());
    std::ranges::transform(columns, types.begin(), &pgtypes::ResultColumn::type);
    return types;
  }

  Types Inferred(const std::string& text, const Types& declared = {}) {
    return engine_.Describe(QueryOf(text), declared, Context()).parameters;
  }

  // Also checks that the result has the columns that Describe promises.
  std::string Run(const std::string& text, std::vector<pgtypes::Parameter> parameters) {
    SCOPED_TRACE(text);
    Types declared(parameters.size());
    std::ranges::transform(parameters, declared.begin(), &pgtypes::Parameter::type);
    const pgtypes::Description description = engine_.Describe(QueryOf(text), declared, Context());
    const auto promised = *description.columns;
    // As Conversation::TypeOpenParameters does.
    for (size_t i = 0; i < parameters.size(); ++i) {
      if (parameters[i].type == pgtypes::oid::kOpen) parameters[i].described = description.parameters[i];
    }
    const auto cursor = Start(text, parameters);
    EXPECT_EQ(TypesOf(cursor->columns()), TypesOf(promised));
    EXPECT_EQ(cursor->columns()[0].name, promised[0].name);
    return Drain(*cursor);
  }

  static pgtypes::Parameter Open(std::string text) { return {.bytes = std::move(text)}; }
  static pgtypes::Parameter Typed(pgtypes::TypeOid type, std::optional<std::string> text) {
    return {.type = type, .bytes = std::move(text)};
  }
};

TEST_F(ParametersTest, TypesFollowTheirUse) {
  EXPECT_EQ(Inferred("from t where id = $1 and day > $2 and price < $3 and name like $4 limit $5"),
            (Types{pgtypes::oid::kInt4, pgtypes::oid::kDate, pgtypes::oid::kNumeric, pgtypes::oid::kText,
                   pgtypes::oid::kInt8}));
  EXPECT_EQ(Inferred("insert into t values ($1, $2, $3, $4)"),
            (Types{pgtypes::oid::kInt4, pgtypes::oid::kDate, pgtypes::oid::kNumeric, pgtypes::oid::kText}));
  EXPECT_EQ(Inferred("from t where id = $1 and day = $2", {pgtypes::oid::kInt8}),
            (Types{pgtypes::oid::kInt8, pgtypes::oid::kDate}));
  EXPECT_EQ(Inferred("select $1, strftime(day, $2) from t where id = $3"),
            (Types{pgtypes::oid::kText, pgtypes::oid::kText, pgtypes::oid::kInt4}));
  EXPECT_EQ(Inferred("from t at (version => $1) where id = $2"), (Types{pgtypes::oid::kInt8, pgtypes::oid::kInt4}));
  EXPECT_EQ(Inferred("from t where id = any($1)"), (Types{1007}));
  EXPECT_EQ(Inferred("select $2::int"), (Types{pgtypes::oid::kText, pgtypes::oid::kInt4}));
  EXPECT_EQ(CodeOf([&] { Inferred("select $1, nonesuch from t"); }), sqlstate::kUndefinedColumn);
}

TEST_F(ParametersTest, ResultsHaveTheDescribedTypes) {
  EXPECT_EQ(Run("select $1", {Open("it's")}), "it's");
  EXPECT_EQ(Run("select $1", {{}}), "NULL");
  EXPECT_EQ(Run("select $1 || 'x', [$1]", {{}}), "NULL|[NULL]");
  EXPECT_EQ(Run("select $1 + 1", {Open("41")}), "42");
  EXPECT_EQ(Run("select 1::tinyint + $1", {Typed(pgtypes::oid::kInt8, "1")}), "2");
  EXPECT_EQ(Run("select $1 * 1.5", {Typed(pgtypes::oid::kNumeric, "0.000000000002")}), "0.0000000000030");
  EXPECT_EQ(Run("select $1 * 1.5", {Typed(pgtypes::oid::kNumeric, std::nullopt)}), "NULL");
  EXPECT_EQ(Run("select round(1.256, $1)", {Typed(pgtypes::oid::kInt2, "2")}), "1.26");
  EXPECT_EQ(Run("select date_trunc($1, timestamp '2026-03-04 05:06')", {Open("month")}), "2026-03-01 00:00:00");
  EXPECT_EQ(Run("select strftime(date '2026-03-04', $1)", {Open("%Y")}), "2026");
  EXPECT_EQ(Run("select date '2026-03-04' > $1", {Typed(pgtypes::oid::kText, "2026-01-01")}), "true");
  EXPECT_EQ(Run("from range($1)", {Typed(pgtypes::oid::kInt2, "2")}), "0 1");
  EXPECT_EQ(Run("select 2 = any($1), 'b' <> all($2)", {Open("{1,2}"), Open("{a,b}")}), "true|false");
  EXPECT_EQ(Run("select 2 = any($1), 2 = any($2), 2 = any($3)", {Open("{}"), Open("{1,NULL}"), {}}), "false|NULL|NULL");
  EXPECT_EQ(Run("select (select $1 + range from range(1)) as x", {Typed(pgtypes::oid::kFloat8, "0.5")}), "0.5");
  EXPECT_EQ(Run("select count(*) from t at (version => $1)", {Open("1")}), "0");
}

TEST_F(ParametersTest, ValuesAreNeitherRoundedNorParsedAsSql) {
  EXPECT_EQ(Run("select 1.01::decimal(12,2) > $1", {Open("1.005")}), "true");
  EXPECT_EQ(Run("select 1.01::decimal(12,2) = any($1)", {Open("{1.005,7}")}), "false");
  EXPECT_EQ(Run("select $1", {Open("'; drop table t; --")}), "'; drop table t; --");
  EXPECT_EQ(Failure("from t where id = $1", {Open("1.5")}), sqlstate::kInvalidText);
  EXPECT_EQ(Failure("from t where id = $1", {Open("1 or true")}), sqlstate::kInvalidText);
}

}  // namespace
}  // namespace varve::sql
