/* Scans the nearest lists in rounds, keeps the rows whose estimates are within the codes' error of the best, and scores
   those in full. One threshold serves all the parts of a search. */

/* Scores the centroids of the nearest `groups`, or all of them. Returns the best score, and counts them in `ranked`. */
static int32_t rank_lists(Work *work, const Part *part, uint32_t groups, size_t *ranked) {
    const Lists *lists = &part->lists;
    size_t size = LINE * block_lines(part->dim, part->bits), blocks = lists->count / LANES;
    bool is_grouped = groups && groups < lists->groups / 2;
    if (is_grouped) {
        FOR(b, lists->groups / LANES) work->queue[b] = (lists->centroids + (blocks + b) * size) << 16 | ALL_LANES;
        score_blocks(work, part, lists->groups / LANES, work->ranks);
        int32_t floor = floor_for(work, work->ranks, lists->groups, groups, LOWEST);
        blocks = GROUP_LISTS / LANES * places_between(work->ranks, lists->groups, floor, HIGHEST, work->places);
    }
    FOR(b, blocks) work->route[b] = is_grouped ? 2 * work->places[b / 2] + b % 2 : b;
    FOR(b, blocks) work->queue[b] = (lists->centroids + work->route[b] * size) << 16 | ALL_LANES;
    score_blocks(work, part, blocks, work->ranks);
    int32_t best = LOWEST;
    FOR(i, *ranked = blocks * LANES) best = MAX(best, work->ranks[i]);
    return best;
}
INLINE uint32_t list_at(const Work *work, uint32_t place) { return work->route[place / LANES] * LANES + place % LANES; }

/* Gives each row's nearest list and its cosine with that centroid, and perhaps its cosines with all of them. */
void assign(Work *work, const Part *part, const Offset *rows, uint32_t count, uint32_t *homes, int32_t *fits,
            int32_t *cosines) {
    for (size_t i = 0, ranked; i < count; i++) {
        probe_of_row(work, rows[i], part->dim, part->bits);
        fits[i] = rank_lists(work, part, part->rule.groups, &ranked);
        bool any = places_between(work->ranks, ranked, fits[i], HIGHEST, work->touched);
        homes[i] = any ? list_at(work, work->touched[0]) : part->lists.count;
        if (cosines) cosines = mempcpy(cosines, work->ranks, ranked * sizeof *cosines);
    }
    memset(work->probe, 0, sizeof work->probe);
}

/* Moves the candidates whose estimates reach `low` to the nearest rows, with their places as origins, and scores them
   in full. One that is on the disk keeps its estimate, and more such are kept. */
static void rescore(Work *work, int32_t low) {
    Pool *from = &work->candidates, *to = &work->nearest;
    size_t dim = work->asked.vector_bytes / 4, size = fine_bytes(dim), first = to->count, end = first, kept = 0;
    FOR(i, from->count) {
        move(to, end, from, i);
        move(from, kept, from, i);
        end += from->ranks[i] >= rank_of(low, 0);
        kept = i + 1 - (end - first);
    }
    from->count = kept;
    work->rescored += end - first;
    for (size_t i = first; i < end; i++) __builtin_prefetch(row_of(work, to->rows[i]));
    for (size_t i = first; i < end; i++)
        if ((to->origins[i] = LOAD(row_of(work, to->rows[i])->place)) < ON_DISK)
            fetch(work->arena + (to->origins[i] >> HIT_BITS) - 8 - size, size);
    for (size_t i = first; i < end; i++) {
        const Row *row = row_of(work, to->rows[i]);
        uint64_t place = to->origins[i];
        if (!(row->chunk & HAS_VECTOR) || !place || !held(work)) continue;
        const char *fine = work->arena + (place >> HIT_BITS) - 8 - size;
        int32_t score = place < ON_DISK ? fine_score(fine, work->turned, dim) : to->ranks[i] >> 32;
        put(to, to->count++, rank_of(score, row->key[0] - row->chunk % HAS_VECTOR), to->rows[i], place);
        if ((work->on_disk |= place >= ON_DISK)) to->depth = work->asked.deep;
    }
    if (to->count > to->depth + 2 * LANES) prune(to, 0);
}

static void scan_queue(Work *work, const View *view) {
    size_t queued = held(work) ? work->staged : 0, blocks = view->thinned ? 0 : queued;
    FOR(b, queued - blocks) __builtin_prefetch(work->arena + (work->queue[b] >> 16));
    FOR(b, queued - blocks) {
        Lanes lanes = work->queue[b];
        const uint32_t *tags = (const uint32_t *)(work->arena + (lanes >> 16));
        FOR(lane, LANES) lanes &= ~((Lanes)!is_allowed(view, LOAD(tags[lane]) >> 8) << lane);
        work->queue[blocks] = lanes;
        blocks += (uint16_t)lanes != 0;
    }
    FOR(b, blocks) work->seen += __builtin_popcount((uint16_t)work->queue[b]);
    work->staged = 0;
    work->scanned += blocks * LANES;
    score_blocks(work, &view->part, blocks, work->scores);
    if (work->candidates.count > POOL / 4 - 64) rescore(work, LOWEST); /* a great many rows are nearly equal */
    admit(work, view, &work->candidates, blocks * LANES, true);
}

/* Four at a time, so that the length of a list seldom decides a branch. */
static void enqueue(Work *work, const View *view, const Lanes *lanes, size_t from, size_t to) {
    for (; from < to; from += 4) {
        FOR(i, 4) work->queue[work->staged + i] = lanes[MIN(from + i, to - 1)];
        if ((work->staged += MIN(4, to - from)) > STAGED / LANES - 4) scan_queue(work, view);
    }
}

/* Each round takes more lists, down to the cosine at which the part's rule stops, given the tenth best so far. */
static void scan_part(Work *work, const View *view, Effort effort) {
    const Rule *rule = &view->part.rule;
    const Lists *lists = &view->part.lists;
    const uint32_t *starts = (const uint32_t *)(work->arena + lists->starts);
    const Lanes *lanes = (const Lanes *)(work->arena + lists->lanes);
    Pool *pool = &work->candidates;
    size_t ranked, wanted = MAX(2, effort.first * rule->lists);
    fetch(starts, MIN(4 * lists->count, 32 * LINE));
    float best = rank_lists(work, &view->part, effort.any_group ? 0 : rule->groups, &ranked);
    work->seen = 0;
    enqueue(work, view, (const Lanes *)(view->runs + view->part.runs), 0, view->part.loose);
    if (lists->starts) enqueue(work, view, lanes, LOAD(starts[lists->count]), lists->blocks);
    for (int32_t above = HIGHEST, low; ranked; above = low, wanted *= 3) {
        float tenth = pool->depth == REHEARSED ? pool->last : kth(pool, REHEARSED);
        float enough =
            MIN(best - rule->crowd * ONE, rule->by_kth * tenth + rule->by_best * best + rule->constant * ONE);
        low = work->seen < MAX(effort.least * rule->rows, effort.rows) ? LOWEST : MAX((float)LOWEST, enough);
        if (low >= above) break;
        low = floor_for(work, work->ranks, ranked, wanted, low);
        uint32_t *chosen = work->touched, count = places_between(work->ranks, ranked, low, above, chosen);
        FOR(i, count) __builtin_prefetch(starts + (chosen[i] = list_at(work, chosen[i])));
        FOR(i, count) fetch(lanes + starts[chosen[i]], 32);
        FOR(i, count) enqueue(work, view, lanes, LOAD(starts[chosen[i]]), MIN(starts[chosen[i] + 1], lists->blocks));
        scan_queue(work, view);
    }
    if (work->staged) scan_queue(work, view);
}

/* Searches for stored rows, in the first lists only. Gives the ten best rows of each, and the estimate of the last. */
void rehearse(Work *work, const View *view, const Offset *queries, uint32_t count, uint32_t *nearest, int32_t *tenth) {
    Pool *pool = &work->candidates;
    FOR(q, count) {
        empty(pool, REHEARSED, LOWEST);
        probe_of_row(work, queries[q], view->part.dim, view->part.bits);
        scan_part(work, view, (Effort){.least = 1, .first = 1, .any_group = true});
        FOR(i, MIN(pool->count, REHEARSED)) nearest[q * REHEARSED + i] = pool->rows[i] / sizeof(Row);
        tenth[q] = pool->floor >> 32;
    }
}
