# handed-back-value-counts-as-shared: an author took its value for shared after the only keeper had handed it back

**Status:** fixed.

**Found by.** An independent check, with fresh seeds of `TestNoStoryLosesOrLeaksAConfidentialValue`, of which about one in a hundred failed. It then showed the bug on real processes.

**How it showed.** A value's only keeper ran `wipe`, `drop` or `value release`, and trusted the value's author, as it does a sole founder by default. The author then had the last copy. But its status counted no unshared value, and `sync` ended well (P175).
An owner who believed that, and then lost the author's disk, lost the value. The author's own `wipe` still refused.

**Cause.** The author remembers which peer has said that it keeps a value, until that peer says otherwise. An offer did not count as saying so, and a wiped device says nothing more.

**Fix.** When a device confirms an offered value of its own, the value becomes unshared before the answer is sent, and every linked peer is asked again. That holds whoever makes the offer, since the keeper may have handed the value to a third device, and that one to the author.

- The new label is fsynced, since no later audit could correct the old one.
- A word that the peer had made up before its offer does not count. The open audit is repeated under a new number, and an announcement counts again only once the peer has asked for the value.
- A device whose wipe is refused has its keepers ask again at once.
- A former member can take a value back only once on a link, so a thief cannot keep the value unshared.

**What lost.** Taking back only the offerer's own word, when its offer arrives. That misses the hand-over through a third device, and a value that the author lacks until it has fetched it from the offerer.

**Test.** Five in internal/values/shared_test.go, from `TestAValueIsUnsharedOnceItsKeeperHasHandedItBack` on.
The search's judge was also wrong in one case, in seed 7400397: a wiped keeper had handed the value to a third device that had a lasting copy and a cache. The judge now takes such a copy for kept, but only if the keeper is gone.

**Cost.** If the value has another keeper that is away, it counts as unshared until that keeper or another is linked.

**What is left.** An author cannot tell a keeper that is away from one that has lost its disk or abandoned its values, until a linked peer awaits the value.
