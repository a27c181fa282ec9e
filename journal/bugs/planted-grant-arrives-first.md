# planted-grant-arrives-first: the volunteers' app works for a thief's group if the thief's grant reaches the device first

**Status:** open.

**How it showed.** A volunteer of the north had a second grant from a stolen coordinator of the south. Her empty replica received that one first, as it may in a first sync or a refetch. The app opened as "volunteer · south", and did not ask. She can choose the north in the header, but the phone binding forgets that at each start.

**Cause.** The app goes by the order of arrival. Both grants are valid, and nothing in the database says which the owner asked for.

**What was tried.** Going by arrival cured it for a grant that comes later: see [app-follows-planted-grant](app-follows-planted-grant.md). Asking whenever there are two was thought through, and not built: on a phone a thief could then bring the question up at every start, and it does not help while only the thief's grant has come. A cure needs the replica to keep which grant its ticket gave, and the API to tell it.

**Test.** `TestBugTheAppFollowsAPlantedGrantThatArrivesFirst` in e2e/field, which is expected to fail.
