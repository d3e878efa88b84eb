// Three containers of plain bytes. All zeros is an empty one, and things in them are named by ids from 1.
// Each call that may allocate takes an account, which is kept equal to the bytes held.
#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#include "stable_abi.h"

typedef uint8_t u8;
typedef uint16_t u16;
typedef uint32_t u32;
typedef uint64_t u64;

enum { DIGEST = 16, BUCKETS = 256, BUCKET_BYTE = 2 }; // a key's first two bytes choose its shard

void *resize(u64 *account, void *block, size_t old_bytes, size_t new_bytes);

// Ids in the order of their arrival. Its capacity follows from its length.
typedef struct {
    union {
        u32 few[2];
        u32 *many;
    };
    u32 length;
} __attribute__((packed, aligned(4))) Vector;

static inline u32 *ids_of(Vector *vector) { return vector->length <= 2 ? vector->few : vector->many; }
void set_length(u64 *account, Vector *vector, u32 length);
void push(u64 *account, Vector *vector, u32 id);

// Entries of one size. A free one is zero but for its first four bytes. Taking one may move them all.
typedef struct {
    u8 *entries;
    u32 end, capacity, first_free;
} Pool;

static inline void *entry_at(const Pool *pool, size_t size, u32 id) { return pool->entries + (id - 1) * size; }
u32 take_entry(u64 *account, Pool *pool, size_t size);
void free_entry(Pool *pool, size_t size, u32 id);

// One open-addressed table: `size` ids, then a tag for each, which is zero where the slot is empty.
typedef struct {
    u32 *ids;
    u32 size, used;
} Slots;

static inline u8 *tags_of(const Slots *slots) { return (u8 *)(slots->ids + slots->size); }

// A pool whose entries begin with a 16-byte key. Once it is large, each bucket has its own slots: growing then rehashes
// a 256th of the keys, a bucket can be listed alone, and keys may arrive bucket by bucket.
typedef struct {
    Pool pool;
    Slots whole, *buckets;
} Keyed;

// For a walk over slots, whose entries lie at random.
static inline void look_ahead(const Keyed *keyed, size_t size, const Slots *slots, u32 at) {
    if ((at += 16) < slots->size && tags_of(slots)[at]) {
        const u8 *entry = entry_at(&keyed->pool, size, slots->ids[at]);
        __builtin_prefetch(entry), __builtin_prefetch(entry + size - 1);
    }
}

u32 find_key(const Keyed *keyed, size_t size, const u8 *key);
void expect_slot(const Keyed *keyed, const u8 *key); // these two fetch ahead what `find_key` will read, in this order
void expect_entry(const Keyed *keyed, size_t size, const u8 *key);
u32 add_key(u64 *account, Keyed *keyed, size_t size, const u8 *key); // or finds it
void remove_key(Keyed *keyed, size_t size, u32 id);
void free_keyed(Keyed *keyed);
