/* A round of a search whose rows are on disk: which to read, and which of those may be hits. `last` is the rank to beat,
   or INT64_MIN. */
#include "kernel.h"
#include <stdlib.h>

enum { ROUNDING = ONE / 500 }; /* twice the most that a fine vector's cosine can differ from the stored one's */

static int by_place(const void *a, const void *b) {
    const Found *x = a, *y = b;
    return (int)(x->row >> 48) - (int)(y->row >> 48) ?: (x->place > y->place) - (x->place < y->place);
}

/* The rank that has this place among the estimates and the `known` ranks, if they are so many. */
int64_t likely_last(const Found *found, uint32_t count, const int64_t *known, uint32_t knowns, uint32_t place) {
    Found best[2 * MAX_HITS];
    uint32_t kept = 0;
    FOR(i, count + knowns) keep(best, &kept, place, (Found){i < knowns ? known[i] / (int)(PRECISE / ONE) : found[i - knowns].rank});
    return kept < place ? INT64_MIN : rank_of(MAX(1 - 2 * ONE, MIN(2 * ONE - 1, best->rank >> 32)) * (int)(PRECISE / ONE), 0);
}

/* Moves the best estimates to the front, and counts them: `most`, or all that may beat the last. They are in the order
   of their sources and then of their places, which are plain locators. */
uint32_t take_best(Found *found, uint32_t count, uint32_t most, int64_t last, float error) {
    int64_t least = last >> 32 <= -1.5f * PRECISE ? INT64_MIN : rank_of(less_error((last >> 32) / (PRECISE / ONE), error), 0);
    uint32_t taken = 0;
    FOR(i, count) {
        Found next = found[i];
        if (next.rank < least || (taken == most && !beats(next, *found))) continue;
        found[i] = found[taken < most ? taken : 0], keep(found, &taken, most, next);
    }
    FOR(i, taken) found[i].place -= ON_DISK;
    return qsort(found, taken, sizeof *found, by_place), taken;
}

/* Moves to the front, and counts, the rows that may be among the `most` best and beat the last. Only those are rotated,
   which gives them the very scores that they would have in memory. Each one's `row` ends in its former place. */
uint32_t score_found(Found *found, uint32_t count, const char *vectors, const char *query, uint32_t dim,
                     const float *signs, uint32_t most, int64_t last) {
    float asked[MAX_DIM], turned[MAX_DIM], fine[MAX_DIM / 2 + 1], length = squared_length(query, 4 * dim);
    int32_t cosines[2 * MAX_HITS];
    uint32_t kept = 0;
    FOR(i, count = MIN(count, 2 * MAX_HITS)) {
        const float *vector = (const float *)vectors + i * dim;
        float product = 0, squares = 0;
        FOR(d, dim) product += vector[d] * ((const float *)query)[d], squares += vector[d] * vector[d];
        float cosine = product / sqrtf(squares * length);
        cosines[i] = fabsf(cosine) < 2 ? ONE * cosine : 0;
    }
    int32_t low = last == INT64_MIN ? LOWEST : (last >> 32) / (PRECISE / ONE);
    low = floor_for(cosines, count, most, most, low) - ROUNDING;
    FOR(i, count) {
        if (cosines[i] < low) continue;
        if (!kept) rotate(query, dim, signs, asked);
        rotate(vectors + 4 * i * dim, dim, signs, turned), encode_fine(turned, dim, (char *)fine);
        Found own = found[i];
        own.rank = rank_of(fine_score((char *)fine, asked, dim), own.rank), own.row = own.row >> 48 << 48 | i;
        found[kept++] = own;
    }
    return kept;
}
