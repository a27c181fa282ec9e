# withholding-hubs-leave-phone-synced: a phone whose hubs all withhold says `synced` until it has found an honest one

**Status:** open.

**Found by** an independent check of lying hubs.

**How it showed.** Nine hubs of ten state that they are whole, and list nothing. After a minute, five to seven phones of sixteen answered with none of their group's rows and `"synced": true`. They kept those hubs for 15 minutes.

**What is fixed.** A phone whose group is quiet now [asks one more hub after another](../scouting-for-an-honest-hub.md), and keeps one that has more. In the same check every phone has its rows within the minute. The tests are in internal/transport/peering/scout_test.go.

**Why the rest is open.** Until then the phone says `synced`. Hubs that withhold send the same bytes as those of a quiet group, and can repeat the phone's own heads to it. So the flag could be right only once every hub had been asked: 57 more handshakes for each start among 60 hubs, and never while one hub is down.
A liar that feeds the group writes of its own also stops the scouts, which leaves the change of one hub in 15 minutes.

**Test.** `TestBugAPhoneIsNotSyncedBeforeItHasAskedTheHubThatHasItsTask` in internal/testing/acceptance/groups.
