#include "unit/sql/engine_fixture.h"

namespace varve::sql {
namespace {

using GuardTest = EngineFixture;

TEST_F(GuardTest, NoWayLeadsToAFile) {
  const std::string path = scratch_.path() / "secret.csv";
  ReplaceFile(path, "word\nswordfish\n");
  for (const char* pattern :
       {"from read_csv('{0}')", "from read_text('{0}')", "from system.main.READ_BLOB('{0}')",
        "from read_parquet(['{0}'])", "from read_json_auto('{0}')", "from sniff_csv('{0}')", "from glob('{0}')",
        "from parquet_metadata('{0}')", "describe from read_csv('{0}')", "summarize from read_csv('{0}')",
        "from query('from read_csv(''{0}'')')", "from query('from query(''from read_' || 'text(''''{0}'''')'')')",
        "with unused as (select 1), c as (from read_csv('{0}')) from c", "select (select word from read_csv('{0}'))",
        "from range(1), lateral (from read_csv('{0}'))",
        "pivot (select 'a' k) on k in (select word from read_csv('{0}'))",
        "from json_execute_serialized_sql(json_serialize_sql('from read_csv(''{0}'')'))",
        "select json_serialize_plan('from read_csv(''{0}'')')"}) {
    const std::string text = fmt::format(fmt::runtime(pattern), path);
    EXPECT_EQ(Failure(text), sqlstate::kNotAllowed) << text;
    EXPECT_EQ(CodeOf([&] { engine_.Describe(QueryOf(text), {}, Context()); }), sqlstate::kNotAllowed) << text;
  }
  for (const char* pattern : {"from '{0}'", "from query_table('\"{0}\"')", "from histogram('\"{0}\"', word)"}) {
    const std::string text = fmt::format(fmt::runtime(pattern), path);
    EXPECT_EQ(Failure(text), sqlstate::kUndefinedTable) << text;
  }
  EXPECT_EQ(Failure("from read_csv($1)", {{.bytes = path}}), sqlstate::kNotAllowed);
}

TEST_F(GuardTest, DuckDbsStateIsOutOfReach) {
  for (const char* text :
       {"from duckdb_settings()", "from duckdb_temporary_files()", "from duckdb_secrets()", "from duckdb_extensions()",
        "from duckdb_logs", "from enable_logging()", "from checkpoint()", "from pragma_database_size()",
        "from varve_scan()", "from varve_system_scan()", "select setseed(0.5)", "select write_log('x')",
        "select list_transform([0.5], lambda x: x.setseed())", "select current_connection_id()",
        "select finalize(sum(1) export_state)"}) {
    EXPECT_EQ(Failure(text), sqlstate::kNotAllowed) << text;
  }
  EXPECT_EQ(Failure("select current_setting('temp_directory')"), sqlstate::kUndefinedObject);
  EXPECT_EQ(Rows("select database_name, path from duckdb_databases() where path <> ''"), "");
}

TEST_F(GuardTest, PgSettingsHasOnlyTheSessions) {
  EXPECT_EQ(Rows("from pg_settings where name in (select unnest(['temp_directory', 'threads', 'memory_limit']))"), "");
}

TEST_F(GuardTest, HarmlessTableFunctionsWork) {
  Create("create table t (a int)");
  EXPECT_EQ(Rows("from generate_series(1, 2), unnest(['x']) order by 1"), "1|x 2|x");
  EXPECT_EQ(Rows("select key from json_each('{\"a\": 1}')"), "a");
  EXPECT_EQ(Rows("from query('select count(*) from t')"), "0");
}

// A new release of DuckDB brings new functions, which someone must judge.
TEST_F(GuardTest, EveryVolatileFunctionHasBeenJudged) {
  EXPECT_EQ(Rows("select distinct function_name from duckdb_functions() where stability = 'VOLATILE' order by 1"),
            "clock_timestamp current_connection_id current_query current_query_id current_schemas "
            "current_transaction_id currval error gen_random_uuid nextval pg_cancel_backend pg_get_userbyid "
            "pg_table_is_visible pg_table_size pg_terminate_backend quote_ident random set_config setseed stats "
            "to_regclass to_regnamespace to_regproc to_regrole to_regtype uuid uuidv4 uuidv7 varve_as_policy "
            "varve_column_privilege varve_constraint_text varve_database_privilege varve_fence varve_format_type "
            "varve_index_text varve_is_member varve_row_count "
            "varve_schema_privilege varve_split_name varve_table_privilege varve_view_query write_log");
}

}  // namespace
}  // namespace varve::sql
