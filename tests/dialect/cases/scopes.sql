CREATE TABLE sales (id int, store int, cents bigint, amount numeric(10, 2), day date);
INSERT INTO sales VALUES (1, 1, 250, 2.50, '2026-01-05'), (2, 1, 750, 7.50, '2026-01-20'), (3, 2, 60000, 600, '2026-02-03'), (4, 2, 1250, NULL, '2026-02-27');
CREATE TABLE kept ("ID" int, sale int);
INSERT INTO kept VALUES (70, 1), (80, 2);
CREATE TABLE stores (id int, name text, target int);
INSERT INTO stores VALUES (1, 'north', 300), (2, 'south', 800), (3, 'west', 70000);
SELECT to_char(day, 'Dy') AS "Day", count(*) FROM sales GROUP BY "Day";
SELECT to_char(day, 'Dy') AS "Day", count(*) FROM sales GROUP BY ROLLUP ("Day");
SELECT cents / 1000 AS "Cents", count(*) FROM sales GROUP BY "Cents" HAVING sum(cents) > 1000;
SELECT cents / 1000 AS "Cents", cents FROM sales GROUP BY "Cents", cents;
SELECT cents / 1000 AS "Cents", count(*) FROM sales GROUP BY GROUPING SETS (("Cents"), (cents));
SELECT store AS "K", day > '2026-01-10' AS k, count(*) FROM sales GROUP BY "K", k;
SELECT store AS k, id / 4 AS "K", count(*) FROM sales GROUP BY k, id / 4;
-- refused 42702
SELECT id FROM sales WHERE NOT EXISTS (SELECT 1 FROM kept WHERE sale = id);
-- refused 42702
SELECT id FROM sales WHERE id IN (SELECT id FROM kept);
-- refused 42702
SELECT id, (SELECT sum("ID" + id) FROM kept) FROM sales;
-- refused 42702
SELECT id, (SELECT max("ID") FROM kept GROUP BY sale HAVING sale = id) FROM sales;
SELECT "ID", (SELECT count(*) FROM sales WHERE cents > "ID" * 10) FROM kept;
SELECT id, "ID" FROM sales JOIN kept ON sale = id;
-- refused 42702
SELECT id, n FROM sales, LATERAL (SELECT count(*) AS n FROM kept WHERE sale = id) k;
-- refused 42702
SELECT id, (SELECT sale FROM kept ORDER BY abs(sale - id), sale LIMIT 1) FROM sales;
SELECT (SELECT max("Stores".id + target) FROM stores) FROM sales "Stores";
SELECT k."ID" FROM sales, kept k WHERE sale + id = 3 ORDER BY id;
SELECT id, "ID" FROM sales JOIN stores USING (id) JOIN kept ON sale = id;
WITH "Sales" AS (SELECT * FROM sales WHERE store = 1) SELECT (SELECT count(*) FROM "Sales"), (SELECT count(*) FROM sales);
-- refused 0A000
WITH "T" AS (SELECT 1 AS n) SELECT * FROM (WITH t AS (SELECT 2 AS n) SELECT * FROM "T" UNION ALL SELECT * FROM t) u;
-- refused 0A000
SELECT count(*) FROM sales NATURAL JOIN kept;
-- refused 0A000
SELECT * FROM sales NATURAL JOIN (SELECT 1 AS "ID", 2 AS store) k;
-- refused 0A000
SELECT * FROM sales NATURAL LEFT JOIN kept;
-- refused 42601
SELECT sum(cents) OVER "W", sum(cents) OVER w FROM sales WINDOW w AS (PARTITION BY store), "W" AS ();
SELECT id FROM stores WHERE EXISTS (SELECT 1 FROM sales JOIN (SELECT id + 1 AS wanted) w ON store = wanted);
SELECT id, (SELECT count(*) FROM (SELECT max(cents) AS target FROM sales) best, (SELECT * FROM sales WHERE cents > target) good) FROM stores;
SELECT id, (SELECT sum(n) FROM sales, (VALUES (id)) v (n)) FROM stores;
SELECT id, (SELECT sum(n) FROM sales s, (SELECT s.id AS n) v) FROM stores s;
SELECT id, (SELECT sum(n) FROM sales, kept, (SELECT (SELECT id) AS n) v) FROM stores;
SELECT id, (SELECT sum(n) FROM sales JOIN (kept JOIN (SELECT id AS n) v ON true) ON true) FROM stores;
SELECT id, (SELECT count(*) FROM sales, (SELECT 1 AS one) a JOIN (SELECT 2 AS two) b ON one = id) FROM stores;
SELECT stores.id, n FROM stores, LATERAL (SELECT sum(n) AS n FROM sales, (SELECT id AS n) v) t;
SELECT id, (SELECT sum(n) FROM sales, LATERAL (SELECT id AS n) v) FROM stores;
SELECT id, (SELECT sum(n) FROM sales, generate_series(1, id) n) FROM stores;
SELECT id, (SELECT sum(n) FROM sales, unnest(ARRAY[id], ARRAY[1]) u (n, m)) FROM stores;
SELECT id, (SELECT sum(n) FROM sales, abs(id) n) FROM stores;
SELECT id, (SELECT sum(n) FROM sales, LATERAL (SELECT * FROM kept, (SELECT id AS n) w) v) FROM stores;
SELECT id, (SELECT count(*) FROM generate_series(1, 5) store (n) WHERE n <= store) FROM sales;
SELECT id FROM sales WHERE EXISTS (SELECT 1 FROM unnest(ARRAY[date '2026-01-05']) day (holiday) WHERE holiday = day);
SELECT id, (SELECT amount IS NULL FROM (SELECT 1 AS one) amount) FROM sales;
SELECT sum(cents) FROM stores s JOIN sales ON store = s.id GROUP BY s.*;
SELECT -cents FROM stores s JOIN sales ON store = s.id WHERE cents <> 750 ORDER BY s.* LIMIT 1;
SELECT count(*) FROM stores s JOIN sales ON store = s.id GROUP BY ROLLUP (s.*);
SELECT DISTINCT ON (s.*) name, cents FROM stores s JOIN sales ON store = s.id ORDER BY s.*, cents DESC;
SELECT to_jsonb(r) FROM (SELECT stores.id, sales.id FROM stores JOIN sales ON store = stores.id) r;
SELECT row_to_json(r), row_to_json(r) ->> 'id' FROM (SELECT stores.id, sales.id FROM stores JOIN sales ON store = stores.id) r;
SELECT to_json(r), r::text FROM (SELECT 1 AS id, 2 AS "ID") r;
-- refused 42702
DELETE FROM sales WHERE NOT EXISTS (SELECT 1 FROM kept WHERE sale = id);
SELECT (SELECT "user" FROM kept LIMIT 1), (SELECT count(*) AS "user" FROM kept WHERE "user" = 'u' HAVING "user" = 'u') FROM (SELECT 'u' AS "user") t;
-- refused 42
SELECT (SELECT t.* FROM (SELECT 2 AS b) "T") FROM (SELECT 1 AS a) t;
-- refused 0A000
SELECT * FROM (SELECT 1 AS id, 2 AS "ID") a JOIN (SELECT 2 AS "ID") b USING ("ID");
SELECT id, a."ID" FROM (SELECT 1 AS id, 2 AS "ID") a JOIN (SELECT 1 AS id) b USING (id);
CREATE TABLE "Notes" AS SELECT 1 AS n;
CREATE SCHEMA behind_scopes;
CREATE TABLE behind_scopes.notes AS SELECT 2 AS n;
SET search_path = scopes, behind_scopes;
-- refused 0A000
SELECT * FROM notes;
-- refused 0A000
DELETE FROM notes;
-- refused 0A000
TRUNCATE notes;
SELECT * FROM "Notes";
