-- What tools ask of the catalogs. Each query has the joins, functions and casts that its tool relies on, and must give
-- PostgreSQL's rows. One whose name ends in "(runs)" holds OIDs or sizes, and need only give as many rows.

-- Npgsql: types by their receive functions
SELECT t.oid::int8, t.typname, f.proname, CASE WHEN f.proname = 'array_recv' THEN t.typelem ELSE 0 END::int8
FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace JOIN pg_proc f ON f.oid = t.typreceive
LEFT JOIN pg_class c ON c.oid = t.typrelid LEFT JOIN pg_range r ON r.rngtypid = t.oid
WHERE t.typtype IN ('b', 'r', 'e', 'd')
  AND t.typname ~ '^_?(bool|bytea|int[248]|float[48]|(bp|var)?char|text|name|oid|date|time(stamp)?(tz)?|interval|numeric|uuid|jsonb?)$';

-- Npgsql: types with their elements
SELECT t.typname, f.proname, e.typname, g.proname, (SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid)
FROM pg_type t LEFT JOIN pg_proc f ON f.oid = t.typreceive LEFT JOIN pg_type e ON e.oid = t.typelem
LEFT JOIN pg_proc g ON g.oid = e.typreceive WHERE t.typname IN ('_int4', 'numeric');

-- Npgsql: enums
SELECT pg_type.oid, enumlabel FROM pg_enum JOIN pg_type ON pg_type.oid = enumtypid ORDER BY oid, enumsortorder;

-- Npgsql: composites
SELECT t.oid, a.attname FROM pg_type t JOIN pg_class c ON c.oid = t.typrelid JOIN pg_attribute a ON a.attrelid = t.typrelid
WHERE t.typtype = 'c' AND c.relkind = 'c' AND attnum > 0 AND NOT attisdropped ORDER BY t.oid, a.attnum;

-- drivers: functions by name
SELECT typname, typinput = 'pg_catalog.array_in'::regproc, typreceive, typsend::text, typreceive != 0, typoutput = 'record_out'::regproc
FROM pg_type WHERE typname IN ('_text', 'varchar', 'date');

-- Power BI: character set
SELECT character_set_name FROM INFORMATION_SCHEMA.character_sets;

-- Power BI: tables
SELECT TABLE_SCHEMA, TABLE_NAME, TABLE_TYPE FROM INFORMATION_SCHEMA.tables
WHERE TABLE_SCHEMA NOT IN ('information_schema', 'pg_catalog', 'sys');

-- Power BI: foreign keys
SELECT f.CONSTRAINT_SCHEMA || '_' || f.CONSTRAINT_NAME, f.TABLE_NAME, f.COLUMN_NAME, p.TABLE_NAME, p.COLUMN_NAME,
  f.POSITION_IN_UNIQUE_CONSTRAINT, r.UPDATE_RULE
FROM INFORMATION_SCHEMA.referential_constraints r
JOIN INFORMATION_SCHEMA.key_column_usage f ON f.CONSTRAINT_SCHEMA = r.CONSTRAINT_SCHEMA AND f.CONSTRAINT_NAME = r.CONSTRAINT_NAME
JOIN INFORMATION_SCHEMA.key_column_usage p ON p.CONSTRAINT_SCHEMA = r.UNIQUE_CONSTRAINT_SCHEMA
  AND p.CONSTRAINT_NAME = r.UNIQUE_CONSTRAINT_NAME AND p.ORDINAL_POSITION = f.ORDINAL_POSITION;

-- Power BI: unique keys
SELECT c.CONSTRAINT_NAME, c.TABLE_NAME, k.COLUMN_NAME, k.ORDINAL_POSITION, c.CONSTRAINT_TYPE
FROM INFORMATION_SCHEMA.table_constraints c JOIN INFORMATION_SCHEMA.key_column_usage k USING (CONSTRAINT_SCHEMA, CONSTRAINT_NAME)
WHERE c.TABLE_SCHEMA IN ('public', 'shop') AND c.CONSTRAINT_TYPE IN ('PRIMARY KEY', 'UNIQUE');

-- Cube: the columns that keys name
SELECT constraint_name, table_schema, table_name, column_name FROM information_schema.constraint_column_usage
WHERE constraint_schema IN ('public', 'shop') AND constraint_name NOT LIKE '%not_null';

-- Metabase: tables
SELECT n.nspname AS "schema", c.relname AS "name", CASE c.relkind WHEN 'r' THEN 'TABLE' WHEN 'v' THEN 'VIEW' END AS "type",
  d.description, s.n_live_tup IS NULL
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON c.relnamespace = n.oid
LEFT JOIN pg_catalog.pg_description d ON c.oid = d.objoid AND d.objsubid = 0 AND d.classoid = 'pg_class'::regclass
LEFT JOIN pg_stat_user_tables s ON n.nspname = s.schemaname AND c.relname = s.relname
WHERE n.nspname !~ '^pg_' AND n.nspname IN ('public', 'shop') AND c.relkind IN ('r', 'p', 'v', 'f', 'm')
ORDER BY "type", "schema", "name";

-- Metabase: fields
SELECT c.table_name, c.column_name, format('%s', c.udt_name), c.ordinal_position - 1, c.is_nullable, c.column_default,
  col_description(CAST(CAST(format('%I.%I', CAST(c.table_schema AS text), CAST(c.table_name AS text)) AS regclass) AS oid), c.ordinal_position)
FROM information_schema.columns c WHERE c.table_schema !~ '^information_schema|sys|pg_';

-- Metabase: foreign keys
SELECT t.relname, a.attname, u.relname, b.attname FROM pg_constraint c JOIN pg_class t ON c.conrelid = t.oid
JOIN pg_attribute a ON c.conrelid = a.attrelid JOIN pg_class u ON c.confrelid = u.oid JOIN pg_attribute b ON c.confrelid = b.attrelid
WHERE c.contype = 'f'::char AND a.attnum = ANY(c.conkey) AND b.attnum = ANY(c.confkey);

-- Metabase: first columns of indexes
SELECT relname, trim(BOTH '"' FROM pg_catalog.pg_get_indexdef(indexrelid, place, false))
FROM (SELECT t.relname, i.indexrelid, (information_schema._pg_expandarray(i.indkey)).n AS place
  FROM pg_catalog.pg_class t JOIN pg_catalog.pg_namespace n ON t.relnamespace = n.oid JOIN pg_catalog.pg_index i ON t.oid = i.indrelid
  WHERE pg_catalog.pg_get_expr(i.indpred, i.indrelid) IS NULL AND n.nspname IN ('public', 'shop')) x WHERE place = 1;

-- Grafana: tables on the search path
SELECT quote_ident(table_name) FROM information_schema.tables WHERE quote_ident(table_schema) IN (
  SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
  FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
                       array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
       string_to_array(current_setting('search_path'), ',') s);

-- Grafana: columns
SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
WHERE array_length(parse_ident('Shop."stores"'), 1) = 2 AND quote_ident(table_schema) = (parse_ident('Shop."stores"'))[1]
  AND quote_ident(table_name) = (parse_ident('Shop."stores"'))[2];

-- Grafana: extensions
SELECT extversion FROM pg_extension WHERE extname = 'timescaledb';

-- DBeaver: schemas
SELECT n.nspname, d.description FROM pg_catalog.pg_namespace n
LEFT JOIN pg_catalog.pg_description d ON d.objoid = n.oid AND d.objsubid = 0 AND d.classoid = 'pg_namespace'::regclass
WHERE nspname = 'shop';

-- DBeaver: tables
SELECT c.relname, c.relkind, c.relhasindex, pg_catalog.pg_get_expr(c.relpartbound, c.oid), pg_catalog.pg_get_partkeydef(c.oid)
FROM pg_catalog.pg_class c WHERE c.relnamespace = 2200;

-- DBeaver: constraints
SELECT c.conname, c.contype, c.conkey, c.confkey, t.relname, c.confupdtype, pg_get_constraintdef(c.oid),
  CASE WHEN c.contype = 'c' THEN "substring"(pg_get_constraintdef(c.oid), 7) END
FROM pg_catalog.pg_constraint c JOIN pg_catalog.pg_class t ON t.oid = c.conrelid
LEFT JOIN pg_catalog.pg_description d ON d.objoid = c.oid AND d.classoid = 'pg_constraint'::regclass
WHERE t.relname IN ('sales', 'stores') AND c.contype <> 'n';

-- DBeaver: indexes
SELECT c.relname, i.indkey, i.indoption::varchar, i.indkey[0], array_upper(i.indkey, 1), 2 = ANY(i.indkey), i.indisunique, i.indisprimary,
  pg_get_indexdef(i.indexrelid), pg_catalog.pg_relation_size(i.indexrelid) >= 0, pg_catalog.pg_stat_get_numscans(i.indexrelid) >= 0, m.amname
FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid JOIN pg_am m ON m.oid = c.relam
WHERE i.indrelid IN ('sales'::regclass, 'shop.stores'::regclass);

-- DBeaver: sizes (runs)
SELECT c.oid, CASE WHEN c.relkind = 'p' THEN (
    WITH RECURSIVE parts AS (SELECT c.oid AS relid UNION ALL SELECT inhrelid FROM pg_catalog.pg_inherits JOIN parts ON inhparent = relid)
    SELECT coalesce(sum(pg_catalog.pg_total_relation_size(relid)), 0) FROM parts)
  ELSE pg_catalog.pg_total_relation_size(c.oid) END
FROM pg_class c WHERE c.relnamespace = 2200;

-- DBeaver: types (runs)
SELECT t.oid, t.*, format_type(nullif(t.typbasetype, 0), t.typtypmod) FROM pg_catalog.pg_type t WHERE t.oid = 23;

-- DBeaver: functions
SELECT p.oid, p.*, pg_catalog.pg_get_expr(p.proargdefaults, 0) FROM pg_catalog.pg_proc p
LEFT JOIN pg_catalog.pg_description d ON d.objoid = p.oid AND d.classoid = 'pg_proc'::regclass WHERE p.pronamespace = 2200;

-- DBeaver: kinds of objects that are absent
SELECT (SELECT count(*) FROM pg_default_acl WHERE defaclnamespace = 2200), (SELECT count(fdwhandler) FROM pg_foreign_data_wrapper),
  (SELECT count(*) FROM pg_foreign_server), (SELECT count(evtname) FROM pg_event_trigger),
  (SELECT count(*) FROM (SELECT unnest(extconfig) FROM pg_extension) e),
  (SELECT count(*) FROM pg_rewrite WHERE ev_class = 'sales'::regclass AND rulename <> '_RETURN'::name);

-- dbt: indexes
SELECT i.relname, array_to_string(array_agg(a.attname ORDER BY a.attname), ',') FROM pg_index x JOIN pg_class i ON i.oid = x.indexrelid
JOIN pg_attribute a ON a.attrelid = x.indrelid AND a.attnum = ANY(x.indkey) WHERE x.indrelid = 'sales'::regclass GROUP BY 1;

-- ODBC: primary keys
SELECT t.attname, k.attnum FROM pg_index i, pg_attribute k, pg_attribute t
WHERE i.indrelid = 'sales'::regclass AND i.indisprimary = 't' AND k.attrelid = i.indexrelid AND t.attrelid = i.indrelid
  AND t.attnum = i.indkey[k.attnum - 1];

-- scripts: indexes and zones
SELECT indexname, indexdef, (SELECT count(*) FROM pg_timezone_names WHERE name = 'UTC') FROM pg_indexes WHERE schemaname = 'shop';

-- scripts: types of values
SELECT pg_typeof(1), pg_typeof('a'::text), pg_typeof(1.5), pg_typeof(1::float8)::text, pg_typeof(max(loaded)), pg_typeof(ARRAY[1]),
  pg_typeof(1) = 'int4'::regtype FROM sales;

-- scripts: settings
SELECT name, unit, pg_client_encoding(), has_database_privilege(current_database(), 'TEMP') FROM pg_settings WHERE name = 'TimeZone';
