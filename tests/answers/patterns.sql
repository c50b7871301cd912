-- case: many wildcards take no longer than few
SELECT repeat('o', 60) GLOB repeat('*o', 12) || '*k', repeat('o', 60) LIKE repeat('%o_', 12) || '%k',
  repeat('ö', 60) ILIKE repeat('%Ö', 12) || '%k', repeat('o', 60) NOT ILIKE repeat('%O', 12) || '%k',
  repeat('o', 60) LIKE repeat('%o', 12) || '%!k' ESCAPE '!';
--> f | f | f | t | f
SELECT repeat('o', 300000) GLOB repeat('*o', 300000), repeat('o', 600000) LIKE repeat('%o_', 300000);
--> t | t

-- case: a wildcard gives back what the rest needs
SELECT s, s GLOB '*a?c*[x-z]', s LIKE '%a_c%y' FROM (VALUES ('aabcabcy'), ('abcyq'), ('aécy'), ('acy'), ('')) v(s);
--> aabcabcy | t | t
--> abcyq | f | f
--> aécy | t | t
--> acy | f | f
-->  | f | f

-- case: brackets hold characters
SELECT 'é' GLOB '[à-ÿ]', 'é' GLOB '[!é]', ']' GLOB '[]]', '-' GLOB '[a-]', 'a' GLOB '[a', '*' GLOB '\*', 'a' GLOB '\*';
--> t | f | t | t | f | t | f

-- case: escapes
SELECT chr(0) || 'a' ILIKE chr(0) || 'A', chr(0) || 'é' ILIKE chr(0) || 'É', chr(0) || 'a' LIKE chr(0) || '_' ESCAPE '',
  '%' LIKE chr(0) || '%' ESCAPE chr(0), 'a' LIKE 'a%%' ESCAPE '%', 'a%' LIKE 'a%%' ESCAPE '%';
--> t | t | t | t | f | t
SELECT '%x' ILIKE 'X%x' ESCAPE 'X', 'xa' ILIKE 'X_' ESCAPE 'x', '\_' ILIKE '\x_' ESCAPE 'x';
--> t | t | t

-- case: the Kelvin sign lowercases to k
SELECT s ILIKE chr(8490) FROM (VALUES ('k'), ('K')) v(s);
--> t
--> t

-- case: a timeout stops a long match
SET statement_timeout = '100ms';
SELECT repeat('o', 3000000) LIKE '%' || repeat('o_', 200000) || 'k';
--> ERROR 57014
SELECT repeat('o', 3000000 + range) GLOB '*' || repeat('o?', 200000) || 'k' FROM range(1);
--> ERROR 57014

-- case: a split sees the whole text
SELECT regexp_split_to_array('007,08', '^0|,'), string_split_regex('one two', '\b'), string_split_regex('a b', '\s*');
--> {"",07,08} | {one," ",two} | {a,b}
SELECT string_split_regex('007,08', pattern) FROM (VALUES ('^0|,'), (',')) v(pattern);
--> {"",07,08}
--> {007,08}
SELECT string_split('aöb', ''), string_split(',a,', ','), string_split('', ','), len(regexp_extract_all('one two', '\b'));
--> {a,ö,b} | {"",a,""} | {""} | 4

-- case: a prefix of LIKE may end in any character
CREATE TABLE words AS FROM (VALUES ('привет'), ('рот'), ('¿qué?'), ('ÿx'), (chr(1114111) || 'ab')) v(s);
SELECT s FROM words WHERE s LIKE 'п%т';
--> привет
SELECT (SELECT s FROM words WHERE s LIKE '¿%?'), (SELECT s FROM words WHERE s LIKE 'ÿ_'), (SELECT count(*) FROM words WHERE s LIKE chr(1114111) || '_b');
--> ¿qué? | ÿx | 1

-- case: distances count characters
-- only in duckdb
SELECT levenshtein('Müller', 'Muller'), damerau_levenshtein('äö', 'öä'), hamming('née', 'nee'), jaccard('äb', 'öb') = 1 / 3;
--> 1 | 1 | 1 | t
SELECT jaro_similarity(a, 'ö'), jaro_winkler_similarity(a || 'bc', 'öbc') = jaro_winkler_similarity('abc', 'obc') FROM (VALUES ('ä'), ('é')) v(a);
--> 0 | t
--> 0 | t

-- case: a NULL is no list of names
SELECT regexp_extract('a', 'b', NULL::VARCHAR[]);
--> ERROR 42000
SELECT regexp_extract('a', 'a', NULL::INTEGER) IS NOT DISTINCT FROM regexp_extract('a', 'a', NULL);
--> t

-- case: nothing matches a NULL pattern that comes through a subquery
CREATE TABLE t AS FROM (VALUES (1, 'north'), (2, 'NULL'), (3, NULL)) v(id, s);
CREATE VIEW v AS SELECT *, NULL::TEXT AS p FROM t;
SELECT (SELECT count(*) FROM v WHERE s LIKE p), (SELECT count(*) FROM v WHERE s NOT LIKE p),
  (SELECT count(*) FROM v WHERE s ILIKE p), (SELECT count(*) FROM v WHERE s LIKE p ESCAPE '!'),
  (SELECT count(*) FROM v WHERE s GLOB p), (SELECT count(*) FROM v WHERE s SIMILAR TO p), (SELECT count(*) FROM v WHERE s ~ p);
--> 0 | 0 | 0 | 0 | 0 | 0 | 0
SELECT (SELECT count(*) FROM v WHERE prefix(s, p)), (SELECT count(*) FROM v WHERE starts_with(s, p)),
  (SELECT count(*) FROM v WHERE suffix(s, p)), (SELECT count(*) FROM v WHERE contains(s, p));
--> 0 | 0 | 0 | 0
SELECT id, p FROM (FROM v UNION ALL SELECT *, 'n%' FROM t UNION ALL SELECT *, '' FROM t) WHERE s LIKE p AND id = 1;
--> 1 | n%
SELECT id FROM v WHERE s NOT LIKE '%' || p OR s LIKE lower(p);
--> NO ROWS
DELETE FROM t WHERE id IN (SELECT id FROM v WHERE s LIKE p);
SELECT count(*) FROM t;
--> 3

-- case: a regular expression computes its text once
-- Half of the rows pass, give or take 160. A second draw would leave a quarter.
SELECT count(*) BETWEEN 45000 AND 55000 FROM range(100000) WHERE regexp_full_match(if(random() < 0.5, 'ab', 'zz'), 'a.');
--> t

-- case: a split takes its options also with a pattern from a column
SELECT string_split_regex(body, pattern, 'i'), str_split_regex(body, pattern) FROM (VALUES ('aXbxc', 'x'), ('aYb', 'y')) v(body, pattern);
--> {a,b,c} | {aXb,c}
--> {a,b} | {aYb}

-- case: bits are found where a partial match began before them
SELECT bit_position('011'::VARBIT, '0011'::VARBIT), bit_position('0001'::VARBIT, '1111100000001'::VARBIT), bit_position('11'::VARBIT, '0101'::VARBIT);
--> 2 | 10 | 0
