CREATE TABLE t (id int, n int, word text, doc jsonb, path text);
INSERT INTO t VALUES (1, -1, 'Abc', '{"a": [{"b": true}]}', '$.a.b'), (2, NULL, 'Éa', '{"a": 5}', '$.a[0]'), (NULL, NULL, NULL, NULL, NULL);

SELECT upper(word COLLATE "C"), lower(word COLLATE "POSIX"), initcap(word COLLATE "C"), word ILIKE 'a%' COLLATE "C", word COLLATE "C" ~ '\w' FROM t WHERE id = 1;
SELECT lower(word) COLLATE "C", word COLLATE "C" LIKE 'É%', word ~* 'é' COLLATE pg_catalog.default FROM t ORDER BY word COLLATE "C";
SELECT word COLLATE "C" ~ '[^ -~]', regexp_replace(word COLLATE "C", '[^A-Za-z]', '', 'g') FROM t;
-- refused 0A000
SELECT word COLLATE "C" ~* 'é' FROM t;
-- refused 0A000
SELECT lower(w) FROM (SELECT word COLLATE "C" AS w FROM t) s;
-- refused 0A000
SELECT initcap(trim(word COLLATE "C") || 'x') FROM t;
-- refused 0A000
SELECT word ~ '^\w' COLLATE "C" FROM t;
-- refused 0A000
SELECT substring(word COLLATE "C" FROM '\w') FROM t;
-- refused 0A000
SELECT regexp_matches(word COLLATE "C", '\w') FROM t;

SELECT interval '2' day, interval '2' AS days, interval '2 days' days2;
-- refused 0A000
SELECT (SELECT date '2024-03-01' - interval '1' week), id FROM t;
-- refused 22007
SELECT date '01/02/03 BC';
SELECT date '0001-02-03 BC', timestamp '044-03-15 10:00 BC';

SELECT n::oid, '-2'::oid, ARRAY[n, 7]::oid[], length(repeat(word, 40)::name), (ARRAY[repeat(word, 40)]::name[])[1], repeat('a', 70)::name = repeat('a', 63) FROM t;
SELECT pg_typeof(1::oid), pg_typeof('a'::name), pg_typeof(ARRAY[[1]]), pg_typeof('a'::char(2)), pg_typeof(NULL::varchar), pg_typeof('a'::text);
SELECT '101'::varbit, '101'::bit varying, '101'::bit(1), bit '101';
-- refused 0A000
SELECT CAST('{101}' AS bit[]);

SELECT id, ROW(ROW(n)) IS NULL, ROW(ROW(n, id)) IS NOT NULL, (1, (n, 1)) = (1, (n, 1)), (1, (n, 1)) > (1, (2, 1)), (1, (n, 1)) IN ((1, (n, 1))), (id, n) = (id, n) FROM t;
SELECT id, nullif((id, n), (id, n)) IS NULL, CASE (id, n) WHEN (id, n) THEN 1 ELSE 0 END, CASE WHEN (id, n) = (id, n) THEN 1 ELSE 0 END, num_nulls(ROW(n)) FROM t;
SELECT id, r IS NULL, r IS NOT NULL, coalesce(r, (1, 2)) IS NULL, (SELECT r) IS NOT NULL FROM (SELECT id, (id, n) AS r FROM t) s;
SELECT id, r IS NULL, r IS NOT NULL, lag(r) OVER (ORDER BY id) IS NOT NULL FROM (SELECT id, t AS r FROM t) s ORDER BY id;
SELECT id, CASE WHEN (id, n) OPERATOR(pg_catalog.=) (id, n) THEN 1 ELSE 0 END FROM t;
SELECT id, json_exists(doc, path), json_value(doc, path) FROM t;

SELECT coalesce('1', '2', 3), greatest('1', '20', id), CASE WHEN id = 1 THEN '1' WHEN id = 2 THEN n ELSE '2' END, coalesce(NULL, '2.504', 1.5), least('2024-01-02', '2024-01-03', date '2024-02-01') FROM t;
SELECT 'on'::boolean, ' true '::boolean, true = 'OFF', w::boolean FROM (VALUES ('tr'), ('of'), (' 1'), ('No'), (NULL)) v(w);
SELECT ARRAY[1, 2] @> (SELECT ARRAY[id]), ARRAY(SELECT n FROM t) <@ ARRAY[-1], ARRAY[id] <@ ARRAY(SELECT id FROM t) FROM t;
SELECT extract(month FROM (SELECT max(date '2024-01-31' + id) FROM t)) / 3, extract(year FROM (SELECT date '2024-01-31' + id))::text FROM t;
CREATE TABLE tagged (tags text[]);
-- refused 0A000
INSERT INTO tagged VALUES (ARRAY[['a', 'b'], ['c', 'd']]);
-- refused 0A000
UPDATE tagged SET tags = (SELECT array_agg(ARRAY[word, path]) FROM t);

SELECT regexp_count(E'a\nb', '\W', 1, 'n'), regexp_count(E'a\nb', '[^a]', 1, 'n'), pg_size_pretty(9223372036854775807);
SET TIME ZONE 'America/New_York';
SELECT extract(julian FROM timestamp '2024-03-10 02:30'), extract(julian FROM timestamptz '2024-03-10 02:30+00'), extract(julian FROM date '2024-03-10')::text, to_regclass('12');
SELECT '2026-07-01 10:00'::timetz, '2026-01-01 10:00'::timetz;
SET TIME ZONE 5;
SELECT current_setting('TimeZone'), timestamptz '2024-01-01 22:00+00', date_trunc('day', to_timestamp(id * 70000)), to_timestamp(id * 70000)::date FROM t;
SET timezone = -5.5;
SELECT timestamptz '2024-01-01 22:00+00' AT TIME ZONE current_setting('TimeZone');
SELECT current_setting('TimeZone'), timestamptz '2024-01-01 22:00+00';
-- refused 0A000
SET extra_float_digits = 0;

-- A value that computes what a key does may be that key to PostgreSQL.
CREATE TABLE visits (city varchar(9), qty int, day date);
INSERT INTO visits VALUES ('Oslo', 1, '2026-01-05'), ('Rome', 2, '2026-02-07'), ('Bern', 4, '2025-03-09');
-- refused 0A000
SELECT trim(city), count(*) FROM visits GROUP BY city, ROLLUP (btrim(city));
-- refused 0A000
SELECT qty BETWEEN 1 AND 2, count(*) FROM visits GROUP BY qty, ROLLUP (qty >= 1 AND qty <= 2);
-- refused 0A000
SELECT upper(city), count(*) FROM visits GROUP BY city, ROLLUP (city::text);
-- refused 0A000
SELECT qty IN (1), count(*) FROM visits GROUP BY qty, ROLLUP (qty = 1);
-- refused 0A000
SELECT qty * 1.5, count(*) FROM visits GROUP BY qty, ROLLUP (qty::numeric);
-- refused 0A000
SELECT CASE qty WHEN 1 THEN 'a' ELSE 'b' END FROM visits GROUP BY qty, ROLLUP (CASE WHEN qty = 1 THEN 'a' ELSE 'b' END);
-- refused 0A000
SELECT count(*) FROM visits GROUP BY city, ROLLUP (btrim(city)) HAVING trim(city) IS NULL;
-- refused 0A000
SELECT qty FROM visits GROUP BY qty, ROLLUP (qty = 1) ORDER BY qty IN (1), qty;
SELECT NOT (qty = 1), count(*) FROM visits GROUP BY qty, ROLLUP (qty <> 1);
-- refused 0A000
SELECT qty NOT IN (1), count(*) FROM visits GROUP BY qty, ROLLUP (qty <> 1);
-- refused 0A000
SELECT (qty = 1) IS TRUE, count(*) FROM visits GROUP BY qty, ROLLUP ((qty = 1) IS NOT DISTINCT FROM true);
-- One that differs on some row is not.
SELECT lower(city), coalesce(upper(city), 'Total'), length(city), min(trim(city)) FROM visits GROUP BY city, ROLLUP (upper(city));
SELECT qty = 2, qty > 1, qty + 1 FROM visits GROUP BY qty, ROLLUP (qty = 1);
SELECT to_char(day, 'Mon'), extract(day FROM day), day + 1 FROM visits GROUP BY ROLLUP (extract(year FROM day), to_char(day, 'MM'), day);
SELECT qty, qty::numeric, sum(qty), grouping(qty) FROM visits GROUP BY qty, ROLLUP (qty::numeric);

-- The manual lists these as missing.
-- refused 0A000
PREPARE one AS SELECT 1;
-- refused 0A000
DROP TABLE IF EXISTS gone, lost;
