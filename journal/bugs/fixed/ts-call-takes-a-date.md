# ts-call-takes-a-date: the TypeScript client took a `Date` in a procedure's arguments

**Status:** fixed.

**Found by.** An independent check of the clients.

**How it showed.** A `Date` was sent in ISO form, which sorts after every `datetime()` of its day. The decider confirmed two bookings that overlapped.

**Cause.** Only a field named `params` refused a `Date`.

**Fix.** `encode` refuses a `Date` everywhere, and a revocation spells its own `since`.

**Test.** The test of dates in clients/typescript/test/json.test.ts. It replaces one that had `encode` spell a `Date`.

**Cost.** None.
