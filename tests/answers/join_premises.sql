CREATE TABLE w (id INT, k INT, v INT);
INSERT INTO w VALUES (1, 5, NULL), (2, 5, 40), (3, 6, 70);

-- case: a correlated inequality keeps its meaning for NULL
CREATE TABLE a (id INT, v INT);
INSERT INTO a VALUES (1, NULL), (2, 7), (3, 1);
CREATE TABLE b (id INT, v INT);
INSERT INTO b VALUES (1, 4), (2, 7), (3, NULL);
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.id = a.id AND b.v IS DISTINCT FROM a.v);
--> 1
--> 3
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.id = a.id AND b.v <> a.v);
--> 1
--> 2
--> 3
SELECT id, EXISTS (SELECT 1 FROM w i WHERE i.k = o.k AND i.v <> o.v) FROM w o;
--> 1 | f
--> 2 | f
--> 3 | f
SELECT id, EXISTS (SELECT 1 FROM w i WHERE i.k = o.k AND i.v IS DISTINCT FROM o.v) FROM w o;
--> 1 | t
--> 2 | t
--> 3 | f

-- case: an outer column is not replaced by one that differs from it
CREATE TABLE t (a INT, b INT);
INSERT INTO t VALUES (10, 1), (20, 2);
SELECT a FROM t o WHERE EXISTS (SELECT 1 FROM (SELECT o.b AS mine, i.b FROM t i WHERE i.a < o.a) d WHERE d.b <> o.a);
--> 20
SELECT a, (SELECT o.a FROM t i WHERE i.b = o.b + 0 AND i.b <> o.a) FROM t o;
--> 10 | 10
--> 20 | 20
SELECT (SELECT i.id FROM w i WHERE i.k = o.k AND i.id <> o.v) FROM w o;
--> ERROR 21000

-- case: a condition that always holds still needs a row
CREATE TABLE u (b INT, k TEXT);
INSERT INTO u VALUES (10, 'a'), (20, 'z');
SELECT count(*) FROM w ANTI JOIN (SELECT b FROM u WHERE k = 'm') e ON id < b;
--> 3
SELECT count(*) FROM w ANTI JOIN (SELECT b FROM u WHERE k = 'a') e ON id < b;
--> 0
SELECT id, id < ANY (SELECT b FROM u WHERE b > o.v - 30) FROM w o;
--> 1 | f
--> 2 | t
--> 3 | f

-- case: an ASOF join keeps its rows beside an empty side
SELECT w.id, e.v FROM w ASOF LEFT JOIN (SELECT * FROM w WHERE false) e ON w.id >= e.id;
--> 1 | NULL
--> 2 | NULL
--> 3 | NULL
SELECT count(*) FROM w ASOF ANTI JOIN (SELECT * FROM w WHERE false) e ON w.id >= e.id;
--> 3
SELECT count(*) FROM (SELECT * FROM w WHERE false) e ASOF RIGHT JOIN w ON w.id >= e.id;
--> 3
SELECT count(*) FROM w ASOF FULL JOIN (SELECT * FROM w WHERE false) e ON w.id >= e.id;
--> 3
SELECT count(*) FROM w ASOF JOIN (SELECT * FROM w WHERE false) e ON w.id >= e.id;
--> 0

-- case: a join that statistics decide leaves its columns to the joins above it
CREATE TABLE sales AS SELECT i + 1000 AS id, i AS store, i * 7 AS amount, 1 AS one FROM range(5) g(i);
CREATE TABLE voided AS SELECT i AS sale, 1 AS unit FROM range(5) g(i);
CREATE TABLE opened AS SELECT i + 100 AS new_store FROM range(5) g(i);
SELECT sum(amount) FROM sales ANTI JOIN voided ON id = sale JOIN opened ON store = new_store;
--> NULL
SELECT sum(amount) FROM sales ANTI JOIN voided ON id = sale JOIN opened ON store + 100 = new_store;
--> 70
SELECT sum(amount) FROM sales SEMI JOIN voided ON one = unit JOIN opened ON store = new_store;
--> NULL
SELECT sum(amount), sum(sale) FROM sales JOIN voided ON one = unit JOIN opened ON store + sale = new_store;
--> NULL | NULL
