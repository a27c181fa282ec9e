# healthy-phones-flap-unsynced: with no fault, a phone that had a hub and a link to another group was often not `synced`

**Status:** fixed.

**Found by** an independent check of the fix for [root-ahead-says-synced](../root-ahead-says-synced.md). No release had it.

**How it showed.** While a hub wrote in two groups and in the root, phones that were linked to each other's groups answered `"synced": false` on 14 to 72% of queries.

**Cause.** A write to the root that came by way of the outsider just before the hub listed it gave the root [a lead](../../when-the-root-leads.md), which lasted until the hub had acknowledged the write.

**Fix.** A device that is level with a hub makes no lead. In the same check, none of 2,292 queries then said false.

**Test.** `TestAPhoneThatHasAHubStaysSyncedWhileAnOutsiderBringsTheRootSooner` in internal/testing/acceptance/groups.
