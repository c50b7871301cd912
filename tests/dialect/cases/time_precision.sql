SET TimeZone = 'UTC';
SELECT current_timestamp(0) = now()::timestamptz(0) AS a, CURRENT_TIMESTAMP(3) = now()::timestamptz(3) AS b, current_timestamp(6) = now() AS c;
SELECT localtimestamp(2) = localtimestamp::timestamp(2) AS a, localtime(0) = localtime::time(0) AS b;
SELECT current_timestamp(0), localtimestamp(3), localtime(1) WHERE false;
SELECT pg_typeof(current_timestamp(0)), pg_typeof(localtimestamp(3)), pg_typeof(localtime(1));
CREATE TABLE stamped (seen timestamptz);
INSERT INTO stamped VALUES (current_timestamp(0));
SELECT seen = date_trunc('second', seen) AS whole FROM stamped WHERE seen > current_timestamp(0) - interval '1 day';

CREATE TABLE made AS SELECT now()::timestamptz(0) AS z, now()::time(0) AS t, now()::timestamp(2) AS s WHERE false;
INSERT INTO made VALUES ('2024-01-31 23:59:59.666', '10:00:00.666', '2024-01-31 10:00:00.666');
SELECT * FROM made;

-- Each way of writing rounds to a column's precision.
CREATE TABLE declared (k int, z timestamptz(3), t time(0), s timestamp(2) DEFAULT '2024-01-31 10:00:00.555',
  w timestamp(1) with time zone DEFAULT now(), u time(2) without time zone DEFAULT '10:00:00.125');
INSERT INTO declared (k, z, t) VALUES (1, '2024-01-31 23:59:59.9996', '23:59:59.5'), (2, '1999-01-31 10:00:00.0005', NULL), (3, 'infinity', '10:00:00.4');
SELECT k, z, t, s, u, w = w::timestamptz(1) AS is_rounded FROM declared;
UPDATE declared SET s = s + interval '0.016 s', w = '2024-01-31 10:00:00.26', u = DEFAULT WHERE k < 3;
MERGE INTO declared USING (VALUES (3), (4)) v(n) ON k = n WHEN MATCHED THEN UPDATE SET w = '2024-01-31 10:00:00.77'
  WHEN NOT MATCHED THEN INSERT (k, t, w) VALUES (n, '10:00:00.77', NULL);
INSERT INTO declared (k, z, w) SELECT k + 4, z + interval '0.0007 s', NULL FROM declared;
ALTER TABLE declared ADD added timestamp(1) DEFAULT '2024-01-31 10:00:00.26', ADD clock timestamptz(0) DEFAULT now();
SELECT bool_and(clock = clock::timestamptz(0)) AS is_rounded FROM declared;
ALTER TABLE declared DROP clock, ALTER added TYPE timestamp(4), ALTER t TYPE time;
INSERT INTO declared (k, t, w) VALUES (9, '10:00:00.123456', NULL);
SELECT * FROM declared;
-- refused 0A000
ALTER TABLE stamped ALTER seen TYPE timestamptz(0);

-- A query's column has a precision only if all its values come from tables or casts that have it.
CREATE TABLE copied (LIKE declared);
CREATE VIEW recast AS SELECT z, z::timestamptz AS lifted FROM declared;
CREATE TABLE derived AS SELECT z, z::timestamptz a, z::timestamptz(6) b, z::timestamptz(1) c, coalesce(z, z) d, coalesce(z, w) e,
  CASE WHEN k = 1 THEN s ELSE s END f, CASE WHEN k = 1 THEN s END g, z + interval '1 s' h, greatest(u, u) i, s::timestamp j,
  current_timestamp(2) l, localtime(0) m, lag(z) OVER () n, z::timestamp o,
  (SELECT z FROM declared WHERE k = 1) p, NULL::timestamptz(0) q FROM declared;
CREATE TABLE grouped AS WITH q AS (SELECT * FROM recast) SELECT z, lifted, max(z) FROM q GROUP BY 1, 2 ORDER BY 1;
CREATE TABLE united AS SELECT z a, z b, z c FROM declared UNION ALL SELECT z, w, NULL FROM declared;
SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
  WHERE relnamespace = 'time_precision'::regnamespace AND relname <> 'stamped' AND relkind = 'r' AND attnum > 0 AND NOT attisdropped
    AND (relname, attname) <> ('derived', 'b');
SELECT column_name, datetime_precision FROM information_schema.columns WHERE table_schema = 'time_precision' AND table_name = 'derived';

-- An idle cast changes nothing else in a new table's query.
CREATE TABLE plain AS SELECT 1 id, date '2024-01-01' d, timestamp '2024-01-01 10:00' s;
CREATE TABLE sorted AS SELECT array_agg(DISTINCT d::date ORDER BY d) FROM plain;
CREATE TABLE sorted_by_key AS SELECT s::time(0), array_agg(DISTINCT s::timestamp ORDER BY s) FROM plain GROUP BY 1;
CREATE TABLE totals AS SELECT d::date, id, count(*) FROM plain GROUP BY GROUPING SETS ((1, 2), (d));
CREATE TABLE stamped_totals AS SELECT s::timestamp, id, current_timestamp(0) z FROM plain GROUP BY s, ROLLUP (1, 2);
SELECT * FROM totals;
SELECT s, id FROM stamped_totals;
-- refused 0A000
SELECT date_trunc('day', s::timestamp) FROM plain GROUP BY s, ROLLUP (date_trunc('day', s));

CREATE TABLE emptied AS SELECT nullif(t::time(0), '00:00') t FROM declared WHERE false;
INSERT INTO emptied VALUES ('10:00:00.6');
SELECT * FROM emptied;

-- A join with ON leaves both sides their precision, and EXCEPT and INTERSECT have that of their left side.
CREATE TABLE beside_on AS SELECT a.z, b.w FROM declared a JOIN declared b ON a.z = b.w;
CREATE TABLE beside_except AS SELECT z, w FROM declared EXCEPT SELECT w, now() FROM declared;
CREATE TABLE beside_intersect AS SELECT z, w FROM declared INTERSECT SELECT w, w FROM declared;
CREATE TABLE beside_nullif AS SELECT nullif(z, w) a, nullif(now(), z) b, CASE WHEN z = w THEN NULL ELSE z END c FROM declared;
CREATE TABLE beside_sort_key AS SELECT s::time(0), array_agg(DISTINCT s::timestamp ORDER BY s) FROM plain GROUP BY 1;
CREATE TABLE beside_group_key AS SELECT now()::time(1), date_trunc('day', s::timestamp) FROM plain GROUP BY date_trunc('day', s);
CREATE TABLE beside_using AS SELECT z::timestamptz, s FROM declared JOIN (SELECT w z, s FROM declared) o USING (z, s);
CREATE TABLE beside_plain_key AS SELECT z, w FROM (SELECT now() z) o LEFT JOIN declared USING (z);
SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
  WHERE relnamespace = 'time_precision'::regnamespace AND relname LIKE 'beside%' AND attnum > 0;
-- In PostgreSQL, z has no precision here, and declared.z has.
-- refused 0A000
CREATE TABLE joined AS SELECT z, s FROM declared JOIN (SELECT w z, s FROM declared) o USING (z, s);

CREATE TABLE created (k int, ms timestamp(3) NOT NULL DEFAULT CURRENT_TIMESTAMP, s timestamp(0) DEFAULT now());
SET TimeZone = 'Asia/Kolkata';
BEGIN;
INSERT INTO created (k) VALUES (1);
SELECT ms = now()::timestamp(3) AS a, s = now()::timestamp(0) AS b FROM created;
COMMIT;
ALTER TABLE created ADD later timestamp(3) DEFAULT now();
SELECT later >= ms AS is_later FROM created;

SELECT interval 'P1DT2H';
SELECT v::interval FROM (VALUES ('P1Y2M3W4DT5H6M7.25S'), ('PT1M'), ('P1M'), ('P-1DT-0.5S'), ('P0.5Y'), ('P1.5M'), ('PT36H'), ('P0D'), ('P1DT')) t(v);
-- refused 22
SELECT interval 'P0001-02-03T04:05:06';
SELECT E'\\000\\377'::bytea;
SELECT 'a\\b\101é'::bytea, '\\x41'::bytea, '\001'::bytea = '\x01', '{"\\001a"}'::bytea[];
-- bug 4026
SELECT count(tableoid) > 0 AS has_any FROM pg_class;
-- bug 4026
SHOW max_index_keys;

-- Every kind of timestamp has the fields of a plain one.
CREATE TABLE coarse_ends (id int, seconds timestamp(0), millis timestamp(3));
INSERT INTO coarse_ends VALUES (1, '0044-03-15 BC', '0044-03-15 BC'), (2, '2027-01-01', '2027-01-01'), (3, 'infinity', '-infinity');
SELECT extract(year FROM seconds), extract(decade FROM millis), date_part('isoyear', millis), extract(epoch FROM millis) FROM coarse_ends WHERE id < 3;
SELECT date_add(millis, interval '1 day'), generate_series(seconds, millis::date + 1, '1 day') FROM coarse_ends WHERE id = 2;
SELECT generate_series(seconds, '2027-01-02', interval '1 day') FROM coarse_ends WHERE id = 2;
-- refused 22008
SELECT count(*) FROM coarse_ends WHERE extract(year FROM seconds) >= 2026;
-- refused 22008
SELECT extract(epoch FROM millis) FROM coarse_ends;
-- refused 22008
SELECT date_part('century', millis) FROM coarse_ends;
