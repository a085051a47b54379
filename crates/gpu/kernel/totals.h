// A tile's mask and its sums, in the order in which the CPU's vectors add (`energy.rs`, `mask.rs`).

FN bool is_live(const Room *room, int row, int column) { return room->mask[row] >> column & 1; }

// Of a live value, among the others.
FN int rank(const Room *room, int row, int column) {
    return room->before[row] + count_ones(room->mask[row] & ones(column));
}

FN int live_count(const Room *room) { return room->before[SIDE]; }
FN int live_vectors(const Room *room) { return (live_count(room) + SHORTS - 1) / SHORTS; }
FN bool is_scattered(const Room *room) { return live_count(room) != count_ones(room->live_rows) * count_ones(room->live_columns); }

FN void count_mask(Room *room) {
    EACH(_, 1) {
        room->live_rows = room->live_columns = room->before[0] = 0;
        FOR(row, SIDE) {
            room->live_rows |= (u64)(room->mask[row] != 0) << row;
            room->live_columns |= room->mask[row];
            room->before[row + 1] = room->before[row] + count_ones(room->mask[row]);
        }
    }
}

FN float sum_of_lanes(const float *lanes) {
    float sums[8];
    UNROLLED FOR(i, 8) sums[i] = lanes[i] + lanes[i + 8];
    UNROLLED FOR(i, 4) sums[i] += sums[i + 4];
    return (sums[0] + sums[2]) + (sums[1] + sums[3]);
}

// Sets each lane of each row of `partial` to the products of two terms in `row` and `column`.
#define PRODUCTS(first, second)                                                                    \
    EACH(at, SIDE * LANES) {                                                                       \
        int row = at / LANES;                                                                      \
        float sum = -0.0f;                                                                         \
        UNROLLED for (int column = at % LANES; column < SIDE; column += LANES)                     \
            sum = fmaf(first, second, sum);                                                        \
        room->partial[row][at % LANES] = sum;                                                      \
    }
#define SQUARES(term) PRODUCTS(term, term)

FN float scale_of(const Tables *tables, const Room *room, int side, int place) {
    return tables->ladders[room->ladders[side]].scales[room->rungs[side][place]];
}

FN float inverse_of(const Tables *tables, const Room *room, int side, int place) {
    return tables->ladders[room->ladders[side]].inverses[room->rungs[side][place]];
}

// Of `partial`. With `tables`, each row is weighted by its scale squared.
SHARED_FN float total(Room *room, const Tables *tables) {
    EACH(lane, LANES) {
        float sum = 0;
        FOR(row, SIDE) {
            float scale = tables ? scale_of(tables, room, 1, row) : 1;
            sum = fmaf(room->partial[row][lane], scale * scale, sum);
        }
        room->lanes[lane] = sum;
    }
    return sum_of_lanes(room->lanes);
}

// Whether float32 has added these squares up well. If not, the CPU does the tile.
SHARED_FN bool is_ordinary_energy(Room *room, float energy, const float (*values)[SIDE]) {
    if (energy >= 0x1p-80f && energy < 0x1p127f) return true;
    EACH(_, 1) room->count = 0;
    EACH(at, VALUES) if (values[at / SIDE][at % SIDE] != 0) add_to(&room->count, 1);
    return room->count == 0;
}

FN bool is_ordinary_factor(double factor) {
    return factor == 0 || (factor >= 0x1p-99 && factor < 0x1p100);
}

FN u64 draw(u64 key, u64 position) {
    u64 bits = key + (position + 1) * 0x9e3779b97f4a7c15ull;
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9ull;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111ebull;
    return bits ^ bits >> 31;
}

// One row of `checksum.rs`, for four lanes.
FN void stir(u32 *sums, const u32 *row) {
    const u64 ORDER = 0x2761034d9bafc8e5ull;
    u32 old[4] = {sums[0], sums[1], sums[2], sums[3]};
    UNROLLED FOR(word, 4) {
        sums[word] = row[word];
        UNROLLED FOR(byte, 4) {
            int from = ORDER >> 4 * (4 * word + byte) & 15;
            sums[word] += (old[from / 4] >> 8 * (from % 4) & 255) << 8 * byte;
        }
    }
}

// Of the accounts, as `tile` and `recent` have them.
SHARED_FN void take_checksums(Room *room, const u8 *recent, int height, u32 *to) {
    EACH(four, 5 * LANES / 4) {
        u32 sums[4] = {0, 0, 0, 0};
        FOR(row, height) {
            const void *from = four < LANES ? (const void *)room->tile[row] : recent + SIDE * row;
            stir(sums, (const u32 *)from + 4 * (four % LANES));
        }
        UNROLLED FOR(word, 4) to[4 * four + word] = sums[word];
    }
}

// Of the `input`, as in `sketch.rs`. Each turn follows one sum back through the rows.
SHARED_FN void take_sketch(Room *room, const Tables *tables, u64 key, int height, float *to) {
    EACH(_, 1) {
        u64 drawn = draw(key, 0);
        FOR(turn, height + 2) {
            drawn = drawn * 0xd1342543de82ef95ull + 1;
            ((u8 *)room->codes)[turn] = drawn >> 59;
        }
    }
    EACH(at, 2 * SIDE) {
        int parity = at / SIDE, rows = (height + 1 - parity) / 2, i = at / LANES % 4, lane = at % LANES;
        const u8 *places = (u8 *)room->codes + parity * ((height + 1) / 2 + 1);
        float sum = 0;
        FOR(turn, rows) {
            int back = rows - turn, from = (i - back) & 3, cycles = (back + 3 - i) / 4;
            int column = lane / 8 * 8 + (lane + cycles) % 8;
            float sign = tables->sketch_signs[places[turn] + from][column];
            sum = fmaf(sum, sign, room->input[2 * turn + parity][LANES * from + column]);
        }
        to[at] = sum * tables->sketch_signs[places[rows] + i][lane];
    }
}
