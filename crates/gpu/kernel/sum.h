// Sums, quantizes and stages one block, or leaves it to the CPU.
// It follows compressed.rs, input.rs, feedback.rs, holdback.rs, block.rs and stage.rs.

FN float fraction_fed(const Rules *rules, double input, double residual) {
    double capped = rules->cap_above * input;
    residual = (double)(rules->share * rules->share) * residual;
    if (!(residual > capped)) return rules->share * rules->feedback;
    if (input == 0) return rules->share;
    float fraction = rules->feedback * (float)sqrt(capped / residual);
    return rules->share * fmaxf(fraction, fminf(0.08f, rules->feedback));
}

FN float release_of(const Rules *rules, double carried, double fresh) {
    if (carried < rules->full_above * fresh) return rules->release;
    if (fresh == 0) return 1;
    float fullness = (float)fmax(carried / (rules->full_above * fresh), 1.0);
    float fastest = fminf((float)sqrt(fresh / carried), 0.2f);
    return fmaxf(fminf(rules->release * fullness * fullness, fastest), rules->release);
}

// Adds the stale children, or the fresh ones. Says whether any child is stale.
FN bool add_children(Block input, const Span *span, u32 index, const Coder *coder, u32 stale,
                     bool *is_odd, bool *came_even) {
    bool has_stale = false;
    ROLLED for (u32 k = 0; k < span->child_count; k++) {
        Child child = span->children[k];
        const u8 *message = child.message + message_at(index, (u32)child.bits);
        u32 header = *(const u16 *)message;
        has_stale |= is_stale(header);
        if (!header || is_stale(header) != stale) continue;
        *came_even |= header >= EVEN && !stale;
        Mask mask = read_mask(child.masks, index);
        *is_odd |= mask.count >= MANY_ZEROS || !has_ordinary_scale(header);
        Block v;
        read_levels(v, message, (u32)child.bits);
        expand(v, span, coder, mask, header >= EVEN);
        EACH(i, 16) input[i] = input[i] + v[i] * (float)scale_of(header);
    }
    return has_stale;
}

// Divides `v` by its weights, unless its error would then be above that of an even block of the
// energy `most`. Says whether it has.
FN bool try_to_weigh(Block v, const Span *span, const Coder *coder, Mask mask, double most) {
    Block trial;
    EACH(i, 16) trial[i] = splat(1);
    weigh(trial, span, coder, DIRECT), clear(trial, mask);
    most *= (double)((float)(256 - mask.count) / squares_of(trial));
    EACH(i, 16) trial[i] = v[i];
    weigh(trial, span, coder, INVERSE);
    if ((double)squares_of(trial) > most) return false;
    EACH(i, 16) v[i] = trial[i];
    return true;
}

// Writes the message of `v`, leaves its levels there, and gives its header, or 0 if it is odd.
// `kind` has the header's flag and its ending.
FN u32 compress(Block v, const Span *span, u8 *message, const Coder *coder, u32 kind) {
    float weighed = squares_of(v);
    if (!(weighed >= 0x1p-110f && weighed <= 0x1.fffffep127f)) return 0;
    rotate(v, span, coder);
    float overlap = quantize(v, span->rules.spacing * sqrtf(weighed), span->bits);
    bool shrinks = is_stale(kind) || span->rules.least_error;
    float scale = shrinks ? overlap / (span->rules.gain * squares_of(v)) : weighed / overlap;
    u32 ending_bits = is_stale(kind) ? 2 : kind ? 1 : 0, dropped = DROPPED_BITS + ending_bits;
    u64 dither = draw(coder->key, bits32(weighed)) >> (64 - dropped);
    u32 header = (u16)(((bits64(scale) + dither) >> dropped << ending_bits) - ORIGIN) | kind;
    *(u16 *)message = (u16)header;
    write_levels(v, message, span->bits);
    return has_ordinary_scale(header) ? header : 0;
}

FN u32 try_to_sum(const Span *span, u32 index) {
    const Rules *rules = &span->rules;
    Block input, residual, sent, fed;
    read_values(input, span, index);
    load_block(residual, span->residual, index);
    Coder coder = coder_of(span, index);

    bool is_odd = false, came_even = false;
    double own = energy(input, &is_odd), total = own, fresh = own;
    ROLLED for (u32 stale = 0; stale < 2 && span->child_count; stale++) {
        bool has_stale = add_children(input, span, index, &coder, stale, &is_odd, &came_even);
        total = energy(input, &is_odd);
        if (!stale) fresh = total;
        if (!has_stale) break;
    }
    double left = energy(residual, &is_odd);
    Mask mask = find_mask(input, span->masks, index);
    is_odd |= own > rules->sieve_above;
    is_odd |= total > 0 && (left > rules->backlog_above * fresh || mask.count >= MANY_ZEROS);
    Report report = {0, checksum(residual, span, index), (float)own, 0, 0, 0, 0};

    EACH(i, 16) sent[i] = input[i], fed[i] = residual[i];
    double sent_energy = total, fed_energy = left;
    if (span->holdback && total != 0) {
        Block held;
        load_block(held, span->holdback, index);
        double carried = (double)(rules->share * rules->share) * energy(held, &is_odd);
        float release = rules->share * release_of(rules, carried, fresh);
        EACH(i, 16) {
            F change = mul_add(splat(rules->intake), input[i], -(held[i] * release));
            sent[i] = input[i] - change, fed[i] = residual[i] - held[i], held[i] = held[i] + change;
        }
        store_block(held, span->holdback, index);
    }
    if (span->holdback || mask.count) {
        float whole = squares_of(fed);
        clear(sent, mask), clear(fed, mask);
        sent_energy = energy(sent, &is_odd), fed_energy = energy(fed, &is_odd);
        report.waiting = (float)left * (total == 0 ? 1 : fmaxf(1 - (float)fed_energy / whole, 0));
    }
    if (is_odd) return LEFT;

    u8 *message = span->message + message_at(index, span->bits);
    if (total == 0) {
        write_zeros(message, span->bits);
        // The CPU then stages zeros of its own, whatever the signs of these.
        if (left == 0) {
            EACH(i, 16) residual[i] = splat(0);
        }
    } else {
        float fraction = fraction_fed(rules, fresh, fed_energy);
        double rough = fmax(sent_energy, total) + (double)(fraction * fraction) * fed_energy;
        if (rough >= 0x1p60) return LEFT;
        bool is_drowned = rough > 3.0 * fresh && !rules->is_flush;
        u32 kind = fresh == 0 ? EVEN | IDLE : is_drowned ? EVEN : 0;
        EACH(i, 16) sent[i] = mul_add(fed[i], splat(fraction), sent[i]);
        double most = rough + fresh * (came_even ? 0.125 : 1.0);
        if (!kind && span->columns && !try_to_weigh(sent, span, &coder, mask, most)) {
            kind = EVEN | FRESH;
        }
        u32 header = compress(sent, span, message, &coder, kind);
        if (!header) return LEFT;
        expand(sent, span, &coder, mask, header >= EVEN);
        report.added = (double)squares_of(sent) * scale_of(header) * scale_of(header) - total;
        EACH(i, 16) input[i] = input[i] - sent[i] * (float)scale_of(header);
    }
    EACH(i, 16) residual[i] = input[i] + residual[i];
    store_block(residual, span->residual, index);
    report.checksum = checksum(residual, span, index);
    report.error = squares_of(input), report.residual = squares_of(residual);
    span->reports[index] = report;
    return !(report.residual < 0x1p100f) ? LEFT : mask.count ? MASKED : WHOLE;
}

FN void sum_block(const Span *span, u32 index) {
    u32 verdict = try_to_sum(span, index);
    span->verdicts[index] = (u8)verdict;
    if (verdict == LEFT) {
        // The residual is about to cross the bus, so the CPU gets the gradient at no cost.
        Block own;
        read_values(own, span, index);
        store_block(own, span->residual, index);
    }
}

// As integers, so that a NaN is the largest.
FN void find_largest(const Span *span, u32 index) {
    Block v;
    read_values(v, span, index);
    U most = splat_bits(0);
    EACH(i, 20) {
        U size = i < 16 ? bits_of(v[i & 15]) & 0x7fffffff : exchange(most, 1 << (i & 3));
        most = choose(is_below(most, size), size, most);
    }
    IN_LANES(if (!AT(lane())) raise32(span->largest, AT(most)));
}
