-- case: a wildcard path
SELECT json_keys('{"p": {"q": 1}}', '$.*')[1][1];
--> q
SELECT array_to_string(flatten(json_keys(j, '$[*]')), ' ')
FROM (VALUES ('[{"a key too long to inline": 1, "b": 2}, 3, {"c": 4}]'), ('[{"d": 5}]')) v(j);
--> a key too long to inline b c
--> d

-- case: a patch's nulls remove their keys whatever the target is
SELECT DISTINCT json_merge_patch(target::JSON, '{"k": null, "m": {"n": null}, "l": [null]}')
FROM (VALUES ('[3]'), ('1'), ('"a"'), ('null'), (NULL), ('{}'), ('{"k": 1, "m": 2}')) v(target);
--> {"m":{},"l":[null]}
SELECT json_merge_patch('{"a": 1}', '[1]', '{"b": null}'), json_merge_patch('{"a": 1}', 'null'), json_merge_patch('{}', NULL);
--> {} | null | NULL

-- case: a document's nodes are numbered, whichever columns are used
-- only in duckdb
CREATE TABLE docs (id INT, body JSON);
INSERT INTO docs VALUES (1, '[1, 2]'), (2, '[3]');
SELECT docs.id, count(*) FROM docs, json_tree(body) WITH ORDINALITY node GROUP BY 1;
--> 1 | 3
--> 2 | 2
SELECT docs.id, ordinality, fullkey FROM docs, json_each(body) WITH ORDINALITY node;
--> 1 | 1 | $[0]
--> 1 | 2 | $[1]
--> 2 | 1 | $[0]

-- case: a subscript or field of JSON is one key, whatever it spells
CREATE TABLE keyed AS SELECT '{"0": "k", "a\".\"b": 2, "a": {"b": 1}, "c/~": 3, "*": [4], "d\\": 5}'::JSON AS doc;
SELECT doc['0'], doc['a"."b'], doc."a"".""b", doc['c/~'], doc['*']['0'], doc['*'][0], doc."d\", doc[0] FROM keyed;
--> "k" | 2 | 2 | 3 | 4 | 4 | 5 | NULL

-- case: a computed subscript is one key too
-- only in duckdb
SELECT ('{"a": 1, "$.a": 2, "/a": 3, "~0": 4}'::JSON)[k] FROM (VALUES ('$.a'), ('/a'), ('~0')) v(k);
--> 2
--> 3
--> 4
