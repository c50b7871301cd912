#include "sql/pg_catalog/definitions/definitions.h"

#include <duckdb/parser/parsed_data/create_view_info.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/statement/create_statement.hpp>

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

namespace varve::sql::pg {
namespace {

using duckdb::CatalogType;

constexpr const char* kMacros = R"sql(
CREATE MACRO format_type(type, modifier) AS varve_format_type(type, coalesce(modifier, -1));
CREATE MACRO pg_get_viewdef(t) AS varve_view_query(t::regclass), (t, pretty) AS varve_view_query(t::regclass);
CREATE MACRO pg_relation_size(t) AS pg_table_size(t::regclass);
CREATE MACRO pg_total_relation_size(t) AS pg_table_size(t::regclass);
CREATE MACRO pg_database_size(d) AS (SELECT sum(pg_table_size(oid))::int8 FROM varve_catalog('relations'));
CREATE MACRO pg_size_pretty(n) AS CASE
  WHEN abs(n) < 10 * 2^10 THEN n || ' bytes' WHEN abs(n) < 10 * 2^20 THEN round(n / 2^10)::int8 || ' kB'
  WHEN abs(n) < 10 * 2^30 THEN round(n / 2^20)::int8 || ' MB' WHEN abs(n) < 10 * 2^40 THEN round(n / 2^30)::int8 || ' GB'
  ELSE round(n / 2^40)::int8 || ' TB' END;
CREATE MACRO has_table_privilege(t, p) AS varve_table_privilege(current_user, t::regclass, p),
  (u, t, p) AS varve_table_privilege(u::regrole, t::regclass, p);
CREATE MACRO has_column_privilege(t, c, p) AS varve_column_privilege(current_user, t::regclass, p, c::text),
  (u, t, c, p) AS varve_column_privilege(u::regrole, t::regclass, p, c::text);
CREATE MACRO has_any_column_privilege(t, p) AS has_column_privilege(t, '', p),
  (u, t, p) AS has_column_privilege(u, t, '', p);
CREATE MACRO has_schema_privilege(s, p) AS varve_schema_privilege(current_user, s::regnamespace, p),
  (u, s, p) AS varve_schema_privilege(u::regrole, s::regnamespace, p);
CREATE MACRO has_database_privilege(d, p) AS has_schema_privilege('pg_catalog', p),
  (u, d, p) AS has_schema_privilege(u, 'pg_catalog', p);
CREATE MACRO varve_has_role(u, r) AS
  has_database_privilege(u, 'varve', 'CREATE') OR coalesce(varve_is_member(u::regrole, try_cast(r AS regrole)), false);
CREATE MACRO pg_has_role(r, p) AS varve_has_role(current_user, r),
  (u, r, p) AS varve_has_role(u, r);
CREATE MACRO pg_type_is_visible(type) AS CASE WHEN format_type(type, NULL) <> '???' THEN true END;
CREATE MACRO pg_typeof(x) AS lower(typeof(x));
CREATE MACRO pg_encoding_to_char(code) AS CASE code WHEN 6 THEN 'UTF8' ELSE '' END;
CREATE MACRO getdatabaseencoding() AS 'UTF8';
CREATE MACRO pg_get_keywords() AS TABLE SELECT keyword_name AS word FROM duckdb_keywords();
CREATE MACRO pg_available_extensions() AS TABLE
  SELECT NULL::text AS name, NULL::text AS default_version, NULL::text AS comment WHERE false;
CREATE MACRO col_description(relation, number) AS
  (SELECT description FROM varve_catalog('comments') WHERE objoid = relation::regclass::oid AND objsubid = number);
CREATE MACRO obj_description(object) AS col_description(object, 0), (object, kind) AS col_description(object, 0);
CREATE MACRO pg_get_expr(a, b) AS a::text, (a, b, c) AS a::text;
CREATE MACRO pg_my_temp_schema() AS
  coalesce((SELECT oid FROM varve_catalog('schemas') WHERE starts_with(name, 'pg_temp')), 0::oid);
CREATE MACRO quote_literal(x) AS '''' || replace(x::text, '''', '''''') || '''';
CREATE MACRO array_upper(a, dimension) AS nullif(array_length(a, dimension), 0);
CREATE MACRO array_lower(a, dimension) AS CASE WHEN array_length(a, dimension) > 0 THEN 1 END;
CREATE MACRO array_remove(a, x) AS list_filter(a, lambda element: element IS DISTINCT FROM x);
CREATE MACRO _pg_expandarray(a) AS unnest(list_transform(a, lambda element, place: {'x': element, 'n': place}));
CREATE MACRO "~*"(x, pattern) AS regexp_matches(x, pattern, 'is');
CREATE MACRO "!~*"(x, pattern) AS NOT regexp_matches(x, pattern, 'is');
CREATE MACRO pg_matches(x, pattern) AS regexp_matches(x, pattern, 's');
CREATE MACRO btrim(x) AS trim(x), (x, characters) AS trim(x, characters);

-- Varve has no such objects or features, so these are the answers for every argument.
CREATE MACRO shobj_description(a, b) AS NULL::text;
CREATE MACRO pg_get_constraintdef(a) AS NULL::text, (a, b) AS NULL::text;
CREATE MACRO pg_get_indexdef(a) AS NULL::text, (a, b, c) AS NULL::text;
CREATE MACRO pg_get_ruledef(a) AS NULL::text, (a, b) AS NULL::text;
CREATE MACRO pg_get_serial_sequence(a, b) AS NULL::text;
CREATE MACRO pg_get_statisticsobjdef_columns(a) AS NULL::text;
CREATE MACRO pg_get_function_arguments(a) AS NULL::text;
CREATE MACRO pg_get_function_result(a) AS NULL::text;
CREATE MACRO pg_tablespace_location(a) AS NULL::text;
CREATE MACRO pg_collation_is_visible(a) AS NULL::bool;
CREATE MACRO pg_function_is_visible(a) AS NULL::bool;
CREATE MACRO pg_partition_ancestors(a) AS unnest([]::oid[]);
CREATE MACRO pg_relation_is_publishable(a) AS false;
CREATE MACRO pg_is_in_recovery() AS false;
CREATE MACRO pg_is_other_temp_schema(a) AS false;
CREATE MACRO pg_advisory_unlock_all() AS NULL::text;
)sql";

constexpr const char* kViews = R"sql(
CREATE VIEW pg_namespace AS SELECT oid, name AS nspname, 10::oid AS nspowner, NULL::text[] AS nspacl
  FROM varve_catalog('schemas');
CREATE VIEW pg_class AS SELECT oid, name AS relname, namespace AS relnamespace, 0::oid AS reltype, 0::oid AS reloftype,
  10::oid AS relowner, 0::oid AS relam, 0::oid AS relfilenode, 0::oid AS reltablespace, 0 AS relpages,
  varve_row_count(oid)::float4 AS reltuples, 0 AS relallvisible, 0::oid AS reltoastrelid, false AS relhasindex,
  false AS relisshared, if(namespace = pg_my_temp_schema(), 't', 'p') AS relpersistence,
  kind AS relkind, width AS relnatts, 0::int2 AS relchecks,
  false AS relhasrules, false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
  false AS relforcerowsecurity, true AS relispopulated, if(kind = 'r', 'd', 'n') AS relreplident,
  false AS relispartition, 0::oid AS relrewrite, NULL::text[] AS relacl, NULL::text[] AS reloptions,
  NULL::text AS relpartbound
  FROM varve_catalog('relations');
CREATE VIEW pg_type AS SELECT oid, name AS typname, 11::oid AS typnamespace, 10::oid AS typowner, length AS typlen,
  length BETWEEN 1 AND 8 AS typbyval, 'b' AS typtype, category AS typcategory,
  name IN ('bool', 'text', 'oid', 'float8', 'timestamptz', 'interval') AS typispreferred, true AS typisdefined,
  ',' AS typdelim, 0::oid AS typrelid, element AS typelem, array_type AS typarray, stem || 'in' AS typinput,
  stem || 'out' AS typoutput, stem || 'recv' AS typreceive, stem || 'send' AS typsend,
  if(length > 0, 'p', 'x') AS typstorage, false AS typnotnull, 0::oid AS typbasetype, -1 AS typtypmod, 0 AS typndims,
  0::oid AS typcollation, NULL::text AS typdefaultbin, NULL::text AS typdefault, NULL::text[] AS typacl
  FROM (SELECT *, CASE WHEN element > 0 THEN 'array_' WHEN oid < 1050 AND name <> 'json' THEN name ELSE name || '_' END
    AS stem FROM varve_catalog('types'));
CREATE VIEW pg_attribute AS SELECT relation AS attrelid, c.name AS attname, typid AS atttypid, length AS attlen,
  number AS attnum, modifier AS atttypmod, (element > 0)::int2 AS attndims, length BETWEEN 1 AND 8 AS attbyval,
  if(length > 0, 'p', 'x') AS attstorage, '' AS attcompression, not_null AS attnotnull,
  default_sql IS NOT NULL AS atthasdef,
  false AS atthasmissing, '' AS attidentity, '' AS attgenerated, false AS attisdropped, true AS attislocal,
  0::int2 AS attinhcount, -1::int2 AS attstattarget, 0::oid AS attcollation, NULL::text[] AS attacl,
  NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions
  FROM varve_catalog('columns') c JOIN varve_catalog('types') t ON t.oid = typid;
CREATE VIEW pg_roles AS SELECT name AS rolname, is_admin AS rolsuper, true AS rolinherit, is_admin AS rolcreaterole,
  false AS rolcreatedb, can_log_in AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit,
  '********' AS rolpassword,
  NULL::timestamptz AS rolvaliduntil, false AS rolbypassrls, NULL::text[] AS rolconfig, oid
  FROM varve_catalog('roles');
CREATE VIEW pg_user AS SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
  rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil,
  rolconfig AS useconfig FROM pg_catalog.pg_roles WHERE rolcanlogin;
CREATE VIEW pg_auth_members AS SELECT 0::oid AS oid, roleid, member, 10::oid AS grantor, false AS admin_option,
  true AS inherit_option, false AS set_option FROM varve_catalog('memberships');
CREATE VIEW pg_attrdef AS SELECT 0::oid AS oid, relation AS adrelid, number AS adnum, default_sql AS adbin
  FROM varve_catalog('columns') WHERE default_sql IS NOT NULL;
CREATE VIEW pg_description AS FROM varve_catalog('comments');
CREATE VIEW pg_database AS SELECT 5::oid AS oid, 'varve' AS datname, 10::oid AS datdba, 6 AS encoding,
  'c' AS datlocprovider, false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663::oid AS dattablespace,
  'C' AS datcollate, 'C' AS datctype, NULL::text AS daticulocale, NULL::text AS daticurules, NULL::text[] AS datacl;
CREATE VIEW pg_tablespace AS SELECT 1663::oid AS oid, 'pg_default' AS spcname, 10::oid AS spcowner,
  NULL::text[] AS spcacl, NULL::text[] AS spcoptions;
-- JDBC sizes its queries about keys by max_index_keys.
CREATE VIEW pg_settings AS FROM varve_catalog('settings') UNION ALL SELECT 'max_index_keys', '32';
CREATE VIEW pg_tables AS SELECT nspname AS schemaname, relname AS tablename, 'varve' AS tableowner,
  NULL::text AS "tablespace", false AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
  FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r';
CREATE VIEW pg_views AS SELECT nspname AS schemaname, relname AS viewname, 'varve' AS viewowner,
  pg_get_viewdef(c.oid) AS definition
  FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v';
CREATE VIEW pg_stat_activity AS SELECT 5::oid AS datid, 'varve' AS datname, pid, NULL::int4 AS leader_pid,
  r.oid AS usesysid, user_name AS usename, NULL::text AS application_name, NULL::text AS client_addr,
  NULL::text AS client_hostname, NULL::int4 AS client_port, NULL::timestamptz AS backend_start,
  NULL::timestamptz AS xact_start, started_at AS query_start, started_at AS state_change,
  if(state = 'queued', 'IPC', NULL) AS wait_event_type, if(state = 'queued', 'WarehouseQueue', NULL) AS wait_event,
  'active' AS state, NULL::int8 AS backend_xid, NULL::int8 AS backend_xmin, NULL::int8 AS query_id, sql AS query,
  'client backend' AS backend_type
  FROM varve_catalog('statements') s LEFT JOIN varve_catalog('roles') r ON r.name = user_name
  WHERE s.state IN ('running', 'queued');

CREATE VIEW information_schema.schemata AS SELECT 'varve' AS catalog_name, nspname AS schema_name,
  'varve' AS schema_owner, NULL::text AS default_character_set_catalog, NULL::text AS default_character_set_schema,
  NULL::text AS default_character_set_name, NULL::text AS sql_path FROM pg_catalog.pg_namespace;
CREATE VIEW information_schema.tables AS SELECT 'varve' AS table_catalog, nspname AS table_schema,
  relname AS table_name, if(relkind = 'r', 'BASE TABLE', 'VIEW') AS table_type,
  NULL::text AS self_referencing_column_name, NULL::text AS reference_generation,
  NULL::text AS user_defined_type_catalog, NULL::text AS user_defined_type_schema, NULL::text AS user_defined_type_name,
  if(relkind = 'r', 'YES', 'NO') AS is_insertable_into, 'NO' AS is_typed, NULL::text AS commit_action
  FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace;
CREATE VIEW information_schema.views AS SELECT 'varve' AS table_catalog, schemaname AS table_schema,
  viewname AS table_name, definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable,
  'NO' AS is_insertable_into FROM pg_catalog.pg_views;
CREATE VIEW information_schema.columns AS SELECT 'varve' AS table_catalog, nspname AS table_schema,
  relname AS table_name, attname AS column_name, attnum::int4 AS ordinal_position, adbin AS column_default,
  if(attnotnull, 'NO', 'YES') AS is_nullable, if(typelem > 0, 'ARRAY', format_type(atttypid, NULL)) AS data_type,
  CASE WHEN typcategory = 'S' THEN nullif(atttypmod, -1) - 4 END::int4 AS character_maximum_length,
  4 * character_maximum_length AS character_octet_length,
  CASE WHEN typname LIKE 'int_' THEN 8 * typlen WHEN typname = 'float4' THEN 24 WHEN typname = 'float8' THEN 53
    WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) >> 16 END AS numeric_precision,
  CASE WHEN typname = 'numeric' THEN 10 WHEN typcategory = 'N' THEN 2 END AS numeric_precision_radix,
  CASE WHEN typname LIKE 'int_' THEN 0 WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) & 65535 END
    AS numeric_scale,
  CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') THEN 6 END AS datetime_precision,
  NULL::text AS interval_type, NULL::text AS character_set_name, NULL::text AS collation_name,
  NULL::text AS domain_schema, NULL::text AS domain_name, 'varve' AS udt_catalog, 'pg_catalog' AS udt_schema,
  typname AS udt_name, 'NO' AS is_identity, NULL::text AS identity_generation, 'NEVER' AS is_generated,
  NULL::text AS generation_expression, if(relkind = 'r', 'YES', 'NO') AS is_updatable
  FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class c ON c.oid = attrelid
  JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace JOIN pg_catalog.pg_type t ON t.oid = atttypid
  LEFT JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum;
-- The built-in administrator owns everything. Other administrators need no grants.
CREATE VIEW information_schema.table_privileges AS SELECT 'varve' AS grantor, rolname AS grantee,
  'varve' AS table_catalog, nspname AS table_schema, relname AS table_name, privilege_type,
  if(has_table_privilege(r.oid, c.oid, privilege_type || ' WITH GRANT OPTION'), 'YES', 'NO') AS is_grantable,
  if(privilege_type = 'SELECT', 'YES', 'NO') AS with_hierarchy
  FROM pg_catalog.pg_roles r, pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace,
    (VALUES ('SELECT'), ('INSERT'), ('UPDATE'), ('DELETE'), ('TRUNCATE')) p(privilege_type)
  WHERE (NOT rolsuper OR r.oid = 10) AND nspname NOT IN ('pg_catalog', 'information_schema', 'sys')
    AND has_table_privilege(r.oid, c.oid, privilege_type);
CREATE VIEW information_schema.role_table_grants AS FROM information_schema.table_privileges;
)sql";

// Of the kinds of objects that Varve does not have. Each group is some columns and then their type.
constexpr auto kEmptyTables = std::to_array<std::pair<const char*, const char*>>({
    {"pg_am", "oid oid, amname amhandler amtype text"},
    {"pg_collation", "oid oid, collname text, collnamespace collowner oid, collprovider text, collencoding int4"},
    {"pg_constraint",
     "oid oid, conname text, connamespace oid, contype text, condeferrable condeferred convalidated bool, "
     "conrelid contypid conindid conparentid confrelid oid, confupdtype confdeltype confmatchtype text, "
     "conislocal bool, coninhcount int2, connoinherit bool, conkey confkey int2[], conbin text"},
    {"pg_depend", "classid objid oid, objsubid int4, refclassid refobjid oid, refobjsubid int4, deptype text"},
    {"pg_enum", "oid enumtypid oid, enumsortorder float4, enumlabel text"},
    {"pg_extension", "oid oid, extname text, extowner extnamespace oid, extrelocatable bool, extversion text"},
    {"pg_foreign_table", "ftrelid ftserver oid, ftoptions text[]"},
    {"pg_index",
     "indexrelid indrelid oid, indnatts indnkeyatts int2, indisunique indnullsnotdistinct indisprimary indisexclusion "
     "indimmediate indisclustered indisvalid indcheckxmin indisready indislive indisreplident bool, indkey int2[], "
     "indcollation indclass oid[], indoption int2[], indexprs indpred text"},
    {"pg_indexes", "schemaname tablename indexname tablespace indexdef text"},
    {"pg_inherits", "inhrelid inhparent oid, inhseqno int4, inhdetachpending bool"},
    {"pg_language", "oid oid, lanname text"},
    {"pg_matviews",
     "schemaname matviewname matviewowner tablespace text, hasindexes ispopulated bool, definition text"},
    {"pg_opclass", "oid opcmethod oid, opcname text, opcnamespace opcowner opcfamily opcintype oid, opcdefault bool"},
    {"pg_policy",
     "oid oid, polname text, polrelid oid, polcmd text, polpermissive bool, polroles oid[], polqual polwithcheck text"},
    {"pg_proc",
     "oid oid, proname text, pronamespace proowner prolang oid, prokind text, proretset bool, pronargs int2, "
     "prorettype oid, proargtypes proallargtypes oid[], proargmodes proargnames text[], prosrc text"},
    {"pg_publication", "oid oid, pubname text, pubowner oid, puballtables bool"},
    {"pg_publication_namespace", "oid pnpubid pnnspid oid"},
    {"pg_publication_rel", "oid prpubid prrelid oid, prqual text, prattrs int2[]"},
    {"pg_range", "rngtypid rngsubtype rngmultitypid oid"},
    {"pg_rewrite", "oid oid, rulename text, ev_class oid, ev_type ev_enabled text, is_instead bool"},
    {"pg_sequence", "seqrelid seqtypid oid, seqstart seqincrement seqmax seqmin seqcache int8, seqcycle bool"},
    {"pg_shdescription", "objoid classoid oid, description text"},
    {"pg_statistic_ext",
     "oid stxrelid oid, stxname text, stxnamespace stxowner oid, stxstattarget int4, stxkeys int2[], stxkind text[]"},
    {"pg_trigger", "oid tgrelid tgparentid oid, tgname text, tgfoid oid, tgenabled text, tgisinternal bool"},
});

std::string EmptyViews() {
  std::string script;
  for (const auto& [table, groups] : kEmptyTables) {
    std::vector<std::string> columns;
    for (const std::string_view group : absl::StrSplit(groups, ", ")) {
      const std::vector<std::string_view> words = absl::StrSplit(group, ' ');
      for (const std::string_view name : std::span(words).first(words.size() - 1)) {
        columns.push_back(fmt::format("NULL::{} AS {}", words.back(), name));
      }
    }
    script += fmt::format("CREATE VIEW {} AS SELECT {} WHERE false;", table, fmt::join(columns, ", "));
  }
  return script;
}

}  // namespace

const std::vector<duckdb::unique_ptr<duckdb::CreateInfo>>& Definitions() {
  static const auto definitions = [] {
    duckdb::Parser parser;
    parser.ParseQuery(kMacros + (kViews + EmptyViews()));
    std::vector<duckdb::unique_ptr<duckdb::CreateInfo>> parsed;
    for (const auto& statement : parser.statements) {
      auto& info = *parsed.emplace_back(std::move(statement->Cast<duckdb::CreateStatement>().info));
      if (info.schema.empty()) info.schema = kCatalogSchema;
      info.internal = info.temporary = true;
    }
    return parsed;
  }();
  return definitions;
}

bool IsCatalogTable(const std::string& name) {
  return std::ranges::any_of(Definitions(), [&](const auto& info) {
    return info->type == CatalogType::VIEW_ENTRY && info->schema == kCatalogSchema &&
           duckdb::StringUtil::CIEquals(info->template Cast<duckdb::CreateViewInfo>().view_name, name);
  });
}

}  // namespace varve::sql::pg
