# incomplete-may-say-synced: a replica that was known to lack operations said that it was synced

**Status:** fixed.

**Found by.** An independent reading of the documents' history.

**How it showed.** After a loss that was no longer waited for, the status had both the alert `incomplete` and `"synced": true`.

**Cause.** `synced` went only by the entries that were still awaited.

**Fix.** It goes by every missing entry. Only their arrival or `--give-up-lost-work` ends that.

**Test.** `TestAProofKeepsAReplicaWaitingUntilItsOwnerAcceptsTheLoss` in internal/node, and the judge in internal/testing/stories, which no longer excuses an accepted loss.

**Cost.** Such a replica vouches for nobody meanwhile.

**An independent try at breaking it.** A damaged hub beside a stale member, with and without groups, across kills; it holds without groups and on the member, but a hub of groups still says synced beside the alert: see incomplete-hub-says-synced.
