/* Keyword search: BM25 over each run, term by term. Terms too common to lift a row into the best on their own are only
   looked up for rows that the rarer terms found (MaxScore). */
#include "reader.h"

#define K1 1.2f
#define B 0.75f

OpenRun open_run(Reader *reader, Offset offset) {
    check_pin(reader);
    const char *start = at(reader->arena, offset);
    Run head = *(const Run *)start;
    check_pin(reader);
    return (OpenRun){head, run_documents((const Run *)start), (const uint32_t *)(start + head.postings_at),
                     (const Term *)(start + head.terms_at)};
}

/* Hashes are evenly spread, so a few steps of interpolation land within a line or two of the term. */
Postings find_postings(const OpenRun *run, uint64_t hash) {
    const Term *terms = run->terms;
    int64_t count = run->head.terms, place = (hash >> 32) * count >> 32;
    if (!count) return (Postings){0};
    for (int step = 0; step < 2; step++) {
        place += ((int64_t)(hash >> 33) - (int64_t)(terms[place].hash >> 33)) * count >> 31;
        place = MIN(count - 1, MAX(0, place));
    }
    while (place > 0 && terms[place].hash > hash) place--;
    while (place < count - 1 && terms[place].hash < hash) place++;
    uint32_t from = place ? LOAD(terms[place - 1].end) : 0, to = LOAD(terms[place].end);
    if (terms[place].hash != hash || from > to || to > run->head.postings) return (Postings){0};
    return (Postings){run->postings + from, run->postings + to};
}

/* The distinct terms of the query, in the order that they first appear, which is the same on every node. */
void read_terms(Reader *reader, const char *words) {
    size_t length = strlen(words), distinct = 0;
    char *text = memcpy(reserve(reader, TEXT, length + 8), words, length);
    memset(text + length, 0, 8);
    uint64_t *hashes = reserve(reader, HASHES, (length / 2 + 2) * sizeof *hashes);
    size_t count = split_words(text, length, reader->arena->header->seed, hashes);
    reader->terms = reserve(reader, WEIGHTS, count * sizeof(Weighted));
    for (size_t i = 0; i < count; i++) {
        size_t earlier = 0;
        while (earlier < distinct && hashes[earlier] != hashes[i]) earlier++;
        if (earlier < distinct) continue;
        hashes[distinct] = hashes[i];
        reader->terms[distinct] = (Weighted){.hash = hashes[i], .place = distinct};
        distinct++;
    }
    Results *results = &reader->results;
    results->terms = distinct;
    results->rows_by_term =
        memset(reserve(reader, ROWS_BY_TERM, distinct * sizeof(uint64_t)), 0, distinct * sizeof(uint64_t));
}

static uint32_t count_live(const View *view, const OpenRun *run, Postings postings) {
    uint32_t count = 0;
    for (const uint32_t *posting = postings.from; posting < postings.to; posting++) {
        uint32_t document = LOAD(*posting) >> POSTING_SHIFT;
        uint32_t row = document < run->head.documents ? LOAD(run->documents[document].row) : NO_ROW;
        count += row < view->capacity && bit(view->live, row);
    }
    return count;
}

/* Leaving hidden rows out costs a look at every posting, so it is done only while an erasure awaits its purge. */
void count_terms(Reader *reader, const View *view) {
    Results *results = &reader->results;
    bool only_live = view->part.has_erased;
    if (only_live) results->rows += view->part.live, results->words += view->part.live_words;
    for (uint32_t index = 0; index < view->run_count; index++) __builtin_prefetch(at(reader->arena, view->runs[index]));
    for (uint32_t index = 0; index < view->run_count; index++) {
        OpenRun run = open_run(reader, LOAD(view->runs[index]));
        if (!only_live) results->rows += run.head.documents, results->words += run.head.words;
        for (uint32_t i = 0; i < results->terms; i++)
            __builtin_prefetch(run.terms + ((reader->terms[i].hash >> 32) * run.head.terms >> 32));
        for (uint32_t i = 0; i < results->terms; i++) {
            Postings postings = find_postings(&run, reader->terms[i].hash);
            __builtin_prefetch(postings.from);
            results->rows_by_term[i] += only_live ? count_live(view, &run, postings) : postings.to - postings.from;
        }
    }
    /* Rows may have been added since the part's counts were copied. */
    for (uint32_t i = 0; i < results->terms; i++) results->rows = MAX(results->rows, results->rows_by_term[i]);
}

static int rarest_first(const void *a, const void *b) {
    const Weighted *first = a, *second = b;
    if (first->idf != second->idf) return first->idf < second->idf ? 1 : -1;
    return first->place < second->place ? -1 : 1;
}

static float LENGTHS[256];

__attribute__((constructor)) static void decode_lengths(void) {
    for (uint32_t code = 0; code < 256; code++) LENGTHS[code] = length_from_code(code);
}

void weigh_terms(Reader *reader) {
    const Results *results = &reader->results;
    for (uint32_t i = 0; i < results->terms; i++) {
        double holding = results->rows_by_term[i];
        reader->terms[i].idf = log1p((results->rows - holding + 0.5) / (holding + 0.5));
    }
    qsort(reader->terms, results->terms, sizeof(Weighted), rarest_first);
    float by_length = K1 * B * results->rows / MAX(1, results->words);
    for (uint32_t code = 0; code < 256; code++) reader->norms[code] = K1 * (1 - B) + by_length * LENGTHS[code];
}

static inline float weight(const Reader *reader, float idf, uint32_t posting) {
    float count = COUNT_FROM_CODE[posting >> 8 & 15];
    return idf * (K1 + 1) * count / (count + reader->norms[posting & 255]);
}

static const uint32_t *find_document(Postings postings, uint32_t document) {
    const uint32_t *place = postings.from;
    size_t count = postings.to - postings.from;
    if (!count) return NULL;
    for (; count > 1; count -= count / 2) place += place[count / 2] >> POSTING_SHIFT <= document ? count / 2 : 0;
    return *place >> POSTING_SHIFT == document ? place : NULL;
}

static void search_run(Reader *reader, const View *view, Offset offset, Best *best) {
    OpenRun run = open_run(reader, offset);
    const Weighted *terms = reader->terms;
    uint32_t count = reader->results.terms, scanned = count, touched_count = 0, documents = run.head.documents;
    Postings *spans = reserve(reader, SPANS, count * sizeof *spans);
    for (uint32_t i = 0; i < count; i++) spans[i] = find_postings(&run, terms[i].hash);
    float rest = 0; /* the most that the terms which are not scanned can add */
    for (; scanned; scanned--) {
        float most = spans[scanned - 1].from ? terms[scanned - 1].idf * (K1 + 1) : 0;
        if (rest + most > bar(best, 0)) break;
        rest += most;
    }

    /* `sums` is all zero between runs. Nothing below may start the search again before it is so once more. */
    float *sums = reserve(reader, SUMS, documents * sizeof *sums);
    uint32_t *touched = reserve(reader, TOUCHED, (documents + 1) * sizeof *touched);
    for (uint32_t i = 0; i < scanned; i++)
        for (const uint32_t *place = spans[i].from; place < spans[i].to; place++) {
            uint32_t posting = LOAD(*place), document = posting >> POSTING_SHIFT;
            if (document >= documents || touched_count > documents) break;
            touched[touched_count] = document;
            touched_count += sums[document] == 0;
            sums[document] += weight(reader, terms[i].idf, posting);
        }
    for (uint32_t t = 0; t < MIN(16, touched_count); t++) __builtin_prefetch(run.documents + touched[t]);
    for (uint32_t t = 0; t < touched_count; t++) {
        uint32_t document = touched[t];
        float score = sums[document];
        sums[document] = 0;
        uint32_t ahead = touched[MIN(t + 16, touched_count - 1)];
        __builtin_prefetch(run.documents + (sums[ahead] + rest > bar(best, 0) ? ahead : 0));
        if (score + rest <= bar(best, 0)) continue;
        for (uint32_t i = scanned; i < count; i++) {
            const uint32_t *posting = find_document(spans[i], document);
            if (posting) score += weight(reader, terms[i].idf, *posting);
        }
        if (score <= bar(best, 0)) continue;
        uint32_t row = LOAD(run.documents[document].row);
        if (row < view->capacity && bit(view->allowed, row))
            offer(best, (Found){score, row, .document = document, .run = offset, .hit_bytes = UINT32_MAX});
    }
}

void find_matches(Reader *reader, const View *view, Best *best) {
    if (!view->allowed_count) return;
    for (uint32_t index = 0; index < view->run_count; index++) search_run(reader, view, LOAD(view->runs[index]), best);
    /* Those without a size yet are this part's. */
    for (Found *found = best->found; found < best->found + best->count; found++)
        if (found->hit_bytes == UINT32_MAX) __builtin_prefetch(view_row(reader, view, found->row));
    for (Found *found = best->found; found < best->found + best->count; found++)
        if (found->hit_bytes == UINT32_MAX) locate(reader, view, found);
}

void export_counts(Reader *reader, const Best *best) {
    size_t terms = reader->results.terms, bytes = best->count * (1 + terms) * sizeof(uint32_t);
    uint32_t *counts = reader->results.counts = memset(reserve(reader, COUNTS, bytes), 0, bytes);
    for (const Found *found = best->found; found < best->found + best->count; found++, counts += 1 + terms) {
        OpenRun run = open_run(reader, found->run);
        for (const Weighted *term = reader->terms; term < reader->terms + terms; term++) {
            const uint32_t *posting = find_document(find_postings(&run, term->hash), found->document);
            if (posting)
                counts[0] = LENGTHS[*posting & 255], counts[1 + term->place] = COUNT_FROM_CODE[*posting >> 8 & 15];
        }
    }
}
