-- The smallest forms of what random queries have found (docs/inside/testing.md).

-- case: a correlated subquery over a view joins on a cast, and does not try 40 billion pairs
CREATE TABLE codes AS SELECT (2 * i)::TEXT AS code FROM range(200000) r(i);
CREATE TABLE items AS SELECT i AS id FROM range(200000) r(i);
SELECT count(*) FROM codes WHERE EXISTS (SELECT 1 FROM (SELECT id AS n FROM items) WHERE TRY_CAST(code AS INT) = n);
--> 100000
SELECT count(*) FROM codes WHERE NOT EXISTS (SELECT 1 FROM (SELECT id AS n FROM items) WHERE code::INT = n);
--> 100000

-- case: a cast that joins two tables sees no row that an inner filter hides
CREATE TABLE codes (code TEXT, is_number BOOLEAN);
INSERT INTO codes VALUES ('1', true), ('one', false);
SELECT n FROM (SELECT code, n FROM (FROM codes WHERE is_number), range(3) r(n)) WHERE code::INT = n;
--> 1

-- case: neighbouring zeros keep their signs
CREATE TABLE zeros AS SELECT i, (CASE WHEN i % 100 < 70 THEN '0.0' ELSE '-0.0' END)::DOUBLE AS x FROM range(130000) r(i);
SELECT signbit(x), count(*), min(i % 100), max(i % 100) FROM zeros GROUP BY 1 ORDER BY 1;
--> f | 91000 | 0 | 69
--> t | 39000 | 70 | 99

-- case: a value beyond one bound is not between them, even if the other is NULL
CREATE TABLE t (id INT, v INT, top INT);
INSERT INTO t VALUES (1, 1, NULL), (2, NULL, 9), (3, 1, 9);
SELECT id, (SELECT max(v) FROM t) BETWEEN 2 AND top, (SELECT v) BETWEEN top AND 0 FROM t ORDER BY id;
--> 1 | f | f
--> 2 | f | NULL
--> 3 | f | f
SELECT id FROM t WHERE (SELECT v FROM t i WHERE i.id = t.id) NOT BETWEEN 2 AND top ORDER BY id;
--> 1
--> 3

-- case: a condition on a column of only NULLs is tried on no made-up value
CREATE TABLE t (k INT, bits BIT, big BIGNUM);
INSERT INTO t VALUES (1, NULL, NULL), (2, NULL, NULL);
INSERT INTO t VALUES (3, '01', 5), (4, '00', 7);
SELECT k, count(*) FROM t WHERE bits <> '00'::VARBIT GROUP BY k;
--> 3 | 1
SELECT k, count(*) FROM t WHERE big::TEXT = '7' GROUP BY k;
--> 4 | 1

-- case: what rounds to the least value of a type fits it
SELECT (-pow(2, 127))::HUGEINT::TEXT, TRY_CAST(pow(2, 127) AS HUGEINT);
--> -170141183460469231731687303715884105728 | NULL
SELECT x, TRY_CAST(x AS UTINYINT), TRY_CAST(x AS UBIGINT), TRY_CAST(x AS UHUGEINT)
FROM unnest(['-0.49', '-.4', '-4e-1', '-0.5', '-0.4e1', '-0_1', '-1', '-']) v(x);
--> -0.49 | 0 | 0 | 0
--> -.4 | 0 | 0 | 0
--> -4e-1 | 0 | 0 | 0
--> -0.5 | NULL | NULL | NULL
--> -0.4e1 | NULL | NULL | NULL
--> -0_1 | NULL | NULL | NULL
--> -1 | NULL | NULL | NULL
--> - | NULL | NULL | NULL

-- case: a distinct count over a union has the values of every branch
CREATE TABLE low AS FROM range(5) r(v);
CREATE TABLE high AS FROM range(100, 103) r(v);
SELECT count(DISTINCT v) FROM (FROM low UNION ALL FROM high);
--> 8
SELECT v % 2, count(DISTINCT v) FROM (FROM high UNION ALL SELECT v + 1 FROM low UNION ALL FROM low) GROUP BY 1 ORDER BY 1;
--> 0 | 5
--> 1 | 4

-- case: a comparison that statistics decide leaves its operands alone
CREATE TABLE few (id TEXT, x INT);
INSERT INTO few VALUES ('0', NULL), ('1', 8), ('2', 9);
CREATE TABLE many AS SELECT (i % 4)::TEXT AS id, nullif(i % 4, 1) AS y FROM range(400) r(i);
SELECT id, count(*), count(x) FROM many JOIN few USING (id) WHERE (x >= y) IS NULL GROUP BY id;
--> 0 | 100 | 0
--> 1 | 100 | 100

-- case: a rollup leaves out one of two keys that a join makes equal
CREATE TABLE a AS SELECT 1 AS x;
CREATE TABLE b AS SELECT 1 AS y;
SELECT x, y, count(*) FROM a JOIN b ON x = y GROUP BY ROLLUP (x, y);
--> 1 | 1 | 1
--> 1 | NULL | 1
--> NULL | NULL | 1
SELECT y, n FROM a, LATERAL (SELECT y, count(*) AS n FROM b WHERE y = x GROUP BY ROLLUP (y));
--> 1 | 1
--> NULL | 1

-- case: beside a decimal of 38 digits, another keeps its fraction
CREATE TABLE t AS SELECT 2.5::DECIMAL(9,2) AS price;
SELECT round(sum(price)) FROM t UNION ALL SELECT 2.75;
--> 3.00
--> 2.75
SELECT coalesce(sum(price) FILTER (price < 0), 0.125), least(sum(price), 0.125) FROM t;
--> 0.125 | 0.125
SELECT repeat('9', 38)::DECIMAL(38,0) UNION ALL SELECT 0.5;
--> ERROR 22003

-- case: a quantile counts from the top only if its own values descend
CREATE TABLE t AS SELECT i AS id, 10 * i AS v FROM range(5) r(i);
SELECT quantile_disc(v, 0.25 ORDER BY id DESC), quantile_cont(v, 0.25 ORDER BY id DESC)::INT,
  quantile_disc(v, 0.25 ORDER BY v DESC), percentile_disc(0.25) WITHIN GROUP (ORDER BY v DESC) FROM t GROUP BY id < 9;
--> 10 | 10 | 30 | 30

-- case: each empty grouping set of a correlated subquery gives a row
CREATE TABLE o AS FROM range(1, 3) r(k);
CREATE TABLE i AS SELECT 1 AS k, 7 AS v;
SELECT o.k, n, top FROM o, LATERAL
  (SELECT count(*) AS n, max(v) AS top FROM i WHERE i.k = o.k GROUP BY GROUPING SETS ((), ()));
--> 1 | 1 | 7
--> 1 | 1 | 7
--> 2 | 0 | NULL
--> 2 | 0 | NULL
SELECT k, (SELECT count(*) FROM (SELECT max(v) FROM i WHERE i.k = o.k GROUP BY GROUPING SETS ((), (v), (), ()))) FROM o;
--> 1 | 4
--> 2 | 3

-- case: a correlated subquery tells 0.0 from -0.0
CREATE TABLE t (id INT, x DOUBLE);
INSERT INTO t VALUES (1, '0.0'), (2, '-0.0'), (3, '0.0');
SELECT id, (SELECT signbit(x)), (SELECT count(*) FROM t i WHERE i.x::TEXT = o.x::TEXT),
  (SELECT count(*) FROM t i WHERE i.x = 2 * o.x), (SELECT (SELECT signbit(x))) FROM t o;
--> 1 | f | 2 | 3 | f
--> 2 | t | 1 | 3 | t
--> 3 | f | 2 | 3 | f
SELECT id, signbit(y) FROM t, LATERAL (SELECT x AS y);
--> 1 | f
--> 2 | t
--> 3 | f

-- case: a long list of rows is searched in each field's collation
CREATE TABLE t AS SELECT 'K1' AS name, 1 AS n;
SELECT count(*) FROM t WHERE (name COLLATE NOCASE, n) IN (
('k0', 0), ('k1', 1), ('k2', 2), ('k3', 3), ('k4', 4), ('k5', 5), ('k6', 6), ('k7', 7), ('k8', 8), ('k9', 9),
('k10', 10), ('k11', 11), ('k12', 12), ('k13', 13), ('k14', 14), ('k15', 15), ('k16', 16));
--> 1

-- case: an array is not greater than its equal when the optimiser combines conditions
CREATE TABLE t (a INT[2]); INSERT INTO t VALUES ([1, 2]), ([1, 3]);
SELECT count(*) FROM t WHERE a = [1, 2]::INT[2] AND a >= [1, 2]::INT[2];
--> 1
SELECT count(*) FROM t WHERE a = [1, 2]::INT[2] AND a <= [1, 2]::INT[2];
--> 1
SELECT count(*) FROM t WHERE a = [1, 2]::INT[2] AND a > [1, 2]::INT[2];
--> 0
SELECT count(*) FROM t WHERE a = [1, 2]::INT[2] AND a < [1, 2]::INT[2];
--> 0

-- case: distinct values of one byte
CREATE TABLE bytes WITH (file_rows = 100, auto_compact = false) AS
  SELECT (range % 200 - 100)::TINYINT AS i, (range % 250)::UTINYINT AS u, range % 2 = 0 AS b FROM range(500);
SELECT count(DISTINCT i | 0::TINYINT), count(DISTINCT u | 0::UTINYINT), count(DISTINCT NOT b), min(i), median(i) FROM bytes;
--> 200 | 250 | 2 | -100 | -17

-- case: EXCLUDE TIES does not add the current row to a frame that misses it
CREATE TABLE t (k INT); INSERT INTO t VALUES (1), (2), (2), (3);
SELECT k, last_value(k) OVER (ORDER BY k ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING EXCLUDE TIES) FROM t ORDER BY ALL;
--> 1 | NULL
--> 2 | 1
--> 2 | 1
--> 3 | 2
SELECT k, first_value(k) OVER w, nth_value(k, 1) OVER w FROM t
  WINDOW w AS (ORDER BY k ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING EXCLUDE TIES) ORDER BY ALL;
--> 1 | 2 | 2
--> 2 | 3 | 3
--> 2 | 3 | 3
--> 3 | NULL | NULL

-- case: regr_count of no rows of a full join is zero in a correlated subquery
CREATE TABLE t (k INT); INSERT INTO t VALUES (1), (2);
SELECT k, (SELECT regr_count(a.k, a.k) FROM t a FULL JOIN t b ON a.k < b.k WHERE a.k = t.k + 1) FROM t ORDER BY k;
--> 1 | 1
--> 2 | 0

-- case: a long IN list filters the aggregate of a correlated subquery
CREATE TABLE t AS SELECT * FROM (VALUES (1, 30), (2, 5), (3, 40), (4, 0)) v(id, a);
CREATE TABLE u AS SELECT * FROM (VALUES (1, 10), (1, 20), (2, 30), (3, 41)) v(k, x);
SELECT id, (SELECT sum(x) FROM u WHERE k = id HAVING sum(x) > 0 AND (sum(x) = a OR id IN (2, 4, 6, 8, 10))) FROM t;
--> 1 | 30
--> 2 | 30
--> 3 | NULL
--> 4 | NULL
SELECT id, s FROM t, LATERAL (SELECT sum(x) AS s FROM u WHERE k <= id HAVING s = a OR (s <> a AND id IN (2, 4, 6, 8, 10)));
--> 1 | 30
--> 2 | 60
--> 4 | 101
SELECT id, s FROM t, LATERAL (SELECT sum(x) AS s FROM u WHERE k <= id
  HAVING (s = a AND id NOT IN (2, 3, 5, 7, 9)) OR (s <> a AND id IN (3, 5, 6, 8, 10)));
--> 1 | 30
--> 3 | 101

-- case: a subquery that filters a correlated union runs for each outer row
CREATE TABLE t AS SELECT * FROM (VALUES (1, 1), (2, 9), (3, 2)) v(id, f);
SELECT id, (SELECT count(v) FROM (
  WITH c AS NOT MATERIALIZED (SELECT 1 AS v FROM t u WHERE u.id <> t.id UNION SELECT u.id + 5 FROM t u)
  SELECT v FROM c WHERE v = (SELECT count(*) WHERE t.f < 3)) w) FROM t;
--> 1 | 1
--> 2 | 0
--> 3 | 1

-- case: each row has its own options for a path
CREATE TABLE paths AS SELECT i, 'a/b\c.d' AS p, [NULL, 'backslash', 'forward_slash', NULL][i] AS sep, [NULL, true, false, true][i] AS bare
  FROM range(1, 5) r(i);
SELECT parse_filename(p, sep), parse_filename(p, bare, sep), parse_dirname(p, sep), parse_dirpath(p, sep), len(parse_path(p, sep))
FROM paths ORDER BY i;
--> c.d | c.d | a | a/b | 3
--> c.d | c | a/b | a/b | 2
--> b\c.d | b\c.d | a | a | 2
--> c.d | c | a | a/b | 3
SELECT parse_filename(p, sep) FROM paths WHERE i > 1 ORDER BY i;
--> c.d
--> b\c.d
--> c.d

-- case: TRY_CAST reads a BLOB as CAST does
SELECT TRY_CAST('\x0112' AS BLOB), '\x0112'::BLOB, TRY_CAST('\x0112' AS bytea), TRY_CAST('\xZ' AS BLOB);
--> \x013132 | \x013132 | \x0112 | NULL

-- case: the best values stay in order when HAVING has read them
CREATE TABLE scores AS SELECT i % 2 AS k, (i * 7 % 23)::INT AS x FROM range(23) r(i);
SELECT k, max(x, 3), min(x, 3) FROM scores GROUP BY k HAVING max(x, 3)[1] + min(x, 3)[1] > 0 ORDER BY k;
--> 0 | {20,19,16} | {0,1,2}
--> 1 | {22,21,18} | {3,4,7}
