# app-follows-planted-grant: another group's thief switched a volunteer's app to its own group

**Status:** fixed.

**How it showed.** A stolen coordinator of the south gave a volunteer of the north a second grant. She could no longer count people in at her own shelter, and her deliveries were saved as the south's.

**Cause.** The app took one grant to stand for the device, and among equals chose by name, which the thief writes. For a grant in every group it worked for the group of the first shelter by name, which any coordinator can write too.

**Fix.** What the device may do in a group follows from all its grants. It works for the group whose grant reached it first, by the position in its own log, which no name or time can change. The page keeps that, and only the owner changes it, from a list in the header. A device with a grant for every group is asked to choose, unless only one group has shelters.

**Test.** `TestTheAppKeepsToItsOwnersGroup` in e2e/field/liars_test.go is the first reproduction, and now passes. It fails without the fix. `TestTheAppAsksAFounderWhichGroup` holds the second case.

**Cost.** The choice is kept by the browser for one origin. Where the port changes at each start, as in the phone binding, a volunteer who has moved to another group chooses it again.

**Attempts to break it.** An independent check had the thief's grant arrive before the volunteer's own. The app then works for the thief's group, which is [planted-grant-arrives-first](planted-grant-arrives-first.md), and open. By reading, thousands of planted grants delay the first choice of a group by one call each, and the owner can choose meanwhile.
