package flat

import "math/bits"

// Each of SQLite's connections reserves more address space than a 32-bit process can spare, and
// several bounds do not fit in 32 bits. So such a build fails, with this name in the message.
const _ uint = bits.UintSize - tidewatchNeedsA64BitProcessor

const tidewatchNeedsA64BitProcessor = 64
