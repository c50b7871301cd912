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
