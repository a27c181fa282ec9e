# Devices on different builds and processors

**The problem.** A copy of the program was given one more function for `CHECK`s. The old build banned the founder as a liar, and went on showing a flooded shelter as open, with `synced: true`.
Rules numbers cure that (docs/protocol.md). But there is only one number so far, so nothing exercised the code that a second will need.

## Testing a number that does not exist (85c8464)

| option | verdict |
| --- | --- |
| A flag or a build tag for imaginary rules | Not tried. It puts rules that must never be used into the product's source |
| Faking a raise with `RULES 99` | It was there already. It shows the old build's side, and never an upgrade |
| `go build -overlay`, with one more file and a higher constant | Chosen. The second program takes a few seconds to build once the cache is warm |

The product has a list of *amendments*, which is empty. Each may add functions, and may forbid some changes. A raise past one that forbids is a barrier, and reuses all that policy changes have: marks, late arrivals and past views.
So the rules number had to move from the ledger into the catalog. An old build cannot know that a raise is a barrier. It therefore notes in its checkpoint which rules it applied, and the upgraded build judges the log again.
`internal/cli/testdata/upgrade` has both stories.

## Processors (f1e256c)

A test that only compares hashes would miss most differences, since a `CHECK` that is off by one bit usually gives the same verdict. So each of 38 tables stores an expression's result, and has `CHECK (result IS expression)`.
An arm64 replica under QEMU and an amd64 one wrote 2,666 operations of extreme values, accepted each other's, and had one hash before and after a revocation.

Fused floats are found in the compiler's output for arm64, since no pattern over the source can know which products will be fused. Removing one `float64()` from the date code makes that test fail.

**A wrong guess:** that 32-bit ARM lacked only address space. It also panicked on a key's first write, where a sentinel of 2^32 − 1 became a negative `int`. That is mended.
Two seeds of the tables' random test then failed once under QEMU with "database disk image is malformed", in a past view. About 25 further runs, most of them cut short, did not repeat it, and it was not explained.
So the README lists 32 bits as a limit.
