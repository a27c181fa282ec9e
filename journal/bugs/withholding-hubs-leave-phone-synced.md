# withholding-hubs-leave-phone-synced: a phone whose hubs all withhold says `synced`, and does not call an honest hub that it knows of

**Status:** open.

**Found by** an independent check of lying hubs.

**How it shows.** Nine hubs of ten state that they are whole, and list nothing. After a minute, five to seven phones of sixteen answered with none of their group's rows and `"synced": true`. With two such hubs, no phone did.

**Cause.** `synced` takes any one member's word. A phone judges a hub only against its other hubs, and otherwise keeps its hubs for 15 minutes. Three that withhold look like a quiet group.

**Why it is open.** A phone would have to compare its heads with one more hub, chosen afresh, before its first `synced` and now and then afterwards. Among tens of thousands of phones that is hundreds of handshakes a second, which has to be measured against the hubs' capacity first.
It would shorten the lie and not end it, since the next hub may lie too.

**Test.** `TestBugAPhoneGivesUpAHubWhenAllItsHubsWithhold` in internal/sync/engine.
