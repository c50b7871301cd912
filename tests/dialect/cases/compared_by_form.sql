-- Rows with a jsonb or an interval, and collated texts, are compared by a form. What is chosen so keeps its padding.
CREATE TABLE t (id int, code char(4), wide char(6), doc jsonb, span interval);
INSERT INTO t VALUES (1, 'a', 'a', '1', '1 day'), (2, 'bb', 'c', '{"a": 1}', '25 hours'), (3, 'a', 'z', '1', '2 days');
SELECT max(ARRAY[ROW(code, doc)]) FILTER (WHERE id > 1), min(ROW(code, span)) FILTER (WHERE id > 1) FROM t;
SELECT max(ROW(code, doc)) FILTER (WHERE id > 1) OVER (ORDER BY id) FROM t;
SELECT max(code COLLATE "C"), min(code COLLATE "C") FILTER (WHERE id > 1), max(code COLLATE "C") = 'bb ' FROM t;
SELECT max(ROW(CASE WHEN id = 1 THEN wide ELSE code END, span)) FILTER (WHERE id <> 2) FROM t;
-- refused 0A000
SELECT max(CASE WHEN id = 3 THEN wide ELSE code END COLLATE "C") FROM t;
SELECT greatest(ROW(code, doc), ROW(code, '2'::jsonb)), least(ARRAY[ROW(code, span)], ARRAY[ROW(code, interval '30 hours')]) FROM t;
SELECT array_agg(DISTINCT ROW(code, doc)), max(DISTINCT ROW(code, doc)) FROM t;
SELECT jsonb_agg(DISTINCT q) FROM (SELECT code, doc FROM t) q;
SELECT mode() WITHIN GROUP (ORDER BY ROW(code, doc)), percentile_disc(0.5) WITHIN GROUP (ORDER BY ROW(code, span)) FROM t;
-- refused 0A000
SELECT greatest(ROW(code, doc), ROW(wide, doc)) FROM t;
