# frozen-page-stops-offline: a page that was working offline lost its replica when it was frozen

**Status:** fixed.

**Found by.** An independent check of the replica in a browser, in Chromium.

**How it showed.** After a freeze of one second with the site out of reach, every call failed with "cannot load …/worker.js".

**Cause.** A frozen tab stops its Worker, and each Worker fetched the engine from the site.

**Fix.** A Worker copies the engine's files into Blobs as they come, and hands those to every open tab. If a Worker cannot start from the site, the next starts from the copies.

**Test.** `TestAPageWorksOfflineAfterAFreezeAndAHandOver` in e2e/browser.

**Cost.** The browser keeps about 60 MB of Blobs, in its own memory or on disk, while a page is open. A page whose content security policy forbids `blob:` still needs a service worker.

**What else was considered.** The Cache API would take those 60 MB from the quota that saved writes need, and must be kept in step with the site. Leaving the Worker running in a frozen tab would lock out any tab that opened later.

At first the copies were finished after the engine had started, and a page that went offline at once had none. A start now waits for them, and for two more requests of small scripts. On a busy machine, the median of seven starts to a first answer went from 0.25 s to 0.45 s.

**An independent try at breaking it.** The site answered everything with a login page, through three freezes; each write was saved.
