CREATE TABLE t (id INT, doc JSON);
INSERT INTO t VALUES (1, '{}');

-- case: a lateral function takes each element of an unnested argument
-- only in duckdb
SELECT value FROM t, LATERAL json_each(unnest(CASE WHEN typeof(id) <> '' THEN ['[1]', '[2]'] END)::JSON);
--> 1
--> 2
SELECT count(*), sum(atom::INT) FROM t, LATERAL json_tree(unnest(CASE WHEN typeof(id) <> '' THEN ['[1]', NULL, '[]', '[2, 4]'] END)::JSON);
--> 6 | 7

-- case: the text of a fixed-size array can be read back
-- only in duckdb
SELECT ['NULL', 'a, b']::TEXT[2]::TEXT;
--> ['NULL', 'a, b']
SELECT [['', NULL], ['[', 'b']]::TEXT[2][2]::TEXT;
--> [['', NULL], ['[', b]]
SELECT array_value(doc)::TEXT FROM t;
--> [{}]

-- case: a bucket begins before its times where midnight comes twice
-- only in duckdb
SELECT time_bucket(INTERVAL '1 month', TIMESTAMPTZ '2026-11-01 04:30+00', 'America/Havana');
--> 2026-11-01 04:00:00+00
SELECT DISTINCT time_bucket(width, TIMESTAMPTZ '2026-11-01 04:00+00' + INTERVAL (n) HOUR, 'America/Havana')
FROM range(25) r(n), (VALUES (INTERVAL '1 day'), (INTERVAL '1 month')) v(width);
--> 2026-11-01 04:00:00+00

-- case: a list of unions does not round a member
-- only in duckdb
SELECT [union_value(n := 3), union_value(n := 0.5)][2].n;
--> 0.5
SELECT union_value(n := 2) = union_value(n := 2.25), [union_value(n := 2), union_value(s := 'a')][2].s;
--> f | a

-- case: a distinct row is compared by its collation
-- only in duckdb
SELECT len(list(DISTINCT row(s))), len(list(DISTINCT row(s COLLATE NOCASE))) FROM (VALUES ('b'), ('B')) v(s);
--> 2 | 1

-- case: a random equality of a join is drawn once
SELECT count(*) BETWEEN 4000 AND 6000 FROM range(10000) a(x) JOIN range(10000) b(y) ON x = y AND x = y + floor(random() * 2)::BIGINT;
--> t
SELECT count(y) BETWEEN 1500 AND 3500 FROM range(10000) a(x) LEFT JOIN range(10000) b(y)
ON x = y AND x + random() < y + 0.5 AND x + random() < y + 0.5;
--> t
SELECT count(*) BETWEEN 1500 AND 3500 FROM range(10000) a(x) JOIN range(10000) b(y)
ON x = y AND x + random() < y + 0.5 AND x + random() < y + 0.5;
--> t
SELECT count(*), count(y) FROM range(300000) a(x) LEFT JOIN range(300000) b(y) ON coalesce(nullif(x, 7)::TEXT, uuid()::TEXT) = y::TEXT;
--> 300000 | 299999
SELECT k FROM t LEFT JOIN LATERAL (SELECT id AS k FROM t u WHERE u.id = t.id) near ON id + random() >= k;
--> 1

-- case: a number with 65,536 zeros after its point is zero
-- only in duckdb
SELECT ('0.' || repeat('0', 65536) || '7')::INT;
--> 0

-- case: an aggregate of an outer column is correlated once more
SELECT (SELECT (SELECT count(n)) FROM (SELECT o.v AS n) s) FROM (SELECT 4 AS v) o;
--> 1
SELECT v, (SELECT (SELECT count(n) + 10 WHERE count(n) < 5) FROM (SELECT id AS n FROM t WHERE id = v) s),
  (SELECT count(n) IN (SELECT count(n) * id FROM t) FROM (SELECT id AS n FROM t WHERE id = v) s)
FROM (VALUES (1), (2), (NULL)) o(v);
--> 1 | 11 | t
--> 2 | 10 | t
--> NULL | 10 | t

-- case: JSON is ordered under a collation
-- only in duckdb
SELECT id FROM t ORDER BY doc COLLATE NOCASE;
--> 1
SELECT j, j COLLATE NOCASE = '"b"' FROM (VALUES ('"B"'::JSON), ('"a"')) v(j) ORDER BY 1 COLLATE NOCASE;
--> "a" | f
--> "B" | t

-- case: a window cannot read a lambda's parameter
-- only in duckdb
SELECT list_transform([3], lambda x: max(x) OVER ()) FROM t;
--> ERROR 42000
SELECT list_transform([3], lambda x: x + max(list_transform([id], lambda x: x * 10)[1]) OVER ())[1] FROM t;
--> 13

-- case: cast_to_type gives the collation too
-- only in duckdb
SELECT cast_to_type('q' COLLATE NOCASE, '' COLLATE "binary") = 'Q', list_sort(cast_to_type(['Z', 'q'], ['' COLLATE NOCASE]))[1];
--> f | q

-- case: a NULL list without a type stays NULL
-- only in duckdb
SELECT list_has_any(l, [NULL]), list_has_all(l, [NULL]), list_concat(n, n) FROM (VALUES ([NULL], NULL), (NULL, NULL)) v(l, n);
--> f | t | NULL
--> NULL | NULL | NULL

-- case: the fields of a NULL struct are NULL
-- only in duckdb
SELECT constant_or_null({'n': 5}, s).n, (s::STRUCT(u UNION(word TEXT))).u IS NULL FROM (VALUES ('{u: a}'), (NULL)) v(s);
--> 5 | f
--> NULL | t
SELECT (s::STRUCT(u UNION(word TEXT))).u IS NULL FROM (VALUES ({'u': 'a'}), (NULL)) v(s);
--> f
--> t

-- case: a call with a typed NULL has its type
SELECT max(length(s)) FROM (SELECT 'ab' AS s UNION ALL SELECT repeat(NULL::TEXT || 'c', 3)) u WHERE s LIKE 'a%';
--> 2

-- case: a recursive unnest descends into fixed-size arrays
-- only in duckdb
SELECT sum(n) FROM (SELECT unnest([[[5, 6]], [[7, 8]]]::INT[2][][2], recursive := true) AS n);
--> 26

-- case: a star's pattern matches whole names of its own table
-- only in duckdb
SELECT * SIMILAR TO 'id|oc' FROM t;
--> 1
SELECT COLUMNS([upper(name) FOR name IN (t.*) IF name = 'id']) FROM t, (SELECT 9 AS id) other;
--> 1

-- case: bins between close doubles
-- only in duckdb
SELECT len(equi_width_bins(8::DOUBLE, nextafter(8::DOUBLE, 9), 5, nice)), len(equi_width_bins(0::DOUBLE, 1e-322::DOUBLE, 999, nice))
FROM (VALUES (true), (false)) v(nice);
--> 1 | 1
--> 1 | 1

-- case: times do not wrap around
SELECT INTERVAL '1 month 1431655764 days' * 1.5;
--> ERROR 22003
SELECT time_bucket(INTERVAL '106751990 days', TIMESTAMP '1700-01-01', TIMESTAMP '1950-01-01');
--> ERROR 22003
SELECT make_time(23, 59, 60.25);
--> ERROR 22003

-- case: a time just past the last one is not infinity
-- only in duckdb
SELECT TRY_CAST('294247-01-10 02:00:54.775807-02' AS TIMESTAMPTZ), TRY(strptime('2262-04-11 23:47:16.854775807', '%c.%n'));
--> NULL | NULL

-- case: the digits of a BIGNUM
-- only in duckdb
SELECT hex(4095::BIGNUM), hex((-4096)::BIGNUM), bin(6::BIGNUM), hex(0::BIGNUM);
--> FFF | -1000 | 110 | 0

-- case: USING KEY never keeps two rows of a key
-- only in duckdb
WITH RECURSIVE r(k, n) USING KEY (k) AS (SELECT 4, 1 UNION SELECT 4, 2) FROM r;
--> ERROR 0A000
WITH RECURSIVE r(k) USING KEY (k) AS (SELECT 'q' COLLATE NOCASE UNION SELECT 'Q' FROM r WHERE false) FROM r;
--> ERROR 0A000

-- case: a compensated sum keeps small values beside large ones
-- only in duckdb
SELECT fsum(x), favg(x) FROM (VALUES (3::DOUBLE), (1e30), (3), (-1e30)) v(x);
--> 6 | 1.5

-- case: bad arguments are refused
-- only in duckdb
SELECT regexp_extract('a', pattern) FROM (VALUES ('[a')) v(pattern);
--> ERROR 22000
SELECT from_base64('YQ=Q');
--> ERROR 22P02
SELECT histogram_exact(s, ['', 'k']) FROM (VALUES ('j')) v(s);
--> ERROR 22000
SELECT percentile_cont(NULL::DOUBLE[]) WITHIN GROUP (ORDER BY id DESC) FROM t;
--> ERROR 42000
SELECT reservoir_quantile(id, NULL::DOUBLE[]) FROM t;
--> ERROR 42000
SELECT unnest([[id]], max_depth := unnest([1])) FROM t;
--> ERROR 42000
FROM repeat_row('a', num_rows = -2);
--> ERROR 42000
SELECT coalesce(*COLUMNS(* EXCLUDE (id, doc))) FROM t;
--> ERROR 42000
FROM t PIVOT (count(*) FOR id IN (map()::TEXT));
--> ERROR 42601
SELECT #1 AS n, (SELECT n) FROM t;
--> ERROR 42000
FROM t LIMIT (SELECT 18446744073709551615);
--> ERROR 42000

-- case: the new sizes of lists do not wrap around in their sum
SELECT list_resize([i], 4611686018427387904) FROM range(4) s(i);
--> ERROR 22003

-- case: a series that reads a column takes no names for its arguments
-- only in duckdb
SELECT * FROM (VALUES (3)) v(n), generate_series(stop := n, start := 1);
--> ERROR 42883
