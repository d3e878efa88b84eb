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
#define FORMAT 0x3178646965666665ull /* "effeidx1" */

/* ---- The arena: this header, then one region for each writer. A region is a directory followed by a heap. */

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
    Heap *heap; /* writers only */
    uint32_t slot;
};

static inline void *at(const Arena *arena, Offset offset) { return arena->base + offset; }
static inline Offset offset_of(const Arena *arena, const void *place) { return (const char *)place - arena->base; }
static inline Offset region_start(const Header *header, uint32_t slot) {
    return HUGE_PAGE + slot * header->region_bytes;
}

Heap *heap_new(Arena *arena, Offset start, Offset end);
void heap_delete(Heap *heap);
Offset heap_alloc(Heap *heap, uint64_t bytes); /* zeroed, and aligned to a cache line */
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

enum { ROW_TAKEN = 1, ROW_FIRST = 2, ROW_VECTOR = 4 };
#define NO_ROW UINT32_MAX

typedef struct {
    Offset payload; /* the fine vector, if the row has one, then the hit; 0 when they are only on disk */
    uint64_t locator;
    uint32_t hit_bytes : 28, flags : 4;
    uint32_t next; /* the item's next row, or the next free one */
    char key[DIGEST_BYTES];
} Row;

typedef struct {
    uint64_t capacity; /* a multiple of 64 */
    uint64_t live[];   /* a bit for each row; the rows follow */
} Rows;

static inline Row *rows_of(const Rows *rows, uint64_t capacity) { return (Row *)(rows->live + capacity / 64); }
static inline bool bit(const uint64_t *bits, uint32_t index) { return bits[index / 64] >> (index % 64) & 1; }

typedef struct {
    Offset block;
    uint64_t epoch;
} Retired;

struct Writer {
    Arena *arena;
    Heap *heap;
    Slice *slice;
    uint32_t bucket;
    Retired *retired;
    uint64_t retired_from, retired_to, retired_room, retired_bytes;
    uint64_t unseen_until; /* no reader can see a block retired up to this epoch, whatever the pins say */
};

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

uint64_t hash_bytes(const char *bytes, size_t length, uint64_t seed);
uint32_t bucket_of(const Header *header, uint32_t shard, const char *tenant);
uint64_t next_epoch(Arena *arena);

/* ---- Vectors. All are kept turned by one fixed rotation, so that no code depends on anybody else's data. */

enum { LANES = 16, FACTOR_BITS = 12, FACTOR_ONE = 2048, FACTOR_MASK = (1 << FACTOR_BITS) - 1 };
#define CODE_STEP 0.3352f /* the best even step for 16 levels of a standard normal variable */

/* A block holds LANES vectors side by side: a line of tags, then a line for every four bytes of code. A row's tag is
   its number << FACTOR_BITS | its factor, and its code has 4 bits a dimension. A centroid's tag is a float scale,
   and its code has 7 bits a dimension. */
typedef struct {
    uint32_t lane[LANES];
} __attribute__((aligned(LINE))) Line;

static inline uint32_t padded(uint32_t dim) { return MAX(32, ROUND_UP(dim, 16)); }
static inline uint32_t row_lines(uint32_t width) { return 1 + width / 8; }
static inline uint32_t centroid_lines(uint32_t width) { return 1 + width / 4; }
static inline uint32_t blocks_for(uint32_t count) { return (count + LANES - 1) / LANES; }
static inline uint32_t fine_bytes(uint32_t width) { return 2 * width + sizeof(float); }

/* A list's place and length are one word, so that a reader sees them change together. */
typedef uint64_t List;
static inline List make_list(Offset blocks, uint32_t count) { return blocks / LINE << 24 | count; }
static inline Offset list_blocks(List list) { return (list >> 24) * LINE; }
static inline uint32_t list_length(List list) { return list & 0xFFFFFF; }

/* The last list has no centroid, and every search scans it. It holds the strays: rows unlike anything that the
   centroids were trained on, which no search could be routed to. A small part has no other list. */
typedef struct {
    uint32_t count;
    Rule rule;
    List lists[]; /* then, for each, how many of its first rows its centroid is the mean of; then the centroids */
} Table;

static inline uint32_t *table_averaged(const Table *table, uint32_t count) {
    return (uint32_t *)(table->lists + count);
}
static inline uint64_t table_head_bytes(uint32_t count) { return ROUND_UP(sizeof(Table) + 12ull * count, LINE); }
static inline Line *table_centroids(const Table *table, uint32_t count) {
    return (Line *)((char *)table + table_head_bytes(count));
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
void make_probe(const float *turned, uint32_t width, Probe *probe);
void probe_from_row(const Line *blocks, uint32_t index, uint32_t width, Probe *probe);
void copy_row(const Line *from, uint32_t from_index, Line *to, uint32_t to_index, uint32_t width);
void sum_rows(const Line *blocks, uint32_t count, uint32_t width, float *sum);
float fine_score(const char *fine, const float *turned, uint32_t width);
float estimate_window(float score, uint32_t width);

enum { ASSIGNED_AT_ONCE = 4 };
void scan_rows(const Line *blocks, uint32_t block_count, uint32_t width, const Probe *probe, float floor, float *scores,
               uint16_t *passed, const Line *ahead);
void scan_centroids(const Line *centroids, uint32_t count, uint32_t width, const Probe *probe, float *cosines);
void nearest_centroids(const Line *centroids, uint32_t count, uint32_t width, const Probe *probes, float least_fit,
                       uint32_t *nearest);

Offset new_table(Writer *writer, uint32_t count);
void assign_rows(const Table *table, uint32_t width, const Span *spans, uint32_t span_count, uint32_t *homes);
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
