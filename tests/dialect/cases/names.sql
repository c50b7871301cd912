CREATE TABLE S (Id int, "Store" text, Day date, ts timestamp, qty int, tags text[]);
INSERT INTO s VALUES (1, 'a', '2024-03-01', '2024-03-01 09:15', 7, '{x}'), (2, 'b', '2024-03-02', '2024-03-02 10:00', 12, '{y}');
SELECT * FROM s;
SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'names';
SELECT count(*), sum(qty), max(day), min(s.day), max(id) FROM s;
SELECT qty AS TotalQty, ID, "Store", S.QTY, 1 AS "Mixed" FROM s;
SELECT id::bigint, ts::date, CAST(qty + 1 AS text), (qty)::text::int, -qty, qty + 1, 1, 'a', NULL, true, 't'::bool FROM s;
SELECT 1::integer, 1::bigint, 1::smallint, 1::real, 1::float, 1::double precision, 1::numeric(3,1), 1::decimal(3,1), 'a'::varchar(3), 'a'::char, 'a'::character varying;
SELECT DATE '2024-01-01', TIMESTAMP '2024-01-01', INTERVAL '1 day', INTERVAL '1' day, TIME '10:00', '2024-01-01'::timestamp with time zone;
SELECT extract(year FROM day), date_part('year', day), date(ts), date_trunc('day', ts), ts AT TIME ZONE 'UTC' FROM s;
SELECT trim("Store"), trim(LEADING 'a' FROM "Store"), substring("Store" FROM 1), position('a' IN "Store"), "Store" COLLATE "C", upper("Store") FROM s;
SELECT coalesce(qty, 0), nullif(qty, 7), greatest(id, qty), CASE WHEN id = 1 THEN qty END, CASE id WHEN 1 THEN 0 ELSE qty END FROM s;
SELECT ARRAY[id], tags[1], tags[1:1], id IN (1), id BETWEEN 1 AND 2, "Store" LIKE 'a' ESCAPE '!', "Store" ~ 'a', id IS NULL, NOT true FROM s;
SELECT (SELECT max(id) FROM s), (SELECT 1 AS one)::text, (SELECT 1), EXISTS (SELECT 1), ARRAY(SELECT 1), 1 IN (SELECT 1), (VALUES (1));
SELECT row_number() OVER (ORDER BY id), sum(qty) OVER () FROM s ORDER BY row_number DESC;
SELECT grouping(id), count(*) FILTER (WHERE id = 1) FROM s GROUP BY ROLLUP (id);
SELECT current_date, current_schema, current_date::text, CURRENT_DATE - 1 WHERE false;
SELECT 0x1E+1, 0b11, 0O7, 0xFFFF_FFFF, '0x10', pg_catalog.date_part('year', DATE '2024-01-01');
VALUES (1, 'a');
SELECT column2, t.* FROM (VALUES (1, 'a')) t;
SELECT * FROM (VALUES (1, 'a')) t(x);

-- Those names can be used.
SELECT "Store", count(*) FROM s GROUP BY 1 ORDER BY count DESC, 1;
SELECT qty::text FROM s ORDER BY qty;
SELECT qty::text FROM s ORDER BY s.qty;
SELECT qty::text FROM s ORDER BY qty + 0;
SELECT qty::text, count(*) FROM s WHERE qty > 1 GROUP BY qty HAVING qty > 8;
SELECT date(ts), count(*) FROM s GROUP BY date ORDER BY date;
SELECT max, t.count FROM (SELECT max(id), count(*) FROM s) t;
SELECT max(id) FROM s UNION SELECT 0 ORDER BY max;
CREATE TABLE m AS SELECT id::bigint, ts::date, upper("Store") FROM s;
SELECT * FROM m;
CREATE VIEW V AS SELECT *, id + 1, lower("Store") FROM s;
SELECT * FROM v;

-- They hide no column of an outer query.
SELECT (SELECT qty::text), (SELECT qty + 1 AS qty) FROM s;
SELECT (SELECT 100 AS qty WHERE qty < 10) FROM s;
SELECT (SELECT count(*) FROM s WHERE id < count) FROM (SELECT count(*) FROM s) t;
SELECT l.* FROM s, LATERAL (SELECT 1 AS qty, qty + 1 AS next) l;

-- A subquery may repeat a name, in any letter case.
SELECT * FROM (SELECT sum(id), sum(qty), 1, 2 FROM s) t;
WITH both_ AS (SELECT * FROM s a JOIN s b ON a.id < b.id) SELECT * FROM (SELECT both_.* FROM both_) t;
SELECT "Qty", qty, t."Qty", * FROM (SELECT qty, qty * 10 AS "Qty" FROM s) t WHERE "Qty" > 100;
SELECT "Qty", sum(qty), sum("Qty") FROM (SELECT qty * 10 AS "Qty", qty FROM s) t GROUP BY "Qty";
SELECT qty, -qty AS "Qty" FROM s ORDER BY qty;
SELECT -qty AS "Qty", qty AS qty FROM s ORDER BY "Qty";
SELECT -qty AS "Qty" FROM s ORDER BY qty;
SELECT qty, -qty AS "Qty" FROM s UNION SELECT 0, 0 ORDER BY "Qty";
-- refused 42701
CREATE TABLE twice (a int, "A" int);

-- A join's shared columns come first.
CREATE TABLE l (a text, k int, j int);
CREATE TABLE r (j int, b text, k int);
CREATE TABLE o (c text, b text, k int);
INSERT INTO l VALUES ('a', 1, 2), ('only l', 3, 4);
INSERT INTO r VALUES (2, 'b', 1), (5, 'only r', 6);
INSERT INTO o VALUES ('c', 'b', 1);
SELECT * FROM l JOIN r USING (k);
SELECT * FROM l JOIN r USING (j, k);
SELECT * FROM l NATURAL JOIN r;
SELECT * FROM r NATURAL FULL JOIN l;
SELECT * FROM l RIGHT JOIN r USING (k, j) LEFT JOIN o USING (b);
SELECT * FROM l JOIN r USING (j, k) JOIN o USING (k);
SELECT * FROM l NATURAL JOIN r NATURAL JOIN o;
SELECT * FROM l JOIN (r JOIN o USING (b)) USING (j);
SELECT * FROM o, l JOIN r USING (j);
SELECT * FROM l JOIN r USING (j) JOIN o ON o.k = l.k;
SELECT l.*, r.* FROM l FULL JOIN r USING (k);
CREATE VIEW joined AS SELECT * FROM l JOIN r USING (k, j);
SELECT * FROM joined;

-- pg_catalog is searched first.
CREATE TABLE pg_namespace (nspname text);
SELECT count(*) FROM pg_namespace, o WHERE nspname = 'names';
SELECT count(*) FROM names.pg_namespace;
WITH pg_namespace AS (SELECT 1 AS own) SELECT * FROM pg_namespace;

SELECT * FROM (l JOIN r USING (k, j)) joined(first, second);
SELECT l.* AS ignored, (SELECT * FROM (SELECT 1 AS one) t) FROM l;
SELECT 1 AS "a name that is so long that its 63rd byte is the first of two: é, and more";
SELECT "Z".id FROM s "Z" WHERE EXISTS (SELECT 1 FROM s z WHERE z.id = "Z".id + 1);
SELECT z.id FROM s z WHERE EXISTS (SELECT 1 FROM s "Z" WHERE "Z".id = z.id + 1);
