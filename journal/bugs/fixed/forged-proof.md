# forged-proof: a copy of a proof with other evidence blocked the true one

**Status:** fixed.

**How it showed.** A liar sent a proof with the true id and the evidence of a key of its own, and let its list lag. The replica went on showing the thief's
rows.

**Cause.** The copy was well signed and unwanted, so it was set aside, and settled the honest links' entries. The check of a seal before that looked only at
co-signatures.

**Fix.** That check covers a proof's evidence too, and a link that sends wrong evidence is blamed. A copy whose seal could not be judged when it came, since the
grant or the genesis was missing, is checked again with the others that are aside ([kept-aside](kept-aside.md)), and is dropped once it proves wrong.

**Test.** `TestAProofWithOtherEvidenceDoesNotBlockTheTrueOne` in internal/testing/sim/isolation_test.go. It fails without the fix with "the victim lacks the
proof". It is the first reproduction, under a new name, and now passes.

**Cost.** None known.

**Attempts to break it.** An independent check read the checks of a seal. The test held only the check on arrival, so a case was added in which the forged copy comes before its grant. The true proof was still taken.
