CREATE TABLE t AS SELECT i AS id, i % 2 AS day, 0 AS v FROM generate_series(1, 200000) g(i);
CREATE TABLE f AS SELECT i + 10 AS id, i % 3 AS w FROM generate_series(1, 200000) g(i);

-- case: an equality finds the matches beside a test of one side
SELECT count(*), count(f.id) FROM t LEFT JOIN f ON t.id = f.id AND t.day = 1;
--> 200000 | 99995
SELECT count(*), count(t.id), count(f.id) FROM t FULL JOIN f ON t.id = f.id AND t.day = 1 AND f.w > 0;
--> 333337 | 200000 | 200000

-- case: an equality finds the matches beside a test of both sides
SELECT count(*), count(f.id) FROM t LEFT JOIN f ON t.id = f.id AND t.day + f.w = 2;
--> 200000 | 66664
SELECT count(*), count(t.id), count(f.id) FROM t FULL JOIN f ON f.id = t.id AND (t.day = 1 OR f.w = 0);
--> 266674 | 200000 | 200000
SELECT count(*) FROM t SEMI JOIN f ON t.id = f.id AND t.day + f.w < 9;
--> 199990
SELECT count(*) FROM t ANTI JOIN f ON t.id = f.id AND t.day = 1;
--> 100005

-- case: a MERGE finds its matches by the equality
MERGE INTO t USING f ON t.id = f.id AND t.day = 1 WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = 1;
SELECT sum(v) FROM t;
--> 100005

-- case: a left join that cannot match, under another join
CREATE TABLE l AS FROM (VALUES (1, 4), (2, 5)) v(id, a);
CREATE TABLE r AS FROM (VALUES (1, 10), (2, 20)) v(id, b);
CREATE TABLE s AS FROM (VALUES (0), (4)) v(x);
SELECT l.id, r.b FROM l LEFT JOIN r ON l.a = 1 AND r.id = 2 JOIN s ON l.a = s.x;
--> 1 | NULL
SELECT l.id, r.b, q.b FROM l LEFT JOIN (r JOIN r q USING (id)) ON l.a = 1 AND r.id = 2 WHERE l.a IN (FROM s);
--> 1 | NULL | NULL
SELECT count(*), count(f.w) FROM t LEFT JOIN f ON false;
--> 200000 | 0

-- case: a subquery in the condition reads both sides
CREATE TABLE owners AS FROM (VALUES (1), (1), (2), (NULL)) v(o);
CREATE TABLE pets AS FROM (VALUES (10), (20), (30)) v(p);
CREATE TABLE owns AS FROM (VALUES (1, 10), (1, 20), (9, 30)) v(who, what);
SELECT o, p FROM owners LEFT JOIN pets ON EXISTS (FROM owns WHERE who = o AND what = p);
--> 1 | 10
--> 1 | 10
--> 1 | 20
--> 1 | 20
--> 2 | NULL
--> NULL | NULL
SELECT o, p FROM owners FULL JOIN pets ON o * 10 = p AND o + p IN (SELECT who + what FROM owns);
--> 1 | 10
--> 1 | 10
--> 2 | NULL
--> NULL | NULL
--> NULL | 20
--> NULL | 30
SELECT p, count(o) FROM owners RIGHT JOIN pets ON (o, p) IN (FROM owns) GROUP BY p;
--> 10 | 2
--> 20 | 2
--> 30 | 0
SELECT * FROM owners SEMI JOIN pets ON (o, p) IN (FROM owns);
--> 1
--> 1
SELECT * FROM owners ANTI JOIN pets ON (o, p) IN (FROM owns);
--> 2
--> NULL
SELECT k, (SELECT count(p) FROM owners LEFT JOIN pets ON o = k AND p IN (SELECT what FROM owns WHERE who = 1)) FROM range(3) r(k);
--> 0 | 0
--> 1 | 4
--> 2 | 2

-- case: a lateral join has any condition
CREATE TABLE counts AS FROM (VALUES (0), (2), (2), (3)) v(n);
SELECT n, i FROM counts LEFT JOIN LATERAL range(n) r(i) ON i + n > 3;
--> 0 | NULL
--> 2 | NULL
--> 2 | NULL
--> 3 | 1
--> 3 | 2
SELECT n, count(*), count(i) FROM counts LEFT JOIN LATERAL range(n) r(i) ON n < 3 AND i > 0 GROUP BY n;
--> 0 | 1 | 0
--> 2 | 2 | 2
--> 3 | 1 | 0
SELECT n, sum(i) FROM counts JOIN LATERAL range(n) r(i) ON i + 1 IN (FROM counts) GROUP BY n;
--> 2 | 2
--> 3 | 3
SELECT count(*), count(i) FROM counts LEFT JOIN LATERAL range(n) r(i) ON i + n IN (SELECT 5);
--> 4 | 1

-- case: a subquery in the condition runs only for pairs
CREATE TABLE ordered AS FROM (VALUES (1, 'a'), (2, 'a')) v(id, product);
CREATE TABLE shipped AS SELECT 1 AS id, 'north' AS region, 5 AS price;
CREATE TABLE priced AS FROM (VALUES ('a', 'north', 5), ('a', 'south', 6)) v(product, region, price);
SELECT o.id, s.id FROM ordered o LEFT JOIN shipped s ON o.id = s.id
  AND s.price = (SELECT price FROM priced p WHERE p.product = o.product AND (s.region IS NULL OR p.region = s.region));
--> 1 | 1
--> 2 | NULL
SELECT o.id, s.id FROM ordered o LEFT JOIN LATERAL (FROM shipped WHERE id = o.id) s
  ON s.price = (SELECT price FROM priced p WHERE p.product = o.product AND p.region = coalesce(s.region, p.region));
--> 1 | 1
--> 2 | NULL

-- case: the key of a FULL JOIN is a column like any other
CREATE TABLE sold AS SELECT 1 AS store, 10 AS amount;
CREATE TABLE shops AS SELECT 9 AS store, 5 AS staff;
SELECT COLUMNS(c -> c IN ('store', 'amount')), COLUMNS(['store']) + 1, * LIKE 'sto%' FROM sold FULL JOIN shops USING (store);
--> 1 | 10 | 2 | 1
--> 9 | NULL | 10 | 9
SELECT max(COLUMNS(c -> c <> 'staff')), min(COLUMNS(c -> c <> 'store')) FROM sold NATURAL FULL JOIN shops;
--> 9 | 10 | 10 | 5
FROM (sold FULL JOIN shops USING (store)) UNPIVOT (n FOR what IN (amount, staff));
--> 1 | amount | 10
--> 9 | staff | 5
FROM (sold FULL JOIN shops USING (store)) UNPIVOT (n FOR what IN (COLUMNS(*)));
--> store | 1
--> amount | 10
--> store | 9
--> staff | 5

-- case: a table's whole row is NULL in padding, and only there
CREATE TABLE shops AS FROM (VALUES (1), (9), (NULL)) v(shop);
CREATE TABLE sold AS FROM (VALUES (1, 10), (1, 10), (NULL, NULL), (7, 70)) v(shop, sold);
CREATE VIEW seen AS FROM sold;
SELECT h.shop, count(s.*), count(s), count(DISTINCT s.*), count(h.*) FROM shops h LEFT JOIN sold s ON s.shop IS NOT DISTINCT FROM h.shop GROUP BY 1;
--> 1 | 2 | 2 | 1 | 2
--> 9 | 0 | 0 | 0 | 1
--> NULL | 1 | 1 | 1 | 1
SELECT count(sold.*), count(sold), count(shops.*), count(*) FROM shops FULL JOIN sold USING (shop);
--> 4 | 3 | 4 | 6
SELECT h.shop FROM seen s RIGHT JOIN shops h USING (shop) GROUP BY 1 HAVING count(s.*) = 0 ORDER BY count(s.*), 1;
--> 9
--> NULL
WITH c AS MATERIALIZED (SELECT 9 AS shop)
SELECT count(c.*), count(r.*), count(v.*), count(l.*) FROM shops h LEFT JOIN c USING (shop) LEFT JOIN range(3) r(n) ON n = h.shop
  LEFT JOIN (VALUES (1), (9)) v(m) ON m = h.shop LEFT JOIN LATERAL (FROM sold WHERE sold.shop = h.shop LIMIT 1) l ON true;
--> 1 | 1 | 2 | 1
SELECT count(a.*), count(b.*) FROM shops h LEFT JOIN (shops a LEFT JOIN sold b ON a.shop = b.shop) ON a.shop = h.shop;
--> 3 | 2
SELECT count(u.*) FROM (VALUES ([1, NULL]), ([])) v(l) LEFT JOIN unnest(l) u ON true;
--> 2
SELECT DISTINCT *, to_json(s.*), count(s.*) OVER (), (SELECT s IS NULL) FROM shops LEFT JOIN sold s USING (shop) WHERE shop > 0;
--> 1 | 10 | {"shop":1,"sold":10} | 2 | f
--> 9 | NULL | NULL | 2 | t
SELECT h.shop FROM shops h LEFT JOIN sold s USING (shop) WHERE s IS NULL;
--> 9
--> NULL
SELECT shop, (SELECT count(s.*) FROM shops h LEFT JOIN sold s ON s.shop = h.shop WHERE h.shop = o.shop) FROM shops o;
--> 1 | 2
--> 9 | 0
--> NULL | 0
CREATE VIEW counted AS SELECT count(s.*) AS n FROM shops LEFT JOIN sold s USING (shop);
FROM counted;
--> 2
SELECT count(missing.*) FROM shops;
--> ERROR 42P01

-- case: later joins see padding as NULL too, and changes refuse to read it
CREATE TABLE shops AS FROM (VALUES (1), (9)) v(shop);
CREATE TABLE sold AS FROM (VALUES (1, 10), (7, 70)) v(shop, amount);
CREATE TABLE notes AS SELECT shop AS id, 'none' AS note FROM shops;
SELECT id FROM shops h LEFT JOIN sold s USING (shop) JOIN notes ON id = h.shop AND s IS NULL;
--> 9
SELECT id, count(s), count(h) FROM notes LEFT JOIN (shops h LEFT JOIN sold s USING (shop)) ON id = h.shop AND to_json(s) IS NULL GROUP BY 1;
--> 1 | 0 | 0
--> 9 | 0 | 1
SELECT * FROM shops h FULL JOIN sold s USING (shop), LATERAL (SELECT to_json(s), h IS NULL) l;
--> 1 | 10 | {"shop":1,"amount":10} | f
--> 7 | 70 | {"shop":7,"amount":70} | t
--> 9 | NULL | NULL | f
SELECT shop, u FROM shops h LEFT JOIN sold s USING (shop), unnest([s IS NULL]) l(u);
--> 1 | f
--> 9 | t
SELECT shop FROM shops h LEFT JOIN sold s USING (shop) SEMI JOIN notes ON id = h.shop AND s IS NULL;
--> 9
UPDATE notes SET note = to_json(s) FROM shops h LEFT JOIN sold s USING (shop) WHERE id = h.shop;
--> ERROR 0A000
UPDATE notes SET note = (SELECT to_json(s)) FROM shops h LEFT JOIN sold s USING (shop) WHERE id = h.shop;
--> ERROR 0A000
DELETE FROM notes USING shops h LEFT JOIN sold s USING (shop) WHERE id = h.shop AND s IS NOT NULL;
--> ERROR 0A000
MERGE INTO notes USING shops h LEFT JOIN sold s ON s.shop = h.shop ON id = h.shop WHEN MATCHED AND s IS NOT NULL THEN DELETE;
--> ERROR 0A000
UPDATE notes SET note = to_json(h) FROM shops h LEFT JOIN sold s USING (shop) WHERE id = h.shop AND s.shop IS NULL;
MERGE INTO notes USING shops h LEFT JOIN sold s ON s.shop = h.shop ON id = s.shop WHEN NOT MATCHED THEN INSERT VALUES (2, to_json(h));
DELETE FROM notes USING shops h LEFT JOIN sold s ON s.shop = h.shop, shops g LEFT JOIN sold t ON false WHERE id = s.shop;
FROM notes;
--> 2 | {"shop":9}
--> 9 | {"shop":9}
