CREATE TABLE w (id INT, k INT, v INT);
INSERT INTO w VALUES (1, 5, NULL), (2, 5, 40), (3, 6, 70);

-- case: a repeated partition key
SELECT count(*) OVER (PARTITION BY k, k), count(*) OVER (PARTITION BY k, id) FROM w WHERE k = 5;
--> 2 | 1
--> 2 | 1

-- case: streaming
SELECT first_value(id) OVER (ROWS BETWEEN CURRENT ROW AND CURRENT ROW) FROM w ORDER BY id;
--> 1
--> 2
--> 3
SELECT count(back) FROM (SELECT lag(i, 500) OVER () AS back FROM generate_series(0, 9999) r(i) WHERE i % 10 = 0) q;
--> 500
SELECT count(*) FROM (SELECT i, lead((i + 1) * 2, 2000) OVER () AS x FROM range(20000) r(i) WHERE i % 16 > 0)
WHERE x - 2 * i BETWEEN 4268 AND 4270;
--> 16750
SELECT sum(x) OVER (ROWS UNBOUNDED PRECEDING) FROM (SELECT 4 AS x UNION ALL SELECT 4) u;
--> 4
--> 8
SELECT count(*) OVER (ROWS UNBOUNDED PRECEDING) FROM range(2) a(x) FULL JOIN range(1, 3) b(y) ON x = y;
--> 1
--> 2
--> 3
SELECT count(back), count(ahead), count(next) FROM (
  SELECT lag(coalesce(x, y), 2) OVER () AS back, lag(coalesce(x, y), -3) OVER () AS ahead, lead(1) OVER () AS next
  FROM range(5000) a(x) FULL JOIN range(4000, 9000) b(y) ON x = y);
--> 8998 | 8997 | 8999
SELECT lead(id, -9223372036854775807 - 1) OVER (), lead(id, 9223372036854775807, 0) OVER () FROM w WHERE id > 1;
--> NULL | 0
--> NULL | 0

-- case: frames
SELECT count(*) OVER (ORDER BY k RANGE BETWEEN 1 PRECEDING AND 0 PRECEDING),
  count(*) OVER (ORDER BY k RANGE BETWEEN 0 FOLLOWING AND 1 FOLLOWING),
  count(*) OVER (ORDER BY id ROWS BETWEEN 9223372036854775807 FOLLOWING AND UNBOUNDED FOLLOWING) FROM w ORDER BY id;
--> 2 | 3 | 0
--> 2 | 3 | 0
--> 3 | 1 | 0

-- case: ranks with an order of their own
SELECT rank(ORDER BY k) OVER (ORDER BY k, id),
  cume_dist(ORDER BY id) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING)::INT,
  ntile(2 ORDER BY id) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING) FROM w ORDER BY id;
--> 1 | 0 | 1
--> 1 | 0 | NULL
--> 3 | 0 | NULL

-- case: values with an order of their own
SELECT last_value(v ORDER BY k IGNORE NULLS) OVER (PARTITION BY v, id), nth_value(id, 2 ORDER BY id) OVER (PARTITION BY k),
  last_value(nullif(v, v) ORDER BY k IGNORE NULLS) OVER (),
  lead(v ORDER BY id) OVER (ORDER BY k ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING),
  lead(v ORDER BY id IGNORE NULLS) OVER () FROM w ORDER BY id;
--> NULL | 2 | NULL | NULL | 40
--> 40 | 2 | NULL | NULL | 70
--> 70 | NULL | NULL | NULL | NULL

-- case: a NULL offset of ROWS
SELECT sum(id) OVER (ORDER BY id ROWS NULL PRECEDING) FROM w;
--> ERROR 22000
SELECT sum(id) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND v FOLLOWING) FROM w;
--> ERROR 22000

-- case: fill
SELECT fill(v ORDER BY id) OVER (PARTITION BY id ORDER BY id), fill(v ORDER BY id) OVER (ORDER BY id),
  fill(100 - v) OVER (ORDER BY id) FROM w ORDER BY id;
--> NULL | 10 | 90
--> 40 | 40 | 60
--> 70 | 70 | 30
SELECT fill(y::BIGINT ORDER BY x) OVER () FROM (VALUES (1, 9e18), (2, NULL), (3, -9e18)) v(x, y) ORDER BY x;
--> 9000000000000000000
--> 0
--> -9000000000000000000
SELECT fill(y::UINTEGER) OVER (ORDER BY x + 9000000000000000000), fill(y + 1000000000000000000000000000000) OVER (ORDER BY x),
  fill(y) OVER (ORDER BY (x - 2) * 1.5e308) FROM (VALUES (1, 30), (2, NULL), (3, 10)) v(x, y) QUALIFY y IS NULL;
--> 20 | 1000000000000000000000000000020 | 20
SELECT fill(y::DECIMAL(2, 0)) OVER (ORDER BY x) FROM (VALUES (1, 10), (2, 90), (3, NULL)) v(x, y) QUALIFY y IS NULL;
--> ERROR 22003
SELECT fill(y::UTINYINT) OVER (ORDER BY x) FROM (VALUES (1, NULL), (2, 10), (3, 90)) v(x, y);
--> ERROR 22003
SELECT fill(y::HUGEINT) OVER (ORDER BY x) FROM (VALUES (1, 0), (2, 1e38), (3, NULL)) v(x, y);
--> ERROR 22003

-- case: aggregates with an order of their own, or DISTINCT
SELECT DISTINCT array_to_string(list(DISTINCT i % 2 ORDER BY i % 2) OVER (ORDER BY i % 2
  ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING), ' ') FROM range(80) r(i);
--> 0 1
SELECT mode(i // 2 % 2 ORDER BY i) OVER (ORDER BY i) FROM range(1, 5) r(i) ORDER BY i;
--> 0
--> 0
--> 1
--> 0
SELECT median(DISTINCT x) OVER (ORDER BY i ROWS UNBOUNDED PRECEDING EXCLUDE CURRENT ROW)::INT
FROM (VALUES (1, 2), (2, 2), (3, 8), (4, 0)) v(i, x) QUALIFY i = 4;
--> 5

-- case: a volatile filter leaves the partitions whole
SELECT DISTINCT c FROM (SELECT count(*) OVER (PARTITION BY i % 2) AS c FROM range(1000) r(i)) WHERE random() < 0.5;
--> 500

-- case: a frame reaches past the end of its key's type
SELECT count(*) OVER (ORDER BY x::UBIGINT RANGE 1 PRECEDING), count(*) OVER (ORDER BY x::TINYINT DESC RANGE 1 PRECEDING)
FROM (VALUES (0), (1), (127)) v(x) ORDER BY x;
--> 1 | 2
--> 2 | 1
--> 1 | 1

-- case: peers share the work of an ordered DISTINCT
SELECT sum(len(l)) FROM (SELECT list(DISTINCT i % 5 ORDER BY i % 5) OVER (ORDER BY i % 5) AS l FROM range(20000) r(i));
--> 60000

-- case: a RANGE frame may reach past the key's type
CREATE TABLE ends AS SELECT i::INT AS i, b::BIGINT AS b, r::REAL AS r
FROM (VALUES (-2147483648, -9223372036854775808, 16777216), (2147483647, 9223372036854775807, 16777218)) v(i, b, r);
SELECT count(*) OVER (ORDER BY i RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING),
  count(*) OVER (ORDER BY b RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING),
  count(*) OVER (ORDER BY i RANGE BETWEEN CURRENT ROW AND 9223372036854775807 FOLLOWING),
  count(*) OVER (ORDER BY r RANGE 1 PRECEDING) FROM ends ORDER BY i;
--> 1 | 0 | 2 | 1
--> 1 | 0 | 1 | 1

-- case: the default of lead and lag keeps its value
SELECT lag(id, 1, 0.5) OVER (ORDER BY id), lead(id, 1, 5000000000) OVER (ORDER BY id), lag(id, 1, '7') OVER (ORDER BY id),
  lag(DATE '2025-01-01', 3, TIMESTAMP '2025-01-01 10:00') OVER () FROM w ORDER BY id;
--> 0.5 | 2 | 7 | 2025-01-01 10:00:00
--> 1.0 | 3 | 1 | 2025-01-01 10:00:00
--> 2.0 | 5000000000 | 2 | 2025-01-01 10:00:00

-- case: an infinite offset is refused
SELECT count(*) OVER (ORDER BY x RANGE 'infinity'::DOUBLE PRECEDING) FROM (VALUES ('infinity'::DOUBLE)) v(x);
--> ERROR 0A000

-- case: a range over a subquery
SELECT count(*) OVER (ORDER BY (SELECT max(k) FROM w) RANGE 2 PRECEDING) FROM w;
--> ERROR 0A000

-- case: a named window hands on what it has from another
SELECT id, sum(id) OVER (by_id ROWS 6 PRECEDING), sum(id) OVER (by_id), sum(id) OVER recent, rank() OVER (same) FROM w
WINDOW by_k AS (PARTITION BY k), by_id AS (by_k ORDER BY id DESC), same AS (by_id), recent AS (same ROWS 1 PRECEDING);
--> 1 | 3 | 3 | 3 | 2
--> 2 | 2 | 2 | 2 | 1
--> 3 | 3 | 3 | 3 | 1
SELECT sum(id) OVER (b ORDER BY k) FROM w WINDOW a AS (ORDER BY id), b AS (a);
--> ERROR 42601
SELECT sum(id) OVER a FROM w WINDOW a AS (b), b AS (a);
--> ERROR 42601

-- case: each SELECT has its own named windows
SELECT id, sum(id) OVER o FROM w WINDOW o AS (ORDER BY id) UNION ALL
SELECT -id, sum(id) OVER o FROM w WINDOW o AS (ORDER BY id DESC);
--> 1 | 1
--> 2 | 3
--> 3 | 6
--> -1 | 6
--> -2 | 5
--> -3 | 3
SELECT (SELECT count(*) OVER o FROM w WINDOW o AS () LIMIT 1), sum(id) OVER o FROM w WINDOW o AS (ORDER BY id);
--> 3 | 1
--> 3 | 3
--> 3 | 6

-- case: the last rows of a streamed lead come once, however many they become
SELECT count(*), sum(next) FROM (
  SELECT unnest(range(n + (random() * 0)::INT)), next
  FROM (SELECT 150000 + i AS n, lead(i, 1, 3) OVER () AS next FROM range(2) r(i)) shifted LIMIT 1000000) many;
--> 300001 | 600003

-- case: equal windows over a random value draw apart
SELECT count(*) FROM (SELECT max(random()) OVER (PARTITION BY i) AS a, max(random()) OVER (PARTITION BY i) AS b FROM range(9) r(i)) drawn
WHERE a = b;
--> 0

-- case: a negative offset of ROWS
SELECT sum(id) OVER (ORDER BY id ROWS BETWEEN -1 PRECEDING AND 2 FOLLOWING) FROM w;
--> ERROR 22000
SELECT sum(id) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND -id FOLLOWING) FROM w;
--> ERROR 22000
