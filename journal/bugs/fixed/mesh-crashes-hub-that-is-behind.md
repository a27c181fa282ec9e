# mesh-crashes-hub-that-is-behind: a hub in the mesh crashed as soon as it was behind

**Status:** fixed, before any release had the mesh

**Found by** [a rehearsal with 60 hubs](../../the-way-through-the-hubs.md), in which one of the six that came back after a power cut ended with a nil pointer.

**Cause.** A hub that is behind benches all but a few links. `fewBest` deleted those from its caller's list, which leaves nil in their places, and the mesh's deal then went through that list. No test had a strained hub in a mesh.

**Fix.** `fewBest` returns a list of its own.

**Test.** `TestAMeshCarriesEveryWriteThoughItsHubsAreStrained`.
