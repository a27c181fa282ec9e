# The binding and the app, with no phone to try

All of this was found by reading, or by trials on Linux.

**Netlink.** With it denied, tickets led to `0.0.0.0` and mDNS failed. Making every app pass its addresses would have mended only the tickets. `SIOCGIFCONF` lists
IPv4 addresses and their interfaces without netlink, which mends both. `SetAddresses` is left for IPv6. Whether each Android allows that call is untested.

**A pause frees the app's port,** and another app could take it and be sent the web view's token. So each listener has credentials of its own, as each run of `serve` has.

**Reservations.** libp2p's client refuses one that has expired by the local clock. A warning would have left such a phone unreachable, so the host makes that
one exchange itself, and renews by its own timer as before.

**The spike's Android shell is not kept.** It needs a dexer and `android.jar`, which the spike found in no Debian after 11.

**Double taps.** Disabling a button while it works does not help: a write takes milliseconds, and the second tap lands on whatever has moved under the finger. So one rule drops a
second tap within 500 ms and 40 pixels, except on counters.

**A replacement's ticket** can be shown again until the page is reloaded. Storing it would give it to whoever has the port next.

**The list of conflicts** reads every row, so the app loads it on request. A writer hears of their own from the stream of fates.

Pictures of 23 of the app's screens at 375 by 780 showed one real fault: the list from which a coordinator picks a cut had its times of arrival cut off.
