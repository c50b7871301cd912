-- A cast or a search of an array treats each element, whatever the dimensions.
CREATE TABLE sales (id int, store int, day date, seen timestamp(0), tz timestamptz, amount numeric(12,2), bare numeric, cents bigint, weight real, code char(3), tiers numeric(6,2)[], tags text[], doc jsonb, ok boolean);
INSERT INTO sales VALUES (1,1,'2026-01-01','2026-01-01 09:30','2026-01-01 09:30-05',2.50,1.10,250,0.49,'a','{2.50}','{red,NULL,wool}','{"a":1.50}',true),(2,1,'2026-01-05','2026-01-05 00:00','2026-01-31 23:30-05',10,2.504,1000,2.5,'ab','{7,2.5}','{a}','{"a":null}',false),(3,2,'2026-01-31','2026-01-31 23:59:59','2026-02-01 03:00+00',NULL,7,5,40000,'abc','{}','{}','{}',NULL),(4,2,'2026-02-01',NULL,NULL,0.05,NULL,NULL,NULL,NULL,NULL,NULL,NULL,true);
SELECT ARRAY['\xde ad', NULL, 'a\001', 'é,"', '', 'NULL']::bytea[], ARRAY[['\xde']]::bytea[], ARRAY[[interval '1 mon']]::text[], ARRAY[[bare]]::text[] FROM sales;
SELECT ARRAY[[1,2]] @> ARRAY[[2],[1]], ARRAY[[1,2]] && ARRAY[[2,3]], ARRAY[[1,2]] @> ARRAY[2], ARRAY[[1,2]] <@ '{{2},{1}}', tags && '{a}', '{a}' && tags FROM sales;
SELECT '{1.0,2,NULL}'::numeric[]::text, '{}'::numeric[], coalesce(tiers, '{}'::numeric[])::text, amount = ANY('{2.5,10}'::numeric[]), amount = ANY(string_to_array('2.5,1', ',')::numeric[]), ARRAY['1.5']::numeric[], ('{1.5' || '}')::numeric[], NULL::numeric[], ARRAY[]::numeric[] FROM sales;
SELECT u::text FROM unnest('{1.0,2}'::numeric[]) u;
SELECT '{{a},{abcd}}'::varchar(3)[][], ARRAY['abcd']::varchar(3)[1], ARRAY[['a']]::varchar[][];
SELECT '{{a},{abcd}}'::char(3)[][];
SELECT '{on,off}'::bool[], ARRAY['on']::bool[], ARRAY[ROW(amount, ok)] FROM sales;
CREATE TABLE sized (codes char(3)[], pair int[2]);
INSERT INTO sized VALUES ('{a}', '{1,2}');
SELECT to_json(sized), sized::text FROM sized;
-- An array without elements has no dimensions.
SELECT ARRAY[ARRAY[]::int[]], ARRAY[NULL::int[]], ARRAY['{}'::int[], '{}'], ARRAY[[[]]]::int[], ARRAY[[NULL::int]];
SELECT ARRAY[tags], ARRAY[tags, tags] = '{}', ARRAY[tiers, tiers]::text, ARRAY[tiers]::text[], ARRAY[tags] || tags FROM sales;
SELECT ARRAY[codes], ARRAY[codes]::text[], (ARRAY[codes])[1][1] FROM sized;
SELECT '{{},{}}'::int[][], '{ {} }'::numeric(4, 2)[][], ('{' || tags::text || '}')::text[][] FROM sales;
CREATE TABLE grids (id int, cells char(2)[][]);
INSERT INTO grids VALUES (1, '{{a}}'), (2, '{{},{}}'), (3, '{}');
SELECT '{}' AS cells UNION ALL SELECT cells FROM grids;
-- refused 0A000
SELECT ('1 2'::int2vector)[0];
SELECT ARRAY[[code]]::text[], ARRAY[[code]]::text[][], ARRAY[[code]] FROM sales;
