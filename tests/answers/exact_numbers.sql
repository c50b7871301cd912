-- case: sums and means of UHUGEINT
CREATE TABLE t (k INT, u UHUGEINT) WITH (file_rows = 1, auto_compact = false);
INSERT INTO t VALUES (1, '170141183460469231731687303715884105728'), (1, '170141183460469231731687303715884105727'), (2, 9007199254740993), (2, 1), (2, NULL);
SELECT k, sum(u), avg(u) FROM t GROUP BY k;
--> 1 | 340282366920938463463374607431768211455 | 1.7014118346046923e+38
--> 2 | 9007199254740994 | 4.503599627370497e+15
SELECT sum(u) FROM t;
--> ERROR 22003
SELECT avg(u), sum(DISTINCT u) FILTER (k = 2), sum(u) FILTER (k = 3) FROM t;
--> 8.507059173023462e+37 | 9007199254740994 | NULL
SELECT sum(u) OVER (ORDER BY u), avg(u) OVER () FROM t WHERE k = 2 AND u IS NOT NULL;
--> 1 | 4.503599627370497e+15
--> 9007199254740994 | 4.503599627370497e+15
SELECT list_sum([9007199254740993::UHUGEINT, 2::UHUGEINT]), sum(9007199254740993::UHUGEINT) FROM t;
--> 9007199254740995 | 45035996273704965

-- case: wide integers are rounded without doubles
-- only in duckdb
CREATE TABLE t AS SELECT 9007199254740993 AS b, 18446744073709551615::UBIGINT AS ub,
  -99999999999999999999999999999999999991 AS h, '340282366920938463463374607431768211445'::UHUGEINT AS u;
SELECT ceil(b), floor(b), ceiling(ub), floor(h), ceil(u) FROM t;
--> 9007199254740993 | 9007199254740993 | 18446744073709551615 | -99999999999999999999999999999999999991 | 340282366920938463463374607431768211445
SELECT round(u), round(u, -1), round_even(u, -1) FROM t;
--> 340282366920938463463374607431768211445 | 340282366920938463463374607431768211450 | 340282366920938463463374607431768211440
SELECT round(u, -3) FROM t WHERE floor(b) = 9007199254740993;
--> 340282366920938463463374607431768211000
SELECT round(u, -4) FROM t;
--> 340282366920938463463374607431768210000
SELECT round(u, -7) FROM t;
--> ERROR 22003

-- case: halves go to the even digit
CREATE TABLE t (x DECIMAL(30,4));
INSERT INTO t VALUES (12345678901234567890.125), (-12345678901234567890.135), (0.1251), (25.0001), (-25), (NULL);
SELECT round_even(x, 2), roundbankers(x, -1), round_even(x, 0), round_even(x, 9) FROM t;
--> 12345678901234567890.12 | 12345678901234567890 | 12345678901234567890 | 12345678901234567890.1250
--> -12345678901234567890.14 | -12345678901234567890 | -12345678901234567890 | -12345678901234567890.1350
--> 0.13 | 0 | 0 | 0.1251
--> 25.00 | 30 | 25 | 25.0001
--> -25.00 | -20 | -25 | -25.0000
--> NULL | NULL | NULL | NULL
SELECT round_even(9007199254740993, 0), round_even(9007199254741005, -1), round_even(-35, -1), round_even(9.95, 1), round_even(2.5::DOUBLE, 0);
--> 9007199254740993 | 9007199254741000 | -40 | 10.0 | 2
SELECT round_even(9223372036854775807, -1);
--> ERROR 22003

-- case: a float with no more places stays as it is
SELECT trunc(0.29::DOUBLE, 2), trunc(4.35::REAL, 2), round(1234567890123456.8::DOUBLE, 3), round(0.1::DOUBLE, 30);
--> 0.29 | 4.35 | 1.2345678901234568e+15 | 0.1

-- case: remainders
-- only in duckdb
CREATE TABLE t AS SELECT (-128)::TINYINT AS a, (-2147483648)::INT AS b, (-9223372036854775808)::BIGINT AS c,
  '-170141183460469231731687303715884105728'::HUGEINT AS d, (-1)::TINYINT AS m, 99999999999999999999999999999999999997::DECIMAL(38,0) AS w;
SELECT a % m, b % m, mod(c, m), d % m, b % -1 FROM t;
--> 0 | 0 | 0 | 0 | 0
SELECT b // m FROM t;
--> ERROR 22003
SELECT w % 2.5, -w % 0.4, 7.25 % w, w % 0.0, sum(w) OVER () % 10.00 FROM t;
--> 2.0 | -0.2 | 7.25 | NULL | 7.00

-- case: decimals in printf and format
-- only in duckdb
CREATE TABLE t AS SELECT -12345678901234567890.125 AS x;
SELECT printf('%.2f %,.0f %f %.21e', x, x, x, x), format('{} {:,.4f} {:.22g}', x, x, x) FROM t;
--> -12345678901234567890.13 -12,345,678,901,234,567,890 -12345678901234567890.125000 -1.234567890123456789013e+19 | -12345678901234567890.125 -12,345,678,901,234,567,890.1250 -12345678901234567890.13
SELECT printf('%.2f %.1f %.20f %.0f %.2f', 2.675, 9.96, 0.1, 0.4, 0.004), format('{} {} {}', 1.50, 0.00, 0.05);
--> 2.68 10.0 0.10000000000000000000 0 0.00 | 1.5 0.0 0.05
SELECT printf('[%08.2f][%-7.1f][%+6.1f][%g][%e][%.1e]', -1.5, 1.5, 1.5, 1500.00, 0.0, 9.99), format('[{:*^7.2f}][{:6}]', 1.5, 1.5);
--> [-0001.50][1.5    ][  +1.5][1500][0.000000e+00][1.0e+01] | [*1.50**][   1.5]
SELECT printf('%d', 1.5);
--> ERROR 22000

-- case: numbers in JSON
CREATE TABLE t AS SELECT '{"a": 12345678901234567890.123456789, "b": 1.005, "c": 1e30, "d": 9007199254740993.0}'::JSON AS j;
SELECT (j->'a')::DECIMAL(38,9), j->>'a', (j->'b')::DECIMAL(3,2), (j->'c')::HUGEINT, (j->'d')::BIGINT, (j->'a')::DOUBLE FROM t;
--> 12345678901234567890.123456789 | 12345678901234567890.123456789 | 1.01 | 1000000000000000000000000000000 | 9007199254740993 | 1.2345678901234567e+19
SELECT json_transform(j, '{"a": "DECIMAL(30,10)"}').a, (j::MAP(TEXT, DECIMAL(38,2)))['a'], json_type(j, 'a') FROM t;
--> 12345678901234567890.1234567890 | 12345678901234567890.12 | DOUBLE
SELECT '0.1'::JSON::DECIMAL(38,30), '2.5'::JSON::INT, json('[0.12345678901234567891,1.5]'), TRY_CAST('1e30'::JSON AS DECIMAL(9,0));
--> 0.100000000000000000000000000000 | 3 | [0.12345678901234567891,1.5] | NULL

-- case: UHUGEINT beside a signed integer
CREATE TABLE t AS SELECT 9007199254740993::UHUGEINT AS u, '340282366920938463463374607431768211455'::UHUGEINT AS top,
  2 AS i, 9007199254740992::HUGEINT AS h;
SELECT u % i, u + i, h - u, u * -i, coalesce(u, i::TINYINT), greatest(u, h), top - 1 FROM t;
--> 1 | 9007199254740995 | -1 | -18014398509481986 | 9007199254740993 | 9007199254740993 | 340282366920938463463374607431768211454
SELECT u = h, u > h, top > -1, top > i, h IN (u, top), u BETWEEN -1 AND h, top IN (SELECT i FROM t) FROM t;
--> f | t | t | t | f | f | f
SELECT count(*) FROM t a JOIN t b ON a.u = b.h;
--> 0
SELECT top + i FROM t;
--> ERROR 22003

-- case: a decimal becomes the nearest float
CREATE TABLE t AS SELECT 0.1::DECIMAL(38,30) AS a, 9007199254740993.0000001 AS b, 16777217.1 AS c, 0.00000000000000000000007 AS d;
SELECT a::DOUBLE, a = 0.1::DOUBLE, b::DOUBLE, c::REAL, d::DOUBLE, (-b)::DOUBLE FROM t;
--> 0.1 | t | 9.007199254740994e+15 | 1.6777218e+07 | 7e-23 | -9.007199254740994e+15
SELECT (-9007199254740993)::HUGEINT::DOUBLE, 18446744073709553665::DOUBLE, TRY_CAST('+-1' AS DOUBLE);
--> -9.007199254740992e+15 | 1.8446744073709556e+19 | NULL

-- case: a float that shows a half is rounded as one
CREATE TABLE t AS SELECT unnest([0.285, -1.005, 0.28499999, 9.995])::DOUBLE AS x;
SELECT TRY_CAST(x AS DECIMAL(3,2)), x::REAL::DECIMAL(9,2) FROM t WHERE x <> 0.28499999;
--> 0.29 | 0.29
--> -1.01 | -1.01
--> NULL | 10.00
SELECT x::DECIMAL(3,2) FROM t WHERE x = 0.28499999;
--> 0.28
SELECT x::DECIMAL(3,2) FROM t;
--> ERROR 22003

-- case: a quantile of decimals is the nearest
-- only in duckdb
SELECT quantile_cont(x, 0.9), quantile_cont(x, 0.29), quantile_cont(x * 100 - 100, 0.29) FROM (VALUES (1.00), (1.01)) v(x);
--> 1.01 | 1.00 | 0.29

-- case: a number in quotes is not rounded to what it is compared with
CREATE TABLE t AS SELECT 1.5::DECIMAL(4,1) AS d, 1 AS i, TIMESTAMP_S '2025-01-01' AS s;
SELECT d = '1.54', d < '1.54', '1.46' < d, d = '1.500', d IN ('1.54', '7'), d BETWEEN '1.51' AND '2', d = '154e-2' FROM t;
--> f | t | t | t | f | f | f
SELECT i = '1.4', i < '1.4', i = '1.0', i NOT IN ('0.6', '1.4'), '1.4' IN (i, 7), s < '2025-01-01 00:00:00.4', coalesce(nullif(d, d), '1.54') FROM t;
--> f | t | t | t | f | t | 1.54
SELECT count(*) FROM t WHERE d >= '1.500000000000000000001';
--> 0
SELECT CASE WHEN i = 2 THEN d ELSE '1.55' END, greatest(d, '1.55'), d + '0.04', '1.54' IN (SELECT d FROM t), [d, '1.55'][2],
  lag(d, 1, '1.55') OVER (), (SELECT max(x) FROM (VALUES (1.5), ('1.55')) v(x)) FROM t;
--> 1.55 | 1.55 | 1.54 | f | 1.55 | 1.55 | 1.55
DELETE FROM t WHERE d <= '1.49';
SELECT count(*) FROM t;
--> 1

-- case: a histogram's boundaries keep their fractions
SELECT map_values(histogram(i, [0.5, 1.5])), map_values(histogram_exact(i, [0.6])) FROM range(3) r(i);
--> {1,1,1} | {0,3}

-- case: an integer is not rounded to be compared with a REAL
CREATE TABLE t AS SELECT 16777217 AS i, 16777216::REAL AS r;
SELECT i = r, i > r, r = 16777217, r = 16777216, i IN (r, 0), i IN (SELECT r FROM t), i BETWEEN 0 AND r FROM t;
--> f | t | f | t | f | f | f

-- case: text is not rounded to equal a number
CREATE TABLE texts AS FROM (VALUES ('1.5', 2), ('2', 2), ('2.004', 2), ('2.0', 2), ('3000000000', 2)) v(s, n);
SELECT count(*) FILTER (s = 2), count(*) FILTER (s = n), count(*) FILTER (s IN (2, 7)), count(*) FILTER (s = 2.00) FROM texts;
--> 2 | 2 | 2 | 2
SELECT count(*) FROM texts a JOIN (SELECT DISTINCT n FROM texts) b ON a.s = b.n;
--> 2

-- case: underscores in long numbers
SELECT x::DOUBLE = replace(x, '_', '')::DOUBLE AND x::REAL = replace(x, '_', '')::REAL FROM (VALUES
  ('1_001_206_275_366_299'), ('9_007_199_254_740_993'), ('-123_456_789_012_345_678_901_234_567_890.5e-1_0')) t(x);
--> t
--> t
--> t

-- case: text beside a number keeps all its places
CREATE TABLE spelled AS FROM (VALUES (1, '1.0000000000000000001'), (2, '0.99999999999999999999'),
  (3, '1.00000000000000000000000'), (4, '10000000000000000000001e-22'), (5, '1e-40'), (6, '-1e-40'), (7, '100e-2')) v(n, s);
SELECT n FROM spelled WHERE s = 1;
--> 3
--> 7
SELECT n FROM spelled WHERE s IN (0, 1.0);
--> 3
--> 7
SELECT n FROM spelled JOIN range(2) r(i) ON s = i;
--> 3
--> 7
SELECT n FROM spelled WHERE s::JSON < 1 AND s::JSON > 0;
--> 2
--> 5
SELECT n FROM spelled WHERE n = 1 AND s = 1::BIGNUM;
--> ERROR 22003
SELECT n FROM spelled WHERE s = 1::DECIMAL(38, 10);
--> ERROR 22003

-- case: approx_count_distinct is exact
CREATE TABLE visits AS SELECT i % 2 AS shop, i % 30000 AS visitor FROM range(90000) r(i);
SELECT shop, approx_count_distinct(visitor), approx_count_distinct('v' || visitor) FILTER (visitor < 5000) FROM visits GROUP BY 1;
--> 0 | 15000 | 2500
--> 1 | 15000 | 2500
SELECT DISTINCT approx_count_distinct(visitor) OVER () FROM visits WHERE visitor < 1234;
--> 1234

-- case: fmod and a list's distinct count are exact
SELECT fmod(1e16::DOUBLE, 3), fmod(-7, 3), fmod(7, -3), fmod(6, -3), fmod(5.5, 2), list_approx_count_distinct(range(100));
--> 1 | 2 | -2 | 0 | 1.5 | 100
