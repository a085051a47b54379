// The codec's ordinary blocks, in one source for NVRTC and for the host's C compiler.
//
// Every operation is the CPU's, in the CPU's order, so neither compiler may fuse or approximate any.
// After a change, run `make kernel`, which writes codec.ptx.

#include "lanes.h"
#include "span.h"

#include "block.h"
#include "message.h"
#include "rotation.h"

#include "deliver.h"
#include "sum.h"

KERNEL(ringsum_sum, sum_block)
KERNEL(ringsum_deliver, deliver_block)
KERNEL(ringsum_largest, find_largest)
