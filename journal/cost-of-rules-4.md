# What rules 4 and wire 9 cost

**The question.** The fixes of losses and wrong answers should cost the main job nothing.

**Method.** `tidewatch-lab bench field --nodes 20 --seconds 20`, at 2,000 writes a second, on an idle machine of 32 cores. The two commits ran alternately, four times each, with their own labs and random seeds. Every run was `ok`.

| | caf34bae | 7a908254 |
| --- | --- | --- |
| `p99_ms` | 419, 421, 425, 417 | 419, 379, 438, 419 |
| `p50_ms` | 183, 194, 200, 185 | 204, 184, 218, 205 |
| `cpu_us_per_op` | 157, 153, 143, 146 | 163, 151, 160, 155 |
| `net_bytes_per_op` | 647, 603, 601, 523 | 665, 641, 644, 640 |

The p99 is the same. The medians of processor time and of bytes are 5% and 7% higher, with ranges that overlap. So it is not shown that the fixes cost nothing, and nobody has profiled the difference.
