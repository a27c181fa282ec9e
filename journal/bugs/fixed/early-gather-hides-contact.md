# early-gather-hides-contact: a hub that asked for contacts while catching up never heard of new members

**Status:** fixed.

**Found by.** An independent check of contacts.

**How it showed.** A hub asked the others before it had a member's grant. It listed that member as never in touch from then on.

**Cause.** The entries of unknown keys were dropped, and the next question asked only for later contacts.

**Fix.** The book remembers the keys that it has passed over, and asks for everything again once one is a member. To hold the cursor back at any dropped entry was rejected: every hub knows some revoked key, so each question would have been for everything.

**Test.** `TestAKeyThatBecomesAMemberIsAskedAboutAgain` in internal/node/contacts.

**Cost.** Up to 131,072 keys in memory.
