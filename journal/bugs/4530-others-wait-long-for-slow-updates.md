# 4530. Other commits wait long while many slow `UPDATE`s take turns

- **Found by** the tester of the fix of 4520, a model. It is that fix's cost, and stays.
- **Shown:** twelve clients repeated an `UPDATE` of 2 s on one table, on two cores. No row was wrong.

  | Longest time, s | Append | One-row `UPDATE` | Slow `UPDATE` |
  |---|---|---|---|
  | Before 4520's fix | 0.2; 0.2 | 0.5; 0.5 | 203; 189 |
  | With it | 37; 25; 20 | 61; 49; 52 | 120; 108; 109 |
  | With the change below | 18; 23 | 55; 72 | 116; 110 |

- **Cause:** a commit waits for each statement that holds its table when it arrives. A holder's try is also slow there, since the others' tries share its cores.
- **Tried:** to have a commit wait only for the first holder. It gained nothing that those runs could tell apart, and can cost each later holder a try, so it was undone.
- **Why it stays:** no holder was seen to pass its documented limit, and waiting costs only time. Without holds, each slow statement took up to twice as long, with no limit in time.
  Statements that start over have always had others wait in this way. The manual now says that the limit is for each holder.
- **Test:** none, as no promise was shown to break.
