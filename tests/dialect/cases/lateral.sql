CREATE TABLE r (id int, a int[], t text, d json);
INSERT INTO r VALUES (1, '{3,1,2}', 'c,a,b', '[[1,2],[3]]'), (2, '{}', '', '[]'), (3, NULL, NULL, NULL), (4, '{4,NULL}', 'c,a,b', '[[4]]');
-- The elements of an array keep their order.
SELECT id, array_agg(x) FROM r, unnest(a) x GROUP BY id;
SELECT id, string_agg(x, '') FROM r CROSS JOIN LATERAL string_to_table(t, ',') x WHERE x <> 'a' GROUP BY id;
SELECT id, string_agg(y, '') FROM r, json_array_elements(d) x, json_array_elements_text(x) y GROUP BY id;
SELECT * FROM (SELECT id, a FROM r UNION ALL SELECT id, a FROM r) twice, unnest(a) x, unnest(a || x) y;
SELECT count(*) FROM r, unnest(a);
SELECT id, x FROM r JOIN unnest(a) x ON x = id;
SELECT id, x FROM r JOIN unnest(a) x ON x IS NOT DISTINCT FROM id;
SELECT id, x FROM r LEFT JOIN unnest(a) x ON true;
SELECT id, u.* FROM r, unnest(a) WITH ORDINALITY u;
SELECT id, s.* FROM r, LATERAL (SELECT x + id AS y, t FROM unnest(a) x WHERE x > id) s;
SELECT id, s.* FROM r, LATERAL (SELECT unnest(a) AS x, unnest(string_to_array(t, ','))) s;
SELECT id, s.* FROM r, LATERAL (SELECT x FROM unnest(a) x ORDER BY x LIMIT 1) s ORDER BY id;
SELECT id, (SELECT sum(x + o.id) FROM r, unnest(r.a || o.id) x WHERE r.id <= o.id), EXISTS (SELECT 1 FROM r, unnest(r.a) x WHERE x = o.id + 1) FROM r o;
SELECT r.id, x, o.t, (SELECT max(i.id) FROM r i WHERE i.id < x + r.id) FROM r, unnest(a) x JOIN r o ON o.id = x;
SELECT n, x FROM (SELECT a, row_number() OVER (ORDER BY id) AS n FROM r) s, unnest(a || n::int) x ORDER BY 1, 2;
WITH RECURSIVE walk(n) AS (SELECT 1 UNION SELECT x FROM walk, unnest(ARRAY[n + 1, n * 2]) x WHERE x < 9) SELECT * FROM walk;
DELETE FROM r WHERE id IN (SELECT x + 1 FROM r, unnest(a) x WHERE x < 2);
UPDATE r SET t = s.x FROM (SELECT id, x::text FROM r, unnest(a) x WHERE x = id) s WHERE s.id = r.id;
SELECT id, t FROM r;
-- The subquery sorts by the outer columns, and must get the others back from beside a jsonb.
CREATE TABLE events (id int, cents bigint, doc jsonb, day date);
INSERT INTO events VALUES (1, 250, '{"a": 1.50}', '2026-01-01'), (2, 1000, '{"a": null}', '2026-01-05'), (3, 5, '{}', NULL);
SELECT id, n FROM events, LATERAL (SELECT n FROM generate_series(1, 3) n WHERE n < cents AND doc ? 'a' AND day > '2020-01-01' ORDER BY n LIMIT 1) l ORDER BY id;
SELECT id, (SELECT concat(cents, doc, day, rank() OVER (ORDER BY n)) FROM generate_series(1, 1) n) FROM events ORDER BY id;
