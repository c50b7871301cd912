CREATE TABLE days (d DATE);
INSERT INTO days VALUES ('2025-03-31'), ('2025-04-01'), ('infinity'), (NULL);

-- case: a truncated date is compared at its period's bounds
SELECT count(*) FROM days WHERE date_trunc('month', d) <= DATE '2025-03-01';
--> 1
SELECT count(*) FROM days WHERE date_trunc('month', d) <> DATE '2025-03-15';
--> 3
SELECT count(*) FROM days WHERE date_trunc('hour', d) >= TIMESTAMP '2025-03-31 05:00';
--> 2
SELECT count(*) FROM days WHERE date_trunc('month', d) = DATE 'infinity';
--> 1
SELECT d, m < c, m <= c, m = c, m <> c, m >= c, c < m, m IS DISTINCT FROM c, m IS NOT DISTINCT FROM c
FROM (SELECT d, date_trunc('month', d) AS m, DATE '2025-03-01' AS c FROM days) x;
--> 2025-03-31 | f | t | t | f | t | f | f | t
--> 2025-04-01 | f | f | f | t | t | t | t | f
--> NULL | NULL | NULL | NULL | NULL | NULL | NULL | t | f
--> infinity | f | f | f | t | t | t | t | f
SELECT d, date_trunc('month', d) = DATE '2025-03-15', DATE '2025-03-15' > date_trunc('month', d),
  date_trunc('year', d) IS DISTINCT FROM DATE '2025-01-01', date_trunc('week', d) > DATE '2025-03-30' FROM days;
--> 2025-03-31 | f | t | f | t
--> 2025-04-01 | f | f | f | t
--> NULL | NULL | NULL | t | NULL
--> infinity | f | f | t | t

-- case: a delete by a truncated date spares the next period
DELETE FROM days WHERE date_trunc('month', d) <= DATE '2025-03-01';
SELECT d FROM days;
--> 2025-04-01
--> NULL
--> infinity

-- case: a truncated instant is compared in the session's zone
SET TimeZone = 'Europe/Berlin';
CREATE TABLE t (id INT, ts TIMESTAMPTZ);
INSERT INTO t VALUES (1, '2025-10-25 21:59:59+00'), (2, '2025-10-25 22:00:00+00'), (3, '2025-10-26 00:30:00+00'),
  (4, '2025-10-26 01:30:00+00'), (5, '2025-10-26 22:59:59+00'), (6, '2025-10-26 23:00:00+00');
SELECT id FROM t WHERE date_trunc('day', ts) = TIMESTAMPTZ '2025-10-26 00:00:00+02';
--> 2
--> 3
--> 4
--> 5
SELECT id FROM t WHERE date_trunc('minute', ts) <= TIMESTAMPTZ '2025-10-26 00:30:00+00';
--> 1
--> 2
--> 3

-- case: equal or both NULL is unknown if one is NULL
CREATE TABLE t (a INT, b INT);
INSERT INTO t VALUES (1, 2), (1, NULL), (NULL, NULL);
SELECT count(*) FROM t WHERE NOT (a = b OR (a IS NULL AND b IS NULL));
--> 1
SELECT a, b, a = b OR (a IS NULL AND b IS NULL) FROM t;
--> 1 | 2 | f
--> 1 | NULL | NULL
--> NULL | NULL | t
SELECT count(*) FROM t WHERE a = b OR (a IS NULL AND b IS NULL);
--> 1

-- case: a cast that changes values stays on the column
CREATE TABLE t (l INT[], big INT);
INSERT INTO t VALUES ([2], 300);
SELECT l = [1.5::DOUBLE], l IN ([1.5::DOUBLE], [2.5::DOUBLE]) FROM t;
--> f | f
SELECT TRY_CAST(big AS TINYINT) > 5, TRY_CAST(big AS TINYINT) NOT IN (1, 2) FROM t;
--> NULL | NULL

-- case: constants move across a comparison at the limits of a type
CREATE TABLE t (i INT, u UHUGEINT);
INSERT INTO t VALUES (5, 7);
SELECT i * -1 > (-2147483648)::INT, i * -1 <> (-2147483648)::INT FROM t;
--> t | t
SELECT u * 2::UHUGEINT < 340282366920938463463374607431768211454::UHUGEINT FROM t;
--> t

-- case: only text is sure to contain the empty text
CREATE TABLE t (l TEXT[], s TEXT);
INSERT INTO t VALUES (['a'], 'a');
SELECT contains(l, ''), contains(s, '') FROM t;
--> f | t

-- case: the day of a timestamp is compared with no day at all
CREATE TABLE t (ts TIMESTAMP);
INSERT INTO t VALUES ('2025-01-01 10:00'), ('infinity');
SELECT count(*) FROM t WHERE ts::DATE = 'infinity'::DATE;
--> 1
SELECT count(*) FROM t WHERE ts::DATE = TRY_CAST('never' AS DATE);
--> 0

-- case: a regular expression keeps its anchors
-- only in duckdb
CREATE TABLE t (s TEXT);
INSERT INTO t VALUES ('ab');
SELECT regexp_matches(s, 'a^b'), regexp_matches(s, 'a$b'), regexp_matches(s, 'a(?:)'), regexp_matches(s, '^ab$') FROM t;
--> f | f | t | t

-- case: bounds do not pass through a cast between days and instants
SET TimeZone = 'Asia/Tokyo';
CREATE TABLE t (d DATE, ts TIMESTAMPTZ);
INSERT INTO t VALUES ('2025-03-02', '2025-03-01 20:00:00+00');
SELECT d::TIMESTAMPTZ < TIMESTAMPTZ '2025-03-01 20:00:00+00', ts::DATE > DATE '2025-03-01' FROM t;
--> t | t

-- case: TRY leaves its input alone
CREATE TABLE t (i INT);
INSERT INTO t VALUES (1), (2147483647), (NULL);
SELECT i, TRY(i + 1) FROM t;
--> 1 | 2
--> 2147483647 | NULL
--> NULL | NULL
