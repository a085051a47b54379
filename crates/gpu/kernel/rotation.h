// A block's weights and its rotation. It follows weights.rs, random.rs and rotation.rs.

enum { DIRECT, INVERSE };

FN u64 draw(u64 key, u64 position) {
    u64 bits = key + (position + 1) * 0x9e3779b97f4a7c15ull;
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9ull;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111ebull;
    return bits ^ bits >> 31;
}

// What every member knows of one block at one step.
typedef struct {
    u64 key;
    U signs, turns;
    // Of its first value. The row counts from the span's first, and `place` from its first column.
    u32 row, column, place;
    // The largest of its rows' sizes, and one over that, if it has several.
    float largest[2];
} Coder;

FN bool is_in_one_row(const Span *span, const Coder *coder) {
    return coder->column + 256 <= span->columns;
}

FN Coder coder_of(const Span *span, u32 index) {
    const Tables *tables = span->tables;
    u64 key = draw(span->key, span->first_block + index);
    Coder coder = {key, splat_bits(0), splat_bits(0), 0, 0, 0, {0, 0}};
    EACH(g, 4) coder.signs |= load8(tables->signs, lane() + (u32)(key >> 10 * g & 1023)) << 4 * g;
    EACH(t, 3) {
        u32 first = key >> (40 + 4 * t) & 15;
        coder.turns |= (load32(tables->turns[t], lane()) >> first & 255) << 8 * t;
    }
    if (!span->columns) return coder;
    u32 at = span->first_column + 256 * index;
    coder.row = at / span->columns;
    coder.column = at % span->columns;
    coder.place = 256 * index % span->columns;
    if (is_in_one_row(span, &coder)) return coder;
    ROLLED for (u32 row = coder.row, last = (at + 255) / span->columns; row <= last; row++) {
        if (span->row_weights[DIRECT][row] > coder.largest[DIRECT]) {
            EACH(side, 2) coder.largest[side] = span->row_weights[side][row];
        }
    }
    return coder;
}

FN void weigh(Block v, const Span *span, const Coder *coder, int side) {
    if (!span->columns) return;
    const float *columns = span->column_weights[side] + coder->place;
    if (is_in_one_row(span, coder)) {
        EACH(i, 16) v[i] = v[i] * load(columns + 16 * i, lane());
        return;
    }
    U row = splat_bits(coder->row), column = lane() + coder->column;
    EACH(i, 16) {
        // A matrix has at least 8 columns, so 16 values on is at most two rows down.
        EACH(k, 2) {
            U is_past = is_below(splat_bits(span->columns - 1), column);
            row += is_past;
            column -= is_past * span->columns;
        }
        F size = load(span->row_weights[side], row) * coder->largest[1 - side];
        size = side ? at_most(size, 1.0f / span->least_row) : at_least(size, span->least_row);
        v[i] = v[i] * (load(columns + 16 * i, lane()) * size);
        column += 16;
    }
}

FN F flip(F x, U signs, int bit) {
    return from_bits(bits_of(x) ^ (signs << (31 - bit) & 0x80000000u));
}

// Of every four vectors that are `stride` apart.
FN void hadamard(Block v, int stride) {
    EACH(group, 4) {
        F *x = v + (stride == 1 ? 4 * group : group);
        F p = x[0] + x[stride], r = x[2 * stride] + x[3 * stride];
        F q = x[0] - x[stride], s = x[2 * stride] - x[3 * stride];
        x[0] = p + r, x[stride] = q + s, x[2 * stride] = p - r, x[3 * stride] = q - s;
    }
}

// Each hexadecimal digit of `distances` is for one vector.
FN void deal(Block v, u64 distances) {
    EACH(i, 16) v[i] = from_bits(exchange(bits_of(v[i]), (int)(distances >> (60 - 4 * i) & 15)));
}

#define FIRST_DEAL 0x0dc98a613f475e2bull
#define SECOND_DEAL 0x02e68d54f7b3c19aull

FN void transform(Block v) {
    hadamard(v, 1), hadamard(v, 4), deal(v, FIRST_DEAL), hadamard(v, 4), hadamard(v, 1);
}

FN void turn(Block v, const Span *span, const Coder *coder, int which) {
    F size = splat(span->tables->turn_sizes[which]);
    EACH(pair, 8) {
        int i = pair + (pair >> which << which), j = i + (1 << which);
        F t = flip(size, coder->turns, 8 * which + pair), a = v[i], b = v[j];
        v[i] = mul_add(t, b, a), v[j] = mul_add(t, a, -b);
    }
}

FN void rotate(Block v, const Span *span, const Coder *coder) {
    EACH(i, 16) v[i] = flip(v[i], coder->signs, i);
    transform(v), deal(v, SECOND_DEAL);
    EACH(which, 3) turn(v, span, coder, which);
}

// From a block's levels to its shape.
FN void expand(Block v, const Span *span, const Coder *coder, Mask mask, bool is_even) {
    EACH(which, 3) turn(v, span, coder, 2 - which);
    deal(v, SECOND_DEAL), transform(v);
    if (!is_even) weigh(v, span, coder, DIRECT);
    EACH(i, 16) v[i] = flip(v[i], coder->signs, i);
    clear(v, mask);
}
