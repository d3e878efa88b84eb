/* A reader's loops that look terms and values up in a run, and work out which of its documents pass a filter. */
#include "runs.h"

enum { FEW_TERMS = 6, CHAINS = 2048 };

/* An open run has a posting for each word. This adds one to the term's, which begin at `first`, and returns their end. */
INLINE uint32_t add_word(uint32_t *made, uint32_t first, uint32_t end, uint32_t posting) {
    if (end == first || posting >> 16 != made[end - 1] >> 16) return made[end] = posting, end + 1;
    return made[end - 1] = once_more(made[end - 1]), end;
}

/* Those of an open run, whose room is a multiple of 32, are made at the end of `made`. */
Postings find_term(Reader *reader, const Run *run, uint64_t hash) {
    const Term *terms = terms_of(reader->arena, run);
    const uint64_t *hashes = hashes_of(reader->arena, run);
    uint32_t *postings = postings_of(reader->arena, run), *made = reader->work->made;
    uint32_t first = reader->work->made_count, end = first;
    reader->budget -= LOOKUP_COST + (run->terms == OPEN) * run->postings / 16;
    if (run->terms != OPEN) {
        const uint32_t *bucket = buckets_of(reader->arena, run) + bucket_of(run, hash);
        for (size_t place = LOAD(bucket[0]), last = LOAD(bucket[1]); place < MIN(last, run->terms); place++)
            if (terms[place].hash == hash) return postings_at(reader->arena, run, place);
    }
    for (size_t start = 0; run->terms == OPEN && start < run->postings; start += 32) {
        uint64_t any = 0;
        FOR(i, 32) any += hashes[start + i] == hash;
        for (size_t i = start; any && i < MIN(start + 32, run->postings) && end < OPEN_POSTINGS; i++)
            if (hashes[i] == hash) end = add_word(made, first, end, postings[i]);
    }
    return (Postings){0, made + first, (reader->work->made_count = end) - first};
}

/* Sets `of` to the postings of each term. For more than a few, an open run's words are first chained by their hashes. */
void find_terms(Reader *reader, const Run *run) {
    Work *work = reader->work;
    bool is_chained = run->terms == OPEN && work->terms > FEW_TERMS && run->postings <= OPEN_POSTINGS;
    work->made_count = 0;
    FOR(t, is_chained ? 0 : work->terms) work->of[t] = find_term(reader, run, work->weights[t].hash);
    if (!is_chained) return;
    const uint64_t *hashes = hashes_of(reader->arena, run);
    uint16_t firsts[CHAINS] = {0}, nexts[OPEN_POSTINGS]; /* a place + 1, or 0 */
    for (size_t i = run->postings, chain; i--;) nexts[i] = firsts[chain = hashes[i] / 2 % CHAINS], firsts[chain] = i + 1;
    FOR(t, work->terms) {
        uint64_t hash = work->weights[t].hash, first = work->made_count, end = first;
        for (size_t i = firsts[hash / 2 % CHAINS]; i && end < OPEN_POSTINGS; i = nexts[i - 1])
            if (hashes[i - 1] == hash) end = add_word(work->made, first, end, postings_of(reader->arena, run)[i - 1]);
        work->of[t] = (Postings){0, work->made + first, (work->made_count = end) - first};
    }
    reader->budget -= 2 * run->postings + LOOKUP_COST * work->terms;
}

static void mark_term(Reader *reader, const Run *run, uint64_t hash, uint64_t *marks) {
    reader->work->made_count = 0;
    Postings some = find_term(reader, run, hash);
    FOR(b, some.column ? blocks_of(run) : 0) marks[b] |= some.column[b].low | some.column[b].high;
    FOR(p, some.column ? 0 : some.count) set_bit(marks, some.from[p] >> 16, 1);
    reader->budget -= some.column ? blocks_of(run) : some.count;
}

INLINE bool is_below(const char *value, size_t width, const char *bound) {
    return memcmp(value, bound, width) < (bound[width] != 0);
}

static void mark_range(Reader *reader, const Run *run, const Condition *range, uint64_t *marks) {
    const char *values = reader->arena + run->values_at, *value = values;
    uint32_t width = run->width, size = width + 4, ends[2] = {0};
    for (; !run->holders && value < values + run->values * size; value += size)
        if (!is_below(value, width, range->low) && is_below(value, width, range->high))
            set_bit(marks, (uint16_t)eight(value + width), 1);
    FOR(side, run->holders ? 2 : 0)
        for (size_t low = 0, high = run->values, mid; value = values + (mid = (low + high) / 2) * size, low < high;)
            if (!is_below(value, width, side ? range->high : range->low)) high = mid;
            else low = mid + 1, ends[side] = eight(value + width);
    const uint16_t *holders = (const uint16_t *)(values + run->values * size);
    for (size_t p = ends[0], end = MIN(ends[1], run->holders); p < end; p++) set_bit(marks, LOAD(holders[p]), 1);
    reader->budget -= 10 * LOOKUP_COST + 2 * (ends[1] > ends[0] ? ends[1] - ends[0] : 0);
}

INLINE size_t keep_marked(uint64_t *passing, const uint64_t *marks, size_t blocks) {
    size_t count = 0;
    FOR(b, blocks) count += __builtin_popcountll(passing[b] &= marks[b]);
    return count;
}

/* Sets `passing` to the documents that meet the view's filter, and returns how many they are. Tags and values are
   posted for an item's first document, and the carry of an addition takes its bit on to those that continue it. */
size_t pass_filter(Reader *reader, const View *view, const Run *run) {
    Work *work = reader->work;
    uint64_t marks[MAX_DOCS / 64], *passing = work->passing, blocks = (run->filled + 63) / 64, count = run->filled;
    const uint64_t *continuing = continuing_of(reader->arena, run);
    const char *at = view->filter;
    FOR(b, blocks) passing[b] = ~0ull >> (64 - MIN(64, run->filled - 64 * b));
    uint64_t common[MAX_DOCS / 64], met[MAX_DOCS / 64], begun = 0; /* alternatives */
    for (Condition asked; (count || begun) && at < view->filter + view->filter_bytes; at += sizeof asked + 16 * asked.tags) {
        memcpy(&asked, at, sizeof asked), memset(marks, 0, 8 * blocks);
        if (asked.negated && !asked.tags) {
            if (!begun++) FOR(b, blocks) common[b] = passing[b], met[b] = passing[b] = 0;
            FOR(b, blocks) met[b] |= passing[b], passing[b] = common[b];
            continue;
        }
        if (*asked.high) mark_range(reader, run, &asked, marks);
        FOR(t, asked.tags) {
            if (reader->budget > 0) mark_term(reader, run, tag_hash(at + sizeof asked + 16 * t, reader->seed), marks);
            FOR(b, t + 1 == asked.negated ? blocks : 0) marks[b] = ~marks[b];
        }
        count = keep_marked(passing, marks, blocks);
    }
    FOR(b, begun ? blocks : 0) count += (passing[b] |= met[b]) != 0;
    unsigned __int128 sum = 0;
    const uint64_t *hidden = count && view->only_live && !view->is_copy ? hidden_for(reader->arena, view, run, marks) : 0;
    FOR(b, blocks *= count > 0) {
        uint64_t others = LOAD(continuing[b]);
        sum = (sum >> 64) + ((unsigned __int128)(passing[b] &= ~others) << 1) + others;
        passing[b] |= others & ~(uint64_t)sum, marks[b] = hidden ? ~hidden[b] : ~0ull;
    }
    for (size_t t = 0; (count = keep_marked(passing, marks, blocks)) && view->all_words && t < work->terms;) {
        memset(marks, 0, 8 * blocks);
        for (size_t end = word_end(work->weights, work->terms, t); t < end; t++)
            mark_term(reader, run, work->weights[t].hash, marks);
    }
    return count;
}

/* Marks those of 64 documents' rows whose bits are set. Rows that were written together follow each other. */
INLINE void mark_rows(uint64_t *marks, const uint32_t *own, uint64_t bits, size_t rows) {
    uint32_t first = LOAD(*own), gaps = first + 64ull > rows;
    for (uint32_t i = 0; i < 64; i++) gaps |= own[i] - first - i;
    if (!gaps) marks[first / 64] |= bits << first % 64, marks[first / 64 + 1] |= bits >> 1 >> (63 - first % 64);
    EACH_BIT(d, 0, gaps ? bits : 0) first = LOAD(own[d]), set_bit(marks, MIN(first, rows), 1);
}

/* Gives the view a bit for each row that says whether it passes, unless at most `room` do: `few` then lists those. */
static void filter_rows(Reader *reader, View *view, uint32_t *few, size_t room, uint64_t *marks) {
    uint64_t *passing = reader->work->passing;
    size_t count = 0, listed = 0, rows = view->source.rows;
    for (size_t r = 0; r < view->source.run_count && reader->budget > 0; r++) {
        Run run = run_at(reader, view->source.runs + r * sizeof run);
        size_t passed = pass_filter(reader, view, &run);
        if (count <= room && count + passed > room) {
            memset(marks, 0, rows / 8 + 8);
            FOR(i, listed) set_bit(marks, few[i], 1);
        }
        count += passed, reader->budget -= passed;
        FOR(b, passed ? (run.filled + 63) / 64 : 0) {
            const uint32_t *own = rows_of(reader->arena, &run) + 64 * b;
            if (count > room && passing[b]) mark_rows(marks, own, passing[b], rows);
            EACH_BIT(d, 0, count > room ? 0 : passing[b]) listed += is_allowed(view, few[listed] = LOAD(own[d]));
        }
    }
    if (count > room) view->marks = (uint8_t *)marks, view->source.count = count;
    else view->few = few, view->source.count = listed;
}

/* Rows are listed if scoring them all in full is cheaper than a scan. */
void filter_for_scan(Reader *reader, View *view, uint32_t least_rows, uint64_t *marks) {
    float share = (float)view->part.capacity / SCANS_A_RESCORING, scanned = MAX(view->part.rule.usual_rows, least_rows);
    size_t room = view->part.on_disk ? 0 : MIN(MIN(MAX_FEW, share), sqrtf(scanned * share));
    filter_rows(reader, view, reader->work->few, room, marks);
}

/* For the writer: lists the live rows that meet a filter, and returns how many. There must be room for all. */
uint32_t passing_rows(Reader *reader, const Source *source, const char *filter, uint32_t bytes, uint32_t *rows) {
    View view = {.source = *source, .kinds = 0xFF, .only_live = true, .filter = filter, .filter_bytes = bytes};
    return filter_rows(reader, &view, rows, UINT32_MAX, reader->marks), view.source.count;
}
