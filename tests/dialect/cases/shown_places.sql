CREATE TABLE s (store text, n int, a numeric(12, 2), d numeric(12, 2), f float8, span interval);
INSERT INTO s VALUES ('a', 7, 10.01, 1.50, 2.5, '1 day'), ('a', 2, 10.03, NULL, 1, '2 days'), ('b', 50000, 20.50, 0.50, 0, NULL), ('c', -3, 0.05, NULL, NULL, NULL), ('d', NULL, NULL, 0, 3, '1 hour');
SELECT store, avg(a)::text, avg(n) || '%', concat(avg(d), 'x'), format('%s', avg(n)), avg(a)::varchar(6) FROM s GROUP BY 1;
SELECT store, avg(f)::text, avg(span)::text, avg(DISTINCT n)::text, (avg(a) FILTER (WHERE n > 2))::text FROM s GROUP BY 1;
SELECT store, coalesce(avg(d), 0)::text, avg(n) * 100 || '%', (avg(a) - avg(d))::text, round(avg(a), 1) || '%' FROM s GROUP BY 1;
SELECT store, sum(a) / sum(n) * 100 || '%', (sum(a) / 2 - 1)::text, abs(sum(n) / 2.0)::text, (-(sum(a) / 3))::text FROM s GROUP BY 1;
SELECT store, CASE WHEN avg(n) > 0 THEN avg(a) ELSE 0 END || '' FROM s GROUP BY 1;
SELECT (avg(a) OVER (PARTITION BY store))::text, (coalesce(d, 0) * 2)::text, (a / 3 / 7)::text, (1 + n / 8.0)::text FROM s;
SELECT (SELECT avg(a) || '' FROM s i WHERE i.n > o.n) FROM s o;
SELECT DISTINCT avg(a)::text FROM s WHERE n = 0 ORDER BY avg(a)::text;

-- The count of places decides the type, so it must be known before any row.
SELECT round(n, 1 + 1)::text, trunc(n, -1)::text, round(n, NULL) FROM s;
-- refused 0A000
SELECT round(a, CASE WHEN current_date > '2000-01-01' THEN 4 END)::text FROM s;
-- refused 0A000
SELECT round(n, p)::text FROM (VALUES (7, 1), (155, -1)) v(n, p);
