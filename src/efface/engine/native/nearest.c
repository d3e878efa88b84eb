/* Vector search in one part: visit lists from the nearest centroid outwards until the part's rule says stop, keep every
   allowed row whose estimate is within the codes' error of the best, and score those by their fine vectors. In far
   lists of wide rows, most blocks are ruled out by their signs alone. */
#include "reader.h"

enum {
    USUAL_CANDIDATES = 100,     /* the rule is calibrated for this many; asking for more buys more effort */
    RESCORED_A_CANDIDATE = 100, /* bounds the work when a great many rows are nearly equal */
    SCANS_A_RESCORING = 24,     /* what scoring one fine vector costs, in codes scanned */
    ROWS_A_HIT = 16,
    LEAST_SPARSE_ROWS = 4096, /* thinned out, a query's neighbours lie farther from its centroids */
    LINES_AHEAD = 100,
};
#define LOWEST (-4.0f)

typedef struct {
    float estimate;
    uint32_t row;
} Candidate;

typedef struct {
    const Line *block;
    uint32_t count;
} Sifted;

typedef struct {
    Reader *reader;
    const View *view;
    bool sparse;    /* many rows are hidden or filtered out, so effort is counted in allowed rows */
    float *leaders; /* the best `depth` estimates, best first, after an infinite one */
    uint32_t depth;
    float window, floor; /* an estimate below the floor is hopeless */
    Candidate *candidates;
    uint32_t count, room, rows_seen;
    bool may_sift;
    float last, sign_floor;     /* the floor for an estimate from signs, and the last leader that it follows from */
    uint32_t blocks, promising; /* lately: how many were met, and how many their signs could not rule out */
    Sifted sifted[LINES_AHEAD / 4]; /* promising blocks, which are being fetched */
    uint32_t sifted_count;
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

/* Of blocks that have been scanned in full: about how many a sift would have let through. */
static uint32_t count_promising(const Scan *scan, const float *estimates, uint32_t block_count) {
    uint32_t rows = 0;
    for (size_t i = 0; i < block_count * LANES; i++) rows += estimates[i] >= scan->sign_floor;
    return MIN(rows, block_count);
}

/* Returns how many were promising. */
static uint32_t scan_blocks(Scan *scan, const Line *blocks, uint32_t count, const Line *ahead) {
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
    return scan->may_sift ? count_promising(scan, estimates, blocks_for(count)) : 0;
}

static void scan_sifted(Scan *scan) {
    for (const Sifted *sifted = scan->sifted; sifted < scan->sifted + scan->sifted_count; sifted++)
        scan_blocks(scan, sifted->block, sifted->count, sifted->block);
    scan->sifted_count = 0;
}

/* Reads only signs. The blocks that they cannot rule out are fetched now, and scanned in full during the next call. */
static uint32_t sift(Scan *scan, const Line *blocks, uint32_t count, const Line *ahead) {
    uint32_t width = scan->reader->width;
    uint32_t passed = sift_blocks(blocks, blocks_for(count), width, &scan->reader->probe, scan->sign_floor, ahead);
    scan->reader->results.rows_sifted += count;
    scan_sifted(scan);
    for (; passed; passed &= passed - 1) {
        uint32_t index = __builtin_ctz(passed);
        const Line *block = blocks + index * row_lines(width);
        __builtin_prefetch(block, 0, 2);
        for (size_t line = 1 + sign_lines(width); line < row_lines(width); line++)
            __builtin_prefetch(block + line, 0, 2);
        scan->sifted[scan->sifted_count++] = (Sifted){block, MIN(LANES, count - index * LANES)};
    }
    return scan->sifted_count;
}

/* Sifting pays once the lists are so far from the query that their signs rule out most blocks. */
static bool should_sift(Scan *scan) {
    if (!scan->may_sift) return false;
    float last = scan->leaders[scan->depth - 1];
    if (last != scan->last) scan->last = last, scan->sign_floor = last - sign_window(last, scan->reader->width);
    bool pays = 2 * scan->promising < scan->blocks;
    if (scan->blocks >= 2 * LANES) scan->blocks /= 2, scan->promising /= 2;
    return pays;
}

/* Fetches the blocks of a list from `from` on that a scan in full must find under way when it starts. */
static void fetch_start(const Reader *reader, List list, uint32_t from) {
    size_t lines = row_lines(reader->width), to = MIN(blocks_for(list_length(list)), MAX(1, LINES_AHEAD / lines));
    const Line *blocks = at(reader->arena, list_blocks(list));
    for (size_t line = from * lines; line < to * lines; line++) __builtin_prefetch(blocks + line, 0, 2);
}

/* Scans a list in pieces, fetching a fixed number of blocks ahead. `next` is the list that will probably follow. */
static void scan_list(Scan *scan, List list, List next) {
    const Reader *reader = scan->reader;
    const Line *piece = at(reader->arena, list_blocks(list));
    size_t lines = row_lines(reader->width), signs = sign_lines(reader->width);
    for (uint32_t left = list_length(list), count; left; left -= count, piece += count / LANES * lines) {
        bool sifting = should_sift(scan);
        uint32_t lead = MAX(1, LINES_AHEAD / (sifting ? signs : lines)), blocks = blocks_for(left);
        const Line *ahead = blocks > lead ? piece + lead * lines : next ? at(reader->arena, list_blocks(next)) : piece;
        count = MIN(left, LANES * (scan->sparse ? 1 : blocks > lead ? MIN(lead, blocks - lead) : blocks));
        uint32_t allowed = scan->sparse ? 0 : count;
        if (scan->sparse)
            for (uint32_t lane = 0; lane < count; lane++)
                allowed += is_allowed(scan->view, piece->lane[lane] >> FACTOR_BITS);
        scan->rows_seen += allowed;
        if (!allowed) continue;
        scan->promising += sifting ? sift(scan, piece, count, ahead) : scan_blocks(scan, piece, count, ahead);
        scan->blocks += blocks_for(count);
        if (count == left && !sifting) fetch_start(reader, next, blocks_for(count));
    }
}

static void follow_route(Scan *scan, const Table *table, uint32_t count, Rule rule, uint32_t least_rows) {
    Reader *reader = scan->reader;
    prefetch(table->lists, MIN(count * sizeof(List), 16 * LINE));
    Route route = plan_route(reader, table, count, rule.groups);
    Stop stop = next_stop(reader, &route);
    fetch_start(reader, stop.list, 0);
    float fixed = rule.by_best * stop.cosine + rule.constant;
    float as_good_as_best = stop.cosine - 0.03f; /* a crowd of near-duplicates is split among lists at random */
    for (uint32_t left = route.length; left; left--) {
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
            if (view_row(scan->reader, view, row)->has_vector) keep(scan, LOWEST, row);
        }
}

static int by_falling_estimate(const void *a, const void *b) {
    float first = ((const Candidate *)a)->estimate, second = ((const Candidate *)b)->estimate;
    return (first < second) - (first > second);
}

static void rescore(Scan *scan, Best *best, Best *on_disk) {
    enum { AHEAD = 12 };
    Reader *reader = scan->reader;
    const View *view = scan->view;
    const Candidate *candidates = scan->candidates;
    for (uint32_t i = 0; i < scan->count; i++) __builtin_prefetch(view_row(reader, view, candidates[i].row));
    for (uint32_t i = 0, fetched = 0; i < scan->count; i++) {
        for (; fetched < MIN(i + AHEAD, scan->count); fetched++)
            prefetch(at(reader->arena, payload_at(view_row(reader, view, candidates[fetched].row)->place)),
                     fine_bytes(reader->width));
        Found found = {candidates[i].estimate, candidates[i].row, .run = 0};
        Offset payload = locate(reader, view, &found);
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
                 .floor = LOWEST, .last = LOWEST, .sign_floor = LOWEST};
    scan.may_sift = signs_apart(reader->width) && !scan.sparse;
    scan.window = estimate_window(0, reader->width);
    scan.leaders = (float *)reserve(reader, LEADERS, (scan.depth + 2 * LANES) * sizeof(float)) + LANES;
    scan.leaders[-1] = INFINITY;
    for (uint32_t i = 0; i < ROUND_UP(scan.depth, LANES); i++) scan.leaders[i] = LOWEST;

    float effort = MAX((float)candidates / USUAL_CANDIDATES, sqrtf((float)k / CALIBRATION_DEPTH));
    bool as_rehearsed = effort <= 1 && !scan.sparse;
    if (!as_rehearsed) rule.groups = 0;
    uint32_t least_rows = rule.mean_rows * (as_rehearsed ? 0.25f : 1.5f * MAX(effort, 1));
    least_rows = MAX(least_rows, MAX(scan.sparse ? LEAST_SPARSE_ROWS : candidates, ROWS_A_HIT * k));
    uint64_t rows_to_scan = count == 1 ? stored : MIN(stored, (uint64_t)least_rows * stored / view->allowed_count);
    if (scan.sparse && !view->part.on_disk && (uint64_t)view->allowed_count * SCANS_A_RESCORING < rows_to_scan) {
        keep_all_allowed(&scan);
    } else {
        fetch_start(reader, strays, 0);
        if (count > 1) follow_route(&scan, table, count, rule, least_rows);
        scan_list(&scan, strays, 0);
        scan_sifted(&scan);
        raise_floor(&scan, scan.leaders[scan.depth - 1]);
        if (matches) raise_floor(&scan, last_that_can_fuse(&scan, k, matches));
        uint32_t most = RESCORED_A_CANDIDATE * MAX(candidates, k);
        if (scan.count > most)
            qsort(scan.candidates, scan.count, sizeof(Candidate), by_falling_estimate), scan.count = most;
    }
    rescore(&scan, best, on_disk);
}
