CREATE TABLE c (id INT, y TEXT, span INTERVAL, z DOUBLE, s STRUCT(a INT, b INT), l INT[]) WITH (file_rows = 2, auto_compact = false);
INSERT INTO c VALUES (1, 'a', '1 month', 0, {a: 0, b: 0}, [1]), (2, 'A', '30 days', '-0', {a: 0, b: 1}, [1, 2]),
  (3, 'b', '1 day', 1, {a: 0, b: 1}, NULL);

-- case: a filter that tells equal values apart comes after their merging
-- only in duckdb
SELECT span, count(*) FROM c GROUP BY span HAVING month(span) = 1;
--> 1 mon | 2
SELECT z, count(*) FROM c GROUP BY z HAVING z::TEXT = '0.0';
--> 0 | 2
FROM (SELECT DISTINCT span FROM c) WHERE day(span) = 30;
--> NO ROWS
FROM (SELECT z FROM c WHERE id = 1 EXCEPT SELECT z FROM c WHERE id = 2) WHERE NOT signbit(z);
--> NO ROWS
SELECT count(*) FROM (SELECT span FROM c WHERE id = 1 INTERSECT SELECT span FROM c WHERE day(span) = 30);
--> 1
FROM (SELECT id, z, count(*) OVER (PARTITION BY z) FROM c) WHERE signbit(z);
--> 2 | -0 | 2

-- case: a random filter is applied once, where it stands
SELECT count(*) FILTER (g <= 0.5) FROM (SELECT random() AS g, count(*) FROM range(1000) GROUP BY 1 HAVING g > 0.5);
--> 0
SELECT min(n) FROM (SELECT range % 100 AS g, count(*) AS n FROM range(1000) GROUP BY 1 HAVING random() + g > g + 0.5);
--> 10
SELECT count(*) < 900 FROM (SELECT DISTINCT range % 1000 FROM range(50000)) WHERE random() < 0.5;
--> t
SELECT count(*) FROM (FROM range(100) EXCEPT FROM range(100)) WHERE random() < 0.5;
--> 0
SELECT count(*) = max(n) FROM (SELECT count(*) OVER (PARTITION BY g) AS n FROM (SELECT 1 AS g FROM range(999) WHERE random() < 0.5));
--> t
SELECT count(DISTINCT (SELECT uuid()::TEXT || s.a)) FROM c;
--> 3

-- case: a filter does not choose the rows of DISTINCT ON or LIMIT
SELECT count(*) FROM (SELECT DISTINCT ON (a) b FROM (VALUES (1, 1), (1, 2)) v(a, b)) WHERE b = 2;
--> 0
SELECT count(*) FROM (SELECT id FROM c ORDER BY id LIMIT 2) JOIN (SELECT max(id) AS id FROM c) USING (id);
--> 0

-- case: ANY and ALL of a NULL list are unknown
SELECT 1 = ANY(l), 5 <> ALL(l), 1 IN (SELECT unnest(l)), 1 = ANY(l[9:]) FROM c ORDER BY id;
--> t | t | t | f
--> t | t | t | f
--> NULL | NULL | f | NULL
SELECT 1 = ANY(NULL::INT[]), 1 < ALL(NULL), 'a' = ANY(array_value('a', 'b'));
--> NULL | NULL | t
DELETE FROM c WHERE 1 <> ALL(l);
SELECT count(*) FROM c;
--> 3

-- case: DISTINCT compares every field of an unnested struct
SELECT DISTINCT unnest(s) FROM c;
--> 0 | 0
--> 0 | 1

-- case: collations hold in GROUP BY ALL, at the ends of text and for IN of a map
SELECT lower(x), n FROM (SELECT y COLLATE NOCASE AS x, count(*) AS n FROM c GROUP BY ALL);
--> a | 2
--> b | 1
SELECT ends_with(y COLLATE NOCASE, 'a'), prefix(y COLLATE NOCASE, 'a'), 'a' IN MAP {y COLLATE NOCASE: 1} FROM c WHERE id = 2;
--> t | t | t

-- case: selections from lists of nothing but NULL
-- only in duckdb
SELECT list_select([NULL]::INT[], [1, 2]), list_where([]::TEXT[], [true]), list_zip([NULL]::INT[], [1, 2])::TEXT;
--> {NULL,NULL} | {NULL} | [(NULL, 1), (NULL, 2)]

-- case: a struct that pads a list has no fields
SELECT list_zip([s], [1, 2])[2][1].b, list_select([s], [2])[1].b, list_where([s], [false, true])[1].b FROM c WHERE id = 2;
--> NULL | NULL | NULL

-- case: list_reduce reads its own row
SELECT list_reduce(l, lambda total, x: total + x + id * 10, 0) FROM c ORDER BY id;
--> 11
--> 43
--> NULL

-- case: equal elements keep their order in list_grade_up
SELECT DISTINCT list_grade_up([range, range, 0 - range, range]) FROM range(1, 3000);
--> {3,1,2,4}

-- case: a NULL array has no length
SELECT array_length(a, 1) FROM (VALUES ([1, 2]::INT[2]), (NULL)) v(a);
--> 2
--> NULL

-- case: a substring is the same for text that is known to be ASCII
-- only in duckdb
SELECT substring(x, -7, 4), substring(x, 7, -3), substring_grapheme(x, -7, 4), substring_grapheme(x || 'é', -3, 1)
FROM (SELECT if(id > 0, 'hello', 'x') AS x FROM c WHERE y = 'a');
--> he | lo | he | l
SELECT length_grapheme(E'a\r\nb'), substring_grapheme(E'a\r\nb', 3, 1), length(left_grapheme(E'a\r\n', -1));
--> 3 | b | 1

-- case: backslashes in the replacement of regexp_replace
SELECT regexp_replace('a/b/c', '/', '\', 'g'), regexp_replace('ab', 'a', '[\&]'), regexp_replace('ab', '(a)', '\2\1\\1\n');
--> a\b\c | [a]b | a\1\nb

-- case: CASE and COALESCE give arrays
SELECT coalesce(CASE WHEN id <> 2 THEN array_value(y, 'a text of many bytes') END, array_value('x', NULL)),
  nullif(array_value(id), array_value(3)) FROM c ORDER BY id;
--> {a,"a text of many bytes"} | {1}
--> {x,NULL} | {2}
--> {b,"a text of many bytes"} | NULL

-- case: a list of untyped NULLs is cast element by element
SELECT array_distance([NULL, NULL]::FLOAT[2], [1, 2]::FLOAT[2]);
--> ERROR 22000
SELECT list_distance([NULL, NULL], [NULL, NULL]);
--> ERROR 22000
SELECT array_cross_product([NULL, NULL, NULL], [NULL, NULL, NULL]);
--> ERROR 22000

-- case: a row is searched in the common type of its fields
SELECT struct_contains(row(1, 2.5), 1), struct_position(row(1, 2.5, 1), 1), struct_contains(row(DATE '1970-01-02', 7), 1);
--> t | 1 | f
SELECT struct_contains(row('a', [i]), [1]) FROM range(2) r(i) ORDER BY i;
--> f
--> t

-- case: a subquery's struct is computed once for all its fields
SELECT unnest((SELECT {a: k, b: k + 1})), unnest([7, 8]) FROM range(2) r(k);
--> 0 | 1 | 7
--> 0 | 1 | 8
--> 1 | 2 | 7
--> 1 | 2 | 8
SELECT a = b FROM (SELECT unnest((SELECT {a: r, b: r} FROM (SELECT random() AS r))));
--> t
SELECT unnest({a: 1, b: (SELECT 3)}), unnest((SELECT {c: {d: 4}}), recursive := true);
--> 1 | 3 | 4

-- case: NULL is in no bin of a histogram
SELECT is_histogram_other_bin(n), is_histogram_other_bin(b) FROM (VALUES (NULL, NULL), (1, true), (2147483647, NULL)) v(n, b);
--> NULL | NULL
--> f | f
--> t | NULL

-- case: long arrays keep their rows through a top-N that grows and shrinks
CREATE TABLE vectors AS SELECT i AS id, CASE WHEN i % 7 <> 0 THEN range(i, i + 128)::INT[128] END AS v FROM range(5000) r(i);
SELECT count(v), count(*) FILTER (WHERE v[128] = id + 127), min(id) FROM (FROM vectors ORDER BY id DESC LIMIT 140);
--> 120 | 120 | 4860

-- case: long arrays in chunks that have room for only their rows
CREATE TABLE long_ones AS SELECT i AS id, if(i % 3 = 0, NULL, range(i, i + 128))::INT[128] AS a, {f: a, g: 'x'} AS s, [a, a, NULL] AS l,
  a::TEXT[128] AS w FROM range(2060) r(i);
SELECT count(a), sum(a[128] - id), sum(s.f[2] - id), sum(l[2][1] - id), sum(w[3]::INT - id) FROM (FROM long_ones ORDER BY -id OFFSET 1);
--> 1372 | 174244 | 1372 | 0 | 2744
SELECT id, a[128], s.f[1], l[2][2], w[1], ([a, a, a] || l)[5][1], coalesce(a, lead(a) OVER (ORDER BY id))[1]
FROM (SELECT DISTINCT * FROM long_ones WHERE id > 2056 LIMIT 5) ORDER BY id;
--> 2057 | 2184 | 2057 | 2058 | 2057 | 2057 | 2057
--> 2058 | NULL | NULL | NULL | NULL | NULL | 2059
--> 2059 | 2186 | 2059 | 2060 | 2059 | 2059 | 2059
WITH few AS MATERIALIZED (FROM long_ones WHERE id < 3) SELECT x.id, y.l[2][128], y.w[128], y.s.f[1] FROM few x JOIN few y USING (a);
--> 1 | 128 | 128 | 1
--> 2 | 129 | 129 | 2

-- case: a join with a list among its keys matches after a NULL key
CREATE TABLE baskets (id INT, items INT[], fixed INT[3]);
INSERT INTO baskets VALUES (1, [4, NULL, 4], [4, NULL, 4]), (2, [NULL, 7, 8], [NULL, 7, 8]), (3, [1, 2], [1, 2, 1]);
SELECT id, (SELECT count(*) FROM unnest(items) a(x) JOIN unnest(items) b(x) USING (x)),
  (SELECT count(*) FROM unnest(fixed::INT[]) a(x) JOIN unnest(fixed::INT[]) b(x) USING (x)) FROM baskets;
--> 1 | 4 | 4
--> 2 | 2 | 2
--> 3 | 2 | 5

-- case: a lambda's parameter hides a column wherever it stands
SELECT list_transform([70], lambda id: {'item': id})[1].item, [struct_pack(item := id) FOR id IN [80]][1].item,
  list_transform([{'b': 90}], lambda s: s.b)[1], list_transform([5], lambda b: {'b': c.id, 'id': s.b + b})[1].id
FROM c WHERE id = 2;
--> 70 | 80 | 90 | 6

-- case: a function does not take an array for one of another size
-- only in duckdb
SELECT list_append([[4]::INT[1]], [5, 6, 7]::INT[3]);
--> [[4],[5,6,7]]
SELECT list_contains([[4]::INT[1]], [4, 5]::INT[2]), list_position([[4, 5]::INT[2]], [4]::INT[1]), [4]::INT[1] < [4, 5]::INT[2];
--> f | NULL | t
SELECT list_concat([[4, 5]::INT[2]], [[6]::INT[1]]);
--> [[4,5],[6]]

-- case: an array's elements keep their order without the optimiser too (bug 7200)
CREATE TABLE baskets AS SELECT 1 AS id, [3, 1, 2] AS items;
SET optimizer = off;
SELECT id, string_agg(item::VARCHAR, '') FROM baskets, unnest(items) u(item) GROUP BY id;
--> 1 | 312
