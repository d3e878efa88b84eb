/* One search in progress. Everything here is private to the serving process. */
#pragma once

#include <setjmp.h>

#include "layout.h"

typedef struct {
    char *bytes;
    size_t room;
} Buffer;

/* A row that may be among the hits. */
typedef struct {
    float score;
    uint32_t row, hit_bytes, document;
    Offset hit; /* 0 when the row is on disk */
    uint64_t locator;
    Offset run; /* with `document`, where a keyword search found it */
} Found;

/* The best `room` rows offered so far, as a heap with the worst on top. */
typedef struct {
    Found *found;
    uint32_t count, room;
} Best;

/* A part as one search sees it. */
typedef struct {
    Part part;
    const Offset *pages;
    const uint64_t *live;
    const uint64_t *allowed; /* live, and passing the filters */
    uint32_t capacity, allowed_count;
    const Offset *runs;
    uint32_t run_count;
} View;

/* A run's header, copied and checked. */
typedef struct {
    Run head;
    const Document *documents;
    const uint32_t *postings;
    const Term *terms;
} OpenRun;

typedef struct {
    const uint32_t *from, *to;
} Postings;

typedef struct {
    const char *tags;
    uint32_t required, labels, flags;
} Filter;

typedef struct {
    uint64_t hash;
    float idf;
    uint32_t place; /* among the query's terms */
} Weighted;

typedef struct {
    const Table *table;
    int32_t *ranks, *peaks; /* the highest rank of each LANES lists */
    uint32_t peak_count, length;
    int32_t coming; /* the rank of the next stop, whose list is being looked up */
} Route;

typedef struct {
    float cosine;
    List list;
} Stop;

enum {
    MASK,
    SECOND_MASK,
    RANKS,
    LEADERS,
    CANDIDATES,
    BEST_NEAREST,
    BEST_ON_DISK,
    BEST_MATCHES,
    BEST_FUSED,
    UNMATCHED,
    MATCHED_ROWS,
    TEXT,
    HASHES,
    WEIGHTS,
    SPANS,
    SUMS,
    TOUCHED,
    ROWS_BY_TERM,
    COUNTS,
    REPLY,
    REPLIES,
    REPLY_BOUNDS,
    FOLDER,
    NEAREST_OUT,
    ESTIMATES_OUT,
    MATCHES_OUT,
    BUFFERS
};

struct Reader {
    Probe probe;
    float turned[MAX_DIM] __attribute__((aligned(LINE)));
    Arena *arena;
    uint64_t *pin_place, pin;
    jmp_buf start_again;
    uint32_t width;
    Weighted *terms;  /* rarest first */
    float norms[256]; /* BM25's term for each length code */
    Results results;
    Buffer buffers[BUFFERS];
};

/* Starts the search again if the writer has stopped waiting for it. Whatever was loaded before a check is sound. */
static inline void check_pin(Reader *reader) {
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
    if (__builtin_expect(LOAD(*reader->pin_place) != reader->pin, 0)) _longjmp(reader->start_again, 1);
}

/* `row` is below the view's capacity. */
static inline const Row *view_row(Reader *reader, const View *view, uint32_t row) {
    Offset page = LOAD(view->pages[row / PAGE_ROWS]);
    check_pin(reader);
    return (const Row *)at(reader->arena, page) + row % PAGE_ROWS;
}

static inline void prefetch(const void *memory, size_t bytes) {
    for (size_t done = 0; done < bytes; done += LINE) __builtin_prefetch((const char *)memory + done, 0, 2);
}

/* Keeps the buffer's content when it grows. New bytes are zero. */
void *reserve(Reader *reader, int buffer, size_t bytes);
Best new_best(Reader *reader, int buffer, uint32_t room);
void offer(Best *best, Found found);
void sort_best(Best *best);
static inline float bar(const Best *best, float lowest) {
    return best->count < best->room ? lowest : best->found[0].score;
}
Offset locate(Reader *reader, const View *view, Found *found);

OpenRun open_run(Reader *reader, Offset run);
Postings find_postings(const OpenRun *run, uint64_t hash);
void apply_filter(Reader *reader, View *view, const Filter *filter);
void read_terms(Reader *reader, const char *words);
void count_terms(Reader *reader, const View *view);
void weigh_terms(Reader *reader);
void find_matches(Reader *reader, const View *view, Best *best);
void export_counts(Reader *reader, const Best *best);
Route plan_route(Reader *reader, const Table *table, uint32_t count, uint32_t wanted);
Stop next_stop(Reader *reader, Route *route);
void find_nearest(Reader *reader, const View *view, uint32_t k, uint32_t candidates, const Best *matches, Best *best,
                  Best *on_disk);
