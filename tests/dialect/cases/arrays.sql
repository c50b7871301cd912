CREATE TABLE a (id int, store text, xs int[], day date);
INSERT INTO a VALUES (1, 'a', '{10,20,30}', '2024-01-01'), (2, 'b,c', '{}', '2024-01-02'), (-1, '', '{5,NULL}', NULL), (NULL, NULL, NULL, NULL);
SELECT id, store = ANY ('{a,"b,c"}'), id = ANY ('{1,NULL}'), id <> ALL ('{1,3}'), id > ANY ('{1,5}'), day = ANY ('{2024-01-01}'), id = ANY ('{}'), id = ANY (xs), 5 = ANY (xs) FROM a;
SELECT xs[-1], xs[0], xs[1], xs[id], xs[-1:2], xs[2:], xs[:-1], xs[id:id], xs[2:9], xs[NULL] FROM a;
SELECT array_length(xs, 1), array_length(xs, 2), cardinality(xs), array_upper(xs, 1), array_length(ARRAY[[1, 2, 3], [4, 5, 6]], 2), cardinality(ARRAY[[1, 2], [3, 4]]) FROM a;
SELECT xs || 1, 0 || xs, xs || xs, xs || NULL, xs || '{7}', xs || id, ARRAY[store] || store, (ARRAY[[1, 2]] || ARRAY[3, 4])::text FROM a;
SELECT string_to_array(store, ','), string_to_array(store, ''), string_to_array(store, NULL), string_to_array(store, ',', 'b') FROM a;
SELECT array_to_string(xs, ', '), array_to_string(xs, '', '*'), array_to_string(xs, NULL), array_to_string(ARRAY[true], ''), array_to_string(ARRAY[[1::float8], [2]], store) FROM a;
SELECT unnest(ARRAY[[1, 2], [3, 4]]);
SELECT * FROM unnest(ARRAY[[1, 2], [3, 4]]);
SELECT xs @> '{10}', xs <@ ARRAY[10, 20, 30, 5], xs && '{5}', xs = '{}', xs @> ARRAY[NULL::int], xs && ARRAY[NULL::int] FROM a;
-- refused 0A000
SELECT (ARRAY[[1, 2], [3, 4]])[1:2][1:1];

CREATE TABLE grids (id int, label text, grid int[][]);
INSERT INTO grids VALUES (1, 'a b', '{{1,2},{3,NULL}}'), (2, NULL, NULL), (3, '', '{}');
SELECT grid, grid[2][1], grid[id][id], ARRAY[[['a b', NULL]], [['', '"']]], ARRAY[[1.5], [2.5]] FROM grids;
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'grids'::regclass AND attnum > 0;
SELECT array_agg(ARRAY[id, 0] ORDER BY id) FROM grids;
-- refused 0A000
SELECT grid[1] FROM grids;
SELECT t FROM (SELECT 1 AS a) t;
SELECT g, id, lag(g) OVER (ORDER BY id) FROM grids g ORDER BY id;
SELECT b FROM grids a LEFT JOIN grids b ON a.id = b.id + 1;
SELECT array_agg(g ORDER BY id) FROM grids g;
WITH w AS (SELECT g FROM grids g) SELECT g FROM w UNION ALL SELECT g FROM w;
SELECT (SELECT b FROM grids b WHERE b.id = a.id) FROM grids a;
