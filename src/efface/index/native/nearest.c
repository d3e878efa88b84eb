/* Vector search in one part: visit lists from the nearest centroid outwards until the part's rule says stop, keep every
   allowed row whose estimate is within the codes' error of the best, and score those by their fine vectors. */
#include "reader.h"

enum {
    USUAL_CANDIDATES = 100,     /* the rule is calibrated for this many; asking for more buys more effort */
    RESCORED_A_CANDIDATE = 100, /* bounds the work when a great many rows are nearly equal */
    SCANS_A_RESCORING = 24,     /* what scoring one fine vector costs, in codes scanned */
    ROWS_A_HIT = 16,
    LEAST_SPARSE_ROWS = 4096, /* thinned out, a query's neighbours lie farther from its centroids */
    LINES_AHEAD = 72,
    LIST_BITS = 13,
};
#define LOWEST (-4.0f)

typedef struct {
    float estimate;
    uint32_t row;
} Candidate;

typedef struct {
    Reader *reader;
    const View *view;
    bool sparse;    /* many rows are hidden or filtered out, so effort is counted in allowed rows */
    float *leaders; /* the best `depth` estimates, best first, after an infinite one */
    uint32_t depth;
    float window, floor; /* an estimate below the floor is hopeless */
    Candidate *candidates;
    uint32_t count, room, rows_seen;
} Scan;

static bool is_allowed(const View *view, uint32_t row) { return row < view->capacity && bit(view->allowed, row); }

static void drop_hopeless(Scan *scan) {
    uint32_t kept = 0;
    for (uint32_t i = 0; i < scan->count; i++) {
        scan->candidates[kept] = scan->candidates[i];
        kept += scan->candidates[i].estimate >= scan->floor;
    }
    scan->count = kept;
}

static void keep(Scan *scan, float estimate, uint32_t row) {
    if (scan->count == scan->room) {
        drop_hopeless(scan);
        scan->room = MAX(scan->room, 2 * scan->count + 1024);
        scan->candidates = reserve(scan->reader, CANDIDATES, scan->room * sizeof(Candidate));
    }
    scan->candidates[scan->count++] = (Candidate){estimate, row};
    float *leaders = scan->leaders;
    /* An insertion with no branch to mispredict: each place takes the middle one of itself, the one above and the new. */
    for (uint32_t end = ROUND_UP(scan->depth, LANES); end; end -= LANES) {
        float *group = leaders + end - LANES, above[LANES];
        memcpy(above, group - 1, sizeof above);
#pragma GCC unroll 1
        for (size_t i = 0; i < LANES; i++) {
            float lower = MIN(above[i], estimate);
            group[i] = MAX(group[i], lower);
        }
    }
    scan->floor = leaders[scan->depth - 1] - scan->window;
}

static void scan_blocks(Scan *scan, const Line *blocks, uint32_t count, const Line *ahead) {
    float estimates[LINES_AHEAD * LANES] __attribute__((aligned(LINE)));
    uint16_t passed[LINES_AHEAD];
    uint32_t width = scan->reader->width;
    scan_rows(blocks, blocks_for(count), width, &scan->reader->probe, scan->floor, estimates, passed, ahead);
    scan->reader->results.rows_scanned += count;
    for (uint32_t block = 0; block < blocks_for(count); block++)
        for (uint32_t mask = passed[block]; mask; mask &= mask - 1) {
            uint32_t lane = __builtin_ctz(mask), index = block * LANES + lane;
            if (index >= count || estimates[index] < scan->floor) continue;
            uint32_t row = blocks[block * row_lines(width)].lane[lane] >> FACTOR_BITS;
            if (is_allowed(scan->view, row)) keep(scan, estimates[index], row);
        }
}

/* Scans a list in pieces, fetching each piece during the one before. `next` is the list that will probably follow. */
static void scan_list(Scan *scan, List list, List next) {
    const Line *piece = at(scan->reader->arena, list_blocks(list));
    size_t lines = row_lines(scan->reader->width), piece_blocks = scan->sparse ? 1 : MAX(1, LINES_AHEAD / lines);
    for (uint32_t left = list_length(list), count; left; left -= count, piece += piece_blocks * lines) {
        count = MIN(left, piece_blocks * LANES);
        uint32_t allowed = scan->sparse ? 0 : count;
        if (scan->sparse)
            for (uint32_t lane = 0; lane < count; lane++)
                allowed += is_allowed(scan->view, piece->lane[lane] >> FACTOR_BITS);
        scan->rows_seen += allowed;
        const Line *ahead = count < left ? piece + piece_blocks * lines
                            : next       ? at(scan->reader->arena, list_blocks(next))
                                         : piece;
        if (allowed) scan_blocks(scan, piece, count, ahead);
    }
}

/* Yields lists in falling order of cosine. Only the first few are usually wanted, so nothing is sorted. A list's key
   is its cosine in fixed point above its number, which makes finding the best a maximum of integers. */
typedef struct {
    const Table *table;
    int32_t *keys, *peaks; /* the highest key of each LANES lists */
    uint32_t groups;
} Route;

typedef struct {
    float cosine;
    List list;
} Stop;

#define COSINE_ONE (1 << (29 - LIST_BITS))

static int32_t highest(const int32_t *keys, size_t count) {
    int32_t most = INT32_MIN;
    for (size_t i = 0; i < count; i++) most = MAX(most, keys[i]);
    return most;
}

static Route plan_route(Reader *reader, const Table *table, uint32_t count) {
    Route route = {table, .groups = count / LANES};
    float *cosines = reserve(reader, COSINES, (2 * count + ROUND_UP(route.groups, LANES)) * sizeof(float));
    route.keys = (int32_t *)cosines + count, route.peaks = route.keys + count;
    scan_centroids(table_centroids(table, count), count, reader->width, &reader->probe, cosines);
    for (int32_t i = 0; i < (int32_t)count; i++)
        route.keys[i] = (uint32_t)(int32_t)(cosines[i] * COSINE_ONE) << LIST_BITS | i;
    route.keys[count - 1] = INT32_MIN;
    for (size_t group = 0; group < ROUND_UP(route.groups, LANES); group++)
        route.peaks[group] = group < route.groups ? highest(route.keys + group * LANES, LANES) : INT32_MIN;
    return route;
}

static Stop next_stop(Reader *reader, Route *route) {
    int32_t key = highest(route->peaks, ROUND_UP(route->groups, LANES));
    size_t index = key & ((1 << LIST_BITS) - 1);
    Stop stop = {(float)(key >> LIST_BITS) / COSINE_ONE, LOAD(route->table->lists[index])};
    check_pin(reader);
    route->keys[index] = INT32_MIN;
    route->peaks[index / LANES] = highest(route->keys + index / LANES * LANES, LANES);
    return stop;
}

static void follow_route(Scan *scan, const Table *table, uint32_t count, Rule rule, uint32_t least_rows) {
    Reader *reader = scan->reader;
    prefetch(table->lists, MIN(count * sizeof(List), 16 * LINE));
    Route route = plan_route(reader, table, count);
    Stop stop = next_stop(reader, &route);
    float fixed = rule.by_best * stop.cosine + rule.constant;
    float as_good_as_best = stop.cosine - 0.03f; /* a crowd of near-duplicates is split among lists at random */
    for (uint32_t left = count - 1; left; left--) {
        float enough = MIN(as_good_as_best, fixed + rule.by_kth * scan->leaders[CALIBRATION_DEPTH - 1]);
        if (stop.cosine < enough && scan->rows_seen >= least_rows) break;
        List list = stop.list;
        stop = left > 1 ? next_stop(reader, &route) : (Stop){0};
        scan_list(scan, list, stop.list);
    }
}

static void keep_all_allowed(Scan *scan) {
    const View *view = scan->view;
    for (uint32_t word = 0; word < view->capacity / 64; word++)
        for (uint64_t bits = view->allowed[word]; bits; bits &= bits - 1) {
            uint32_t row = 64 * word + __builtin_ctzll(bits);
            if (view->rows[row].flags & ROW_VECTOR) keep(scan, LOWEST, row);
        }
}

static int by_falling_estimate(const void *a, const void *b) {
    float first = ((const Candidate *)a)->estimate, second = ((const Candidate *)b)->estimate;
    return (first < second) - (first > second);
}

static void rescore(Scan *scan, Best *best, Best *on_disk) {
    enum { AHEAD = 12 };
    Reader *reader = scan->reader;
    const Row *rows = scan->view->rows;
    const Candidate *candidates = scan->candidates;
    for (uint32_t i = 0; i < scan->count; i++) __builtin_prefetch(rows + candidates[i].row);
    for (uint32_t i = 0, fetched = 0; i < scan->count; i++) {
        for (; fetched < MIN(i + AHEAD, scan->count); fetched++)
            prefetch(at(reader->arena, rows[candidates[fetched].row].payload), fine_bytes(reader->width));
        Found found = {candidates[i].estimate, candidates[i].row, .run = 0};
        Offset payload = locate(reader, scan->view, &found);
        if (payload) found.score = fine_score(at(reader->arena, payload), reader->turned, reader->width);
        offer(payload ? best : on_disk, found);
    }
    reader->results.rows_rescored += scan->count;
}

/* A row below the first k reaches a fused answer only if the words found it too. So ranks need be exact only down to the
   last such row, and this returns its estimate. */
static float last_that_can_fuse(const Scan *scan, uint32_t k, const Best *matches) {
    uint32_t *rows = reserve(scan->reader, MATCHED_ROWS, matches->count * sizeof *rows);
    for (uint32_t i = 0; i < matches->count; i++) rows[i] = matches->found[i].row;
    float last = scan->leaders[k - 1];
    for (const Candidate *candidate = scan->candidates; candidate < scan->candidates + scan->count; candidate++) {
        uint32_t shared = 0;
        for (size_t i = 0; i < matches->count; i++) shared += rows[i] == candidate->row;
        if (shared) last = MIN(last, candidate->estimate);
    }
    return last;
}

static void raise_floor(Scan *scan, float last) {
    scan->floor = last - estimate_window(last, scan->reader->width);
    drop_hopeless(scan);
}

/* Rows that are only on disk go to `on_disk`, with their estimates. `matches`, if given, is all that `best` will be
   fused with, and no other part adds to either. */
void find_nearest(Reader *reader, const View *view, uint32_t k, uint32_t candidates, const Best *matches, Best *best,
                  Best *on_disk) {
    if (!view->part.lists || !view->allowed_count) return;
    const Table *table = at(reader->arena, view->part.lists);
    uint32_t count = table->count, stored = view->part.taken;
    Rule rule = table->rule;
    check_pin(reader);
    List strays = LOAD(table->lists[count - 1]);
    check_pin(reader);

    Scan scan = {reader, view, view->allowed_count < stored - stored / 4, .depth = MAX(best->room, CALIBRATION_DEPTH),
                 .floor = LOWEST};
    scan.window = estimate_window(0, reader->width);
    scan.leaders = (float *)reserve(reader, LEADERS, (scan.depth + 2 * LANES) * sizeof(float)) + LANES;
    scan.leaders[-1] = INFINITY;
    for (uint32_t i = 0; i < ROUND_UP(scan.depth, LANES); i++) scan.leaders[i] = LOWEST;

    float effort = MAX((float)candidates / USUAL_CANDIDATES, sqrtf((float)k / CALIBRATION_DEPTH));
    uint32_t least_rows = rule.mean_rows * (effort > 1 || scan.sparse ? 1.5f * MAX(effort, 1) : 0.25f);
    least_rows = MAX(least_rows, MAX(scan.sparse ? LEAST_SPARSE_ROWS : candidates, ROWS_A_HIT * k));
    uint64_t rows_to_scan = count == 1 ? stored : MIN(stored, (uint64_t)least_rows * stored / view->allowed_count);
    if (scan.sparse && !view->part.on_disk && (uint64_t)view->allowed_count * SCANS_A_RESCORING < rows_to_scan) {
        keep_all_allowed(&scan);
    } else {
        if (count > 1) follow_route(&scan, table, count, rule, least_rows);
        scan_list(&scan, strays, 0);
        raise_floor(&scan, scan.leaders[scan.depth - 1]);
        if (matches) raise_floor(&scan, last_that_can_fuse(&scan, k, matches));
        uint32_t most = RESCORED_A_CANDIDATE * MAX(candidates, k);
        if (scan.count > most)
            qsort(scan.candidates, scan.count, sizeof(Candidate), by_falling_estimate), scan.count = most;
    }
    rescore(&scan, best, on_disk);
}
