-- case: a wildcard path
SELECT json_keys('{"p": {"q": 1}}', '$.*')[1][1];
--> q
SELECT array_to_string(flatten(json_keys(j, '$[*]')), ' ')
FROM (VALUES ('[{"a key too long to inline": 1, "b": 2}, 3, {"c": 4}]'), ('[{"d": 5}]')) v(j);
--> a key too long to inline b c
--> d
