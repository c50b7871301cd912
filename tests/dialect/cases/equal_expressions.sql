CREATE TABLE plans AS SELECT * FROM (VALUES (date '2026-01-01', 3), (date '2026-01-20', 1)) v(day, n);

-- Calls differ by the names of their arguments.
SELECT day + make_interval(days => n) g, day + make_interval(months => n) h, count(*) FROM plans GROUP BY 1, 2;
SELECT day + make_interval(days => n) g FROM plans ORDER BY day + make_interval(months => n);
SELECT day + make_interval(0, 0, 0, n) g, day + make_interval(0, n) h, count(*) FROM plans GROUP BY 1, 2;

CREATE TABLE gaps AS SELECT * FROM (VALUES (1, 1, 'a'), (1, NULL, 'z'), (2, 1, 'b'), (2, NULL, 'y')) v(g, n, s);

-- Sorts differ by the place of their NULLs.
SELECT (SELECT s FROM gaps WHERE g = o.g ORDER BY n NULLS FIRST LIMIT 1) x, (SELECT s FROM gaps WHERE g = o.g ORDER BY n LIMIT 1) y FROM gaps o GROUP BY 1, 2 ORDER BY 1;
SELECT string_agg(s, '' ORDER BY n) FROM gaps GROUP BY g ORDER BY string_agg(s, '' ORDER BY n NULLS FIRST);
SELECT string_agg(s, '' ORDER BY n), string_agg(s, '' ORDER BY n NULLS FIRST) FROM gaps GROUP BY g ORDER BY 2;
SELECT (SELECT count(*) FROM gaps l CROSS JOIN gaps r) x, (SELECT count(*) FROM gaps l NATURAL JOIN gaps r) y FROM gaps GROUP BY 1, 2;
SELECT (SELECT x FROM (SELECT g, -g) q(x, y)) p, (SELECT x FROM (SELECT g, -g) q(y, x)) r FROM gaps GROUP BY 1, 2;
SELECT (SELECT x FROM (SELECT g x, -g y) q) p, (SELECT x FROM (SELECT g y, -g x) q) r FROM gaps GROUP BY 1, 2;

-- Windows differ by their functions.
SELECT min(s) OVER (PARTITION BY g) FROM gaps ORDER BY max(s) OVER (PARTITION BY g);

CREATE TABLE goods AS SELECT k, ('{"c":' || k % 2 || '}')::jsonb attrs FROM generate_series(1, 3) k;
CREATE TABLE lines AS SELECT i % 3 AS good FROM generate_series(1, 6) i;

-- A key with a subquery shows its value, not the form in which it is compared.
SELECT (SELECT attrs -> 'c' FROM goods WHERE k = good) g, count(*) FROM lines GROUP BY 1;
SELECT CASE WHEN k IN (SELECT good FROM lines) THEN attrs END g, count(*) FROM goods GROUP BY ROLLUP (1);
SELECT g, count(*) FROM (SELECT (SELECT attrs -> 'c' FROM goods WHERE k = good) g FROM lines) q GROUP BY 1;

-- A random key shows the value by which it was grouped.
SELECT count(*) = count(DISTINCT k) FROM (SELECT to_jsonb((random() * 50)::int) k FROM generate_series(1, 3000) GROUP BY 1) q;
SELECT count(*) = count(DISTINCT k) FROM (SELECT (SELECT to_jsonb((random() * 50)::int + 0 * i)) k FROM lines, generate_series(1, 500) i GROUP BY 1) q;
