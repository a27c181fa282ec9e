# name-loses-ipv6-zone: a peer whose name had only a link-local IPv6 address could not be dialled

**Status:** fixed.

**How it showed.** An independent check of our use of libraries gave a hub a name for `fe80::7%eth0`. The device logged "invalid argument". caf34bae had synced.

**Cause.** `Resolver.LookupNetIP` drops the zone.

**Fix.** The look-up uses `LookupIPAddr`, and leaves out the other family's addresses.

**Test.** `TestALookUpKeepsTheZoneAndTheFamily` in internal/transport/browsers_test.go.

**Cost.** None.
