CREATE TABLE sales (id int, g int, amount numeric(12, 2), bare numeric);
INSERT INTO sales VALUES (1, 1, 1.25, 1.50), (2, 1, 10, 2), (3, 2, NULL, 0.250), (4, 3, 7.10, 2);

CREATE TABLE totals AS SELECT g, sum(amount) AS x, coalesce(sum(amount), 0) AS y, max(amount) * 2 AS z FROM sales GROUP BY g;
INSERT INTO totals VALUES (4, 100000000000000000, 1.5, 1.500), (5, 5, 5, 5);
INSERT INTO totals VALUES (6, '1.5', '2.500', 0.5::float8);
ALTER TABLE totals ALTER x SET DEFAULT 2.5;
INSERT INTO totals (g) VALUES (7);
SELECT g, x::text, y::text, z || '', (x / 3)::text, (y + 1)::text, (x * y)::text FROM totals;
SELECT sum(x)::text, avg(y)::text, (sum(x) / nullif(sum(y), 0))::text, stddev(y)::text FROM totals;
CREATE TABLE copied (x numeric);
INSERT INTO copied SELECT x FROM totals;
SELECT x::text FROM copied;
UPDATE totals SET x = x + 1, y = 7 WHERE g = 5;
CREATE TABLE again AS SELECT g, x + y AS x FROM totals;
SELECT g, x::text FROM again;
SELECT g, round(y / (SELECT sum(y) FROM totals i WHERE i.g <= o.g), 6), (SELECT o.x / count(*) FROM sales)::text FROM totals o;
SELECT (y / 3)::text, (y / 4 + 1)::text FROM (SELECT y FROM totals EXCEPT ALL SELECT 5) s;
SELECT avg(y)::text, variance(y)::text FROM (SELECT y FROM totals EXCEPT ALL SELECT 5) s;
-- refused 0A000
SELECT x / 3 FROM (SELECT x FROM totals EXCEPT ALL SELECT 5) s;
-- refused 0A000
SELECT x::text FROM (SELECT x FROM totals EXCEPT ALL SELECT 5) s;

SELECT (x / 3)::text FROM unnest((ARRAY[100, 2.50])[1:2]) x;
SELECT (x / 3)::text FROM (SELECT ARRAY[100, 2.50] AS a) s, unnest(a) x;
SELECT round(x / 4) FROM (SELECT ARRAY[100000000000000000, 2.50] AS a) s, unnest(a) x;
SELECT x / 3 FROM unnest((ARRAY[100000000000000000, 2.50])[1:2]) x;
-- refused 0A000
SELECT x / 3 FROM (SELECT ARRAY[100000000000000000, 2.50] AS a) s, unnest(a) x;

SELECT z::text FROM sales, LATERAL (SELECT id / 7.0 AS y) l, LATERAL (SELECT y / 3 AS z) m;
SELECT id, (SELECT bare::text), (SELECT (o.bare / sum(i.id))::text FROM sales i WHERE i.g = o.g), (SELECT (SELECT o.bare || '' WHERE i.id > 0) FROM sales i WHERE i.id = o.id) FROM sales o;
SELECT id FROM sales o WHERE EXISTS (SELECT 1 FROM sales i WHERE i.id / o.bare > 2) AND id IN (SELECT id FROM sales i WHERE o.bare::text LIKE '%0' AND i.g <= o.g);
SELECT id, c, t FROM sales o LEFT JOIN LATERAL (SELECT count(*) AS c, (avg(o.bare + i.bare))::text AS t FROM sales i WHERE i.id < o.id) l ON true;
SELECT id, t FROM sales o, LATERAL (SELECT (o.bare / i.id)::text AS t FROM sales i ORDER BY i.id DESC LIMIT 2) l ORDER BY 1, 2;
SELECT (SELECT (x / 7)::text) FROM (VALUES (1::numeric), (1.00), (2.5)) v(x);
-- refused 0A000
SELECT (SELECT x::text) FROM (VALUES (1::numeric), (1.00)) v(x);
SELECT g, (mode() WITHIN GROUP (ORDER BY bare))::text, (percentile_disc(0.5) WITHIN GROUP (ORDER BY id / 7.0 DESC) / 3)::text FROM sales GROUP BY ROLLUP (g) ORDER BY g;
SELECT (percentile_disc(0.1) WITHIN GROUP (ORDER BY bare) FILTER (WHERE id <> 3))::text, (mode() WITHIN GROUP (ORDER BY bare) FILTER (WHERE false))::text FROM sales;
SELECT x::text, (x / 3)::text FROM (SELECT bare AS x FROM sales UNION ALL SELECT NULL EXCEPT SELECT 1.5) s;
SELECT g, x::text FROM (SELECT g, bare AS x FROM sales UNION ALL SELECT 9, NULL INTERSECT (SELECT 9, NULL::numeric UNION ALL SELECT 2, 0.25)) s;
SELECT x::text FROM (SELECT bare AS x FROM sales INTERSECT SELECT bare + 0 FROM sales WHERE id < 3 EXCEPT SELECT 7) s;
