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

/* Fetches as many lines from `ahead` as it reads, which keeps the memory busy across the ends of lists. */
void scan_rows(const Line *block, uint32_t block_count, uint32_t width, const Probe *probe, float floor, float *scores,
               uint16_t *passed, const Line *ahead) {
    size_t lines = width / 8;
    float scale = probe->scale * CODE_STEP / sqrtf(width) / FACTOR_ONE, offset = 7.5f * probe->sum;
    for (size_t index = 0; index < block_count; index++, block += 1 + lines, ahead += 1 + lines) {
        uint32_t mask = 0;
        __builtin_prefetch(ahead, 0, 2);
        for (size_t first = 0; first < LANES; first += WIDE) {
            Ints sums[4] = {0};
            for (size_t line = 0; line < lines; line += 2)
                for (size_t i = 0; i < 2; i++) {
                    if (!first) __builtin_prefetch(ahead + 1 + line + i, 0, 2);
                    Ints code = lanes(block + 1 + line + i, first);
                    const int8_t *values = probe->values + 8 * (line + i);
                    sums[2 * i] = multiply_add(sums[2 * i], code & 0x0F0F0F0F, values);
                    sums[2 * i + 1] = multiply_add(sums[2 * i + 1], code >> 4 & 0x0F0F0F0F, values + 4);
                }
            Floats products = floats(sums[0] + sums[1] + sums[2] + sums[3]) - offset;
            Floats estimates = products * (floats(lanes(block, first) & FACTOR_MASK) * scale);
            *(Floats *)(scores + index * LANES + first) = estimates;
            mask |= at_least(estimates, floor) << first;
        }
        passed[index] = mask;
    }
}

void scan_centroids(const Line *block, uint32_t count, uint32_t width, const Probe *probe, float *cosines) {
    size_t lines = width / 4;
    for (size_t index = 0; index < count; index += LANES, block += 1 + lines)
        for (size_t first = 0; first < LANES; first += WIDE) {
            Ints sums[4] = {0};
            for (size_t line = 0; line < lines; line += 4)
                for (size_t i = 0; i < 4; i++)
                    sums[i] = multiply_add(sums[i], lanes(block + 1 + line + i, first), probe->values + 4 * (line + i));
            Floats products = floats(sums[0] + sums[1] + sums[2] + sums[3] - 64 * probe->sum);
            *(Floats *)(cosines + index + first) = products * (Floats)lanes(block, first) * probe->scale;
        }
}

/* For ASSIGNED_AT_ONCE probes, which share each load. `count` is a multiple of LANES. A stray gets the last list. */
void nearest_centroids(const Line *block, uint32_t count, uint32_t width, const Probe *probes, float least_fit,
                       uint32_t *nearest) {
    size_t lines = width / 4;
    Floats best[ASSIGNED_AT_ONCE];
    Ints where[ASSIGNED_AT_ONCE] = {0};
    for (size_t p = 0; p < ASSIGNED_AT_ONCE; p++) best[p] = (Floats){0} - 1e30f;
    for (size_t index = 0; index < count; index += LANES, block += 1 + lines)
        for (size_t first = 0; first < LANES; first += WIDE) {
            Ints even[ASSIGNED_AT_ONCE] = {0}, odd[ASSIGNED_AT_ONCE] = {0};
            for (size_t line = 0; line < lines; line += 2) {
                Ints even_code = lanes(block + 1 + line, first), odd_code = lanes(block + 2 + line, first);
#pragma GCC unroll 4
                for (size_t p = 0; p < ASSIGNED_AT_ONCE; p++) {
                    even[p] = multiply_add(even[p], even_code, probes[p].values + 4 * line);
                    odd[p] = multiply_add(odd[p], odd_code, probes[p].values + 4 * line + 4);
                }
            }
#pragma GCC unroll 4
            for (size_t p = 0; p < ASSIGNED_AT_ONCE; p++) {
                Floats scores = floats(even[p] + odd[p] - 64 * probes[p].sum) * (Floats)lanes(block, first);
                Ints better = scores > best[p];
                best[p] = (Floats)((better & (Ints)scores) | (~better & (Ints)best[p]));
                where[p] = (better & (int32_t)(index + first)) | (~better & where[p]);
            }
        }
    for (size_t p = 0; p < ASSIGNED_AT_ONCE; p++) {
        float most = best[p][0];
        for (size_t lane = 1; lane < WIDE; lane++) most = MAX(most, best[p][lane]);
        uint32_t lane = __builtin_ctz(at_least(best[p], most));
        nearest[p] = most * probes[p].scale < least_fit ? count - 1 : where[p][lane] + lane;
    }
}

/* The sum of a list's first `count` rows, up to a scale. It is taken in integers, so it can be checked exactly. */
void sum_rows(const Line *blocks, uint32_t count, uint32_t width, float *sum) {
    size_t lines = row_lines(width);
    Words places = {0};
    for (size_t lane = 0; lane < WIDE; lane++) places[lane] = lane;
    for (size_t line = 1; line < lines; line++) {
        Ints sums[8] = {0};
        for (uint32_t index = 0; index < count; index += WIDE) {
            const Line *block = blocks + index / LANES * lines;
            Ints present = places + index < count, code = lanes(block + line, index % LANES);
#pragma GCC unroll 8
            for (int i = 0; i < 8; i++) sums[i] += (code & present) >> (i % 4 * 8 + i / 4 * 4) & 15;
        }
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++) {
            int32_t total = 0;
            for (size_t lane = 0; lane < WIDE; lane++) total += sums[i][lane];
            sum[8 * (line - 1) + i] = total - 7.5f * count;
        }
    }
}
