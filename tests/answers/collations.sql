CREATE TABLE words AS SELECT 'Café-CAFE-cafe' AS s, 'e' || chr(769) || 'té' AS summer;

-- case: text is edited and split under its collation
-- only in duckdb
SELECT replace(s COLLATE nocase, 'cafe', 'x'), replace(s, 'cafe' COLLATE nocase.noaccent, 'x'), replace(s COLLATE de, 'cafe', 'x'),
  replace(s COLLATE nocase, '', 'x'), replace(s COLLATE nocase, 'a', nullif(s, s)) FROM words;
--> Café-x-x | x-x-x | Café-CAFE-x | Café-CAFE-cafe | NULL
SELECT string_split(s COLLATE nocase, 'af')::VARCHAR, split_part(s COLLATE noaccent, 'e-', 1),
  len(string_split(s COLLATE nocase, '')), len(string_split(s COLLATE nocase, NULL)) FROM words;
--> [C, é-C, E-c, e] | Caf | 14 | 1
SELECT trim(s COLLATE nocase, 'cE'), ltrim(s COLLATE nocase, 'cE'), rtrim(s COLLATE nocase, 'cE'),
  translate(s COLLATE nocase.noaccent, 'ec', '3') FROM words;
--> afé-CAFE-caf | afé-CAFE-cafe | Café-CAFE-caf | af3-AF3-af3
SELECT replace(summer COLLATE nfc, 'é', '_'), replace(summer COLLATE noaccent, 'e', '_'), length(replace(summer, 'é', '')) FROM words;
--> _t_ | _t_ | 3
SELECT replace(s COLLATE nocase, '-', '') = 'CAFÉCAFECAFE' FROM words;
--> t

-- case: regular expressions follow NOCASE, unless their options say otherwise
-- only in duckdb
SELECT s COLLATE nocase ~ '^cafÉ', regexp_matches(s COLLATE nocase, '^cafÉ', 'c'), s COLLATE nocase SIMILAR TO '[a-fé-]+',
  regexp_replace(s COLLATE nocase, 'c', '', 'g'), regexp_extract(s COLLATE nocase, 'c(a)fe', 1),
  len(regexp_extract_all(s COLLATE nocase, 'c')), len(regexp_split_to_array(s COLLATE nocase, 'f')) FROM words;
--> t | f | t | afé-AFE-afe | A | 3 | 4
SELECT regexp_matches(s COLLATE noaccent, 'Cafe') FROM words;
--> ERROR 0A000

-- case: a row is searched under its collation
SELECT struct_contains(row(s, 'x'), 'CAFÉ-cafe-cafe' COLLATE nocase), struct_position(row('x', s COLLATE nocase), upper(s)),
  struct_contains(row(s, 'x'), upper(s)), struct_contains(row([s COLLATE nocase]), [upper(s)]) FROM words;
--> t | 2 | f | t

-- case: searches follow NFC and ICU's NOACCENT, and count in the text as it is
CREATE TABLE cafes AS SELECT 'caf' || chr(233) AS joined, 'cafe' || chr(769) AS apart;
SELECT joined COLLATE nfc LIKE apart, contains(apart COLLATE nfc, joined), starts_with(upper(joined) COLLATE nocase.nfc, apart),
  contains(apart COLLATE nfc, 'e'), contains(joined, apart) FROM cafes;
--> t | t | t | f | f
SELECT joined COLLATE icu_noaccent LIKE '%fe', replace(joined COLLATE icu_noaccent, 'e', '!') FROM cafes;
--> t | caf!
SELECT instr((apart || 'x') COLLATE noaccent, 'x'), position(joined IN (('a ' || apart) COLLATE nfc)),
  strpos(apart COLLATE noaccent, 'z'), instr(apart COLLATE nfc, ''), instr(apart COLLATE nfc, NULL) FROM cafes;
--> 6 | 3 | 0 | 1 | NULL
SELECT instr('किताब' COLLATE hi, 'क'), replace('किताब' COLLATE hi, 'त', '') = 'किाब';
--> 1 | t
SELECT replace((chr(4370) || chr(4449) || chr(4523)) COLLATE nfc, chr(54620), '!');
--> !

-- case: a search under ICU finds what is equal
CREATE TABLE spelt AS SELECT 'caf' || chr(233) AS joined, 'cafe' || chr(769) AS apart, 'Øre łódź straße' AS far;
SELECT contains(apart COLLATE de, joined), contains(joined COLLATE de, apart), contains(joined COLLATE de, 'cafe'),
  starts_with(apart COLLATE de, joined), ends_with(joined COLLATE de, apart), instr(('x' || apart) COLLATE de, joined),
  replace(apart COLLATE de, chr(233), '!'), rtrim(apart COLLATE de, chr(233)), translate(apart COLLATE de, chr(233), '!') FROM spelt;
--> t | t | f | t | t | 2 | caf! | caf | caf!
SELECT apart COLLATE de LIKE joined, apart COLLATE de LIKE 'caf_', apart COLLATE de NOT LIKE '%' || chr(233), apart COLLATE de ILIKE upper(joined),
  upper(apart) COLLATE nocase.de LIKE 'c%' || chr(233), apart COLLATE de LIKE 'C%', apart COLLATE de GLOB '?a*[' || chr(233) || ']' FROM spelt;
--> t | t | f | t | t | f | t
SELECT contains(w, 'Ore lodz'), contains(w, 'ore'), instr(w, 'strasse'), replace(w, 'lodz', '-'), split_part(w, 'ss', 2),
  ltrim(w, 'Oer '), w LIKE 'O__ l%sse', w GLOB '[NO]re l[a-p]*' FROM (SELECT far COLLATE icu_noaccent AS w FROM spelt);
--> t | f | 10 | Øre - straße | e | łódź straße | t | t
SELECT replace(apart COLLATE icu_noaccent, 'e', '!'), apart COLLATE icu_noaccent LIKE 'caf_', apart COLLATE icu_noaccent LIKE 'cafe_' FROM spelt;
--> caf! | t | f
SELECT '5%' COLLATE de LIKE '5#%' ESCAPE '#', '55' COLLATE de LIKE '5#%' ESCAPE '#', '' COLLATE de LIKE '', contains(far COLLATE de, ''),
  contains(far COLLATE de, nullif(far, far)) FROM spelt;
--> t | f | t | t | NULL

-- case: a search under ICU passes over what is ignored only beside its neighbours
SELECT w = 'l', ends_with(w, 'l'), w LIKE '%l', ends_with(w, '·'), ends_with('a·' COLLATE icu_noaccent, 'a'),
  ends_with('l·' COLLATE de, 'l'), 'col·legi' COLLATE icu_noaccent LIKE 'col_egi' FROM (SELECT 'l·' COLLATE icu_noaccent AS w);
--> t | t | t | t | f | f | t
SELECT ends_with(('ก,' || chr(3656) || chr(3657)) COLLATE th, 'ก'), starts_with((',' || chr(3656) || 'ก') COLLATE th, 'ก'),
  ends_with(('ก' || chr(3656)) COLLATE th, 'ก');
--> t | t | f
SELECT contains(('ก' || chr(3661) || chr(3634)) COLLATE icu_noaccent, chr(3635)),
  contains((chr(1575) || chr(1614) || chr(1620)) COLLATE icu_noaccent, chr(1571));
--> t | t

-- case: a search under ICU still finds the same characters
SELECT contains('chata' COLLATE cs, 'c'), instr('chata' COLLATE cs, 'h'), instr('किताब' COLLATE nfc, 'क'), contains('किताब' COLLATE icu_noaccent, 'कत');
--> t | 2 | 1 | f
SELECT split_part('a,b c' COLLATE th, ' ', 2), contains('a,b' COLLATE th, ' '), replace('a, b' COLLATE th, 'a', 'x'), trim('.a ' COLLATE th, ' ');
--> c | f | x, b | .a
CREATE TABLE pieces AS SELECT string_split('a b' COLLATE de, ' ');

-- case: translate and trim find a mark that replace finds
CREATE TABLE marked AS FROM (VALUES ('cafe' || chr(769), chr(769)), ('ok' || chr(10084) || chr(65039), chr(65039))) v(s, m);
SELECT length(replace(s COLLATE fr, m, '')), length(translate(s COLLATE fr, m, '')), length(rtrim(s COLLATE fr, m)),
  length(translate(s COLLATE icu_noaccent, chr(768) || chr(769) || chr(65039), '')), translate(s COLLATE fr, m, '!') LIKE '%!' FROM marked ORDER BY s;
--> 4 | 4 | 4 | 4 | t
--> 3 | 3 | 3 | 3 | t
