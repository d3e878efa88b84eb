#include "containers.h"

enum { SPLIT_AT = 8192 };

static size_t allocated(size_t bytes) { return (bytes + 15) & ~(size_t)15; }

// A table with half of a change in it could let an erasure miss a record. The process starts again from its files.
void *resize(u64 *account, void *block, size_t old_bytes, size_t new_bytes) {
    *account += allocated(new_bytes) - allocated(old_bytes);
    if (!new_bytes) {
        PyMem_Free(block);
        return NULL;
    }
    if (!(block = PyMem_Realloc(block, new_bytes))) Py_FatalError("no memory is left for a slice's heads");
    return block;
}

static size_t vector_bytes(u32 length) {
    if (length <= 2) return 0;
    size_t step = length < 64 ? 4 : (size_t)1 << (28 - __builtin_clz(length));
    return sizeof(u32) * ((length + step - 1) & ~(step - 1));
}

void set_length(u64 *account, Vector *vector, u32 length) {
    size_t old_bytes = vector_bytes(vector->length), new_bytes = vector_bytes(length);
    if (old_bytes != new_bytes) {
        u32 first[2];
        memcpy(first, ids_of(vector), sizeof first);
        vector->many = resize(account, old_bytes ? vector->many : NULL, old_bytes, new_bytes);
        memcpy(new_bytes ? vector->many : vector->few, first, sizeof first);
    }
    vector->length = length;
}

void push(u64 *account, Vector *vector, u32 id) {
    set_length(account, vector, vector->length + 1);
    ids_of(vector)[vector->length - 1] = id;
}

u32 take_entry(u64 *account, Pool *pool, size_t size) {
    u32 id = pool->first_free;
    if (id) {
        memcpy(&pool->first_free, entry_at(pool, size, id), sizeof id);
    } else {
        if (pool->end == pool->capacity) {
            u32 capacity = pool->capacity + pool->capacity / 16 + 1; // a large block is remapped, and not copied
            if (capacity > INT32_MAX) Py_FatalError("a slice has more items than a table can name");
            pool->entries = resize(account, pool->entries, pool->capacity * size, capacity * size);
            pool->capacity = capacity;
        }
        id = ++pool->end;
    }
    memset(entry_at(pool, size, id), 0, size);
    return id;
}

void free_entry(Pool *pool, size_t size, u32 id) {
    memcpy(memset(entry_at(pool, size, id), 0, size), &pool->first_free, sizeof id);
    pool->first_free = id;
}

static u64 hash_of(const u8 *key) {
    u64 words[2];
    memcpy(words, key, sizeof words);
    u64 hash = words[0] * 0x9E3779B97F4A7C15 ^ words[1];
    hash = (hash ^ hash >> 32) * 0xD6E8FEB86659FD93;
    hash = (hash ^ hash >> 32) * 0xD6E8FEB86659FD93;
    return hash ^ hash >> 32;
}

static u8 tag_of(u64 hash) { return (u8)hash ? (u8)hash : 1; }
static u32 home_of(const Slots *slots, u64 hash) { return (hash >> 32) * slots->size >> 32; }
static u32 after(const Slots *slots, u32 at) { return at + 1 == slots->size ? 0 : at + 1; }
static size_t slots_bytes(u32 size) { return (size_t)size * (sizeof(u32) + 1); }

static Slots *slots_of(const Keyed *keyed, const u8 *key) {
    return keyed->buckets ? &keyed->buckets[key[BUCKET_BYTE]] : (Slots *)&keyed->whole;
}

void expect_slot(const Keyed *keyed, const u8 *key) {
    const Slots *slots = slots_of(keyed, key);
    if (!slots->used) return;
    u32 at = home_of(slots, hash_of(key));
    __builtin_prefetch(tags_of(slots) + at);
    __builtin_prefetch(slots->ids + at);
}

static u32 first_with_tag(const Slots *slots, u64 hash) {
    const u8 *tags = tags_of(slots);
    for (u32 at = home_of(slots, hash); tags[at]; at = after(slots, at))
        if (tags[at] == tag_of(hash)) return slots->ids[at];
    return 0;
}

void expect_entry(const Keyed *keyed, size_t size, const u8 *key) {
    const Slots *slots = slots_of(keyed, key);
    u32 id = slots->used ? first_with_tag(slots, hash_of(key)) : 0;
    if (!id) return;
    const u8 *entry = entry_at(&keyed->pool, size, id);
    __builtin_prefetch(entry);
    __builtin_prefetch(entry + size - 1);
}

u32 find_key(const Keyed *keyed, size_t size, const u8 *key) {
    const Slots *slots = slots_of(keyed, key);
    if (!slots->used) return 0;
    u64 hash = hash_of(key);
    const u8 *tags = tags_of(slots);
    for (u32 at = home_of(slots, hash); tags[at]; at = after(slots, at))
        if (tags[at] == tag_of(hash) && !memcmp(entry_at(&keyed->pool, size, slots->ids[at]), key, DIGEST))
            return slots->ids[at];
    return 0;
}

static void enter_slot(u64 *account, Keyed *keyed, size_t size, u32 id);

static void empty_slots(u64 *account, Keyed *keyed, size_t size, Slots old) {
    for (u32 at = 0; at < old.size; at++) {
        look_ahead(keyed, size, &old, at);
        if (tags_of(&old)[at]) enter_slot(account, keyed, size, old.ids[at]);
    }
    resize(account, old.ids, slots_bytes(old.size), 0);
}

static void enter_slot(u64 *account, Keyed *keyed, size_t size, u32 id) {
    const u8 *key = entry_at(&keyed->pool, size, id);
    Slots *slots = slots_of(keyed, key);
    if ((u64)slots->used * 8 >= (u64)slots->size * 7) {
        Slots old = *slots;
        u32 grown = old.size + old.size / 2 + 8;
        *slots = (Slots){resize(account, NULL, 0, slots_bytes(grown)), grown, 0};
        memset(tags_of(slots), 0, grown);
        empty_slots(account, keyed, size, old);
    }
    u64 hash = hash_of(key);
    u32 at = home_of(slots, hash);
    while (tags_of(slots)[at]) at = after(slots, at);
    slots->ids[at] = id, tags_of(slots)[at] = tag_of(hash), slots->used++;
}

u32 add_key(u64 *account, Keyed *keyed, size_t size, const u8 *key) {
    u32 id = find_key(keyed, size, key);
    if (id) return id;
    if (keyed->whole.used == SPLIT_AT) {
        Slots old = keyed->whole;
        keyed->whole = (Slots){0};
        keyed->buckets = memset(resize(account, NULL, 0, BUCKETS * sizeof(Slots)), 0, BUCKETS * sizeof(Slots));
        empty_slots(account, keyed, size, old);
    }
    id = take_entry(account, &keyed->pool, size);
    memcpy(entry_at(&keyed->pool, size, id), key, DIGEST);
    enter_slot(account, keyed, size, id);
    return id;
}

void remove_key(Keyed *keyed, size_t size, u32 id) {
    const u8 *key = entry_at(&keyed->pool, size, id);
    Slots *slots = slots_of(keyed, key);
    u8 *tags = tags_of(slots);
    u32 hole = home_of(slots, hash_of(key));
    while (slots->ids[hole] != id) hole = after(slots, hole);
    // Each later key of the run moves into the hole, unless its home lies between the two.
    for (u32 at = after(slots, hole); tags[at]; at = after(slots, at)) {
        u32 home = home_of(slots, hash_of(entry_at(&keyed->pool, size, slots->ids[at])));
        if (hole < at ? hole < home && home <= at : hole < home || home <= at) continue;
        slots->ids[hole] = slots->ids[at], tags[hole] = tags[at];
        hole = at;
    }
    tags[hole] = 0, slots->used--;
    free_entry(&keyed->pool, size, id);
}

void free_keyed(Keyed *keyed) {
    for (int bucket = 0; keyed->buckets && bucket < BUCKETS; bucket++) PyMem_Free(keyed->buckets[bucket].ids);
    PyMem_Free(keyed->buckets);
    PyMem_Free(keyed->whole.ids);
    PyMem_Free(keyed->pool.entries);
}
