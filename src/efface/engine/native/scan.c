/* The inner loops: products of one or a few probes with blocks of codes. The only code that differs by processor. */
#include "layout.h"

#if defined(__AVX512VNNI__)
#define WIDE 16
#elif defined(__AVX2__)
#define WIDE 8
#else
#define WIDE 4
#endif

typedef int32_t Ints __attribute__((vector_size(4 * WIDE), may_alias));
typedef uint32_t Words __attribute__((vector_size(4 * WIDE), may_alias));
typedef float Floats __attribute__((vector_size(4 * WIDE), may_alias));

#if WIDE > 4
#include <immintrin.h>

static inline int32_t four(const int8_t *values) {
    int32_t packed;
    memcpy(&packed, values, sizeof packed);
    return packed;
}
#endif

/* Adds to each lane the products of its four bytes, all below 128, with four values. */
static inline Ints multiply_add(Ints sums, Ints bytes, const int8_t *values) {
#if WIDE == 16
    return (Ints)_mm512_dpbusd_epi32((__m512i)sums, (__m512i)bytes, _mm512_set1_epi32(four(values)));
#elif WIDE == 8
    __m256i pairs = _mm256_maddubs_epi16((__m256i)bytes, _mm256_set1_epi32(four(values)));
    return sums + (Ints)_mm256_madd_epi16(pairs, _mm256_set1_epi16(1));
#else
    for (int i = 0; i < 4; i++) sums += (bytes >> 8 * i & 127) * values[i];
    return sums;
#endif
}

static inline uint32_t at_least(Floats scores, float floor) {
#if WIDE == 16
    return _mm512_cmp_ps_mask(scores, _mm512_set1_ps(floor), _CMP_GE_OQ);
#elif WIDE == 8
    return _mm256_movemask_ps(_mm256_cmp_ps(scores, _mm256_set1_ps(floor), _CMP_GE_OQ));
#else
    uint32_t mask = 0;
    for (int i = 0; i < WIDE; i++) mask |= (scores[i] >= floor) << i;
    return mask;
#endif
}

static inline Ints lanes(const Line *line, size_t first) { return *(const Ints *)(line->lane + first); }
static inline Floats floats(Ints values) { return __builtin_convertvector(values, Floats); }

static inline void read_levels(const Line *block, uint32_t width, size_t line, size_t first, Words levels[4]) {
#define WORDS(line) ((Words)lanes(line, first))
    READ_LEVELS(levels, block, width, line, WORDS);
}

/* Returns a bit for each block in which the signs of some row give an estimate of `floor` or more. It reads a quarter
   of each block, and fetches the same lines from `ahead`. */
uint32_t sift_blocks(const Line *block, uint32_t block_count, uint32_t width, const Probe *probe, float floor,
                     const Line *ahead) {
    float scale = probe->scale * sqrtf(M_PI_2 / width);
    uint32_t passed = 0;
    for (size_t index = 0; index < block_count; index++, block += row_lines(width), ahead += row_lines(width))
        for (size_t first = 0; first < LANES; first += WIDE) {
            Ints sums[4] = {0}; /* the sum at `i` counts 1 << i times */
            for (size_t line = 0; line < sign_lines(width); line++) {
                if (!first) __builtin_prefetch(ahead + 1 + line, 0, 2);
                Ints low = lanes(block + 1 + line, first), high = low >> 4;
                const int8_t *values = probe->values + 32 * line;
#pragma GCC unroll 4
                for (size_t i = 0; i < 4; i++) {
                    sums[i] = multiply_add(sums[i], low & 0x01010101 << i, values + 8 * i);
                    sums[i] = multiply_add(sums[i], high & 0x01010101 << i, values + 8 * i + 4);
                }
            }
            Ints positive = sums[0] + (sums[1] >> 1) + (sums[2] >> 2) + (sums[3] >> 3);
            passed |= (at_least(floats(2 * positive - probe->sum) * scale, floor) != 0) << index;
        }
    return passed;
}

/* Fetches as many lines from `ahead` as it reads, which keeps the memory busy across the ends of lists. */
void scan_rows(const Line *block, uint32_t block_count, uint32_t width, const Probe *probe, float floor, float *scores,
               uint16_t *passed, const Line *ahead) {
    size_t lines = width / 8;
    float scale = probe->scale * CODE_STEP / sqrtf(width), offset = 7.5f * probe->sum;
    float step = scale * factor_step(width), least = scale * least_factor(width);
    for (size_t index = 0; index < block_count; index++, block += 1 + lines, ahead += 1 + lines) {
        uint32_t mask = 0;
        __builtin_prefetch(ahead, 0, 2);
        for (size_t first = 0; first < LANES; first += WIDE) {
            Ints sums[4] = {0};
            for (size_t line = 0; line < sign_lines(width); line++) {
                Words levels[4];
                read_levels(block, width, line, first, levels);
#pragma GCC unroll 4
                for (size_t i = 0; i < 4; i++) {
                    if (!first) __builtin_prefetch(ahead + 1 + 4 * line + i, 0, 2);
                    const int8_t *values = probe->values + 32 * line + 8 * i;
                    Ints code = (Ints)levels[i], *pair = sums + 2 * i % 4;
                    pair[0] = multiply_add(pair[0], code & 0x0F0F0F0F, values);
                    pair[1] = multiply_add(pair[1], code >> 4 & 0x0F0F0F0F, values + 4);
                }
            }
            Floats products = floats(sums[0] + sums[1] + sums[2] + sums[3]) - offset;
            Floats estimates = products * (floats(lanes(block, first) & FACTOR_MASK) * step + least);
            *(Floats *)(scores + index * LANES + first) = estimates;
            mask |= at_least(estimates, floor) << first;
        }
        passed[index] = mask;
    }
}

/* The probes share each load. Each has `chains` sums, so that no product waits for the one before. */
static inline __attribute__((always_inline)) void rank(const Line *centroids, uint32_t from, uint32_t count,
                                                       uint32_t width, const Probe *probes, size_t probe_count,
                                                       size_t chains, int32_t *ranks) {
    size_t lines = width / 4;
    const Line *block = centroids + from / LANES * (1 + lines);
    Ints numbers;
    for (size_t lane = 0; lane < WIDE; lane++) numbers[lane] = from + lane;
    for (size_t index = 0; index < count; index += LANES, block += 1 + lines)
        for (size_t first = 0; first < LANES; first += WIDE, numbers += WIDE) {
            Ints sums[ASSIGNED_AT_ONCE][4] = {0};
            for (size_t line = 0; line < lines; line += chains)
#pragma GCC unroll 4
                for (size_t i = 0; i < chains; i++) {
                    Ints code = lanes(block + 1 + line + i, first);
#pragma GCC unroll 4
                    for (size_t p = 0; p < probe_count; p++)
                        sums[p][i] = multiply_add(sums[p][i], code, probes[p].values + 4 * (line + i));
                }
#pragma GCC unroll 4
            for (size_t p = 0; p < probe_count; p++) {
                Floats products = floats(sums[p][0] + sums[p][1] + sums[p][2] + sums[p][3] - 64 * probes[p].sum);
                Floats cosines = products * (Floats)lanes(block, first) * (probes[p].scale * COSINE_ONE);
                *(Ints *)(ranks + p * count + index + first) =
                    (Ints)((Words)__builtin_convertvector(cosines, Ints) << LIST_BITS) | numbers;
            }
        }
}

/* `from` and `count` are multiples of LANES. */
void rank_centroids(const Line *centroids, uint32_t from, uint32_t count, uint32_t width, const Probe *probe,
                    int32_t *ranks) {
    rank(centroids, from, count, width, probe, 1, 4, ranks);
}

/* Gives `count` ranks for each of ASSIGNED_AT_ONCE probes. */
void rank_centroids_together(const Line *centroids, uint32_t count, uint32_t width, const Probe *probes,
                             int32_t *ranks) {
    rank(centroids, 0, count, width, probes, ASSIGNED_AT_ONCE, 2, ranks);
}

/* The sum of a list's first `count` rows, up to a scale. It is taken in integers, so it can be checked exactly. */
void sum_rows(const Line *blocks, uint32_t count, uint32_t width, float *sum) {
    size_t lines = row_lines(width);
    Words places = {0};
    for (size_t lane = 0; lane < WIDE; lane++) places[lane] = lane;
    for (size_t line = 0; line < sign_lines(width); line++) {
        Words sums[32] = {0}, levels[4];
        for (uint32_t index = 0; index < count; index += WIDE) {
            Words present = (Words)(places + index < count);
            read_levels(blocks + index / LANES * lines, width, line, index % LANES, levels);
#pragma GCC unroll 32
            for (int i = 0; i < 32; i++) sums[i] += (levels[i / 8] & present) >> (i % 4 * 8 + i % 8 / 4 * 4) & 15;
        }
        for (int i = 0; i < 32; i++) {
            uint32_t total = 0;
            for (size_t lane = 0; lane < WIDE; lane++) total += sums[i][lane];
            sum[32 * line + i] = total - 7.5f * count;
        }
    }
}
