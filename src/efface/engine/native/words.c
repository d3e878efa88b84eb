/* A reader's loops over postings: looking terms up, listing the rows of tags, and BM25. */
static const float K1 = 1.2f, B = 0.75f;
enum { RUNS_ABREAST = 32, LOOKUP_COST = 50 }; /* in postings scanned */

typedef struct {
    const uint32_t *from;
    int64_t count;
} Postings;
/* Of some runs, each term's postings. Those of an open run are `made`. */
typedef struct {
    Run runs[RUNS_ABREAST];
    Postings of[MAX_TERMS];
    uint32_t made[OPEN_POSTINGS + LANES], used;
} Lookup;

INLINE const Document *documents_of(const char *arena, const Run *run) { return (const Document *)(arena + run->at); }
INLINE const uint32_t *postings_of(const char *arena, const Run *run) {
    return (const uint32_t *)(documents_of(arena, run) + run->documents);
}

/* Makes an open run's postings of one term. Its room is a multiple of 32. */
static Postings collect(const uint32_t *postings, const Run *run, uint64_t hash, Lookup *lookup) {
    const uint64_t *hashes = (const uint64_t *)(postings + run->room);
    uint32_t *made = lookup->made, first = lookup->used, end = first;
    for (size_t start = 0; start < run->postings; start += 32) {
        uint64_t any = 0;
        FOR(i, 32) any += hashes[start + i] == hash;
        for (size_t i = start; any && i < MIN(start + 32, run->postings) && end < OPEN_POSTINGS; i++) {
            if (hashes[i] != hash) continue;
            if (end == first || postings[i] >> 16 != made[end - 1] >> 16) made[end++] = postings[i];
            else if ((made[end - 1] >> 8 & 255) < 255) made[end - 1] += 256;
        }
    }
    return (Postings){made + first, (lookup->used = end) - first};
}

/* Hashes are evenly spread, so a few steps of interpolation land within a line of a term. All lookups take each step
   together, so that their waits for memory overlap. Until the last, a `count` is the place reached. */
static void look_up(const char *arena, Lookup *lookup, size_t runs, const uint64_t *hashes, size_t count) {
    lookup->used = 0;
    FOR(step, 4) {
        for (const Run *run = lookup->runs; run < lookup->runs + runs; run++) {
            const volatile Term *terms = (const Term *)(postings_of(arena, run) + run->room);
            Postings *of = lookup->of + (run - lookup->runs) * count;
            int64_t size = run->terms == OPEN ? 0 : run->terms;
            FOR(t, step < 3 && size ? count : 0) {
                int64_t place = step ? of[t].count : 0, known = step ? terms[place].hash >> 33 : 0;
                place += ((int64_t)(hashes[t] >> 33) - known) * size >> 31;
                __builtin_prefetch((const Term *)terms + (of[t].count = MIN(size - 1, MAX(0, place))));
            }
            FOR(t, step == 3 ? count : 0) {
                int64_t place = size ? of[t].count : 0;
                while (place > 0 && terms[place].hash > hashes[t]) place--;
                while (place < size - 1 && terms[place].hash < hashes[t]) place++;
                uint32_t from = place ? terms[place - 1].end : 0, to = size ? terms[place].end : 0;
                bool is_there = from < to && to <= run->postings && terms[place].hash == hashes[t];
                of[t] = (Postings){postings_of(arena, run) + from, is_there ? MIN(to - from, MAX_DOCS - LANES) : 0};
                if (run->terms == OPEN) of[t] = collect(postings_of(arena, run), run, hashes[t], lookup);
                if (is_there) fetch(of[t].from, 4 * MIN(of[t].count, 128));
            }
        }
    }
}

/* In as many of some runs as fit. Returns how many. */
static size_t look_up_next(Work *work, const Run *runs, size_t left, const Terms *terms, Lookup *lookup) {
    size_t count = MIN(left, MIN(RUNS_ABREAST, 1 + 128 / terms->count));
    memcpy(lookup->runs, runs, count * sizeof(Run));
    if (!held(work)) memset(lookup->runs, 0, sizeof lookup->runs);
    look_up(work->arena, lookup, count, terms->hashes, terms->count);
    work->budget -= count * terms->count * LOOKUP_COST;
    return count;
}

static uint16_t find_document(Postings postings, uint32_t document) {
    const uint32_t *place = postings.from;
    for (size_t left = postings.count; left > 1; left -= left / 2)
        place += place[left / 2] >> 16 <= document ? left / 2 : 0;
    return postings.count && *place >> 16 == document ? *place : 0;
}

/* Counts the rows that have any of the tags and whose bytes in `among` are set, and lists the first `room`. With
   `marks`, it copies those bytes there, and counts only rows that had none. Without, it may stop once past `room`. */
uint32_t tagged_rows(const char *arena, const Run *runs, uint32_t run_count, const uint64_t *hashes, uint32_t tags,
                     const uint8_t *among, uint8_t *marks, uint32_t capacity, uint32_t *rows, uint32_t room) {
    Lookup lookup;
    uint32_t count = 0;
    FOR(i, tags * whole(run_count, RUNS_ABREAST) / RUNS_ABREAST) {
        size_t first = i / tags * RUNS_ABREAST, some = MIN(run_count - first, RUNS_ABREAST);
        memcpy(lookup.runs, runs + first, some * sizeof(Run));
        look_up(arena, &lookup, some, hashes + i % tags, 1);
        FOR(r, some) {
            const Document *documents = documents_of(arena, lookup.runs + r);
            FOR(p, marks || count <= room ? lookup.of[r].count : 0)
                for (uint32_t own = LOAD(lookup.of[r].from[p]) >> 16, d = own; d < lookup.runs[r].documents; d++) {
                    uint32_t word = LOAD(documents[d].row), row = word & ~CONTINUES;
                    if (d > own && word == row) break;
                    if (row >= capacity || !among[row] || (marks && marks[row])) continue;
                    if (marks) marks[row] = among[row];
                    if (count++ < room) rows[count - 1] = row;
                }
        }
    }
    return count;
}

/* The distinct terms of a query, in the order of the text, which is the same on every node. */
void read_terms(Terms *terms, const char *text, size_t length, uint64_t seed) {
    uint64_t hashes[4 * MAX_TERMS];
    terms->rows = terms->words = terms->count = 0;
    FOR(t, hash_words(text, MIN(length, 8 * MAX_TERMS), seed, hashes, 0)) {
        if (terms->count == MAX_TERMS || place_of(hashes[t], terms->hashes, terms->count)) continue;
        terms->holders[terms->count] = 0;
        terms->hashes[terms->count++] = hashes[t];
    }
}

/* Adds up how many rows hold each term. Returns how many of the runs it has done. */
uint32_t count_holders(Work *work, const View *view, Terms *terms) {
    const char *arena = work->arena, *live = arena + view->part.live;
    Lookup lookup;
    size_t done = 0;
    for (size_t runs; done < view->part.runs && work->budget > 0; done += runs) {
        runs = look_up_next(work, view->runs + done, view->part.runs - done, terms, &lookup);
        for (size_t step = view->only_live ? 0 : 2; step < 3; step++) /* fetch documents, fetch their rows, count */
            FOR(i, runs * terms->count) {
                const Run *run = lookup.runs + i / terms->count;
                size_t holders = lookup.of[i].count, rows = view->part.capacity;
                FOR(p, !view->only_live ? 0 : step < 2 ? MIN(holders, 256) : holders) {
                    const Document *own = documents_of(arena, run) + MIN(lookup.of[i].from[p] >> 16, run->documents);
                    const char *flag = step ? live + MIN(own->row & ~CONTINUES, rows) : (const char *)own;
                    if (step < 2) __builtin_prefetch(flag, 0, 2);
                    else holders -= !*flag;
                }
                terms->holders[i % terms->count] += step == 2 ? holders : 0;
                work->budget -= view->only_live * lookup.of[i].count;
            }
    }
    return done;
}

/* BM25. Scores are integers, so a sum does not depend on its order. */
void weigh_terms(Terms *terms) {
    int64_t rarity[MAX_TERMS];
    uint64_t rows = terms->rows;
    float sum = 0;
    FOR(t, terms->count) rows = MAX(rows, terms->holders[t]); /* rows may have been added since they were counted */
    FOR(t, terms->count) sum += terms->bounds[t] = (K1 + 1) * log((rows + 1) / (terms->holders[t] + 0.5));
    terms->scale = ONE / sum;
    FOR(t, terms->count) rarity[t] = terms->bounds[t] *= terms->scale;
    order_of(rarity, terms->count, terms->order);
}
INLINE float per_word(const Terms *terms) { return MIN(32, K1 * B * terms->rows / MAX(1, terms->words)); }
INLINE int32_t length_of(int32_t code) { return code < 128 ? code : (33 + code % 16 * 2) << ((code / 16 - 6) & 15); }
INLINE int32_t weight(float bound, float per_word, uint32_t posting) {
    int32_t count = (posting & 0xFF00) << 2;
    int32_t damping = (int32_t)(1024 * K1 * (1 - B)) + (int32_t)(1024 * per_word * length_of(posting & 255));
    return (count > 0) + (int32_t)(bound * ((float)count / (count + damping)));
}

/* For each match, its posting of every term: all that another node needs to score it under other counts. */
void read_counts(Work *work, const Terms *terms, uint16_t *counts) {
    Lookup lookup;
    FOR(i, work->matches.count) {
        look_up_next(work, (const Run *)(work->matches.origins[i] >> 16), 1, terms, &lookup);
        FOR(t, terms->count) *counts++ = find_document(lookup.of[t], (uint16_t)work->matches.origins[i]);
    }
}

void score_counts(const Terms *terms, const uint16_t *counts, uint32_t hits, int32_t *scores) {
    FOR(i, hits * terms->count)
        scores[i / terms->count] += weight(terms->bounds[i % terms->count], per_word(terms), counts[i]);
}

/* Keeps the touched documents whose sums reach `least`, and clears the sums of the others. */
static size_t keep_reaching(Work *work, size_t count, int32_t least) {
    size_t kept = 0;
    FOR(i, count) {
        int32_t *sum = work->sums + (work->touched[kept] = work->touched[i]);
        kept += (*sum *= *sum >= least) != 0;
    }
    return kept;
}

/* MaxScore: once the terms that are left could not lift a document to `least`, they count only for those that rarer
   terms have found. Returns how many documents are touched. */
static size_t score_run(Work *work, const Terms *terms, const Postings *of, int32_t least) {
    float cost = per_word(terms);
    int64_t rest = 0, count = 0;
    FOR(t, terms->count) rest += of[t].count ? (int32_t)terms->bounds[t] + 1 : 0;
    FOR(turn, terms->count) {
        Postings some = of[terms->order[turn]];
        float bound = terms->bounds[terms->order[turn]];
        bool leads = rest >= least;
        if (!leads && count < some.count) count = keep_reaching(work, count, least - rest);
        size_t sought = !leads && 16 * count < some.count ? count : 0;
        size_t scanned = leads || 16 * count >= some.count ? some.count : 0;
        FOR(i, sought) work->sums[work->touched[i]] += weight(bound, cost, find_document(some, work->touched[i]));
        FOR(p, whole(scanned, LANES)) work->weights[p] = weight(bound, cost, some.from[p]);
        FOR(p, scanned) {
            uint32_t document = work->touched[count] = LOAD(some.from[p]) >> 16, sum = work->sums[document];
            work->sums[document] = sum + (work->weights[p] & -(leads | (sum != 0)));
            count = (uint16_t)(count + (leads & !sum));
        }
        work->budget -= 16 * sought + scanned;
        rest -= some.count ? (int32_t)bound + 1 : 0;
    }
    return count;
}

static void admit_staged(Work *work, const View *view) {
    FOR(i, LANES) work->scores[work->staged + i] = NOTHING;
    admit(work, view, &work->matches, whole(work->staged, LANES), false);
    work->staged = 0;
}

/* Returns how many of the runs it has done. */
uint32_t find_matches(Work *work, const View *view, const Terms *terms) {
    Lookup lookup;
    size_t done = 0;
    while (done < view->part.runs && work->budget > 0)
        FOR(r, look_up_next(work, view->runs + done, view->part.runs - done, terms, &lookup)) {
            int32_t least = work->matches.floor >> 32;
            FOR(i, score_run(work, terms, lookup.of + r * terms->count, least)) {
                uint64_t document = work->touched[i], at = work->staged;
                work->documents[at] = lookup.runs[r].at + document * sizeof(Document);
                work->origins[at] = (uint64_t)(view->runs + done) << 16 | document;
                work->scores[at] = work->sums[document];
                work->staged += (work->scores[at] >= least) & (document < lookup.runs[r].documents);
                work->sums[document] = 0;
                if (work->staged == STAGED / 2) admit_staged(work, view);
            }
            done++;
        }
    admit_staged(work, view);
    return done;
}
