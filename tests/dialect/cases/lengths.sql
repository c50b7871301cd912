CREATE TABLE p (name text, day date);
INSERT INTO p VALUES ('Organic Milk', '2024-03-01'), ('téa', '2024-03-02'), ('US  ', NULL), (NULL, '2024-04-01');
SELECT CAST(name AS varchar(7)), name::varchar(2), name::varchar, 12345::varchar(3), ARRAY[name]::varchar(2)[] FROM p;
SELECT day::char(7), count(*) FROM p GROUP BY 1;
SELECT name::char(5), name::char, length(name::char(5)), name::char(5) || '|', name::char(5)::text, name::char(5) = 'US ' FROM p;

CREATE TABLE k (code char(4), label varchar(3));
INSERT INTO k VALUES ('US  ', 'a '), ('US', 'abc   '), ('CHÉ', 'äöü'), (NULL, NULL);
SELECT column_name, data_type, character_maximum_length FROM information_schema.columns WHERE table_schema = 'lengths' AND table_name = 'k';
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'k'::regclass AND attnum > 0;
SELECT * FROM k;
SELECT count(*) FROM k WHERE code = 'US';
SELECT count(*) FROM k WHERE code = 'US  ';
SELECT code, count(*) FROM k WHERE code IN ('US ', 'CHÉ ') GROUP BY code ORDER BY code;
SELECT length(code), code || '|', upper(code), code::text, concat(code, '|'), code LIKE 'US', code LIKE 'US%', code ~ 'S$', coalesce(code, 'x'), CASE WHEN true THEN code END FROM k;
SELECT min(code), max(code), count(DISTINCT code), array_agg(code ORDER BY code), string_agg(code, ',' ORDER BY code) FROM k;
WITH c AS (SELECT DISTINCT code FROM k) SELECT a.code, lag(b.code) OVER (ORDER BY b.code) FROM c a JOIN c b USING (code) ORDER BY 1;
SELECT code FROM k UNION SELECT code FROM k;
SELECT (SELECT max(code) FROM k);
CREATE TABLE copied AS SELECT code, label FROM k;
CREATE VIEW shown AS SELECT code FROM k;
UPDATE copied SET code = 'D  ' WHERE code IS NULL;
SELECT code, code = 'D' FROM copied;
SELECT * FROM shown WHERE code = 'US ';
INSERT INTO p (name) SELECT code FROM k;
SELECT name FROM p;
ALTER TABLE k ALTER COLUMN label TYPE varchar(5);
ALTER TABLE k ADD COLUMN flag char(2) DEFAULT 'y ';
INSERT INTO k (label) VALUES ('abcde');
SELECT label, flag, flag = 'y' FROM k;
SELECT code FROM k a WHERE EXISTS (SELECT 1 FROM k WHERE a.code = 'US ' OR label = 'z');
SELECT code FROM k JOIN (SELECT 'US '::varchar(5) AS other) t ON code = other;
SELECT coalesce(code, 'none') = 'US  ', CASE WHEN label > '' THEN code ELSE 'x' END IN ('US ', 'x '), to_json(code), json_build_object('c', code) FROM k;
SELECT n FROM (SELECT coalesce(code, 'none') AS c, count(*) AS n FROM k GROUP BY 1) t WHERE c = 'US  ';

SELECT 'a'::char(2) UNION ALL SELECT 'b';
SELECT 'a '::bpchar = 'a', 'a '::bpchar, length('a '::bpchar), concat('a '::bpchar, '|');
SELECT code::bpchar, code::text::bpchar, code = 'US '::bpchar FROM k;
SELECT code, count(*) FROM k GROUP BY 1 UNION ALL SELECT 'Total', count(*) FROM k UNION ALL SELECT 'US ', 0 ORDER BY 1, 2 LIMIT 4;
SELECT 'x' AS c, NULL AS d UNION ALL SELECT code, flag FROM k UNION ALL SELECT flag, code FROM k;
SELECT code FROM k UNION SELECT NULL;
SELECT NULL::text UNION ALL SELECT code FROM k;
SELECT 'x'::text UNION ALL SELECT code FROM k;
SELECT name FROM p UNION SELECT code FROM k;
SELECT label FROM k UNION SELECT code FROM k;
SELECT code, code || '|' FROM (SELECT code FROM k UNION ALL SELECT name FROM p) u WHERE code = 'US';
SELECT count(*) FROM (SELECT code FROM k UNION SELECT name FROM p) u;
-- refused 0A000
SELECT code FROM k UNION SELECT name FROM p;
-- refused 0A000
CREATE TABLE mixed AS SELECT code FROM k UNION ALL SELECT name FROM p;

CREATE TABLE bare (a varchar, b character varying DEFAULT 'x'::varchar, c text, d varchar(2), e varchar);
ALTER TABLE bare ALTER d TYPE varchar, ALTER e TYPE text, ADD f varchar;
INSERT INTO bare (a) VALUES ('US ');
CREATE TABLE bare_copy AS SELECT a, c::varchar, b::text, a || 'x' AS d FROM bare;
CREATE VIEW bare_view AS SELECT a, c FROM bare UNION SELECT label, label FROM k;
SELECT table_name, column_name, data_type, udt_name, character_maximum_length FROM information_schema.columns WHERE table_name LIKE 'bare%';
SELECT format_type(atttypid, atttypmod), atttypmod FROM pg_attribute WHERE attrelid = 'bare'::regclass AND attnum > 0;
SELECT a, b, code FROM bare JOIN k ON a = code;
SELECT code FROM k UNION ALL SELECT 'x' UNION ALL SELECT name FROM p UNION ALL SELECT code FROM k;

SELECT octet_length(code), octet_length(code::text), octet_length(label), octet_length('é'::char(3)), bit_length(code) FROM k;
SELECT octet_length(CASE WHEN label = 'abc' THEN code ELSE 'x' END), octet_length(code || '') FROM k;
-- refused 0A000
CREATE TABLE chosen AS SELECT CASE WHEN label = 'abc' THEN code ELSE 'x' END AS c FROM k;
-- refused 0A000
CREATE TABLE filled AS SELECT c FROM (SELECT coalesce(code, 'x') AS c FROM k) s GROUP BY 1;
CREATE TABLE cast_choices AS SELECT CASE WHEN label = 'abc' THEN code END AS a, coalesce(code, 'x')::text AS b, coalesce(code, 'x')::char(4) AS c, coalesce(code::text, 'x') AS d FROM k;
SELECT * FROM cast_choices;
CREATE VIEW filled_view AS SELECT coalesce(code, 'x') AS c FROM k;
INSERT INTO cast_choices (b) SELECT coalesce(code, 'x') FROM k;
SELECT count(*) FROM filled_view JOIN cast_choices ON filled_view.c = b;
