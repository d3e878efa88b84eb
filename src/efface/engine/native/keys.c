/* The first row of each live item, by its key. Only the writer reads this table.

   A slot holds half of the key's hash above the row, and the row holds the key. Slots are probed in order from the one
   that the hash names, and a removal closes its gap, so nothing is left of an item that has been forgotten. */
#include "layout.h"

typedef uint64_t Slot; /* 0 is empty */

enum { AHEAD = 16 };

static uint32_t hash_key(const Writer *writer, const char *key) {
    return hash_bytes(key, DIGEST_BYTES, writer->arena->header->seed) >> 32 | 1;
}
static uint32_t start_for(const Part *part, uint32_t hash) { return (uint64_t)hash * part->key_slots >> 32; }
static uint32_t after(const Part *part, uint32_t place) { return place + 1 < part->key_slots ? place + 1 : 0; }
static const char *key_of(const Writer *writer, const Part *part, uint32_t row) {
    return row_of(writer->arena, at(writer->arena, part->rows), row)->key;
}

static void insert(const Part *part, Slot *slots, Slot slot) {
    uint32_t place = start_for(part, slot >> 32);
    while (slots[place]) place = after(part, place);
    slots[place] = slot;
}

static void make_room(Writer *writer, Part *part, uint32_t items) {
    if (items < part->key_slots - part->key_slots / 5) return;
    Offset old = part->keys;
    uint32_t old_count = part->key_slots;
    part->key_slots = 2 * items + 1;
    part->keys = take_block(writer, part->key_slots * sizeof(Slot));
    for (const Slot *slot = at(writer->arena, old), *end = slot + old_count; slot < end; slot++)
        if (*slot) insert(part, at(writer->arena, part->keys), *slot);
    if (old) free_block(writer, old);
}

/* None of them may be there yet. */
void remember_items(Writer *writer, Part *part, const uint32_t *firsts, uint32_t count) {
    make_room(writer, part, part->items += count);
    for (uint32_t i = 0; i < count; i++) {
        Slot hash = hash_key(writer, key_of(writer, part, firsts[i]));
        insert(part, at(writer->arena, part->keys), hash << 32 | firsts[i]);
    }
}

/* The slot of one of several keys, or NULL. */
static Slot *find(const Writer *writer, const Part *part, const char *keys, size_t index, size_t count) {
    Slot *slots = at(writer->arena, part->keys);
    const char *key = keys + index * DIGEST_BYTES;
    if (index + AHEAD < count)
        __builtin_prefetch(slots + start_for(part, hash_key(writer, key + AHEAD * DIGEST_BYTES)));
    uint32_t hash = hash_key(writer, key);
    for (uint32_t place = start_for(part, hash); slots[place]; place = after(part, place))
        if (slots[place] >> 32 == hash && !memcmp(key_of(writer, part, slots[place]), key, DIGEST_BYTES))
            return slots + place;
    return NULL;
}

int ix_holds_any(Writer *writer, Part *part, const char *keys, uint32_t count) {
    for (size_t i = 0; i < count && part->items; i++)
        if (find(writer, part, keys, i, count)) return true;
    return false;
}

/* Sets the byte of each key that a search can find here. */
void ix_mark_live(Writer *writer, Part *part, const char *keys, uint32_t count, char *live) {
    for (size_t i = 0; i < count && part->items; i++) {
        const Slot *slot = find(writer, part, keys, i, count);
        if (slot) live[i] |= bit(((const Rows *)at(writer->arena, part->rows))->live, *slot);
    }
}

static void close_gap(const Part *part, Slot *slots, uint32_t gap) {
    for (uint32_t place = after(part, gap); slots[place]; place = after(part, place)) {
        uint32_t start = start_for(part, slots[place] >> 32);
        /* These distances are unsigned, so they compare rightly around the end of the table too. */
        if (place - start >= place - gap) slots[gap] = slots[place], gap = place;
    }
    slots[gap] = 0;
}

/* Gives the first rows of those that were there, and returns their number. */
uint32_t forget_items(Writer *writer, Part *part, const char *keys, uint32_t count, uint32_t *firsts) {
    Slot *slots = at(writer->arena, part->keys);
    uint32_t found = 0;
    for (size_t i = 0; i < count && part->items; i++) {
        Slot *slot = find(writer, part, keys, i, count);
        if (!slot) continue;
        firsts[found++] = *slot, part->items--;
        close_gap(part, slots, slot - slots);
    }
    return found;
}
