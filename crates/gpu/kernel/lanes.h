// All that differs between a GPU and the host.
//
// A *team* of 16 lanes works on one block, as a vector does in the CPU's codec. F and U differ by
// lane, and every other type is the same in all of a team's lanes, so a team never splits at a
// branch. On a GPU it is half a warp. On the host F and U are vectors.

typedef unsigned char u8;
typedef unsigned short u16;
typedef unsigned u32;
typedef unsigned long long u64;

#ifdef __CUDACC__

#define FN static __device__ __forceinline__
#define EACH(i, n) _Pragma("unroll") for (int i = 0; i < (n); i++)
#define ROLLED _Pragma("unroll 1")
#define AT(x) (x)
#define BY_LANE(T, value) return value
#define IN_LANES(statement) statement
#define THREADS 128
#define KERNEL(name, work)                                                                         \
    extern "C" __global__ void __launch_bounds__(THREADS, 4)                                       \
        name(const __grid_constant__ Span span) {                                                  \
        u32 index = (blockIdx.x * THREADS + threadIdx.x) / 16;                                     \
        if (index < span.blocks) work(&span, index);                                               \
    }
typedef float F;
typedef u32 U;

FN U lane(void) { return threadIdx.x & 15; }
FN u32 team(void) { return 0xffffu << (threadIdx.x & 16); }
FN u32 lanes_with(U x) { return __ballot_sync(team(), x != 0) >> (threadIdx.x & 16) & 0xffff; }
FN U exchange(U x, int distance) { return distance ? __shfl_xor_sync(team(), x, distance) : x; }
FN u32 of_lane(U x, int l) { return __shfl_sync(team(), x, l, 16); }
FN u32 of_any_lane(U x) { return x; }
FN u32 bits32(float x) { return __float_as_uint(x); }
FN float float32(u32 x) { return __uint_as_float(x); }
FN u64 bits64(double x) { return __double_as_longlong(x); }
FN double float64(u64 x) { return __longlong_as_double(x); }
FN u32 count_ones(u32 x) { return __popc(x); }
FN u32 pick_bytes(u32 a, u32 b, u32 which) { return __byte_perm(a, b, which); }
FN u64 high_product(u64 a, u64 b) { return __umul64hi(a, b); }
FN void add32(u32 *total, u32 x) { atomicAdd(total, x); }
FN void raise32(u32 *most, u32 x) { atomicMax(most, x); }
// Whoever wraps the total round sets it to the top again, and so does anyone who adds after that.
FN void add_saturating(u64 *total, u64 x) {
    if (!lane() && atomicAdd(total, x) + x < x) atomicMax(total, ~0ull);
}

#else

#include <math.h>
#include <stdbool.h>

#define FN static inline
#define EACH(i, n) for (int i = 0; i < (n); i++)
#define ROLLED
#define AT(x) (x)[l]
#define BY_LANE(T, value)                                                                          \
    T lanes = {0};                                                                                 \
    EACH(l, 16) lanes[l] = (value);                                                                \
    return lanes
#define IN_LANES(statement) EACH(l, 16) statement
#define KERNEL(name, work)                                                                         \
    void name(const Span *span) {                                                                  \
        for (u32 index = span->blocks; index--;) work(span, index);                                \
    }
#define CAST(From, To, x) ((union { From from; To to; }){x}).to
typedef float F __attribute__((vector_size(64)));
typedef u32 U __attribute__((vector_size(64)));

FN U lane(void) { BY_LANE(U, l); }
FN u32 lanes_with(U x) {
    u32 lanes = 0;
    EACH(l, 16) lanes |= (x[l] != 0) << l;
    return lanes;
}
FN U exchange(U x, int distance) { BY_LANE(U, x[l ^ distance]); }
FN u32 of_lane(U x, int l) { return x[l]; }
FN u32 of_any_lane(U x) { return x[11]; }
FN u32 bits32(float x) { return CAST(float, u32, x); }
FN float float32(u32 x) { return CAST(u32, float, x); }
FN u64 bits64(double x) { return CAST(double, u64, x); }
FN double float64(u64 x) { return CAST(u64, double, x); }
FN u32 count_ones(u32 x) { return __builtin_popcount(x); }
FN u32 pick_bytes(u32 a, u32 b, u32 which) {
    u32 picked = 0;
    EACH(k, 4) picked |= (u32)(((u64)b << 32 | a) >> 8 * (which >> 4 * k & 7) & 255) << 8 * k;
    return picked;
}
FN u64 high_product(u64 a, u64 b) { return (unsigned __int128)a * b >> 64; }
FN void add32(u32 *total, u32 x) { *total += x; }
FN void raise32(u32 *most, u32 x) { *most = x > *most ? x : *most; }
FN void add_saturating(u64 *total, u64 x) { *total = *total + x < x ? ~0ull : *total + x; }

#endif

FN F splat(float x) { BY_LANE(F, x); }
FN U splat_bits(u32 x) { BY_LANE(U, x); }
FN U bits_of(F x) { BY_LANE(U, bits32(AT(x))); }
FN F from_bits(U x) { BY_LANE(F, float32(AT(x))); }
FN F mul_add(F a, F b, F c) { BY_LANE(F, fmaf(AT(a), AT(b), AT(c))); }
FN F at_least(F x, float least) { BY_LANE(F, AT(x) < least ? least : AT(x)); }
FN F at_most(F x, float most) { BY_LANE(F, AT(x) > most ? most : AT(x)); }
// 1 or 0.
FN U is_below(U a, U b) { BY_LANE(U, AT(a) < AT(b)); }
FN U choose(U condition, U a, U b) { BY_LANE(U, AT(condition) ? AT(a) : AT(b)); }
// The 32 bits of `high` and `low` together that start at bit `from`, which is at most 32.
FN U funnel(U high, U low, u32 from) { BY_LANE(U, (u32)(((u64)AT(high) << 32 | AT(low)) >> from)); }
FN U permute(U a, U b, U which) { BY_LANE(U, pick_bytes(AT(a), AT(b), AT(which))); }

FN F load(const float *from, U at) { BY_LANE(F, from[AT(at)]); }
FN U load8(const u8 *from, U at) { BY_LANE(U, from[AT(at)]); }
FN U load16(const u16 *from, U at) { BY_LANE(U, from[AT(at)]); }
FN U load32(const u32 *from, U at) { BY_LANE(U, from[AT(at)]); }
FN void store(float *to, U at, F x) { IN_LANES(to[AT(at)] = AT(x)); }
FN void store8(u8 *to, U at, U x) { IN_LANES(to[AT(at)] = (u8)AT(x)); }
FN void store16(u16 *to, U at, U x) { IN_LANES(to[AT(at)] = (u16)AT(x)); }
FN void add_each(u32 *totals, U at, U x) { IN_LANES(add32(totals + AT(at), AT(x))); }
