// A row for each key, which has a head, a place on the segment store, or both; and the ways to rows from numbers and subjects.
#pragma once

#include "containers.h"

enum { RECORD = 1, ARTIFACT, SOURCE, MARK, KINDS }; // as in items.py
enum { PURGED = 1, HIDDEN = 2, HAS_JOB = 4, PLACED = 8, SEEN = 16, DELETED = 32 };
enum { PAGE_BITS = 6, PAGE_NUMBERS = 1 << PAGE_BITS };

typedef struct {
    u32 segment, offset, length;
    u16 slot, slots;
} Place;

typedef struct {
    u8 key[DIGEST];
    u64 seqno, version;
    Place place;
    u32 number;   // the id of its page and its place there, or 0; for an artifact, the size of its encoded sources
    u32 subjects; // 0, the id of its one subject, or SEVERAL and the id of a list of them
    u32 chunks;
    u8 kind; // 0 if it has no head
    u8 flags;
} Row;

#define SEVERAL 0x80000000u

typedef struct {
    u64 key[2];      // zero, and its numbers' common high bits
    u64 alive, dead; // a bit for each number, so that the door can judge a lineage without visiting its rows
    u32 rows[PAGE_NUMBERS];
    u32 named_by; // how many rows
} __attribute__((packed, aligned(4))) Page;

typedef struct {
    u8 key[DIGEST];
    Vector rows; // may also list rows that have since lost this subject, and list a row twice
    u32 named_by : 30, change : 2;
} Subject;

typedef struct {
    PyObject base;
    Keyed rows, pages, subjects;
    Pool lists;    // of Vectors of subjects
    u16 *prefixes; // each row's first two bytes, apart so that a range of keys is found in one quick scan
    PyObject *jobs;
    u64 row_bytes, link_bytes; // the accounts: of rows and prefixes; of pages, subjects and lists
    u64 row_capacity, heads, places, last_seqno;
    u64 records, chunks, artifacts;                     // that are alive, and not deleted
    u64 numbered, dead_numbers, sources, subject_links; // dead ones too
    u64 fingerprints[BUCKETS];
} Table;

// What `enter_head` takes.
typedef struct {
    const u8 *key, *subjects;
    u64 kind, seqno, version, number, chunks, subject_count;
    u8 flags;
} Head;

// A walk over the heads of some buckets, each cut into cells by the next two bytes of the key.
typedef struct {
    u16 ranks[BUCKETS]; // from 1, in the order of their cells; 0 for a bucket that is left out
    u64 each, count;
    u32 bucket, slot; // how far it has come
} Cells;

static inline Row *row_at(Table *table, u32 id) { return entry_at(&table->rows.pool, sizeof(Row), id); }
static inline Subject *subject_at(Table *table, u32 id) { return entry_at(&table->subjects.pool, sizeof(Subject), id); }
static inline bool is_dead(const Row *row) { return row->flags & (PURGED | HIDDEN); }

u32 add_row(Table *table, const u8 *key);
void drop_if_unused(Table *table, u32 id);
u32 find_head(Table *table, const u8 *key);
u64 mark_of(u64 kind, u64 seqno, u8 flags);
u64 fingerprint_of(const Row *row);
Row *next_in_cells(Table *table, Cells *cells, u64 *cell);

void enter_head(Table *table, const Head *head);
void remove_head(Table *table, u32 id);
void hide(Table *table, Row *row);

u64 number_of(Table *table, const Row *row);
const Page *find_page(Table *table, u64 number); // an empty one if there is none
u32 *subjects_of(Table *table, Row *row, u32 *count);
Vector *rows_of_subject(Table *table, const u8 *digest); // each once; NULL if there is none

void free_table(Table *table);
