/* A reader's loops for BM25: counting each term's holders, and finding the best matches. */
#include "runs.h"

#define K1 1.2f
#define B 0.75f
enum { LOOKUPS_ABREAST = 64, COLUMNS_A_PASS = 64, SCORED_ABREAST = 2048, HOPE_SHIFT = 20 };

/* Adds to each of 64 bytes whose bit is set. None may overflow. */
INLINE void add_where(uint8_t *bytes, uint64_t bits, uint8_t value) {
#if defined(__AVX512BW__)
    __m512i before = _mm512_loadu_si512(bytes);
    _mm512_storeu_si512(bytes, _mm512_mask_add_epi8(before, bits, before, _mm512_set1_epi8(value)));
#elif defined(__AVX2__)
    __m256i each = _mm256_set1_epi64x(0x8040201008040201), places = (__m256i){0, 1, 2, 3} * 0x0101010101010101;
    FOR(half, 2) {
        __m256i spread = _mm256_shuffle_epi8(_mm256_set1_epi32(bits >> 32 * half), places) & each;
        ((__m256i_u *)bytes)[half] += _mm256_cmpeq_epi8(spread, each) & _mm256_set1_epi8(value);
    }
#else
    FOR(i, 16) ((uint32_t *)bytes)[i] += ((uint32_t)(bits >> 4 * i & 15) * 0x204081 & 0x01010101) * value;
#endif
}

/* The distinct terms of a query, in the order of the text, which is the same on every node. */
void read_terms(const Reader *reader, const char *text, size_t length) {
    Work *work = reader->work;
    work->rows = work->words = work->terms = work->joined = 0;
    for (const char *end = text + length; text < end && work->terms < MAX_TERMS;) {
        bool joins = *text == ANOTHER_STEM;
        text += joins, work->joined += joins;
        uint64_t known = !*text, hash = known ? text++, 0 : next_word(&text, reader->seed);
        FOR(i, known ? 0 : work->terms) known |= work->weights[i].hash == hash;
        if (!known) work->weights[work->terms++] = (Weight){.hash = hash, .joins = joins};
    }
}

/* Loads what the look-ups will need with no branch between, so that the waits for memory overlap. Some processors drop
   most of a burst of prefetches. */
static void touch_terms(const char *arena, const Run *runs, size_t count, const Work *work) {
    FOR(step, 2) FOR(r, count) {
        const Run run = runs[r];
        const volatile uint32_t *buckets = buckets_of(arena, &run);
        const volatile char *before = (char *)terms_of(arena, &run) - 1;
        FOR(t, run.terms == OPEN ? 0 : work->terms) FOR(i, 2) {
            uint32_t place = buckets[bucket_of(&run, work->weights[t].hash) + i];
            if (step) (void)before[MIN(place, run.terms) * sizeof(Term)];
        }
    }
}
INLINE void touch_postings(Postings some) { FOR(i, MIN(some.count + 15, 1024) / 16) (void)LOAD(some.from[16 * i]); }

/* Takes the documents that do not count off the holders. `of` has the run's postings. */
static void discount(Reader *reader, const View *view, const Run *run) {
    Work *work = reader->work;
    uint64_t room[MAX_DOCS / 64];
    const uint64_t *hidden = hidden_for(reader->arena, view, run, room);
    uint32_t blocks[MAX_DOCS / 64 + 1], count = 0;
    FOR(b, blocks_of(run)) blocks[count] = b, count += hidden[b] != 0;
    FOR(t, count ? work->terms : 0) if (!work->of[t].column) touch_postings(work->of[t]);
    FOR(t, count ? work->terms : 0) {
        Postings some = work->of[t];
        uint32_t gone = 0;
        for (const uint32_t *b = blocks; some.column && b < blocks + count; b++)
            gone += __builtin_popcountll((some.column[*b].low | some.column[*b].high) & hidden[*b]);
        FOR(p, some.column ? 0 : some.count)
            gone += bit_at(hidden, some.from[p] >> 16);
        work->weights[t].holders -= gone, reader->budget -= some.column ? count : some.count / 2;
    }
    reader->budget -= view->is_copy ? run->filled / 2 : 0;
}

void count_holders(Reader *reader, const View *view) {
    Work *work = reader->work;
    Run runs[LOOKUPS_ABREAST + 1];
    for (size_t done = 0; done < view->source.run_count && reader->budget > 0;) {
        size_t count = MIN(view->source.run_count - done, 1 + LOOKUPS_ABREAST / work->terms);
        FOR(r, count) runs[r] = run_at(reader, view->source.runs + done++ * sizeof(Run));
        touch_terms(reader->arena, runs, count, work);
        FOR(r, count) {
            find_terms(reader, runs + r);
            uint32_t any = 0;
            FOR(t, work->terms) work->weights[t].holders += holders_of(work->of[t]), any |= holders_of(work->of[t]);
            if (view->only_live && any) discount(reader, view, runs + r);
        }
    }
}

/* BM25. Scores are integers, so a sum does not depend on its order. Returns what a score of 1 becomes.
   A word with several stems is as common as the commonest of them, and a document scores by the best that it holds. */
float weigh(Weight *weights, uint32_t terms, uint64_t rows) {
    float sum = 0;
    FOR(t, terms) rows = MAX(rows, weights[t].holders); /* rows may have been added since they were counted */
    for (size_t t = 0; t < terms;) {
        uint64_t end = word_end(weights, terms, t), holders = 0;
        FOR(i, end - t) holders = MAX(holders, weights[t + i].holders);
        for (; t < end; t++) sum += weights[t].bound = (K1 + 1) * log1p((rows - holders + 0.5) / (holders + 0.5));
    }
    FOR(t, terms) weights[t].bound *= PRECISE / sum;
    return PRECISE / sum;
}
INLINE float per_word(uint64_t rows, uint64_t words) { return K1 * B * rows / MAX(1, words); }
INLINE int32_t length_of(int32_t code) { return code < 128 ? code : (33 + code % 16 * 2) << ((code / 16 - 6) & 15); }
/* It is whole, so that every kernel rounds it alike. */
INLINE int32_t damping(float per_word, int32_t code) {
    float of_length = 1024 * per_word * length_of(code);
    return (int32_t)(1024 * K1 * (1 - B)) + (int32_t)MIN(0x1p30f, of_length);
}
INLINE int32_t weight(float bound, float per_word, uint32_t posting) {
    int32_t count = (posting & 0xFF00) << 2;
    return (count > 0) + (int32_t)(bound * ((float)count / (count + damping(per_word, posting & 255))));
}

/* The lower half of the document's posting, with a count of 0 if it has none. Two guesses mostly come close to it. */
INLINE uint16_t find_document(Postings some, int32_t document, uint32_t length, uint32_t documents) {
    if (some.column && count_in(some.column, document) < 3) return count_in(some.column, document) << 8 | length;
    int64_t left = some.count, near = 0;
    FOR(guess, left > 4 * LANES ? 2 : 0) {
        near += (document - (int32_t)(guess ? some.from[near + LANES / 2] >> 16 : 0)) * (float)left / documents;
        near = MAX(0, MIN(left - LANES - 1, near));
    }
    bool is_near = left > 4 * LANES && some.from[near] >> 16 <= document && document < some.from[near + LANES] >> 16;
    const uint32_t *place = some.from + near * is_near;
    for (left = is_near ? LANES : left; left > 1; left -= left / 2)
        place += left / 2 & -(place[left / 2] >> 16 <= document);
    return some.count && *place >> 16 == document ? *place : 0;
}

/* For each of the last search's matches, its posting for every term: all that `score_counts` needs of it. */
void read_counts(Reader *reader, uint16_t *counts) {
    Work *work = reader->work;
    FOR(i, work->matches.count) {
        Run run = run_at(reader, work->matches.found[i].origin >> 16);
        uint16_t d = work->matches.found[i].origin, length = lengths_of(reader->arena, &run)[d];
        work->made_count = 0;
        FOR(t, work->terms)
            *counts++ = find_document(find_term(reader, &run, work->weights[t].hash), d, length, run.filled);
    }
}

double score_counts(Weight *weights, uint32_t terms, uint64_t rows, uint64_t words, const uint16_t *counts,
                    uint32_t hits, int32_t *scores) {
    float scale = weigh(weights, terms, rows);
    FOR(hit, hits) for (size_t t = 0; t < terms;) {
        int32_t best = 0;
        for (size_t end = word_end(weights, terms, t); t < end; t++, counts++)
            best = MAX(best, weight(weights[t].bound, per_word(rows, words), *counts));
        scores[hit] += best;
    }
    return scale;
}

INLINE int32_t least_match(const Work *work) { return MAX(1, bar(&work->matches) >> 32); }

/* Sets `scores` to the sums and a little more than some columns add to them. Each term's bound is rounded up to a few
   bits, so that one instruction adds it for 64 documents. Only counts over 2 are taken as higher than they are. */
static void estimate(Work *work, const uint8_t *lengths, size_t blocks, const uint32_t *columns, size_t count) {
    uint8_t *lows = (uint8_t *)work->ranks, *highs = lows + 64 * blocks;
    for (size_t first = 0, end; first < (end = MIN(count, first + COLUMNS_A_PASS)); first = end) {
        float most = 0, cost = per_word(work->rows, work->words);
        for (size_t i = first; i < end; i++) most += 1.001f * work->weights[columns[i]].bound + 2;
        float unit = most / (254 - (end - first));
        memset(lows, 0, 128 * blocks);
        for (size_t i = first; i < end; i++) {
            const Counts *column = work->of[columns[i]].column, *next = work->of[columns[MIN(i + 1, count - 1)]].column;
            uint8_t units = 1 + (int32_t)(work->weights[columns[i]].bound / unit);
            FOR(b, blocks) {
                __builtin_prefetch(next + b);
                add_where(lows + 64 * b, column[b].low, units), add_where(highs + 64 * b, column[b].high, units);
            }
        }
        int32_t *uppers = first ? work->scores : memcpy(work->scores, work->sums, 4 * 64 * blocks);
        FOR(d, 64 * blocks) {
            float k = damping(cost, lengths[d]) * (1.0f / 1024), both = unit * 1.001f / ((1 + k) * (2 + k));
            float once = 2 + k, twice = 2 + 2 * k, beyond = k * once;
            float added = lows[d] * (once * both + 2) + highs[d] * (MAX(twice, beyond) * both + 2);
            uppers[d] += (int32_t)MIN(added, most);
        }
    }
}

/* The scores are sums over all terms until this takes off those of each word's stems but the best. */
static void keep_best_stems(Reader *reader, const Run *run, const uint32_t *documents, int32_t *scores, size_t count) {
    const Work *work = reader->work;
    const uint8_t *lengths = lengths_of(reader->arena, run);
    float cost = per_word(work->rows, work->words);
    for (size_t first = 0, end; first < work->terms; first = end)
        FOR(i, (end = word_end(work->weights, work->terms, first)) > first + 1 ? count : 0) {
            int32_t best = 0, d = documents[i];
            for (size_t t = first; t < end; t++) {
                int32_t its = weight(work->weights[t].bound, cost, find_document(work->of[t], d, lengths[d], run->filled));
                scores[i] -= MIN(best, its), best = MAX(best, its);
            }
        }
    reader->budget -= 16 * count * work->joined;
}

/* Adds the `later` terms to the sums of the touched documents, and offers those. A first round reads only columns, and
   takes each other count as the highest, so that few documents are left to be sought in postings. */
static void offer_touched(Reader *reader, const View *view, const Run *run, Offset at, size_t later, size_t touched) {
    Work *work = reader->work;
    const uint8_t *lengths = lengths_of(reader->arena, run), *ties = ties_of(reader->arena, run);
    const uint32_t *rows = rows_of(reader->arena, run);
    int32_t scores[SCORED_ABREAST], postings[SCORED_ABREAST];
    for (size_t first = 0, count; first < touched && reader->budget > 0; first += SCORED_ABREAST) {
        uint32_t *documents = work->touched + first, kept = MIN(touched - first, SCORED_ABREAST);
        for (int is_exact = 0; is_exact < 2 && (count = kept); is_exact++) {
            FOR(i, count) scores[i] = work->sums[documents[i]];
            FOR(t, later) {
                Postings some = work->of[work->later[t]];
                float bound = work->weights[work->later[t]].bound, cost = per_word(work->rows, work->words);
                FOR(i, count) {
                    uint32_t d = documents[i], times = some.column ? count_in(some.column, d) : 3;
                    postings[i] = is_exact ? find_document(some, d, lengths[d], run->filled)
                                           : (times < 3 ? times : 255) << 8 | lengths[d];
                }
                FOR(i, (count + LANES - 1) / LANES * LANES) scores[i] += weight(bound, cost, postings[i]);
            }
            kept = 0, reader->budget -= 4 * count * (later + 1);
            FOR(i, count)
                documents[kept] = documents[i], scores[kept] = scores[i], kept += scores[i] >= least_match(work);
        }
        if (work->joined) keep_best_stems(reader, run, documents, scores, kept);
        FOR(i, kept) __builtin_prefetch(ties + documents[i]), __builtin_prefetch(rows + documents[i]);
        FOR(i, kept) {
            if (rank_of(scores[i], (uint32_t)ties[documents[i]] << 24 | 0xFFFFFF) < bar(&work->matches)) continue;
            uint32_t number = LOAD(rows[documents[i]]), coming = rows[documents[MIN(i + 4, kept - 1)]];
            __builtin_prefetch(view->source.allowed + coming);
            __builtin_prefetch(reader->arena + view->part.rows + coming * sizeof(Row));
            if (!is_allowed(view, number)) continue;
            Offset row = view->part.rows + number * sizeof(Row), id = id_of((const Row *)(reader->arena + row));
            Found found = {rank_of(scores[i], id), view->number << 48 | row, 0, at << 16 | documents[i], id};
            offer(reader, &work->matches, found);
        }
    }
}

/* Adds up the terms that have few postings, and leaves the others for later: `rest` is the most that those can add. */
static void match_run(Reader *reader, const View *view, Offset at) {
    Work *work = reader->work;
    Run run = run_at(reader, at);
    Postings *of = work->of;
    bool is_filtered = view->filter_bytes || view->all_words;
    size_t passed = is_filtered ? pass_filter(reader, view, &run) : run.filled, size = (run.filled + 63) / 64 * 64;
    bool is_few = is_filtered && 64 * passed <= size;
    uint32_t *touched = work->touched, count = 0, later = 0, columns = 0;
    int32_t *sums = work->sums, most = 0, rest = 0, least = least_match(work);
    if (!passed) return;
    touch_terms(reader->arena, &run, 1, work), find_terms(reader, &run);
    FOR(t, work->terms) {
        int32_t bound = of[t].column || of[t].count ? (int32_t)work->weights[t].bound + 1 : 0;
        if (most += bound, of[t].column || (is_few && of[t].count > 16 * passed))
            work->later[later++] = t, rest += bound;
        else touched[count] = t, count += bound > 0;
    }
    if (most < least) return;
    FOR(i, count) touch_postings(of[touched[i]]);
    for (; count; count--) {
        Postings some = of[touched[count - 1]];
        float bound = work->weights[touched[count - 1]].bound, cost = per_word(work->rows, work->words);
        FOR(p, (some.count + LANES - 1) / LANES * LANES) work->scores[p] = weight(bound, cost, some.from[p]);
        FOR(p, some.count) sums[some.from[p] >> 16] += work->scores[p];
        reader->budget -= some.count;
    }
    if (is_few) {
        FOR(b, size / 64) EACH_BIT(d, b, work->passing[b]) touched[count] = d, count += sums[d] + rest >= least;
        offer_touched(reader, view, &run, at, later, count);
    } else { /* then only columns are left */
        const int32_t *uppers = sums;
        size_t reaching = least > rest ? places_between(sums, size, least - rest, INT32_MAX, touched) : size;
        if (later && 64 * reaching * passed >= size * size) {
            estimate(work, lengths_of(reader->arena, &run), size / 64, work->later, columns = later), rest = 0;
            reaching = places_between(uppers = work->scores, size, least, INT32_MAX, touched);
        }
        int32_t *hopes = work->scores; /* of each: the leading bits of the most that it can score, and its document */
        FOR(i, reaching) {
            uint32_t d = touched[i];
            hopes[count] = ((uppers[d] + rest) >> HOPE_SHIFT & 0x7FF) << 16 | d;
            count += is_filtered ? bit_at(work->passing, d) : d < run.filled;
        }
        for (; count % LANES; count++) hopes[count] = NOTHING;
        for (int32_t above = INT32_MAX, low, wanted = work->matches.room; above > (low = least >> HOPE_SHIFT << 16); wanted *= 4) {
            low = floor_for(hopes, count, wanted, 3 * wanted, low); /* the best first, so that few others count */
            size_t some = places_between(hopes, count, low, above, touched);
            FOR(i, some) touched[i] = (uint16_t)hopes[touched[i]];
            offer_touched(reader, view, &run, at, later, some), above = low, least = least_match(work);
        }
    }
    memset(sums, 0, 4 * run.documents), reader->budget -= size * (2 * columns + 8) / 64;
}

void find_matches(Reader *reader, const View *view) {
    size_t runs = view->source.run_count; /* The first is open, and too small to set a threshold. */
    FOR(r, runs) if (reader->budget > 0) match_run(reader, view, view->source.runs + (r + 1) % runs * sizeof(Run));
}
