# threshold-cannot-appoint: with two founders' signatures needed, nobody could appoint a decider

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** Every call stayed pending.

**Cause.** Only the deciders' granters may write a term, and founders who must sign together write no row.

**Fix.** The judge refuses such a schema, and says to put a role between the founders and the deciders. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestFoundersWhoMustSignTogetherNeedARoleThatAppoints`.

**Cost.** None.
