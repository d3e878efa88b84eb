/* The forms that a vector takes: turned, a 4-bit code for scanning, and a 16-bit fine vector for scoring.

   Nothing here is trained. After the rotation every coordinate of a unit vector is close to normally distributed,
   whatever the vector, so one fixed quantiser suits them all. */
#include "layout.h"

#define CODE_ERROR 0.108f /* the relative error that a code leaves, with that of an 8-bit probe */
#define SIGN_ERROR 0.755f /* the same for signs alone */
#define SIGN_SCALE_ERROR 0.27f /* since signs have no factor of their own */
#define WINDOW_SIGMAS 3.0f

enum { ROUNDS = 4 };
static float SIGNS[ROUNDS][MAX_DIM] __attribute__((aligned(LINE)));

__attribute__((constructor)) static void draw_signs(void) {
    for (uint32_t index = 0; index < ROUNDS * MAX_DIM; index++)
        SIGNS[index / MAX_DIM][index % MAX_DIM] = hash_bytes((char *)&index, sizeof index, 0) >> 63 ? 1 : -1;
}

static void hadamard_pass(const float *restrict from, float *restrict to, size_t half) {
    for (size_t start = 0; start < half; start += LANES)
        for (size_t i = 0; i < LANES; i++) {
            float even = from[2 * (start + i)], odd = from[2 * (start + i) + 1];
            to[start + i] = even + odd;
            to[half + start + i] = even - odd;
        }
}

static void hadamard(float *values, const float *signs, size_t size) {
    float buffers[2][MAX_DIM] __attribute__((aligned(LINE)));
    float scale = 1 / sqrtf(size);
    for (size_t i = 0; i < size; i++) buffers[0][i] = values[i] * signs[i] * scale;
    uint32_t passes = __builtin_ctzll(size);
    for (uint32_t pass = 0; pass < passes; pass++)
        hadamard_pass(buffers[pass % 2], pass + 1 == passes ? values : buffers[(pass + 1) % 2], size / 2);
}

static void mix_halves(float *restrict low, float *restrict high, size_t half) {
    for (size_t i = 0; i < half; i++) {
        float sum = low[i] + high[i], difference = low[i] - high[i];
        low[i] = sum * (float)M_SQRT1_2, high[i] = difference * (float)M_SQRT1_2;
    }
}

static float dot(const float *a, const float *b, size_t width) {
    float sum = 0;
    for (size_t i = 0; i < width; i++) sum += a[i] * b[i];
    return sum;
}

float ix_squared_length(const char *vector, uint32_t bytes) {
    return dot((const float *)vector, (const float *)vector, bytes / sizeof(float));
}

static float largest(const float *values, size_t width) {
    uint32_t most = 0; /* the bits of magnitudes sort as the magnitudes do, and integers vectorise */
    for (size_t i = 0; i < width; i++) {
        uint32_t bits;
        memcpy(&bits, values + i, sizeof bits);
        most = MAX(most, bits & INT32_MAX);
    }
    float magnitude;
    memcpy(&magnitude, &most, sizeof most);
    return MAX(magnitude, 1e-30f);
}

static inline int32_t rounded(float value) { return (int32_t)(value + copysignf(0.5f, value)); }

/* Random signs and Hadamard transforms. A width that is no power of two is covered from alternate ends. */
void rotate(const char *vector, uint32_t dim, float *turned) {
    size_t width = padded(dim), size = (size_t)1 << (63 - __builtin_clzll(width));
    memcpy(turned, vector, dim * sizeof(float));
    memset(turned + dim, 0, (width - dim) * sizeof(float));
    float length = sqrtf(dot(turned, turned, width));
    if (!(length > 0 && length < INFINITY)) {
        memset(turned, 0, width * sizeof(float));
        return;
    }
    for (size_t i = 0; i < width; i++) turned[i] *= 1 / length;
    for (uint32_t round = 0; round < (size == width ? ROUNDS - 1 : ROUNDS); round++) {
        hadamard(turned + round % 2 * (width - size), SIGNS[round], size);
        if (size < width) mix_halves(turned, turned + width / 2, width / 2);
    }
}

/* The inverse of READ_LEVELS. */
static void write_levels(const uint8_t *levels, Line *block, size_t lane, uint32_t width, size_t nth) {
    uint32_t halves[8], words[4], signs = 0;
    memcpy(halves, levels, sizeof halves);
    for (size_t i = 0; i < 4; i++) words[i] = halves[2 * i] | halves[2 * i + 1] << 4;
    if (!signs_apart(width)) {
        for (size_t i = 0; i < 4; i++) block[1 + 4 * nth + i].lane[lane] = words[i];
        return;
    }
    for (size_t i = 0; i < 4; i++) signs |= (words[i] & 0x88888888) >> (3 - i);
    block[1 + nth].lane[lane] = signs;
    Line *rest = block + 1 + sign_lines(width) + 3 * nth;
    for (size_t i = 0; i < 3; i++) rest[i].lane[lane] = (words[i] & 0x77777777) | (words[3] << (3 - i) & 0x88888888);
}

/* The factor makes the code's product with its own vector 1, which takes the bias out of every estimate. */
void encode_row(const float *turned, uint32_t width, uint32_t row, Line *blocks, uint32_t index) {
    Line *block = blocks + (size_t)index / LANES * row_lines(width);
    uint8_t levels[MAX_DIM];
    float steps = sqrtf(width) / CODE_STEP, product = 0;
    for (size_t i = 0; i < width; i++) {
        int32_t level = (int32_t)(turned[i] * steps + 8);
        level = MIN(15, MAX(0, level));
        levels[i] = level;
        product += (level - 7.5f) * turned[i];
    }
    for (size_t nth = 0; nth < sign_lines(width); nth++)
        write_levels(levels + 32 * nth, block, index % LANES, width, nth);
    float above_least = product > 0 ? (steps / product - least_factor(width)) / factor_step(width) : 0;
    uint32_t factor = MIN(FACTOR_MASK, MAX(0, above_least + 0.5f));
    block->lane[index % LANES] = row << FACTOR_BITS | factor;
}

void encode_fine(const float *turned, uint32_t width, char *fine) {
    int16_t *values = (int16_t *)fine;
    float steps = INT16_MAX / largest(turned, width), squares = 0;
    for (size_t i = 0; i < width; i++) {
        int32_t value = rounded(turned[i] * steps);
        values[i] = value;
        squares += (float)value * value;
    }
    *(float *)(values + width) = squares ? 1 / sqrtf(squares) : 0;
}

float fine_score(const char *fine, const float *turned, uint32_t width) {
    const int16_t *values = (const int16_t *)fine;
    float sum = 0;
    for (size_t i = 0; i < width; i++) sum += values[i] * turned[i];
    return sum * *(const float *)(values + width);
}

void encode_centroid(const float *direction, uint32_t width, Line *centroids, uint32_t index) {
    Line *block = centroids + (size_t)index / LANES * centroid_lines(width);
    uint8_t levels[MAX_DIM];
    float steps = 63 / largest(direction, width);
    int32_t squares = 0;
    for (size_t i = 0; i < width; i++) {
        int32_t level = rounded(direction[i] * steps);
        levels[i] = level + 64;
        squares += level * level;
    }
    for (size_t line = 0; line < width / 4; line++) memcpy(&block[1 + line].lane[index % LANES], levels + 4 * line, 4);
    float scale = squares ? 1 / sqrtf(squares) : 0;
    memcpy(&block->lane[index % LANES], &scale, sizeof scale);
}

/* Never inlined, so that the writer and the inspection get the very same sums. */
__attribute__((noinline)) void sum_group(const Line *centroids, uint32_t group, uint32_t width, float *sum) {
    const Line *block = centroids + (size_t)group * (GROUP_LISTS / LANES) * centroid_lines(width);
    memset(sum, 0, width * sizeof *sum);
    for (uint32_t done = 0; done < GROUP_LISTS; done += LANES, block += centroid_lines(width)) {
        float scales[LANES];
        memcpy(scales, block, sizeof scales);
        for (size_t i = 0; i < width; i++) {
            float total = 0;
#pragma GCC unroll 1
            for (size_t lane = 0; lane < LANES; lane++)
                total += ((int32_t)(block[1 + i / 4].lane[lane] >> i % 4 * 8 & 127) - 64) * scales[lane];
            sum[i] += total;
        }
    }
}

void make_probe(const float *turned, uint32_t width, Probe *probe) {
    float steps = INT8_MAX / largest(turned, width);
    int32_t sum = 0;
    for (size_t i = 0; i < width; i++) {
        int32_t value = rounded(turned[i] * steps);
        probe->values[i] = value;
        sum += value;
    }
    probe->scale = 1 / steps, probe->sum = sum;
}

void probe_from_row(const Line *blocks, uint32_t index, uint32_t width, Probe *probe) {
    const Line *block = blocks + (size_t)index / LANES * row_lines(width);
    int8_t *values = probe->values;
    for (size_t line = 0, lane = index % LANES; line < sign_lines(width); line++) {
        uint32_t words[4];
#define WORD(line) ((line)->lane[lane])
        READ_LEVELS(words, block, width, line, WORD);
        for (size_t i = 0; i < 4; i++) {
            uint64_t code = words[i], levels = (code | code << 28) & 0x0F0F0F0F0F0F0F0F;
            uint64_t centred = (2 * levels + 0x7171717171717171) ^ 0x8080808080808080; /* each byte 2 * level - 15 */
            memcpy(values + 32 * line + 8 * i, &centred, sizeof centred);
        }
    }
    int32_t sum = 0, squares = 0;
    for (size_t i = 0; i < width; i++) sum += values[i], squares += values[i] * values[i];
    probe->scale = 1 / sqrtf(squares), probe->sum = sum;
}

void copy_row(const Line *from, uint32_t from_index, Line *to, uint32_t to_index, uint32_t width) {
    size_t lines = row_lines(width);
    from += from_index / LANES * lines, to += to_index / LANES * lines;
    for (size_t line = 0; line < lines; line++) to[line].lane[to_index % LANES] = from[line].lane[from_index % LANES];
}

/* A row whose estimate is this far below `score` is very unlikely to beat it. Errors shrink as vectors align. */
float estimate_window(float score, uint32_t width) {
    float sine = sqrtf(MAX(0.02f, 1 - score * score));
    return WINDOW_SIGMAS * CODE_ERROR * sine / sqrtf(width) + factor_step(width) / 2;
}

/* The same for an estimate from the signs alone. */
float sign_window(float score, uint32_t width) {
    float aligned = MIN(1, score * score);
    return WINDOW_SIGMAS *
           sqrtf((SIGN_ERROR * SIGN_ERROR * (1 - aligned) + SIGN_SCALE_ERROR * SIGN_SCALE_ERROR * aligned) / width);
}
