// A block's header and packed levels. It follows header.rs and grid.rs.
//
// A block's message is aligned only to two bytes. A lane's codes make a string of up to four words,
// which is shifted by four codes at a time, so that one copy of the code serves every width.

enum { EVEN = 1 << 15, FRESH = 1, IDLE = 2, ORIGIN = (1023 - 256) << 6, DROPPED_BITS = 46 };

FN bool is_stale(u32 header) { return (header & (EVEN | FRESH)) == EVEN; }

FN u64 message_at(u32 index, u32 bits) { return (u64)index * (2 + 32 * bits); }

FN u32 code_of(u32 header) {
    return header < EVEN ? header : header & ~(EVEN | (header & FRESH ? FRESH : IDLE));
}

FN double scale_of(u32 header) {
    return float64((u64)(code_of(header) + ORIGIN) << DROPPED_BITS);
}

FN bool has_ordinary_scale(u32 header) {
    u32 exponent = code_of(header) >> 6;
    return exponent >= 256 - 120 && exponent < 256 + 120;
}

FN void read_levels(Block v, const u8 *message, u32 bits) {
    U words[5];
    EACH(w, 5) words[w] = splat_bits(0);
    EACH(w, 4) {
        const u8 *from = message + 2 + 64 * w;
        if (2u * w + 1 < bits) {
            EACH(h, 2) words[w] |= load16((const u16 *)from + h, 2 * lane()) << 16 * h;
        } else if (2u * w < bits) {
            EACH(b, 2) words[w] |= load8(from + 16 * b, lane()) << 8 * b;
        }
    }
    u32 most = (1u << bits) - 1;
    EACH(group, 4) {
        EACH(k, 4) {
            U code = words[0] >> k * bits & most;
            v[4 * group + k] = from_bits(code << 1 | bits32(0x1p22f)) - (0x1p22f + most * 0.5f);
        }
        EACH(w, 4) words[w] = funnel(words[w + 1], words[w], 4 * bits);
    }
}

FN void write_levels(const Block v, u8 *message, u32 bits) {
    U words[5];
    EACH(w, 5) words[w] = splat_bits(0);
    u32 most = (1u << bits) - 1;
    EACH(group, 4) {
        // The next four codes wait at the top of `words[0]`, below the string.
        words[0] = splat_bits(0);
        EACH(k, 4) {
            U code = bits_of(v[15 - 4 * group - k] + (0x1p22f + most * 0.5f)) >> 1 & most;
            words[0] |= code << (32 - (k + 1) * bits);
        }
        EACH(w, 4) words[4 - w] = funnel(words[4 - w], words[3 - w], 32 - 4 * bits);
    }
    EACH(w, 4) {
        u8 *to = message + 2 + 64 * w;
        if (2u * w + 1 < bits) {
            EACH(h, 2) store16((u16 *)to + h, 2 * lane(), words[w + 1] >> 16 * h);
        } else if (2u * w < bits) {
            EACH(b, 2) store8(to + 16 * b, lane(), words[w + 1] >> 8 * b);
        }
    }
}

FN void write_zeros(u8 *message, u32 bits) {
    *(u16 *)message = 0;
    ROLLED for (u32 k = 0; k < bits; k++) {
        store16((u16 *)message + 1 + 16 * k, lane(), splat_bits(0));
    }
}

// Leaves the levels in `v`, and gives their dot product with what it held.
FN float quantize(Block v, float spacing, u32 bits) {
    float half = (float)(1u << (bits - 1)), middle = 32768.0f + half;
    float inverse = 1.0f / spacing, outermost = spacing * (half - 0.5f);
    F overlap = splat(0);
    EACH(k, 16) {
        int i = (k & 8) + (k & 1) * 4 + (k >> 1 & 3); // The order of `Rotation::turns`.
        F clamped = at_most(at_least(v[i], -outermost), outermost);
        U anchored = bits_of(mul_add(clamped, splat(inverse), splat(middle))) & ~255u;
        F level = from_bits(anchored) - (middle - 0.5f);
        overlap = mul_add(level, v[i], overlap), v[i] = level;
    }
    return sum(overlap);
}
