/* The kernel, as one unit. Python may call every function that is not static. None keeps state or allocates: Python
   owns every array, and sets the numbers that steer a search. journal/native-loops.md says why each loop is here. */
#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#include "api.h"

#if defined(__AVX512VNNI__)
#include <immintrin.h>
#define WIDE 16
#define DOT4(sums, bytes, four) (Ints) _mm512_dpbusd_epi32((__m512i)(sums), (__m512i)(bytes), _mm512_set1_epi32(four))
#define SIGNS_OF(ints) _mm512_movepi32_mask((__m512i)(ints))
#define MAXIMA(a, b) (Ints) _mm512_max_epi32((__m512i)(a), (__m512i)(b))
#elif defined(__AVX2__)
#include <immintrin.h>
#define WIDE 8
#define PAIRS(bytes, four) _mm256_maddubs_epi16((__m256i)(bytes), _mm256_set1_epi32(four))
#define DOT4(sums, bytes, four) sums + (Ints)_mm256_madd_epi16(PAIRS(bytes, four), _mm256_set1_epi16(1))
#define SIGNS_OF(ints) _mm256_movemask_ps((__m256)(ints))
#define MAXIMA(a, b) (Ints) _mm256_max_epi32((__m256i)(a), (__m256i)(b))
#else
#define WIDE 4
#define NTH(bytes, four, n) ((bytes) >> 8 * n & 15) * (int8_t)((four) >> 8 * n)
#define DOT4(sums, by, four) sums + NTH(by, four, 0) + NTH(by, four, 1) + NTH(by, four, 2) + NTH(by, four, 3)
#define SIGNS_OF(ints) (((ints)[0] < 0) | ((ints)[1] < 0) << 1 | ((ints)[2] < 0) << 2 | ((ints)[3] < 0) << 3)
#define MAXIMA(a, b) (a) ^ (((a) ^ (b)) & ((b) > (a)))
#endif
#define LOAD(place) __atomic_load_n(&(place), __ATOMIC_ACQUIRE)
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define FOR(i, count) for (size_t i = 0, i##_end = (count); i < i##_end; i++)
#define INLINE static inline __attribute__((always_inline))
#define ON_DISK (1ull << 63)
#define CONTINUES (1u << 31)

enum { LANES = 16, LINE = 64, ALL_LANES = 0xFFFF, HIGHEST = 2 * ONE, LOWEST = -4 * ONE, NOTHING = -5 * ONE };
typedef int32_t Ints __attribute__((vector_size(4 * WIDE), aligned(4)));
typedef uint64_t Unaligned __attribute__((aligned(1)));

INLINE size_t whole(size_t count, size_t unit) { return (count + unit - 1) / unit * unit; }
INLINE int64_t rank_of(int32_t score, uint32_t tie) { return score * ((int64_t)1 << 32) + tie; }
INLINE uint64_t eight(const void *bytes) { return *(const Unaligned *)bytes; }
INLINE void fetch(const void *from, size_t bytes) {
    FOR(i, whole((size_t)from % LINE + bytes, LINE) / LINE) __builtin_prefetch((const char *)from + i * LINE, 0, 2);
}

/* If so, nothing that the reader has loaded until now had been wiped. */
INLINE bool held(const Work *work) {
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
    return LOAD(*work->pin) == work->mine;
}

// clang-format off: each needs those before it
#include "codes.c"
#include "writing.c"
#include "ranks.c"
#include "nearest.c"
#include "words.c"
#include "search.c"
