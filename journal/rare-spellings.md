# Rare spellings get PostgreSQL's answer or a refusal

## The problem

DuckDB's binder has no type modifiers, and one type for `text`, `varchar` and `char(n)`. Varve recovered them afterwards. That
converged for common SQL, but not for rare spellings: the fix of 3438 caused 4232, and that of 4562 caused 4613 and widened 4614.
Eleven entries of the known issues were of this kind.

The cure is a PostgreSQL type and modifier on each bound expression. It was not tried, since it means rewriting the dialect. The rule
until then is to add no inference, and to refuse what is in doubt.

## One rule for keys

An expression's *outline* is what is left without its casts, the types of its constants and the form of its lists. An expression with
a key's outline, in another spelling, is that key if the two bind alike and no other key gives its columns. Otherwise it gets
`0A000` wherever totals could show the difference. `HAVING` asks the same question before it takes a name for an alias.

It replaces three matchers: one for constants that modelled which types and places PostgreSQL keeps (`TraitsOfConstants`,
`PlacesOf`, `AreOfOneFamily`), one for literals (`IsLiteral`, `MayBeLiteral`, `WithoutConstants`), and one for idle casts
(`WithoutIdleCasts`, `FindDoubtfulKey`).

| | Before | After |
|---|--:|--:|
| Lines of `base_select_binder.cpp` | 577 | 484 |
| Patches for it | 3, with 620 lines | 1, with 490 |

So 210 lines went and 117 came. The review had estimated a saving of about 150; the calls that the dialect makes of casts took more code than it foresaw.

**The cost** is that 25 statements of tests/dialect, which were answered rightly, are now refused. Each spells one key in two ways on purpose.
Four statements that were expected to fail with wrong totals are refused too.

**Wrong guesses.**

- The outline alone is not enough. `a + '01'` and `a + 1`, or `'2024-1-2'` and `date '2024-01-02'`, have different outlines, and would have
  kept their values in the totals. So two expressions with the same top and columns also count as doubtful if they bind alike.
- Removing `CAST` nodes is not enough. The dialect spells casts to `varchar(n)`, `numeric` and `timestamptz(p)` as calls, which is why
  `::varchar` stayed wrong in 4562. It also spells `x IS NULL` as a call unless `x` is a cast, which is why `::uuid` did.
- One piece of inference had to stay: results of two types are not the same key. Without it, `a::numeric / 2` beside the key `a / 2` would be refused.

## The other entries

| Bug | What was done | What was not, and why |
|---|---|---|
| 4025, 4610 | `nullif` marks its operand. The keys of `USING` are told from those of `ON` by having no place in the text. `EXCEPT` and `INTERSECT` take the left precision. Idle casts are dropped inside aggregates, and a second binding that still fails is a refusal | A flag on each expression would save the second binding, but needs a field in DuckDB's base class of expressions. Aliases cannot carry it, since `AS` overwrites them. A plan does not tell `z` from `l.z` under `USING`, so that is refused |
| 4210 | A padded element needs a cast to go into a `text[]` | The refusal was meant only for columns from before the upgrade, but the catalog does not record which release made a column. So it goes by the value: elements of full length, such as country codes, pass |
| 4330 | The comparisons of a split list are marked if several read no column of their own query, and a `char(n)` in one is refused. That covers outer columns too | Refusing whenever the statement has any `char(n)` was simpler, but would have refused lists that have none |
| 4611, 4612 | An array whose first use cannot be marked has no kind, and an element that ends in a space is refused. The keys of `jsonb` are marked as a cast to `text[]` is | |
| 4553 | The connection remembers what it described as `numeric`. If that comes back declared, the statement is bound with a whole number too, and refused if the number of integer divisions differs | Remembering in the engine would have mixed up connections. Behind a pooler the description may still have come from another connection |
| 4471 | A written NULL takes PostgreSQL's type. New views have a new mark, so that older ones keep their reading | A NULL parameter keeps the old reading, since it once made the rule fail |

## Names that only DuckDB reserves

The grammar's source is not in DuckDB's package, so the parser's tables are asked instead. Such a word becomes a name if the keyword
would fail within the next token, or if only a name survives the next two. One token of lookahead was tried first, and failed on
`lambda BETWEEN 1 AND 9`, since `between` can name a lambda's parameter. Parsing again after each error was rejected as quadratic.

## Zones' abbreviations

ICU's rules have no abbreviations. The build now writes them out from the same tzdata, and a test compares every zone with Python's reading of it.
