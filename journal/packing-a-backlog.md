# Packing a backlog

## The problem

The median group's backlog is 37 MB, which a phone's link takes minutes to carry. The bar is 22 MB.

## The design

A link packs the frames of a backlog with the standard library's DEFLATE, each against the 32 KB before it. [The protocol](../docs/protocol/links.md) has the format.

- The reader asks for it. Live traffic is never packed.
- A packed frame may stand for at most 8 times its size, which bounds what a liar can make a reader allocate.
- A replica has at most 8 compressors, of a megabyte each, and packs at most 2 MB a second for a link. The rest goes unpacked, so a fast line loses nothing.

## Measured

The largest group of a million operations, 192,000 of them, over a phone's link. One run each, side by side on a busy machine:

| | plain | packed |
| --- | --- | --- |
| bytes an operation | 176.6 | 127.8 |
| seconds | 185 | 128 |

At that ratio the median group would take 27 MB. It was not measured itself. **The bar is missed.**

## Other compressors

Offline, on 32.3 MB of recorded frames, of which 12.3 are signatures. The bar's ratio would be 19.2.

| | MB |
| --- | --- |
| DEFLATE, as one stream | 23.2 |
| zstd, with a window of 64 KB, 256 KB and 1 MB | 23.3, 22.9, 22.7 |
| zstd at a higher level, 1 MB | 22.4 |
| each frame alone | 26.0 |
| the best of all, with the signatures set apart | 21.6 |

None comes near, and zstd would cost a dependency and a larger window for 3%. Over half of what is left is signatures, so the way on is [one signature for a run](one-signature-for-a-run.md).

## A wrong turn

Tests that stall a link half way through their bulk sent a run of one letter. That packed so well that the link never stalled. They now send `acceptance.Noise`.
