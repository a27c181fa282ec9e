# phone-stream-ends-at-repair: a phone's stream of changes ended at a repair, with no error

**Status:** fixed.

**Found by.** An independent check of the phones' binding.

**How it showed.** After six bytes of the log were damaged, the listener got `OnEnd("", "")`, and heard of no later overwrite.

**Cause.** The API ends that stream without a word, since a client over HTTP learns why when it reconnects. The binding never reconnected.

**Fix.** The binding now hears the failure, as in [phone-import-hides-failure](phone-import-hides-failure.md). On `catching_up` it opens `/v1/changes` again from the last bookmark, or from 0 if the log is no longer that bookmark's. It opens `/v1/subscribe` again too.

**Test.** `TestAStreamOfChangesLastsThroughARepair` in mobile.

**Cost.** After a cut the app hears old changes again, as a TypeScript app does.

**An independent try at breaking it.** With damage in two places, and the peer away for 20 s; the stream and the live query were current afterwards.
