# hubs-read-notes: phones behind NAT share a confidential value only through a hub that can read it

**Status:** open.

**How it shows.** A value `FOR` a role goes only to devices with that role. Two phones that meet only at a hub share none unless the hub has the role, and the hub's owner can then read them all. Nothing leaks by default: the value stays on its author's phone, which counts it as unshared and raises an alert.

**Why it is open.** A hub could carry the value encrypted to a key of the role and the group. Somebody who is online would have to hand that key on, and change it with each revocation. [That is not built](../confidential-values.md).

**Test.** `TestBugAHubCarriesAConfidentialValueThatItMayNotRead` in internal/testing/acceptance/values.
