# revoked-decider-blames-witness: a revoked decider's alert said that its witness had been revoked

**Status:** fixed

**Found by** an independent check of the manual.

**How it showed.** On a decider that had been revoked, `halted_group` said "its witness, key …, has been revoked". The witness was live.

**Cause.** The revoked device found both seats lost, and the second overwrote the first.

**Fix.** A device that has lost its own seat names that one (`internal/decide/service.go`).

**Test.** `TestARevokedVoterNamesItsOwnSeat`.
