# full-disk-start-hides-the-api: no command reached a serve that had started on a full disk

**Status:** fixed.

**How it showed.** Every command failed with "another process has the folder open, and serves no API", also after space was freed.

**Cause.** The API's address was written once, to a new file, and a failure was only logged.

**Fix.** The folder keeps one spare block, `api-spare`. If no new file can be written, `serve` writes its address there in place, and renames it. It also tries again every second, which covers a disk that refuses even to overwrite.

**Test.** `TestAServeOnAFullDiskSaysWhereItsAPIIs` in internal/cli/publish_test.go. With either half of the fix taken out it fails. Both first reproductions now pass.

**Cost.** One more small file.

**Attempts to break it.** An independent check started `serve` three times on a full tmpfs. After a kill, no command reached it: [crash-uses-up-spare](crash-uses-up-spare.md). A folder that has never been served has no token yet, and `serve` then stops and says that the disk is full.
