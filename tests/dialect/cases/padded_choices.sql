CREATE TABLE k (n int, code char(4), flag char(2), label varchar(5), name text);
INSERT INTO k VALUES (1, 'US', 'y', 'US ', 'US'), (2, 'US', NULL, 'b', 'tea '), (3, 'CHÉ', 'n', NULL, NULL), (4, NULL, 'y', 'c ', 'milk '), (5, NULL, NULL, NULL, NULL);

SELECT coalesce(code, 'x '), coalesce(code, flag), coalesce(code, name), coalesce(name, code), coalesce(label, code), coalesce(code, label), coalesce(NULL, code), coalesce(NULL::text, code) FROM k;
SELECT CASE WHEN n < 3 THEN code ELSE name END, CASE WHEN n > 3 THEN name ELSE code END, CASE WHEN n < 3 THEN code ELSE 'x'::text END, CASE n WHEN 1 THEN 'a ' WHEN 2 THEN code WHEN 4 THEN name END FROM k;
SELECT coalesce(code, 'x ') || '|', length(coalesce(code, name)), coalesce(code, name) = 'milk', coalesce(code, name)::text, coalesce(code, name)::bpchar, coalesce(label, 'x') = code FROM k;
SELECT least(code, 'D '), greatest(code, flag), greatest(code, name), least(name, code), least(code, E'US\t') FROM k;
SELECT nullif(code, 'US '), nullif(code, name), nullif(code, flag), nullif(name, code), nullif(coalesce(code, 'x '), 'US'), CASE WHEN code = name THEN NULL ELSE code END FROM k;
SELECT nullif(code, label), nullif(label, code) FROM k;
SELECT * FROM (VALUES ('a'::char(2), 'a'::char(3), 'a '::text), ('b  ', NULL, 'b'::char(2))) v;
SELECT c, c = 'b', c || '|' FROM (VALUES ('b  '), ('a'::char(2))) v(c);

SELECT coalesce(c, 'none') FROM (SELECT 'a'::char(2) AS c) t GROUP BY 1;
SELECT coalesce(code, 'n/a'), count(*) FROM k GROUP BY 1 ORDER BY 1;
SELECT coalesce(code, '-'), coalesce(flag, name), sum(n), count(DISTINCT label) FROM k GROUP BY ROLLUP (1, 2);
SELECT coalesce(code, '-'), grouping(coalesce(code, '-')) FROM k GROUP BY CUBE (1);
SELECT count(*) FROM k GROUP BY coalesce(code, '-') HAVING coalesce(code, '-') LIKE '% ';
SELECT DISTINCT coalesce(code, '-') FROM k ORDER BY 1 LIMIT 2;
SELECT DISTINCT ON (flag) coalesce(code, '-') FROM k ORDER BY flag, n DESC;
SELECT count(concat(c)) FROM (SELECT DISTINCT coalesce(code, 'US') AS c FROM k) s;
SELECT min(coalesce(code, 'x')), max(coalesce(code, 'x ')), max(coalesce(code, 'x')) FILTER (WHERE n < 3), count(DISTINCT coalesce(code, 'US ')) FROM k;
SELECT lag(code, 1, 'x') OVER w, lead(coalesce(code, 'x ')) OVER w, first_value(coalesce(flag, code)) OVER w FROM k WINDOW w AS (ORDER BY n) ORDER BY n;

SELECT c, octet_length(c) FROM (SELECT n, CASE WHEN n = 1 THEN n::char(3) ELSE 'x' END AS c FROM (VALUES (1), (2)) t(n)) s ORDER BY n;
SELECT concat(c, '|'), to_json(c), coalesce(c, 'z'), row_number() OVER (ORDER BY n) FROM (SELECT n, coalesce(code, flag) AS c FROM k) s WHERE c LIKE '% ' OR c IS NULL ORDER BY n;
SELECT array_agg(c ORDER BY n), string_agg(c, ',' ORDER BY n) FROM (SELECT n, coalesce(code, 'x') AS c FROM k) s;
SELECT k.n, c FROM k LEFT JOIN (SELECT n + 1 AS n, coalesce(code, 'x') AS c FROM k) s USING (n);
SELECT code FROM k FULL JOIN (SELECT flag AS code FROM k) s USING (code);
SELECT (SELECT coalesce(code, 'x') FROM k WHERE n = 1), (SELECT coalesce(code, 'x') FROM k WHERE n = o.n + 1) FROM k o;
SELECT n, c FROM k o, LATERAL (SELECT coalesce(o.code, flag, 'x') AS c FROM k WHERE n <= o.n GROUP BY 1) s;
WITH s AS (SELECT n, coalesce(code, 'x') AS c, coalesce(flag, 'zzz') AS d FROM k) SELECT a.c, b.d, b.c FROM s a JOIN s b ON a.n = b.n + 1 WHERE a.n IN (SELECT n FROM s);
WITH s AS MATERIALIZED (SELECT coalesce(code, 'x') AS c FROM k GROUP BY 1), t AS (SELECT * FROM s WHERE c LIKE '% ') SELECT * FROM t UNION ALL SELECT * FROM s;
CREATE VIEW filled AS SELECT n, coalesce(code, 'x') AS c FROM k;
SELECT * FROM filled;
SELECT c, count(*) FROM filled WHERE c <> 'x ' GROUP BY c;
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'filled'::regclass AND attnum > 0;
UPDATE k SET name = concat(c, '|'), label = c FROM filled WHERE filled.n = k.n AND c LIKE '% ';
INSERT INTO k (n, name, code) VALUES (6, 'a'::char(3), 'a'::char(3)), (7, 'b ', 'b ');
INSERT INTO k (n, name) SELECT * FROM (VALUES (8, 'a'::char(3)), (9, 'b ')) v;
DELETE FROM k USING filled WHERE filled.n = k.n AND c LIKE '%É ';
SELECT * FROM k;

SELECT c FROM filled INTERSECT SELECT code FROM k;
-- refused 0A000
SELECT max(c) OVER () FROM filled;
-- refused 0A000
SELECT mode() WITHIN GROUP (ORDER BY c) FROM filled;
-- refused 0A000
SELECT (SELECT concat(c, n) FROM k WHERE n = 1) FROM filled;
-- refused 0A000
SELECT CASE WHEN random() < 0.5 THEN code ELSE 'x' END FROM k ORDER BY 1;
-- refused 0A000
WITH RECURSIVE r AS (SELECT n, c FROM filled UNION ALL SELECT n + 1, c FROM r WHERE n < 2) SELECT c FROM r;

CREATE TABLE unread AS SELECT i, 'ab'::char(4) AS c, 'ab '::varchar(5) AS v FROM generate_series(1, 3) i;

-- A subquery has a say in the type even if no row reads it.
SELECT coalesce('a ', (SELECT c FROM unread)) || '|', coalesce('a ', (ARRAY(SELECT c FROM unread))[1]) || '|';
SELECT coalesce('a ', (SELECT c FROM unread o WHERE o.v::int = u.i UNION SELECT u.c)) || '|' FROM unread u;
SELECT CASE WHEN i * i < 99 THEN 'a ' ELSE (SELECT max(c) FROM unread WHERE v::int = 1) END || '|' FROM unread;
SELECT CASE WHEN i * i < 5 THEN 'a' ELSE (SELECT (4 / count(*))::text FROM unread o WHERE o.i < u.i) END AS reached,
  CASE WHEN i * i > 99 THEN (SELECT max(v::int) FROM unread) END FROM unread u;
SELECT (SELECT coalesce('k', (SELECT max(c) FROM unread HAVING count(*) > u.i))) FROM unread u;

-- Several constants in a list take the type of a varchar.
SELECT v IN ('ab'::char(4), 'z'), v NOT IN ('ab'::char(4), 'z'), v IN ('ab'::char(4)), v IN (c, 'y', 'z') FROM unread;
SELECT v IN ((SELECT 'ab'::char(4))::text, 'z') FROM (VALUES ('ab'::varchar(5)), ('ab ')) t(v);
-- So do subqueries and outer columns, but not what reads a column of the list's own query.
SELECT v IN ((SELECT 'ab'::char(4)), 'z') FROM (VALUES ('ab'::varchar(5)), ('ab '::varchar(5))) t(v);
CREATE TABLE listed (v varchar(5), c char(4), t text);
INSERT INTO listed VALUES ('ab', 'ab', 'ab'), ('ab ', 'ab', 'ab '), (NULL, 'cd', NULL);
SELECT v, v NOT IN ((SELECT min(c) FROM listed), 'z'), v IN ((SELECT min(c) FROM listed), (SELECT max(c) FROM listed)) FROM listed;
SELECT v, v IN ((SELECT min(c) FROM listed), c), v IN ((SELECT min(c) FROM listed), t || 'x') FROM listed;
SELECT v, v IN ((SELECT i.c FROM listed i WHERE i.t = o.t), 'z'), v IN ((SELECT o.c), 'y', 'z') FROM listed o;
SELECT v, v IN (s.c, 'z') FROM listed, (SELECT min(c) c FROM listed) s;
SELECT c, (SELECT count(*) FROM listed i WHERE i.v IN (o.c, 'z')) FROM listed o;
SELECT v, v IN (((SELECT array_agg(c ORDER BY c) FROM listed))[1], 'z'), v IN (coalesce((SELECT min(c) FROM listed), 'y'), 'z') FROM listed;
SELECT v, CASE WHEN t > '' THEN v IN ((SELECT c FROM listed WHERE t = 'ab'), 'z') END FROM listed;
SELECT t, c IN ((SELECT max(t) FROM listed), 'z'), c IN ((SELECT max(t) FROM listed), t || 'x') FROM listed;
DELETE FROM listed WHERE v IN ((SELECT min(c) FROM listed), 'z');
SELECT v FROM listed;
-- Beside a literal, the first constant that has a type decides.
SELECT 'ab ' IN ('x'::text, 'ab'::char(4)), 'ab' IN ('x'::char(2), 'ab '::text), 'ab' IN ('x'::char(2), 'ab ');
SELECT 'ab ' IN ('x'::varchar, 'ab'::char(4)), 'ab ' NOT IN ('x', 'ab', c || ''), 'cd ' IN ('x', 'y', c), NULL IN ('x', 'y'::char(2)) FROM listed;
-- Subqueries and outer columns are compared one by one, so a char(n) among them needs the quoted value's cast.
-- refused 0A000
SELECT 'ab ' IN ('x'::text, (SELECT 'ab'::char(4)));
-- refused 0A000
SELECT 'ab' IN ('x'::char(2), (SELECT max(v) FROM listed));
-- refused 0A000
SELECT 'ab' NOT IN ('ab ', (SELECT min(c) FROM listed));
-- refused 0A000
SELECT (SELECT count(*) FROM listed i WHERE 'cd ' IN ('x'::text, o.c)) FROM listed o;
-- refused 0A000
SELECT 1 FROM listed a JOIN listed b ON 'cd ' IN ((SELECT max(t) FROM listed), (SELECT max(c) FROM listed));
SELECT 'ab '::text IN ('x'::text, (SELECT 'ab'::char(4))), 'ab '::bpchar IN ('z', (SELECT 'ab'::char(4)));
SELECT c, 'ab' IN ('x', (SELECT max(t) FROM listed)), 'cd ' IN (t, c, (SELECT max(c) FROM listed)), 'cd ' IN ('x', (SELECT o.c)) FROM listed o;
