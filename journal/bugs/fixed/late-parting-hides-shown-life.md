# late-parting-hides-shown-life: an offline insert took a count out of its row after a constraint had changed

**Status:** fixed.

**Found by.** An independent attempt to break [ties and partings](../../ties-and-partings.md), on real processes. Their first version caused it, and no release had that.

**How it showed.** A phone entered a key whose 400 was hidden there. Meanwhile a revocation, a move or a mended value had brought the 400 back, and a founder had dropped or reworded the constraint. The row showed 5, where 405 is right.

**Cause.** A parting held as soon as its constraint was lost. The founder overruled only the partings that it had received.

**Fix.** The lost constraint goes on judging the life, by the operations that had not heard of the loss. So the ties that overruled partings are gone.
Anchoring the parting on the delete was weighed, but misses a concurrent move of any ancestor. To go by just the operations whose catalogs have the constraint was a wrong guess: it left out those from before the constraint was made.

**Test.** `TestAPartingHidesOnlyWhatItsConstraintStillWould` and `TestATighterCheckPartsNoLifeThatHasBeenMended`.

**Cost.** The views of package conflict now bear on the rows, for these lives alone.
