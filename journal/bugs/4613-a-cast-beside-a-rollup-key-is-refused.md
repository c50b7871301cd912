# 4613. A cast that only changes a modifier is refused beside a `ROLLUP` key

- **Found by** the tester of the late fixes to SQL, a model. The fix of 4562 caused it.
- **Shown:** `coalesce(v::text, 'none')` beside `GROUP BY ROLLUP (coalesce(v, 'none'), v)` was right for a `varchar`, and now gets `0A000`. So it is with
  `varchar(n)`, `char(n)`, `timestamp(2)` and `timestamptz(0)`.
- **Cause:** the binder does not know modifiers, so it cannot tell such a cast from an idle one, for which PostgreSQL has another answer.
- **Open.** The fix stays, since the same refusal took the place of 58 silently wrong answers in 600 cases.
- **Test:** none of its own.
- **Since 0.5.0 it is** closed: the refusal is now the documented rule. See [the rule for rare spellings](../rare-spellings.md).
