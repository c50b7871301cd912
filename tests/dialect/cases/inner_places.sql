-- Numbers keep their places in arrays, rows and documents, or their text is refused.
CREATE TABLE stores (id int PRIMARY KEY, name text, code char(4), label varchar(5), opened date);
INSERT INTO stores VALUES (1,'north','a','a','2026-01-01'),(2,'so uth','ab','ab ','2026-01-05'),(3,NULL,NULL,NULL,NULL);
CREATE TABLE sales (id int, store int, day date, seen timestamp(0), tz timestamptz, amount numeric(12,2), bare numeric, cents bigint, weight real, code char(3), tiers numeric(6,2)[], tags text[], doc jsonb, ok boolean);
INSERT INTO sales VALUES (1,1,'2026-01-01','2026-01-01 09:30','2026-01-01 09:30-05',2.50,1.10,250,0.49,'a','{2.50}','{red,NULL,wool}','{"a":1.50}',true),(2,1,'2026-01-05','2026-01-05 00:00','2026-01-31 23:30-05',10,2.504,1000,2.5,'ab','{7,2.5}','{a}','{"a":null}',false),(3,2,'2026-01-31','2026-01-31 23:59:59','2026-02-01 03:00+00',NULL,7,5,40000,'abc','{}','{}','{}',NULL),(4,2,'2026-02-01',NULL,NULL,0.05,NULL,NULL,NULL,NULL,NULL,NULL,NULL,true);
SELECT round((array_agg(id / 7.0 ORDER BY id))[1] / 3, 12) FROM sales;
SELECT (array_agg(bare ORDER BY id))[1]::text, ((array_agg(bare ORDER BY id DESC))[2] / 3)::text FROM sales;
SELECT store, array_to_string(array_agg(bare ORDER BY id), ',', '*'), array_agg(bare ORDER BY id)::text FROM sales GROUP BY ROLLUP (store) ORDER BY 1, 2, 3;
SELECT array_to_string(array_agg(coalesce(amount, 0) ORDER BY id), ',') FROM sales;
SELECT array_to_string(ARRAY(SELECT bare FROM sales ORDER BY id), ',');
SELECT array_to_string(ARRAY(SELECT bare FROM sales WHERE store = s.id ORDER BY id), ',') FROM stores s ORDER BY 1;
SELECT array_to_string(ARRAY[bare, amount, 1], ','), array_to_string(tiers, '/'), array_to_string(ARRAY[[bare],[amount]], ','), ARRAY[bare, amount]::text[] FROM sales;
SELECT avg(u)::text FROM (SELECT array_agg(amount::numeric) a FROM sales) q, unnest(a) u;
-- refused 0A000
SELECT avg(u)::text FROM (SELECT array_agg(bare) a FROM sales) q, unnest(a) u;
SELECT u::text, n FROM (SELECT array_agg(bare ORDER BY id) a FROM sales WHERE id > 1) q, unnest(a) WITH ORDINALITY x (u, n) ORDER BY 1, 2;
SELECT u::text FROM unnest(ARRAY(SELECT bare FROM sales WHERE id > 1)) u;
SELECT u::text FROM sales, unnest(ARRAY[bare, amount]) u;
SELECT u::text FROM sales, LATERAL (SELECT unnest(ARRAY[bare, amount]) u) l;
SELECT u::text FROM (SELECT array_agg(bare) a FROM sales) q, LATERAL (SELECT unnest(a) u) l;
SELECT u::text FROM (SELECT unnest(a) u FROM (SELECT array_agg(bare) a FROM sales) q) z;
-- refused 0A000
SELECT u::text, v FROM sales, unnest(ARRAY[bare, amount], tags) x (u, v);
SELECT ((q).x / 3)::text FROM (SELECT id * 10 / 7.0 AS x FROM sales) q;
SELECT md5(ROW(id, bare)::text), s::text, concat(s), format('%s', ROW(s, bare)), ROW(code, bare, ARRAY[bare], ROW(amount, coalesce(amount, 0)))::text FROM sales s;
SELECT s::text FROM stores x LEFT JOIN sales s ON s.store = x.id;
SELECT to_jsonb(s)::text, row_to_json(s)::text FROM sales s;
SELECT jsonb_build_object('a', bare) ->> 'a', json_build_array(bare, 'x', ARRAY[bare])::text, jsonb_build_object('o', jsonb_build_object('b', bare), 'z', coalesce(amount, 0))::text FROM sales;
SELECT json_agg(s ORDER BY id)::text, jsonb_agg(bare ORDER BY id)::text, jsonb_object_agg(id, bare)::text FROM sales s;
SELECT json_agg(q ORDER BY store)::text FROM (SELECT store, avg(cents) a, sum(bare) s, jsonb_agg(bare ORDER BY id) j FROM sales GROUP BY store) q;
SELECT k, v FROM sales s, jsonb_each_text(to_jsonb(s)) e (k, v);
SELECT v FROM sales s, jsonb_array_elements_text(jsonb_build_array(bare)) e (v);
SELECT jsonb_pretty(to_jsonb(ARRAY[bare])) FROM sales;
SELECT array_agg(DISTINCT bare)::text FROM sales WHERE id > 1;
-- refused 0A000
SELECT array_agg(DISTINCT bare)::text FROM sales;
SELECT array_remove(array_agg(bare ORDER BY id), NULL)::text FROM sales WHERE id > 1;
-- refused 0A000
SELECT array_remove(array_agg(bare ORDER BY id), NULL)::text FROM sales;
SELECT (array_agg(bare) FILTER (WHERE id > 2) OVER (ORDER BY id))::text, (lag(ARRAY[bare], 1, '{1.0}') OVER (ORDER BY id))::text, (max(ARRAY[bare]) OVER ())::text FROM sales ORDER BY 1, 2, 3;
SELECT min(ARRAY[bare, 1.0])::text, max(ARRAY[bare])::text, array_agg(ARRAY[bare] ORDER BY id)::text, array_agg(ROW(id, bare) ORDER BY id)::text FROM sales;
SELECT a::text FROM (SELECT ARRAY[bare] FROM sales UNION SELECT ARRAY[9.10, 1] UNION ALL SELECT tiers FROM sales) q (a);
SELECT a::text FROM (SELECT ARRAY[bare] FROM sales EXCEPT SELECT ARRAY[7]) q (a);
SELECT a::text FROM (SELECT DISTINCT ARRAY[bare] FROM sales) q (a);
SELECT a::text, count(*) FROM (SELECT ARRAY[bare] FROM sales) q (a) GROUP BY ROLLUP (a);
SELECT a::text FROM (VALUES (ARRAY[1.0, 2]), (NULL), ('{1.50,3}'), (ARRAY[]::numeric[]), (ARRAY[1,2])) q (a);
WITH w AS MATERIALIZED (SELECT array_agg(bare ORDER BY id) a FROM sales) SELECT x.a[1:2]::text, (y.a || 1.50)::text, (x.a || y.a)::text, array_append(x.a, 2.0)::text, array_prepend(2.0, x.a)::text, array_cat(x.a, '{1.0}')::text, trim_array(x.a, 1)::text FROM w x, w y;
WITH RECURSIVE r (n, v) AS (SELECT 1, ARRAY[1.0] UNION ALL SELECT n + 1, v || n * 1.005 FROM r WHERE n < 3) SELECT v::text FROM r;
SELECT (CASE WHEN id = 1 THEN ARRAY[100000000000000000, 2.50] END)[1] / 3 FROM sales;
SELECT (SELECT a[1] / 3), (SELECT a::text) FROM (SELECT ARRAY[100000000000000000, 2.50] a) q;
SELECT greatest(tiers, '{2.5,12345.678}')::text, coalesce(tiers, '{7,NULL}', '{2.504}')::text, nullif(ARRAY[bare], '{7}')::text FROM sales;
SELECT ARRAY[bare]::numeric[]::text, ARRAY[1.0, 2]::numeric[]::text, '{1.0,2}'::numeric[]::text, ARRAY[bare]::numeric(6,1)[]::text, tiers::numeric[]::text FROM sales;
-- refused 0A000
SELECT percentile_disc(ARRAY[0.1, 0.9]) WITHIN GROUP (ORDER BY bare)::text FROM sales;
SELECT mode() WITHIN GROUP (ORDER BY ARRAY[bare])::text FROM sales WHERE id = 1;
-- refused 0A000
SELECT array_replace(ARRAY[bare], 7, 1.0)::text FROM sales;
-- refused 0A000
SELECT string_to_array('1.0,2', ',')::numeric[]::text;
SELECT ARRAY[trim_scale(bare), 1.0]::text, ARRAY[trim_scale(bare)]::text, array_to_string(ARRAY[trim_scale(bare)], ''), ROW(trim_scale(bare), amount)::text, ARRAY[round(bare, 1), amount]::text, ARRAY[sum(cents) OVER (), 1.5]::text FROM sales;
-- refused 0A000
SELECT ARRAY[weight::numeric, 1.0]::text FROM sales;
SELECT length(ARRAY[bare + floor(random())::int]::text) FROM sales;
SELECT u::text FROM unnest(ARRAY[1.0, 2.50]) u;
SELECT u::text FROM unnest((ARRAY[1.0, 2.50, 3])[2:3]) u;
CREATE TABLE made AS SELECT store, array_agg(amount ORDER BY id) AS a, ARRAY[min(amount), NULL] b, array_agg(bare ORDER BY id) FILTER (WHERE id > 1) c FROM sales GROUP BY store;
SELECT a::text, b::text, c::text, array_to_string(a, ','), a[1] || ' EUR', (a[1] / 3)::text, m::text, to_jsonb(m)::text FROM made m;
SELECT store, avg(u)::text, string_agg(u::text, ',' ORDER BY u) FROM made, unnest(a) u GROUP BY store ORDER BY 1, 2, 3;
SELECT store, (SELECT avg(u)::text FROM unnest(a) u), unnest(a)::text FROM made;
SELECT store, u::text FROM made LEFT JOIN LATERAL unnest(a) u ON u > 1;
INSERT INTO made VALUES (5, '{1.256,5}', ARRAY[1.50, 2.00], '{}'), (6, '{2.50}', ARRAY[1,2], NULL);
INSERT INTO made (store) VALUES (7);
INSERT INTO made (store, a) VALUES (8, '{3.10}');
INSERT INTO made SELECT 10 + id, tiers, ARRAY[bare], ARRAY[amount] FROM sales;
UPDATE made SET a = a || 1.10, c = b WHERE store = 1;
MERGE INTO made m USING sales s ON m.store = s.id WHEN MATCHED THEN UPDATE SET b = s.tiers WHEN NOT MATCHED THEN INSERT (store, a) VALUES (s.id, ARRAY[s.bare]);
DELETE FROM made WHERE store = 11;
SELECT store, a::text, b::text, c::text FROM made;
CREATE TABLE made2 AS SELECT * FROM made;
CREATE TABLE made3 (LIKE made);
INSERT INTO made3 TABLE made2;
SELECT store, a::text, b::text, c::text FROM made3;
CREATE TABLE made4 AS SELECT a[1] x, unnest(a) y FROM made;
SELECT x::text, y::text FROM made4;
INSERT INTO made (store, a) VALUES (20, '{1.50,5}');
-- refused 0A000
SELECT a::text FROM made WHERE store = 20;
CREATE TABLE decl (a numeric[]);
INSERT INTO decl VALUES ('{1.50,2.00}');
-- refused 0A000
SELECT a::text FROM decl;
SELECT coalesce(tiers, '{0}')::numeric(6,2)[]::text FROM sales;
SELECT ARRAY[coalesce(amount, 0)]::numeric(12,2)[]::text FROM sales;
SELECT nullif(coalesce(amount, 0)::numeric(12,2), 1)::text FROM sales;
SELECT s.id, s.ok, u, q::text FROM sales s, LATERAL (SELECT unnest(tags) u, 10 / 7.0 q) l;
SELECT s.id, (u + 1)::text FROM sales s, LATERAL (SELECT unnest(tiers) / 2 u) l;
SELECT s.id, u::text FROM sales s, LATERAL (SELECT unnest(tiers || bare) u) l;
-- refused 0A000
SELECT ARRAY[bare]::numeric(38,20)[]::text FROM sales;
CREATE TABLE docs AS SELECT id, jsonb_build_object('bare', bare, 'share', id / 7000000.0) AS j FROM sales;
INSERT INTO docs SELECT id + 10, to_jsonb(s) FROM sales s;
INSERT INTO docs VALUES (20, jsonb_build_object('bare', 1 / 2.0));
UPDATE docs SET j = j || jsonb_build_object('more', bare) FROM sales s WHERE s.id = docs.id;
MERGE INTO docs USING sales s ON s.id + 12 = docs.id WHEN MATCHED THEN UPDATE SET j = jsonb_build_object('more', bare) WHEN NOT MATCHED THEN INSERT VALUES (30, to_jsonb(s));
SELECT id, j ->> 'bare', j ->> 'more' FROM docs;
INSERT INTO docs SELECT 40, to_jsonb(x) FROM (SELECT bare FROM sales EXCEPT ALL SELECT 1) q (x);

CREATE TABLE steps (id integer, bare numeric);
INSERT INTO steps VALUES (1, 1.10), (2, 2), (3, 3.000);
SELECT concat(a, a) FROM (SELECT ARRAY[steps] AS a FROM steps) q;
