# room-above-capacity: a shelter for 40 had "42 places"

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** Two offline phones each counted the last 2 people out.

**Cause.** Room was capacity less the count, and phones that are apart can take a counter below zero.

**Fix.** Room takes such a count as 0, on the map and in the list. The sheet shows the true count as "more out than in", so that someone can correct it.

**Test.** `TestAShelterHasNoMoreRoomThanItsCapacity`, in e2e/field.

**Cost.** None.

**Rejected.** Adding the deficit to the next arrival. Two phones would each add it.

**An independent try at breaking it.** With a count of -7 and the capacity then lowered to 5, the map, the list and the sheet said 5 places.
