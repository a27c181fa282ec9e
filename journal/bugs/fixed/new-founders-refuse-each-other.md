# new-founders-refuse-each-other: two founders who were added concurrently never synced with each other

**Status:** fixed.

**Found by.** An independent check of membership, on real processes.

**How it showed.** Two founders who were apart each added a key. The two new devices met, and each said that it knew of no grant to the other.

**Cause.** A founder showed no credentials. That is enough only for a founder of the genesis.

**Fix.** An added founder shows the succession that added it, and its grants. Any credentials now include the successions that made founders of their signers. A peer counts a shown succession if enough founders whom it does not know to be retired have signed it.

**Test.** `TestAnAddedFounderAndItsGranteesShowTheSuccessionsThatTheyRestOn`, in internal/access.

**Cost.** Credentials may have a few more operations. No message changes. A replica of d1b82ab3 passes over a succession among them, and refuses the key as before.

**What is left.** If each peer knows a signer of the other's succession to be retired, the two still need a third device. To heed such a signer would let retired keys read.

**An independent try at breaking it.** Two concurrent chains of successions with retirements, and a grantee; they synced.
