// Stands in for libcuda.so, so that src/cuda.rs and the GPU's half of lanes.h run without a GPU.
//
// Each thread of a warp is a fiber. It aborts if a team's lanes meet at different shuffles, if one
// names other lanes than its team's, or if a call has no context. Work is done only when it is
// waited for. See `make gpu-emulated`.
#include <setjmp.h>
#include <ucontext.h>

#include <cassert>
#include <cmath>
#include <cstring>
#include <functional>
#include <string>
#include <vector>

typedef unsigned long long Word;
typedef std::vector<std::function<void()>> Stream;
struct Event { Stream *stream; size_t after; };

static thread_local struct { unsigned x; } threadIdx, blockIdx;
static thread_local int contexts;
static thread_local jmp_buf home, fibers[32];
static thread_local void *sites[32];
static thread_local Word given[32], seen[32];

static void go(jmp_buf from, jmp_buf to) { if (!_setjmp(from)) _longjmp(to, 1); }

__attribute__((noipa)) static void meet(unsigned lanes, Word x) {
    unsigned lane = threadIdx.x % 32;
    assert(lanes == (lane < 16 ? 0xffff : 0xffff0000));
    given[lane] = x, sites[lane] = __builtin_return_address(0);
    go(fibers[lane], home);
}

#define __CUDACC__
#define __device__
#define __global__
#define __grid_constant__
#define __launch_bounds__(...)
#define __forceinline__ inline __attribute__((always_inline))
#define __shfl_xor_sync(lanes, value, by) (meet(lanes, value), unsigned(seen[(threadIdx.x ^ by) % 32]))
#define __shfl_sync(lanes, value, l, n) (meet(lanes, value), unsigned(seen[threadIdx.x % 32 / n * n + l]))
#define __ballot_sync(lanes, value) (meet(lanes, value), votes() & lanes)
#define __float_as_uint(x) __builtin_bit_cast(unsigned, x)
#define __uint_as_float(x) __builtin_bit_cast(float, x)
#define __double_as_longlong(x) __builtin_bit_cast(Word, x)
#define __longlong_as_double(x) __builtin_bit_cast(double, x)
#define __popc __builtin_popcount
#define __umul64hi(a, b) Word((unsigned __int128)a * b >> 64)

static unsigned votes() {
    unsigned all = 0;
    for (int lane = 0; lane < 32; lane++) all |= (seen[lane] & 1) << lane;
    return all;
}
static unsigned __byte_perm(unsigned a, unsigned b, unsigned which) {
    unsigned both[] = {a, b}, picked;
    for (int k = 0; k < 4; k++) ((char *)&picked)[k] = ((char *)both)[which >> 4 * k & 7];
    return picked;
}
template <class T> static T atomicAdd(T *total, T x) { return (*total += x) - x; }
template <class T> static void atomicMax(T *most, T x) { *most = std::max(*most, x); }

#include "../kernel/codec.c"

static thread_local std::function<void()> kernel;

static void fiber() {
    for (;; kernel()) sites[threadIdx.x % 32] = nullptr, go(fibers[threadIdx.x % 32], home);
}

static void run_team(unsigned first) {
    static thread_local std::vector<char> stacks[32];
    for (threadIdx.x = first; threadIdx.x < first + 16; threadIdx.x++) {
        auto &stack = stacks[threadIdx.x % 32];
        if (stack.size()) continue;
        ucontext_t start;
        stack.resize(1 << 17), getcontext(&start);
        start.uc_stack = {stack.data(), 0, stack.size()}, makecontext(&start, fiber, 0);
        if (!_setjmp(home)) setcontext(&start);
    }
    do {
        for (threadIdx.x = first; threadIdx.x < first + 16; threadIdx.x++) {
            go(home, fibers[threadIdx.x % 32]);
            assert(sites[threadIdx.x % 32] == sites[first % 32]);
        }
        memcpy(seen, given, sizeof seen);
    } while (sites[first % 32]);
}

#define CALL(name, parameters, ...) extern "C" int name parameters { __VA_ARGS__; return 0; }
#define IN_CONTEXT(name, parameters, ...) CALL(name, parameters, assert(contexts); __VA_ARGS__)
#define QUEUED(name, parameters, ...) IN_CONTEXT(name, parameters, stream->push_back([=] { __VA_ARGS__; }))
typedef void (*Kernel)(Span);

CALL(cuInit, ())
CALL(cuDeviceGet, (int *device, int ordinal), if ((*device = ordinal)) return 101)
CALL(cuDevicePrimaryCtxRetain, (const char **context), *context = "")
CALL(cuCtxPushCurrent_v2, (), contexts++)
IN_CONTEXT(cuCtxPopCurrent_v2, (), contexts--)
IN_CONTEXT(cuModuleLoadData, (const char **module, const char *ptx), *module = ptx)
IN_CONTEXT(cuModuleGetFunction, (Kernel *found, const char *ptx, const char *text),
    std::string name = text;
    assert(strstr(ptx, (name + "_param_0[" + std::to_string(sizeof(Span)) + "]").c_str()));
    *found = name == "ringsum_sum" ? ringsum_sum : name == "ringsum_deliver" ? ringsum_deliver : ringsum_largest)
IN_CONTEXT(cuModuleUnload, ())
IN_CONTEXT(cuMemAlloc_v2, (void **memory, size_t len), assert(len); *memory = memset(malloc(len), 255, len))
IN_CONTEXT(cuMemFree_v2, (void *memory), free(memory))
IN_CONTEXT(cuMemHostRegister_v2, ())
IN_CONTEXT(cuMemHostUnregister, ())
IN_CONTEXT(cuCtxGetStreamPriorityRange, (int *least, int *greatest), *least = 0, *greatest = -5)
IN_CONTEXT(cuStreamCreateWithPriority, (Stream **stream, int flags, int priority),
    assert(flags == 1 && priority == -5); *stream = new Stream)
IN_CONTEXT(cuStreamDestroy_v2, (Stream *stream), assert(stream->empty()); delete stream)
IN_CONTEXT(cuEventCreate, (Event **event), *event = new Event)
IN_CONTEXT(cuEventDestroy_v2, (Event *event), delete event)
IN_CONTEXT(cuEventRecord, (Event *event, Stream *stream), *event = {stream, stream->size()})
IN_CONTEXT(cuEventSynchronize, (Event *event),
    for (auto &all = *event->stream; event->after; event->after--) all[0](), all.erase(all.begin()))
QUEUED(cuMemcpyHtoDAsync_v2, (void *to, void *from, size_t len, Stream *stream), memcpy(to, from, len))
QUEUED(cuMemcpyDtoHAsync_v2, (void *to, void *from, size_t len, Stream *stream), memcpy(to, from, len))
QUEUED(cuMemsetD8Async, (void *to, unsigned char byte, size_t len, Stream *stream), memset(to, byte, len))
IN_CONTEXT(cuLaunchKernel, (Kernel run, u32 blocks, u32, u32, u32 threads, u32, u32, u32, Stream *stream, Span **span),
    assert(blocks && threads == THREADS);
    stream->push_back([=, span = **span] {
        kernel = [&] { run(span); };
        for (blockIdx.x = 0; blockIdx.x < blocks; blockIdx.x++) {
            for (unsigned first = 0; first < threads; first += 16) run_team(first);
        }
    }))
