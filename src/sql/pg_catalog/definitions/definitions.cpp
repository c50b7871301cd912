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
CREATE MACRO format_type(type, modifier) AS CASE
  WHEN modifier = -1 AND rtrim(varve_format_type(type, -1), '[]') = 'character'
  THEN replace(varve_format_type(type, -1), 'character', 'bpchar') ELSE varve_format_type(type, coalesce(modifier, -1)) END;
CREATE MACRO pg_get_viewdef(t) AS varve_view_query(t::regclass), (t, pretty) AS varve_view_query(t::regclass);
CREATE MACRO pg_get_constraintdef(k) AS varve_constraint_text(k), (k, pretty) AS varve_constraint_text(k);
CREATE MACRO pg_get_indexdef(i) AS varve_index_text(i::regclass, 0), (i, n, pretty) AS varve_index_text(i::regclass, n);
CREATE MACRO parse_ident(x) AS varve_split_name(x, true), (x, whole) AS varve_split_name(x, whole);
CREATE MACRO varve_vector(x) AS regexp_extract_all(x::text, '\d+')::int4[];
CREATE MACRO pg_relation_size(t) AS pg_table_size(t::regclass);
CREATE MACRO pg_total_relation_size(t) AS pg_table_size(t::regclass);
CREATE MACRO pg_database_size(d) AS (SELECT sum(pg_table_size(oid))::int8 FROM varve_catalog('relations'));
CREATE MACRO pg_size_pretty(n) AS CASE
  WHEN abs(n) < 10 * 2^10 THEN n || ' bytes' WHEN abs(n) < 10 * 2^20 THEN round(n / 2^10)::int8 || ' kB'
  WHEN abs(n) < 10 * 2^30 THEN round(n / 2^20)::int8 || ' MB' WHEN abs(n) < 10 * 2^40 THEN round(n / 2^30)::int8 || ' GB'
  WHEN abs(n) < 10 * 2^50 THEN round(n / 2^40)::int8 || ' TB' ELSE round(n / 2^50)::int8 || ' PB' END;
CREATE MACRO has_table_privilege(t, p) AS varve_table_privilege(current_user, t::regclass, p),
  (u, t, p) AS varve_table_privilege(u::regrole, t::regclass, p);
CREATE MACRO has_column_privilege(t, c, p) AS varve_column_privilege(current_user, t::regclass, p, c::text),
  (u, t, c, p) AS varve_column_privilege(u::regrole, t::regclass, p, c::text);
CREATE MACRO has_any_column_privilege(t, p) AS has_column_privilege(t, '', p),
  (u, t, p) AS has_column_privilege(u, t, '', p);
CREATE MACRO has_schema_privilege(s, p) AS varve_schema_privilege(current_user, s::regnamespace, p),
  (u, s, p) AS varve_schema_privilege(u::regrole, s::regnamespace, p);
CREATE MACRO has_database_privilege(d, p) AS varve_database_privilege(current_user, p),
  (u, d, p) AS varve_database_privilege(u::regrole, p);
-- A user cannot tell another's role from none. A policy can, and under NOT a false would open rows.
CREATE MACRO varve_has_role(u, r) AS varve_is_member(u::regrole, coalesce(
  try_cast(r AS regrole), CASE WHEN varve_is_in_policy() THEN r::text::regrole ELSE 0::regrole END));
CREATE MACRO pg_has_role(r, p) AS varve_has_role(current_user, r),
  (u, r, p) AS varve_has_role(u, r);
CREATE MACRO pg_type_is_visible(type) AS CASE WHEN format_type(type, NULL) <> '???' THEN true END;
CREATE MACRO pg_typeof(x) AS lower(typeof(x));
CREATE MACRO pg_encoding_to_char(code) AS CASE WHEN code = 6 THEN 'UTF8'
  WHEN code BETWEEN 0 AND 41 THEN error('pg_encoding_to_char knows only UTF8') WHEN code IS NOT NULL THEN '' END;
CREATE MACRO pg_client_encoding() AS current_setting('client_encoding');
CREATE MACRO getdatabaseencoding() AS 'UTF8';
-- A statement does not know its connection's addresses. PostgreSQL gives NULL too where there are none.
CREATE MACRO inet_server_addr() AS NULL::text;
-- Each foreign key comes with a key of the columns that it refers to, if they have one.
CREATE MACRO varve_constraints() AS TABLE
  SELECT DISTINCT ON (k.oid) k.*, u.oid AS unique_oid, u.schema_name AS unique_schema, u.name AS unique_name,
    u.places AS unique_places
  FROM varve_catalog('keys') k LEFT JOIN varve_catalog('keys') u ON u.relation = k.referenced
    AND u.kind IN ('PRIMARY', 'UNIQUE') AND list_sort(u.places) = list_sort(k.referenced_places)
  WHERE k.kind NOT LIKE '%INDEX' ORDER BY k.oid, u.kind, u.name;
CREATE MACRO pg_get_keywords() AS TABLE SELECT keyword_name AS word, upper(keyword_category[1]) AS catcode
  FROM duckdb_keywords();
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
-- Their rows have become one column by now. See catalog_spellings.cpp.
CREATE MACRO _pg_truetypid(type) AS type;
CREATE MACRO _pg_truetypmod(modifier) AS modifier;
-- The OIDs are those of int8 (20), int2 (21), int4 (23), float4 (700), float8 (701), bpchar (1042), varchar (1043),
-- date (1082), numeric (1700), and of the other times and interval.
CREATE MACRO _pg_char_max_length(type, modifier) AS
  CASE WHEN type IN (1042, 1043) THEN nullif(modifier, -1) - 4 END::int4;
CREATE MACRO _pg_numeric_precision(type, modifier) AS CASE type WHEN 20 THEN 64 WHEN 21 THEN 16 WHEN 23 THEN 32
  WHEN 700 THEN 24 WHEN 701 THEN 53 WHEN 1700 THEN (nullif(modifier, -1) - 4) >> 16 END::int4;
CREATE MACRO _pg_numeric_scale(type, modifier) AS
  CASE WHEN type IN (20, 21, 23) THEN 0 WHEN type = 1700 THEN (nullif(modifier, -1) - 4) & 65535 END::int4;
CREATE MACRO _pg_datetime_precision(type, modifier) AS CASE WHEN type = 1082 THEN 0
  WHEN type IN (1083, 1114, 1184, 1186, 1266) THEN coalesce(nullif(modifier, -1), 6) END::int4;
CREATE MACRO "~*"(x, pattern) AS regexp_matches(x, pattern, 'is');
CREATE MACRO "!~*"(x, pattern) AS NOT regexp_matches(x, pattern, 'is');
CREATE MACRO pg_matches(x, pattern) AS regexp_matches(x, pattern, 's');
CREATE MACRO btrim(x) AS trim(x), (x, characters) AS trim(x, characters);

-- Varve has no such objects or features, so these are the answers for every argument.
CREATE MACRO shobj_description(a, b) AS NULL::text;
CREATE MACRO pg_get_partkeydef(a) AS NULL::text;
CREATE MACRO pg_get_triggerdef(a) AS NULL::text, (a, b) AS NULL::text;
CREATE MACRO pg_get_functiondef(a) AS NULL::text;
CREATE MACRO pg_get_function_identity_arguments(a) AS NULL::text;
CREATE MACRO pg_indexes_size(a) AS 0::int8;
CREATE MACRO pg_stat_get_numscans(a) AS 0::int8;
CREATE MACRO pg_get_ruledef(a) AS NULL::text, (a, b) AS NULL::text;
CREATE MACRO pg_get_serial_sequence(a, b) AS NULL::text;
CREATE MACRO pg_get_statisticsobjdef_columns(a) AS NULL::text;
CREATE MACRO pg_get_function_arguments(a) AS NULL::text;
CREATE MACRO pg_get_function_result(a) AS NULL::text;
CREATE MACRO pg_tablespace_location(a) AS NULL::text;
CREATE MACRO pg_collation_is_visible(a) AS NULL::bool;
CREATE MACRO pg_function_is_visible(a) AS NULL::bool;
CREATE MACRO pg_partition_ancestors(a) AS unnest([]::oid[]);
CREATE MACRO pg_partition_ancestors(a) AS TABLE SELECT NULL::oid AS relid, NULL::int8 AS "ordinality" WHERE false;
CREATE MACRO pg_relation_is_publishable(a) AS false;
CREATE MACRO pg_is_in_recovery() AS false;
CREATE MACRO pg_is_other_temp_schema(a) AS false;
CREATE MACRO pg_advisory_unlock_all() AS NULL::text;
)sql";

constexpr const char* kViews = R"sql(
CREATE VIEW pg_namespace AS SELECT oid, name AS nspname, 10::oid AS nspowner, NULL::text[] AS nspacl
  FROM varve_catalog('schemas');
CREATE VIEW pg_class AS SELECT oid, name AS relname, namespace AS relnamespace, 0::oid AS reltype, 0::oid AS reloftype,
  10::oid AS relowner, if(kind = 'i', 403, 0)::oid AS relam,
  0::oid AS relfilenode, 0::oid AS reltablespace, 0 AS relpages,
  varve_row_count(oid)::float4 AS reltuples, 0 AS relallvisible, 0::oid AS reltoastrelid, has_index AS relhasindex,
  false AS relisshared, if(namespace = pg_my_temp_schema(), 't', 'p') AS relpersistence,
  kind AS relkind, width AS relnatts, 0::int2 AS relchecks,
  false AS relhasrules,
  -- psql looks for foreign keys only in tables with triggers.
  oid IN (SELECT unnest([relation, referenced]) FROM varve_catalog('keys') WHERE referenced > 0) AS relhastriggers,
  false AS relhassubclass, has_rules AS relrowsecurity,
  false AS relforcerowsecurity, true AS relispopulated, if(kind = 'r', 'd', 'n') AS relreplident,
  false AS relispartition, 0::oid AS relrewrite, NULL::text[] AS relacl, NULL::text[] AS reloptions,
  NULL::text AS relpartbound
  FROM varve_catalog('relations');
CREATE VIEW pg_type AS SELECT oid, name AS typname, 11::oid AS typnamespace, 10::oid AS typowner, length AS typlen,
  length BETWEEN 1 AND 8 AS typbyval, typtype, category AS typcategory,
  name IN ('bool', 'text', 'oid', 'float8', 'timestamptz', 'interval') AS typispreferred, true AS typisdefined,
  ',' AS typdelim, 0::oid AS typrelid, element AS typelem, array_type AS typarray, (stem || 'in')::regproc AS typinput,
  (stem || 'out')::regproc AS typoutput, (stem || 'recv')::regproc AS typreceive, (stem || 'send')::regproc AS typsend,
  0::regproc AS typmodin, 0::regproc AS typmodout, 0::regproc AS typanalyze,
  CASE length WHEN 1 THEN 'c' WHEN 2 THEN 's' WHEN 8 THEN 'd' ELSE 'i' END AS typalign,
  if(length > 0, 'p', 'x') AS typstorage, false AS typnotnull, base AS typbasetype, -1 AS typtypmod, 0 AS typndims,
  0::oid AS typcollation, NULL::text AS typdefaultbin, NULL::text AS typdefault, NULL::text[] AS typacl
  FROM varve_catalog('types');
CREATE VIEW pg_proc AS SELECT oid, name AS proname, 11::oid AS pronamespace, 10::oid AS proowner, 12::oid AS prolang,
  'f' AS prokind, false AS prosecdef, true AS proisstrict, false AS proretset, 's' AS provolatile,
  NULL::int2 AS pronargs, NULL::oid AS prorettype, NULL::oid[] AS proargtypes, NULL::oid[] AS proallargtypes,
  NULL::text[] AS proargmodes, NULL::text[] AS proargnames, NULL::text AS proargdefaults, name AS prosrc,
  NULL::text[] AS proconfig, NULL::text[] AS proacl FROM varve_catalog('functions');
CREATE VIEW pg_am AS SELECT 403::oid AS oid, 'btree' AS amname, 'bthandler' AS amhandler, 'i' AS amtype;
CREATE VIEW pg_constraint AS SELECT oid, name AS conname, namespace AS connamespace, lower(kind[1]) AS contype,
  false AS condeferrable, false AS condeferred, false AS convalidated, relation AS conrelid, 0::oid AS contypid,
  if(referenced = 0, oid, coalesce(unique_oid, 0))::oid AS conindid, 0::oid AS conparentid, referenced AS confrelid,
  if(referenced = 0, ' ', 'a') AS confupdtype, confupdtype AS confdeltype, if(referenced = 0, ' ', 's') AS confmatchtype,
  true AS conislocal, 0::int2 AS coninhcount, true AS connoinherit, places AS conkey, referenced_places AS confkey,
  NULL::text AS conbin FROM varve_constraints();
CREATE VIEW pg_index AS SELECT oid AS indexrelid, relation AS indrelid, len(places)::int2 AS indnatts,
  indnatts AS indnkeyatts, kind <> 'INDEX' AS indisunique, false AS indnullsnotdistinct, kind = 'PRIMARY' AS indisprimary,
  false AS indisexclusion, true AS indimmediate, false AS indisclustered, true AS indisvalid, false AS indcheckxmin,
  true AS indisready, true AS indislive, false AS indisreplident, array_to_string(places, ' ')::int2vector AS indkey,
  rtrim(repeat('0 ', indnatts)) AS indcollation, indcollation AS indclass, indcollation::int2vector AS indoption,
  NULL::text AS indexprs, NULL::text AS indpred FROM varve_catalog('keys') WHERE referenced = 0;
CREATE VIEW pg_indexes AS SELECT schema_name AS schemaname, table_name AS tablename, name AS indexname,
  NULL::text AS "tablespace", pg_get_indexdef(oid) AS indexdef FROM varve_catalog('keys') WHERE referenced = 0;
CREATE VIEW pg_stat_user_tables AS SELECT c.oid AS relid, nspname AS schemaname, relname, NULL::int8 AS seq_scan,
  NULL::int8 AS seq_tup_read, NULL::int8 AS idx_scan, NULL::int8 AS idx_tup_fetch, NULL::int8 AS n_tup_ins,
  NULL::int8 AS n_tup_upd, NULL::int8 AS n_tup_del, varve_row_count(c.oid) AS n_live_tup, 0::int8 AS n_dead_tup,
  0::int8 AS n_mod_since_analyze, NULL::timestamptz AS last_vacuum, NULL::timestamptz AS last_autovacuum,
  NULL::timestamptz AS last_analyze, NULL::timestamptz AS last_autoanalyze
  FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r';
CREATE VIEW pg_stat_all_tables AS FROM pg_catalog.pg_stat_user_tables;
CREATE VIEW pg_statio_all_tables AS SELECT relid, schemaname, relname, NULL::int8 AS heap_blks_read,
  NULL::int8 AS heap_blks_hit, NULL::int8 AS idx_blks_read, NULL::int8 AS idx_blks_hit, NULL::int8 AS toast_blks_read,
  NULL::int8 AS toast_blks_hit, NULL::int8 AS tidx_blks_read, NULL::int8 AS tidx_blks_hit
  FROM pg_catalog.pg_stat_user_tables;
CREATE VIEW pg_timezone_names AS FROM pg_timezone_names();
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
CREATE VIEW pg_rewrite AS SELECT reader AS oid, '_RETURN' AS rulename, reader AS ev_class, '1' AS ev_type,
  'O' AS ev_enabled, true AS is_instead FROM varve_catalog('dependencies') WHERE reader = source;
CREATE VIEW pg_depend AS SELECT 2618::oid AS classid, reader AS objid, 0 AS objsubid, 1259::oid AS refclassid,
  source AS refobjid, 0 AS refobjsubid, if(reader = source, 'i', 'n') AS deptype FROM varve_catalog('dependencies');
CREATE VIEW pg_description AS FROM varve_catalog('comments');
CREATE VIEW pg_database AS SELECT 5::oid AS oid, 'varve' AS datname, 10::oid AS datdba, 6 AS encoding,
  'c' AS datlocprovider, false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663::oid AS dattablespace,
  'C' AS datcollate, 'C' AS datctype, NULL::text AS daticulocale, NULL::text AS daticurules, NULL::text[] AS datacl;
CREATE VIEW pg_tablespace AS SELECT 1663::oid AS oid, 'pg_default' AS spcname, 10::oid AS spcowner,
  NULL::text[] AS spcacl, NULL::text[] AS spcoptions;
-- JDBC sizes its queries about keys by max_index_keys.
CREATE VIEW pg_settings AS SELECT *, NULL::text AS unit, NULL::text AS category, NULL::text AS short_desc,
  NULL::text AS extra_desc, NULL::text AS context, NULL::text AS vartype, NULL::text AS source
  FROM (FROM varve_catalog('settings') UNION ALL SELECT 'max_index_keys', '32');
CREATE VIEW pg_tables AS SELECT nspname AS schemaname, relname AS tablename, 'varve' AS tableowner,
  NULL::text AS "tablespace", relhasindex AS hasindexes, false AS hasrules, false AS hastriggers,
  relrowsecurity AS rowsecurity
  FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r';
CREATE VIEW pg_policy AS SELECT 0::oid AS oid, name AS polname, relation AS polrelid,
  CASE command WHEN 'ALL' THEN '*' WHEN 'SELECT' THEN 'r' WHEN 'INSERT' THEN 'a' WHEN 'UPDATE' THEN 'w' ELSE 'd' END
  AS polcmd, permissive AS polpermissive, roles AS polroles, old_rows AS polqual, new_rows AS polwithcheck
  FROM varve_catalog('policies');
CREATE VIEW pg_policies AS SELECT s.name AS schemaname, t.name AS tablename, p.name AS policyname,
  if(p.permissive, 'PERMISSIVE', 'RESTRICTIVE') AS permissive,
  (SELECT list(r.name ORDER BY r.name) FROM (SELECT oid, name FROM varve_catalog('roles') UNION ALL SELECT 0, 'public') r
    WHERE list_contains(p.roles, r.oid)) AS roles, command AS cmd, old_rows AS qual, new_rows AS with_check
  FROM varve_catalog('policies') p JOIN varve_catalog('relations') t ON t.oid = relation
  JOIN varve_catalog('schemas') s ON s.oid = namespace;
CREATE VIEW pg_views AS SELECT nspname AS schemaname, relname AS viewname, 'varve' AS viewowner,
  pg_get_viewdef(c.oid) AS definition
  FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v';
CREATE VIEW pg_matviews AS SELECT nspname AS schemaname, relname AS matviewname, 'varve' AS matviewowner,
  NULL::text AS tablespace, false AS hasindexes, true AS ispopulated, pg_get_viewdef(c.oid) AS definition
  FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind = 'm';
CREATE VIEW pg_stat_activity AS SELECT 5::oid AS datid, 'varve' AS datname, pid, NULL::int4 AS leader_pid,
  r.oid AS usesysid, user_name AS usename, application AS application_name, NULL::text AS client_addr,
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
CREATE VIEW information_schema.character_sets AS SELECT NULL::text AS character_set_catalog,
  NULL::text AS character_set_schema, 'UTF8' AS character_set_name, 'UCS' AS character_repertoire, 'UTF8' AS form_of_use;
CREATE VIEW information_schema.sql_implementation_info AS SELECT id AS implementation_info_id,
  name AS implementation_info_name, NULL::int4 AS integer_value, value AS character_value, NULL::text AS comments
  FROM (SELECT setting::int4 AS number FROM varve_catalog('settings') WHERE name = 'server_version_num'),
  LATERAL (VALUES ('17', 'DBMS NAME', 'PostgreSQL'),
    ('18', 'DBMS VERSION', printf('%02d.%02d.0000', number // 10000, number % 10000)),
    ('10003', 'CATALOG NAME', 'Y'), ('10004', 'COLLATING SEQUENCE', 'C')) t(id, name, value);
-- A limit of 0 means none. Names may be longer here than the 63 bytes that drivers are told.
CREATE VIEW information_schema.sql_sizing AS SELECT id AS sizing_id, 'MAXIMUM ' || name AS sizing_name,
  value AS supported_value, NULL::text AS comments FROM (VALUES (30, 'COLUMN NAME LENGTH', 63),
    (31, 'CURSOR NAME LENGTH', 63), (32, 'SCHEMA NAME LENGTH', 63), (34, 'CATALOG NAME LENGTH', 63),
    (35, 'TABLE NAME LENGTH', 63), (97, 'COLUMNS IN GROUP BY', 0), (99, 'COLUMNS IN ORDER BY', 0),
    (100, 'COLUMNS IN SELECT', 1664), (101, 'COLUMNS IN TABLE', 1600), (106, 'TABLES IN SELECT', 0),
    (107, 'USER NAME LENGTH', 63), (10005, 'IDENTIFIER LENGTH', 63)) t(id, name, value);
CREATE VIEW information_schema.tables AS SELECT 'varve' AS table_catalog, nspname AS table_schema,
  relname AS table_name, if(relkind = 'v', 'VIEW', if(relpersistence = 't', 'LOCAL TEMPORARY', 'BASE TABLE'))
    AS table_type,
  NULL::text AS self_referencing_column_name, NULL::text AS reference_generation,
  NULL::text AS user_defined_type_catalog, NULL::text AS user_defined_type_schema, NULL::text AS user_defined_type_name,
  if(relkind = 'r', 'YES', 'NO') AS is_insertable_into, 'NO' AS is_typed, NULL::text AS commit_action
  FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind NOT IN ('i', 'm');
CREATE VIEW information_schema.views AS SELECT 'varve' AS table_catalog, schemaname AS table_schema,
  viewname AS table_name, definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable,
  'NO' AS is_insertable_into FROM pg_catalog.pg_views;
CREATE VIEW information_schema.columns AS SELECT 'varve' AS table_catalog, nspname AS table_schema,
  relname AS table_name, attname AS column_name, attnum::int4 AS ordinal_position, adbin AS column_default,
  if(attnotnull, 'NO', 'YES') AS is_nullable, if(typelem > 0, 'ARRAY', format_type(atttypid, NULL)) AS data_type,
  _pg_char_max_length(atttypid, atttypmod) AS character_maximum_length,
  CASE WHEN typcategory = 'S' THEN coalesce(4 * character_maximum_length, 1 << 30) END AS character_octet_length,
  _pg_numeric_precision(atttypid, atttypmod) AS numeric_precision,
  CASE WHEN typname = 'numeric' THEN 10 WHEN typcategory = 'N' THEN 2 END AS numeric_precision_radix,
  _pg_numeric_scale(atttypid, atttypmod) AS numeric_scale,
  _pg_datetime_precision(atttypid, atttypmod) AS datetime_precision,
  NULL::text AS interval_type, NULL::text AS character_set_name, NULL::text AS collation_name,
  NULL::text AS domain_schema, NULL::text AS domain_name, 'varve' AS udt_catalog, 'pg_catalog' AS udt_schema,
  typname AS udt_name, 'NO' AS is_identity, NULL::text AS identity_generation, 'NEVER' AS is_generated,
  NULL::text AS generation_expression, if(relkind = 'r', 'YES', 'NO') AS is_updatable,
  NULL::int4 AS interval_precision, NULL::text AS character_set_catalog, NULL::text AS character_set_schema,
  NULL::text AS collation_catalog, NULL::text AS collation_schema, NULL::text AS domain_catalog,
  attnum::text AS dtd_identifier, NULL::text AS identity_start, NULL::text AS identity_increment,
  NULL::text AS identity_maximum, NULL::text AS identity_minimum, 'NO' AS identity_cycle
  FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class c ON c.oid = attrelid
  JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace JOIN pg_catalog.pg_type t ON t.oid = atttypid
  LEFT JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum WHERE relkind NOT IN ('i', 'm');
-- The built-in administrator owns everything. Other administrators need no grants.
CREATE VIEW information_schema.table_privileges AS SELECT grantor, grantee, 'varve' AS table_catalog,
  nspname AS table_schema, relname AS table_name, privilege_type, if(bool_or(may_grant), 'YES', 'NO') AS is_grantable,
  if(privilege_type = 'SELECT', 'YES', 'NO') AS with_hierarchy
  FROM (SELECT *, unnest(privileges) AS privilege_type FROM (FROM varve_catalog('grants') UNION ALL
    SELECT oid, 'varve', 'varve', ['SELECT', 'INSERT', 'UPDATE', 'DELETE', 'TRUNCATE'], true
    FROM varve_catalog('relations') WHERE kind <> 'i'))
  JOIN pg_catalog.pg_class c ON c.oid = relation JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
  WHERE nspname NOT IN ('pg_catalog', 'information_schema', 'sys')
  GROUP BY grantor, grantee, nspname, relname, privilege_type;
CREATE VIEW information_schema.role_table_grants AS FROM information_schema.table_privileges;
CREATE VIEW information_schema.table_constraints AS SELECT 'varve' AS constraint_catalog,
  schema_name AS constraint_schema, name AS constraint_name, 'varve' AS table_catalog, schema_name AS table_schema,
  table_name, if(kind = 'UNIQUE', kind, kind || ' KEY') AS constraint_type, 'NO' AS is_deferrable,
  'NO' AS initially_deferred, 'NO' AS enforced, if(kind = 'UNIQUE', 'YES', NULL) AS nulls_distinct
  FROM varve_catalog('keys') WHERE kind NOT LIKE '%INDEX';
CREATE VIEW information_schema.key_column_usage AS SELECT 'varve' AS constraint_catalog,
  schema_name AS constraint_schema, k.name AS constraint_name, 'varve' AS table_catalog, schema_name AS table_schema,
  table_name, c.name AS column_name, list_position(places, number) AS ordinal_position,
  list_position(unique_places, referenced_places[ordinal_position]) AS position_in_unique_constraint
  FROM varve_constraints() k JOIN varve_catalog('columns') c USING (relation) WHERE list_contains(places, number);
CREATE VIEW information_schema.referential_constraints AS SELECT 'varve' AS constraint_catalog,
  schema_name AS constraint_schema, name AS constraint_name, 'varve' AS unique_constraint_catalog,
  unique_schema AS unique_constraint_schema, unique_name AS unique_constraint_name, 'NONE' AS match_option,
  'NO ACTION' AS update_rule, 'NO ACTION' AS delete_rule FROM varve_constraints() WHERE referenced > 0;
CREATE VIEW information_schema.constraint_column_usage AS SELECT 'varve' AS table_catalog, s.name AS table_schema,
  r.name AS table_name, c.name AS column_name, 'varve' AS constraint_catalog, schema_name AS constraint_schema,
  k.name AS constraint_name
  FROM varve_constraints() k JOIN varve_catalog('columns') c ON c.relation = if(referenced > 0, referenced, k.relation)
  JOIN varve_catalog('relations') r ON r.oid = c.relation JOIN varve_catalog('schemas') s ON s.oid = r.namespace
  WHERE list_contains(coalesce(referenced_places, places), number);
)sql";

// Of the kinds of objects that Varve does not have. Each group is some columns and then their type.
constexpr auto kEmptyTables = std::to_array<std::pair<const char*, const char*>>({
    {"information_schema.check_constraints", "constraint_catalog constraint_schema constraint_name check_clause text"},
    {"information_schema.domains", "domain_catalog domain_schema domain_name data_type text"},
    {"information_schema.foreign_tables", "foreign_table_catalog foreign_table_schema foreign_table_name text"},
    {"information_schema.parameters",
     "specific_catalog specific_schema specific_name text, ordinal_position int4, parameter_mode parameter_name "
     "data_type udt_name text"},
    {"information_schema.routines",
     "specific_catalog specific_schema specific_name routine_catalog routine_schema routine_name routine_type "
     "data_type routine_definition text"},
    {"information_schema.sequences", "sequence_catalog sequence_schema sequence_name data_type text"},
    {"information_schema.triggers",
     "trigger_catalog trigger_schema trigger_name event_manipulation event_object_schema event_object_table "
     "action_statement action_timing text"},
    {"pg_available_extensions", "name default_version installed_version comment text"},
    {"pg_collation", "oid oid, collname text, collnamespace collowner oid, collprovider text, collencoding int4"},
    {"pg_conversion", "oid oid, conname text, conforencoding contoencoding int4"},
    {"pg_cursors", "name statement text, is_holdable is_binary is_scrollable bool, creation_time timestamptz"},
    {"pg_default_acl", "oid defaclrole defaclnamespace oid, defaclobjtype text, defaclacl text[]"},
    {"pg_enum", "oid enumtypid oid, enumsortorder float4, enumlabel text"},
    {"pg_event_trigger", "oid oid, evtname evtevent text, evtowner evtfoid oid, evtenabled text"},
    {"pg_extension",
     "oid oid, extname text, extowner extnamespace oid, extrelocatable bool, extversion text, extconfig oid[], "
     "extcondition text[]"},
    {"pg_foreign_data_wrapper", "oid oid, fdwname text, fdwowner fdwhandler fdwvalidator oid"},
    {"pg_foreign_server", "oid oid, srvname text, srvowner srvfdw oid, srvoptions text[]"},
    {"pg_foreign_table", "ftrelid ftserver oid, ftoptions text[]"},
    {"pg_inherits", "inhrelid inhparent oid, inhseqno int4, inhdetachpending bool"},
    {"pg_language", "oid oid, lanname text"},
    {"pg_opclass", "oid opcmethod oid, opcname text, opcnamespace opcowner opcfamily opcintype oid, opcdefault bool"},
    {"pg_partitioned_table", "partrelid oid, partstrat text, partnatts int2, partattrs int2[]"},
    {"pg_publication", "oid oid, pubname text, pubowner oid, puballtables bool"},
    {"pg_publication_namespace", "oid pnpubid pnnspid oid"},
    {"pg_publication_rel", "oid prpubid prrelid oid, prqual text, prattrs int2[]"},
    {"pg_range", "rngtypid rngsubtype rngmultitypid oid"},
    {"pg_sequence", "seqrelid seqtypid oid, seqstart seqincrement seqmax seqmin seqcache int8, seqcycle bool"},
    {"pg_sequences",
     "schemaname sequencename sequenceowner data_type text, start_value min_value max_value increment_by last_value "
     "int8"},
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
