# Small switches that are off by default

These switches choose what a command prints or may do, and belong to no larger design. Each default was reasoned about, and none was measured.

| switch | what it gains | why it is off |
| --- | --- | --- |
| `--read-only`, a read-only login, and `Session.ForbidWrites` | A leaked token or an untrusted client can change nothing | Most clients write |
| `--all`, in the list of members | An audit sees former members | They would hide the present ones |
| `serve --until-stdin-closes` | A parent that dies leaves no orphan | A service has no standard input, and would stop at once |
| `--json`, in the lab and the field example | A script can parse the output | Text is easier to read |
| The lab's `--list` | It shows how to repeat each result | Nothing is then run |
| The lab's `--keep` | A failure leaves its folders to examine | They fill the disk |
| The tests' `-update` and `-rewrite` | Vectors, tables and answers need no editing by hand | The test would accept any change |
| The stories' `-narrate` | A failing story is shrunk and printed | Shrinking plays the story many times |
