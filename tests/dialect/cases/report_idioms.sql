-- Forms that reports use.
CREATE TABLE events (id int, who text, millis bigint, score float8);
INSERT INTO events VALUES (1, 'Mrs Smith', 1700000000000, 'NaN'), (2, 'Mr Jones', 1000, 1), (3, 'a (b) c (d) [e]', 0, 2);
SELECT regexp_match(who, '^(Mrs|Mr)\s*(.*)$') FROM events;
SELECT regexp_match(who, '^(Mr|Mrs)\s*(.*)$') FROM events;
SELECT regexp_replace('10kg rice', '(\d+)(?:k|kg)\s*(.*)', '\2');
SELECT regexp_replace(who, '\(.*?\)', '', 'g') FROM events;
SELECT regexp_replace(who, '\(.*?\)|\[.*?\]', '', 'g') FROM events;
SELECT TIMESTAMP 'epoch' + millis::float8 * INTERVAL '1 millisecond' AS seen FROM events;
SELECT TIMESTAMP 'epoch' + millis * INTERVAL '1 millisecond' AS seen FROM events;
SELECT to_char(100, '"a"999');
SELECT to_char(100, '"a\\"999');
SELECT id, rank() OVER (order by n) FROM events, generate_series(1, id) n;
-- refused 42000
SELECT id, generate_series(1, id), row_number() OVER (PARTITION BY id order by generate_series(1, id)) FROM events;
-- refused 42000
SELECT id, rank() OVER (order by generate_series(1, id)) FROM events;
SET TIME ZONE 0;
-- Sequelize begins each connection so.
SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE;
CREATE TABLE codes (code text);
INSERT INTO codes VALUES (md5(generate_series(1, 3)::text));
SELECT count(*) FROM codes;
-- refused 42000
SELECT count(*) FROM events GROUP BY generate_series(1, id);
CREATE TABLE lines AS SELECT 200::smallint AS boxes, 500::smallint AS per_box;
SELECT coalesce(boxes, 0::int) * per_box AS pieces FROM lines;
SELECT coalesce(boxes, 0) * per_box AS pieces FROM lines;
CREATE TABLE words AS SELECT * FROM (VALUES ('maïs'), ('plain')) v(word);
SELECT word COLLATE "C" SIMILAR TO '%[^ -~]%' FROM words;
SELECT regexp_replace(word COLLATE "C", '[ïî]', 'i', 'g') FROM words;
SELECT b * per_box, CASE WHEN b > 0 THEN per_box ELSE 0 END * per_box, greatest(per_box, 1) * per_box FROM (SELECT coalesce(boxes, 0) AS b, per_box FROM lines) l;
SELECT to_char(100, '"a\"b"999'), substring('foobar' FROM '%#"o+b#"%' FOR '#'), substring('Mrs X' FROM '#"(Mr|Mrs)#"%' FOR '#');
SET TIME ZONE INTERVAL '-03:30' HOUR TO MINUTE;
SELECT current_setting('TimeZone'), timestamptz '2026-01-01 00:00+00';
INSERT INTO events (id, who, score) VALUES (generate_series(7, 8), unnest(ARRAY['a', 'b']), '1.5');
SELECT * FROM events;
