CREATE TABLE w (id int, t text, a int[], element int);
INSERT INTO w VALUES (1, ' hELLO o''neil-2x ', '{1,2,NULL,2}', 2), (-255, E'\u00a0é\\', '{}', NULL), (3, NULL, NULL, 1);
SELECT initcap(t), trim(t), trim(LEADING FROM t), trim(BOTH ' h' FROM t), btrim(t), rtrim(t), lpad(t, 5), rpad('a', 3), overlay(t PLACING 'xy' FROM 2 FOR 1) FROM w;
SELECT to_hex(id), to_hex(255), to_hex(-1), to_hex(id::bigint), octet_length(t), length(convert_to(t, 'UTF8')), quote_literal(t), quote_nullable(t), quote_literal(id) FROM w;
SELECT encode(sha256('a'), 'hex'), sha256(convert_to(t, 'UTF8')), encode(repeat('a', 114)::bytea, 'base64'), convert_from(decode('w6k=', 'base64'), 'UTF8'), decode('00Ff', 'hex') FROM w;
SELECT num_nulls(id, t, a), num_nonnulls(t, NULL) FROM w;
SELECT string_agg(t, NULL ORDER BY id), every(id > 0), every(id > 0) FILTER (WHERE id <> -255) FROM w;
SELECT array_positions(a, element), array_position(a, 2, 3), array_replace(a, element, 0), array_remove(a, element), array_dims(a), array_ndims(ARRAY[[1], [2]]), trim_array(a, 0) FROM w;
SELECT a @> '{2}', '{NULL}' <@ a, a @> a, a && '{2}' FROM w;
