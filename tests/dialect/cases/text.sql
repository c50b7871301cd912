CREATE TABLE v (f float8, r real, b boolean, d date, ts timestamp, tz timestamptz, i interval, y bytea, n numeric(3,3), a int[], t text);
INSERT INTO v VALUES (7, 7, true, '2024-03-01', '2024-03-01 09:15:20.5', '2024-03-01 09:00+00', '14 months -3 days 04:05', '\x00ff41', 0.5, '{1,NULL}', '{1,2}'),
  (1e15, 1e6, false, '0044-03-15 BC', '0044-03-15 10:00 BC', '1880-01-01 00:00+00', '-1 day 1 hour', 'a', -0.25, '{}', '{}'),
  ('Infinity', 'NaN', NULL, 'infinity', NULL, NULL, '0', NULL, 0, NULL, NULL), (0.00001, 0.1, NULL, NULL, NULL, NULL, NULL, '', NULL, NULL, '{" 3"}');
SET TIME ZONE 'America/New_York';
SELECT f::text, r::text, b::text, d::text, ts::text, tz::text, i::text, y::text, n::text, a::text FROM v;
SELECT 'x' || f, r || 'x', 'x' || b, 'x' || d, 'x' || i, 'x' || tz, md5(f::varchar) FROM v;
SELECT concat(f, '|', b, a, a, i, NULL), concat_ws(',', r, b, y), format('%s-%L-%5s|%I', f, b, a, 'A b') FROM v;
SELECT f::text, count(*) FROM v WHERE f::text <> '7' GROUP BY 1;
SELECT ARRAY['a b', NULL, 'null', '', '"']::text, ARRAY[[1.5::float8, 2], [3, 4]]::text, ARRAY[true]::text, ROW(1, 'a "b"', NULL, '', ROW(true, ARRAY[1, 2]))::text, ARRAY[ROW(1, 2)]::text;
SELECT v::text FROM v;
SELECT ARRAY[f]::text[], ARRAY[b]::text[] FROM v;
SELECT t::int[], y::text::bytea, a::text::int[] FROM v;
SELECT format('{}', 1), format('%2$s %1$s %%', 1, 2), format(NULL), format('%s', NULL);
SELECT ('é\001\\' || t)::bytea FROM v;
CREATE TABLE labels (t text);
INSERT INTO labels SELECT f FROM v;
INSERT INTO labels VALUES (7::float8), (INTERVAL '1 month');
UPDATE labels SET t = ARRAY[1, 2] WHERE t = 'Infinity';
SELECT * FROM labels;
SELECT (1, 'a b'), ROW(f, b), ARRAY[ROW(1, 'x y'), NULL] FROM v;
SELECT y || 'b', 'abc'::"char" FROM v;
