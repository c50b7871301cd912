CREATE TABLE t (n INT, rate DECIMAL(4, 2), wide DECIMAL(30, 2)) WITH (file_rows = 400, auto_compact = false);
INSERT INTO t SELECT i, 0.2 + i % 10 * 0.01, 0.2 + i % 10 * 0.01 FROM range(1000) r(i);

-- case: approximate quantiles keep a decimal's places
SELECT approx_quantile(rate, 0.45), approx_quantile(wide, 0.45), reservoir_quantile(rate, 0.45),
  reservoir_quantile(wide, 0.45, 2000), approx_quantile(rate, [0, 1]), reservoir_quantile(rate, [0, 1]) FROM t;
--> 0.24 | 0.24 | 0.24 | 0.24 | {0.20,0.29} | {0.20,0.29}
SELECT n % 10, approx_quantile(rate, 0.5), reservoir_quantile(rate, 0.5), reservoir_quantile(wide, [0.5]) FROM t
WHERE n % 10 < 2 GROUP BY 1;
--> 0 | 0.20 | 0.20 | {0.20}
--> 1 | 0.21 | 0.21 | {0.21}
SELECT q25, q75 FROM (SUMMARIZE SELECT rate FROM t);
--> 0.22 | 0.27

-- case: an approximate quantile lies between the least and the greatest value
SELECT approx_quantile(x, 0.9), approx_quantile(x::DOUBLE, [1]) FROM (VALUES (-100), (-200), (-300)) v(x);
--> -100 | {-100}
SELECT approx_quantile(9007199254740993::BIGINT, 0.5), approx_quantile(9999999999999999.99::DECIMAL(18, 2), 0.5);
--> 9007199254740993 | 9999999999999999.99
SELECT approx_quantile(TIMETZ '12:00:00+02', 0.5), approx_quantile(x, 0.5), approx_quantile(y, 0.5)
FROM (VALUES (TIMETZ '10:00:00+02', TIMETZ '01:00:00+05'), ('11:00:00+01', '02:00:00+05'), ('12:00:00+00', '03:00:00+05')) v(x, y);
--> 12:00:00+02 | 10:00:00+00 | 00:00:00+03

-- case: a reservoir is a fair sample of all rows, and of all parts
-- The median of 8,192 fair draws has a deviation of 0.55% of the range, so 10% is beyond all doubt.
CREATE TABLE many WITH (file_rows = 70000, auto_compact = false) AS SELECT i::INT AS n FROM range(200000) r(i);
SELECT reservoir_quantile(n, 0.5) BETWEEN 80000 AND 120000 FROM many;
--> t
SELECT reservoir_quantile(n, 0.5) BETWEEN 80000 AND 120000 FROM (FROM many UNION ALL SELECT 0 FROM range(9000));
--> t

-- case: a descending order counts under each name of a quantile
SELECT quantile(n, 0.25 ORDER BY n DESC), quantile_disc(n, 0.25 ORDER BY n DESC) FROM t WHERE n < 10;
--> 7 | 7
