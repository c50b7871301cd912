CREATE TABLE w (id int, t text, a int[], element int);
INSERT INTO w VALUES (1, ' hELLO o''neil-2x ', '{1,2,NULL,2}', 2), (-255, E'\u00a0é\\', '{}', NULL), (3, NULL, NULL, 1);
SELECT initcap(t), trim(t), trim(LEADING FROM t), trim(BOTH ' h' FROM t), btrim(t), rtrim(t), lpad(t, 5), rpad('a', 3), overlay(t PLACING 'xy' FROM 2 FOR 1) FROM w;
SELECT to_hex(id), to_hex(255), to_hex(-1), to_hex(id::bigint), octet_length(t), length(convert_to(t, 'UTF8')), quote_literal(t), quote_nullable(t), quote_literal(id) FROM w;
SELECT encode(sha256('a'), 'hex'), sha256(convert_to(t, 'UTF8')), encode(repeat('a', 114)::bytea, 'base64'), convert_from(decode('w6k=', 'base64'), 'UTF8'), decode('00Ff', 'hex') FROM w;
SELECT num_nulls(id, t, a), num_nonnulls(t, NULL) FROM w;
SELECT string_agg(t, NULL ORDER BY id), every(id > 0), every(id > 0) FILTER (WHERE id <> -255) FROM w;
SELECT array_positions(a, element), array_position(a, 2, 3), array_replace(a, element, 0), array_remove(a, element), array_dims(a), array_ndims(ARRAY[[1], [2]]), trim_array(a, 0) FROM w;
SELECT a @> '{2}', '{NULL}' <@ a, a @> a, a && '{2}' FROM w;
SELECT split_part(t, '', 1), split_part(t, '', 2), upper('straße'), id >> 33, id::int2 >> 1, 1 << 33, 1::bigint << 33 FROM w;
SELECT pg_typeof(id)::text, pg_typeof(t)::text, pg_typeof(a)::text, pg_typeof(1.5)::text, pg_typeof(now())::text FROM w;
SELECT string_agg(DISTINCT t, ',' ORDER BY t) FROM w;
SELECT n / 256, md5(string_agg(upper(chr(n)) || lower(chr(n)) || initcap(chr(n) || 'a'), '' ORDER BY n)) FROM (SELECT generate_series(1, 2000)::int AS n) s GROUP BY 1;
SELECT '日本' ~* '[[:upper:]]', 'CAFÉ' ~* '\ycaf\y', 'ÉCAF' ~* '\ycaf\y', 'a – b' ~ 'a\y.*\yb', 'a'::char(2) ~ (t || '|a $') FROM w;
-- refused 0A000
SELECT t ~ '.\y.' FROM w;
-- refused 0A000
SELECT regexp_replace('café', '\ycaf\y', '');
SELECT x ~ '\y\d{2}\y', x ~* '\m(caf|th)\M', x ~ '\y\w+\y', x ~ '\ya\y' FROM unnest(ARRAY['é12', 'é 12', 'café', 'é th', 'éa', 'é a']) x;
SELECT reverse(t || E'e\u0301\r\n😀'), array_cat(a, a), array_cat(a, '{7}'), array_cat(NULL, a) FROM w;
SELECT pg_typeof(NULL)::text, pg_typeof('a'), pg_typeof('a'::text), pg_typeof(NULL::int), pg_typeof(x) FROM (SELECT NULL AS x) t;
