CREATE TABLE t (id int, code char(4), flag char(2), label varchar(5), name text);
INSERT INTO t VALUES (1, 'aa', 'y', 'aa ', 'aa'), (2, 'bb', 'aa', 'b', 'bb '), (3, 'aa', NULL, NULL, NULL), (4, NULL, 'n', 'c ', 'x '), (5, 'full', 'no', 'full', 'full');

SELECT id FROM t WHERE code = ANY(ARRAY(SELECT code FROM t WHERE id = 1));
SELECT id FROM t WHERE flag = ANY(ARRAY(SELECT code FROM t)) OR code <> ALL(ARRAY(SELECT code FROM t WHERE id < 3));
SELECT 'aa' = ANY(array_agg(code)), 'aa ' = ANY(array_agg(code)), 'aa '::text = ANY(array_agg(code)), 'bb' <> ALL(array_agg(code)) FROM t;
SELECT id, name = ANY(ARRAY[code, flag]), label = ANY(ARRAY[code]), code = ANY(ARRAY[name]), code = ANY(ARRAY[label]), code = ANY(ARRAY['aa ', 'bb']) FROM t;
SELECT id FROM t WHERE code = ANY('{"aa ",x}'::char(3)[]);
SELECT ARRAY[code, flag], ARRAY[code, name], ARRAY[name, code], ARRAY['x ', code], ARRAY[code, NULL], ARRAY[label, code], ARRAY[ARRAY[code], ARRAY[flag]] FROM t;
SELECT '{a,bcde}'::char(3)[], ARRAY[name]::char(3)[], ARRAY[code]::text[], ARRAY[code]::varchar[], ARRAY[code]::varchar(3)[], ARRAY[code]::char(6)[], ARRAY[code]::text, ARRAY[code]::bpchar[], (ARRAY[code]::bpchar[])[1] FROM t;

CREATE VIEW lists AS SELECT array_agg(code ORDER BY id) AS codes, array_agg(coalesce(flag, 'zzz') ORDER BY id) AS mixed FROM t;
SELECT codes, codes[1], codes[1] = 'aa', codes[1] || '|', length(codes[2]), octet_length(codes[2]), codes[2:3], (codes[2:3])[1] = 'bb', mixed[3], mixed[1], mixed[1] = 'y' FROM lists;
SELECT codes @> '{aa}', codes @> '{"bb "}', codes <@ codes, codes && mixed, codes && '{bb}', codes = '{aa,bb,aa,NULL,full}', codes[1:1] = mixed[2:2], codes[1:1] < '{"aa "}' FROM lists;
SELECT array_position(codes, 'bb'), array_position(codes, 'aa ', 2), array_positions(codes, 'aa'), array_remove(codes, 'aa'), array_replace(codes, 'aa', 'x'), array_position(codes, mixed[2]) FROM lists;
SELECT codes || mixed, array_cat(codes, codes), array_append(codes, 'x '), array_prepend('x', codes), (codes || mixed)[6] = 'y', trim_array(codes, 2), coalesce(codes, '{}') FROM lists;
SELECT array_to_string(codes, '|'), array_to_string(mixed, '|', '-'), to_json(codes), cardinality(codes), array_length(codes, 1), array_dims(codes), codes IS NULL, concat(codes), format('%s', codes) FROM lists;
SELECT c, c = 'aa', c || '|', m, m = 'y' FROM (SELECT unnest(codes) AS c, unnest(mixed) AS m FROM lists) s;
SELECT c, n, c = 'aa ', length(c) FROM lists, unnest(codes) WITH ORDINALITY u(c, n);
SELECT c, m, c = m FROM lists, unnest(codes, mixed) u(c, m);
SELECT c, c = 'a ' FROM unnest(ARRAY['a'::char(3), 'b']) c;
SELECT c, n, d FROM unnest(ARRAY['a'::char(3), 'b'::char(3)], '{x}'::char(2)[]) WITH ORDINALITY u(c, d, n);
SELECT coalesce(array_agg(code ORDER BY id), '{}') FROM t GROUP BY flag ORDER BY 1;
SELECT code || '|', x::text FROM (SELECT code, id / 2.0 AS x FROM t EXCEPT SELECT name, 1 FROM t EXCEPT SELECT 'aa ', 0.5) s;
SELECT m, count(*) FROM lists, unnest(mixed) m GROUP BY 1;
SELECT id, c FROM t JOIN (SELECT c FROM lists, unnest(codes) c) u ON c = flag;
SELECT c, (SELECT count(*) FROM t WHERE code = c), EXISTS (SELECT 1 FROM t WHERE flag = c) FROM lists, unnest(codes) c;
SELECT id, (SELECT 'aa' = ANY(a) FROM lists) FROM (SELECT id, ARRAY[code] AS a FROM t) s;
SELECT id, array_agg(code) OVER w, array_agg(code) OVER w @> '{bb}', (lag(ARRAY[code]) OVER w)[1] = 'aa' FROM t WINDOW w AS (ORDER BY id);
SELECT a, a[1] = 'aa', count(*) FROM (SELECT ARRAY[code] AS a FROM t) s GROUP BY 1;
SELECT a, a[1] = 'aa' FROM (SELECT codes AS a FROM lists UNION ALL SELECT mixed FROM lists UNION ALL SELECT NULL) s;
SELECT max(ARRAY[code]), array_agg(DISTINCT code ORDER BY code), json_agg(code ORDER BY id) FROM t;
WITH RECURSIVE r(id, path) AS (SELECT id, ARRAY[code]::bpchar[] FROM t WHERE id = 1 UNION ALL SELECT t.id, path || code FROM r JOIN t ON t.id = r.id + 1 WHERE code <> ALL(path)) SELECT id, path FROM r;
SELECT id FROM t WHERE code LIKE ANY(string_to_array('aa,bb__', ','));
SELECT id, 'aa' LIKE ANY(ARRAY(SELECT code FROM t WHERE id = 1)) FROM t;

SELECT id, (t).code, (t).code = 'aa', (t).code || '|', (t).name FROM t;
SELECT t, t::text, row_to_json(t), ROW(code, id) FROM t;
SELECT array_agg(t ORDER BY id), json_agg(t ORDER BY id) FROM t;
SELECT s FROM (SELECT id, coalesce(code, 'x') AS c FROM t) s;
SELECT (r).code = 'aa', (r).code FROM (SELECT unnest(array_agg(t)) AS r FROM t) s;
SELECT id, (code, id) = ('aa', 1), (code, id) IN (('aa ', 3), ('bb', 2)), (code, id) < ('aa ', 3), (code, id) = (name, id), (code, id) = (label, id), (code, flag) IS NOT DISTINCT FROM ('aa', NULL) FROM t;
SELECT id FROM t WHERE (code, id + 1) IN (SELECT flag, id FROM t);
SELECT a.id, b.id FROM t a JOIN t b ON (a.code, a.id + 1) = (b.flag, b.id);
SELECT count(DISTINCT (code, 1)), count(DISTINCT (coalesce(flag, 'y'), 1)) FROM t;

CREATE TABLE kept (id int, codes text[]);
INSERT INTO kept SELECT id, ARRAY[code]::text[] FROM t WHERE id < 4;
INSERT INTO kept VALUES (6, ARRAY['a'::char(3)]::text[]), (8, ARRAY['abc'::char(3)]), (7, '{"a "}');
UPDATE kept SET codes = (SELECT mixed FROM lists)::text[] WHERE id = 2;
MERGE INTO kept USING t ON t.id = kept.id WHEN MATCHED AND t.id = 3 THEN UPDATE SET codes = ARRAY[code, code]::text[] WHEN NOT MATCHED THEN INSERT VALUES (t.id, ARRAY[flag]::text[]);
SELECT * FROM kept;
CREATE TABLE varying (codes varchar[]);
INSERT INTO varying SELECT ARRAY[code] FROM t;
INSERT INTO varying VALUES (ARRAY['a'::char(3)]);
SELECT * FROM varying;
-- A text[] may be a char(n)[] of release 0.3.0, so an element with padding needs a cast.
-- refused 0A000
INSERT INTO kept SELECT id, ARRAY[code] FROM t WHERE id < 4;
-- refused 0A000
INSERT INTO kept VALUES (6, ARRAY['a'::char(3)]), (7, '{"a "}');
-- refused 0A000
MERGE INTO kept USING t ON t.id = kept.id WHEN MATCHED AND t.id = 3 THEN UPDATE SET codes = ARRAY[code, code];
CREATE TABLE unpadded AS SELECT array_agg(code) AS codes FROM t WHERE id = 5;
SELECT codes, 'full' = ANY(codes) FROM unpadded;
CREATE TABLE padded AS SELECT codes FROM lists;
SELECT id FROM t, padded WHERE code = ANY(codes);
SELECT codes FROM padded;
SELECT count(*) FROM (SELECT DISTINCT ARRAY[coalesce(flag, 'y')] FROM t) s;
SELECT DISTINCT ARRAY[flag, code] FROM t;
SELECT id, ARRAY[code, name] FROM t ORDER BY 2 DESC, 1 LIMIT 4;
SELECT id, rank() OVER (ORDER BY ARRAY[coalesce(flag, 'y')]) FROM t ORDER BY id;
SELECT ARRAY[least(flag, code), greatest(flag, code)] AS pair, count(*) FROM t GROUP BY ROLLUP (1) HAVING count(*) > 0 ORDER BY pair;
SELECT count(*), (ARRAY[coalesce(flag, 'y')])[1] = 'y' FROM t GROUP BY ARRAY[coalesce(flag, 'y')];
SELECT max(ARRAY[coalesce(flag, 'x')]), min(ARRAY[coalesce(flag, 'x')]) FILTER (WHERE id > 2), (max(ARRAY[coalesce(flag, 'x')]))[1] = 'y' FROM t;
-- refused 0A000
SELECT max(ARRAY[coalesce(flag, 'y')]) OVER () FROM t;
DELETE FROM t WHERE code <> ALL(ARRAY(SELECT code FROM t WHERE id = 1));
SELECT id FROM t;

SELECT code = rpad('aa', 4), code < 'aa'::text || ' ', code = 'aa '::text, code = concat('aa', ' '), code IN (rpad('aa', 3), 'x'), code IN (rpad('aa', 3)), code NOT IN (name || ' ', 'x'::text, 'aa '::text), code = text 'aa ', code = (SELECT 'aa '), code BETWEEN 'aa '::text AND 'b' FROM t;
