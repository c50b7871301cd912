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
