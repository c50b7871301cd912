# Numbers that a decimal cannot hold

PostgreSQL's `numeric` has any number of digits, and also `NaN` and the infinities. Here it is a decimal of 38 digits. Two bugs came from that gap:
[7085](bugs/7085-an-infinite-numeric-makes-floats.md) at the large end, and [7064](bugs/7064-small-powers-lose-their-digits.md) at the small one.
Only the chosen designs were built. The others were rejected on paper.

## Infinities and long constants

| Option | Why not, or why |
|---|---|
| Refuse every mix with an exact number | `amount <= coalesce(cap, 'Infinity')` is how people write "no limit" |
| A decimal that fails when it is computed, everywhere | `SELECT 'NaN'::numeric` and `n * 1e300` work today |
| The greatest decimal stands in | It cannot stand for `1e-100`, and a real value can equal it |
| **That failing decimal in choices, and a marked float elsewhere** | A use that no rewrite knows fails by itself. The mark is followed like a number's places |

A comparison becomes one of pairs: the float orders the constant among exact numbers, and the decimal orders what floats cannot tell apart.

## Small powers

| Option | Why not, or why |
|---|---|
| An error wherever a power loses digits | That was [2560](bugs/2560-a-tiny-term-fails-a-report.md): one old row failed a sum that was right |
| Never round a power to zero | A sum of a million such terms is off in its 14th place |
| An error where a small one is divided or sorted | `ORDER BY exp(-age) DESC LIMIT 10` would fail for any old row |
| **A float estimate beside the decimal** | It gives the right value, and `Companions` already carries a column through a plan |

The decimal stays the answer unless it is under 1e-8 and differs from the estimate, so `power(10.0, -18)` is still exact. Where large terms cancel,
the float knows less than the decimal, and the estimate becomes NaN, which says so to all that follows.
