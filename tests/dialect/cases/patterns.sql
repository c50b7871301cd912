CREATE TABLE p (sku text, name text, pattern text);
INSERT INTO p VALUES ('AB_1', 'Organic Milk 2L', 'AB\_%'), ('AB-2', '100% Juice', 'AB\_%'), ('ABX3', E'100\nCandles', '%3'), ('C\D_4', 'iced téa', 'C\\%'), (NULL, '', NULL);
SELECT sku FROM p WHERE sku LIKE 'AB\_%';
SELECT sku FROM p WHERE sku NOT LIKE 'AB\_%';
SELECT sku, sku LIKE '%\_%', sku LIKE '%\_1', sku LIKE 'AB\_1', sku LIKE '_B\__', sku LIKE 'C\\%', name LIKE '%0\%', name LIKE '100\%%', sku LIKE '\A%' FROM p;
SELECT sku, sku LIKE pattern, sku ILIKE lower(pattern), sku NOT ILIKE 'ab\_%', sku ~~ 'AB\_%' FROM p;
SELECT sku FROM p WHERE name ILIKE '%' || '100\%' || '%';
SELECT sku, sku LIKE 'C\D%' ESCAPE '', sku LIKE 'C\D!_%' ESCAPE '!', sku LIKE NULL FROM p;
SELECT sku, name ILIKE ANY (ARRAY['%milk%', '%juice']), sku LIKE ALL ('{A%,%1}'), sku NOT LIKE ALL (ARRAY['AB\_%', NULL]), sku ~ ANY (ARRAY['1', '2']) FROM p;
SELECT sku, sku LIKE ANY (string_to_array(pattern || ',%2', ',')), sku LIKE ALL (ARRAY[]::text[]), sku LIKE ANY (NULL::text[]), sku LIKE ANY (ARRAY[NULL, '%1']::text[]) FROM p;

SELECT sku, sku SIMILAR TO '(AB|CD)%', sku NOT SIMILAR TO 'AB_[12]', sku SIMILAR TO 'AB\_1', sku SIMILAR TO 'AB.1', sku SIMILAR TO 'A|%3', name SIMILAR TO '\d+%' FROM p;
SELECT sku, sku SIMILAR TO 'AB#_%' ESCAPE '#', sku SIMILAR TO pattern, sku SIMILAR TO '[[:alpha:]_]{3}_', sku SIMILAR TO 'a' ESCAPE NULL FROM p;
SELECT substring('foobar' FROM '%#"o_b#"%' FOR '#'), substring('a12b' FROM '%#"[0-9]+#"%' FOR '#'), substring('foobar' FROM '#"o_b#"%' FOR '#');

SELECT sku, name ~ '\yMilk\y', name ~ '\bMilk', name ~* '\m(milk|juice)\M', name !~ '0.C', name ~ '(?n)^C', name ~ 'L\Z', name ~ '***=0% J', name ~ '\u00e9' FROM p;
SELECT sku, name ~ ('\y' || left(name, 3) || '\y'), regexp_like(name, 'MILK', 'i'), regexp_like(name, '0.C'), regexp_like(name, '0.C', 'n') FROM p;
SELECT 'É' ~ '[[:upper:]]', 'É' ~ '[[:lower:]]', substring('Zürich-Ost 1' FROM '[\w-]+'), regexp_replace('Crème, brûlée!', '\W', '', 'g'), regexp_replace('é €1', '[^[:alnum:]]', '', 'g');
SELECT substring(name FROM '[0-9]+'), substring(name, '(\w)(\w) '), substring(name FROM '2'), substring('ab' FROM 'a|ab') FROM p;
SELECT regexp_match(name, '([0-9]+)(x)?'), regexp_match(name, 'M.*?l'), (regexp_match(name, 'j(.)', 'i'))[1] FROM p;
SELECT regexp_matches(sku, '([A-Z]+)_([0-9]+)') FROM p;
SELECT sku, (regexp_matches(name, '[a-z]+', 'g'))[1] FROM p;
SELECT sku, m FROM p, regexp_matches(name, '\d', 'g') m;
SELECT regexp_replace(name, '0.', '-'), regexp_replace(name, '0.', '<\&>', 'g'), regexp_replace(name, '(\w)(\w)', '\2\\\1\3\0', 'g'), regexp_replace(name, 'x*', '-', 'g') FROM p WHERE name NOT LIKE 'iced%';
SELECT regexp_replace('abab', 'a|ab', 'X'), regexp_replace('aaa', 'a', 'b', 2), regexp_replace('aaa', 'A', 'b', 1, 0, 'i'), regexp_replace('aaa', 'a', 'b', 1, 3), regexp_replace('a', 'a', NULL);
SELECT regexp_replace(E'a\nb', '[^x]+', '-', 'gn'), regexp_replace(E'a\nb', '^', '>', 'gm'), regexp_replace('<a><b>', '<.*?>', ''), regexp_replace('a=1&b', '^a=(.*?)&.*$', '\1');
SELECT regexp_substr('ab12c3', '[0-9]+'), regexp_substr('ab12c3', '([a-z])([0-9])', 1, 2, '', 1), regexp_count('a1b2', '[0-9]'), regexp_count('é1b2', '\d', 3), regexp_instr('éb12', '\d+'), regexp_instr('ab12', '\d+', 1, 1, 1), regexp_instr('a', 'b');
SELECT regexp_split_to_array(name, '\s+'), regexp_split_to_array(sku, ''), regexp_split_to_array(',a,,b,', ','), regexp_split_to_array('a b', '\s*') FROM p;
SELECT regexp_split_to_table(name, '\s') FROM p;
SELECT * FROM regexp_split_to_table('a,b', ',') WITH ORDINALITY;
SELECT regexp_match('abc123', '(.*?)(\d+)');
-- refused 0A000
SELECT 'a b' ~ '\m b';
-- refused 2201B
SELECT regexp_replace('aa', '(a)\1', '');

SELECT substr(v, length(v) - 3), substr(v, -1, 4), substring(v, 0, 2), substring(v FROM -1), substr(v, 2), substring(v FOR 1) FROM (VALUES ('12'), ('123456')) t(v);
SELECT 'téa' ~ '\yt\y', 'un café noir' ~ '\mcafé\M', 'cafés' ~ 'café\y', 'été' ~ '\yété';
