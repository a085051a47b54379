// All that differs between a GPU and the host.
//
// A block of threads works on one tile, in *phases*. `EACH(i, n)` is a phase: its turns are dealt to
// the threads, must not depend on each other, and lie between two barriers. All other code is the same
// in every thread, and writes only its own variables. So the host can run the phases as plain loops.

typedef unsigned char u8;
typedef unsigned short u16;
typedef short i16;
typedef unsigned u32;
typedef unsigned long long u64;

#ifdef __CUDACC__

#define FN static __device__ __forceinline__
#define SHARED_FN static __device__ __noinline__
#define UNROLLED _Pragma("unroll")
#define EACH(i, n)                                                                                 \
    for (int once = (__syncthreads(), 1); once; once = (__syncthreads(), 0))                       \
        for (int i = threadIdx.x; i < (n); i += blockDim.x)
#define KERNEL(name, work)                                                                         \
    extern "C" __global__ void __launch_bounds__(256) name(const Buffers buffers) {                \
        __shared__ Room room;                                                                      \
        work(&buffers, &room, blockIdx.x);                                                         \
    }

FN u32 bits32(float x) { return __float_as_uint(x); }
FN float float32(u32 x) { return __uint_as_float(x); }
FN u64 bits64(double x) { return __double_as_longlong(x); }
FN double float64(u64 x) { return __longlong_as_double(x); }
FN int count_ones(u64 x) { return __popcll(x); }
FN void add_to(int *total, int x) { atomicAdd(total, x); }
FN u16 to_float16(float x) {
    u16 half;
    asm("cvt.rn.f16.f32 %0, %1;" : "=h"(half) : "f"(x));
    return half;
}
FN float from_float16(u16 half) {
    float x;
    asm("cvt.f32.f16 %0, %1;" : "=f"(x) : "h"(half));
    return x;
}

#else

#include <math.h>
#include <stdbool.h>
#include <string.h>

#define FN static inline
#define SHARED_FN static
#define UNROLLED
// Backwards and in a room of garbage, so that nothing comes to rely on an order or on zeros.
#define EACH(i, n) for (int i = (n); i--;)
#define KERNEL(name, work)                                                                         \
    void name(const Buffers *buffers, u32 tiles) {                                                 \
        for (Room room; tiles--; work(buffers, &room, tiles)) memset(&room, 0xff, sizeof room);    \
    }
#define CAST(From, To, x) ((union { From from; To to; }){x}).to

FN u32 bits32(float x) { return CAST(float, u32, x); }
FN float float32(u32 x) { return CAST(u32, float, x); }
FN u64 bits64(double x) { return CAST(double, u64, x); }
FN double float64(u64 x) { return CAST(u64, double, x); }
FN int count_ones(u64 x) { return __builtin_popcountll(x); }
FN void add_to(int *total, int x) { *total += x; }
u16 ringsum_to_float16(float x);
float ringsum_from_float16(u16 half);
#define to_float16 ringsum_to_float16
#define from_float16 ringsum_from_float16

#endif

// A loop within one turn.
#define FOR(i, n) for (int i = 0; i < (n); i++)

FN int least(int a, int b) { return a < b ? a : b; }
FN int most(int a, int b) { return a > b ? a : b; }
FN u64 ones(int count) { return count < 64 ? (1ull << count) - 1 : ~0ull; }
