// The codec's compressed tiles, in one source for NVRTC and for the host's C compiler.
//
// Every operation is the CPU's, in the CPU's order, so neither compiler may fuse or approximate any.

#include "phases.h"

#include "buffers.h"
#include "totals.h"

#include "rotation.h"
#include "tile.h"

#include "hop.h"

KERNEL(ringsum_hop, hop)
KERNEL(ringsum_deliver, deliver)
