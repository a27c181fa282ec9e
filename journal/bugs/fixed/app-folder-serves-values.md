# app-folder-serves-values: an app's folder could be the replica's own `values/`

**Status:** fixed.

**Found by** an independent check of the clients.

**How it showed.** `ServeApp` and `serve --app` took that folder, whose files anyone on the machine may then fetch.

**Cause.** The guard looked only for the replica's key.

**Fix.** It also refuses a folder that has the values, at the start and for each file.

**Test.** internal/cli/testdata/app.txtar.

**Cost.** None.

**An independent try at breaking it.** A link to `values`, `values/.` and the folder above were refused, and a link inside the app's folder served no value.
