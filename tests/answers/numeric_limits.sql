-- case: a float is rounded before it is checked against an integer's range
SELECT 32767.7::DOUBLE::SMALLINT;
--> ERROR 22003
SELECT TRY_CAST(127.5::REAL AS TINYINT), TRY_CAST(255.5::DOUBLE AS UTINYINT), TRY_CAST(2147483647.5::DOUBLE AS INT);
--> NULL | NULL | NULL
SELECT (-128.4)::DOUBLE::TINYINT, (-0.4)::DOUBLE::UINTEGER, 32767.4::DOUBLE::SMALLINT;
--> -128 | 0 | 32767

-- case: text with an exponent
SELECT '7e-9'::DECIMAL(10,2), '5e-3'::DECIMAL(10,2), '-4.9e-3'::DECIMAL(10,2), '0.00001e5'::DECIMAL(4,1);
--> 0.00 | 0.01 | 0.00 | 1.0
SELECT '100000e-3'::DECIMAL(5,2), '7e-9'::INT, '0.7e-1'::INT, '12345e-2'::TINYINT, '7e-9'::HUGEINT, '0e99999'::INT;
--> 100.00 | 0 | 0 | 123 | 0 | 0
SELECT TRY_CAST('9.9995e2' AS DECIMAL(4,1)), TRY_CAST('1e99999' AS HUGEINT), TRY_CAST('1e' AS INT), '0x1e1'::INT;
--> NULL | NULL | NULL | 481

-- case: a number that does not fit is an overflow, whatever it is cast from
SELECT '300'::TINYINT;
--> ERROR 22003
SELECT '1e5'::DECIMAL(4,1);
--> ERROR 22003
SELECT 127.5::TINYINT;
--> ERROR 22003
SELECT '3 00'::TINYINT;
--> ERROR 22P02

-- case: casts to a decimal
-- only in duckdb
SELECT 99.94::DECIMAL(3,1), (-0.7)::DECIMAL(38,10)::DECIMAL(4,4), TRY_CAST(99.95 AS DECIMAL(3,1));
--> 99.9 | -0.7000 | NULL
SELECT 1e22::DECIMAL(38,10), 123456.7::REAL::DECIMAL(18,3), '0.5000000000000000000000000000000000000000000001'::HUGEINT;
--> 10000000000000000000000.0000000000 | 123456.700 | 1

-- case: partial sums that overflow together
CREATE TABLE t (x DECIMAL(38,18)) WITH (file_rows = 1, auto_compact = false);
INSERT INTO t VALUES (88000000000000000000), (88000000000000000000);
SELECT sum(x) FROM t;
--> ERROR 22003
SELECT avg(x) FROM t;
--> ERROR 22003
SELECT sum(x) OVER () FROM t;
--> ERROR 22003

-- case: a sum at the edge of its type
CREATE TABLE t (k INT, x DECIMAL(38,0), h HUGEINT) WITH (file_rows = 1, auto_compact = false);
INSERT INTO t VALUES (1, repeat('9', 38), '170141183460469231731687303715884105727'), (1, 1, 1), (2, -1, -1);
SELECT sum(x) FROM t WHERE k = 1 GROUP BY k;
--> ERROR 22003
SELECT sum(h) FROM t WHERE k = 1;
--> ERROR 22003
SELECT sum(x) FROM t;
--> 99999999999999999999999999999999999999

-- case: compensated sums, and averages of times
-- only in duckdb
SELECT fsum(x), favg(x) FROM (VALUES (1::DOUBLE), ('inf'), (2)) v(x);
--> Infinity | Infinity
SELECT avg(to_microseconds(x)) FROM (VALUES (10), (10), (12)) v(x);
--> 00:00:00.00001
SELECT epoch_us(avg(make_timestamp(x))) FROM (VALUES (-1), (-2), (-2)) v(x);
--> -2

-- case: rounding to tens and beyond
SELECT round(700::DECIMAL(3,0), -3), round(-9999::DECIMAL(4,0), -1), round(499.9, -3), trunc(999.9, -3);
--> 1000 | -10000 | 0 | 0
SELECT round(x, -9), trunc(x, -9) FROM (VALUES (1.5), (NULL)) v(x);
--> 0 | 0
--> NULL | NULL
SELECT round(127::TINYINT, -1);
--> ERROR 22003
SELECT round(9223372036854775807, -19);
--> ERROR 22003
SELECT round(repeat('9', 38)::DECIMAL(38,0), -1);
--> ERROR 22003
SELECT round(9223372036854775804, -1), trunc(18446744073709551615::UBIGINT, -19);
--> 9223372036854775800 | 10000000000000000000
SELECT round('inf'::DOUBLE, -1), round('nan'::DOUBLE, -1), trunc(5::DOUBLE, -400);
--> Infinity | NaN | 0
SELECT round(1.7e308, -308);
--> ERROR 22003

-- case: functions at the ends of their range
SELECT atanh(-1), atanh(1), bit_count(-1::HUGEINT);
--> -Infinity | Infinity | 128

-- case: printf with a thousands separator
SELECT printf('%,.0f', -1200), printf('%,d', -1200), printf('%,.0f', 18446744073709551615::UBIGINT);
--> -1,200 | -1,200 | 18,446,744,073,709,551,615
SELECT printf('%,.2f', -1200);
--> ERROR 22000

-- case: casts to and from BIGNUM
SELECT '8.7'::BIGNUM, '-99.5'::BIGNUM, '-0.3'::BIGNUM, '.5'::BIGNUM, 8.7::DOUBLE::BIGNUM, (-0.3)::DOUBLE::BIGNUM;
--> 9 | -100 | 0 | 1 | 9 | 0
SELECT 72057594037927936::BIGNUM, '-18446744073709551616'::BIGNUM::HUGEINT;
--> 72057594037927936 | -18446744073709551616
SELECT TRY_CAST('x' AS BIGNUM), TRY_CAST('-1'::BIGNUM AS UTINYINT), TRY_CAST('340282366920938463463374607431768211457'::BIGNUM AS INT);
--> NULL | NULL | NULL
SELECT '128'::BIGNUM::TINYINT;
--> ERROR 22003

-- case: arithmetic on BIGNUM
SELECT x - x, x + -x = '0'::BIGNUM, -x = ('-' || x::TEXT)::BIGNUM FROM (SELECT repeat('7', 30)::BIGNUM AS x);
--> 0 | t | t
SELECT count(DISTINCT s), max(s) FROM (SELECT sum(200::BIGNUM) OVER (ORDER BY i ROWS 99 PRECEDING) s FROM range(500) r(i));
--> 100 | 20000
SELECT 1.5::BIGNUM, 5::BIGNUM::DECIMAL(3,1), 5::BIGNUM::REAL, TRY_CAST(100::BIGNUM AS DECIMAL(3,1)), TRY_CAST('.' AS BIGNUM);
--> 2 | 5.0 | 5 | NULL | NULL

-- case: unsigned integers do not wrap below zero
CREATE TABLE t (u UTINYINT, h UHUGEINT, b BIGNUM);
INSERT INTO t VALUES (0, 0, 5), (1, '340282366920938463463374607431768211455', 7);
SELECT sum(-u) FROM t;
--> ERROR 22003
SELECT -u, -b FROM t WHERE u = 0;
--> 0 | -5
SELECT 256::UHUGEINT - h FROM t;
--> ERROR 22003

-- case: long shifts and wide formats
SELECT (-5) >> 40, (-5)::HUGEINT >> 200, 5 >> 40, printf('%ld', -18446744073709551617);
--> -1 | -1 | 0 | -18446744073709551617

-- case: a number beyond the range of a float
SELECT '1e400'::DOUBLE;
--> ERROR 22003
SELECT TRY_CAST('-1e39' AS REAL), TRY_CAST(340282366920938463463374607431768211455::UHUGEINT AS REAL), '-inf'::REAL;
--> NULL | NULL | -Infinity
SELECT INTERVAL '1 day' * 9999999999;
--> ERROR 22003

-- case: moments of values far from zero
CREATE TABLE t (x DOUBLE) WITH (file_rows = 2, auto_compact = false);
INSERT INTO t VALUES (1e9), (1e9), (1e9), (1e9 + 4);
SELECT round(skewness(x), 6), round(kurtosis(x), 6) FROM t;
--> 2 | 4

-- case: what has no value is not given one
SELECT list_cosine_similarity([1, 0], [0, 0]), list_cosine_similarity([1e100, 0], [1e100, 0]);
--> NaN | 1
SELECT factorial(-1);
--> ERROR 22003

-- case: a constant has no correlation and no slope
CREATE TABLE points AS SELECT range::DOUBLE AS y, 3.0::DOUBLE AS x FROM range(5);
SELECT corr(y, x), corr(x, y), regr_slope(y, x), regr_intercept(y, x), regr_r2(y, x), regr_slope(x, y) FROM points;
--> NULL | NULL | NULL | NULL | NULL | 0

-- case: finite floats do not overflow to infinity
-- only in duckdb
CREATE TABLE vast AS SELECT 1e308::DOUBLE AS x, 3e38::REAL AS r, i FROM range(3) t(i);
SELECT TRY(x * 10), TRY(x + x), TRY(-x - x), TRY(x / 0.1), TRY(r + r), TRY(exp(x)), TRY(x ^ 2), TRY(degrees(x)) FROM vast WHERE i = 0;
--> NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL
SELECT x * 10 FROM vast;
--> ERROR 22003
SELECT sum(x) FROM vast;
--> ERROR 22003
SELECT i // 2, avg(x) FROM vast GROUP BY 1;
--> ERROR 22003
SELECT fsum(x) FROM vast;
--> ERROR 22003
SELECT product(x) FROM vast;
--> ERROR 22003
SELECT x / 0, x * 'inf'::DOUBLE, exp('inf'::DOUBLE), 0 ^ -x, exp(-x) FROM vast WHERE i = 0;
--> Infinity | Infinity | Infinity | Infinity | 0
SELECT sum(if(i = 0, 'inf'::DOUBLE, 1)) FROM vast;
--> Infinity

-- case: the sums of other groups do not overflow together
CREATE TABLE apart AS SELECT i // 64 AS k, if(i % 64 = 0, 1e308, 0)::DOUBLE AS x FROM range(128) t(i);
SELECT k, sum(x) FROM apart GROUP BY k;
--> 0 | 1e+308
--> 1 | 1e+308

-- case: a sum is compared with the largest unsigned integers
CREATE TABLE hashes (h UBIGINT, wide UHUGEINT);
INSERT INTO hashes VALUES (5, 5), (15000000000000000000, 300000000000000000000000000000000000000);
SELECT count(*) FROM hashes WHERE h + 1 > 12000000000000000000::UBIGINT;
--> 1
SELECT count(*) FROM hashes WHERE wide + 1::UHUGEINT > 200000000000000000000000000000000000000::UHUGEINT;
--> 1

-- case: neither 256 zeros nor true fit where they are too large
SELECT TRY_CAST('1' || repeat('0', 274) AS HUGEINT), TRY_CAST('1' || repeat('0', 280) AS UHUGEINT);
--> NULL | NULL
SELECT TRY_CAST(true AS DECIMAL(1, 1)), false::DECIMAL(1, 1), true::DECIMAL(2, 1);
--> NULL | 0.0 | 1.0

-- case: the text of each power of two reads back
SELECT count(*) FROM (SELECT power(2::FLOAT8, n) AS x FROM range(-1000, 1024) r(n)) powers
WHERE x::TEXT::FLOAT8 <> x OR concat(x, '')::FLOAT8 <> x;
--> 0
