// What a kernel is given, and what it reports. src/span.rs has the same, and says what each is.

enum { FLOAT32, BFLOAT16, FLOAT16 };
enum { WHOLE = 1, MASKED, LEFT };

typedef struct {
    u32 turns[3][16];
    u32 stir[2][16];
    float turn_sizes[4];
    u8 signs[1040];
} Tables;

typedef struct {
    const u8 *message;
    const u16 *masks;
    u64 bits;
} Child;

typedef struct {
    u64 checksum, read_checksum;
    float gradient, error, residual, waiting;
    double added;
} Report;

typedef struct {
    double sieve_above, backlog_above, cap_above, full_above;
    float share, feedback, gain, spacing, intake, release;
    u32 is_flush, least_error;
} Rules;

typedef struct {
    double last_peak;
    float block_units;
    u32 sample_mask;
} TallyRules;

typedef struct {
    void *values;
    const Tables *tables;
    const float *column_weights[2], *row_weights[2];
    u8 *message;
    u16 *masks;
    u64 key, first_block;
    u32 blocks, bits, dtype, columns, first_column, child_count;
    float factor, least_row;

    float *residual, *holdback;
    const Child *children;
    u8 *verdicts;
    Report *reports;
    Rules rules;

    const u32 *patch_of;
    const float *patches;
    float *shapes;
    u32 *column_tally;
    u64 *row_tally;
    TallyRules tally;

    u32 *largest;
} Span;
