CREATE TABLE t AS SELECT i AS id, nullif(i % 5, 4) AS n, nullif(i % 7, 6) AS m, (i / 4.0)::numeric(9, 2) AS a FROM generate_series(1, 5000) i;
SELECT id, round(m / nullif(n, 0.0), 6), m / nullif(n, 0), m / nullif(n, 0::float8), m / nullif(n, 0::real), m / nullif(n, '0') FROM t WHERE id < 40;
SELECT id, nullif(a, 0::float8) / 3, round(nullif(n, a) / 2, 2), nullif(n, (SELECT min(m) FROM t)) / 2 FROM t WHERE id < 40;
SELECT n, round(sum(m) / nullif(sum(n), 0.0), 6), round(count(m) / nullif(count(*), 0.00), 6) FROM t GROUP BY n;
SELECT n <> 0 AND m / n > 1, n = 0 OR m / n > 1, m > 2 AND n <> 0 AND a / n > 500, NOT (n = 0 OR m < 3 OR id % n = 0), count(*), sum(id) FROM t GROUP BY 1, 2, 3, 4;
SELECT CASE WHEN id % 3 = 0 THEN n <> 0 AND (m = 0 OR id / n / m > 300) END, count(*), sum(id) FROM t GROUP BY 1;
SELECT bool_or(id < 0 AND 1 / (id - id) > 0), bool_and(id > 0 AND 9000 / id > 0) FROM t;
