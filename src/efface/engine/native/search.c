/* One search of one slice, from pinning it to the bytes of the reply. Nothing in the arena is used after it returns. */
#include "reader.h"

enum { SCORE_BYTES = 40, TRIES_AROUND_SWAPS = 3, BATCH_BYTES = 1 << 20 };

typedef struct {
    uint32_t shard;
    const char *tenant, *vector, *words;
    uint32_t dim, k, candidates;
    Filter filter;
} Request;

Reader *ix_reader(Arena *arena, uint32_t slot) {
    if (slot >= arena->header->readers) return NULL;
    Reader *reader = scratch_alloc(sizeof *reader);
    reader->arena = arena;
    reader->pin_place = &arena->header->pins[slot].value;
    STORE(*reader->pin_place, 0); /* the slot's last reader may have been killed in a search */
    return reader;
}

void ix_close_reader(Reader *reader) {
    for (int i = 0; i < BUFFERS; i++) scratch_free(reader->buffers[i].bytes, reader->buffers[i].room);
    scratch_free(reader, sizeof *reader);
}

/* The buffers keep the hits, and the probe the query, of searches that are long over. */
void ix_wipe_reader(Reader *reader) {
    for (Buffer *buffer = reader->buffers; buffer < reader->buffers + BUFFERS; buffer++)
        if (buffer->room) memset(buffer->bytes, 0, buffer->room);
    memset(&reader->probe, 0, sizeof reader->probe), memset(reader->turned, 0, sizeof reader->turned);
}

uint32_t ix_unwiped_buffers(const Reader *reader) {
    uint32_t count = 0;
    for (const Buffer *buffer = reader->buffers; buffer < reader->buffers + BUFFERS; buffer++)
        count += buffer->room && (buffer->bytes[0] || memcmp(buffer->bytes, buffer->bytes + 1, buffer->room - 1));
    return count;
}

Results *ix_results(Reader *reader) { return &reader->results; }

static const Slice *pin_slice(Reader *reader, uint32_t shard, const char *tenant) {
    Header *header = reader->arena->header;
    uint32_t bucket = bucket_of(header, shard, tenant);
    reader->pin = LOAD(header->epoch.value) << BUCKET_BITS | bucket;
    __atomic_store_n(reader->pin_place, reader->pin, __ATOMIC_SEQ_CST);
    __atomic_thread_fence(__ATOMIC_SEQ_CST);
    for (uint32_t i = 0; i < header->writers; i++) {
        Offset *directory = at(reader->arena, region_start(header, (shard + i) % header->writers));
        for (Offset next = LOAD(directory[bucket]); check_pin(reader), next;) {
            const Slice *slice = at(reader->arena, next);
            if (slice->shard == shard && !memcmp(slice->tenant, tenant, DIGEST_BYTES)) return slice;
            next = LOAD(slice->next);
        }
    }
    return NULL;
}

static void unpin(Reader *reader) {
    check_pin(reader);
    STORE(*reader->pin_place, 0);
}

uint64_t ix_generation(Reader *reader, uint32_t shard, const char *tenant) {
    _setjmp(reader->start_again);
    const Slice *slice = pin_slice(reader, shard, tenant);
    uint64_t generation = slice ? LOAD(slice->generation) : 0;
    unpin(reader);
    return generation;
}

/* Moves `view` to the next part. The first call passes a view whose `part.next` is the slice's first part. */
static bool next_view(Reader *reader, View *view) {
    check_pin(reader);
    if (!view->part.next) return false;
    const Part *part = at(reader->arena, view->part.next);
    *view = (View){.part = *part};
    view->part.has_erased = LOAD(part->has_erased); /* before the runs: it is cleared only once they are swept */
    view->part.next = LOAD(part->next), view->part.lists = LOAD(part->lists);
    Offset rows_at = LOAD(part->rows), runs_at = LOAD(part->runs);
    check_pin(reader);
    if (!rows_at || !runs_at) return true;
    const Rows *rows = at(reader->arena, rows_at);
    const Runs *runs = at(reader->arena, runs_at);
    __builtin_prefetch(at(reader->arena, view->part.lists));
    view->capacity = LOAD(rows->capacity), view->run_count = LOAD(runs->count);
    check_pin(reader);
    view->pages = pages_of(rows, view->capacity), view->runs = runs->runs;
    view->live = view->allowed = rows->live, view->allowed_count = view->part.live;
    return true;
}

static char *write_score(char *out, float score) {
    if (score < 0) *out++ = '-';
    double magnitude = fabs(score);
    uint64_t millionths = magnitude < 1e12 ? magnitude * 1e6 + 0.5 : 0;
    char digits[24];
    int count = 0;
    for (; millionths || count < 7; millionths /= 10) digits[count++] = '0' + millionths % 10;
    while (count) {
        if (count == 6) *out++ = '.';
        *out++ = digits[--count];
    }
    return out;
}

static size_t total_bytes(Reader *reader, const Best *best) {
    size_t bytes = 0;
    for (const Found *found = best->found; found < best->found + best->count; found++) {
        if (found->hit) prefetch(at(reader->arena, found->hit), MIN(found->hit_bytes + LINE, 8 * LINE));
        bytes += found->hit_bytes;
    }
    return bytes;
}

static int64_t write_reply(Reader *reader, Best *best) {
    char *start = reserve(reader, REPLY, total_bytes(reader, best) + best->count * SCORE_BYTES + 2), *out = start;
    sort_best(best);
    *out++ = '[';
    for (const Found *found = best->found; found < best->found + best->count; found++) {
        if (found > best->found) *out++ = ',';
        memcpy(out, at(reader->arena, found->hit), found->hit_bytes);
        out += found->hit_bytes - 1;
        out = write_score((char *)memcpy(out, ",\"score\":", 9) + 9, found->score);
        *out++ = '}';
    }
    *out++ = ']';
    reader->results.reply = start;
    return out - start;
}

static Ranking export_ranking(Reader *reader, int buffer, Best *best) {
    size_t count = best->count;
    uint64_t *locators =
        reserve(reader, buffer, count * (sizeof(uint64_t) + sizeof(float) + 1) + total_bytes(reader, best));
    float *scores = (float *)(locators + count);
    char *hits = (char *)(scores + count), *out = hits;
    sort_best(best);
    for (size_t i = 0; i < count; i++) {
        const Found *found = best->found + i;
        scores[i] = found->score, locators[i] = found->locator;
        if (found->hit) out = (char *)memcpy(out, at(reader->arena, found->hit), found->hit_bytes) + found->hit_bytes;
        *out++ = '\n';
    }
    return (Ranking){count, scores, locators, hits, out - hits};
}

static bool all_resident(const Best *best) {
    for (uint32_t i = 0; i < best->count; i++)
        if (!best->found[i].hit) return false;
    return true;
}

/* Reciprocal rank fusion, as merging.py does it when hits come from several slices or from the disk. */
static Best fuse(Reader *reader, Best *matches, Best *nearest, uint32_t k) {
    Best fused = new_best(reader, BEST_FUSED, k);
    sort_best(matches), sort_best(nearest);
    Offset *unmatched = reserve(reader, UNMATCHED, nearest->count * sizeof *unmatched);
    for (uint32_t rank = 0; rank < nearest->count; rank++) unmatched[rank] = nearest->found[rank].hit;
    for (uint32_t rank = 0; rank < matches->count; rank++) {
        Found found = matches->found[rank];
        uint64_t place = 0; /* counted from 1 */
        for (uint64_t i = 0; i < nearest->count; i++) place |= unmatched[i] == found.hit ? i + 1 : 0;
        found.score = 1.0f / (FUSION_OFFSET + rank + 1), found.row = rank;
        if (place && place <= nearest->count) found.score += 1.0f / (FUSION_OFFSET + place), unmatched[place - 1] = 0;
        offer(&fused, found);
    }
    for (uint32_t rank = 0; rank < nearest->count; rank++) {
        Found found = nearest->found[rank];
        found.score = 1.0f / (FUSION_OFFSET + rank + 1), found.row = matches->count + rank;
        if (unmatched[rank]) offer(&fused, found);
    }
    return fused;
}

static int64_t search_slice(Reader *reader, const Slice *slice, const Request *request) {
    Results *results = &reader->results;
    uint32_t dim = LOAD(slice->dim), deep = MAX(request->k, request->candidates);
    uint64_t folder_bytes = LOAD(slice->folder_bytes);
    View first = {.part.next = LOAD(slice->first_part)};
    check_pin(reader);
    reader->width = padded(dim);
    bool hybrid = request->dim && request->words, for_merge = request->filter.flags & SEARCH_FOR_MERGE;
    bool by_vector = dim && dim == request->dim;
    Best nearest = new_best(reader, BEST_NEAREST, hybrid ? deep : request->k);
    Best on_disk = new_best(reader, BEST_ON_DISK, deep);
    Best matches = new_best(reader, BEST_MATCHES, hybrid || for_merge ? deep : request->k);

    results->rows = results->words = results->terms = 0;
    if (request->words) {
        read_terms(reader, request->words);
        for (View view = first; next_view(reader, &view);) count_terms(reader, &view);
        weigh_terms(reader);
    }
    if (by_vector) {
        rotate(request->vector, dim, reader->turned);
        make_probe(reader->turned, reader->width, &reader->probe);
    }
    uint32_t parts = 0;
    for (View view = first; next_view(reader, &view);) {
        apply_filter(reader, &view, &request->filter);
        if (results->terms) find_matches(reader, &view, &matches);
        const Best *fused_with = hybrid && !for_merge && !parts++ && !view.part.next ? &matches : NULL;
        if (by_vector) find_nearest(reader, &view, request->k, request->candidates, fused_with, &nearest, &on_disk);
    }
    /* The slice's first vector came in the middle, so the rows that hold one were read with the wrong width. */
    if (LOAD(slice->dim) != dim) _longjmp(reader->start_again, 1);
    if (!for_merge && !on_disk.count && all_resident(&matches)) {
        Best best = hybrid ? fuse(reader, &matches, &nearest, request->k) : request->words ? matches : nearest;
        return write_reply(reader, &best);
    }

    results->nearest = export_ranking(reader, NEAREST_OUT, &nearest);
    results->estimates = export_ranking(reader, ESTIMATES_OUT, &on_disk);
    results->matches = export_ranking(reader, MATCHES_OUT, &matches);
    if (for_merge) export_counts(reader, &matches);
    results->window =
        on_disk.count ? estimate_window(on_disk.found[MIN(on_disk.count, nearest.room) - 1].score, reader->width) : 0;
    results->folder = memcpy(reserve(reader, FOLDER, folder_bytes), slice->folder, folder_bytes);
    return SEARCH_RANKED;
}

/* Returns the length of the finished reply, SEARCH_RANKED when Python has more to do, or SEARCH_NO_SLICE. */
int64_t ix_search(Reader *reader, uint32_t shard, const char *tenant, const char *vector, uint32_t vector_bytes,
                  const char *words, uint32_t k, uint32_t candidates, const char *tags, uint32_t required,
                  uint32_t labels, uint32_t flags) {
    const Request request = {shard,
                             tenant,
                             vector,
                             words,
                             vector_bytes / sizeof(float),
                             MAX(k, 1),
                             candidates,
                             {tags, required, labels, flags}};
    _setjmp(reader->start_again);
    const Slice *slice = pin_slice(reader, shard, tenant);
    int64_t outcome = SEARCH_NO_SLICE;
    /* A search that overlaps a replacement could see both versions, or neither. The tries are limited because the
       writer may be paused, or may never stop replacing. */
    for (int tries = 0; slice && tries < TRIES_AROUND_SWAPS; tries++) {
        uint64_t swaps = LOAD(slice->swaps);
        outcome = search_slice(reader, slice, &request);
        if (swaps % 2 == 0 && swaps == LOAD(slice->swaps)) break;
    }
    unpin(reader);
    return outcome;
}

/* Leaves the replies end to end in `results.reply`, and returns their bounds. An empty one is left to ix_search. */
const uint64_t *ix_search_plain(Reader *reader, const char *searches, uint32_t count) {
    uint64_t *bounds = reserve(reader, REPLY_BOUNDS, (count + 1) * sizeof *bounds), bytes = bounds[0] = 0;
    for (uint32_t index = 0; index < count; index++) {
        Plain plain;
        memcpy(&plain, searches, sizeof plain);
        const char *vector = searches + sizeof plain, *words = plain.words_bytes ? vector + plain.vector_bytes : NULL;
        int64_t size = 0;
        if (plain.k && bytes < BATCH_BYTES)
            size = ix_search(reader, plain.shard, plain.tenant, vector, plain.vector_bytes, words, plain.k,
                             plain.candidates, NULL, 0, 0, SEARCH_RECORDS | SEARCH_ALL_KINDS);
        if (size > 0) memcpy((char *)reserve(reader, REPLIES, bytes + size) + bytes, reader->results.reply, size);
        bounds[index + 1] = bytes += MAX(size, 0);
        searches += sizeof plain + plain.vector_bytes + plain.words_bytes;
    }
    reader->results.reply = reserve(reader, REPLIES, bytes);
    return bounds;
}
