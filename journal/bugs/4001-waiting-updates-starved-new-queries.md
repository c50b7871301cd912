# 4001. One user's waiting updates starved the others' new queries

- **Found by** the tester who recorded requests under faults, a model.
- **Shown:** beside one user's 350 updates of one small table, another's tiny queries of new shapes were queued for 8 s and more. With the fix,
  all three were answered within 0.1 s.
- **Cause:** the updates keep their places while they wait for each other, and after 5 s count as runaways. Further ones still seem light,
  and get in. Other users were excused only one limit's worth of runaways, so past twice the limit no new shape started.
- **Fix:** they are excused at least all the runaways of the user who has the most.
- **Not taken:** giving up the place during that wait. Nothing would then bound the number of such writes, each of which holds a thread.
- **Limit:** several users' runaways together can still fill the places, and new shapes then wait.
- **Test:** `OneUsersRunawaysThatSeemedLightLeaveOthersTheirPlaces` in tests/unit/coordinator/admission_test.cpp.
- **Cost:** none measured.
