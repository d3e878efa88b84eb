/* Picks the best of many scores, for vectors and words alike. It counts and compares whole vectors of them, since a
   heap or a sort would mispredict a branch for most. */
#define GRAIN (1ull << 46) /* of a rank: a small part of an estimate's error */
typedef int64_t Longs __attribute__((vector_size(4 * WIDE), aligned(8)));

/* A floor, not below `low`, that k ranks reach, and no more unless they are within `grain` of it. */
static int64_t floor_of(int64_t *ranks, size_t count, size_t k, int64_t low, uint64_t grain) {
    FOR(i, 8) ranks[count + i] = low;
    for (uint64_t step = count < k ? 0 : (uint64_t)rank_of(HIGHEST, 0) - low; step > grain;) {
        int64_t below = low + (step -= step / 2) - 1;
        size_t reached = 0;
        for (size_t i = 0; i < count; i += WIDE / 2)
            reached += __builtin_popcount(SIGNS_OF((Ints)(below - *(const Longs *)(ranks + i))) & 0xAAAA);
        low += step & -(reached >= k);
        if (reached == k && count > k) break;
    }
    return low;
}

/* About the kth best score in a pool, and no higher. */
static int32_t kth(Pool *pool, size_t k) { return floor_of(pool->ranks, pool->count, k, pool->floor, GRAIN) >> 32; }

/* The places of the values in a range. There is room after them for a multiple of 64. */
static uint32_t places_between(const int32_t *values, size_t count, int32_t low, int32_t above, uint32_t *places) {
    uint32_t found = 0;
    for (const Ints *some = (const Ints *)values; count; count -= MIN(count, 64), some += 64 / WIDE) {
        uint64_t mask = 0;
        FOR(i, 64 / WIDE) mask |= (uint64_t)SIGNS_OF((low - 1 - some[i]) & (some[i] - above)) << i * WIDE;
        for (mask &= ~0ull >> (64 - MIN(count, 64)); mask; mask &= mask - 1)
            places[found++] = (const int32_t *)some - values + __builtin_ctzll(mask);
    }
    return found;
}

/* A floor, not below `low`, that `wanted` values reach and seldom many more: it is taken from the maxima of columns.
   `count` is a multiple of LANES. */
static int32_t floor_for(Work *work, const int32_t *values, size_t count, size_t wanted, int32_t low) {
    uint32_t width = MIN(count, whole(3 * wanted, LANES)), reached = 0;
    FOR(i, low > LOWEST ? count / LANES * LANES : 0) reached += values[i] >= low;
    if (wanted >= count || (low > LOWEST && reached <= wanted + wanted / 4 + LANES)) return low;
    for (size_t column = 0; column < width; column += WIDE) {
        Ints tops = *(const Ints *)(values + column);
        for (size_t at = column + width; at < count; at += width) tops = MAXIMA(tops, *(const Ints *)(values + at));
        FOR(i, WIDE) work->tops[column + i] = rank_of(tops[i], 0);
    }
    return floor_of(work->tops, width, wanted, rank_of(low, 0), GRAIN) >> 32;
}

/* Highest first, and equal ones as they came. */
static void order_of(const int64_t *ranks, size_t count, uint32_t *order) {
    FOR(i, count) {
        size_t place = 0;
        FOR(j, count) place += ranks[j] > ranks[i] - (j < i);
        order[place] = i;
    }
}

/* The place of a value among distinct ones, counted from 1, or else 0. */
static size_t place_of(uint64_t value, const uint64_t *values, size_t count) {
    size_t place = 0;
    FOR(i, count) place += values[i] == value ? i + 1 : 0;
    return place;
}

/* The codes' error shrinks as vectors align. */
int32_t less_error(int32_t score, float error) {
    float cosine = MIN(1, fabsf((float)score / ONE));
    return MAX(LOWEST, score - (int32_t)(ONE * error * sqrtf(MAX(0.02f, 1 - cosine * cosine))));
}

static void empty(Pool *pool, uint32_t depth, int32_t least) {
    pool->count = 0;
    pool->depth = depth;
    pool->floor = rank_of(pool->last = least, 0);
}

INLINE void put(Pool *pool, size_t place, int64_t rank, uint64_t row, uint64_t origin) {
    pool->ranks[place] = rank;
    pool->rows[place] = row;
    pool->origins[place] = origin;
}
INLINE void move(Pool *to, size_t place, const Pool *from, size_t i) {
    put(to, place, from->ranks[i], from->rows[i], from->origins[i]);
}

/* Drops the rows that cannot be among the best, though their scores be off by `error`. */
static void prune(Pool *pool, float error) {
    int64_t kept = 0, floor = error ? rank_of(less_error(pool->last = kth(pool, pool->depth), error), 0)
                                    : floor_of(pool->ranks, pool->count, pool->depth, pool->floor, 1);
    floor = pool->floor = MAX(pool->floor, floor);
    FOR(i, pool->count) {
        move(pool, kept, pool, i);
        kept += pool->ranks[i] >= floor;
    }
    pool->count = error ? kept : MIN(kept, pool->depth + LANES); /* the last may have twins */
}

/* Leaves the best, in order. */
void settle(Pool *pool) {
    uint32_t order[POOL];
    if (pool->count > pool->depth + 2 * LANES) prune(pool, 0);
    order_of(pool->ranks, pool->count, order);
    FOR(i, pool->count) move(pool, POOL / 2 + i, pool, i);
    FOR(i, pool->count = MIN(pool->count, pool->depth)) move(pool, i, pool, POOL / 2 + order[i]);
}

INLINE uint64_t found_row(const View *view, size_t row) { return view->number << 48 | (view->part.rows + row * 32); }
INLINE const Row *row_of(const Work *work, uint64_t row) { return (const Row *)(work->arena + (row << 16 >> 16)); }
INLINE bool is_allowed(const View *view, uint32_t row) {
    return row < view->source.rows && view->source.allowed[row] & view->kinds;
}

/* Takes the work's scores into a pool: those of the queued blocks' lanes, or else of the staged documents. Whether a
   row is allowed is asked of the best first, and of no more than need be. */
INLINE void admit(Work *work, const View *view, Pool *pool, size_t count, bool of_lanes) {
    for (int64_t above = HIGHEST, wanted = pool->depth + pool->depth / 2; above > pool->floor >> 32; wanted *= 4) {
        int32_t low = floor_for(work, work->scores, count, wanted, pool->floor >> 32);
        size_t found = places_between(work->scores, count, low, above, work->places), end = pool->count;
        FOR(i, of_lanes ? 0 : found) __builtin_prefetch(work->arena + work->documents[work->places[i]]);
        FOR(i, found) {
            size_t place = work->places[i];
            Offset at = of_lanes ? (work->queue[place / LANES] >> 16) + place % LANES * 4 : work->documents[place];
            const Document *own = (const Document *)(work->arena + at);
            uint32_t word = LOAD(own->row), row = !of_lanes ? word & ~CONTINUES : word ? word >> 8 : UINT32_MAX;
            put(pool, end, rank_of(work->scores[place], of_lanes ? 0 : own->tie), row,
                work->origins[of_lanes ? 0 : place]);
            __builtin_prefetch(view->source.allowed + row);
            end += pool->ranks[end] >= pool->floor;
        }
        for (size_t i = pool->count; i < end; i++) {
            uint32_t row = pool->rows[i];
            put(pool, pool->count, pool->ranks[i], found_row(view, row), pool->origins[i]);
            pool->count += is_allowed(view, row);
        }
        if (found) prune(pool, of_lanes ? view->part.rule.kept : 0);
        above = low;
    }
}
