# A flood that passed no line got other users' tiles refused

- **Found by** the tester of clients, a model.
- **Shown:** beside `SET LOCAL warehouse = dash; SELECT ...` from 150 connections, another user's single tile got `53000` in 31 of
  40 tries.
- **Cause:** the flood ran in another warehouse's line, so the equal share in the flooded one's was 0. It was also 0 with more
  lanes than running requests.
- **Fix:** the gate says when one user has over half of the queue, and a lane that runs nothing then passes. Letting it pass
  whenever anyone has more would let a whole crowd through, as [overload](../overload.md) found. A majority ends by itself once
  the crowd has doubled the queue.
- **Not covered:** several users who flood in equal parts, all past the line.
- **Test:** `AFloodThatPassedNoLineHoldsBackNobodyWhoRunsNothing`.
