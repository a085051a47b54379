// What the host gives and gets. `crates/codec/src/offload/buffers.rs` has the same, and explains it.

enum { SIDE = 64, LANES = 16, SHORTS = 32, VALUES = SIDE * SIDE, VECTORS = VALUES / SHORTS };
enum { GROUP = 16, PLACES = 32, RUNGS = 8, LADDERS = 16, HEADER_LEN = 3, MOST_BYTES = 4160 };
enum { FLOAT32, BFLOAT16, FLOAT16 };

typedef struct { float scales[RUNGS], inverses[RUNGS], limits[RUNGS - 1], reach; } Ladder;

typedef struct {
    i16 quarters[PLACES + GROUP][SHORTS], turns[PLACES + GROUP / 2][2][SHORTS];
    i16 signs[1024 + GROUP * SHORTS], lane_turns[5][2], short_turn[2];
    Ladder ladders[LADDERS];
    float sketch_signs[PLACES + 4][LANES];
} Tables;

typedef struct {
    double noise;
    u32 levels, digits, bits_of[6];
    // By the number of vectors.
    struct { i16 inverse, shift, unit, lowest; } steps[VECTORS + 1];
} Grid;

typedef struct { double feedback, repayment, forgetting, shrink, noise, is_early; } Rule;

typedef struct {
    Rule rule;
    u32 dtype, children, keeps_sent, has_sketch;
    float factor;
    u32 has_gradient, has_accounts, column_bits;
} Pass;

typedef struct {
    u64 start, packed_start, key, sketch_key;
    u32 stride, height, width, last_width;
    u32 grid, most_sparse_count, may_scale_columns, may_scale_rows;
} Tile;

typedef struct {
    u64 key, at, scaled_columns, scaled_rows;
    u32 grid;
    int mask;
} Part;

typedef struct {
    u64 mask[SIDE];
    u32 checksums[2][5][LANES];
    float sketches[2][2][4][LANES];
    double gradient, input, their_error, error, sent, waiting, staged, holdback;
    u64 is_rare;
    u8 bytes[MOST_BYTES];
} Report;

typedef struct {
    const Tables *tables;
    const Grid *grids;
    const Pass *pass;
    const Tile *tiles;
    const Part *parts;
    const u64 (*masks)[SIDE];
    const u8 *messages;
    const void *gradient;
    const float *residual;
    const u8 *recent;
    // The staged residual, or the sums.
    void *written;
    u8 *staged_recent;
    Report *reports;
} Buffers;

// A block's shared memory.
typedef struct {
    float input[SIDE][SIDE], tile[SIDE][SIDE];
    i16 shorts[VECTORS][SHORTS];
    union {
        float partial[SIDE][LANES];
        u8 codes[VECTORS][SHORTS];
    };
    float lanes[LANES], energies[2][SIDE];
    u64 mask[SIDE], live_rows, live_columns;
    // The live values before each row, and then all.
    int before[SIDE + 1], count;
    u8 ladders[2], rungs[2][SIDE];
    u16 tail[SHORTS];
} Room;
