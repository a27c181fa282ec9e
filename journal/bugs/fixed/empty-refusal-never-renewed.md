# empty-refusal-never-renewed: two groups' devices that linked while one was empty refused each other for good

**Status:** fixed.

**Found by.** An independent check of groups and access, on real processes.

**How it showed.** A new device linked to a device of another group, and was then filled by a hub, which went away. A root write that the other had did not reach it in 60 s. Each refused the other, though both grants were live.

**Cause.** A reader shows its credentials to a stranger only after that has proved that it has read the genesis. An empty replica can neither make that proof nor check one, and neither was done again once it had the genesis.

**Fix.** To gain the genesis counts as a change of what each peer may read, so a refused peer is sent `Again`, and is then refused with a proof. A peer's latest proof is kept, and is checked whenever access is reviewed. Who may be shown credentials has not changed.

**Test.** `TestDevicesThatLinkedWhileOneWasEmptyShowCredentialsOnceItIsFilled` in internal/testing/sim fails without the fix with "they have not converged".

**Cost.** One more request for a list, on each link that an empty replica had to a key that its first operations do not name.

**Attempts to break it.** An independent check linked two empty devices to each other, to three devices of other groups and to a stranger, and filled one from a file. Both had a root write within a second, and the stranger got nothing.
