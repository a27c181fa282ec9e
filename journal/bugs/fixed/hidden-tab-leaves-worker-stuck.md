# hidden-tab-leaves-worker-stuck: a tab that had long been hidden did not stop its stuck Worker

**Status:** fixed.

**Found by.** An independent check of the replica in a browser, in Chromium.

**How it showed.** The visible tab's calls got no answer in 80 s.

**Cause.** The pings were paced by a chain of `setTimeout`, which Chromium wakes once a minute after five minutes out of sight.

**Fix.** Each timer is set from a message's task, so there is no chain. A ping waits 950 ms, since a hidden tab's timers fire on whole seconds.

**Test.** `TestAHiddenTabStopsItsStuckWorker` in e2e/browser, with Chromium's five minutes shortened to a second.

**What else was considered.** The first try used `AbortSignal.timeout`, and the reproduction still failed. In a throttled minute, waits of 950 ms ended 7 times by `setTimeout`, 5 times by `AbortSignal.timeout`, and 59 times from a message's task. A second Worker could pace the pings, but it is one more file to publish and to load.

**An independent try at breaking it.** The visible tab was reloaded while its statement stuck; it had answers again after 18 s.
