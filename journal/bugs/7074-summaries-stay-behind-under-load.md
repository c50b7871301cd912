# Summaries that fall behind once stay behind under their usual load (open)

- **Found by** the tester of limits, a model.
- **Shown:** two cores answer 100 tiles a second over 60 million rows, beside steady writes. After one move of a tenth of the products,
  hardly any tile is in time again. On 0.6.0, one run on a crowded machine had 10, 0, 1, 0, 3 and 1% in time in the next minute.
  At [twenty billion lines](../twenty-billion-lines.md#the-runs), three of five summaries lagged after ten minutes of overload.
- **Cause:** the move needs a build, and the tiles read rows meanwhile and take its cores. By reading, a declared summary's build still
  gives way to them, and a query that waits its turn reads rows after 20 s in any case.
- **Tried:** [steps that go halfway, and turns for dear queries](../catching-up.md). They spare the needless builds, but do not end the overload.
- **Test:** none. It shows only in the times of an open loop, and no form was found that holds on any machine. The rate must be one
  that the cores hold with the summary and not without it. With less the build ends, and with more even a mended Varve would be late.
