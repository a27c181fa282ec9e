# retry-says-nothing-saved: the repeat of a saved write failed with `maybeSaved` false

**Status:** fixed.

**Found by.** An independent check of the clients and streams, on real processes.

**How it showed.** A write's answer was lost in a crash. The app repeated it with the error's `requestId` while the replica rebuilt its tables, and got `catching_up` with `maybeSaved: false`.

**Cause.** The TypeScript client counted only the tries of the present call, although an id that the caller gives may have been used before.

**Fix.** With the caller's id, `maybeSaved` is true unless the failure is one that the replica gives only after looking the id up: `syntax`, `forbidden`, `constraint`, `allowance_spent` or `cross_partition`.

**Test.** "the repeat of a write stays in doubt until the replica has looked its id up", in clients/typescript/test/client.test.ts.

**Cost.** An app that makes its own ids hears `maybeSaved` on a first try too, after any other failure.

**Attempts to break it.** An independent check repeated a saved write while the replica was down, and after a kill, a dropped group and a revocation, and got the first answer or `maybeSaved`. After a restore from a copy that was older than the write, the repeat got `constraint` with `maybeSaved` false, as before the fix: that folder does not know the id. A retried addition is then saved twice. That is the limit which docs/api.md states, that a replica which has lost its disk does not know the ids, so it is not filed as a bug.
