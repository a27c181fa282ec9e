# stray-proofs-unbounded: two stolen keys for every group can store proofs outside their allowances

**Status:** open.

**How it showed.** One key with the scope `*` listed 1,000 proofs against another, in invented groups, and all were stored. The two had different sponsors. A key and its
own puppet can do the same, at one proof in 10 s. It ends when the key that lists them is revoked, and each proof names the accused in `tidewatch_forks`.

**Cause.** A proof is live, and is hashed, whether or not its group exists. An honest hub may hold any number from groups whose opening grants were cancelled later, and must
be able to pass them on. Nothing in a proof tells those from invented ones.

**Fix.** In part: see [self-vouched-proofs](self-vouched-proofs.md). Two more cures were worked through and not built. A quota for each key lets a thief fill it differently at
two hubs, which could then never trade their lists. Refusing such proofs brings back hashes that differ for good. A cure has to change the rules, so that a proof in a group
has the opening grant as a parent, or counts for nothing while its group has no other history.

**Test.** `TestBugTwoKeysStoreProofsInInventedGroups` in internal/history/bug_stray_proofs_test.go is expected to fail, with "all 1000 proofs are stored".

**Cost.** None known.

**Attempts to break it.** None yet.
