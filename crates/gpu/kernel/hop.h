// A hop and a delivery, for one tile: `hop.rs`, `rule.rs` and `decode.rs`.

enum { FINEST_GRID = 11, NO_MASK = -1 };

FN bool exists(const Tile *tile, int row, int column) {
    return row < tile->height && column < (row + 1 == tile->height ? tile->last_width : tile->width);
}

FN int full_count(const Tile *tile) { return (tile->height - 1) * tile->width + tile->last_width; }
FN u64 place(const Tile *tile, int row, int column) { return tile->start + (u64)row * tile->stride + column; }
FN u64 packed_place(const Tile *tile, int row, int column) { return tile->packed_start + row * tile->width + column; }

FN float widen(int byte) { return from_float16((byte & 0x80) << 8 | (byte & 0x7f) << 7); }

FN u8 narrow(float recent) {
    int half = to_float16(recent);
    return least((half & 0x7fff) + 64 >> 7, 0x7f) | (half >> 8 & 0x80);
}

FN float gradient_at(const Buffers *buffers, u64 at) {
    if (buffers->pass->dtype == FLOAT32) return ((const float *)buffers->gradient)[at];
    u16 half = ((const u16 *)buffers->gradient)[at];
    return buffers->pass->dtype == FLOAT16 ? from_float16(half) : float32((u32)half << 16);
}

// Makes `tile` the residual, and `recent` the other account.
FN void read_accounts(Room *room, const Buffers *buffers, const Tile *tile, u8 *recent) {
    EACH(at, VALUES) {
        int row = at / SIDE, column = at % SIDE;
        bool is_there = buffers->pass->has_accounts && exists(tile, row, column);
        room->tile[row][column] = is_there ? buffers->residual[place(tile, row, column)] : 0;
        recent[at] = is_there ? buffers->recent[packed_place(tile, row, column)] : 0;
    }
}

typedef struct { double of_recent, of_residual, holdback, forgetting; } Terms;

#define LIVE(value) (is_live(room, row, column) ? (value) : 0)
#define RECENT widen(recent[SIDE * row + column])
#define RARE_UNLESS(condition) if (!(condition)) return false

// `Rule::hold_back`, for the accounts that have just been read.
FN bool hold_back(Room *room, const u8 *recent, const Rule *rule, Terms *terms, double noise,
                  double error, double size, double debt) {
    double usual = 1 - rule->is_early, noisy = noise < 0.2 ? fmin(fmax((error - 0.45) / (0.6 - 0.45), 0.0), 1.0) : 0;
    double full = 1 - 1 / sqrt(1 + fmin(rule->shrink * noise, 0.65)), pushed = 0;
    terms->holdback = fmax(full * usual, fmin(0.3, sqrt(noise)) * noisy);
    if (terms->holdback == 0) return true;
    terms->of_recent = fmin(terms->of_recent, rule->feedback * (1 - (1 - 1.0 / 15) * fmax(noisy, usual)));
    terms->forgetting *= 1 - (1 - 0.25) * fmax(noisy, usual);
    if (debt != 0) {
        RARE_UNLESS(is_ordinary_factor(1 / debt));
        float per_size = 1 / size, per_debt = 1 / debt;
        PRODUCTS(LIVE(room->tile[row][column]) * per_debt, room->input[row][column] * per_size);
        double along_input = total(room, 0) * (debt / size);
        PRODUCTS(LIVE(room->tile[row][column]) * per_debt, RECENT);
        double along_recent = total(room, 0) * (debt / size);
        SQUARES(LIVE(room->tile[row][column]) * per_debt);
        double itself = fmaxf(total(room, 0), 0x1p-114f) * (debt / size) * (debt / size);
        if (itself > 0) pushed = (terms->holdback * along_input - terms->of_recent * along_recent) / itself;
    }
    terms->of_residual = fmax(terms->of_residual + pushed, 0.0);
    return true;
}

// `TileCodec::new`, with `most_len` of `mask_code.rs`.
FN const Grid *grid_for(const Room *room, const Buffers *buffers, const Tile *tile) {
    const Grid *grid = buffers->grids + tile->grid, *finest = buffers->grids + FINEST_GRID;
    int count = live_count(room), full = full_count(tile), bits = 2 * SIDE + 8, edges = 0;
    if (count <= tile->most_sparse_count) return finest;
    if (count == full) return grid;
    if (is_scattered(room)) {
        FOR(row, tile->height) if (room->live_rows >> row & 1) {
            u64 zeros = room->live_columns & ones(row + 1 == tile->height ? tile->last_width : tile->width) ^ room->mask[row];
            edges += count_ones(zeros ^ zeros << 1);
        }
        bits += least(SIDE + 7 * least(edges, least(count, full - count)), full);
    }
    int bytes = 4 * string_bits(grid, (full + SHORTS - 1) / SHORTS) - (bits + 7) / 8;
    while (grid < finest && 4 * string_bits(grid + 1, live_vectors(room)) <= bytes) grid++;
    return grid;
}

// Writes `size` times `tile`, and gives the size that was sent. The shorts are left unrotated.
FN double compress(Room *room, const Buffers *buffers, const Tile *tile, const Grid *grid, double size, u8 *bytes) {
    const Tables *tables = buffers->tables;
    Scaled scaled = {{0, 0}, (int)buffers->pass->column_bits};
    FOR(side, 2) {
        u64 live = side ? room->live_rows : room->live_columns;
        int scales = count_ones(live), values = rung_bits(scaled, side) == 2 ? 2 : 8;
        bool may = side ? tile->may_scale_rows : tile->may_scale_columns;
        if (may && scales > 1 && live_count(room) >= values * scales) scaled.sides[side] = live;
    }
    u64 dither = draw(tile->key, ~0ull);
    float energy = fit(room, tables, scaled), gain = (32000 - (float)(u8)dither * 2) / sqrtf(energy);
    EACH(at, VALUES) {
        int row = at / SIDE, column = at % SIDE;
        float value = room->tile[row][column] * inverse_of(tables, room, 0, column) * (inverse_of(tables, room, 1, row) * gain);
        if (is_live(room, row, column)) ((i16 *)room->shorts)[rank(room, row, column)] = (int)rintf(value);
        if (at >= live_count(room)) ((i16 *)room->shorts)[at] = 0;
    }
    rotate(room, tables, tile->key, false);
    write_scales(room, scaled, bytes + HEADER_LEN);
    int overlap = quantize(room, grid, bytes + HEADER_LEN + scales_len(scaled));
    u64 code = bits64(size * (energy * gain) / overlap) + (dither >> 19) >> 45;
    int kept = least(most((int)code - (767 << 7), 0), 0xffff);
    u8 header[2] = {(u8)kept, (u8)(kept >> 8)};
    EACH(i, 2) bytes[i] = header[i];
    rotate(room, tables, tile->key, true);
    return read_size(header);
}

// Returns false if the CPU must do the tile.
FN bool hop_tile(const Buffers *buffers, Room *room, u32 index) {
    const Tables *tables = buffers->tables;
    const Tile *tile = buffers->tiles + index;
    const Pass *pass = buffers->pass;
    Report *report = buffers->reports + index;
    u8 *recent = (u8 *)room->shorts;

    EACH(at, VALUES) {
        int row = at / SIDE, column = at % SIDE;
        bool is_there = pass->has_gradient && exists(tile, row, column);
        room->input[row][column] = is_there ? gradient_at(buffers, place(tile, row, column)) * pass->factor : 0;
    }
    SQUARES(room->input[row][column]);
    double gradient = total(room, 0), input = gradient, their_error = 0;
    RARE_UNLESS(is_ordinary_energy(room, gradient, room->input));
    if (pass->has_sketch) take_sketch(room, tables, tile->sketch_key, tile->height, report->sketches[0][0][0]);
    FOR(child, pass->children) {
        const Part *part = buffers->parts + index * pass->children + child;
        if (part->mask == NO_MASK) continue;
        double energy = decode(room, buffers, part);
        RARE_UNLESS(energy >= 0);
        their_error += read_error(buffers->messages + part->at) * energy;
        EACH(at, VALUES) room->input[at / SIDE][at % SIDE] += room->tile[at / SIDE][at % SIDE];
    }
    if (pass->children) {
        SQUARES(room->input[row][column]);
        RARE_UNLESS(is_ordinary_energy(room, input = total(room, 0), room->input));
    }
    EACH(row, SIDE) {
        u64 live = 0;
        FOR(i, SIDE) live |= (u64)(room->input[row][(row + i) % SIDE] != 0) << (row + i) % SIDE;
        report->mask[row] = room->mask[row] = live;
    }
    count_mask(room);

    read_accounts(room, buffers, tile, recent);
    take_checksums(room, recent, tile->height, report->checksums[0][0]);
    SQUARES(room->tile[row][column]);
    double owed = total(room, 0), size = sqrt(input), error = 0, sent = 0;
    RARE_UNLESS(is_ordinary_energy(room, owed, room->tile));
    SQUARES(is_live(room, row, column) ? 0 : room->tile[row][column]);
    double waiting = total(room, 0);
    RARE_UNLESS(waiting == 0 || waiting >= 0x1p-80);
    Terms terms = {0, 0, 0, pass->rule.forgetting};
    if (live_count(room)) {
        const Grid *grid = grid_for(room, buffers, tile);
        SQUARES(LIVE(RECENT));
        terms.of_recent = fmin(pass->rule.feedback, pass->rule.noise / total(room, 0));
        terms.of_residual = fmin(pass->rule.repayment, pass->rule.noise / (owed / input));
        if (pass->rule.shrink > 0 && 8 * live_count(room) >= 7 * full_count(tile))
            RARE_UNLESS(hold_back(room, recent, &pass->rule, &terms, grid->noise, their_error / input, size, sqrt(owed)));
        RARE_UNLESS(is_ordinary_factor(terms.of_residual / size));
        float of_input = (1 - terms.holdback) / size, of_residual = terms.of_residual / size;
        EACH(at, VALUES) {
            int row = at / SIDE, column = at % SIDE;
            float repaid = fmaf(room->tile[row][column], of_residual, room->input[row][column] * of_input);
            room->tile[row][column] = LIVE(fmaf(RECENT, (float)terms.of_recent, repaid));
        }
        double sent_size = compress(room, buffers, tile, grid, size, report->bytes);
        RARE_UNLESS(is_ordinary_factor(sent_size));
        sent = expand(room, tables, sent_size);

        // The input becomes what was sent, for its sketch, and then the error.
        EACH(at, VALUES) {
            float *own = room->input[at / SIDE] + at % SIDE, *other = room->tile[at / SIDE] + at % SIDE;
            float difference = *own - *other;
            *own = *other, *other = difference;
        }
        if (pass->keeps_sent) take_sketch(room, tables, tile->sketch_key, tile->height, report->sketches[1][0][0]);
        EACH(at, VALUES) room->input[at / SIDE][at % SIDE] = room->tile[at / SIDE][at % SIDE];
        read_accounts(room, buffers, tile, recent);
        float per_size = 1 / size, memory = 1 - terms.forgetting;
        SQUARES(room->input[row][column] * per_size);
        error = total(room, 0) * size * size;
        bool has_zeros = live_count(room) != SIDE * tile->height;
        EACH(at, VALUES) {
            int row = at / SIDE, column = at % SIDE;
            float next = is_live(room, row, column) ? fmaf(RECENT, memory, room->input[row][column] * per_size) : RECENT;
            // As on the CPU, this takes the sign off a zero.
            recent[at] = narrow(has_zeros ? next + 0.0f : next);
            room->tile[row][column] += room->input[row][column];
        }
    }
    take_checksums(room, recent, tile->height, report->checksums[1][0]);
    SQUARES(room->tile[row][column]);
    double staged = total(room, 0);
    RARE_UNLESS(is_ordinary_energy(room, staged, room->tile));
    EACH(at, VALUES) if (exists(tile, at / SIDE, at % SIDE)) {
        ((float *)buffers->written)[place(tile, at / SIDE, at % SIDE)] = room->tile[at / SIDE][at % SIDE];
        buffers->staged_recent[packed_place(tile, at / SIDE, at % SIDE)] = recent[at];
    }
    EACH(_, 1) {
        report->gradient = gradient, report->input = input, report->their_error = their_error;
        report->error = error, report->sent = sent, report->waiting = waiting;
        report->staged = staged, report->holdback = terms.holdback;
    }
    return true;
}

FN void hop(const Buffers *buffers, Room *room, u32 index) {
    bool is_done = hop_tile(buffers, room, index);
    EACH(_, 1) buffers->reports[index].is_rare = !is_done;
}

FN void deliver(const Buffers *buffers, Room *room, u32 index) {
    const Tile *tile = buffers->tiles + index;
    const Part *part = buffers->parts + index;
    double energy = part->mask == NO_MASK ? 0 : decode(room, buffers, part);
    EACH(_, 1) buffers->reports[index].is_rare = energy < 0, buffers->reports[index].sent = energy;
    EACH(at, VALUES) if (energy >= 0 && exists(tile, at / SIDE, at % SIDE)) {
        float sum = (part->mask == NO_MASK ? 0 : room->tile[at / SIDE][at % SIDE]) * buffers->pass->factor;
        u64 to = place(tile, at / SIDE, at % SIDE);
        u32 bits = bits32(sum), dtype = buffers->pass->dtype;
        if (dtype == FLOAT32) ((float *)buffers->written)[to] = sum;
        else ((u16 *)buffers->written)[to] = dtype == FLOAT16 ? to_float16(sum) : bits + 0x7fff + (bits >> 16 & 1) >> 16;
    }
}
