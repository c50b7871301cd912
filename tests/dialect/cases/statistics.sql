CREATE TABLE v AS SELECT x::float8 FROM (VALUES ('NaN'), ('Infinity'), ('-Infinity'), ('2')) t(x);
CREATE TABLE single AS SELECT a.x, b.x AS y FROM v a, v b;
CREATE TABLE several AS SELECT x AS odd, i::float8 AS plain, place, CASE WHEN i = place THEN x ELSE 2 END AS mixed
FROM v, generate_series(1, 3) i, generate_series(1, 3) place;
SELECT var_pop('Infinity'::float8), regr_slope(0, 'NaN'::float8);
SELECT x, y, var_pop(x), stddev_pop(x), variance(x), stddev(x), covar_pop(y, x), covar_samp(y, x), corr(y, x),
  regr_slope(y, x) FROM single GROUP BY x, y;
SELECT x, y, regr_intercept(y, x), regr_r2(y, x), regr_sxx(y, x), regr_syy(y, x), regr_sxy(y, x), regr_avgx(y, x),
  regr_avgy(y, x) FROM single GROUP BY x, y;
SELECT x, var_pop(x) OVER (PARTITION BY x), stddev_pop(x) OVER (ORDER BY x ROWS CURRENT ROW) FROM v ORDER BY x;
SELECT odd, place, covar_pop(plain, mixed), covar_pop(mixed, plain), covar_samp(plain, mixed), regr_slope(mixed, plain)
FROM several GROUP BY odd, place;
SELECT odd, place, regr_sxy(plain, mixed), regr_intercept(mixed, plain), regr_sxx(mixed, plain), regr_r2(mixed, 1),
  regr_slope(mixed, 1), covar_pop(plain, mixed), covar_samp(plain, mixed) FROM several GROUP BY odd, place;
-- refused 22003
SELECT var_pop(mixed) FROM several;
SELECT var_pop(n)::text, stddev_pop(n * 1.50)::text, (variance(n) + 1)::text FROM (VALUES (2), (2)) v (n);
