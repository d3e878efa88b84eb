/* Loops over postings: making runs, merging and filtering them, and BM25. Only hashes of words and tags are kept. */
#include "kernel.h"

#define K1 1.2f
#define B 0.75f
#define CONTINUES (1u << 31)
typedef struct {
    const uint32_t *from, *to;
} Postings;

INLINE Document *documents_of(const char *arena, const Run *run) { return (Document *)(arena + run->at); }
INLINE uint32_t *postings_of(const char *arena, const Run *run) {
    return (uint32_t *)(documents_of(arena, run) + run->documents);
}
INLINE Term *terms_of(const char *arena, const Run *run) { return (Term *)(postings_of(arena, run) + run->room); }
INLINE uint64_t *hashes_of(const char *arena, const Run *open) {
    return (uint64_t *)(postings_of(arena, open) + open->room);
}
INLINE uint32_t once_more(uint32_t posting) { return posting + ((posting >> 8 & 255) < 255) * 256; }
INLINE uint64_t mix(uint64_t value) {
    unsigned __int128 product = (unsigned __int128)value * 0x9E3779B97F4A7C15;
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}
INLINE uint64_t tag_hash(const char *tag, uint64_t seed) {
    return mix(mix(mix(~seed ^ eight(tag)) ^ eight(tag + 8))) & ~1ull;
}

/* Hashes the word at `*text`, which ends with a zero that seven more bytes follow, and moves past it. */
INLINE uint64_t next_word(const char **text, uint64_t seed) {
    uint64_t some, zeros;
    for (; some = eight(*text), !(zeros = (some - 0x0101010101010101) & ~some & 0x8080808080808080); *text += 8)
        seed = mix(seed ^ some);
    *text += __builtin_ctzll(zeros) / 8 + 1;
    return mix(mix(seed ^ (some & (zeros ^ (zeros - 1))))) & ~1ull;
}

/* A length is exact up to 127, and has five bits above that. */
INLINE uint32_t length_code(uint32_t n) {
    uint32_t shift = 27 - __builtin_clz(n | 128);
    return n < 128 ? n : MIN(255, 64 + 16 * shift + (n >> shift));
}
INLINE int32_t length_of(int32_t code) { return code < 128 ? code : (33 + code % 16 * 2) << ((code / 16 - 6) & 15); }

/* Appends rows to an open run, from `document` on. Each row's words end with the byte 0xFF. */
void append_words(char *arena, Run *run, uint32_t document, const char *text, const char *tags,
                  const uint32_t *tag_counts, uint64_t seed, Row *rows, const uint32_t *numbers, uint32_t count) {
    uint64_t *hashes = hashes_of(arena, run);
    size_t end = run->postings;
    FOR(i, count) {
        Row *row = rows + numbers[i];
        size_t start = end, is_first = !(row->chunk % HAS_VECTOR);
        while ((uint8_t)*text != 0xFF)
            if (*text) hashes[end++] = next_word(&text, seed);
            else text++;
        uint32_t posting = document << 16 | 1 << 8 | length_code(row->words = MIN(end - start, UINT16_MAX));
        FOR(tag, is_first ? *tag_counts++ : 0) hashes[end++] = tag_hash(tags, seed), tags += 16;
        for (text++; start < end; start++) postings_of(arena, run)[start] = posting;
        documents_of(arena, run)[document++] = (Document){numbers[i] | (is_first ? 0 : CONTINUES), tie_of(row)};
    }
    __atomic_store_n(&run->postings, end, __ATOMIC_RELEASE);
}

/* `order` has a hash's first half << 32 | its place for each posting of the open run, sorted. So few are out of order.
 */
void pack_run(char *arena, Run *run, const Run *open, uint64_t *order) {
    const uint64_t *hashes = hashes_of(arena, open);
    const uint32_t *postings = postings_of(arena, open);
    memcpy(documents_of(arena, run), documents_of(arena, open), run->documents * sizeof(Document));
    FOR(i, run->room) {
        uint64_t moving = order[i], place = i;
        for (; place && hashes[(uint32_t)order[place - 1]] > hashes[(uint32_t)moving]; place--)
            order[place] = order[place - 1];
        order[place] = moving;
    }
    uint32_t *out = postings_of(arena, run), end = 0, terms = 0, posting = 0;
    Term *dictionary = terms_of(arena, run);
    uint64_t last = 1;
    FOR(i, run->room) {
        uint64_t hash = hashes[(uint32_t)order[i]];
        bool again = (hash == last) & (postings[(uint32_t)order[i]] >> 16 == posting >> 16);
        posting = again ? once_more(posting) : postings[(uint32_t)order[i]];
        end += !again, terms += hash != last;
        out[end - 1] = posting, dictionary[terms - 1] = (Term){last = hash, end};
    }
    run->postings = end, run->terms = terms;
}

void merge_runs(char *arena, Run *run, const Run *four) {
    struct {
        const Term *term, *end;
        const uint32_t *postings;
        uint32_t from, base;
    } ins[4];
    uint64_t heads[4], last = 1;
    uint32_t *out = postings_of(arena, run), end = 0, terms = 0, base = 0, left = 0;
    Term *dictionary = terms_of(arena, run);
    FOR(i, 4) {
        const Term *first = terms_of(arena, four + i);
        ins[i] = (__typeof__(*ins)){first, first + four[i].terms, postings_of(arena, four + i), 0, base << 16};
        memcpy(documents_of(arena, run) + base, documents_of(arena, four + i), four[i].documents * sizeof(Document));
        heads[i] = four[i].terms ? first->hash : UINT64_MAX, base += four[i].documents, left += four[i].terms;
    }
    for (; left; left--) {
        size_t low = heads[1] < heads[0], high = 2 + (heads[3] < heads[2]), i = heads[high] < heads[low] ? high : low;
        uint32_t count = ins[i].term->end - ins[i].from, shift = ins[i].base;
        const uint32_t *from = ins[i].postings + ins[i].from;
        /* Most terms have few postings, so eight are copied whatever the count, where that stays inside both runs. */
        if (count <= 8 && end + 8 <= run->room && ins[i].from + 8 <= four[i].room) {
            uint32_t some[8];
            FOR(p, 8) some[p] = from[p] + shift;
            memcpy(out + end, some, sizeof some);
        } else
            FOR(p, count) out[end + p] = from[p] + shift;
        terms += heads[i] != last, ins[i].from += count;
        dictionary[terms - 1] = (Term){last = heads[i], end += count};
        heads[i] = ++ins[i].term < ins[i].end ? ins[i].term->hash : UINT64_MAX;
    }
    run->postings = end, run->terms = terms;
}

/* Copies the live documents, their postings, and the terms that still have any. `scratch` has room for both. */
void filter_run(char *arena, Run *run, const Run *old, const uint8_t *live, uint32_t *scratch) {
    uint32_t *renumbered = scratch, *kept_before = scratch + old->documents, kept = 0, terms = 0, last = 0;
    FOR(i, old->documents) {
        bool stays = live[(documents_of(arena, run)[kept] = documents_of(arena, old)[i]).row & ~CONTINUES];
        renumbered[i] = stays ? kept << 16 : UINT32_MAX, kept += stays;
    }
    documents_of(arena, run)[run->documents = kept] = (Document){0, 0}, kept = 0;
    uint32_t *in = postings_of(arena, old), *out = postings_of(arena, run);
    FOR(i, old->postings) {
        uint32_t number = renumbered[in[i] >> 16];
        kept_before[i] = kept, out[kept] = number | (uint16_t)in[i], kept += number != UINT32_MAX;
    }
    run->postings = run->room = kept_before[old->postings] = kept;
    Term *dictionary = terms_of(arena, run), *from = terms_of(arena, old);
    FOR(i, old->terms) {
        uint32_t end = kept_before[from[i].end];
        dictionary[terms] = (Term){from[i].hash, end}, terms += end > last, last = end;
    }
    dictionary[run->terms = terms] = (Term){0, 0};
}

/* Counts the documents of unknown rows, and perhaps also the postings of no document and the terms with no posting. */
uint32_t check_run(const char *arena, const Run *run, const Known *known, int with_postings) {
    uint32_t wrong = 0, last = 0;
    FOR(i, run->documents) wrong += !is_known(known, documents_of(arena, run)[i].row & ~CONTINUES);
    if (!with_postings) return wrong;
    FOR(i, run->postings) wrong += postings_of(arena, run)[i] >> 16 >= run->documents;
    FOR(i, run->terms) wrong += terms_of(arena, run)[i].end <= last, last = terms_of(arena, run)[i].end;
    return wrong + (last != run->postings);
}

/* An open run has no postings by term, so they are made in `room`. */
static Postings collect_postings(const char *arena, const Run *run, uint64_t hash, uint32_t room[OPEN_DOCS]) {
    const uint64_t *hashes = hashes_of(arena, run);
    size_t count = 0;
    for (size_t start = 0; start < run->postings; start += 32) {
        uint64_t any = 0;
        FOR(i, 32) any += hashes[start + i] == hash;
        for (size_t i = start; any && i < MIN(start + 32, run->postings); i++) {
            uint32_t posting = hashes[i] == hash ? postings_of(arena, run)[i] : 0;
            if (posting && count && posting >> 16 == room[count - 1] >> 16)
                room[count - 1] = once_more(room[count - 1]);
            else if (posting && count < OPEN_DOCS) room[count++] = posting;
        }
    }
    return (Postings){room, room + count};
}

/* Hashes are evenly spread, so a few steps of interpolation land within a line or two of the term. */
INLINE int64_t guess(const Term *terms, int64_t count, uint64_t hash, size_t steps) {
    int64_t place = (hash >> 32) * count >> 32;
    FOR(step, steps) {
        place += ((int64_t)(hash >> 33) - (int64_t)(terms[place].hash >> 33)) * count >> 31;
        place = MIN(count - 1, MAX(0, place));
    }
    return place;
}

static Postings find_postings(const char *arena, const Run *run, uint64_t hash, uint32_t *room) {
    if (run->terms == OPEN) return collect_postings(arena, run, hash, room);
    if (!run->terms) return (Postings){0};
    const Term *terms = terms_of(arena, run);
    int64_t count = run->terms, place = guess(terms, count, hash, 2);
    while (place > 0 && terms[place].hash > hash) place--;
    while (place < count - 1 && terms[place].hash < hash) place++;
    uint32_t from = place ? ((const volatile Term *)terms)[place - 1].end : 0,
             to = ((const volatile Term *)terms)[place].end;
    if (terms[place].hash != hash || from > to || to > run->postings) return (Postings){0};
    return (Postings){postings_of(arena, run) + from, postings_of(arena, run) + to};
}

static uint16_t find_document(Postings postings, uint32_t document) {
    const uint32_t *place = postings.from;
    for (size_t left = postings.to - place; left > 1; left -= left / 2)
        place += place[left / 2] >> 16 <= document ? left / 2 : 0;
    return postings.from < postings.to && *place >> 16 == document ? *place : 0;
}

/* Copies the bytes of the rows that have any of the tags to `marks`, and returns how many were not 0 there before.
   The first `room` of those are listed. */
uint32_t tagged_rows(const char *arena, const Run *runs, uint32_t run_count, const char *tags, uint32_t tag_count,
                     uint64_t seed, const uint8_t *among, uint8_t *marks, uint32_t capacity, uint32_t *rows,
                     uint32_t room) {
    uint32_t count = 0, made[OPEN_DOCS];
    FOR(r, run_count)
        FOR(t, tag_count) {
            const Document *documents = documents_of(arena, runs + r);
            for (Postings left = find_postings(arena, runs + r, tag_hash(tags + 16 * t, seed), made);
                 left.from < left.to; left.from++)
                for (uint32_t first = LOAD(*left.from) >> 16, d = first; d < runs[r].documents; d++) {
                    if (d > first && !(documents[d].row & CONTINUES)) break;
                    uint32_t row = LOAD(documents[d].row) & ~CONTINUES;
                    if (row >= capacity || marks[row] || !(marks[row] = among[row])) continue;
                    if (count++ < room) rows[count - 1] = row;
                }
        }
    return count;
}

/* The distinct terms of a query, in the order of the text, which is the same on every node. */
void read_terms(const Reader *reader, const char *text, size_t length) {
    Work *work = reader->work;
    work->rows = work->words = work->terms = 0;
    for (const char *end = text + length; text < end && work->terms < MAX_TERMS;) {
        if (!*text) {
            text++;
            continue;
        }
        uint64_t hash = next_word(&text, reader->seed), known = 0;
        FOR(i, work->terms) known |= work->weights[i].hash == hash;
        if (!known) work->weights[work->terms++] = (Weight){.hash = hash};
    }
}

INLINE bool is_set(const uint8_t *flags, uint32_t count, uint32_t row) { return row < count && flags[row]; }
INLINE Run open_run(const Reader *reader, const View *view, size_t index) {
    Run run;
    return copy_held(reader, &run, view->runs + index * sizeof run, sizeof run), run;
}

void count_holders(const Reader *reader, const View *view) {
    Work *work = reader->work;
    FOR(steps, work->terms <= 16 ? 3 : 0)
        FOR(r, MIN(view->part.runs, 32)) { /* so that the waits for memory overlap */
            Run run = open_run(reader, view, r);
            const Term *terms = terms_of(reader->arena, &run);
            if (run.terms == OPEN) fetch((const char *)terms, steps ? 0 : MIN(8 * run.postings, 32 * LINE));
            else
                FOR(t, run.terms ? work->terms : 0)
                    __builtin_prefetch(terms + guess(terms, run.terms, work->weights[t].hash, steps));
        }
    FOR(r, view->part.runs) {
        Run run = open_run(reader, view, r);
        const Document *documents = documents_of(reader->arena, &run);
        FOR(t, work->terms) {
            Postings all = find_postings(reader->arena, &run, work->weights[t].hash, work->made);
            uint32_t holders = view->only_live ? 0 : all.to - all.from;
            if (all.from) fetch((const char *)all.from, MIN(4 * (all.to - all.from) + LINE, 6 * LINE));
            FOR(p, view->only_live ? all.to - all.from : 0)
                holders += is_set(view->source.counted, view->source.rows,
                                  documents[MIN(LOAD(all.from[p]) >> 16, run.documents)].row & ~CONTINUES);
            work->weights[t].holders += holders;
        }
    }
}

/* BM25. Scores are integers, so a sum does not depend on its order. Returns what a score of 1 becomes. */
static float weigh(Weight *weights, uint32_t terms, uint64_t rows) {
    float sum = 0;
    FOR(t, terms) rows = MAX(rows, weights[t].holders); /* rows may have been added since they were counted */
    FOR(t, terms)
        sum += weights[t].bound = (K1 + 1) * log1p((rows - weights[t].holders + 0.5) / (weights[t].holders + 0.5));
    FOR(t, terms) weights[t].bound *= PRECISE / sum;
    return PRECISE / sum;
}
INLINE float per_word(uint64_t rows, uint64_t words) { return K1 * B * rows / MAX(1, words); }
INLINE int32_t weight(float bound, float per_word, uint32_t posting) {
    int32_t count = (posting & 0xFF00) << 2; /* The damping is whole, so that every kernel rounds it alike. */
    int32_t damping = (int32_t)(1024 * K1 * (1 - B)) + (int32_t)MIN(0x1p30f, 1024 * per_word * length_of(posting & 255));
    return 1 + (int32_t)(bound * ((float)count / (count + damping)));
}

double score_counts(Weight *weights, uint32_t terms, uint64_t rows, uint64_t words, const uint16_t *counts,
                    uint32_t hits, int32_t *scores) {
    float scale = weigh(weights, terms, rows);
    FOR(hit, hits)
        FOR(t, terms)
            scores[hit] +=
                counts[hit * terms + t] ? weight(weights[t].bound, per_word(rows, words), counts[hit * terms + t]) : 0;
    return scale;
}

/* `order` then lists the terms, rarest first. */
void weigh_terms(Work *work) {
    Weight *all = work->weights;
    work->word_scale = weigh(all, work->terms, work->rows);
    FOR(t, work->terms) {
        size_t place = t;
        for (; place && all[all[place - 1].order].bound < all[t].bound; place--)
            all[place].order = all[place - 1].order;
        all[place].order = t;
    }
}

/* MaxScore: terms too common to lift a row into the best on their own are looked up only for rows that others found. */
static size_t score_run(const Reader *reader, const Run *run, int32_t least) {
    Work *work = reader->work;
    const Weight *all = work->weights;
    size_t scanned = work->terms, count = 0;
    float length_cost = per_word(work->rows, work->words);
    int32_t rest = 0;
    for (; scanned && rest + (int32_t)all[all[scanned - 1].order].bound + 1 < least; scanned--)
        rest += (int32_t)all[all[scanned - 1].order].bound + 1;
    FOR(t, scanned) {
        Weight term = all[all[t].order];
        Postings some = find_postings(reader->arena, run, term.hash, work->made);
        size_t length = MIN(some.to - some.from, MAX_DOCS);
        FOR(p, (length + LANES - 1) / LANES * LANES) work->scores[p] = weight(term.bound, length_cost, some.from[p]);
        FOR(p, length) {
            uint32_t document = LOAD(some.from[p]) >> 16;
            work->touched[count % MAX_DOCS] = document, count += !work->sums[document],
                                  work->sums[document] += work->scores[p];
        }
    }
    size_t kept = 0;
    FOR(i, MIN(count, MAX_DOCS - LANES)) {
        uint32_t document = work->touched[kept] = work->touched[i];
        work->scores[kept] = work->sums[document], work->sums[document] = 0;
        kept += (work->scores[kept] >= least - rest) & (document < run->documents);
    }
    for (size_t t = scanned; kept && t < work->terms; t++) {
        Weight term = all[all[t].order];
        Postings some = find_postings(reader->arena, run, term.hash, work->made);
        FOR(i, kept) {
            uint16_t posting = work->scores[i] >= least - rest ? find_document(some, work->touched[i]) : 0;
            work->scores[i] += posting ? weight(term.bound, length_cost, posting) : 0;
        }
        rest -= (int32_t)term.bound + 1;
    }
    return kept;
}

void find_matches(const Reader *reader, const View *view) {
    Work *work = reader->work;
    Best *best = &work->matches;
    uint32_t *places = (uint32_t *)work->ranks;
    FOR(r, MIN(view->part.runs, 32)) { /* most winners hold the rarest term */
        Run run = open_run(reader, view, r);
        Postings some = run.terms == OPEN
                            ? (Postings){0}
                            : find_postings(reader->arena, &run, work->weights[work->weights->order].hash, 0);
        FOR(p, MIN(some.to - some.from, 32))
            __builtin_prefetch(documents_of(reader->arena, &run) + (some.from[p] >> 16));
    }
    FOR(turn, view->part.runs) {
        size_t r = (turn + 1) % view->part.runs; /* the first is open, and too small to set a threshold */
        Run run = open_run(reader, view, r);
        const Document *documents = documents_of(reader->arena, &run);
        int32_t least = MAX(1, bar(best) >> 32);
        size_t count = score_run(reader, &run, least);
        while (count % LANES) work->scores[count++] = 0;
        /* The best first, so that few others need be looked at. `places` has room for half a run. */
        for (size_t from = 0, some; (some = MIN(count - from, MAX_DOCS / 2)); from += some)
            for (int32_t above = INT32_MAX, wanted = best->room; above > least; wanted = MIN(4 * wanted, MAX_DOCS)) {
                int32_t low = floor_for(work->scores + from, some, wanted, 2 * wanted, least);
                uint32_t found = places_between(work->scores + from, some, low, above, places), passed = 0;
                FOR(i, found) __builtin_prefetch(documents + work->touched[from + places[i]]);
                FOR(i, found) {
                    size_t at = from + (places[passed] = places[i]);
                    __builtin_prefetch(view->source.allowed + (documents[work->touched[at]].row & ~CONTINUES));
                    passed += rank_of(work->scores[at], documents[work->touched[at]].tie) >= bar(best);
                }
                FOR(i, passed) {
                    uint32_t number = work->touched[from + places[i]], row = LOAD(documents[number].row) & ~CONTINUES;
                    if (!is_allowed(view, row)) continue;
                    offer(reader, best,
                          (Found){rank_of(work->scores[from + places[i]], documents[number].tie),
                                  view->number << 48 | (view->part.rows + row * sizeof(Row)), 0,
                                  (view->runs + r * sizeof run) << 16 | number,
                                  id_of((const Row *)(reader->arena + view->part.rows) + row)});
                }
                above = low, least = MAX(least, bar(best) >> 32);
            }
    }
}

/* For each of the last search's matches, its posting for every term: all that `score_counts` needs of it. */
void read_counts(const Reader *reader, uint16_t *counts) {
    Work *work = reader->work;
    FOR(i, work->matches.count) {
        Run run;
        copy_held(reader, &run, work->matches.found[i].origin >> 16, sizeof run);
        FOR(t, work->terms)
            *counts++ = find_document(find_postings(reader->arena, &run, work->weights[t].hash, work->made),
                                      (uint16_t)work->matches.found[i].origin);
    }
}
