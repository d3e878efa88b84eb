/* Loops over vectors: the fixed rotation, the untrained codes and their products, and the lanes that hold them. */
#include "kernel.h"

#if defined(__AVX512VNNI__)
#define WIDE 16
#define LOOK_UP(table, nibbles) (Bytes) _mm512_shuffle_epi8((__m512i)(table), (__m512i)(nibbles))
#define BETWEEN(some, low, above) _mm512_cmplt_epu32_mask((__m512i)(some - low), _mm512_set1_epi32(above - low))
#elif defined(__AVX2__)
#define WIDE 8
#define LOOK_UP(table, nibbles) (Bytes) _mm256_shuffle_epi8((__m256i)(table), (__m256i)(nibbles))
#define BETWEEN(some, low, above) _mm256_movemask_ps((__m256)(some + (INT32_MIN - low) < above - low + INT32_MIN))
#else
#define WIDE 4
#ifdef __clang__
#define __builtin_shuffle __builtin_shufflevector
#endif
#define LOOK_UP(table, nibbles) __builtin_shuffle(table, nibbles)
#define BITS_OF(flags) (((flags)[0] & 1) | ((flags)[1] & 2) | ((flags)[2] & 4) | ((flags)[3] & 8))
#define BETWEEN(some, low, above) BITS_OF((some >= low) & (some < above))
#endif
#ifdef __AVX2__
#define WIDEN(shorts) (EightInts) _mm256_cvtepu16_epi32((__m128i)(shorts))
#define PRODUCTS(bytes, values) (SixteenSums) _mm256_maddubs_epi16((__m256i)(bytes), (__m256i)(values))
#else
#define WIDEN(shorts) __builtin_convertvector(shorts, EightInts)
#define PRODUCTS(bytes, values) \
    ((SixteenSums)(bytes) & 1) * ((SixteenSums)(values) << 8 >> 8) + \
        ((SixteenSums)(bytes) >> 8) * ((SixteenSums)(values) >> 8)
#endif
#define VECTOR(type, bytes) type __attribute__((vector_size(bytes), aligned(1), may_alias))
typedef VECTOR(int32_t, 4 * WIDE) Ints;
typedef VECTOR(uint16_t, 4 * WIDE) Shorts;
typedef VECTOR(uint8_t, 4 * WIDE) Bytes;
typedef VECTOR(int8_t, 4 * WIDE) SignedBytes;
typedef VECTOR(int32_t, 32) EightInts;
typedef VECTOR(float, 32) EightFloats;
typedef VECTOR(uint16_t, 16) EightShorts;
typedef VECTOR(int16_t, 32) SixteenSums;
typedef VECTOR(uint64_t, 16) TwoWords;
typedef int16_t Fine __attribute__((aligned(1)));
enum { MOST_WORDS = MAX_DIM / 8, MOST_VALUE = 31 }; /* of a code; and of a probe, so that eight add up within a byte */

uint32_t api_checksum(void) { return API_CHECKSUM; }

/* The best even step for a standard normal variable, and the range of the factors that it leaves. */
INLINE float level_step(uint32_t bits) { return bits == 4 ? 0.3352f : 0.9957f; }
INLINE float factor_step(uint32_t width, uint32_t bits) { return (bits == 4 ? 0.01f : 0.02f) / sqrtf(width); }
INLINE float usual_factor(uint32_t bits) { return bits == 4 ? 1.012f : 1.135f; }
INLINE float least_factor(uint32_t width, uint32_t bits) { return usual_factor(bits) - 100 * factor_step(width, bits); }
INLINE int32_t rounded(float value) { return value + copysignf(0.5f, value); }

/* A plane has one bit of every level, and the highest comes first. One bit of each byte of a word stands for four
   dimensions in a row, which begin here. That order makes planes and stored codes each other's transposes. */
INLINE size_t first_of_four(size_t bit, size_t words, uint32_t bits) {
    return 4 * ((bit % bits * words + bit / 8) * (8 / bits) + bit % 8 / bits);
}
INLINE void planes_of(const uint32_t *restrict code, size_t words, uint32_t bits, uint32_t *restrict planes) {
    FOR(plane, bits) FOR(i, words) {
        uint32_t word = 0;
        FOR(piece, bits) word |= (code[piece * words + i] >> (bits - 1 - plane) & ~0u / ((1 << bits) - 1)) << piece;
        planes[plane * words + i] = word;
    }
}

/* Gives 32 levels, a byte for each, as far as `count` planes tell them. */
INLINE void levels_of(const char *planes, size_t word, size_t words, uint32_t count, EightInts *levels) {
    *levels = (EightInts){0};
    FOR(plane, count) {
        int32_t bits;
        memcpy(&bits, planes + 4 * (plane * words + word), 4);
        *levels += *levels + (bits >> (EightInts){0, 1, 2, 3, 4, 5, 6, 7} & 0x01010101);
    }
}

/* Copies a lane's planes into its block, or out of it. The first `abreast` of them lie in columns. */
INLINE void move_planes(char *block, size_t lane, char *planes, uint32_t dim, uint32_t bits, uint32_t abreast, bool in) {
    size_t bytes = padded(dim) / 8 * abreast, more = padded(dim) / 8 * bits - bytes;
    char *column = block + LINE + lane % 8 * 2 + lane / 8, *rest = block + LINE + LANES * bytes + lane * more;
    FOR(i, bytes / 4) FOR(j, 4)
        if (in) column[LANES * (4 * i + j)] = planes[4 * i + j];
        else planes[4 * i + j] = column[LANES * (4 * i + j)];
    in ? memcpy(rest, planes + bytes, more) : memcpy(planes + bytes, rest, more);
}

/* Puts a code as it is stored, a tag and then whole levels, into a lane. */
void put_code(char *block, size_t lane, const uint32_t *code, uint32_t number, uint32_t dim, uint32_t bits,
              uint32_t abreast) {
    uint32_t planes[MOST_WORDS];
    bits == 4 ? planes_of(code + 1, padded(dim) / 32, 4, planes) : planes_of(code + 1, padded(dim) / 32, 2, planes);
    move_planes(block, lane, (char *)planes, dim, bits, abreast, true);
    __atomic_store_n((uint32_t *)block + lane, number << 8 | *code % 256, __ATOMIC_RELEASE);
}

/* Makes blocks of stored codes that lie end to end, and have their rows' numbers. */
void arrange_blocks(char *blocks, uint32_t count, uint32_t dim, uint32_t bits) {
    uint32_t codes[LANES * (1 + MOST_WORDS)], lines = block_lines(dim, bits);
    for (char *block = blocks; count--; block += LINE * lines) {
        memcpy(codes, block, LINE * lines);
        FOR(lane, LANES) put_code(block, lane, codes + lane * lines, codes[lane * lines] >> 8, dim, bits, ABREAST(bits));
    }
}

float squared_length(const char *vector, uint32_t bytes) {
    float sum = 0;
    FOR(i, bytes / 4) sum += ((const float *)vector)[i] * ((const float *)vector)[i];
    return sum;
}

static float largest(const float *values, size_t count) {
    union {
        uint32_t bits;
        float value;
    } most = {0}; /* magnitudes sort as their bits do, and integers vectorise */
    FOR(i, count) most.bits = MAX(most.bits, ((const uint32_t *)values)[i] & INT32_MAX);
    return MAX(most.value, 1e-30f);
}

static void normalise(float *values, size_t width) {
    float length = sqrtf(squared_length((char *)values, 4 * width)), scale = 1 / length;
    if (length > 0 && length < INFINITY)
        FOR(i, width) values[i] *= scale;
    else memset(values, 0, 4 * width);
}

INLINE void butterflies(const float *restrict from, float *restrict to, size_t half, size_t stride, size_t apart) {
    FOR(group, half / LANES)
        FOR(lane, LANES) {
            size_t i = group * LANES + lane;
            float a = from[stride * i], b = from[stride * i + apart];
            to[i] = (a + b) * (float)M_SQRT1_2, to[half + i] = (a - b) * (float)M_SQRT1_2;
        }
}

/* Random signs and Hadamard transforms. A width that is no power of two is covered from alternate ends. */
void rotate(const char *vector, uint32_t dim, const float *signs, float *turned) {
    float buffers[2][MAX_DIM] __attribute__((aligned(LINE)));
    size_t width = padded(dim), passes = 63 - __builtin_clzll(width), size = (size_t)1 << passes;
    memset((float *)memcpy(turned, vector, 4 * dim) + dim, 0, 4 * (width - dim));
    normalise(turned, width);
    FOR(round, size == width ? 3 : 4) {
        float *some = turned + round % 2 * (width - size);
        FOR(i, size) buffers[0][i] = some[i] * signs[round * MAX_DIM + i];
        FOR(pass, passes)
            butterflies(buffers[pass % 2], pass + 1 == passes ? some : buffers[1 - pass % 2], size / 2, 2, 1);
        if (size < width) butterflies(memcpy(buffers[0], turned, 4 * width), turned, width / 2, 1, width / 2);
    }
}

/* The factor makes the code's product with its own vector 1, which takes the bias out of every estimate. */
void encode(const float *turned, uint32_t dim, uint32_t bits, uint32_t *code) {
    uint32_t width = padded(dim), fours[MAX_DIM / 4];
    int32_t top = (1 << bits) - 1;
    float steps = sqrtf(width) / level_step(bits), product = 0;
    FOR(i, width) {
        int32_t level = turned[i] * steps + (top + 1) / 2;
        ((uint8_t *)fours)[i] = level = MIN(top, MAX(0, level));
        product += (level - 0.5f * top) * turned[i];
    }
    if (bits == 4)
        FOR(i, width / 8) code[1 + i] = fours[2 * i] | fours[2 * i + 1] << 4;
    else
        FOR(i, width / 16)
            code[1 + i] = fours[4 * i] | fours[4 * i + 1] << 2 | fours[4 * i + 2] << 4 | fours[4 * i + 3] << 6;
    float factor = product > 0 ? (steps / product - least_factor(width, bits)) / factor_step(width, bits) + 0.5f : 0;
    *code = MIN(255, MAX(1, factor));
}

void encode_fine(const float *turned, uint32_t dim, char *fine) {
    float steps = INT16_MAX / largest(turned, padded(dim)), squares = 0;
    FOR(i, padded(dim)) {
        float value = ((Fine *)fine)[i] = rounded(turned[i] * steps);
        squares += value * value;
    }
    float scale = squares ? PRECISE / sqrtf(squares) : 0;
    memcpy(fine + 2 * padded(dim), &scale, sizeof scale);
}

/* Never inlined, so that equal vectors get the very same score, from memory or from the disk. */
__attribute__((noinline)) int32_t fine_score(const char *fine, const float *turned, uint32_t dim) {
    float sum = 0, scale;
    FOR(i, padded(dim)) sum += ((const Fine *)fine)[i] * turned[i];
    memcpy(&scale, fine + 2 * padded(dim), sizeof scale);
    return fabsf(sum * scale) < 1.5f * PRECISE ? sum * scale : 0;
}

/* Leaves the direction of what lies across the axis, and returns how much lies along it. */
static float split(float *restrict turned, size_t width, const float *axis) {
    float along = 0;
    FOR(i, width) along += turned[i] * axis[i];
    FOR(i, width) turned[i] -= along * axis[i];
    normalise(turned, width);
    return along;
}

/* The rotated vectors of some rows. `vectors` has those of the rows that are on disk. */
void turn_rows(const char *arena, const Row *rows, uint32_t count, const char *vectors, uint32_t dim, const float *signs,
               float *restrict turned) {
    for (const Row *row = rows; row < rows + count; row++, turned += padded(dim)) {
        if (row->place >= ON_DISK) {
            rotate(vectors, dim, signs, turned), vectors += 4 * dim;
            continue;
        }
        const Fine *fine = (const Fine *)(arena + (row->place >> HIT_BITS) - 8 - fine_bytes(dim));
        FOR(i, padded(dim)) turned[i] = fine[i];
        normalise(turned, padded(dim));
    }
}

/* Each lane has one more line, for how much of its vector lies along the axis. It zeroes `turned`. */
void encode_across(char *arena, const Offset *tags, const uint32_t *numbers, uint32_t count, float *turned, uint32_t dim,
                   uint32_t bits, Offset axis) {
    for (size_t i = 0; i < count; i++, turned += padded(dim)) {
        float *lane = (float *)(arena + tags[i]);
        uint32_t code[1 + MOST_WORDS];
        lane[LANES * block_lines(dim, bits)] = split(turned, padded(dim), (const float *)(arena + axis));
        encode(turned, dim, bits, code);
        put_code(arena + BLOCK_OF(tags[i]), LANE_OF(tags[i]), code, numbers[i], dim, bits, ABREAST(bits));
        memset(turned, 0, 4 * padded(dim));
    }
}

/* Both of those, for the rows that have a vector. Their codes go to `blocks`, from `lane` on. */
void encode_new_across(char *arena, const Row *rows, const uint32_t *numbers, uint32_t count, const char *vectors,
                       const float *signs, const Lanes *blocks, uint32_t lane, uint32_t dim, uint32_t bits, Offset axis) {
    float turned[MAX_DIM] __attribute__((aligned(LINE)));
    FOR(i, count) {
        const Row *row = rows + numbers[i];
        if (!(row->chunk & HAS_VECTOR)) continue;
        Offset tag = (blocks[lane / LANES] >> 16) + 4 * (lane % LANES);
        turn_rows(arena, row, 1, vectors, dim, signs, turned);
        encode_across(arena, &tag, numbers + i, 1, turned, dim, bits, axis);
        if (row->place >= ON_DISK) vectors += 4 * dim;
        lane++;
    }
}

INLINE char *tables_of(const Probe *probe) { return (char *)probe->tables + -(uintptr_t)probe->tables % LINE; }

/* For each nibble of a plane, a table of how much of its four values agrees with each pattern of signs. */
static void fill_tables(Probe *probe, size_t width) {
    Bytes spread, pattern;
    int32_t sum = 0, magnitude = 0;
    FOR(i, width) sum += probe->values[i], magnitude += __builtin_abs(probe->values[i]);
    probe->sum = sum, probe->magnitude = magnitude;
    FOR(i, 4 * WIDE) spread[i] = i / LANES, pattern[i] = i % LANES;
    FOR(nibbles, width / 16) FOR(piece, LANES / WIDE) {
        Bytes table = {0};
        FOR(bit, 4) {
            Ints four = (Ints){0} + ((const int32_t *)probe->values)[4 * nibbles + bit];
            Bytes values = LOOK_UP((Bytes)four, spread + (uint8_t)(piece * WIDE / 4));
            Bytes is_clear = (Bytes)((pattern & (uint8_t)(1 << bit)) == 0), agreeing = (values ^ is_clear) - is_clear;
            table += agreeing & (Bytes)((SignedBytes)agreeing > 0);
        }
        ((Bytes *)(tables_of(probe) + LINE * nibbles))[piece] = table;
    }
}

/* Its values are small enough that a code's whole product fits in 16 bits. Its scale takes out their rounding's bias. */
void make_probe(const float *restrict turned, uint32_t dim, uint32_t bits, const float *axis, Probe *probe) {
    float across[MAX_DIM], ordered[MAX_DIM], product = 0;
    size_t width = padded(dim);
    if (axis) {
        probe->along = split(memcpy(across, turned, 4 * width), width, axis);
        probe->across = across_of(probe->along), turned = across;
    }
    FOR(i, width / 4)
        memcpy(ordered + 4 * i, turned + (bits == 4 ? first_of_four(i, width / 32, 4) : first_of_four(i, width / 32, 2)), 16);
    float steps = MIN(MOST_VALUE / largest(ordered, width), (UINT16_MAX / ((1 << bits) - 1) - width / 2) / sqrtf(width));
    FOR(i, width) product += (probe->values[i] = rounded(ordered[i] * steps)) * ordered[i];
    probe->scale = product ? 1 / product : 0, fill_tables(probe, width);
}

void probe_of_row(const char *arena, Offset row, uint32_t dim, uint32_t bits, Probe *probe) {
    char planes[4 * MOST_WORDS];
    int32_t squares = 0;
    move_planes((char *)arena + BLOCK_OF(row), LANE_OF(row), planes, dim, bits, ABREAST(bits), false);
    FOR(i, padded(dim) / 32) levels_of(planes, i, padded(dim) / 32, bits, (EightInts *)probe->values + i);
    FOR(i, padded(dim)) {
        int8_t value = probe->values[i] = 2 * probe->values[i] - ((1 << bits) - 1);
        squares += value * value;
    }
    probe->scale = sqrtf(usual_factor(bits) / squares), fill_tables(probe, padded(dim));
}

/* A tag's factor times this `step`, plus `least`, makes an estimate of a product with levels centred on zero. */
typedef struct { float step, least; } Scale;
INLINE Scale scale_for(const Probe *probe, uint32_t dim, uint32_t bits, float more) {
    float scale = more * probe->scale * level_step(bits) / sqrtf(padded(dim)) * ONE / 2;
    return (Scale){scale * factor_step(padded(dim), bits), scale * least_factor(padded(dim), bits)};
}

/* Centroids, and the codes of narrow vectors, are few enough to be met again in the caches. */
INLINE void fetch_codes(const char *from, size_t bytes, uint32_t abreast) {
    abreast == 1 ? fetch_once(from, bytes) : fetch(from, bytes);
}

INLINE void score_with(const char *arena, const Lanes *blocks, size_t count, uint32_t dim, uint32_t bits, uint32_t abreast,
                       const Probe *probe, bool cold, Sifted *sifted, int32_t *scores) {
    size_t words = padded(dim) / 32, lines = 1 + abreast * words, lead = 128 / lines + 1;
    Scale scale = scale_for(probe, dim, bits, abreast == bits ? 1 : 2 * 1.109f); /* signs alone make a shorter vector */
    int32_t offset = ((1 << abreast) - 1) * probe->magnitude;
    FOR(b, cold ? count : 0) /* one line of each page, so that the pages are looked up side by side */
        if (!b || blocks[b] >> 28 != blocks[b - 1] >> 28) __builtin_prefetch(arena + (blocks[b] >> 16));
    FOR(b, cold ? MIN(lead, count) : 0) fetch_codes(arena + (blocks[b] >> 16), LINE * lines - 1, abreast);
    FOR(b, count) {
        const char *block = arena + (blocks[b] >> 16), *line = block;
        ptrdiff_t apart = (blocks[MIN(b + lead, count - 1)] >> 16) - (blocks[b] >> 16);
        Shorts pairs = {0}, odd = {0}; /* of bytes */
        if (cold) fetch_codes(block + apart, 0, abreast);
        FOR(plane, abreast) {
            pairs += pairs, odd += odd;
            FOR(word, words) {
                const Bytes *tables = (const Bytes *)(tables_of(probe) + 2 * LINE * word);
                line += LINE;
                if (cold) fetch_codes(line + apart, 0, abreast);
                FOR(piece, LANES / WIDE) {
                    Bytes code = ((const Bytes *)line)[piece], high = (Bytes)((Shorts)code >> 4);
                    Bytes both = LOOK_UP(tables[piece], code & 15) + LOOK_UP(tables[LANES / WIDE + piece], high & 15);
                    pairs += (Shorts)both, odd += (Shorts)both >> 8;
                }
            }
        }
        Shorts halves[2] = {pairs - (odd << 8), odd};
#pragma GCC unroll 2
        for (size_t half = 0; half < 2; half++) {
            EightShorts dots = {0};
            FOR(piece, WIDE / 4) dots += ((EightShorts *)(halves + half))[piece];
            EightInts tags = ((const EightInts *)block)[half], products = 2 * WIDEN(dots) - offset;
            EightFloats factors = __builtin_convertvector(tags & 255, EightFloats) * scale.step + scale.least;
            EightFloats cosines = __builtin_convertvector(products, EightFloats) * factors;
            EightInts estimates = __builtin_convertvector(cosines, EightInts), bit = {1, 2, 4, 8, 16, 32, 64, 128};
            EightInts counts = ((bit & (uint8_t)(blocks[b] >> 8 * half)) != 0) & (tags != 0);
            ((EightInts *)(scores + b * LANES))[half] = (estimates & counts) | (NOTHING & ~counts);
            if (sifted) ((EightInts *)sifted[b].tags)[half] = tags, ((EightShorts *)sifted[b].dots)[half] = dots;
        }
    }
}

/* Estimates of the cosine with each of some centroids. `cold` blocks are fetched some way ahead. */
void score_centroids(const char *arena, const Lanes *blocks, size_t count, uint32_t dim, uint32_t bits,
                     const Probe *probe, bool cold, int32_t *scores) {
    if (cold) score_with(arena, blocks, count, dim, bits, bits, probe, true, 0, scores);
    else score_with(arena, blocks, count, dim, bits, bits, probe, false, 0, scores);
}

/* Estimates for the lanes of the queued blocks. Those of two-bit codes are rough ones, from their signs alone. */
__attribute__((nonnull)) void sift(const char *arena, Work *work, size_t count, uint32_t dim, uint32_t bits) {
    if (bits == 2) score_with(arena, work->queue, count, dim, 2, 1, &work->probe, true, work->sifted, work->scores);
    else score_with(arena, work->queue, count, dim, 4, 4, &work->probe, true, work->sifted, work->scores);
}

/* The estimates of some sifted lanes, from both their bits. */
void refine(const char *arena, const Work *work, const uint32_t *places, size_t count, uint32_t dim, int32_t *estimates) {
    const Probe *probe = &work->probe;
    const char *rests[QUEUE_BLOCKS * LANES];
    size_t words = padded(dim) / 32, bytes = 4 * words;
    int32_t offset = 2 * probe->magnitude + probe->sum;
    Scale scale = scale_for(probe, dim, 2, 1);
    FOR(i, count) {
        rests[i] = arena + (work->queue[places[i] / LANES] >> 16) + LINE + (LANES + places[i] % LANES) * bytes;
        __builtin_prefetch(rests[i]), __builtin_prefetch(rests[i] + bytes / 2), __builtin_prefetch(rests[i] + bytes - 1);
    }
    FOR(i, count) {
        SixteenSums sums = {0};
        EightInts bits;
#pragma GCC unroll 4
        for (size_t word = 0; word < words; word++)
            levels_of(rests[i], word, words, 1, &bits), sums += PRODUCTS(bits, ((const EightInts *)probe->values)[word]);
        EightShorts eight = ((EightShorts *)&sums)[0] + ((EightShorts *)&sums)[1];
        eight += (EightShorts)((TwoWords)eight >> 32), eight += (EightShorts)((TwoWords)eight >> 16);
        estimates[i] = (int16_t)(eight[0] + eight[4]);
    }
    FOR(i, count) {
        const Sifted *known = work->sifted + places[i] / LANES;
        int32_t product = 4 * known->dots[places[i] % LANES] + 2 * estimates[i] - offset;
        estimates[i] = product * (known->tags[places[i] % LANES] % 256 * scale.step + scale.least);
    }
}

/* Of each row with every one of some centroids. */
void score_rows(const char *arena, const Offset *rows, uint32_t count, uint32_t dim, uint32_t bits, const Lanes *blocks,
                uint32_t block_count, int32_t *scores) {
    Probe probe;
    FOR(i, count) {
        probe_of_row(arena, rows[i], dim, bits, &probe);
        score_centroids(arena, blocks, block_count, dim, bits, &probe, false, scores + i * block_count * LANES);
    }
}

/* `count` is a multiple of LANES. It may read 48 values past those, and write 16 places past those that it finds. */
uint32_t places_between(const int32_t *values, size_t count, int32_t low, int32_t above, uint32_t *places) {
    uint32_t found = 0;
    for (size_t start = 0; start < count && low < above; start += 64) {
        uint64_t mask = 0;
        FOR(i, 64 / WIDE) mask |= (uint64_t)BETWEEN(((const Ints *)(values + start))[i], low, above) << i * WIDE;
        mask &= ~0ull >> (64 - MIN(64, count - start));
#if WIDE == 16
        Ints each = (Ints){0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} + (int32_t)start;
        FOR(i, mask ? 4 : 0) {
            *(Ints *)(places + found) = (Ints)_mm512_maskz_compress_epi32(mask, (__m512i)each);
            found += __builtin_popcount((uint16_t)mask), mask >>= 16, each += 16;
        }
#endif
        for (; mask; mask &= mask - 1) places[found++] = start + __builtin_ctzll(mask);
    }
    return found;
}

/* Makes each of the lists' centroids the mean of its lanes. The sums are integers, so the result can be checked. */
void average(const char *arena, const Lanes *lanes, const uint32_t *starts, const uint32_t *lists, uint32_t count,
             uint32_t dim, uint32_t bits, int of_centroids, char *centroids) {
    size_t words = padded(dim) / 32, size = LINE * block_lines(dim, bits);
    float mean[MAX_DIM];
    char planes[4 * MOST_WORDS];
    FOR(i, count) {
        uint32_t list = lists[i], code[1 + MOST_WORDS], rows = 0;
        int32_t sums[MAX_DIM];
        memset(sums, 0, 4 * padded(dim)), memset(code, 0, size / LANES);
        for (const Lanes *each = lanes + starts[list], *end = lanes + starts[list + 1]; each < end; each++) {
            char *block = (char *)arena + (*each >> 16);
            EightInts bytes[MAX_DIM / 32], levels; /* which sixteen levels cannot overflow */
            memset(bytes, 0, padded(dim)), fetch(arena + (each[each + 1 < end] >> 16), size - 1);
            FOR(lane, LANES) {
                if (!(*each >> lane & 1) || !((uint32_t *)block)[lane]) continue;
                move_planes(block, lane, planes, dim, bits, of_centroids ? bits : ABREAST(bits), false), rows++;
                FOR(word, words) levels_of(planes, word, words, bits, &levels), bytes[word] += levels;
            }
            FOR(d, padded(dim)) sums[d] += ((uint8_t *)bytes)[d];
        }
        FOR(four, 8 * words) {
            float *to = mean + (bits == 4 ? first_of_four(four, words, 4) : first_of_four(four, words, 2));
            FOR(j, 4) to[j] = 2 * sums[4 * four + j] - ((1 << bits) - 1) * (int32_t)rows;
        }
        if (rows) normalise(mean, padded(dim)), encode(mean, dim, bits, code);
        put_code(centroids + list / LANES * size, list % LANES, code, rows ? list : 0, dim, bits, bits);
    }
}

/* Copies each row to the last free lane of its home. `cursors` start at the lists' ends, and there must be room. */
void place_rows(char *arena, const Offset *rows, const uint32_t *homes, uint32_t count, uint32_t dim, uint32_t bits,
                Offset axis, Lanes *lanes, uint32_t *cursors) {
    char planes[4 * MOST_WORDS];
    size_t size = LINE * block_lines(dim, bits);
    FOR(i, count) {
        if (i + 4 < count) fetch(arena + (lanes[cursors[homes[i + 4]] - 1] >> 16), MIN(size, 32 * LINE) - 1);
        while ((uint16_t)lanes[cursors[homes[i]] - 1] == ALL_LANES) cursors[homes[i]]--;
        Lanes *home = lanes + cursors[homes[i]] - 1;
        char *block = arena + (*home >> 16);
        size_t lane = __builtin_ctzll(~*home);
        move_planes(arena + BLOCK_OF(rows[i]), LANE_OF(rows[i]), planes, dim, bits, ABREAST(bits), false);
        move_planes(block, lane, planes, dim, bits, ABREAST(bits), true);
        FOR(n, 1 + !!axis) memcpy(block + 4 * lane + n * size, arena + rows[i] + n * size, 4);
        *home |= 1 << lane;
    }
}

/* Zeroes the lanes of dead rows and takes them out of the masks. Counts them for each block, and in all. */
uint32_t zero_dead(char *arena, Lanes *lanes, uint32_t count, uint32_t dim, uint32_t bits, Offset axis,
                   const uint8_t *live, uint8_t *lost) {
    uint32_t all = 0, zeros[MOST_WORDS] = {0};
    FOR(b, count) {
        uint32_t *tags = (uint32_t *)(arena + (lanes[b] >> 16)), dead = 0;
        if (b + 8 < count) __builtin_prefetch(arena + (lanes[b + 8] >> 16));
        FOR(lane, LANES) dead |= (!live[tags[lane] >> 8] & (tags[lane] != 0)) << lane;
        for (uint32_t left = dead; left; left &= left - 1) {
            size_t lane = __builtin_ctz(left);
            tags[lane] = 0, tags[lane + (axis ? LANES * block_lines(dim, bits) : 0)] = 0;
            move_planes((char *)tags, lane, (char *)zeros, dim, bits, ABREAST(bits), true);
        }
        lanes[b] &= ~(Lanes)dead, all += lost[b] = __builtin_popcount(dead);
    }
    return all;
}

/* Counts the lanes that name an unknown row or one seen before, and those with no row that are not zero: in their tag,
   and unless `dim` is 0 in all else. Sums each block's tags. */
uint32_t check_lanes(const char *arena, const Lanes *lanes, uint32_t count, uint32_t dim, uint32_t bits, Offset axis,
                     const Known *known, uint8_t *seen, uint32_t *sums) {
    uint32_t wrong = 0, planes[MOST_WORDS], lines = dim ? block_lines(dim, bits) : 1;
    FOR(b, count) {
        const uint32_t *tags = (const uint32_t *)(arena + (lanes[b] >> 16));
        if (b + 8 < count) fetch(arena + (lanes[b + 8] >> 16), LINE * MIN(lines, 16) - 1);
        FOR(lane, LANES) {
            uint32_t tag = tags[lane], any = tag;
            if (lanes[b] >> lane & 1 && tag) {
                if (seen) wrong += !is_known(known, tag >> 8) || seen[tag >> 8]++, sums[b] += tag * tag ^ tag;
                continue;
            }
            if (dim) move_planes((char *)tags, lane, (char *)planes, dim, bits, ABREAST(bits), false);
            FOR(word, lines - 1) any |= planes[word];
            wrong += any || (axis && tags[LANES * lines + lane]);
        }
    }
    return wrong;
}
