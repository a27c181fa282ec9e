# Keeping released data readable

## The problem

Each change of format refused the folders before it, and the way across was to export the rows and found a new database. That lost every grant and all history, so all devices would have had to enrol again.
Each change of the wire likewise cut old builds off from new ones.

## Fixtures

| option | outcome |
| --- | --- |
| build the old commit in each test run | rejected: it needs the git history, and a toolchain that still builds that commit |
| commit the folders, and compare them with expectations that we write | rejected: the test would hold only what we thought of |
| commit the folders with the old build's own answers to HTTP calls, and repeat the calls | chosen. A later build may add fields to an answer, and may not change one. Sentences are left out |

Two archives of about 270 KB each hold 13 folders. The folders are packed before the answers are recorded, since opening a folder that was killed or damaged changes it.
The old build then syncs them all, so the record also says what the unsent writes must come to.

The node reads the real clock, so the test moves the tickets' expiry instead of setting the time. It stamps a folder as the original with its own copy of the first release's method, so that a change to copy detection cannot pass by changing both sides.

Cutting the first opening off at every call of the disk gave 651 distinct folders. To repeat all calls on each took two minutes of processor time. The state hash, the log, the request ids and the tickets take a third of that, and the hash stands for the rows.

Two things went wrong on the way. The insides of a full-text index are listed as tables, and differ between devices, so they are not recorded. And a copy that was opened offline took a write, so the test opens copies on the network.

## The wire

Messages have no lengths, so an unknown one could not be skipped.

| option | outcome |
| --- | --- |
| a length on every message | rejected: it adds a byte to each push and each credit, for ever, and a changed meaning would still need agreement |
| speak the lower of two version numbers | rejected: it was the documented rule, and no build ever kept the older version's code. Additions also cannot be made or dropped one at a time |
| bits for features in the greeting, and lengths only on new messages | chosen. It costs one byte a link |

We linked the released program with this build, with each as the dialler. For 8 seconds neither was ever synced or blamed the other, and the old one kept its write as unacknowledged. After an upgrade in place, both had both writes.
