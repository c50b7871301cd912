CREATE TABLE sales (id int, store int, cents bigint, amount numeric(10, 2), day date);
INSERT INTO sales VALUES (1, 1, 250, 2.50, '2026-01-05'), (2, 1, 750, 7.50, '2026-01-20'), (3, 2, 60000, 600, '2026-02-03'), (4, 2, 1250, NULL, '2026-02-27');
CREATE TABLE clicks (seen timestamp(0), code varchar(3));
INSERT INTO clicks VALUES ('2026-01-01', 'a');
WITH RECURSIVE plan (month, cents) AS (SELECT 0, sum(cents) FROM sales UNION ALL SELECT month + 1, cents * 1.005 FROM plan WHERE month < 2) SELECT cents::float8 FROM plan;
WITH RECURSIVE plan (month, path) AS (SELECT 1, ARRAY[min(amount)] FROM sales UNION ALL SELECT month + 1, path || path[month] * 1.005 FROM plan WHERE month < 3) SELECT path::float8[] FROM plan;
WITH RECURSIVE ticks (n, seen) AS (SELECT 0, min(seen) FROM clicks UNION ALL SELECT n + 1, seen + interval '0.25 s' FROM ticks WHERE n < 2) SELECT max(seen) FROM ticks;
WITH RECURSIVE tree (n, code) AS (SELECT 0, NULL UNION ALL SELECT n + 1, '007' FROM tree WHERE n < 1) SELECT code FROM tree;
WITH RECURSIVE tree (n, codes) AS (SELECT 0, ARRAY[NULL] UNION ALL SELECT n + 1, ARRAY['007'] FROM tree WHERE n < 1) SELECT codes FROM tree;
WITH RECURSIVE t (n, pair) AS (SELECT 0, ROW(1.0, 1) UNION ALL SELECT n + 1, ROW(1.25, 1) FROM t WHERE n < 1) SELECT pair = ROW(1.25, 1) FROM t;
WITH RECURSIVE t (n, x) AS (SELECT 0, 1.0 UNION ALL SELECT n + 1, '1.25' FROM t WHERE n < 1) SELECT x::float8 FROM t;
WITH RECURSIVE t (n, x) AS (SELECT 0, extract(year FROM day) FROM sales UNION ALL SELECT n + 1, x + 0.5 FROM t WHERE n < 1) SELECT x::float8 FROM t;
-- refused 22003
WITH RECURSIVE t (n, x) AS (SELECT 0, 10000000000000000000 UNION ALL SELECT n + 1, 0.5 FROM t WHERE n < 1) SELECT x::float8 FROM t;
CREATE TABLE constants AS SELECT ARRAY[0.0, 0.5] AS rates, ARRAY[NULL] AS codes, ARRAY[id::numeric] AS whole, 10000000000000000000 AS large FROM sales WHERE id = 1;
UPDATE constants SET rates = ARRAY[0.04, 0.19], codes = '{007}', whole = ARRAY[1.25];
SELECT rates::float8[], codes, whole::float8[] FROM constants;
-- refused 22003
UPDATE constants SET large = 1.5;
CREATE TABLE computed AS SELECT store, array_agg(amount) AS amounts, sum(id * 0.5) AS fee FROM sales GROUP BY store;
INSERT INTO computed VALUES (3, ARRAY[1.256], 1);
INSERT INTO computed VALUES (3, '{1.256}', 1);
UPDATE computed SET amounts = amounts || 1.256;
-- refused 22003
ALTER TABLE computed ALTER fee SET DEFAULT '1.256';
INSERT INTO computed VALUES (4, ARRAY[1.250, NULL], 1), (5, '{1.5}', 1);
SELECT amounts::float8[] FROM computed WHERE store > 2;
CREATE TABLE least_clicks AS SELECT min(seen) AS seen, min(code) AS code FROM clicks;
INSERT INTO least_clicks VALUES ('2026-01-01 00:00:00.25', 'abc   ');
SELECT seen FROM least_clicks;
SELECT length(code) FROM least_clicks;
CREATE TABLE short_codes (codes varchar(3)[], grid varchar(2)[][]);
INSERT INTO short_codes VALUES (ARRAY['abc   ', NULL], '{{"a    "}}'), (NULL, NULL);
UPDATE short_codes SET codes = codes || 'éééé'::varchar(3) || ARRAY['x                 '];
SELECT codes::text, grid::text FROM short_codes;
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid IN ('short_codes'::regclass, 'clicks'::regclass) AND attnum > 0;
SELECT datetime_precision FROM information_schema.columns WHERE table_schema = 'inferred_types' AND column_name = 'seen';
-- refused 0A000
CREATE TABLE padded_codes (codes char(3)[2]);
CREATE TABLE notes (id int, note text DEFAULT 'old');
ALTER TABLE notes ALTER note SET DEFAULT 'new', ALTER note DROP DEFAULT;
INSERT INTO notes (id) VALUES (2);
SELECT note FROM notes;
ALTER TABLE notes ADD rank int DEFAULT 3, DROP IF EXISTS rank;
SELECT * FROM notes;
CREATE TABLE kept_types AS SELECT seen, coalesce(seen, seen) AS either, CASE WHEN code = 'a' THEN seen END AS some, (SELECT max(seen) FROM clicks) AS latest, ARRAY[amount] AS amounts, array_agg(sum(cents)) OVER () AS sums FROM clicks, sales WHERE false GROUP BY seen, code, amount;
INSERT INTO kept_types SELECT x, x, x, x, '{1.256}', '{1.5}' FROM (SELECT timestamp '2026-01-01 00:00:00.25' AS x) t;
SELECT seen, either, latest, amounts, sums::float8[], kept_types.some FROM kept_types;
CREATE TABLE posts (id int, tags varchar(20)[]);
INSERT INTO posts (id) VALUES (1), (2);
INSERT INTO posts VALUES (3, DEFAULT), (4, NULL);
INSERT INTO posts (id) SELECT 5;
UPDATE posts SET tags = NULL WHERE id = 1;
UPDATE posts SET tags = DEFAULT WHERE id = 2;
MERGE INTO posts USING (SELECT 6 AS n) s ON id = n WHEN NOT MATCHED THEN INSERT (id) VALUES (n);
SELECT * FROM posts;
CREATE TABLE made AS SELECT ARRAY[amount, NULL] AS amounts FROM sales WHERE id = 1;
-- bug 2604
SELECT amounts::text FROM made;
