# empty-blocks-stall-a-step: a member's packed frame could take 120 ms of a step, once a second

**Status:** fixed.

**Found by** a reading of the code against what it relies on. Only the library was timed.

**Cause.** DEFLATE's work follows its input, and a megabyte of empty blocks could stand for one byte. If the frame's last bytes came while the link was held, the step's goroutine unpacked it.

**Fix.** A packed frame may be only a little larger than what it stands for, as every build's is. A link is not held in the middle of a packed frame, so a step unpacks only what arrives within one hold.

A liar can still put half a megabyte of empty blocks ahead of as many bytes of valid messages. That is done on the link's own goroutine, and within the bytes that members may send. To count the blocks needs another library, whose hook costs a new decompressor for each frame.

**Tests.** `TestAPackedFrameThatLiesEndsTheLink` and `TestALinkIsNotHeldInTheMiddleOfAPackedFrame` in internal/transport.
