CREATE TABLE t (id int, code char(3), label varchar(4), name text, tags varchar[], codes char(3)[]);
INSERT INTO t VALUES (1, 'a', 'a ', 'a ', '{"a ",b}', '{a,"b "}'), (2, 'ab', 'b', 'ab', '{"ab "}', '{é,NULL}'), (3, 'c', 'c  ', 'x', '{}', NULL);

SELECT id, code = ANY(tags), code = tags[1], code = ANY(tags || '{"c "}'), code = ANY('{"a "}'::varchar[] || '{}'), code = (ARRAY[name]::varchar[] || tags)[1], code = ANY(tags::text[]) FROM t;
SELECT id, code = x FROM t, unnest('{"a "}'::varchar[] || '{"ab "}') x;
SELECT x, x = 'a' FROM unnest('{a}'::char(3)[] || '{b}'::char(3)[]) x;
SELECT id, nullif('ab ', code), nullif(label, code) = 'c', nullif(label, 'x') = code, nullif(code, 'x'::text), nullif(code, name), nullif(code, codes[2]), nullif(code, tags[1]), nullif(name, code) FROM t;
SELECT id, label NOT IN (code::text, 'b ', codes[2]), name IN ('a', code), name IN ('a ', code), label BETWEEN code AND 'a', 'a ' BETWEEN code AND name FROM t;
SELECT md5(random()::text) IN (code, 'a') FROM t;
SELECT min(label) = min(code), pg_typeof(max(label)) FROM t;

SELECT id, codes, codes[1], codes::text, codes::text[], codes = '{a,b}', code = ANY(codes), name = ANY(codes), codes @> ARRAY[code], codes || code FROM t;
UPDATE t SET codes = ARRAY[label, code] WHERE id = 3;
MERGE INTO t USING (VALUES (2), (4)) s(id) ON s.id = t.id WHEN MATCHED THEN UPDATE SET codes = tags, tags = codes WHEN NOT MATCHED THEN INSERT (codes, id) VALUES ('{x}', s.id);
SELECT codes, tags, count(*) FROM t GROUP BY 1, 2;
-- refused 0A000
ALTER TABLE t ALTER codes TYPE char(4)[];
ALTER TABLE t ALTER codes TYPE char(3)[];

CREATE TABLE made AS SELECT id, array_agg(code) AS gathered, ARRAY[code] AS listed, codes, tags FROM t GROUP BY id, code, codes, tags;
SELECT gathered FROM made EXCEPT SELECT gathered FROM made WHERE id = 1;
INSERT INTO made VALUES (5, '{"q ",longer}', '{q}', '{q}', '{"q "}'), (6, ARRAY['r'::char(2)], NULL, NULL, ARRAY['r'::char(2)]);
INSERT INTO made (tags, gathered, id) SELECT codes, codes, id + 10 FROM t;
UPDATE made SET gathered = listed || gathered WHERE id = 5;
SELECT *, 'q' = ANY(gathered), gathered = '{a}', gathered[1] || '|' FROM made;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'made'::regclass AND attnum > 0;
DELETE FROM t WHERE code <> ALL((SELECT gathered FROM made WHERE id = 1)::bpchar[]);
SELECT id, pg_typeof(code), pg_typeof(label), pg_typeof(name), pg_typeof(tags), pg_typeof(codes), pg_typeof(tags[1]), pg_typeof(label || 'x'), pg_typeof(coalesce(label, 'x'))::text FROM t;

CREATE TABLE grids (id int, a int[][]);
INSERT INTO grids VALUES (1, '{{1,2,3,4}}'), (2, '{{1},{2},{3},{4}}'), (3, '{{1,2},{3,4}}'), (4, '{{1},{3}}'), (5, '{{1,NULL}}'), (6, NULL), (7, '{}'), (8, '{{1,2},{3,4}}');
SELECT id FROM grids ORDER BY a, id;
SELECT id, rank() OVER (ORDER BY a DESC), a < '{{1,2},{3,4}}', a BETWEEN ARRAY[[1], [2]] AND ARRAY[[1, 3]], least(a, ARRAY[[1], [9]]), a IN ('{{1,2},{3,4}}', '{}') FROM grids ORDER BY id;
SELECT min(a), max(a), array_agg(id ORDER BY a DESC, id), count(DISTINCT a) FROM grids WHERE id < 5;
SELECT a, count(*) FROM grids GROUP BY a ORDER BY a;
SELECT x.id, y.id FROM grids x JOIN grids y ON x.a < y.a;
SELECT x.id, y.id FROM grids x JOIN grids y USING (a);
SELECT a FROM grids UNION SELECT a FROM grids ORDER BY 1;

SELECT '{x}'::text[] || code, array_append(ARRAY['x'], code), '{x}' || ARRAY[code], array_append(codes, 'x '), concat_ws(code, code, 1), format(code), regexp_like(code, ' '), code ~ ' ' FROM t;
CREATE TABLE priced AS SELECT 1 AS id, '{2.5}'::numeric(8, 2)[] AS tiers, 2.5::numeric(8, 2) AS price;
CREATE TABLE chosen AS SELECT coalesce(tiers, tiers) AS a, CASE WHEN id = 1 THEN tiers ELSE tiers END AS b, coalesce(price, price) AS c FROM priced;
INSERT INTO chosen VALUES ('{2.504}', '{2.504}', 2.504);
SELECT * FROM chosen;
