/* What lies in the arena, and the rules for touching it.

   One process writes a slice; any number read it, with no lock. The writer only appends, or builds a new block and
   switches one word to it, so it may be paused anywhere. A replaced block is retired, and is wiped once every reader
   that could see it has left or has had its pin revoked. A revoked reader may therefore read anything. It stays in
   bounds because it checks its pin between loading an offset or a size and using it, and range-checks the rest. */
#pragma once

#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#pragma GCC visibility push(default)
#include "api.h"
#pragma GCC visibility pop

#define LOAD(place) __atomic_load_n(&(place), __ATOMIC_ACQUIRE)
#define STORE(place, value) __atomic_store_n(&(place), (value), __ATOMIC_RELEASE)
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define ROUND_UP(n, unit) (((n) + (unit) - 1) / (unit) * (unit))

enum { LINE = 64, DIGEST_BYTES = 16, MAX_WRITERS = 64, MAX_READERS = 1024, BUCKET_BITS = 16 };
#define HUGE_PAGE (2ull << 20)
#define FORMAT 0x3278646965666665ull /* "effeidx2" */

/* ---- The arena: this header, then one region for each writer. A region is a directory and two heaps.

   The second has only the lists of large parts. When those are trained again, the old ones leave a hole that is wide
   enough to go back to the system. */

typedef struct {
    uint64_t value, padding[7];
} Cell;

typedef struct {
    uint64_t format, region_bytes, budget_bytes, seed;
    uint32_t writers, readers;
    uint64_t padding[3];
    Cell epoch;
    Cell used_bytes[MAX_WRITERS];
    Cell pins[MAX_READERS]; /* epoch << BUCKET_BITS | the directory bucket being read; 0 when idle or revoked */
} Header;

typedef struct Heap Heap;

struct Arena {
    char *base;
    uint64_t bytes;
    Header *header;
    Heap *heap, *large_lists; /* writers only */
    uint32_t slot;
};

static inline void *at(const Arena *arena, Offset offset) { return arena->base + offset; }
static inline Offset offset_of(const Arena *arena, const void *place) { return (const char *)place - arena->base; }
static inline Offset region_start(const Header *header, uint32_t slot) {
    return HUGE_PAGE + slot * header->region_bytes;
}

static inline Heap *heap_holding(const Arena *arena, Offset block) {
    return block < region_start(arena->header, arena->slot) + arena->header->region_bytes / 2 ? arena->heap
                                                                                              : arena->large_lists;
}

Heap *heap_new(Arena *arena, Offset start, Offset end);
void heap_delete(Heap *heap);
Offset heap_alloc(Heap *heap, uint64_t bytes); /* zeroed, and aligned to a cache line */
Offset heap_alloc_apart(Heap *heap, uint64_t bytes); /* the same, but not in a gap among other blocks */
uint64_t heap_size(const Heap *heap, Offset block);
void heap_shrink(Heap *heap, Offset block, uint64_t bytes);
void heap_free(Heap *heap, Offset block); /* wipes */

/* Private memory, zeroed when taken and when given back. */
void *scratch_alloc(size_t bytes);
void scratch_free(void *memory, size_t bytes);

/* ---- Slices and rows */

typedef struct {
    Offset next; /* in the directory bucket */
    char tenant[DIGEST_BYTES];
    uint32_t shard, dim;
    uint64_t generation;
    uint64_t swaps; /* odd while an item's old rows give way to its new ones */
    Offset first_part;
    uint64_t folder_bytes;
    char folder[];
} Slice;

enum { ROW_BITS = 25, PAGE_ROWS = 16384, NO_ROW = (1 << ROW_BITS) - 1 };
#define ON_DISK (1ull << 63)

typedef struct {
    /* Of the payload: the fine vector, if the row has one, then the hit, then the locator. Or ON_DISK | the locator. */
    uint64_t place;
    uint64_t hit_bytes : 21, words : 17;      /* ample for the longest text that a chunk may have */
    uint64_t next : ROW_BITS, has_vector : 1; /* the item's next row, or the next free one */
    char key[DIGEST_BYTES];
} Row;

/* Rows lie in pages, so that a large table grows without moving. Only a table's sole page can be short. */
typedef struct {
    uint64_t capacity; /* a multiple of 64 */
    uint64_t live[];   /* a bit for each row; the offsets of the pages follow */
} Rows;

static inline Offset payload_at(uint64_t place) { return place & ON_DISK ? 0 : place; }
static inline Offset *pages_of(const Rows *rows, uint64_t capacity) { return (Offset *)(rows->live + capacity / 64); }
static inline Row *row_of(const Arena *arena, const Rows *rows, uint32_t row) {
    return (Row *)at(arena, pages_of(rows, rows->capacity)[row / PAGE_ROWS]) + row % PAGE_ROWS;
}
static inline bool bit(const uint64_t *bits, uint32_t index) { return bits[index / 64] >> (index % 64) & 1; }

typedef struct {
    Offset block;
    uint64_t epoch;
} Retired;

typedef struct {
    Retired *blocks;
    uint64_t from, to, room;
} Queue;

struct Writer {
    Arena *arena;
    Heap *heap;
    Slice *slice;
    uint32_t bucket;
    Queue retired, held; /* `held` waits for the writer's threads, and is then retired */
    uint64_t retired_bytes;
    uint64_t held_blocks; /* taken from the heaps and not yet wiped, so verification can tell that a slice is gone */
    bool has_thread;
    uint64_t unseen_until; /* no reader can see a block retired up to this epoch, whatever the pins say */
};

static inline Offset charge(Writer *writer, Offset block) {
    __atomic_add_fetch(&writer->held_blocks, 1, __ATOMIC_RELAXED);
    return block;
}
static inline Offset take_block(Writer *writer, uint64_t bytes) {
    return charge(writer, heap_alloc(writer->heap, bytes));
}
static inline void free_block(Writer *writer, Offset block) {
    heap_free(heap_holding(writer->arena, block), block);
    __atomic_sub_fetch(&writer->held_blocks, 1, __ATOMIC_RELAXED);
}

/* Items to add. Each array runs over the items, or over all their chunks. */
typedef struct {
    uint32_t items, rows, dim;
    const char *keys, *is_artifact;
    const uint32_t *chunk_counts;
    const char *tags;
    const uint32_t *tag_counts;
    const uint64_t *locators;
    const char *has_vector, *vectors;
    const char *words; /* each chunk's end with 0xFF, which UTF-8 never holds */
    uint64_t words_bytes;
    const char *hits; /* a line for each chunk, or nothing if the rows are to be read from disk */
    uint64_t hits_bytes;
} Batch;

void retire_after_thread(Writer *writer, Offset block); /* for what threads read: lists and tables of rows */
void remember_items(Writer *writer, Part *part, const uint32_t *firsts, uint32_t count);
uint32_t forget_items(Writer *writer, Part *part, const char *keys, uint32_t count, uint32_t *firsts);

uint64_t hash_bytes(const char *bytes, size_t length, uint64_t seed);
uint32_t bucket_of(const Header *header, uint32_t shard, const char *tenant);
uint64_t next_epoch(Arena *arena);

/* ---- Vectors. All are kept turned by one fixed rotation, so that no code depends on anybody else's data. */

enum { LANES = 16, FACTOR_BITS = 32 - ROW_BITS, FACTOR_MASK = (1 << FACTOR_BITS) - 1 };
#define CODE_STEP 0.3352f /* the best even step for 16 levels of a standard normal variable */

/* A block holds LANES vectors side by side: a line of tags, then a line for every four bytes of code. A row's tag is
   its number << FACTOR_BITS | its factor, and its code has 4 bits a dimension. A centroid's tag is a float scale,
   and its code has 7 bits a dimension.

   In a wide row the signs come first, 32 to a line, so that they can be read alone. Three lines follow for each 32
   dimensions. A half-byte there has the other three bits of a level, and one bit of a level of the last eight. */
typedef struct {
    uint32_t lane[LANES];
} __attribute__((aligned(LINE))) Line;

/* Factors lie around 1.012, and closer to it the wider the vector. This is the lowest, and the step between two. */
static inline float factor_step(uint32_t width) { return 0.018f / sqrtf(width); }
static inline float least_factor(uint32_t width) { return 1.012f - 40 * factor_step(width); }

static inline uint32_t padded(uint32_t dim) { return MAX(32, ROUND_UP(dim, 32)); }
static inline uint32_t row_lines(uint32_t width) { return 1 + width / 8; }
static inline bool signs_apart(uint32_t width) { return width >= 128; } /* fewer signs say too little */
static inline uint32_t sign_lines(uint32_t width) { return width / 32; }
static inline uint32_t centroid_lines(uint32_t width) { return 1 + width / 4; }
static inline uint32_t blocks_for(uint32_t count) { return (count + LANES - 1) / LANES; }
static inline uint32_t fine_bytes(uint32_t width) { return 2 * width + sizeof(float); }
static inline uint32_t row_in_list(const Line *blocks, uint32_t index, uint32_t width) {
    return blocks[(size_t)index / LANES * row_lines(width)].lane[index % LANES] >> FACTOR_BITS;
}

/* Sets four words of half-bytes: the levels of a block's `nth` 32 dimensions. `word` reads one lane of a line, or
   several as a vector. */
#define READ_LEVELS(levels, block, width, nth, word)                                                                   \
    do {                                                                                                               \
        if (!signs_apart(width)) {                                                                                     \
            for (size_t i_ = 0; i_ < 4; i_++) levels[i_] = word(block + 1 + 4 * nth + i_);                             \
            break;                                                                                                     \
        }                                                                                                              \
        const Line *rest = block + 1 + sign_lines(width) + 3 * nth;                                                    \
        __auto_type signs = word(block + 1 + nth);                                                                     \
        levels[3] = signs & 0x88888888;                                                                                \
        for (size_t i_ = 0; i_ < 3; i_++) {                                                                            \
            levels[i_] = (word(rest + i_) & 0x77777777) | (signs << (3 - i_) & 0x88888888);                            \
            levels[3] |= word(rest + i_) >> (3 - i_) & 0x11111111u << i_;                                              \
        }                                                                                                              \
    } while (0)

/* A list's place and length are one word, so that a reader sees them change together. */
typedef uint64_t List;
static inline List make_list(Offset blocks, uint32_t count) { return blocks / LINE << ROW_BITS | count; }
static inline Offset list_blocks(List list) { return (list >> ROW_BITS) * LINE; }
static inline uint32_t list_length(List list) { return list & NO_ROW; }

/* The last list has no centroid, and every search scans it. It holds the strays: rows unlike anything that the
   centroids were trained on, which no search could be routed to. A small part has no other list.

   In a large part every GROUP_LISTS centroids in a row are a group, whose own centroid is their mean. */
typedef struct {
    uint32_t count;
    Rule rule;
    List lists[]; /* then, for each, how many of its first rows its centroid is the mean of; then the centroids,
                     and those of the groups */
} Table;

static inline uint32_t *table_averaged(const Table *table, uint32_t count) {
    return (uint32_t *)(table->lists + count);
}
static inline uint64_t table_head_bytes(uint32_t count) { return ROUND_UP(sizeof(Table) + 12ull * count, LINE); }
static inline Line *table_centroids(const Table *table, uint32_t count) {
    return (Line *)((char *)table + table_head_bytes(count));
}
static inline uint32_t groups_of(uint32_t count) { return count > MOST_FLAT_LISTS ? count / GROUP_LISTS : 0; }
static inline Line *table_groups(const Table *table, uint32_t count, uint32_t width) {
    return table_centroids(table, count) + (size_t)count / LANES * centroid_lines(width);
}

/* A centroid's rank is its cosine in fixed point above its number, so the nearest is a maximum of integers. */
enum { COSINE_ONE = 1 << (30 - LIST_BITS), NO_RANK = INT32_MIN };
static inline uint32_t rank_list(int32_t rank) { return rank & ((1 << LIST_BITS) - 1); }
static inline float rank_cosine(int32_t rank) { return (float)(rank >> LIST_BITS) / COSINE_ONE; }
static inline int32_t highest(const int32_t *ranks, size_t count) {
    int32_t most = NO_RANK;
    for (size_t i = 0; i < count; i++) most = MAX(most, ranks[i]);
    return most;
}

/* A vector in the form that is multiplied with codes. */
typedef struct {
    float scale;
    int32_t sum;
    int8_t values[MAX_DIM] __attribute__((aligned(LINE)));
} Probe;

typedef struct {
    const Line *blocks;
    uint32_t from, to;
} Span;

void rotate(const char *vector, uint32_t dim, float *turned);
void encode_row(const float *turned, uint32_t width, uint32_t row, Line *blocks, uint32_t index);
void encode_fine(const float *turned, uint32_t width, char *fine);
void encode_centroid(const float *direction, uint32_t width, Line *centroids, uint32_t index);
void sum_group(const Line *centroids, uint32_t group, uint32_t width, float *sum);
void make_probe(const float *turned, uint32_t width, Probe *probe);
void probe_from_row(const Line *blocks, uint32_t index, uint32_t width, Probe *probe);
void copy_row(const Line *from, uint32_t from_index, Line *to, uint32_t to_index, uint32_t width);
void sum_rows(const Line *blocks, uint32_t count, uint32_t width, float *sum);
float fine_score(const char *fine, const float *turned, uint32_t width);
float estimate_window(float score, uint32_t width);
float sign_window(float score, uint32_t width);

enum { ASSIGNED_AT_ONCE = 4 };
void scan_rows(const Line *blocks, uint32_t block_count, uint32_t width, const Probe *probe, float floor, float *scores,
               uint16_t *passed, const Line *ahead);
uint32_t sift_blocks(const Line *blocks, uint32_t block_count, uint32_t width, const Probe *probe, float floor,
                     const Line *ahead);
void rank_centroids(const Line *centroids, uint32_t from, uint32_t count, uint32_t width, const Probe *probe,
                    int32_t *ranks);
void rank_centroids_together(const Line *centroids, uint32_t count, uint32_t width, const Probe *probes,
                             int32_t *ranks);

/* Some rows of a table, drawn evenly, in a private list and in random order. */
typedef struct {
    Line *blocks;
    size_t bytes;
    uint32_t count;
} Sample;

/* A quarter of the items is kept out of k-means, so that it can stand for queries that the centroids have not seen. */
typedef enum { FOR_TRAINING, HELD_OUT, ANY } Share;

Sample take_sample(const Writer *writer, const Part *part, const Table *table, uint32_t wanted, Share share);

/* What a row is assigned by. `groups` may be missing. */
typedef struct {
    const Line *centroids, *groups;
    uint32_t count, width;
    float least_fit; /* a row that fits worse gets the last centroid */
} Homes;

Homes homes_of(const Table *table, uint32_t width);
void assign_rows(const Homes *homes, const Span *spans, uint32_t span_count, uint32_t *assigned);
void average_group(Table *table, uint32_t group, uint32_t width);
Offset new_table(Writer *writer, uint32_t count);
void add_vectors(Writer *writer, Part *part, const Line *blocks, uint32_t count);

/* ---- Words. A run is an immutable inverted index over some rows, which it numbers from 0 as its documents. */

typedef struct __attribute__((packed, aligned(4))) {
    uint64_t hash;
    uint32_t end; /* of its postings, which begin where the previous term's end */
} Term;

typedef struct {
    uint32_t row;
    uint32_t words : 31, continues : 1; /* the item of the document before, whose tags it shares */
} Document;

/* A posting is document << POSTING_SHIFT | a code for the term's count << 8 | a code for the document's length. */
enum { POSTING_SHIFT = 12, POSTING_MASK = (1 << POSTING_SHIFT) - 1 };

typedef struct {
    uint32_t documents, postings, terms;
    uint32_t postings_at, terms_at; /* bytes from the start of the run */
    uint32_t padding;
    uint64_t words;
} Run;

static inline Document *run_documents(const Run *run) { return (Document *)(run + 1); }
static inline uint32_t *run_postings(const Run *run) { return (uint32_t *)((char *)run + run->postings_at); }
static inline Term *run_terms(const Run *run) { return (Term *)((char *)run + run->terms_at); }

/* Filters are terms too. Every artifact carries this one, so that a search can leave them all out. */
#define ARTIFACT_TAG "every artifact.."
static inline uint64_t tag_hash(const char *tag, uint64_t seed) { return hash_bytes(tag, DIGEST_BYTES, ~seed); }

size_t split_words(char *text, size_t length, uint64_t seed, uint64_t *hashes);
uint32_t length_from_code(uint32_t code);
extern const uint8_t COUNT_FROM_CODE[16];
Run *new_run(Writer *writer, uint32_t documents, uint32_t postings, uint32_t terms);
Offset index_words(Writer *writer, const Batch *batch, const uint32_t *rows);
