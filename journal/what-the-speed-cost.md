# What the changes for speed cost elsewhere

The changes for hubs and phones touch every replica's step. These runs look for harm in the other benchmarks. They cover all the changes together, the fixes of bugs too.
Old and new ran in turn on 32 cores with nothing else, three times, with seeds 1 to 3, built without cgo. Every run was `ok`.

## Attacks, storms and light load

The benchmarks ran side by side, on 6 to 12 cores each. The host was busy during the first pair of runs, and a little during the second.

| run | | b0b9117f | 74ddc18f |
| --- | --- | --- | --- |
| `hostile` | p99, ms | 440; 413; 343 | 370; **583**; 394 |
| | the calm's p99 | 432; 249; 251 | 304; 290; 268 |
| | growth of memory, MB | 55; 50; 49 | **58; 60; 56** |
| `thief --role volunteer` | p99, ms | 438; 463; 364 | 312; 305; 394 |
| | seconds to revoke | 2.1; 2.1; 1.4 | 1.6; 1.7; 1.9 |
| | growth of memory, MB | 28; 26; 21 | 22; 23; 24 |
| | growth of the folder, MB | 34; 35; 34 | 35; 32; 37 |
| `equivocate --style direct` | p99, ms | 589; 468; 307 | 406; 381; 389 |
| | MB relayed | 0.52; 1.11; 1.16 | 0.43; 1.01; 1.13 |
| | branches stored | 5; 7; 6 | 5; 5; 10 |
| `storm` | ms to apply | 560; 536; 518 | **680; 798**; 457 |
| | ms to undo | 874; 599; 529 | 569; 516; 543 |
| | the longest write, ms | 227; 170; 158 | 156; **586**; 150 |
| | a read's p99, ms | 23; 9; 8 | 18; 23; 24 |
| `rejoin` | seconds | 8.7; 9.0; 9.1 | 9.1; 9.4; 8.8 |
| `field --nodes 10 --rate 200 --link none --seconds 20` | µs an operation | 712; 637; 629 | 380; 394; 391 |
| | median, ms | 10; 10; 7 | **17; 16; 17** |

- Under `hostile` the memory grew about 6 MB more in each pair, which is within the bar of 64. The cause was not sought. One p99 was just over twice the calm's.
- `storm` was slower in two pairs and quicker in the one on a quiet host. Three pairs cannot settle that.
- The light load takes 0.61 of the time for each operation, and its median is 7 ms later. That is [a trade that was chosen](what-a-wake-up-costs.md).

Those two were then run by themselves, five times in turn, on a quiet host. All were `ok`.

| | b0b9117f | e6f1186e |
| --- | --- | --- |
| `storm`: ms to apply | 498; 508; 482; 552; 576 | 520; 539; 513; 575; 466 |
| ms to undo | 544; 538; 448; 459; 472 | 524; 548; 565; 546; 438 |
| the longest write, ms | 147; 163; 167; 104; 127 | 137; 129; 125; 126; 134 |
| the light load: µs an operation | 667; 771; 726; 655; 758 | 380; 430; 416; 408; 393 |
| median, ms | 6; 7; 7; 6; 7 | 14 in each |
| p99, ms | 12; 14; 13; 11; 14 | 27; **97**; 27; 26; 26 |

So `storm` is within the old build's range, and **the light load meets its bar on idle cores,** with 0.56 of the time.

## The surge

    tidewatch-lab bench overload --writers 40000 --nodes 20 --cores 0.5 --surge 4 --seconds 115 --settle 20

It had 22 cores, with [the crowded box](crowded-phones.md#the-bar) on the other ten. The load went on for only 70 s after the surge, where the usual run has 160. So **a later relapse could not show,** and these figures do not compare with earlier ones.

| | fa292cb2 | 50495f18 |
| --- | --- | --- |
| `recover_s` | 60; 42; not within the run | 38; 28; 35 |
| the longest delay, s | 41; 37; 36 | 30; 26; 35 |
| `rss_mb` | 325; 301; 331 | 301; 304; 312 |
| `calm_p99_ms` | 502; 449; 458 | 472; 454; 456 |
| `cpu_us_per_op` | 126; 117; 126 | 121; 114; 118 |

The new build recovered sooner in each pair. Its first run still had a second with a p99 of 1.9 s near the end, which `recover_s` did not count. The bar of 60 s asks for five runs of the whole length, and those were not made.
