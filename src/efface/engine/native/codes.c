/* Loops over vectors: the fixed rotation, the untrained codes, the fine vectors, and their products with a query.
   A block holds 16 codes side by side: a line of tags, then lines that each have four bytes of every code. A tag is a
   row's number << 8 | a factor, which is 0 only in an empty lane. */
typedef float Floats __attribute__((vector_size(4 * WIDE)));
typedef int16_t Fine __attribute__((aligned(1)));
static const int32_t LANE_BITS[LANES] = {1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 16384, 32768};

INLINE uint32_t padded(uint32_t dim) { return whole(MAX(dim, 1), 32); }
INLINE size_t block_lines(uint32_t dim, uint32_t bits) { return 1 + padded(dim) * bits / 32; }
INLINE size_t fine_bytes(uint32_t dim) { return padded(dim) * (dim > WIDEST_NARROW ? 1 : 2) + sizeof(float); }
/* The best even step for a standard normal variable, and the range of the factors that it leaves. */
INLINE float level_step(uint32_t bits) { return bits == 4 ? 0.3352f : 0.9957f; }
INLINE float factor_step(uint32_t width, uint32_t bits) { return (bits == 4 ? 0.01f : 0.02f) / sqrtf(width); }
INLINE float usual_factor(uint32_t bits) { return bits == 4 ? 1.012f : 1.135f; }
INLINE float least_factor(uint32_t width, uint32_t bits) { return usual_factor(bits) - 100 * factor_step(width, bits); }
INLINE int32_t rounded(float value) { return value + copysignf(0.5f, value); }

float squared_length(const char *vector, uint32_t bytes) {
    float sum = 0;
    FOR(i, bytes / 4) sum += ((const float *)vector)[i] * ((const float *)vector)[i];
    return sum;
}

static float largest(const float *values, size_t count) {
    uint32_t most = 0; /* magnitudes sort as their bits do, and integers vectorise */
    FOR(i, count) most = MAX(most, ((const uint32_t *)values)[i] & INT32_MAX);
    return MAX(*(float *)&most, 1e-30f);
}

/* What has no direction that floats can tell becomes zero. */
static bool normalise(float *values, size_t width) {
    float length = sqrtf(squared_length((char *)values, 4 * width)), scale = 1 / length;
    bool has_direction = length > 1e-15f && length < INFINITY;
    FOR(i, width) values[i] = has_direction ? values[i] * scale : 0;
    return has_direction;
}

INLINE void butterflies(const float *restrict from, float *restrict to, size_t half, size_t stride, size_t apart) {
    FOR(i, half / LANES * LANES) {
        to[i] = (from[stride * i] + from[stride * i + apart]) * (float)M_SQRT1_2;
        to[half + i] = (from[stride * i] - from[stride * i + apart]) * (float)M_SQRT1_2;
    }
}

/* Rounds of random signs and a Hadamard transform. A width that is no power of two is covered from alternate ends. */
static bool rotate(const char *vector, uint32_t dim, const float *signs, float *turned) {
    float buffers[2][MAX_DIM] __attribute__((aligned(LINE)));
    size_t width = padded(dim), passes = 63 - __builtin_clzll(width), size = (size_t)1 << passes;
    memset(mempcpy(turned, vector, 4 * dim), 0, 4 * (width - dim));
    if (!normalise(turned, width)) return false;
    FOR(round, size == width ? 3 : 4) {
        float *some = turned + round % 2 * (width - size);
        FOR(i, size) buffers[0][i] = some[i] * signs[round * MAX_DIM + i];
        FOR(n, passes) butterflies(buffers[n % 2], n + 1 == passes ? some : buffers[1 - n % 2], size / 2, 2, 1);
        if (size < width) butterflies(memcpy(buffers[0], turned, 4 * width), turned, width / 2, 1, width / 2);
    }
    return true;
}

/* The factor makes the code's product with its own vector 1, which takes the bias out of every estimate. */
static void encode(const float *restrict turned, uint32_t dim, uint32_t bits, uint32_t number, uint32_t *lane,
                   size_t apart) {
    uint32_t width = padded(dim), fours[MAX_DIM / 4];
    int32_t top = (1 << bits) - 1;
    float steps = sqrtf(width) / level_step(bits), product = 0;
    FOR(i, width) {
        int32_t level = turned[i] * steps + (top + 1) / 2;
        ((uint8_t *)fours)[i] = level = MIN(top, MAX(0, level));
        product += (level - 0.5f * top) * turned[i];
    }
    FOR(i, width * bits / 32) {
        const uint32_t *some = fours + i * (bits == 4 ? 2 : 4);
        lane[apart * (1 + i)] = some[0] | some[1] << bits | (bits == 4 ? 0 : some[2] << 4 | some[3] << 6);
    }
    float factor = product > 0 ? (steps / product - least_factor(width, bits)) / factor_step(width, bits) + 0.5f : 0;
    *lane = number << 8 | (uint32_t)MIN(255, MAX(1, factor));
}

static void encode_fine(const float *restrict turned, uint32_t dim, char *restrict fine) {
    float steps = (dim > WIDEST_NARROW ? INT8_MAX : INT16_MAX) / largest(turned, padded(dim)), squares = 0;
    FOR(i, padded(dim)) {
        int32_t level = rounded(turned[i] * steps);
        if (dim > WIDEST_NARROW) ((int8_t *)fine)[i] = level;
        else ((Fine *)fine)[i] = level;
        squares += (float)level * level;
    }
    float scale = squares ? ONE / sqrtf(squares) : 0;
    memcpy(fine + fine_bytes(dim) - sizeof scale, &scale, sizeof scale);
}

/* Each row's code is its factor, then its word of every line of a block. Either output may be null. */
void encode_rows(const char *vectors, uint32_t count, uint32_t dim, uint32_t bits, const float *signs, uint32_t *codes,
                 char *fines) {
    float turned[MAX_DIM] __attribute__((aligned(LINE)));
    FOR(i, count) {
        rotate(vectors + 4 * i * dim, dim, signs, turned);
        if (codes) encode(turned, dim, bits, 0, codes + i * block_lines(dim, bits), 1);
        if (fines) encode_fine(turned, dim, fines + i * fine_bytes(dim));
    }
}

/* Never inlined, so that equal vectors get the very same score, from memory or from the disk. */
static __attribute__((noinline)) int32_t fine_score(const char *fine, const float *turned, uint32_t dim) {
    float sum = 0, scale;
    FOR(i, padded(dim)) sum += (dim > WIDEST_NARROW ? ((const int8_t *)fine)[i] : ((const Fine *)fine)[i]) * turned[i];
    memcpy(&scale, fine + fine_bytes(dim) - sizeof scale, sizeof scale);
    return fabsf(sum * scale) < 1.5f * ONE ? sum * scale : 0;
}

/* Gives ranks the scores that their vectors, which were read from the disk, would have got in memory. */
void score_vectors(const Work *work, const char *vectors, int64_t *ranks, uint32_t count) {
    uint32_t dim = work->asked.vector_bytes / 4;
    char fine[2 * MAX_DIM + sizeof(float)] __attribute__((aligned(LINE)));
    FOR(i, count) {
        encode_rows(vectors + 4 * i * dim, 1, dim, 4, work->signs, 0, fine);
        ranks[i] = rank_of(fine_score(fine, work->turned, dim), ranks[i]);
    }
}

static void make_probe(Work *work, uint32_t dim) {
    float steps = 1 / (work->probe_scale = largest(work->turned, padded(dim)) / INT8_MAX);
    work->probe_sum = 0;
    FOR(i, padded(dim)) work->probe_sum += work->probe[i] = rounded(work->turned[i] * steps);
}

static void probe_of_row(Work *restrict work, Offset row, uint32_t dim, uint32_t bits) {
    int32_t top = (1 << bits) - 1, squares = work->probe_sum = 0;
    uint32_t *four = (uint32_t *)work->probe;
    FOR(line, block_lines(dim, bits) - 1)
        for (uint32_t shift = 0; shift < 8; shift += bits)
            *four++ = *(const uint32_t *)(work->arena + row + LINE * (1 + line)) >> shift & 0x01010101 * top;
    FOR(i, padded(dim)) {
        work->probe_sum += work->probe[i] = 2 * work->probe[i] - top;
        squares += work->probe[i] * work->probe[i];
    }
    work->probe_scale = sqrtf(usual_factor(bits) / squares);
}

/* Of the lanes from `first` on: whether each holds a row. */
INLINE Ints holding(const char *arena, Lanes block, size_t first) {
    Ints tags = *(const Ints *)(arena + (block >> 16) + 4 * first);
    return ((*(const Ints *)(LANE_BITS + first) & (uint16_t)block) != 0) & (tags != 0);
}
INLINE uint32_t total(Ints values) {
    uint32_t sum = 0;
    FOR(i, WIDE) sum += values[i];
    return sum;
}

/* Adds up the codes of so few blocks that no byte overflows. */
INLINE void sum_blocks(const char *arena, const Lanes *blocks, size_t count, size_t lines, size_t bits, int32_t *sums) {
    Ints masks[LANES], rows = {0};
    int32_t parts = LANES / WIDE, top = (1 << bits) - 1;
    FOR(b, count) fetch(arena + (blocks[b] >> 16), LINE * lines);
    FOR(i, count * parts) rows -= masks[i] = holding(arena, blocks[i / parts], i % parts * WIDE);
    for (size_t line = 1, middle = top * total(rows); line < lines; line++)
        for (size_t shift = 0; shift < 8; shift += bits) {
            Ints bytes = {0};
            FOR(i, count * parts)
                bytes += (((Ints *)(arena + (blocks[i / parts] >> 16) + LINE * line))[i % parts] & masks[i]) >> shift &
                         0x01010101 * top;
            uint32_t halves[2] = {total(bytes & 0x00FF00FF), total(bytes >> 8 & 0x00FF00FF)};
            FOR(byte, 4) *sums++ += 2 * (uint16_t)(halves[byte % 2] >> byte / 2 * 16) - middle;
        }
}

/* Makes each of the lists' centroids the mean of its lanes. The sums are integers, so the result can be checked. */
void average(const char *arena, const Lanes *lanes, const uint32_t *starts, const uint32_t *lists, uint32_t count,
             uint32_t dim, uint32_t bits, char *centroids) {
    size_t lines = block_lines(dim, bits), width = padded(dim);
    int32_t sums[MAX_DIM];
    float mean[MAX_DIM];
    FOR(i, count) {
        uint32_t *centroid = (uint32_t *)(centroids + lists[i] / LANES * lines * LINE) + lists[i] % LANES;
        memset(sums, 0, 4 * width);
        for (size_t at = starts[lists[i]], end = starts[lists[i] + 1]; at < end; at += WIDE)
            sum_blocks(arena, lanes + at, MIN(WIDE, end - at), lines, bits, sums);
        FOR(d, width) mean[d] = sums[d];
        if (normalise(mean, width)) encode(mean, dim, bits, lists[i], centroid, LANES);
        else
            FOR(line, lines) centroid[LANES * line] = 0;
    }
}

/* Estimates of the cosine, for every lane of the queued blocks, which are fetched some way ahead. */
INLINE void score_with(const Work *work, size_t count, uint32_t dim, uint32_t bits, int32_t *scores) {
    const char *arena = work->arena;
    size_t width = padded(dim), lines = block_lines(dim, bits), lead = 128 / lines + 1, fields = 8 / bits;
    float scale = work->probe_scale * level_step(bits) / sqrtf(width) * ONE / 2;
    float step = scale * factor_step(width, bits), least = scale * least_factor(width, bits);
    int32_t top = (1 << bits) - 1, offset = top * work->probe_sum, later = WIDE == 16; /* it can multiply whole bytes */
    FOR(b, MIN(lead, count)) fetch(arena + (work->queue[b] >> 16), LINE * lines);
    for (size_t lane = 0; lane < count * LANES; lane += WIDE) {
        size_t b = lane / LANES, first = WIDE == LANES ? 0 : lane % LANES;
        const char *block = arena + (work->queue[b] >> 16) + 4 * first;
        const char *ahead = arena + (work->queue[MIN(b + lead, count - 1)] >> 16);
        const int32_t *fours = (const int32_t *)work->probe;
        Ints sums[4] = {0}, tags = *(const Ints *)block, dots = {0};
        __builtin_prefetch(ahead, 0, 2);
        for (size_t line = 1; line < lines; line += bits, fours += 8)
#pragma GCC unroll 8
            for (size_t i = 0; i < 8; i++) {
                size_t at = LINE * (line + i / fields), shift = i % fields * bits;
                if (!shift) __builtin_prefetch(ahead + at, 0, 2);
                Ints code = *(const Ints *)(block + at);
                code = later ? code & (int32_t)(0x01010101u * top << shift) : code >> shift & 0x01010101 * top;
                sums[i % 4] = DOT4(sums[i % 4], code, fours[i]);
            }
        FOR(i, 4) dots += sums[i] >> later * i % fields * bits;
        Floats factors = __builtin_convertvector(tags & 255, Floats) * step + least;
        Ints estimates = __builtin_convertvector(__builtin_convertvector(2 * dots - offset, Floats) * factors, Ints);
        Ints counts = holding(arena, work->queue[b], first);
        *(Ints *)(scores + lane) = (estimates & counts) | (NOTHING & ~counts);
    }
}

static void score_blocks(Work *work, const Part *part, size_t count, int32_t *scores) {
    if (part->bits == 2) score_with(work, count, part->dim, 2, scores);
    else score_with(work, count, part->dim, 4, scores);
}
