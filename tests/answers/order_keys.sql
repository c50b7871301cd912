CREATE TABLE items AS FROM (VALUES (1, {w: 'x', h: '2'}, 'apple'), (2, {w: 'x', h: '1'}, 'Pear')) t(id, box, name);

-- case: a key that stands after an unnested struct
SELECT unnest(box), name AS n FROM items ORDER BY n COLLATE NOCASE LIMIT 1;
--> x | 2 | apple
SELECT unnest(box), name FROM items ORDER BY 3 COLLATE NOCASE LIMIT 1;
--> x | 2 | apple
SELECT unnest(box), id FROM items ORDER BY #2 LIMIT 1;
--> x | 1 | 2
SELECT count(*) FROM (SELECT DISTINCT ON (k COLLATE NOCASE) unnest(box), if(id = 1, 'a', 'A') AS k FROM items);
--> 1
SELECT unnest(box), id + 1 FROM items UNION ALL SELECT 'x', '0', 9 ORDER BY id + 1 LIMIT 1;
--> x | 2 | 2

-- case: a selected column comes before the tables' others under a collation
-- only in duckdb
SELECT b.* EXCLUDE (box) FROM items a JOIN items b ON a.id <> b.id ORDER BY NAME COLLATE NOCASE DESC;
--> 2 | Pear
--> 1 | apple

-- case: a selected column comes before the tables' others of its name
SELECT a.id, b.name FROM items a JOIN items b ON a.id <> b.id ORDER BY id;
--> 1 | Pear
--> 2 | apple
SELECT DISTINCT ON (id) a.id, a.id, b.id AS other FROM items a, items b ORDER BY id DESC, other;
--> 2 | 2 | 1
--> 1 | 1 | 1
SELECT a.id, count(*) FROM items a, items b GROUP BY a.id ORDER BY id DESC;
--> 2 | 2
--> 1 | 2
SELECT b.id FROM items a LEFT JOIN (SELECT 2 AS id) b USING (id) ORDER BY id NULLS LAST;
--> 2
--> NULL
SELECT a.id, b.id FROM items a, items b ORDER BY id;
--> ERROR 42702
SELECT a.id FROM items a, items b ORDER BY id + 1;
--> ERROR 42702

-- case: a position counts only the result's columns
SELECT id FROM items ORDER BY name, 2;
--> ERROR 42000

-- case: a set operation is ordered though its branches have a WITH
(WITH big AS (SELECT id * 10 AS n FROM items) SELECT n FROM big) UNION ALL SELECT id FROM items
UNION (WITH a AS (SELECT 15 AS m), b AS (SELECT m FROM a) SELECT m FROM b) ORDER BY n DESC LIMIT 4;
--> 20
--> 15
--> 10
--> 2
