// A tile's scales, levels and bytes: `scales.rs`, `ladder.rs`, `grid.rs`, `packing.rs` and `tile.rs`.

typedef struct {
    u64 sides[2];
    int column_bits;
} Scaled;

FN int rung_bits(Scaled scaled, int side) { return side ? 3 : scaled.column_bits; }

// Of a rung among the bits that follow the ladders' byte.
FN int rung_at(Scaled scaled, int side, int place) {
    return side * scaled.column_bits * count_ones(scaled.sides[0])
           + rung_bits(scaled, side) * count_ones(scaled.sides[side] & ones(place));
}

FN int scales_len(Scaled scaled) {
    int bits = rung_at(scaled, 1, SIDE);
    return bits ? (8 + bits + 7) / 8 : 0;
}

FN void make_even(Room *room) {
    EACH(at, 2 * SIDE) room->rungs[at / SIDE][at % SIDE] = 0;
    EACH(side, 2) room->ladders[side] = 0;
}

FN void choose(Room *room, const Tables *tables, int side, int bits) {
    EACH(place, SIDE) {
        u32 top = 0, bottom = ~0u;
        FOR(i, SIDE) {
            u32 energy = bits32(room->energies[side][i]);
            top = energy > top ? energy : top, bottom = energy - 1 < bottom ? energy - 1 : bottom;
        }
        int ladder = 0, rung = 0;
        FOR(i, LADDERS - 1) ladder += float32(bottom) < tables->ladders[i].reach * float32(top);
        FOR(i, RUNGS - 1) rung += room->energies[side][place] < tables->ladders[ladder].limits[i] * float32(top);
        room->rungs[side][place] = bits == 2 ? 0x75533000 >> 4 * rung & 7 : rung;
        if (!place) room->ladders[side] = ladder;
    }
}

// Chooses the scales of `tile`, and gives its energy once it is divided by them.
FN float fit(Room *room, const Tables *tables, Scaled scaled) {
    EACH(column, SIDE) {
        float sum = 0;
        FOR(row, SIDE) sum = fmaf(room->tile[row][column], room->tile[row][column], sum);
        room->energies[0][column] = sum;
    }
    const float *columns = room->energies[0], *rows = room->energies[1];
    EACH(l, LANES) room->lanes[l] = (columns[l] + columns[l + 16]) + (columns[l + 32] + columns[l + 48]);
    float plain = sum_of_lanes(room->lanes);
    bool is_coarse = scaled.column_bits == 2;
    make_even(room);
    if (scaled.sides[0]) choose(room, tables, 0, scaled.column_bits);
    FOR(attempt, is_coarse ? 3 : 1) {
        SQUARES(room->tile[row][column] * inverse_of(tables, room, 0, column));
        EACH(row, SIDE) room->energies[1][row] = sum_of_lanes(room->partial[row]);
        if (scaled.sides[1]) choose(room, tables, 1, 3);
        EACH(lane, LANES) {
            float sum = 0;
            for (int row = lane; row < SIDE; row += LANES)
                sum = fmaf(rows[row] * inverse_of(tables, room, 1, row), inverse_of(tables, room, 1, row), sum);
            room->lanes[lane] = sum;
        }
        float energy = sum_of_lanes(room->lanes);
        if (!is_scattered(room) && !is_coarse) return energy;
        SQUARES(is_live(room, row, column) ? scale_of(tables, room, 0, column) : 0);
        if (energy * (total(room, tables) / live_count(room)) <= 1.1f * plain) return energy;
        EACH(_, 1) room->ladders[0] = most(room->ladders[0] - 1, 0);
    }
    make_even(room);
    return plain;
}

FN void write_scales(Room *room, Scaled scaled, u8 *bytes) {
    EACH(byte, scales_len(scaled)) {
        int packed = byte ? 0 : room->ladders[0] | room->ladders[1] << 4, at = 8 - 8 * byte;
        if (byte) FOR(side, 2) FOR(place, SIDE) if (scaled.sides[side] >> place & 1) {
            int bits = rung_bits(scaled, side), code = room->rungs[side][place] >> (3 - bits);
            if (at > -3 && at < 8) packed |= code << (at + 3) >> 3;
            at += bits;
        }
        bytes[byte] = packed;
    }
}

FN void read_scales(Room *room, Scaled scaled, const u8 *bytes) {
    make_even(room);
    if (scales_len(scaled)) EACH(side, 2) room->ladders[side] = bytes[0] >> 4 * side & 15;
    EACH(i, 2 * SIDE) if (scaled.sides[i / SIDE] >> i % SIDE & 1) {
        int at = 8 + rung_at(scaled, i / SIDE, i % SIDE), bits = rung_bits(scaled, i / SIDE);
        int code = (bytes[at / 8] | bytes[(at + bits - 1) / 8] << 8) >> at % 8 & ones(bits);
        room->rungs[i / SIDE][i % SIDE] = bits == 2 ? 0x7530 >> 4 * code & 7 : code;
    }
}

// Of each lane's string of symbols.
FN int string_bits(const Grid *grid, int len) {
    return len / grid->digits * grid->bits_of[grid->digits] + grid->bits_of[len % grid->digits];
}

// Leaves the shorts' levels in their place, and gives the dot product of the two.
FN int quantize(Room *room, const Grid *grid, u8 *packed) {
    int len = live_vectors(room), levels = grid->levels, digits = grid->digits;
    int width = grid->bits_of[digits], bits = string_bits(grid, len);
    EACH(_, 1) room->count = 0;
    EACH(first, 8 * SHORTS) {
        int overlap = 0, lane = first % SHORTS;
        for (int vector = first / SHORTS; vector < len; vector += 8) {
            int value = room->shorts[vector][lane], shift = levels % 2 * grid->steps[len].shift;
            int code = ((i16)(value + shift) * grid->steps[len].inverse >> 16) + levels / 2;
            room->codes[vector][lane] = code = least(most(code, 0), levels - 1);
            room->shorts[vector][lane] = code * grid->steps[len].unit + grid->steps[len].lowest;
            overlap += room->shorts[vector][lane] * value;
        }
        add_to(&room->count, overlap);
    }
    EACH(at, (bits + 15) / 16 * SHORTS) {
        int from = at / SHORTS * 16, lane = at % SHORTS;
        u32 word = 0;
        for (int i = from / width; i * width < from + 16 && i * digits < len; i++) {
            u32 symbol = 0;
            for (int vector = least(len, (i + 1) * digits); vector-- > i * digits;)
                symbol = symbol * levels + room->codes[vector][lane];
            word |= symbol << (8 + i * width - from) >> 8;
        }
        if (from + 16 > bits) room->tail[lane] = word;
        else packed[2 * at] = word, packed[2 * at + 1] = word >> 8;
    }
    EACH(byte, bits % 16 * 4) {
        int plane = 0;
        FOR(i, 8) plane |= (room->tail[2 * (byte % 2 * 8 + i) + byte / 2 % 2] >> byte / 4 & 1) << i;
        packed[bits / 16 * 2 * SHORTS + byte] = plane;
    }
    return room->count;
}

FN void unpack(Room *room, const Grid *grid, const u8 *packed) {
    int len = live_vectors(room), levels = grid->levels, digits = grid->digits;
    int whole_bits = string_bits(grid, len) / 16 * 16;
    EACH(at, (len + digits - 1) / digits * SHORTS) {
        int first = at / SHORTS * digits, lane = at % SHORTS, count = least(digits, len - first), symbol = 0;
        FOR(i, grid->bits_of[count]) {
            int bit = at / SHORTS * grid->bits_of[digits] + i;
            bit = bit < whole_bits ? bit / 16 * 16 * SHORTS + 16 * lane + bit % 16
                                   : bit * SHORTS + lane % 2 * 16 + lane / 2;
            symbol |= (packed[bit / 8] >> bit % 8 & 1) << i;
        }
        FOR(digit, count) {
            int code = digit + 1 < count ? symbol % levels : symbol;
            room->shorts[first + digit][lane] = code * grid->steps[len].unit + grid->steps[len].lowest;
            symbol /= levels;
        }
    }
}

FN double read_size(const u8 *bytes) { return float64((u64)((bytes[0] | bytes[1] << 8) + (767 << 7)) << 45); }
FN double read_error(const u8 *bytes) { return float64((u64)(bytes[2] + (1010 << 4)) << 48); }

// Makes `tile` what the unrotated shorts decode to, and gives its energy.
SHARED_FN double expand(Room *room, const Tables *tables, double size) {
    EACH(at, VALUES) {
        int row = at / SIDE, column = at % SIDE;
        float scale = scale_of(tables, room, 0, column), value = 0;
        if (is_live(room, row, column))
            value = fmaf(((i16 *)room->shorts)[rank(room, row, column)], scale, scale * 0x1p-10f);
        room->tile[row][column] = value;
    }
    SQUARES(room->tile[row][column]);
    EACH(at, VALUES) room->tile[at / SIDE][at % SIDE] *= scale_of(tables, room, 1, at / SIDE) * (float)size;
    return total(room, tables) * size * size;
}

// The same for a part of a message. It is negative if the CPU must do the tile.
FN double decode(Room *room, const Buffers *buffers, const Part *part) {
    const u8 *bytes = buffers->messages + part->at;
    Scaled scaled = {{part->scaled_columns, part->scaled_rows}, (int)buffers->pass->column_bits};
    if (!is_ordinary_factor(read_size(bytes))) return -1;
    EACH(row, SIDE) room->mask[row] = buffers->masks[part->mask][row];
    count_mask(room);
    read_scales(room, scaled, bytes + HEADER_LEN);
    unpack(room, buffers->grids + part->grid, bytes + HEADER_LEN + scales_len(scaled));
    rotate(room, buffers->tables, part->key, true);
    return expand(room, buffers->tables, read_size(bytes));
}
