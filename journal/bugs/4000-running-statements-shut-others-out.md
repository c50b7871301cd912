# 4000. One user's running statements shut everybody out

- **Found by** the tester who recorded requests under faults, a model.
- **Shown:** one user's 600 connections updated single rows, and 576 of those statements ran. Another user got `53000` for all 64 reads and 64
  writes. With the fix, all her 27 reads and 27 writes succeeded.
- **Cause:** past 512 statements, the 64 spare places were for users with fewer than another, but only waiting statements were counted.
  Any write could take those places too. And `Shed` refused every waiting query once other statements had 512 places.
- **Fix:** `HasPlaceFor` counts all of a user's statements. The writes of the user with the most get only half of the spare places.
  `Shed` leaves 16 queries waiting, as the manual says.
- **Test:** `AUsersRunningStatementsShutNoOtherUserOut` and the next, in tests/unit/coordinator/admission_test.cpp.
- **Cost:** one user's writes are refused from 544 statements on, not 576.
