CREATE TABLE t (n int, x numeric);
INSERT INTO t VALUES (1, 0.00000000001), (2, 0.00000000002), (3, 0);
SELECT n, x * 0.001 > 0, x * 0 = 0, sqrt(x) > 0 FROM t;
SELECT var_pop(x) = 0, stddev_pop(x) = 0 FROM t WHERE n = 1;
SELECT stddev_pop(x) > 0 FROM t;
-- refused 22003
SELECT count(*) FROM t WHERE x * x > 0;
-- refused 22003
SELECT var_pop(x) > 0 FROM t;
-- refused 22003
SELECT avg(CASE WHEN n = 1 THEN 0.00000000000000000001 ELSE 0 END) > 0 FROM t;
-- refused 22003
WITH w AS (SELECT power(x, 2) AS square FROM t) SELECT count(*) FROM w WHERE 0 < square;
SELECT power(x, 7.5) > 0 FROM t;
SELECT round(sum(n * exp(-30.0 * n)), 14) FROM t;
SELECT n, (x * 0.5)::text, (x * 0.5) / 3 > 0 FROM t WHERE x * 0.5 <> 0;
SELECT round(sum(x * x), 6), round(variance(x), 6), round(sum(power(x, 2)), 6) FROM t;
SELECT round(sum(power(0.8, d)), 4), round(sum(exp(-0.5 * d) * 0.25), 4), count(*) FILTER (WHERE 0.5 ^ d > 0.01) FROM generate_series(1, 365) d;
SELECT GROUPING(n), nullif(stddev(x), 0) > 0 FROM t GROUP BY ROLLUP (n);

CREATE TABLE shifts AS SELECT 1259::smallint AS hhmm, 900::smallint AS rate FROM generate_series(1, 2);

-- An integer constant widens a smallint in these too.
SELECT hhmm % 100 * rate, mod(hhmm, 100) * rate, to_hex(hhmm & 255), (hhmm | 1) * rate, pg_typeof(hhmm % rate) FROM shifts;
SELECT lag(hhmm, 1, 0) OVER () * rate, pg_typeof(lead(hhmm, 1) OVER ()), lead(hhmm, 1, 0) OVER () FROM shifts;
SELECT regr_count(hhmm, rate), regr_count(hhmm, rate) - 3, (sum(regr_count(hhmm, rate)) OVER () / 4)::float8 FROM shifts;
SELECT regr_count(hhmm, rate) OVER () - 3 FROM shifts;
