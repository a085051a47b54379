// A block in registers: its energy, its zeros, its checksum, and its types in memory.
// It follows vectors.rs, mask.rs, checksum.rs and dtype.rs of the CPU's codec.

typedef F Block[16];

FN float sum(F x) {
    EACH(k, 4) x = x + from_bits(exchange(bits_of(x), 8 >> k));
    return float32(of_any_lane(bits_of(x)));
}

FN float squares_of(const Block v) {
    F parts[2] = {splat(0), splat(0)};
    EACH(i, 16) parts[i & 1] = mul_add(v[i], v[i], parts[i & 1]);
    return sum(parts[0] + parts[1]);
}

// Sets `is_odd` where the CPU would add the squares up again in float64.
FN double energy(const Block v, bool *is_odd) {
    float total = squares_of(v);
    if (!(total >= 0x1p-80f && total < 0x1p60f)) {
        U all = splat_bits(0);
        EACH(i, 16) all |= bits_of(v[i]);
        *is_odd |= lanes_with(all << 1) != 0;
    }
    return total;
}

FN void load_block(Block v, const float *blocks, u32 index) {
    EACH(i, 16) v[i] = load(blocks + 256ull * index + 16 * i, lane());
}

FN void store_block(const Block v, float *blocks, u32 index) {
    EACH(i, 16) store(blocks + 256ull * index + 16 * i, lane(), v[i]);
}

// In memory a mask has 16 bits for each vector. Here, bit i of a lane's `zeros` is for vector i.
typedef struct {
    U zeros;
    u32 count;
} Mask;

// With so many zeros, the other values travel as a shorter block, which only the CPU can make.
enum { MANY_ZEROS = 128 };

FN Mask no_mask(void) {
    Mask mask = {splat_bits(0), 0};
    return mask;
}

FN Mask read_mask(const u16 *masks, u32 index) {
    Mask mask = no_mask();
    if (!masks) return mask;
    U vectors = load16(masks + 16 * index, lane());
    if (!lanes_with(vectors)) return mask;
    ROLLED for (int i = 0; i < 16; i++) {
        u32 lanes = of_lane(vectors, i);
        mask.zeros |= (splat_bits(lanes) >> lane() & 1) << i;
        mask.count += count_ones(lanes);
    }
    return mask;
}

// It is written only if the block has zeros.
FN Mask find_mask(const Block v, u16 *masks, u32 index) {
    Mask mask = no_mask();
    EACH(i, 16) mask.zeros |= is_below(bits_of(v[i]) << 1, splat_bits(1)) << i;
    if (!lanes_with(mask.zeros)) return mask;
    U vectors = splat_bits(0);
    ROLLED for (u32 i = 0; i < 16; i++) {
        u32 lanes = lanes_with(mask.zeros >> i & 1);
        vectors = choose(lane() ^ i, vectors, splat_bits(lanes));
        mask.count += count_ones(lanes);
    }
    store16(masks + 16 * index, lane(), vectors);
    return mask;
}

FN void clear(Block v, Mask mask) {
    if (!mask.count) return;
    EACH(i, 16) v[i] = from_bits(choose(mask.zeros & 1u << i, splat_bits(0), bits_of(v[i])));
}

FN u64 fold(u64 a, u64 b) { return a * b ^ high_product(a, b); }

FN u64 checksum(const Block v, const Span *span, u32 index) {
    const u64 MIXER = 0x9e3779b97f4a7c15ull;
    U near = load32(span->tables->stir[0], lane()), far = load32(span->tables->stir[1], lane());
    U x = bits_of(v[0]);
    EACH(i, 15) {
        x = permute(permute(exchange(x, 1), exchange(x, 2), near), exchange(x, 3), far);
        x += bits_of(v[i + 1]);
    }
    x = (x ^ x >> 7) + exchange(x, 8);
    x = (x ^ x >> 13) + exchange(x, 4);
    u64 low = of_lane(x, 0) | (u64)of_lane(x, 1) << 32;
    u64 high = of_lane(x, 2) | (u64)of_lane(x, 3) << 32;
    u64 number = span->first_block + index;
    return fold(fold(fold(low, MIXER) ^ high, MIXER), MIXER * (2 * number + 1));
}

// Neither conversion uses the GPU's own instruction, so that the host's tests cover them.
FN F from_float16(U half) {
    U size = half & 0x7fff, finite = bits_of(from_bits(size << 13) * 0x1p112f);
    U wide = choose(is_below(size, splat_bits(0x7c00)), finite, size << 13 | 0x7f800000);
    return from_bits(wide | half >> 15 << 31);
}

FN U to_float16(F x) {
    U size = bits_of(x) & 0x7fffffff;
    U subnormal = bits_of(from_bits(size) + 0.5f) - bits32(0.5f);
    U normal = (size - (112u << 23) + 0xfff + (size >> 13 & 1)) >> 13;
    U beyond = 0x7c00 | is_below(splat_bits(0x7f800000), size) << 9;
    U half = choose(is_below(size, splat_bits(bits32(0x1p-14f))), subnormal, normal);
    half = choose(is_below(size, splat_bits(bits32(0x1p16f))), half, beyond);
    return half | bits_of(x) >> 31 << 15;
}

FN U to_bfloat16(F x) { return (bits_of(x) + 0x7fff + (bits_of(x) >> 16 & 1)) >> 16; }

// Of the tensor, times its factor.
FN void read_values(Block v, const Span *span, u32 index) {
    const u16 *halves = (const u16 *)span->values + 256ull * index;
    if (span->dtype == FLOAT32) {
        load_block(v, (const float *)span->values, index);
    } else if (span->dtype == BFLOAT16) {
        EACH(i, 16) v[i] = from_bits(load16(halves + 16 * i, lane()) << 16);
    } else {
        EACH(i, 16) v[i] = from_float16(load16(halves + 16 * i, lane()));
    }
    EACH(i, 16) v[i] = v[i] * span->factor;
}

FN void write_values(Block v, const Span *span, u32 index) {
    u16 *halves = (u16 *)span->values + 256ull * index;
    EACH(i, 16) v[i] = v[i] * span->factor;
    if (span->dtype == FLOAT32) {
        store_block(v, (float *)span->values, index);
    } else if (span->dtype == BFLOAT16) {
        EACH(i, 16) store16(halves + 16 * i, lane(), to_bfloat16(v[i]));
    } else {
        EACH(i, 16) store16(halves + 16 * i, lane(), to_float16(v[i]));
    }
}
