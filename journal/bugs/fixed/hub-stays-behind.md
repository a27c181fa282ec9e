# hub-stays-behind: a hub that fell behind with its links up took minutes to catch up

**Status:** fixed with three hubs of 2,015 phones. It is unproved among 40,000 phones. [The hub's memory](../starved-hub-holds-pushes.md) is still over its bar.

**How it showed.** In [the run of 40,000 phones](../../sixty-hubs.md#hub-0-stalled), one honest hub fell behind for good at second 20, and had 81,710 of 260,268 writes 40 s after the load.
An independent check of the limits then reproduced it on one machine, as `starved-hub-chokes-on-its-phones`: a hub of one core that had a tenth of its time for 45 s took 48 to 91 s to catch up, and closed about 1,900 honest links.

**Cause.** There were four, which [a-hub-that-was-starved.md](../../a-hub-that-was-starved.md) tells apart. The hub deferred its phones only after a return. It listed each phone's whole debt again and again.
It counted one missing operation once for each link that listed the operation, and so closed links for memory that it had not taken. And the other hubs made it wait in line with their own phones.

**Fix.** A hub defers its phones whenever it trails most hubs and has no time to spare. A deferred phone owes only its latest name. A missing operation counts once. A hub's backlog has a window of its own.

**Tests.** In internal/sync/engine/deferral_test.go: `TestAHubThatFallsBehindCatchesUpFromAHubAndThenServesItsPhones`, `TestAHubThatFallsBehindClosesNoHonestLink`, `TestAHubThatIsBehindWaitsInLineWithNoPhone`, and for liars `TestAClaimOfABacklogDefersNoPhoneOnceTheHubHasTime`.
The first was meant to replace the test that was expected to fail, but an independent check found it less strict. So that test stays, as [hub-trades-short-backlog](../hub-trades-short-backlog.md).

**Cost.** A deferred phone is told of nothing until its hub has caught up. Hubs that lie can keep it so for as long as they are most of the hub's fellows, and keep the hub's processor full.

**The phone that stalled in the same run** is probably [phone-never-asks-again](phone-never-asks-again.md).
