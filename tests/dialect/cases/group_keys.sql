CREATE TABLE t AS SELECT i % 3 AS a, i AS b, 'x' || i % 2 AS s FROM generate_series(1, 9) i;

-- Two equal columns are two keys.
SELECT a g, a h, count(*) FROM t GROUP BY ROLLUP (1, 2);
SELECT a g, a h, count(*) FROM t GROUP BY ROLLUP (g, h);
SELECT a g, a h, count(*) FROM t GROUP BY ROLLUP (a, a);
SELECT a g, a h, count(*) FROM t GROUP BY ROLLUP (a, 2);
SELECT a g, a h, count(*) FROM t GROUP BY ROLLUP (2, a);
SELECT a g, a h, a i, a + 1, grouping(a) FROM t GROUP BY ROLLUP (1, 2);
SELECT a g, a h, a i, a + 1, grouping(a) FROM t GROUP BY ROLLUP (2, 1);
SELECT a g, a h, a i, a + 1, grouping(a) FROM t GROUP BY ROLLUP (2, 3);
SELECT a g, a h, a i, a + 1, grouping(a) FROM t GROUP BY GROUPING SETS (g, h);
SELECT a g, a h FROM t GROUP BY GROUPING SETS (g, h);
SELECT a g, a h FROM t GROUP BY CUBE (g, h);
SELECT a g, a h FROM t GROUP BY g, ROLLUP(h);
SELECT a + 1 g, a + 1 h, a + 1 i, grouping(a + 1) FROM t GROUP BY ROLLUP (1, 2);
SELECT a + 1 g, a + 1 h, a + 1 i, grouping(a + 1) FROM t GROUP BY ROLLUP (2, 1);
SELECT a g, a h FROM t GROUP BY ROLLUP (1, 2) HAVING a IS NOT NULL;
SELECT a g, a h, sum(b) FROM t GROUP BY 1, 2;
SELECT a g, t.a h, sum(b) FROM t GROUP BY ROLLUP (a, t.a);
SELECT a g, a::int h, sum(b) FROM t GROUP BY ROLLUP (a, a::int);
SELECT a g, a h, sum(b) FROM t GROUP BY GROUPING SETS (1, g, a, 2, h, (h, a));
SELECT s g, s h, count(DISTINCT a), avg(b) + 0.5 > 5 FROM t GROUP BY CUBE (1, 2);
SELECT b / 4 g, b / 4 h, sum(b) FROM t GROUP BY ROLLUP (b / 4, 2);
SELECT b > 4 g, b > 4 h, sum(b) FROM t GROUP BY ROLLUP (1, 2);
SELECT a, a, sum(b) FROM t GROUP BY ROLLUP (1, 2);
SELECT * FROM (SELECT a g, a h, rank() OVER (ORDER BY a) FROM t GROUP BY CUBE (2, 1)) q ORDER BY g, -h;
SELECT * FROM (SELECT a g, a h FROM t GROUP BY CUBE (2, 1) ORDER BY a LIMIT 4) q ORDER BY g, -h;
SELECT * FROM (SELECT a g, a h, sum(b) FROM t GROUP BY 1, ROLLUP (2)) q WHERE h IS NULL AND g = 1;

-- A window's constant means the first column that equals it.
SELECT true g, true h, count(*) OVER (PARTITION BY true) FROM t GROUP BY ROLLUP (2);
SELECT true g, true h, count(*) OVER (PARTITION BY true) FROM t GROUP BY ROLLUP (2, 1);

-- A key in a second spelling is refused if it is a constant, or if another key gives its columns.
-- refused 0A000
SELECT date '2024-01-01' g, grouping(date '2024-01-01'), count(*) FROM t GROUP BY ROLLUP ('2024-1-1'::date);
-- refused 0A000
SELECT date '2024-01-01' + 1 g, date '2024-01-02' h FROM t GROUP BY ROLLUP ('2024-1-1'::date + 1);
-- refused 0A000
SELECT '{"a":1}'::jsonb g, 'a'::bytea h FROM t GROUP BY ROLLUP ('{"a": 1}'::jsonb, '\x61'::bytea);
-- refused 0A000
SELECT 1 + 1 g, upper('a') h FROM t GROUP BY ROLLUP ('2'::int, 'A'::text);
-- refused 0A000
SELECT a, (date '2024-01-01' + a)::text g FROM t GROUP BY a, ROLLUP ('2024-1-1'::date + a);
-- refused 0A000
SELECT a, count(a + 1) OVER () FROM t GROUP BY a, ROLLUP (a + '01'::int) HAVING a + 1 IS DISTINCT FROM 2;
-- refused 0A000
SELECT d > '2024-01-01' g, d > '2024-01-02' h FROM (SELECT date '2024-01-01' + a d FROM t) v GROUP BY d, ROLLUP (d > date '2024-1-1');

-- A cast or call that only the binder adds is no key.
SELECT to_char(ts, 'YYYY-MM-DD') FROM (SELECT timestamp '2024-01-01 10:00' ts) v GROUP BY GROUPING SETS ((ts), (ts::date));
SELECT a + count(*) g FROM t GROUP BY a, ROLLUP (a::text, a::bigint, a % 2);
-- refused 0A000
SELECT concat(a, '!') FROM t GROUP BY a, ROLLUP (a::bigint);
SELECT concat(a, '!'), mod(a, 3) FROM t GROUP BY a, ROLLUP (a::text, a % 2);
-- refused 0A000
SELECT mod(a, 2) FROM t GROUP BY a, ROLLUP (a % 2);

CREATE TABLE padded AS SELECT 'x'::char(3) c, '[1]'::jsonb j;

-- Quoted text without a type is no `text`.
SELECT c = 'x ' g, c = 'x '::text h FROM padded GROUP BY ROLLUP (1, 2);
SELECT c = 'x ' g, bool_or(c = 'x '::text) FROM padded GROUP BY ROLLUP (1);
SELECT j || '2' g, max(j || '2'::text) FROM padded GROUP BY ROLLUP (1);
SELECT j || '2' g, max(j || '2'::text) FROM padded GROUP BY 1;
-- refused 0A000
SELECT n + 1 g, n + '1' h FROM (SELECT a::bigint n FROM t) v GROUP BY ROLLUP (n, n + 1);
-- refused 0A000
SELECT a + 1 g, a + '1' h FROM t GROUP BY ROLLUP (a, a + 1);

CREATE TABLE kinds AS SELECT a, a::bigint n, a::smallint s, a::float8 f, a::numeric(9, 2) x, date '2024-01-01' + a d FROM t;

-- That holds whatever types its constants get from their operators.
-- refused 0A000
SELECT f + 1.0 g, f + '1' h, f + (3 - 2) i, f + 2 j FROM kinds GROUP BY ROLLUP (f, f + 1);
-- refused 0A000
SELECT n + '1' g, n + 1 h FROM kinds GROUP BY ROLLUP (n, n + 1::bigint);
-- refused 0A000
SELECT s = '1' g, s = 1 h FROM kinds GROUP BY ROLLUP (s, s = 1);
-- refused 0A000
SELECT x + '1' g, x + 1.0 h FROM kinds GROUP BY ROLLUP (x, x + 1);
-- refused 0A000
SELECT coalesce(n, '0') g, coalesce(n, 0::bigint) h, coalesce(n, 1) i FROM kinds GROUP BY ROLLUP (n, coalesce(n, 0));
-- refused 0A000
SELECT round(x, '1') g, round(x, 0) h FROM kinds GROUP BY ROLLUP (x, round(x, 1));
-- refused 0A000
SELECT x + 1::bigint g FROM kinds GROUP BY ROLLUP (x, x + 1);
SELECT coalesce(w, 'x') g, concat(w, 1) h FROM (VALUES ('a')) v(w) GROUP BY w, ROLLUP (coalesce(w, 'x'), concat(w, '2'));
-- refused 0A000
SELECT coalesce(w, 'x') g FROM (VALUES ('a')) v(w) GROUP BY w, ROLLUP (coalesce(w, 'x'::text));
-- refused 0A000
SELECT concat(w, 1) g FROM (VALUES ('a')) v(w) GROUP BY w, ROLLUP (concat(w, '1'));

-- A key's columns need not be grouped themselves.
SELECT d > '2024-01-02' g, grouping(d > '2024-01-02'), count(*) FROM kinds GROUP BY ROLLUP (d > date '2024-1-2');
SELECT a + '1' g, count(*) FROM kinds GROUP BY a + 1 HAVING a + '01' > 2 ORDER BY a + 1::int;

-- What may be a key or not is refused, but only where that would show.
-- refused 0A000
SELECT a = ANY('{1,2}') g FROM kinds GROUP BY a, ROLLUP (a = ANY(ARRAY[1, 2]));
-- refused 0A000
SELECT a NOT IN (1, 2) g FROM kinds GROUP BY a, ROLLUP (a <> ALL(ARRAY[1, 2]));
-- refused 0A000
SELECT coalesce(s, 1) g FROM kinds GROUP BY s, ROLLUP (coalesce(s, '1'));
SELECT x + 1::bigint g FROM kinds GROUP BY x, x + 1, ROLLUP (a);
SELECT a = ANY(ARRAY[1, 2]) g, a IN (1, 3) h, a = ANY(ARRAY[0]) i FROM kinds GROUP BY a, ROLLUP (a = ANY(ARRAY[1, 2]));
SELECT a / 2 g, round(a / 2.0, 1) h, coalesce(a, 0::bigint) i FROM kinds GROUP BY a, ROLLUP (a / 2, coalesce(a, 0));
-- refused 0A000
SELECT nullif(n, 9) g, nullif(n, '9') h FROM kinds GROUP BY n, ROLLUP (nullif(n, 9::bigint));

-- A column's cast to its own type hides no key: it is found or refused.
-- refused 0A000
SELECT a::int + 1 g, a::bigint + 1 h, grouping(a::int + 1) FROM kinds GROUP BY a, ROLLUP (a + 1);
-- refused 0A000
SELECT abs(n) g, extract(year FROM d::date) h FROM kinds GROUP BY n, d, CUBE (abs(n::bigint), extract(year FROM d));
-- refused 0A000
SELECT a, count(*) FROM kinds GROUP BY a, ROLLUP (a + 1) HAVING a::int + 1 IS NULL;
CREATE TABLE stamps (s timestamp, micro timestamp(6));
INSERT INTO stamps VALUES ('2024-01-01 10:00', '2024-01-01 10:00');
SELECT date_trunc('day', s::timestamp) g, count(*) FROM stamps GROUP BY ROLLUP (date_trunc('day', s));
-- PostgreSQL takes the first for the key, and not the second, whose cast lifts a precision.
-- refused 0A000
SELECT date_trunc('day', s::timestamp) g FROM stamps GROUP BY s, ROLLUP (date_trunc('day', s));
-- refused 0A000
SELECT date_trunc('day', micro::timestamp) g FROM stamps GROUP BY micro, ROLLUP (date_trunc('day', micro));
-- refused 0A000
SELECT upper(w::varchar) g FROM (VALUES ('a'::varchar)) v(w) GROUP BY w, ROLLUP (upper(w));
-- refused 0A000
SELECT a + 1 g FROM kinds GROUP BY a, ROLLUP ((a + 1)::int);
-- refused 0A000
SELECT coalesce(s::int, 0) g FROM kinds GROUP BY s, ROLLUP (coalesce(s, 0));

-- Where no other key gives its column, it can only be that key.
CREATE TABLE labels (k int PRIMARY KEY, v varchar(5), w text);
INSERT INTO labels VALUES (1, 'a', 'a'), (2, NULL, NULL);
SELECT coalesce(v, 'n/a'::varchar) g, grouping(coalesce(v, 'n/a'::varchar)), count(*) FROM labels GROUP BY ROLLUP (coalesce(v, 'n/a'));
SELECT k, upper(coalesce(w, 'n/a')) g FROM labels GROUP BY CUBE (k, coalesce(w, 'n/a'::text)) ORDER BY k, coalesce(w, 'n/a');
-- refused 0A000
SELECT coalesce(w, 'n/a'::varchar) g FROM labels GROUP BY k, ROLLUP (coalesce(w, 'n/a'));
-- refused 0A000
SELECT coalesce(v, 'n/a'::varchar) g FROM labels GROUP BY v, ROLLUP (coalesce(v, 'n/a'));

-- No cast hides a key, though the dialect spells some as calls.
CREATE TABLE casts AS SELECT 'a'::varchar(3) v, 'a'::char(3) c, 1.5::numeric x, gen_random_uuid() u, now()::timestamptz(2) z,
  'a'::bytea b, ARRAY['a']::varchar(3)[] l, 1::smallint s;
-- refused 0A000
SELECT upper(v::varchar(3)) FROM casts GROUP BY v, ROLLUP (upper(v));
-- refused 0A000
SELECT upper(v::text) FROM casts GROUP BY v, ROLLUP (upper(v));
-- refused 0A000
SELECT upper(c) FROM casts GROUP BY c, ROLLUP (upper(c::char(3)));
-- refused 0A000
SELECT abs(x::numeric) FROM casts GROUP BY x, ROLLUP (abs(x));
-- refused 0A000
SELECT u::uuid IS NULL FROM casts GROUP BY u, ROLLUP (u IS NULL);
-- refused 0A000
SELECT z::timestamptz(2) > now() FROM casts GROUP BY z, ROLLUP (z > now());
-- refused 0A000
SELECT length(b::bytea) FROM casts GROUP BY b, ROLLUP (length(b));
-- refused 0A000
SELECT cardinality(l::varchar(3)[]) FROM casts GROUP BY l, ROLLUP (cardinality(l));
-- refused 0A000
SELECT abs((s + 1)::int) FROM casts GROUP BY s, ROLLUP (abs(s + 1));
-- refused 0A000
SELECT a::int + 1 FROM kinds GROUP BY a + 1, ROLLUP (a);
-- refused 0A000
SELECT d > '2024-1-2' FROM kinds GROUP BY d, ROLLUP (d > date '2024-01-02');
-- refused 0A000
SELECT CASE WHEN v::text IS NOT NULL THEN 1 END FROM casts GROUP BY v, ROLLUP (CASE WHEN v IS NOT NULL THEN 1 END);
SELECT u::uuid IS NULL FROM casts GROUP BY ROLLUP (u IS NULL);
SELECT a::int + 1 g, grouping(a::int + 1), abs(n) h FROM kinds GROUP BY CUBE (a + 1, abs(n::bigint)) HAVING a + '1' IS DISTINCT FROM 2;

-- What reports usually write has exact keys, or other outlines or types.
SELECT coalesce((a + 1)::text, 'Total'), (a + 1)::numeric / 2 > 1, a::text, a::numeric + 1 FROM kinds GROUP BY ROLLUP (a, a + 1);
SELECT date_trunc('year', d)::date, date_trunc('month', d)::date::text, to_char(d, 'YYYY'), count(*) + 1 FROM kinds
  GROUP BY ROLLUP (date_trunc('year', d)::date, date_trunc('month', d)::date, d);
SELECT extract(year FROM d)::int, extract(year FROM d)::int::text, 0 AS zero, 'all' AS label, count(*) FROM kinds GROUP BY ROLLUP (1, 3, 4);
SELECT CASE WHEN a IS NULL THEN 1 ELSE 0 END, CASE WHEN a IS NOT NULL THEN 1 ELSE 0 END FROM kinds GROUP BY a, ROLLUP (1);
SELECT NULL::text g, NULL::varchar h, NULL i, a FROM kinds GROUP BY ROLLUP (1, a);
SELECT 'a' IN (v, w) g FROM labels GROUP BY ROLLUP ('a' = v OR 'a' = w);
-- refused 0A000
SELECT 'a' = v OR 'a' = w g FROM labels GROUP BY v, w, ROLLUP ('a' IN (v, w));

-- In HAVING, a key in another spelling reads its columns, and not the aliases that hide them.
SELECT b / 2 AS b FROM t GROUP BY b / 2 HAVING b::int / 2 >= 2 ORDER BY 1;
SELECT b / 2 AS b FROM t GROUP BY b / 2 HAVING b / 2::int >= 2 AND b / '2' < 4 ORDER BY 1;
SELECT b / 2 AS b FROM t GROUP BY (b / 2)::int HAVING b / 2 >= 2 ORDER BY 1;
SELECT b::int / 2 AS b FROM t GROUP BY ROLLUP (b / 2) HAVING b::int / 2 >= 2 ORDER BY 1;
SELECT sum(b) AS b FROM t GROUP BY b / 2 HAVING (b::int / 2)::text = '2' ORDER BY 1;

CREATE TABLE days AS SELECT day FROM (VALUES (date '2024-12-30'), ('2025-01-15')) v(day);
SELECT extract(year FROM day)::int, day, extract(isoyear FROM day)::int FROM days GROUP BY ROLLUP (1, 2);
SELECT count(other) FROM (SELECT extract(year FROM day), day, extract(year FROM day - interval '1 month') other FROM days GROUP BY ROLLUP (1, 2)) r;
