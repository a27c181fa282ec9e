# peerless-copy-answers-at-once: a copy that was made before its first link answered at once, and forked its key

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** The founder's folder was copied before its first link, and restored later. `serve` logged that it was a copy, answered without its own acknowledged write, and took another.

**Cause.** A replica that remembered no peer counted as alone, and one that is alone waits for nobody.

**Fix.** A copied folder that is on the network is not alone if its log shows another member.
The fix at first covered a folder that is restored from an export too. The outside check showed that such a folder, given no peer, is relied on to answer, so that was taken back. It has since been fixed as [peerless-restore-answers-at-once](peerless-restore-answers-at-once.md).

**Test.** `TestACopyThatRemembersNoPeerWaitsIfItsLogHasAnotherMember` in catchup_test.go fails without the fix with "it answers with".

**Cost.** Availability: a copied folder of a database that is synced only by files needs `--accept-old-disk` for its first `serve`. A copy from before the first grant shows no other member, and still answers at once.

**Attempts to break it.** An independent check moved a founder's folder before its first link, with and without groups. It waited, and it and its first device answered once that had linked. If the other members are only founders' keys, a moved folder cannot even invite without `--accept-old-disk`, which the refusal names.
