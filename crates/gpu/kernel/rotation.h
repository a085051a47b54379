// The rotation of `rotation.rs`. A turn has one lane of a group's 16 vectors.

FN int scaled(int x, int factor) { return (i16)((i16)x * factor + (1 << 14) >> 15); }

FN void turn(int *a, int *b, int cosine, int sine) {
    int first = scaled(*a, cosine) + scaled(*b, sine);
    *b = scaled(*a, sine) - scaled(*b, cosine);
    *a = first;
}

FN void hadamard(int *x, bool skips_first_stage) {
    UNROLLED for (int step = 1; step < GROUP; step *= 2) {
        if (step == 1 && skips_first_stage) continue;
        UNROLLED FOR(k, GROUP) if (!(k & step)) {
            int sum = x[k] + x[k + step];
            x[k + step] = x[k] - x[k + step];
            x[k] = sum;
        }
    }
}

FN int place_in(int len, bool is_far, int group, int k) {
    int groups = (len + GROUP - 1) / GROUP, pace = ((len << 16) + groups * GROUP - 1) / (groups * GROUP);
    return is_far ? ((group + k * groups) * pace >> 16) % VECTORS : least(group * GROUP, len - GROUP) + k;
}

// One side of the deal, for a lane of a group. Only the `inner` side's turns cross lanes.
FN void half_transform(Room *room, const Tables *tables, i16 (*dealt)[SHORTS], u64 key, bool is_far,
                       bool is_inner, bool undoes, int group, int lane) {
    u64 drawn = draw(key, group);
    int outer = drawn % PLACES, inner = (drawn >> 8) % PLACES, len = live_vectors(room), x[GROUP];
    UNROLLED FOR(k, GROUP) {
        int distance = is_far ? k % 8 + k / 8 * 16 : 2 * k;
        x[k] = is_inner == undoes ? room->shorts[place_in(len, is_far, group, k)][lane]
                                  : dealt[GROUP * group + k][lane ^ distance];
        if (is_inner && !undoes) x[k] = scaled(x[k], tables->quarters[inner + k][lane]);
    }
    if (undoes || is_inner) hadamard(x, is_far && !is_inner);
    UNROLLED FOR(k, GROUP) {
        if (is_inner && undoes) x[k] = scaled(x[k], tables->quarters[inner + k][lane]);
        if (!is_inner && !is_far) x[k] = scaled(x[k], tables->quarters[outer + k][lane]);
        if (!is_inner && is_far && k % 2 == 0) {
            const i16(*angle)[SHORTS] = tables->turns[outer + k / 2];
            turn(&x[k], &x[k + 1], angle[0][lane], angle[1][lane]);
        }
    }
    if (!undoes && !is_inner) hadamard(x, is_far);
    UNROLLED FOR(k, GROUP) {
        if (is_inner == undoes) dealt[GROUP * group + k][lane] = x[k];
        else room->shorts[place_in(len, is_far, group, k)][lane] = x[k];
    }
}

FN void rotate_short(Room *room, const Tables *tables, i16 (*other)[SHORTS], u64 key, bool undoes) {
    int len = live_vectors(room);
    FOR(step, 8) {
        int half = undoes ? 7 - step : step, round = half / 2;
        if (half % 2 == 0) {
            const i16 *signs = tables->signs + draw(key, round) % 1024;
            if (!undoes) EACH(at, len * SHORTS) room->shorts[at / SHORTS][at % SHORTS] *= signs[at];
            FOR(stage, 5) {
                EACH(at, len * SHORTS) {
                    const i16 *vector = room->shorts[at / SHORTS], *angle = tables->lane_turns[stage];
                    int lane = at % SHORTS, cosine = lane >> stage & 1 ? -angle[0] : angle[0];
                    other[at / SHORTS][lane] = scaled(vector[lane], cosine) + scaled(vector[lane ^ 1 << stage], angle[1]);
                }
                EACH(at, len * SHORTS) room->shorts[at / SHORTS][at % SHORTS] = other[at / SHORTS][at % SHORTS];
            }
            if (undoes) EACH(at, len * SHORTS) room->shorts[at / SHORTS][at % SHORTS] *= signs[at];
        } else if (len > 1) {
            EACH(lane, SHORTS) FOR(i, len) {
                int first = undoes ? len - 1 - i : i, second = (first + most((1 << round) % len, 1)) % len;
                int a = room->shorts[first][lane], b = room->shorts[second][lane];
                turn(&a, &b, tables->short_turn[0], tables->short_turn[1]);
                room->shorts[first][lane] = a, room->shorts[second][lane] = b;
            }
        }
    }
}

// Rotates the live shorts, or undoes that. It overwrites `tile`.
SHARED_FN void rotate(Room *room, const Tables *tables, u64 key, bool undoes) {
    i16(*dealt)[SHORTS] = (i16(*)[SHORTS])room->tile;
    int len = live_vectors(room), groups = (len + GROUP - 1) / GROUP, rest = len % GROUP;
    if (len < GROUP) {
        rotate_short(room, tables, dealt, key, undoes);
        return;
    }
    // Groups that overlap must come one after another.
    int passes = rest >= 1 && rest <= GROUP / 2 ? 3 : 2, at_once = rest ? 1 : groups;
    FOR(step, passes) {
        int pass = undoes ? passes - 1 - step : step;
        for (int done = 0; done < groups; done += at_once) FOR(side, 2) EACH(at, at_once * SHORTS) {
            int group = undoes ? groups - 1 - done - at / SHORTS : done + at / SHORTS;
            half_transform(room, tables, dealt, draw(key, pass), pass == 1, side != undoes, undoes, group, at % SHORTS);
        }
    }
}
