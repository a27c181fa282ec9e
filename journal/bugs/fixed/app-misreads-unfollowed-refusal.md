# app-misreads-unfollowed-refusal: the volunteers' app offers to keep a leaver's work in a group that it does not follow, and cancels it

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [keep-all-cancels-unfollowed-work](keep-all-cancels-unfollowed-work.md), on real processes. That fix caused the false question. The old code cancelled the same work, with the same note.

**How it showed.** A lead's phone followed only the north, and Vera also worked in the south. After "They are leaving: Keep their work" the app said "An earlier revocation has undone some of their work", though there had been none. "Keep it" showed a note that the south's work would not be kept, and "Nothing here will be undone". Her write in the south was then cancelled everywhere. A withdrawal brings it back.

**Cause.** `needsChoice` in revoke.tsx takes every `constraint` of the default cut for cancelled work, and hides its message. Both of the answers that it offers are chosen cuts, which go ahead.

**Fix.** That refusal is now `forbidden`, like every other that comes of not following a group, and it outranks the one that asks for a choice. The app shows its message, and offers nothing.

**Test.** `TestTheAppDoesNotOfferToKeepWorkOfAGroupThatItDoesNotFollow`, in e2e/field.

**Cost.** The refusal has another code. On such a phone the app can revoke only a stolen one.

**Attempts to break it.** An independent check chose both "They are leaving" and "It is broken" on such a phone, in a browser. Each showed the reason and offered nothing, and her work stayed.
