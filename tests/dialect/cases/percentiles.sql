CREATE TABLE p AS SELECT n, i, i * 0.37 AS amount, (i * i)::float8 / 7 AS f, lpad(i::text, 3, '0') AS label,
  make_interval(months => i, days => i % 7, secs => i * 1.5) AS span
FROM generate_series(1, 300) n, generate_series(1, 300) i WHERE i <= n;
SELECT n, percentile_disc(0.07) WITHIN GROUP (ORDER BY i), percentile_disc(0.14) WITHIN GROUP (ORDER BY amount DESC),
  percentile_disc(ARRAY[0, 0.07, 0.28, 0.55, 1]) WITHIN GROUP (ORDER BY i) FROM p GROUP BY n ORDER BY n;
SELECT n, percentile_disc(0.07) WITHIN GROUP (ORDER BY label), percentile_disc(0.28) WITHIN GROUP (ORDER BY span),
  percentile_disc(ARRAY[0.55, 0.07]) WITHIN GROUP (ORDER BY label DESC) FROM p GROUP BY n ORDER BY n;
SELECT percentile_disc(0.07) WITHIN GROUP (ORDER BY i), percentile_disc(0.07) WITHIN GROUP (ORDER BY f)
FROM p WHERE n = 100;
SELECT n, percentile_cont(0.07) WITHIN GROUP (ORDER BY i), percentile_cont(0.9) WITHIN GROUP (ORDER BY amount DESC),
  percentile_cont(ARRAY[0, 0.33, 0.95]) WITHIN GROUP (ORDER BY f) FROM p GROUP BY n ORDER BY n;
SELECT n, percentile_cont(0.5) WITHIN GROUP (ORDER BY span), percentile_cont(0.33) WITHIN GROUP (ORDER BY span DESC),
  percentile_cont(ARRAY[0.1, 0.75]) WITHIN GROUP (ORDER BY span) FROM p GROUP BY n ORDER BY n;
