# One wire version

## The problem

Wire version 8 was to last for ever, with a bit in the greeting for each addition. Three bits and a wrapper around six messages had come by caf34bae, each with a fallback that only mixed builds ran.
Those paths caused [old-peer-ends-restore-wait](bugs/fixed/old-peer-ends-restore-wait.md) and [killed-old-peer-ends-wait](bugs/fixed/killed-old-peer-ends-wait.md). And a build that raises the rules by itself cannot link to an earlier one anyway.

## The choice

A build speaks one version, and closes any other link without blame. The bits, their fallbacks and the wrapper are gone, and every list begins with a statement unasked. Code that opens stored data stays.
**The cost** is that devices which must sync with each other are upgraded together. Nothing is lost meanwhile, since an old device keeps its writes, and sends them once it is upgraded.

| what was weighed | outcome |
| --- | --- |
| Close the link as soon as the peer's greeting is read | The replica's own greeting could still be unsent, and the peer then could not say why. The link now stays open for a second |
| Send a `Refuse` with the reason, which caf34bae would show its owner | Rejected. A restored folder of caf34bae counts a peer that refuses it as having none of its writes, and would answer without them. That build only finds that no peer answers |
| Keep the link open and mute, with the reason in the status, and delete the alert | Rejected for the same reason: a refusal is evidence to a folder that waits |
