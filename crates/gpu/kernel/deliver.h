// Turns one block of a result into sums, and tallies them. It follows decode.rs and tally.rs.

FN void tally_columns(const Block squares, const Span *span, const Coder *coder, float shape) {
    float units = span->tally.block_units / shape;
    EACH(i, 16) {
        U rounded = bits_of(squares[i] * units + 0x1p23f) & ~bits32(0x1p23f);
        add_each(span->column_tally + coder->place + 16 * i, lane(), rounded);
    }
}

FN F if_among(F x, int i, u32 start, u32 count) {
    U is_among = is_below(lane() + (16 * i - start), splat_bits(count));
    return from_bits(choose(is_among, bits_of(x), splat_bits(0)));
}

// The CPU's lanes are only rotated against ours, which `sum` does not notice.
FN void tally_rows(const Block squares, const Span *span, const Coder *coder, double scale) {
    double units = scale * scale / span->tally.last_peak * 0x1p32;
    u32 end = span->columns - coder->column, row = coder->row;
    ROLLED for (u32 start = 0; start < 256; start = end, end += span->columns, row++) {
        u32 count = (end < 256 ? end : 256) - start, whole = count & ~15u;
        F total = splat(0);
        EACH(i, 16) total = total + if_among(squares[i], i, start + whole, count - whole);
        EACH(i, 16) total = total + if_among(squares[i], i, start, whole);
        double part = units * (double)sum(total);
        add_saturating(span->row_tally + row, part >= 0x1p64 ? ~0ull : part > 0 ? (u64)part : 0);
    }
}

FN void deliver_block(const Span *span, u32 index) {
    const u8 *message = span->message + message_at(index, span->bits);
    u32 header = *(const u16 *)message, patch = span->patch_of ? span->patch_of[index] : 0;
    float shape = 0;
    Block v;
    if (patch) {
        load_block(v, span->patches, patch - 1);
    } else if (!header) {
        EACH(i, 16) v[i] = splat(0);
    } else {
        Coder coder = coder_of(span, index);
        read_levels(v, message, span->bits);
        expand(v, span, &coder, read_mask(span->masks, index), header >= EVEN);
        Block squares;
        F lanes = splat(0);
        EACH(i, 16) squares[i] = v[i] * v[i], lanes = lanes + squares[i];
        shape = sum(lanes);
        if (span->columns && shape != 0) {
            bool is_sampled = !(coder.key >> 56 & span->tally.sample_mask);
            if (is_sampled) tally_columns(squares, span, &coder, shape);
            if (span->row_tally) tally_rows(squares, span, &coder, scale_of(header));
        }
        EACH(i, 16) v[i] = v[i] * (float)scale_of(header);
    }
    span->shapes[index] = shape;
    write_values(v, span, index);
}
