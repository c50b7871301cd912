CREATE TABLE sales AS FROM (VALUES ('north', 1, 10), ('north', 2, 20), ('south', 3, 40)) t(region, store, amount);

-- case: a key is the same however it is spelled
SELECT region, store, sum(amount), grouping(region) FROM sales GROUP BY GROUPING SETS ((1, 2), (region));
--> north | 1 | 10 | 0
--> north | 2 | 20 | 0
--> north | NULL | 30 | 0
--> south | 3 | 40 | 0
--> south | NULL | 40 | 0
SELECT region AS r, upper(s.region), sum(amount) FROM sales s WHERE store < 3 GROUP BY GROUPING SETS (s.region, region, r, 1, ());
--> north | NORTH | 30
--> north | NORTH | 30
--> north | NORTH | 30
--> north | NORTH | 30
--> NULL | NULL | 30
SELECT store % 2, count(*) FROM sales s WHERE store <> 2 GROUP BY CUBE (s.store % 2, store::INT % 2);
--> 1 | 2
--> 1 | 2
--> 1 | 2
--> NULL | 2

-- case: two equal columns are two keys
-- only in duckdb
SELECT store AS a, store AS b FROM sales WHERE store = 1 GROUP BY GROUPING SETS (a, b);
--> 1 | NULL
--> NULL | 1
SELECT store AS a, store AS b, grouping(a, b), store + 1 FROM sales WHERE store = 1 GROUP BY ROLLUP (a, b);
--> 1 | 1 | 0 | 2
--> 1 | NULL | 1 | NULL
--> NULL | NULL | 3 | NULL

-- case: the keys after a repeated one keep their places
SELECT store // 3, region COLLATE NOCASE, sum(amount) FROM sales s GROUP BY 1, s.store // 3, 2, s.region COLLATE NOCASE;
--> 0 | north | 30
--> 1 | south | 40
SELECT (SELECT max(k) FROM (SELECT i.store + o.store AS k FROM sales i GROUP BY 1, k, store + o.store)) FROM sales o;
--> 4
--> 5
--> 6

-- case: the alias of a key that is named twice
SELECT store % 2 AS odd, sum(amount), odd + 1, grouping(odd) FROM sales GROUP BY 1, odd HAVING odd = 1;
--> 1 | 50 | 2 | 0
SELECT store % 2 AS odd, rank() OVER (ORDER BY odd) FROM sales GROUP BY ROLLUP (1), odd ORDER BY -odd;
--> 1 | 3
--> 1 | 3
--> 0 | 1
--> 0 | 1

-- case: two random keys are two keys
SELECT count(*), count(*) FILTER (a = c) FROM (
  SELECT random() < 0.5 AS a, random() < 0.5 AS b, NOT NOT a AS c FROM range(1000) GROUP BY 1, 2, a);
--> 4 | 4

-- case: no other name reads a key
SELECT region, count(*) AS "0", sum(amount) AS "1", "1" + "0" FROM sales GROUP BY 1 HAVING "0" > 0 ORDER BY -"0";
--> north | 2 | 30 | 32
--> south | 1 | 40 | 41
SELECT store AS "1", amount AS "0" FROM sales WHERE store = 1 GROUP BY "1", "0";
--> 1 | 10
SELECT store % 2 AS k, list_sum(list_transform([100], k -> k + 1)) FROM sales GROUP BY k;
--> 0 | 101
--> 1 | 101

-- case: a position counts only the result's columns
SELECT count(*) FROM sales GROUP BY 2 ORDER BY region;
--> ERROR 42803

-- case: in HAVING an alias hides a column only outside the grouped expressions
SELECT amount - 15 AS amount, count(*) FROM sales GROUP BY amount - 15 HAVING amount - 15 > 0;
--> 5 | 1
--> 25 | 1
SELECT amount * 2 AS amount, sum(store) AS store FROM sales GROUP BY 1 HAVING amount * 2 + store = 42;
--> 40 | 2
SELECT region, sum(amount) AS amount FROM sales GROUP BY region HAVING amount > 30;
--> south | 40
SELECT -store AS store FROM sales GROUP BY -store HAVING list_transform([0], lambda x: x + -store) = [-3];
--> -3

-- case: a constant is a key only as the column that names it
SELECT 'all' AS place, coalesce(store::TEXT, 'all') FROM sales WHERE store = 1 GROUP BY ROLLUP (place, store);
--> all | 1
--> all | all
--> NULL | all
SELECT 0 AS level, 0 AS other, sum(amount), grouping(0) FROM sales GROUP BY ROLLUP (1) HAVING sum(amount) > 0;
--> 0 | 0 | 70 | 0
--> NULL | 0 | 70 | 1
SELECT 1 + 1 AS key, 1 + 1 AS other, count(*) FROM sales GROUP BY ROLLUP (1 + 1);
--> 2 | 2 | 3
--> NULL | 2 | 3

-- case: each empty grouping set gives a row without an aggregate too
SELECT 'total' FROM sales GROUP BY GROUPING SETS ((), ());
--> total
--> total
SELECT store, (SELECT count(*) FROM (SELECT 1 FROM sales WHERE amount > 15 * s.store GROUP BY GROUPING SETS ((), ())) g)
FROM sales s WHERE store > 1;
--> 2 | 2
--> 3 | 2

-- case: HAVING leaves the groups of GROUP BY ALL whole
SELECT store % 2 AS k, count(*) FROM sales GROUP BY ALL HAVING k = 1;
--> 1 | 2
SELECT store % 2, sum(amount) FROM sales GROUP BY ALL HAVING store % 2 IN (SELECT 1) AND count(*) > 1;
--> 1 | 50
SELECT region, upper(region), count(*) FROM sales GROUP BY ALL HAVING region < 'o' AND upper(region) <> '';
--> north | NORTH | 2
SELECT region, count(*) FROM sales GROUP BY ALL HAVING store < 3;
--> north | 1
--> north | 1

-- case: a window's key reads a constant key
SELECT 'x'::TEXT, store, rank() OVER (PARTITION BY 'x'::TEXT ORDER BY store), count(*) OVER (ORDER BY 'x'::TEXT) FROM sales
WHERE store = 1 GROUP BY ROLLUP ('x'::TEXT, store);
--> x | 1 | 1 | 2
--> x | NULL | 2 | 2
--> NULL | NULL | 1 | 3

-- case: the alias of a constant key is NULL in the total
SELECT 'web' ch, count(*) FROM range(3) GROUP BY ROLLUP (1) HAVING ch IS NOT NULL;
--> web | 3
SELECT 'web' ch, coalesce(ch, 'all') FROM range(3) GROUP BY ROLLUP (1) ORDER BY ch IS NULL;
--> web | web
--> NULL | all
SELECT 1 + 1 two, count(*) OVER () FROM range(3) GROUP BY ROLLUP (1 + 1) QUALIFY two IS NULL;
--> NULL | 2

-- case: a collated key with a subquery groups by its collation, and shows a value
SELECT (SELECT 'A' || i % 2) COLLATE NOCASE, count(*) FROM range(3) s(i) GROUP BY 1;
--> A0 | 2
--> A1 | 1
SELECT n FROM (SELECT (SELECT chr(65 + 32 * i::INT)) COLLATE NOCASE, count(*) n FROM range(2) s(i) GROUP BY ALL) q;
--> 2
