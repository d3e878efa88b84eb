/* Takes a batch of searches from their requests to their hits. What does not go smoothly here gets an empty reply, and
   Python finishes it. */
enum { FUSION_OFFSET = 60, SCORE_BYTES = 32 };

INLINE const Entry *entry_of(const Work *work, const char *sources, size_t number) {
    return (const Entry *)(work->arena + eight(sources + number * sizeof(Source)));
}

void open_view(const Work *work, const char *sources, size_t number, uint32_t kinds, View *view) {
    const Entry *shared = entry_of(work, sources, number);
    *view = (View){.number = number, .kinds = kinds, .only_live = LOAD(shared->only_live)};
    Entry entry = *shared; /* after `only_live`, which is cleared only once the rest is purged */
    Offset root = LOAD(shared->root);
    if (root && held(work)) view->part = *(const Part *)(work->arena + root);
    if (!held(work)) view->part = (Part){0};
    Source *source = memcpy(&view->source, sources + number * sizeof(Source), sizeof(Source));
    view->runs = (Run *)(work->arena + root + sizeof(Part));
    view->thinned = source->allowed ? source->count < entry.many : entry.thinned >> kinds & 1;
    view->rows = view->only_live ? entry.live : entry.counted;
    view->words = view->only_live ? entry.words : (double)entry.words * (uint32_t)entry.counted / MAX(1, entry.live);
    source->rows = source->allowed ? MIN(source->rows, view->part.capacity) : view->part.capacity;
    source->allowed = source->allowed ? source->allowed : (const uint8_t *)work->arena + view->part.live;
}

/* A count is odd while an item's old rows give way to its new ones. With `even`, such a one will never match. */
static uint64_t swaps_of(const Work *work, const char *sources, uint64_t even) {
    uint64_t sum = 0;
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
    FOR(s, work->asked.sources) sum += LOAD(entry_of(work, sources, s)->swaps) & ~even;
    return sum;
}

/* Returns whether the budget was enough. */
static bool match_words(Work *work, const char *sources, const char *text) {
    Terms *terms = &work->terms;
    View view;
    read_terms(terms, text, work->asked.text_bytes, work->seed);
    FOR(s, terms->count ? work->asked.sources : 0) {
        open_view(work, sources, s, work->asked.kinds, &view);
        terms->rows += view.rows;
        terms->words += view.words;
        if (count_holders(work, &view, terms) < view.part.runs) return false;
    }
    weigh_terms(terms);
    FOR(s, terms->count ? work->asked.sources : 0) {
        open_view(work, sources, s, work->asked.kinds, &view);
        if (find_matches(work, &view, terms) < view.part.runs) return false;
    }
    settle(&work->matches);
    return true;
}

/* The best estimates are mostly too high, so their true scores set the floor for the rest. A row below the first k
   reaches a fused answer only if the words found it too, so there only the ranks down to the last such row matter. */
static void find_nearest(Work *work, const char *sources) {
    const Request *asked = &work->asked;
    Pool *pool = &work->candidates, *matches = &work->matches;
    View view;
    make_probe(work, asked->vector_bytes / 4);
    FOR(s, asked->sources) {
        open_view(work, sources, s, asked->kinds, &view);
        if (view.part.dim != asked->vector_bytes / 4) continue;
        work->error = view.part.rule.scored;
        work->deep_error = view.part.rule.ranked;
        if (view.source.few) rescore(work, LOWEST); /* to make room */
        else scan_part(work, &view, asked->efforts[view.thinned]);
        FOR(i, view.source.few ? view.source.count : 0)
            put(pool, pool->count++, rank_of(ONE, 0), found_row(&view, view.source.few[i]), 0);
        if (view.source.few) rescore(work, LOWEST);
    }
    if (asked->text_bytes && !work->nearest.count) {
        int32_t last = kth(pool, asked->k), floor = less_error(last, work->error);
        FOR(i, pool->count)
            if (place_of(pool->rows[i], matches->rows, matches->count)) last = MIN(last, pool->ranks[i] >> 32);
        rescore(work, MIN(floor, less_error(last, work->deep_error)));
    } else {
        rescore(work, kth(pool, pool->depth * 3 / 2));
        rescore(work, work->on_disk ? LOWEST : less_error(kth(&work->nearest, asked->depth), work->error));
    }
    settle(&work->nearest);
}

/* Reciprocal rank fusion of two settled pools, into the first. Ties go to the words, the more specific request. */
void fuse(Pool *matches, const Pool *nearest, uint32_t k) {
    size_t matched = matches->count;
    FOR(i, matched) {
        size_t place = place_of(matches->rows[i], nearest->rows, nearest->count);
        float score = 1.0f / (FUSION_OFFSET + i + 1) + (place ? 1.0f / (FUSION_OFFSET + place) : 0);
        matches->ranks[i] = rank_of(score * ONE, ~i);
    }
    FOR(i, MIN(nearest->count, k))
        if (!place_of(nearest->rows[i], matches->rows, matched))
            put(matches, matches->count++, rank_of(1.0f / (FUSION_OFFSET + i + 1) * ONE, 0), nearest->rows[i], 0);
    matches->depth = k;
    matches->floor = 0;
    settle(matches);
}

/* Two slices hold the same record while it moves between them, and it then has the same rank in both. */
static bool has_twins(const Pool *pool) {
    int64_t twins = 0;
    for (int64_t i = 1; i < pool->count; i++) twins += pool->ranks[i] == pool->ranks[i - 1];
    return twins;
}

/* The JSON array of hits, or nothing if one is on the disk or there is no room. Their origins become their places. */
static char *render(const Work *work, Pool *hits, double scale, char *out, size_t room) {
    uint64_t bytes = 2, *places = hits->origins;
    FOR(i, hits->count) places[i] = LOAD(row_of(work, hits->rows[i])->place);
    FOR(i, hits->count) {
        size_t length = places[i] < ON_DISK ? places[i] % (1 << HIT_BITS) : 0;
        fetch(work->arena + (places[i] >> HIT_BITS), MIN(length, 512));
        bytes += length ? length + SCORE_BYTES : room;
    }
    if (bytes > room || !held(work)) return out;
    *out++ = '[';
    FOR(i, hits->count) {
        double score = (hits->ranks[i] >> 32) / scale;
        uint64_t millionths = fabs(score) * 1e6 + 0.5, digits = 8;
        out = mempcpy(out, work->arena + (places[i] >> HIT_BITS), places[i] % (1 << HIT_BITS) - 1);
        out = (char *)mempcpy(out, ",\"score\":-", 10) - (score >= 0);
        for (uint64_t rest = millionths / 10000000; rest; rest /= 10) digits++;
        for (size_t d = 0; d < digits; millionths /= d++ == 6 ? 1 : 10)
            out[digits - 1 - d] = d == 6 ? '.' : '0' + millionths % 10;
        out = mempcpy(out + digits, "},", 2);
    }
    return mempcpy(out - (hits->count > 0), "]", 1);
}

static char *search_one(Work *work, const char *sources, char *out, size_t room) {
    const Request *asked = &work->asked;
    const char *vector = sources + asked->sources * sizeof(Source);
    uint32_t dim = asked->vector_bytes / 4;
    work->swaps = swaps_of(work, sources, 1);
    work->on_disk = false;
    empty(&work->candidates, MAX(asked->depth, REHEARSED), LOWEST);
    empty(&work->nearest, asked->depth, LOWEST);
    empty(&work->matches, asked->depth, 1);
    if (!asked->sources || dim > MAX_DIM || (dim && !rotate(vector, dim, work->signs, work->turned))) return out;
    if (asked->text_bytes && !match_words(work, sources, vector + asked->vector_bytes)) return out;
    if (dim) find_nearest(work, sources);
    if (work->on_disk || asked->flags & FOR_MERGE) return out;
    if (asked->sources > 1 && (has_twins(&work->nearest) || has_twins(&work->matches))) return out;
    if (!(asked->flags & DESPITE_SWAPS) && work->swaps != swaps_of(work, sources, 0)) return out;
    if (dim && asked->text_bytes) fuse(&work->matches, &work->nearest, asked->k);
    return render(work, asked->text_bytes ? &work->matches : &work->nearest, dim ? ONE : work->terms.scale, out, room);
}

/* Each request is followed by its sources, its vector and its words, and may use the whole budget. `ends` gets where
   each reply ends. */
void search(Work *work, const char *requests, uint32_t count, char *replies, uint32_t room, uint32_t *ends) {
    const Request *asked = &work->asked;
    for (int64_t budget = work->budget, end = 0; count--; *ends++ = end) {
        const char *sources = requests + sizeof(Request);
        memcpy(&work->asked, requests, sizeof(Request));
        requests = sources + asked->sources * sizeof(Source) + asked->vector_bytes + asked->text_bytes;
        work->budget = budget;
        end = search_one(work, sources, replies + end, room - end) - replies;
    }
}
