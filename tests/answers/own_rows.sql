-- Each row's result follows from its own values, whatever its neighbours hold.

-- case: a sort keeps the fields beside an array in a list
CREATE TABLE d (id BIGINT, chunks STRUCT(page BIGINT, body TEXT, embedding FLOAT[2])[], m MAP(BIGINT, INT[2]));
INSERT INTO d SELECT i, [{page: i, body: 'a long enough text ' || i, embedding: [0, 1]}, {page: i + 1, body: 'b', embedding: [2, 3]}],
  MAP {i: [1, 2], i + 1: [3, 4]} FROM range(20000) r(i);
SELECT count(*) FILTER (chunks[1].page = id AND chunks[2].page = id + 1 AND chunks[1].body = 'a long enough text ' || id AND map_keys(m) = [id, id + 1]), max(r)
  FROM (SELECT *, rank() OVER (ORDER BY id * 7919 % 1000) AS r FROM d);
--> 20000 | 19981
SELECT count(*) FILTER (chunks[1].page = id AND chunks[2].page = id + 1 AND chunks[1].body = 'a long enough text ' || id AND map_keys(m) = [id, id + 1])
  FROM (FROM d ORDER BY id * 7919 % 1000, id OFFSET 1);
--> 19999

-- case: a slice is cast to an array
CREATE TABLE s AS SELECT i AS id, [i + 1, i + 2, i + 3] AS readings FROM range(6000) r(i);
CREATE TABLE pairs (id BIGINT, pair INT[2], words TEXT[2]);
INSERT INTO pairs SELECT id, readings[1:2], readings[2:3] FROM s;
SELECT count(*) FILTER (pair[1] = id + 1 AND pair[2] = id + 2 AND words[2] = (id + 3)::TEXT) FROM pairs;
--> 6000
SELECT sum((['x', id::TEXT, '1'][2:3]::INT[2])[1]) FROM s;
--> 17997000

-- case: a series of times goes on after an empty one
CREATE TABLE stays AS FROM (VALUES (1, DATE '2026-01-01', DATE '2026-01-03'), (2, '2026-01-09', '2026-01-05'), (3, '2026-02-01', '2026-02-04')) v(id, a, b);
SELECT id, count(*) FROM stays, generate_series(a, b, INTERVAL 1 DAY) GROUP BY id;
--> 1 | 3
--> 3 | 4
SELECT id, count(*) FROM stays, range(b::TIMESTAMPTZ, a::TIMESTAMPTZ, INTERVAL '-1 day') GROUP BY id;
--> 1 | 2
--> 3 | 3

-- case: calls of struct_update differ by their fields
CREATE TABLE people AS SELECT {street: 'Main St', city: 'Ely'} AS address FROM range(3);
SELECT DISTINCT struct_update(address, city := 'x').city, struct_update(address, street := 'x').city FROM people;
--> x | Ely
SELECT struct_update(address, city := 'x') AS masked, count(*) FROM people GROUP BY ALL;
--> {"street":"Main St","city":"x"} | 3
SELECT struct_update(address, street := 'x') AS masked, count(*) FROM people GROUP BY ALL;
--> {"street":"x","city":"Ely"} | 3

-- case: each row has its own range of an enum
CREATE TABLE e AS SELECT id, x::ENUM('a', 'b', 'c') AS x FROM (VALUES (1, 'a'), (2, 'c'), (3, NULL)) v(id, x);
SELECT id, enum_range_boundary(x, NULL), enum_range_boundary(NULL, x) FROM e;
--> 1 | {a,b,c} | {a}
--> 2 | {c} | {a,b,c}
--> 3 | {a,b,c} | {a,b,c}

-- case: two bounds on a nested value
CREATE TABLE a AS SELECT i AS id, if(i < 4, [i, i], NULL)::INT[2] AS v FROM range(5) r(i);
SELECT id FROM a WHERE v BETWEEN [1, 1]::INT[2] AND [2, 2]::INT[2];
--> 1
--> 2
SELECT id FROM a WHERE v > [1, 1]::INT[2] AND v <= [9, 9]::INT[2];
--> 2
--> 3

-- case: a correlated subquery's arrays go to their own rows
CREATE TABLE pairs AS SELECT i AS id, [i, -i]::INT[2] AS a, {'s': [i::TEXT || ' is longer than 12']::TEXT[1]} AS s FROM range(0, 5000, 3) r(i);
SELECT i, (SELECT a FROM pairs WHERE id = i), (SELECT [a] FROM pairs WHERE id = i)[1][2], (SELECT s FROM pairs WHERE id = i).s[1] FROM range(2, 5) r(i);
--> 2 | NULL | NULL | NULL
--> 3 | {3,-3} | -3 | 3 is longer than 12
--> 4 | NULL | NULL | NULL
SELECT count(a), count(*) FILTER (WHERE a[1] = i AND a[2] = -i) FROM (SELECT i, (SELECT a FROM pairs WHERE id = i) AS a FROM range(5000) r(i));
--> 1667 | 1667
