# task-has-two-holders: two volunteers held one task, and neither was told

**Status:** fixed.

**Found by** an independent check of the volunteers' app.

**How it showed.** Vera declined a task, and tapped "I can after all" offline, after Sam had taken it.

**Cause.** Only Take asked the decider.

**Fix.** "I can after all" asks the decider too, for a task that nobody else has. A coordinator may give a task to several volunteers, and a revocation can cancel a refusal. So a taken task may still have two holders, and the app then tells both.

**Test.** `TestADeclinedTaskIsHadAgainOnlyThroughTheDecider` and `TestATakenTaskComesBackWithItsVolunteerWhoIsToldOfASecondHolder`, in a browser.

**Cost.** That tap waits for the decider.
