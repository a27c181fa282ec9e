# Rewriting the WebAssembly module

A browser's join peaked at 720 to 790 MB, and the bar is 250. Go's heap was thought to be the cause. But sampling the renderer showed the peak in the
first six seconds, when Go had 53 MB. The compiler's trace (`--js-flags=--trace-wasm-compilation-times`) named it:

| function | bytes | V8 took to optimize it | and at most |
| --- | --- | --- | --- |
| `sqlite3VdbeExec` | 496,000 | 7.6 s | 154 MB |
| `sqlite3RunParser` | 368,000 | 5.7 s | 100 MB |
| `sqlite3Select` | 256,000 | 4.2 s | 74 MB |

Dozens of these were optimized at once, soon after the first statements. Before any database was open, loading the 59 MB module had already peaked at 384 MB.

## Options

- **Keep V8 from optimizing them.** A page cannot set its flags. Hints in the module were not tried.
- **`wasm-opt`** was not tried. It would add a tool to every build, and we know of no pass in it that cuts a function.
- **Rewrite the module after linking.** Go compiles a function as a loop around one table of jumps, with at most 48 registers. So any run of its segments can
  become a function, with the registers passed in globals. This is `internal/browser/engine/reshape`, of about 590 lines.

The cost is a dependence on the shape of Go's output. The package refuses what it does not know, and its test cuts a whole program at every segment and compares the output with a native run's.

## What each change gained

These are single joins of 135,600 operations, side by side on a busy machine, with the profile in memory. Each column adds to the one before.
The first column ran earlier, with a slower engine, so its times are left out.

| | as linked | data in a second file | forward jumps direct | pieces of 8 KiB |
| --- | --- | --- | --- | --- |
| peak while loading, MB | 384 | 276 | 282 | 277 |
| peak of the join, MB | 734 to 792 | 604 | 819 | 383 |
| the optimizer's processor seconds | 16 | 12.0 | 13.8 | 5.5 |
| the Worker's processor seconds | | 24.1 | 21.9 | 22.2 |
| the call `join`, s | | 2.0 | 1.7 | 0.8 |
| three long queries, ms | | 476, 240, 75 | 411, 213, 64 | 560, 250, 80 |

So pieces cost a long query 17 to 36%, or 4 to 18% against the code as linked. In an earlier trial, pieces of 16 and 6 KB took 13.4 and 9.7 s to optimize, against 22.0 s uncut.
The download fell from 9.63 to 8.99 MB, since the data is no longer 100,000 segments and the code is shorter.

## Wrong guesses

- Direct jumps were expected to save a quarter of all time. They save 9%.
- They were also expected to make the large functions cheaper to optimize. They did not.
- The first comparison ran at a load of 160, and showed no gain: 433 MB as linked, and 397 in pieces. The likely reason is that starved compiler threads overlap less.
  A phone has fewer cores, so it may gain less than the table says.

## What is left

Of about 375 MB, 110 are pages of Chromium's own program, 72 the module's bytes and the renderer's heap, 33 machine code, 29 the engine's static data, and about 80 Go's heap.
So the bar would be only just met with no heap at all. Only a much smaller program could meet it.
