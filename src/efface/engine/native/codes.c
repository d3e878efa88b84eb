/* Loops over vectors: the fixed rotation, the untrained codes and their products, and the lanes that hold them. */
#include "kernel.h"

#if defined(__AVX512VNNI__)
#define WIDE 16
#define SHIFT_LATER 1
#define DOT4(sums, bytes, four) (Ints) _mm512_dpbusd_epi32((__m512i)(sums), (__m512i)(bytes), _mm512_set1_epi32(four))
#define BITS_OF(flags) _mm512_movepi32_mask((__m512i)(flags))
#define BETWEEN(some, low, above) _mm512_cmplt_epu32_mask((__m512i)(some - low), _mm512_set1_epi32(above - low))
#elif defined(__AVX2__)
#define WIDE 8
#define SHIFT_LATER 0
#define PAIRS(bytes, four) _mm256_maddubs_epi16((__m256i)(bytes), _mm256_set1_epi32(four))
#define DOT4(sums, bytes, four) sums + (Ints)_mm256_madd_epi16(PAIRS(bytes, four), _mm256_set1_epi16(1))
#define BITS_OF(flags) _mm256_movemask_ps((__m256)(flags))
#else
#define WIDE 4
#define SHIFT_LATER 0
#define NTH(bytes, four, n) ((bytes) >> 8 * n & 15) * (int8_t)((four) >> 8 * n)
#define DOT4(sums, bytes, four)                                                                                        \
    sums + NTH(bytes, four, 0) + NTH(bytes, four, 1) + NTH(bytes, four, 2) + NTH(bytes, four, 3)
#define BITS_OF(flags) (((flags)[0] & 1) | ((flags)[1] & 2) | ((flags)[2] & 4) | ((flags)[3] & 8))
#endif
#ifndef BETWEEN
#define BETWEEN(some, low, above) BITS_OF((some >= low) & (some < above))
#endif
typedef int32_t Ints __attribute__((vector_size(4 * WIDE), aligned(4), may_alias));
typedef float Floats __attribute__((vector_size(4 * WIDE)));
typedef int16_t Fine __attribute__((aligned(1)));
static const int32_t LANE_BITS[LANES] = {1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 16384, 32768};

uint32_t api_checksum(void) { return API_CHECKSUM; }

int cpu_level(void) {
#ifdef __x86_64__
#define HAS(feature) __builtin_cpu_supports(feature)
    if (HAS("avx2") && HAS("fma") && HAS("bmi2") && HAS("pclmul"))
        return 1 + (HAS("avx512bw") && HAS("avx512dq") && HAS("avx512vl") && HAS("avx512vnni"));
#endif
    return 0;
}

/* The best even step for a standard normal variable, and the range of the factors that it leaves. */
INLINE float level_step(uint32_t bits) { return bits == 4 ? 0.3352f : 0.9957f; }
INLINE float factor_step(uint32_t width, uint32_t bits) { return (bits == 4 ? 0.01f : 0.02f) / sqrtf(width); }
INLINE float usual_factor(uint32_t bits) { return bits == 4 ? 1.012f : 1.135f; }
INLINE float least_factor(uint32_t width, uint32_t bits) { return usual_factor(bits) - 100 * factor_step(width, bits); }
INLINE int32_t rounded(float value) { return value + copysignf(0.5f, value); }
INLINE Ints present(Lanes lanes, size_t first) {
    return (*(const Ints *)(LANE_BITS + first) & (int32_t)(uint16_t)lanes) != 0;
}
INLINE int32_t total(Ints values) {
    int32_t sum = 0;
    FOR(i, WIDE) sum += values[i];
    return sum;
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
void encode(const float *turned, uint32_t dim, uint32_t bits, uint32_t number, uint32_t *lane) {
    uint32_t width = padded(dim), fours[MAX_DIM / 4];
    int32_t top = (1 << bits) - 1;
    float steps = sqrtf(width) / level_step(bits), product = 0;
    FOR(i, width) {
        int32_t level = turned[i] * steps + (top + 1) / 2;
        ((uint8_t *)fours)[i] = level = MIN(top, MAX(0, level));
        product += (level - 0.5f * top) * turned[i];
    }
    if (bits == 4)
        FOR(i, width / 8) lane[LANES * (1 + i)] = fours[2 * i] | fours[2 * i + 1] << 4;
    else
        FOR(i, width / 16)
            lane[LANES * (1 + i)] =
                fours[4 * i] | fours[4 * i + 1] << 2 | fours[4 * i + 2] << 4 | fours[4 * i + 3] << 6;
    float factor = product > 0 ? (steps / product - least_factor(width, bits)) / factor_step(width, bits) + 0.5f : 0;
    *lane = number << 8 | (uint32_t)MIN(255, MAX(1, factor));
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
        lane[LANES * block_lines(dim, bits)] = split(turned, padded(dim), (const float *)(arena + axis));
        encode(turned, dim, bits, numbers[i], (uint32_t *)lane);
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

void make_probe(const float *restrict turned, uint32_t dim, const float *axis, Probe *probe) {
    float across[MAX_DIM];
    if (axis) {
        probe->along = split(memcpy(across, turned, 4 * padded(dim)), padded(dim), axis);
        probe->across = across_of(probe->along), turned = across;
    }
    float steps = INT8_MAX / largest(turned, padded(dim));
    int32_t sum = 0;
    FOR(i, padded(dim)) sum += probe->values[i] = rounded(turned[i] * steps);
    probe->scale = 1 / steps, probe->sum = sum;
}

void probe_of_row(const char *row, uint32_t dim, uint32_t bits, Probe *probe) {
    int32_t top = (1 << bits) - 1, sum = 0, squares = 0;
    uint32_t *four = (uint32_t *)probe->values;
    FOR(line, block_lines(dim, bits) - 1)
        for (uint32_t shift = 0; shift < 8; shift += bits)
            *four++ = *(const uint32_t *)(row + LINE * (1 + line)) >> shift & 0x01010101 * top;
    FOR(i, padded(dim)) {
        int8_t value = probe->values[i] = 2 * probe->values[i] - top;
        sum += value, squares += value * value;
    }
    probe->scale = sqrtf(usual_factor(bits) / squares), probe->sum = sum;
}

/* Centroids, and the codes of narrow vectors, are few enough to be met again in the caches. */
INLINE void fetch_codes(const char *from, size_t bytes, uint32_t bits) {
    bits == CENTROID_BITS ? fetch(from, bytes) : fetch_once(from, bytes);
}

INLINE void score_with(const char *arena, const Lanes *blocks, size_t count, uint32_t dim, uint32_t bits,
                       const Probe *probe, bool cold, int32_t *scores) {
    size_t width = padded(dim), lines = block_lines(dim, bits), lead = 128 / lines + 1, fields = 8 / bits;
    float scale = probe->scale * level_step(bits) / sqrtf(width) * ONE / 2;
    float step = scale * factor_step(width, bits), least = scale * least_factor(width, bits);
    int32_t top = (1 << bits) - 1, offset = top * probe->sum;
    FOR(b, cold ? MIN(lead, count) : 0) fetch_codes(arena + (blocks[b] >> 16), LINE * lines - 1, bits);
    FOR(b, count)
        for (size_t first = 0; first < LANES; first += WIDE) {
            const char *block = arena + (blocks[b] >> 16) + 4 * first,
                       *ahead = arena + (blocks[MIN(b + lead, count - 1)] >> 16);
            const int32_t *fours = (const int32_t *)probe->values;
            Ints sums[4] = {0}, tags = *(const Ints *)block, dots = {0};
            if (cold && !first) fetch_codes(ahead, 0, bits);
            for (size_t line = 1; line < lines; line += bits, fours += 8)
#pragma GCC unroll 8
                for (size_t i = 0; i < 8; i++) {
                    size_t at = LINE * (line + i / fields), shift = i % fields * bits;
                    if (cold && !first && !shift) fetch_codes(ahead + at, 0, bits);
                    Ints code = *(const Ints *)(block + at);
                    code =
                        SHIFT_LATER ? code & (int32_t)(0x01010101u * top << shift) : code >> shift & 0x01010101 * top;
                    sums[i % 4] = DOT4(sums[i % 4], code, fours[i]);
                }
            for (size_t i = 0; i < 4; i++) dots += sums[i] >> SHIFT_LATER * i % fields * bits;
            Floats factors = __builtin_convertvector(tags & 255, Floats) * step + least;
            Ints estimates =
                __builtin_convertvector(__builtin_convertvector(2 * dots - offset, Floats) * factors, Ints);
            Ints counts = present(blocks[b], first) & (tags != 0);
            *(Ints *)(scores + b * LANES + first) = (estimates & counts) | (NOTHING & ~counts);
        }
}

/* Estimates of the cosine, for every lane. `cold` blocks are fetched some way ahead. */
void score_blocks(const char *arena, const Lanes *blocks, size_t count, uint32_t dim, uint32_t bits, const Probe *probe,
                  bool cold, int32_t *scores) {
    if (bits == 2) score_with(arena, blocks, count, dim, 2, probe, true, scores);
    else if (cold) score_with(arena, blocks, count, dim, 4, probe, true, scores);
    else score_with(arena, blocks, count, dim, 4, probe, false, scores);
}

/* Of each row with every one of some centroids. */
void score_rows(const char *arena, const Offset *rows, uint32_t count, uint32_t dim, uint32_t bits, const Lanes *blocks,
                uint32_t block_count, int32_t *scores) {
    Probe probe;
    FOR(i, count) {
        probe_of_row(arena + rows[i], dim, bits, &probe);
        score_blocks(arena, blocks, block_count, dim, CENTROID_BITS, &probe, false, scores + i * block_count * LANES);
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

/* Adds up the levels of some blocks, byte by byte, and returns how many rows they hold. */
INLINE int32_t sum_lanes(const char *arena, const Lanes *lanes, size_t count, size_t lines, uint32_t bits,
                         int32_t *sum) {
    Ints rows = {0};
    FOR(b, count) fetch(arena + (lanes[b] >> 16), LINE * lines - 1);
    FOR(line, lines) {
        Ints sums[4] = {0};
        FOR(b, count) for (size_t first = 0; first < LANES; first += WIDE) {
            Ints code = *(const Ints *)(arena + (lanes[b] >> 16) + LINE * line + 4 * first) & present(lanes[b], first);
            if (!line) rows -= code != 0;
            FOR(i, 8 / bits) sums[i] += code >> i * bits & 0x01010101 * ((1 << bits) - 1);
        }
        FOR(i, line ? 8 / bits : 0) {
            uint32_t even = total(sums[i] & 0x00FF00FF), odd = total(sums[i] >> 8 & 0x00FF00FF);
            sum[0] += even & 0xFFFF, sum[1] += odd & 0xFFFF, sum[2] += even >> 16, sum[3] += odd >> 16, sum += 4;
        }
    }
    return total(rows);
}

/* Makes each of the lists' centroids the mean of its lanes. The sums are integers, so the result can be checked. */
void average(const char *arena, const Lanes *lanes, const uint32_t *starts, const uint32_t *lists, uint32_t count,
             uint32_t dim, uint32_t bits, char *centroids) {
    float sum[MAX_DIM];
    size_t lines = block_lines(dim, bits), wide = block_lines(dim, CENTROID_BITS);
    FOR(i, count) {
        uint32_t list = lists[i], blocks = starts[list + 1] - starts[list];
        uint32_t *lane = (uint32_t *)(centroids + list / LANES * wide * LINE) + list % LANES;
        int32_t levels[MAX_DIM], rows = 0;
        memset(levels, 0, 4 * padded(dim));
        for (size_t done = 0; done < blocks; done += WIDE) { /* so that no byte overflows */
            const Lanes *some = lanes + starts[list] + done;
            rows += bits == 4 ? sum_lanes(arena, some, MIN(WIDE, blocks - done), lines, 4, levels)
                              : sum_lanes(arena, some, MIN(WIDE, blocks - done), lines, 2, levels);
        }
        FOR(d, padded(dim)) sum[d] = 2 * levels[d] - ((1 << bits) - 1) * rows;
        if (rows) normalise(sum, padded(dim)), encode(sum, dim, CENTROID_BITS, list, lane);
        else FOR(line, wide) lane[LANES * line] = 0;
    }
}

/* Copies each row to the last free lane of its home. `cursors` start at the lists' ends, and there must be room. */
void place_rows(char *arena, const Offset *rows, const uint32_t *homes, uint32_t count, uint32_t lines, Lanes *lanes,
                uint32_t *cursors) {
    FOR(i, count) {
        if (i + 4 < count) fetch(arena + (lanes[cursors[homes[i + 4]] - 1] >> 16), LINE * MIN(lines, 32) - 1);
        while ((uint16_t)lanes[cursors[homes[i]] - 1] == ALL_LANES) cursors[homes[i]]--;
        Lanes *block = lanes + cursors[homes[i]] - 1;
        uint32_t lane = __builtin_ctzll(~*block);
        FOR(line, lines) memcpy(arena + (*block >> 16) + LINE * line + 4 * lane, arena + rows[i] + LINE * line, 4);
        *block |= 1 << lane;
    }
}

/* Zeroes the lanes of dead rows and takes them out of the masks. Counts them for each block, and in all. */
uint32_t zero_dead(char *arena, Lanes *lanes, uint32_t count, uint32_t lines, const uint8_t *live, uint8_t *lost) {
    uint32_t all = 0;
    FOR(b, count) {
        uint32_t *block = (uint32_t *)(arena + (lanes[b] >> 16)), dead = 0;
        if (b + 8 < count) __builtin_prefetch(arena + (lanes[b + 8] >> 16));
        FOR(lane, LANES) dead |= (!live[block[lane] >> 8] & (block[lane] != 0)) << lane;
        FOR(line, dead ? lines : 0)
            FOR(part, LANES / WIDE) ((Ints *)(block + LANES * line))[part] &= ~present(dead, part * WIDE);
        lanes[b] &= ~(Lanes)dead, all += lost[b] = __builtin_popcount(dead);
    }
    return all;
}

/* Counts the lanes that name an unknown row or one seen before, and those with no row whose first `lines` are not all
   zero. Sums each block's tags. */
uint32_t check_lanes(const char *arena, const Lanes *lanes, uint32_t count, uint32_t lines, const Known *known,
                     uint8_t *seen, uint32_t *sums) {
    uint32_t wrong = 0;
    FOR(b, count) {
        const uint32_t *tags = (const uint32_t *)(arena + (lanes[b] >> 16));
        if (b + 8 < count) fetch(arena + (lanes[b + 8] >> 16), LINE * MIN(lines, 16) - 1);
        FOR(part, LANES / WIDE) {
            Ints any = {0}, empty = ~present(lanes[b], part * WIDE) | (((const Ints *)tags)[part] == 0);
            FOR(line, BITS_OF(empty) ? lines : 0) any |= ((const Ints *)(tags + LANES * line))[part];
            wrong += __builtin_popcount(BITS_OF((any & empty) != 0));
            for (uint32_t full = seen ? BITS_OF(~empty) : 0; full; full &= full - 1) {
                uint32_t tag = tags[part * WIDE + __builtin_ctz(full)];
                wrong += !is_known(known, tag >> 8) || seen[tag >> 8]++, sums[b] += tag * tag ^ tag;
            }
        }
    }
    return wrong;
}
