CREATE TABLE sales (id int, store int, cents bigint, amount numeric(10, 2), day date);
INSERT INTO sales VALUES (1, 1, 250, 2.50, '2026-01-05'), (2, 1, 750, 7.50, '2026-01-20'), (3, 2, 60000, 600, '2026-02-03'), (4, 2, 1250, NULL, '2026-02-27');
CREATE TABLE stores (id int PRIMARY KEY, name text, tags text[]);
INSERT INTO stores VALUES (1, 'north', '{red,NULL,wool}'), (2, 'south', '{b,a}'), (3, 'west', '{}');
CREATE TABLE orders (customer int, day date, items int[]);
INSERT INTO orders VALUES (1, '2026-01-01', '{1}'), (1, '2026-02-01', '{7,8,9}'), (2, '2026-01-05', '{3,4}'), (3, '2026-01-01', '{5}'), (3, '2026-01-02', '{}');
SELECT DISTINCT ON (customer) customer, unnest(items) FROM orders ORDER BY customer, day DESC;
SELECT DISTINCT ON (1) customer AS who, generate_series(1, cardinality(items)) * 2 + customer AS n FROM orders ORDER BY who DESC, day DESC LIMIT 4;
SELECT DISTINCT ON (customer) *, unnest(items) FROM orders ORDER BY customer, day DESC;
SELECT DISTINCT ON (customer) customer, unnest(ARRAY[count(*), 0]) FROM orders GROUP BY customer, day ORDER BY customer, day;
SELECT DISTINCT ON (customer) customer, unnest(items) AS item FROM orders ORDER BY customer, item DESC;
SELECT DISTINCT ON (unnest(items) % 2) unnest(items) % 2, customer FROM orders ORDER BY unnest(items) % 2, customer;
SELECT count(*) FROM (SELECT DISTINCT ON (customer) customer, unnest(items) FROM orders) t;
SELECT id, (SELECT sum(item) FROM (SELECT DISTINCT ON (customer) unnest(items) AS item FROM orders WHERE customer = id ORDER BY customer, day DESC) t) FROM stores;
SELECT id, (SELECT jsonb_agg(id) FROM (SELECT id FROM sales WHERE store = s.id ORDER BY day DESC LIMIT 3) latest) FROM stores s;
SELECT s.id, place, sale FROM stores s, LATERAL (SELECT id AS sale, row_number() OVER () AS place FROM (SELECT id FROM sales WHERE store = s.id ORDER BY day DESC LIMIT 3) latest) ranked ORDER BY 1, 2;
SELECT id, (SELECT id FROM (SELECT id FROM sales WHERE store = s.id ORDER BY day DESC LIMIT 3) latest LIMIT 1) FROM stores s;
SELECT string_agg(DISTINCT c, ''), array_agg(DISTINCT c), jsonb_agg(DISTINCT c) FROM (SELECT chr(97 + i * 7 % 12) AS c, i % 5 AS g FROM generate_series(1, 200) i) t GROUP BY g;
SELECT array_agg(DISTINCT amount), jsonb_object_agg(DISTINCT store, id) FROM sales;
-- refused 0A000
SELECT concat_ws('/', VARIADIC tags) FROM stores;
-- refused 0A000
SELECT num_nulls(VARIADIC tags) FROM stores;
SELECT string_agg(name, NULL) OVER (ORDER BY id) FROM stores;
SELECT array_agg(ARRAY[id, store] ORDER BY id)::text[] FROM sales;
SELECT ARRAY[[1, 2]] || ARRAY[]::int[], '{}'::int[] || ARRAY[[1, 2]];
SELECT ARRAY[[1, 2, 3, 4]] < ARRAY[[1], [2], [3], [4]];
-- refused 0A000
SELECT '1:30'::interval minute to second;
SELECT id, (id * 5)::text AS name FROM (SELECT id, 'n' || id AS name FROM sales) s ORDER BY name COLLATE "C" LIMIT 1;
SELECT array_agg(s)::text FROM (SELECT id, store FROM sales WHERE id = 1) s;
-- refused 0A000
WITH RECURSIVE counted AS (SELECT count(*) FROM sales), sales AS (SELECT 1) SELECT * FROM counted;
SELECT json_exists('[{"a": 1}]', '$.a');
SELECT json_value('{"a": 1.50}', '$.a');
SELECT 1.50e1::text;
SELECT ascii(E'\v');
SELECT timestamp '1999-12-31 23:59:58.5'::timestamp(0);
SELECT * FROM repeat('ab', 3);
-- refused 0A000
SELECT id, ntile(4 - id) OVER (ORDER BY id) FROM stores;
-- refused 0A000
SELECT 15::bit::text, '101'::bit;
SELECT '7'::"char"::int;
CREATE TABLE wholes (n int);
INSERT INTO wholes VALUES (10.5), (20.5::float8) LIMIT 2;
SELECT n FROM wholes;
SELECT sum(cents) OVER (ORDER BY day RANGE '20 days' PRECEDING) FROM sales;
-- refused 0A000
SELECT round(amount, id % 2)::float8 FROM sales;
-- refused 42803
SELECT name FROM stores GROUP BY id;
SELECT 'null'::jsonb::numeric(12, 2);
-- refused 42883
SELECT count(*) FROM generate_series(0, 1, 0.25);
SELECT id, ntile(store) OVER (PARTITION BY store ORDER BY id ROWS CURRENT ROW) FROM sales;
SELECT 65::"char", 'ab'::"char", bit '101', ascii(E'\\v'), 1.0e2::text, 2.50e-1::text;
SELECT r FROM stores, repeat(name, id) r;
SELECT r::text, concat(r), 'row ' || r::text, ARRAY[r]::text FROM (SELECT s AS r FROM stores s) t;
SELECT ARRAY[[1, 2]] || NULL::int[], ARRAY[[1, 2]] || items, ARRAY[[1.5], [2.5]]::int[], ARRAY[['1']]::bigint[] FROM orders WHERE cardinality(items) IN (0, 2);
SELECT '1969-12-31 23:59:58.5'::timestamp(0), timestamp '1999-01-01 00:00:00.0005'::timestamp(3), timestamp '2026-01-01 00:00:00.5'::timestamp(0);
CREATE TABLE documents (doc jsonb);
INSERT INTO documents VALUES ('{"a": 1.50}'), ('[{"a": "x"}, {"b": 2}]'), ('[[{"a": 1}]]'), ('{"a": [true]}'), ('{"a": null, "b c": {}}'), ('7'), ('[{"a": 1}, {"a": 2}]');
SELECT doc, json_exists(doc, '$.a'), json_exists(doc, '$[0]'), json_exists(doc, '$[1].b'), json_exists(doc, '$."b c"'), json_exists(doc, '$.*'), json_exists(doc, '$.a[*]') FROM documents;
SELECT doc, json_value(doc, '$.a'), json_value(doc, '$'), json_value(doc, '$[0].a[0]'), json_value(doc, '$[*].b') FROM documents;
SELECT ('1.255'::jsonb)::numeric(12, 2), (doc -> 'a')::numeric FROM documents WHERE doc ? 'b c';
SELECT time '10:00' = timetz '10:00+05', time '10:00' IN (timetz '10:00+00', timetz '11:00+00');
SELECT time '10:00' UNION SELECT timetz '10:00+05';
-- refused 0A000
SELECT upper('é' COLLATE "C"), 'É' ILIKE 'é' COLLATE "C";
-- refused 0A000
SELECT interval '2' days;
SELECT (-1)::oid, length(repeat('a', 70)::name), pg_typeof('a'::varchar(3));
SELECT ROW(ROW(NULL::int)) IS NULL, nullif(ROW(1, NULL::int), ROW(1, NULL::int)) IS NULL;
SELECT store, 'x' AS label, count(*) OVER (PARTITION BY 'x') FROM sales GROUP BY ROLLUP (1, 2);
-- refused 0A000
SELECT store, 5::int AS n, count(*) OVER (PARTITION BY 5), rank() OVER (ORDER BY '5'::int), count(*) OVER (PARTITION BY 5::bigint) FROM sales GROUP BY ROLLUP (1, 2) ORDER BY 1, 2;
-- refused 0A000
SELECT store, 5 AS n FROM sales GROUP BY ROLLUP (1, 5::int);
SELECT interval '30 days' AS a, interval '1 month' AS b FROM sales GROUP BY ROLLUP (interval '1 month');
-- refused 0A000
SELECT '7'::float8 AS n FROM sales GROUP BY ROLLUP (7::float8);
SELECT array_agg(DISTINCT (SELECT (i % 2)::text::char(4)))::text AS padded FROM generate_series(1, 5) i;
-- refused 0A000
SELECT store, 'x' AS label FROM sales GROUP BY ROLLUP (1, 2) ORDER BY 'x'::text, store LIMIT 1;
-- refused 0A000
SELECT store, 'x' AS label, count(*) OVER (PARTITION BY 'x'::text) FROM sales GROUP BY ROLLUP (1, 2);
SELECT array_agg(DISTINCT floor(random() * 9)), string_agg(DISTINCT (i % 7 + floor(random()))::text, ',') FROM generate_series(1, 2000) i;
SELECT string_agg(DISTINCT (SELECT (i % 7)::text), ',' ORDER BY (SELECT (i % 7)::text) DESC), array_agg(DISTINCT (SELECT nullif(i % 5, 2)) ORDER BY (SELECT nullif(i % 5, 2)) DESC) FROM generate_series(1, 20) i;
SELECT jsonb_agg(DISTINCT (SELECT to_jsonb(i % 12))), json_object_agg(DISTINCT (SELECT i % 3), i % 3), array_agg(DISTINCT (SELECT i % 3 * 1.50)), string_agg(DISTINCT (SELECT 'a'), ',') FILTER (WHERE i < 0) FROM generate_series(1, 20) i;
SELECT array_agg(DISTINCT (SELECT i * 7 % 50)) FROM generate_series(1, 200) i;
WITH RECURSIVE a AS (WITH z AS (SELECT 1 AS k) SELECT * FROM z), z AS (SELECT 2 AS k) SELECT * FROM a, z;
CREATE TABLE lines AS SELECT i AS id, i % 200 AS store, i * 7919 % 20011 AS rank FROM generate_series(1, 20000) i;
SELECT sum(place * id), sum(previous), sum(head), sum(total) FROM generate_series(0, 199) s, LATERAL (SELECT id, row_number() OVER () AS place, lag(id) OVER () AS previous, first_value(id) OVER () AS head, sum(id) OVER () AS total FROM (SELECT id FROM lines WHERE store = s ORDER BY rank DESC LIMIT 30) top) ranked;
SELECT sum(place * id) FROM generate_series(0, 199) s, LATERAL (SELECT id, row_number() OVER () AS place FROM (SELECT id FROM lines WHERE store = s ORDER BY rank DESC) sorted) ranked;
SELECT s, (SELECT array_agg(id) FROM (SELECT id FROM (SELECT id FROM lines WHERE store = s ORDER BY rank DESC LIMIT 30) top LIMIT 4 OFFSET 3) few) FROM generate_series(0, 199) s;
