# cancelled-hops: 50,000 cancelled ancestors took 105 s over three hops

**Status:** fixed.

**How it showed.** Nobody lied. The same operations take 4.6 s when they are live.

**Cause.** Each hop fetched 256 KiB in a round trip, and most of it twice, since only 8 MiB were kept on the way down. The first hop also took 14 s to pass over
the listed operations, which earned its link no memory.

**Fix.** An answer comes in parts, and may grow to 4 MiB while the last was of use. The reader names what it holds, so that answers on the way up stop there. It
keeps 20 MiB, packed. Operations that are passed over earn a member's link memory, and are still charged as waste. A hop now takes about eight seconds. The
hops still add up, since nothing cancelled may be passed on before its descendant has been judged, so a fourth such hop would miss 30 s.

**Test.** `TestFiftyThousandCancelledAncestorsCrossThreeHops` in internal/sync/engine/ancestors_test.go. It fails without the fix with "the replicas converged
after 1m". It is the first reproduction, under a new name, and now passes.

**Cost.** Two messages have new fields. Fetched ancestors may take 20 MiB in place of 8, also at a liar's word: see [ancestors-fill-memory](ancestors-fill-memory.md).

**Attempts to break it.** An independent check ran it over five hops, which took 46 s: that is open, as [hops-add-up](../hops-add-up.md). The larger cache broke the bound on memory, which is fixed: [ancestors-fill-memory](ancestors-fill-memory.md).
